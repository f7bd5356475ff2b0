"""A coordinator's parts, independent of HTTP: election, operator commands and the blob service."""

import asyncio
from collections.abc import Mapping
from functools import partial

from rookfl.coordinator.api.commands import JobCommands
from rookfl.coordinator.api.retention_commands import RetentionCommands
from rookfl.coordinator.election import Election
from rookfl.coordinator.evaluations.commands import EvaluationCommands
from rookfl.coordinator.late_heartbeats import poll_late_coordinators
from rookfl.coordinator.leader.derivation import VersionDeriver
from rookfl.coordinator.leader.driver import JobDriver
from rookfl.coordinator.leader.maintenance import JobMaintenance
from rookfl.coordinator.leader.term import JobTerms
from rookfl.coordinator.leader_placement import LeaderPlacement
from rookfl.coordinator.releases.commands import ReleaseCommands
from rookfl.coordinator.releases.release_key import ReleaseKey
from rookfl.coordinator.replication.forecast import DiskForecaster
from rookfl.coordinator.replication.recovery import BlobRecovery
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.records.identifiers import BlobId
from rookfl.node.config import PLUGIN_TIMEOUT_SECONDS
from rookfl.node.key_holders.client import KeyHolderClient
from rookfl.node.peers import PeerRequest
from rookfl.node.peers.control import ConfirmLiveness
from rookfl.node.peers.downloads import GetBlob, GetModelPart
from rookfl.node.peers.lifecycle import AwaitCatchUp, ListBlobs, PutBlob, RenewBlob
from rookfl.node.peers.tasks import RelayCheckpoint, StoreVersion
from rookfl.node.peers.transport import PeerTransport
from rookfl.protocol.errors import ErrorCode, RefusalError, UnavailableError
from rookfl.storage.blobs import BlobStore
from rookfl.storage.state.view import ClusterView


class Coordinator:
    def __init__(
        self,
        view: ClusterView,
        transport: PeerTransport,
        key_holders: KeyHolderClient,
        store: BlobStore,
        coordinator_urls: Mapping[str, str],
        plugin_timeout_seconds: float = PLUGIN_TIMEOUT_SECONDS,
        release_key: ReleaseKey | None = None,
    ) -> None:
        self.view = view
        view.status.coordinator_names = coordinator_urls
        self.replicator = BlobReplicator(view, transport, store, coordinator_urls)
        self.commands = JobCommands(view, self.replicator, plugin_timeout_seconds)
        self.retention = RetentionCommands(view, self.replicator, self.commands)
        self.releases = ReleaseCommands(
            view, transport, self.replicator, self.commands, release_key
        )
        self.evaluations = EvaluationCommands(view, self.replicator, self.commands)
        self.forecaster = DiskForecaster(view, store)
        self._transport = transport
        self._deriver = VersionDeriver(view, transport, key_holders, self.replicator)
        self.worker = self._deriver.steps.worker
        create_driver = partial(
            JobDriver,
            view,
            transport,
            key_holders,
            self.replicator,
            self._deriver,
            plugin_timeout_seconds,
        )
        self._terms = JobTerms(view, transport, create_driver)
        self._placement = LeaderPlacement(view)
        self._recovery = BlobRecovery(view, store, self.replicator)
        self.check_history = self._recovery.check_history

    async def run(self) -> None:
        async with asyncio.TaskGroup() as task_group:
            task_group.create_task(self._recovery.run())
            task_group.create_task(self.releases.signer.run())
            task_group.create_task(JobMaintenance(self.view, self.replicator).run())
            task_group.create_task(Election(self.view).run())
            task_group.create_task(self._terms.run())
            task_group.create_task(self._placement.run())
            task_group.create_task(poll_late_coordinators(self.view, self._transport))
            await self.view.run()

    async def handle_peer_request(self, request: PeerRequest) -> bytes:
        is_write = isinstance(request, StoreVersion | PutBlob | RenewBlob)
        if is_write and (reason := self.view.status.find_exclusion()):
            raise UnavailableError(reason)
        match request:
            case GetBlob():
                model = await self._deriver.find_model(request.blob_id)
                return model or await self.replicator.read_blob_for_peer(request.blob_id)
            case GetModelPart():
                return request.select_part(await self._read_blob(request.blob_id))
            case StoreVersion():
                return await self._deriver.store_version(request)
            case PutBlob():
                await self.replicator.write_local_blob(request.blob_id, request.content)
                return self.view.node.instance.encode()
            case ListBlobs():
                return await self.replicator.list_blobs_for_peer(request)
            case RenewBlob():
                return b"1" if await self.replicator.renew_local_blob(request.blob_id) else b""
            case RelayCheckpoint():
                node = self.view.snapshot.live_nodes.get(request.instance)
                if node is None or node.role != "aggregator":
                    raise UnavailableError(f"{request.instance} is not a live aggregator")
                return await self._transport.call(node.peer_url, request)
            case ConfirmLiveness():
                is_writing = self.view.is_connected and self.view.is_member
                return self.view.node.instance.encode() if is_writing else b""
            case AwaitCatchUp():
                return (await self._recovery.find_lagging_job() or "").encode()
        message = f"a coordinator does not serve {type(request).__name__}"
        raise RefusalError(ErrorCode.INVALID_REQUEST, message)

    async def _read_blob(self, blob_id: BlobId) -> bytes:
        content = await self._deriver.find_model(blob_id)
        return content or await self.replicator.read_local_blob(blob_id) or b""
