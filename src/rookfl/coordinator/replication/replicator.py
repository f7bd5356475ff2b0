"""A version's blobs on a majority of coordinators: storing and reading them."""

import asyncio
import logging
import math
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable, Mapping
from contextlib import asynccontextmanager, nullcontext
from functools import partial
from typing import NamedTuple

import msgspec

from rookfl.core.config import JobConfig
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.nodes import Node
from rookfl.core.versions.forecast import estimate_version_sizes
from rookfl.core.versions.publication import Publication
from rookfl.node.peers.downloads import UNREADABLE_REPLY, GetBlob
from rookfl.node.peers.fetching import fetch_content, get_hedge_seconds
from rookfl.node.peers.lifecycle import ListBlobs, PutBlob, RenewBlob
from rookfl.node.peers.tasks import StoredVersion, StoreVersion
from rookfl.node.peers.transport import PeerTransport
from rookfl.node.reachability import call_while_live, send_probe
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.blobs import BlobStore
from rookfl.storage.hedging import call_all, call_hedged
from rookfl.storage.state import records
from rookfl.storage.state.versions import VersionIndex
from rookfl.storage.state.view import ClusterView
from rookfl.system.tasks import has_failed, start_task
from rookfl.tensors import Buffer

logger = logging.getLogger(__name__)

# For this long after a failed store, every coordinator derives each version.
_FAILURE_SECONDS = 60.0
# For this long, other followers replace one whose confirmation was late (journal/round-bytes.md).
_LATENESS_SECONDS = 120.0
# In multiples of node_timeout_seconds.
_MAX_HEDGE_FACTOR = 5
# For this long, a follower may reply that it is still deriving or writing a version.
_MAX_DERIVATION_FACTOR = 15
# Versions in transit to one peer. With more, all of them time out (journal/overload-control.md).
_MAX_CONCURRENT_TRANSFER_COUNT = 2
# A version with fewer bytes does not wait for those of other jobs.
_MIN_QUEUED_SIZE = 4 * 2**20


class Confirmation(NamedTuple):
    """A follower's reply to `StoreVersion`."""

    task: asyncio.Task[StoredVersion]
    repeat_request: Callable[[], Awaitable[StoredVersion]]
    # The follower's instance, if it was live at the request.
    live_instances: list[str]
    # In cluster time.
    requested_at: float


# By coordinator name.
Confirmations = Mapping[str, Confirmation]


class BlobWriteError(UnavailableError):
    """The local disk has refused a blob."""


class BlobReadError(UnavailableError):
    """The only coordinators that may have a blob cannot read it."""


class BlobReplicator:
    def __init__(
        self,
        view: ClusterView,
        transport: PeerTransport,
        store: BlobStore,
        coordinator_urls: Mapping[str, str],
    ) -> None:
        self.versions = VersionIndex(view.store, self.read_blob)
        # Called when a read has fetched a blob that the local disk lacks.
        self.on_repair: Callable[[BlobId], None] = lambda _: None
        self._view = view
        self._transport = transport
        self._store = store
        self._configured_urls = coordinator_urls
        # The local time of the last failed store.
        self._failed_at = -math.inf
        # By coordinator name: the local time at which it last missed a confirmation.
        self._late_times: dict[str, float] = {}
        # By coordinator name.
        self._transfer_slots = defaultdict[str, asyncio.Semaphore](
            partial(asyncio.Semaphore, _MAX_CONCURRENT_TRANSFER_COUNT)
        )

    @property
    def _coordinator_urls(self) -> dict[str, str]:
        """Includes the registered ones, so that an outdated node file cannot shrink a majority."""
        registered = {node.name: node.peer_url for node in self._view.snapshot.get_coordinators()}
        return {**self._configured_urls, **registered}

    def count_coordinators(self) -> int:
        return len(self._coordinator_urls)

    async def write_local_blob(self, blob_id: BlobId, content: Buffer) -> None:
        try:
            await asyncio.to_thread(self._store.write_blob, blob_id, content)
        except OSError as error:
            raise BlobWriteError(f"{self._view.node.name} cannot store a blob: {error}") from error

    async def renew_local_blob(self, blob_id: BlobId) -> bool:
        return await asyncio.to_thread(self._store.renew_blob, blob_id)

    async def read_local_blob(self, blob_id: BlobId) -> bytes | None:
        return await asyncio.to_thread(self._store.read_blob, blob_id)

    async def read_blob_for_peer(self, blob_id: BlobId) -> bytes:
        """Return the reply to `GetBlob`."""
        try:
            return await asyncio.to_thread(self._store.find_blob, blob_id) or b""
        except OSError:
            return UNREADABLE_REPLY

    async def list_blobs_for_peer(self, request: ListBlobs) -> bytes:
        arguments = request.job_id, request.first_version, request.stop_version
        try:
            blob_ids = await asyncio.to_thread(self._store.list_blob_ids, *arguments)
        except OSError as error:
            raise UnavailableError(f"{self._view.node.name} cannot list blobs: {error}") from error
        return msgspec.msgpack.encode(blob_ids)

    async def list_cluster_blobs(self, request: ListBlobs, min_reply_count: int) -> set[BlobId]:
        """Return the blobs of the coordinators that answer, which include this one."""
        calls = (self._transport.call(url, request) for url in self._coordinator_urls.values())
        replies = await asyncio.gather(*calls, return_exceptions=True)
        errors = [reply for reply in replies if isinstance(reply, BaseException)]
        if len(replies) - len(errors) < min_reply_count:
            raise UnavailableError(f"cannot list another coordinator's blobs: {errors[0]}")
        return {
            blob_id
            for reply in replies
            if not isinstance(reply, BaseException)
            for blob_id in msgspec.msgpack.decode(reply, type=list[BlobId])
        }

    async def has_local_generation(self, job_id: str, generation: int) -> bool:
        return await asyncio.to_thread(self._store.has_generation, job_id, generation)

    async def list_local_blobs(self, job: Job, version: int) -> set[str]:
        sizes = await asyncio.to_thread(self._store.list_blobs, job.job_id, version, job.generation)
        return sizes.keys() - {""}

    async def read_blob(self, blob_id: BlobId) -> bytes:
        """Return a published blob, and repair the local copy if it is missing or corrupt."""
        content = await self.read_local_blob(blob_id)
        if content is None:
            content = await self.fetch_blob(blob_id)
            self.on_repair(blob_id)
            try:
                await self.write_local_blob(blob_id, content)
            except UnavailableError as error:
                logger.warning("%s", error)
        return content

    async def read_blobs(
        self, job_id: str, record: VersionRecord, digests: Iterable[str]
    ) -> dict[str, bytes]:
        """Repairs no local copy: a leader with a slow disk would delay every round by doing so."""

        async def read_item(digest: str) -> tuple[str, bytes]:
            blob_id = BlobId(job_id, record.version, digest)
            return digest, await self.read_local_blob(blob_id) or await self.fetch_blob(blob_id)

        return dict(await call_all(read_item, list(digests)))

    async def read_published_model(self, job_id: str) -> bytes:
        record = self._view.snapshot.get_job(job_id).latest
        return (await self.read_blobs(job_id, record, [record.model_digest]))[record.model_digest]

    async def fetch_blob(self, blob_id: BlobId) -> bytes:
        others = self._rank_sources(blob_id.job_id)
        job = self._view.snapshot.jobs.get(blob_id.job_id)
        # A sum or an optimizer's state has about twice the size of the model.
        size = 2 * job.latest.model_size if job else 0
        return await fetch_content(self._transport, others, GetBlob(blob_id), size)

    def _rank_sources(self, job_id: str) -> list[Node]:
        """Prefer this failure domain, then the job's derivers. Of those the leader is busiest."""
        snapshot, own_node = self._view.snapshot, self._view.node
        ready_nodes, derivers = snapshot.get_ready_nodes(), snapshot.list_derivers(job_id)
        return sorted(
            (node for node in snapshot.rank_coordinators(job_id) if node != own_node),
            key=lambda node: (
                node.instance not in ready_nodes,
                snapshot.get_impairment(node) is not None,
                node.failure_domain != own_node.failure_domain,
                node not in derivers,
                snapshot.get_job_assignment(job_id).is_led_by(node),
            ),
        )

    async def is_blob_lost(self, blob_id: BlobId) -> bool:
        """Return whether every coordinator confirms that it has no intact copy."""
        unreadable_names = []
        for name, url in self._coordinator_urls.items():
            if (reply := await self._transport.call(url, GetBlob(blob_id))) == UNREADABLE_REPLY:
                unreadable_names.append(name)
            elif reply:
                return False
        if unreadable_names:
            raise BlobReadError(
                f"{', '.join(unreadable_names)} cannot read {blob_id}, and no other coordinator "
                "has it; repair the file that the log there names, or delete it to accept the loss"
            )
        return True

    def are_all_ready(self) -> bool:
        ready_nodes = self._view.snapshot.get_ready_nodes("coordinator")
        return len(ready_nodes) >= len(self._coordinator_urls)

    def find_disk_shortage(
        self, config: JobConfig, model_size: int, stored_size: int = 0
    ) -> str | None:
        """Return the reason if no majority has room for `stored_size` and another version."""
        size = stored_size + estimate_version_sizes(config, model_size).total_bytes
        available = self._view.snapshot.get_available_disk_bytes()
        names = [name for name, available_bytes in available.items() if available_bytes < size]
        if 2 * len(names) < len(self._coordinator_urls):
            return None
        return (
            f"the disks of {', '.join(names)} lack {size} bytes above min_free_disk_bytes; "
            "prune or delete a job, or add space"
        )

    async def store_on_all(self, blob_id: BlobId, content: bytes) -> None:
        names = list(self._coordinator_urls)
        await call_all(lambda name: self._put_blob(name, blob_id, content), names)

    async def store_on_live(
        self, blob_id: BlobId, content: bytes, *, is_renewal: bool = False
    ) -> None:
        """Store the blob on a majority, and on every other coordinator that takes it in time.

        With `is_renewal`, one that has the blob only updates its modification time.
        """

        async def store_on(name: str) -> None:
            url = self._coordinator_urls.get(name)
            if not (is_renewal and url and await self._transport.call(url, RenewBlob(blob_id))):
                await self._put_blob(name, blob_id, content)

        async def wait_for_store(name: str) -> None:
            await asyncio.shield(tasks[name])

        live_names = {node.name for node in self._view.snapshot.live_nodes.values()}
        available = self._view.snapshot.get_available_disk_bytes()
        live_names -= {name for name, size in available.items() if size < len(content)}
        names = [name for name in self._coordinator_urls if name in live_names]
        if 2 * len(names) <= self.count_coordinators():
            raise UnavailableError(f"the running coordinators with space, {names}, are no majority")
        tasks = {name: start_task(store_on(name)) for name in names}
        try:
            majority = self.count_coordinators() // 2 + 1
            await call_hedged(wait_for_store, names, hedge_seconds=0, success_count=majority)
            await asyncio.wait(tasks.values(), timeout=self._view.timeout_seconds)
        except UnavailableError as error:
            failed_names = [name for name, task in tasks.items() if has_failed(task)]
            message = f"no majority has stored the file; it failed on {', '.join(failed_names)}"
            raise UnavailableError(message, detail=error.detail) from error
        finally:
            for task in tasks.values():
                task.cancel()

    def request_derivations(self, job: Job, request: StoreVersion) -> Confirmations:
        """Ask a majority of the coordinators to derive the version. The caller cancels the tasks.

        The others fetch the blobs after the publication, which costs less than the optimizer.
        """
        urls, names = self._coordinator_urls, self._rank_names(job)
        majority = names[: len(names) // 2 + 1]
        has_failed_store = asyncio.get_running_loop().time() <= self._failed_at + _FAILURE_SECONDS
        needs_all = has_failed_store or self._get_recent_late_times().keys() & majority
        # If most coordinators are late, more derivations would only delay them further.
        if not needs_all or self._view.snapshot.are_coordinators_overloaded:
            names = majority
        confirmations, live_nodes = {}, self._view.snapshot.live_nodes
        now = self._view.clock.get_time()
        for name in names[1:]:
            call = partial(self._request_derivation, urls[name], request)
            instances = [key for key, node in live_nodes.items() if node.name == name]
            confirmations[name] = Confirmation(start_task(call()), call, instances, now)
        return confirmations

    async def _request_derivation(self, url: str, request: StoreVersion) -> StoredVersion:
        request = msgspec.structs.replace(request, max_wait_seconds=self._view.timeout_seconds)
        for _ in range(_MAX_DERIVATION_FACTOR):
            if reply := await self._transport.call(url, request):
                return msgspec.msgpack.decode(reply, type=StoredVersion)
        raise UnavailableError(f"{url} is still deriving the version")

    def _rank_names(self, job: Job) -> list[str]:
        """Return every coordinator's name, starting with this one's and the timely followers'."""
        snapshot, late_times = self._view.snapshot, self._get_recent_late_times()
        ready_nodes, own_instance = snapshot.get_ready_nodes(), self._view.node.instance
        nodes = sorted(
            snapshot.rank_coordinators(job.job_id),
            key=lambda node: (
                node.instance not in ready_nodes,
                node.instance in self._view.status.unreachable_instances,
                # This node may lead the job because that one cannot reach it.
                own_instance in snapshot.heartbeats[node.name].unreachable_instances,
                snapshot.get_impairment(node) is not None,
                late_times.get(node.name, -math.inf),
            ),
        )
        ranked = (node.name for node in nodes)
        return list(dict.fromkeys([self._view.node.name, *ranked, *self._configured_urls]))

    def _get_recent_late_times(self) -> dict[str, float]:
        start_time = asyncio.get_running_loop().time() - _LATENESS_SECONDS
        return {name: time for name, time in self._late_times.items() if time > start_time}

    async def store_publication(
        self, job: Job, publication: Publication, confirmations: Confirmations | None = None
    ) -> dict[str, bytes]:
        """Fsync the blobs on a majority. Return the values that the publishing write must expect.

        These are the registrations of the coordinators that confirmed. One that has restarted
        since may have lost its disk, and it fetches only the versions that are already published.
        A coordinator in `confirmations` gets the blobs only if its own are late or different.
        """
        record, derivers = publication.record, {self._view.node.name, *(confirmations or ())}
        hedge_seconds = get_hedge_seconds(record.model_size)
        if confirmations and job.active_round:
            # If this node was slow, its followers are too, and a hedge would add to their load.
            # The time that an earlier leader has spent on the round says nothing about them.
            requested_at = min(item.requested_at for item in confirmations.values())
            earliest_time = requested_at - self._view.timeout_seconds
            started_at = max(job.active_round.phase_started_at, earliest_time)
            own_seconds = self._view.clock.get_time() - started_at
            limit_seconds = _MAX_HEDGE_FACTOR * self._view.timeout_seconds
            hedge_seconds = max(hedge_seconds, min(own_seconds, limit_seconds))

        async def store_on(name: str) -> tuple[str, bytes]:
            node = self._view.snapshot.nodes.get(name)
            confirmation = (confirmations or {}).get(name)

            async def get_confirmation(is_repeated: bool) -> set[str]:
                assert confirmation is not None
                task, repeat_request, *_ = confirmation
                await asyncio.wait([task])
                stored = await (repeat_request() if is_repeated and has_failed(task) else task)
                if stored.manifest_digest != record.manifest_digest:
                    logger.error("%s has derived another version %d", name, record.version)
                    raise UnavailableError(f"{name} has derived another version")
                return {stored.instance}

            async def send_blobs() -> set[str]:
                if confirmation:
                    self._late_times[name] = loop.time()
                return await self.store_blobs(name, job, publication)

            # A sum fails while a failover moves its inputs, and the blobs' transfer may be slow.
            methods: list[Callable[[], Coroutine[None, None, set[str]]]] = [
                partial(get_confirmation, is_repeated=False),
                send_blobs,
                partial(get_confirmation, is_repeated=True),
            ]
            if confirmation:
                # Each follower of a lost site would otherwise delay the next by `hedge_seconds`.
                call = call_hedged(lambda method: method(), methods, hedge_seconds=hedge_seconds)
                [instances, *_] = await call_while_live(
                    self._view, confirmation.live_instances, call
                )
            else:
                instances = await send_blobs()
            if node is None or instances != {node.instance}:
                raise UnavailableError(f"{name} has restarted")
            return records.NODE_PREFIX + name, records.encode_record(node)

        names = sorted(self._rank_names(job), key=lambda name: name not in derivers)
        majority, loop = len(names) // 2 + 1, asyncio.get_running_loop()
        is_minimal = len(derivers) == majority
        try:
            results = await call_hedged(
                store_on, names, hedge_seconds=hedge_seconds * is_minimal, success_count=majority
            )
        except UnavailableError:
            # The version may outlive its checkpoints and this leader, so all should have it.
            self._failed_at = loop.time()
            raise
        return dict(results)

    async def store_blobs(self, name: str, job: Job, publication: Publication) -> set[str]:
        """Return the instances of coordinator `name` that have stored one of the blobs."""
        record, blobs = publication.record, publication.blobs

        async def put_blob(digest: str) -> str:
            blob_id = job.create_blob_id(record.version, digest)
            return await self._put_blob(name, blob_id, blobs[digest])

        retained, snapshot = job.get_retained_digests(record), self._view.snapshot
        digests = [digest for digest in blobs if digest in retained]
        is_remote, node = name != self._view.node.name, snapshot.nodes.get(name)
        if is_remote and node and node.instance not in snapshot.live_nodes:
            # It may only lack etcd. If it is down, no blob is encrypted or buffered for it.
            await send_probe(self._transport, node)
        is_queued = is_remote and sum(len(blobs[digest]) for digest in digests) >= _MIN_QUEUED_SIZE
        async with self._hold_transfer_slot(name) if is_queued else nullcontext():
            # The transfers, digests and fsyncs of the blobs overlap.
            return set(await call_all(put_blob, digests))

    @asynccontextmanager
    async def _hold_transfer_slot(self, name: str) -> AsyncIterator[None]:
        """Probe coordinator `name` while waiting, or its queue would time out slot by slot."""
        slots = self._transfer_slots[name]
        acquisition = start_task(slots.acquire())
        try:
            while not acquisition.done():
                await asyncio.wait([acquisition], timeout=self._view.timeout_seconds)
                if not acquisition.done() and (node := self._view.snapshot.nodes.get(name)):
                    await send_probe(self._transport, node)
            yield
        finally:
            if not acquisition.cancel():
                slots.release()

    async def _put_blob(self, name: str, blob_id: BlobId, content: bytes) -> str:
        """Return the instance of coordinator `name` that has stored the blob."""
        if name == self._view.node.name:
            await self.write_local_blob(blob_id, content)
            return self._view.node.instance
        if (url := self._coordinator_urls.get(name)) is None:
            raise UnavailableError(f"{name} was removed")
        request = PutBlob(blob_id, memoryview(content))
        return (await self._transport.call(url, request)).decode()
