"""An aggregator's parts, independent of HTTP."""

import asyncio

import msgspec

from rookfl.aggregator.artifacts import ArtifactStore
from rookfl.aggregator.caches import JobCaches
from rookfl.aggregator.checkin.handler import CheckInService
from rookfl.aggregator.checkin.multi_job import MultiJobService
from rookfl.aggregator.downloads.derivation import FileDeriver
from rookfl.aggregator.downloads.models import ModelService
from rookfl.aggregator.downloads.prefetch import ModelPrefetcher
from rookfl.aggregator.request_counters import RequestCounters
from rookfl.aggregator.shards.checkpoint_relay import CheckpointRelay
from rookfl.aggregator.shards.checkpoints import CheckpointStore
from rookfl.aggregator.shards.increments import IncrementReceiver
from rookfl.aggregator.shards.manager import ShardManager
from rookfl.aggregator.shards.partial_sums import PartialSumCollector
from rookfl.aggregator.shards.reduction import SliceReducer
from rookfl.aggregator.shards.sealed_replicas import SealedCheckpointReplicator
from rookfl.aggregator.uploads.arrival_log import ArrivalLog
from rookfl.aggregator.uploads.buffers import UploadBuffers
from rookfl.aggregator.uploads.handler import UpdateService
from rookfl.aggregator.uploads.published_entries import PublishedEntries
from rookfl.auth.key_rings import KeyRing
from rookfl.node.key_holders.client import KeyHolderClient
from rookfl.node.peers import PeerRequest
from rookfl.node.peers.control import GetActivity
from rookfl.node.peers.downloads import (
    FindEntry,
    GetBlob,
    GetDerivedFile,
    GetModelPart,
    MeasureRoundTrip,
    StageVersion,
    StoreReleasedFile,
)
from rookfl.node.peers.learning import GetArrivals
from rookfl.node.peers.lifecycle import GetScores
from rookfl.node.peers.selection import (
    GetCandidates,
    GetDeferredDevices,
    GetFleetRanks,
    GetFleetSample,
    GetRanksByJob,
    GetReadiness,
    ListSampledJobs,
    TakeSlots,
)
from rookfl.node.peers.tasks import (
    CloseShard,
    GetCheckpoint,
    GetPartialSum,
    GetReports,
    GetSlice,
    PutCheckpoint,
    PutCheckpointPart,
    PutIncrement,
    RelayCheckpoint,
    StagePlan,
    SumSlices,
)
from rookfl.node.peers.transport import PeerTransport
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.storage.state.view import ClusterView
from rookfl.tensors import Buffer


class Aggregator:
    """Its background tasks run in `task_group` until that is cancelled."""

    def __init__(
        self,
        view: ClusterView,
        transport: PeerTransport,
        key_holders: KeyHolderClient,
        cluster_key: bytes,
        ticket_keys: KeyRing,
        buffers: UploadBuffers,
        task_group: asyncio.TaskGroup,
        download_url: str | None = None,
        store_url: str | None = None,
    ) -> None:
        self.artifacts = artifacts = ArtifactStore(
            view, transport, cluster_key, download_url, store_url
        )
        caches = JobCaches(view, artifacts, cluster_key, ticket_keys)
        self.view = view
        self._load_release = caches.load_released_model
        self._model_parts = artifacts.model_parts
        self._relay = CheckpointRelay(view, transport, cluster_key)
        self._checkpoints = CheckpointStore(view, transport, buffers.arrays, self._relay)
        self._rounds = caches.rounds
        self._increments = IncrementReceiver(view, caches.rounds, self._checkpoints)
        self._deriver = FileDeriver(view, transport, caches)
        self.models = ModelService(view, caches, artifacts, self._deriver)
        self._prefetcher = ModelPrefetcher(
            view, caches, self.models.differences, task_group, artifacts.bucket
        )
        self.shards = ShardManager(view, transport, caches, self._checkpoints, task_group)
        self._partial_sums = PartialSumCollector(view, transport, self.shards, self._checkpoints)
        self._reducer = SliceReducer(view, transport, self._checkpoints, self._partial_sums)
        replicator = SealedCheckpointReplicator(view, self._checkpoints, task_group)
        view.events.listeners.append(replicator.start_replications)
        self.counters = RequestCounters(view)
        self._arrivals = ArrivalLog(view)
        self.check_ins = CheckInService(view, caches, self.models, self._arrivals, download_url)
        self.multi_job = MultiJobService(view, caches, self.check_ins)
        self._entries = PublishedEntries(view, transport, caches)
        self.updates = UpdateService(
            view, caches, self._entries, self.shards, buffers, self._arrivals, key_holders
        )

    async def monitor_store(self) -> None:
        if bucket := self.artifacts.bucket:
            await bucket.run(self._load_release)

    async def handle_peer_request(self, request: PeerRequest) -> Buffer:
        match request:
            case PutIncrement():
                return await self._increments.apply_increment(request)
            case PutCheckpoint():
                self._checkpoints.put_checkpoint(request)
                return self.view.node.instance.encode()
            case PutCheckpointPart():
                self._checkpoints.put_part(request)
                return self.view.node.instance.encode()
            case RelayCheckpoint():
                checkpoint = await asyncio.to_thread(self._relay.decrypt_checkpoint, request)
                return await self.handle_peer_request(checkpoint)
            case CloseShard():
                shard = self.shards.close_shard(request)
                if shard.is_loaded:
                    self._partial_sums.start_prefetch(request, shard.context.protocol.value_count)
                self._arrivals.record_close(request.job_id, request.round_id)
                self.updates.close_late_transfers()
                return msgspec.msgpack.encode(await shard.describe_last_checkpoint())
            case StageVersion():
                self._prefetcher.stage_version(request.job_id, request.record)
                return b""
            case StagePlan():
                self._rounds.stage_plan(request.job_id, request.content)
                return b""
            case GetCheckpoint():
                return self._checkpoints.get_checkpoint(request.digest)
            case GetReports():
                return await self._reducer.encode_reports(request.digest)
            case GetSlice():
                return self._checkpoints.get_slice(request)
            case GetPartialSum():
                return await self._partial_sums.serve_partial_sum(request)
            case SumSlices():
                return await self._reducer.sum_slices(request)
            case GetModelPart():
                return await self._model_parts.load_part(request)
            case GetDerivedFile():
                return await self._deriver.serve_peer(request)
            case StoreReleasedFile(job_id, file) if bucket := self.artifacts.bucket:
                return (await bucket.store_release(job_id, file, self._load_release)).encode()
            case MeasureRoundTrip():
                return b""
            case GetBlob():
                return await self.models.relay_model(request.blob_id)
            case FindEntry():
                return msgspec.msgpack.encode(await self._entries.find_local_entry(request))
            case GetCandidates():
                return msgspec.msgpack.encode(self.check_ins.candidates.report_candidates(request))
            case GetDeferredDevices():
                return msgspec.msgpack.encode(
                    self.check_ins.deferred_devices.report_deferred_devices(request.job_id)
                )
            case ListSampledJobs():
                return msgspec.msgpack.encode(self.check_ins.fleet_sampler.list_job_ids())
            case GetFleetSample(job_id, salt_digest, names):
                sample = self.check_ins.fleet_sampler.report_check_ins(job_id, salt_digest, names)
                return msgspec.msgpack.encode(sample)
            case GetFleetRanks():
                ranks = self.check_ins.fleet_sampler.report_ranks(
                    request.job_id, request.start_time
                )
                return msgspec.msgpack.encode(ranks)
            case GetRanksByJob(job_ids, start_time):
                report_ranks, jobs = (
                    self.check_ins.fleet_sampler.report_ranks,
                    self.view.snapshot.jobs,
                )
                samples = {key: report_ranks(key, start_time) for key in job_ids if key in jobs}
                return msgspec.msgpack.encode(samples)
            case TakeSlots():
                return msgspec.msgpack.encode(self.check_ins.candidates.take_slots(request.job_ids))
            case GetReadiness():
                return msgspec.msgpack.encode(self.check_ins.invitees.report_readiness(request))
            case GetArrivals():
                changes = self._arrivals.get_changes(request.job_id, request.sequence)
                return msgspec.msgpack.encode(changes)
            case GetScores():
                reports = self.check_ins.scoring.list_reports(request.job_id, request.check_id)
                return msgspec.msgpack.encode(reports)
            case GetActivity():
                return msgspec.msgpack.encode(self.counters.get_activity(request.sequence))
        message = f"an aggregator does not serve {type(request).__name__}"
        raise RefusalError(ErrorCode.INVALID_REQUEST, message)
