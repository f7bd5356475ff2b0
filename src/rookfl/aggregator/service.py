"""An aggregator's parts, independent of HTTP."""

import asyncio

import msgspec

from rookfl.aggregator.buffers import UploadBuffers
from rookfl.aggregator.check_in import CheckInService
from rookfl.aggregator.checkpoints import CheckpointStore
from rookfl.aggregator.prefetch import ModelPrefetcher
from rookfl.aggregator.reduction import SliceReducer
from rookfl.aggregator.request_counters import RequestCounters
from rookfl.aggregator.resources import JobResources
from rookfl.aggregator.shard_manager import ShardManager
from rookfl.aggregator.updates import UpdateService
from rookfl.core.tensors import Buffer
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.protocol.key_rings import KeyRing
from rookfl.storage import peers
from rookfl.storage.blobs import BlobId
from rookfl.storage.view import ClusterView


class Aggregator:
    """Its background tasks run in `task_group` until that is cancelled."""

    def __init__(
        self,
        view: ClusterView,
        transport: peers.PeerTransport,
        cluster_key: bytes,
        ticket_keys: KeyRing,
        buffers: UploadBuffers,
        task_group: asyncio.TaskGroup,
    ) -> None:
        resources = JobResources(view, transport, cluster_key, ticket_keys)
        self._view = view
        self._resources = resources
        self._checkpoints = CheckpointStore(view, transport)
        self._reducer = SliceReducer(view, transport, self._checkpoints)
        self._prefetcher = ModelPrefetcher(view, resources, task_group)
        self.shards = ShardManager(view, resources, self._checkpoints, task_group)
        self.counters = RequestCounters(view)
        self.check_ins = CheckInService(view, resources)
        self.updates = UpdateService(view, resources, self.shards, buffers)

    async def handle_peer_request(self, request: peers.PeerRequest) -> Buffer:
        match request:
            case peers.PutCheckpoint():
                self._checkpoints.put_checkpoint(request)
                return self._view.node.instance.encode()
            case peers.GetCheckpoint():
                return self._checkpoints.get_checkpoint(request.digest)
            case peers.GetReports():
                return await self._reducer.encode_reports(request.digest)
            case peers.GetSlice():
                return self._reducer.get_slice(request)
            case peers.SumSlices():
                return await self._reducer.sum_slices(request)
            case peers.GetBlob():
                return await self._relay_model(request.blob_id)
            case peers.GetCandidates():
                candidates = self.check_ins.get_candidates(request.job_id, request.round_id)
                return msgspec.msgpack.encode(candidates)
            case peers.GetActivity():
                return msgspec.msgpack.encode(self.counters.get_activity(request.sequence))
            case peers.ReadState():
                self._view.request_read()
                return b""
        message = f"an aggregator does not serve {type(request).__name__}"
        raise RefusalError(ErrorCode.INVALID_REQUEST, message)

    async def _relay_model(self, blob_id: BlobId) -> Buffer:
        """Return no bytes unless the blob is a recent version's model."""
        job = await self._view.get_job(blob_id.job_id)
        if job.latest.version < blob_id.version:
            job = await self._view.read_job(job.job_id)
        for record in job.recent_versions:
            if blob_id == BlobId(job.job_id, record.version, record.model_digest):
                return await self._resources.load_model(job.job_id, record)
        return b""
