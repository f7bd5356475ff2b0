"""A node's connection to the cluster's state: heartbeats, linearizable reads and fenced writes.

A node runs one transaction at a time, which writes its heartbeat and reads the changed keys. Each
includes a delete, so that it goes through the Raft log. A caller joins only a transaction that
starts after the call.
"""

import asyncio
import contextlib
import dataclasses
import logging
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence

from msgspec import structs

from rookfl.core.records.manifest import VersionRecord
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.nodes import Node
from rookfl.protocol.errors import ErrorCode, RefusalError, UnavailableError
from rookfl.storage.etcd.transactions import MetadataStore, Transaction
from rookfl.storage.state import checksums, job_records, records
from rookfl.storage.state.events import SnapshotEvents
from rookfl.storage.state.liveness import ClusterClock, FailureDetector
from rookfl.storage.state.local_status import LocalStatus
from rookfl.storage.state.records import encode_record
from rookfl.storage.state.replica import Changes, StateReplica
from rookfl.storage.state.snapshot import Snapshot, update_snapshot
from rookfl.system.notifications import wait_for_event

logger = logging.getLogger(__name__)

_RETRY_SECONDS = 0.05
_MAX_POLL_SECONDS = 0.25
_MIN_DEVICE_READ_INTERVAL_SECONDS = 0.05
# Reads that can wait get one transaction per `poll_seconds`, after a burst of this many.
_DEFERRABLE_BURST_COUNT = 8

TransactionRunner = Callable[[Transaction], Awaitable[Snapshot]]
CommitInterceptor = Callable[[Transaction, TransactionRunner], Awaitable[Snapshot]]


class ClusterView:
    """Runs one transaction at a time, so `snapshot` never moves backward."""

    def __init__(
        self,
        store: MetadataStore,
        node: Node,
        timeout_seconds: float,
        get_unix_time: Callable[[], float] = time.time,
    ) -> None:
        self.node = node
        self.timeout_seconds = timeout_seconds
        self.poll_seconds = min(_MAX_POLL_SECONDS, timeout_seconds / 8)
        self.snapshot = Snapshot()
        self.events = SnapshotEvents()
        self.status = LocalStatus()
        self.clock = ClusterClock(asyncio.get_running_loop().time, timeout_seconds)
        # Only for the times that operators read. No decision uses it.
        self.get_unix_time = get_unix_time
        self.store = store
        # These add audit entries to the commits of the tasks that serve operators. A context
        # variable would also reach the leader's tasks, which a snapshot listener starts.
        self.commit_interceptors: dict[asyncio.Task[object] | None, CommitInterceptor] = {}

        self._detector = FailureDetector(timeout_seconds, 1.5 * self.poll_seconds)
        self._replica = StateReplica(store)
        self._lock = asyncio.Lock()
        # Commits queue here, so that a heartbeat waits for at most one of them.
        self._commit_lock = asyncio.Lock()
        self._commit_lock_owner: asyncio.Task[object] | None = None
        self._read_requested = asyncio.Event()
        self._read_timer: asyncio.TimerHandle | None = None
        self._read_due_at = 0.0
        # The time at which the deferrable reads so far will have regained their whole burst.
        self._burst_refilled_at = 0.0
        self._started_count = 0
        self._started_at = 0.0
        self._snapshot_number = 0
        self._error: UnavailableError | None = None

    @property
    def is_connected(self) -> bool:
        return self._error is None and self._snapshot_number > 0

    @property
    def is_member(self) -> bool:
        return self.snapshot.is_member(self.node) and not self.status.find_exclusion()

    @property
    def is_ready(self) -> bool:
        is_serving = self.status.accepts_work and self.is_connected and self.is_member
        return is_serving and self.has_classified_nodes

    @property
    def has_classified_nodes(self) -> bool:
        """Whether a node that is not in `snapshot.live_nodes` is known to be down."""
        return self._detector.has_classified_all()

    async def run(self) -> None:
        while True:
            self._read_requested.clear()
            # A node that resumes after its removal must not write from its old snapshot.
            expected = self.snapshot.get_expected(records.NODE_PREFIX + self.node.name)
            try:
                await self._run_transaction(Transaction((), expected, self._create_heartbeat()))
            except UnavailableError:
                await asyncio.sleep(_RETRY_SECONDS)
                continue
            await wait_for_event(self._read_requested, self.poll_seconds)

    def request_read(self) -> None:
        self._read_requested.set()

    def check_connection(self) -> None:
        """Raise `UnavailableError` unless the last transaction succeeded."""
        if not self.is_connected:
            raise UnavailableError(f"{self.node.name} cannot reach an etcd majority")

    def check_readiness(self) -> None:
        """Raise `UnavailableError` with the cause unless `is_ready`."""
        self.check_connection()
        if reason := self.status.find_exclusion():
            raise UnavailableError(reason)
        if not self.is_member:
            raise UnavailableError(
                f"{self.node.name} was removed or is not added yet: no majority of the registered "
                "coordinators has it in [coordinators]"
            )
        if not self.is_ready:
            raise UnavailableError(f"{self.node.name} is catching up or accepts no work")

    async def read(self) -> Snapshot:
        """Return a snapshot from a transaction that starts after this call. Callers share it."""
        started_count = self._started_count
        self.request_read()
        while self._snapshot_number <= started_count:
            self.check_connection()
            await self.events.changed.wait()
        return self.snapshot

    @property
    def transaction_count(self) -> int:
        return self._started_count

    async def read_since(self, transaction_count: int, is_deferrable: bool = False) -> Snapshot:
        """Like a `read` that began when `self.transaction_count` had this value.

        It can wait longer, so that a stream of devices does not cause a stream of transactions.
        """
        while self._snapshot_number <= transaction_count:
            self.check_connection()
            if self._started_count <= transaction_count:
                self._schedule_read(is_deferrable)
            await self.events.changed.wait()
        return self.snapshot

    def _schedule_read(self, is_deferrable: bool) -> None:
        due_at = self._started_at + _MIN_DEVICE_READ_INTERVAL_SECONDS
        if self._read_timer is not None:
            if is_deferrable or self._read_due_at <= due_at:
                return
            self._read_timer.cancel()
        loop = asyncio.get_running_loop()
        if is_deferrable:
            now, burst_seconds = loop.time(), _DEFERRABLE_BURST_COUNT * self.poll_seconds
            refilled_at = min(max(self._burst_refilled_at, now), now + burst_seconds)
            self._burst_refilled_at = refilled_at + self.poll_seconds
            due_at = max(due_at, self._burst_refilled_at - burst_seconds)
        self._read_due_at, self._read_timer = due_at, loop.call_at(due_at, self.request_read)

    async def read_job(self, job_id: str) -> Job:
        """Return the job, linearizably."""
        snapshot = await self.read()
        if reason := snapshot.unreadable_jobs.get(job_id):
            raise UnavailableError(f"job {job_id!r} is blocked on {self.node.name}: {reason}")
        if (job := snapshot.jobs.get(job_id)) is None:
            raise RefusalError(ErrorCode.UNKNOWN_JOB, f"there is no job {job_id!r}")
        return job

    async def get_job(self, job_id: str) -> Job:
        """Return the job from the last snapshot, which may be stale."""
        return self.snapshot.jobs.get(job_id) or await self.read_job(job_id)

    async def commit(
        self,
        expected: Mapping[str, bytes | None],
        puts: Mapping[str, object],
        delete_prefixes: Sequence[str] = (),
        delete_keys: Sequence[str] = (),
    ) -> Snapshot:
        """Run a `Transaction`, and return the snapshot that shows its outcome."""
        writes = Transaction((), expected, _encode_puts(puts), delete_prefixes, delete_keys)
        async with self.lock_commits():
            if intercept_commit := self.commit_interceptors.get(asyncio.current_task()):
                return await intercept_commit(writes, self._run_transaction)
            return await self._run_transaction(writes)

    @contextlib.asynccontextmanager
    async def lock_commits(self) -> AsyncIterator[None]:
        """Wait for the queued commits, so that this task's `commit` is the next. It is reentrant.

        A write that is derived from `snapshot` inside the block does not age in the queue.
        """
        if (task := asyncio.current_task()) is self._commit_lock_owner:
            yield
            return
        async with self._commit_lock:
            self._commit_lock_owner = task
            try:
                yield
            finally:
                self._commit_lock_owner = None

    async def _run_transaction(self, writes: Transaction) -> Snapshot:
        async with self._lock:
            self._started_count += 1
            self._started_at = asyncio.get_running_loop().time()
            if self._read_timer is not None:
                self._read_timer.cancel()
                self._read_timer = None
            try:
                changes = await self._replica.run_transaction(writes, self.snapshot)
            except UnavailableError as error:
                if self._error is None:
                    logger.warning("lost the connection to etcd: %s", error)
                    self.events.publish_disconnection()
                self._error = error
                self.events.changed.notify()
                raise
            self._adopt_changes(changes)
            return self.snapshot

    def _create_heartbeat(self) -> dict[str, bytes]:
        # Before the first read the cluster time is unknown, and writing it would overwrite this
        # node's last heartbeat, which may hold the highest time. After an error, a node whose
        # requests reach etcd but whose replies are lost must not look alive.
        if not (self.is_connected and self.is_member):
            return {}
        if not self.clock.has_recent_read:
            self.request_read()
        node = self.node
        heartbeat = self.status.create_heartbeat(
            node.instance, self.clock.get_heartbeat_time(), self.is_ready
        )
        if stored := self.snapshot.heartbeats.get(node.name):
            is_own = stored.instance == node.instance
            predecessor_time = stored.predecessor_time if is_own else stored.cluster_time
            heartbeat = structs.replace(heartbeat, predecessor_time=predecessor_time)
        puts: dict[str, object] = {records.HEARTBEAT_PREFIX + node.name: heartbeat}
        if self.snapshot.nodes.get(node.name) != node:
            puts[records.NODE_PREFIX + node.name] = node
        return {key: encode_record(record) for key, record in puts.items()}

    def _adopt_changes(self, changes: Changes) -> None:
        if self._error is not None:
            logger.info("connected to etcd")
            self._error = None
        previous = self.snapshot
        snapshot = update_snapshot(previous, changes)
        for job_id in snapshot.unreadable_jobs.keys() - previous.unreadable_jobs.keys():
            logger.error("job %s is blocked: %s", job_id, snapshot.unreadable_jobs[job_id])
        self.clock.observe_heartbeats(snapshot.heartbeats.values(), self._started_at)
        self._detector.observe_heartbeats(snapshot.heartbeats, asyncio.get_running_loop().time())
        live_instances = self._detector.get_live_instances()
        live_nodes = {
            n.instance: n for n in snapshot.nodes.values() if n.instance in live_instances
        }
        self.snapshot = dataclasses.replace(snapshot, live_nodes=live_nodes)
        self._snapshot_number = self._started_count
        self.events.publish_snapshot(previous, self.snapshot)


def _encode_puts(puts: Mapping[str, object]) -> dict[str, bytes]:
    values: dict[str, bytes] = {}
    for key, record in puts.items():
        match record:
            case Job():
                values |= job_records.encode_job(record)
            case job_records.RoundRecord(job):
                values[key] = job_records.encode_job(job)[key]
            case VersionRecord():
                values[key] = checksums.add_checksum(encode_record(record))
            case _:
                values[key] = encode_record(record)
    return values
