"""A node's connection to the cluster's state: heartbeats, linearizable reads and fenced writes.

A watch delivers the changes. One transaction at a time writes the node's heartbeat and serves the
reads. It includes a delete, so that it goes through the Raft log, and a caller joins only one that
starts after the call. Commits run beside it, so they delay neither heartbeats nor each other.
"""

import asyncio
import contextlib
import dataclasses
import logging
import math
import time
import weakref
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence

from msgspec import structs

from rookfl.core.records.manifest import VersionRecord
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.nodes import Heartbeat, Node
from rookfl.protocol.errors import ErrorCode, RefusalError, UnavailableError
from rookfl.storage.etcd.transactions import MetadataStore, Transaction
from rookfl.storage.state import checksums, job_records, records
from rookfl.storage.state.commit_queue import CommitQueue
from rookfl.storage.state.events import SnapshotEvents
from rookfl.storage.state.liveness import ClusterClock
from rookfl.storage.state.local_status import LocalStatus
from rookfl.storage.state.membership import HeartbeatReader, create_membership, select_live_nodes
from rookfl.storage.state.read_schedule import ReadSchedule, Urgency
from rookfl.storage.state.records import encode_record
from rookfl.storage.state.replica import Changes, StateReplica
from rookfl.storage.state.snapshot import Snapshot, update_snapshot
from rookfl.system.notifications import wait_for_event

logger = logging.getLogger(__name__)

_RETRY_SECONDS = 0.05
_MAX_POLL_SECONDS = 0.25

TransactionRunner = Callable[[Transaction], Awaitable[Snapshot]]
CommitInterceptor = Callable[[Transaction, TransactionRunner], Awaitable[Snapshot]]


class _JobLock(asyncio.Lock):
    owner: asyncio.Task[object] | None = None


class ClusterView:
    """`snapshot` never moves backward."""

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

        # Few nodes are coordinators, and their failure delays every job.
        self._heartbeat_seconds = self.poll_seconds * (1 if node.role == "coordinator" else 2)
        self._heartbeats = HeartbeatReader(node, self._heartbeat_seconds, timeout_seconds)
        self.detector = self._heartbeats.detector
        self._last_heartbeat: Heartbeat | None = None
        self._heartbeat_at = -math.inf
        self._replica = StateReplica(store, self.poll_seconds)
        self._commit_queue = CommitQueue(self._run_commit)
        self._job_locks = weakref.WeakValueDictionary[str, _JobLock]()
        # Every audited commit compares the head of the audit log.
        self._audit_lock = asyncio.Lock()
        self._read_requested = asyncio.Event()
        self._read_timer: asyncio.TimerHandle | None = None
        self._read_due_at = 0.0
        self._read_schedule = ReadSchedule(node.role != "coordinator", self.poll_seconds)
        # The calls of `read` since the last transaction started.
        self._caller_count = 0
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
        return self.detector.has_classified_all()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._replica.follow_changes(self._adopt_events, self._schedule_read))
            while True:
                self._read_requested.clear()
                try:
                    await self._run_read()
                except UnavailableError:
                    await asyncio.sleep(_RETRY_SECONDS)
                    continue
                await wait_for_event(self._read_requested, self._get_idle_seconds())

    def _get_idle_seconds(self) -> float:
        """Return the time until the next heartbeat, which is shorter if others wait for it."""
        last, status, now = self._last_heartbeat, self.status, asyncio.get_running_loop().time()
        is_settled = (
            last is not None
            and self.is_ready
            and last.is_ready
            and set(last.jobs_with_candidates).issuperset(status.jobs_with_candidates)
            and last.job_failures.keys() == status.job_failures.keys()
        )
        if is_settled:
            return self._heartbeat_at + self._heartbeat_seconds - now
        return self._started_at + self.poll_seconds - now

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
        self._caller_count += 1
        return await self._wait_for_read(self._started_count, Urgency.ORDINARY)

    @property
    def transaction_count(self) -> int:
        return self._started_count

    async def read_since(self, transaction_count: int, is_deferrable: bool = False) -> Snapshot:
        """Like a `read` that began when `self.transaction_count` had this value.

        Unless `is_deferrable`, it does not wait longer while etcd is congested.
        """
        urgency = Urgency.DEFERRABLE if is_deferrable else Urgency.URGENT
        return await self._wait_for_read(transaction_count, urgency)

    async def _wait_for_read(self, transaction_count: int, urgency: Urgency) -> Snapshot:
        while self._snapshot_number <= transaction_count:
            self.check_connection()
            if self._started_count <= transaction_count:
                self._schedule_read(urgency)
            await self.events.changed.wait()
        return self.snapshot

    def _schedule_read(self, urgency: Urgency = Urgency.URGENT) -> None:
        if self._read_timer and urgency is Urgency.DEFERRABLE:
            return
        loop = asyncio.get_running_loop()
        due_at = self._read_schedule.plan_read(urgency, self._started_at, loop.time())
        if self._read_timer:
            if self._read_due_at <= due_at:
                return
            self._read_timer.cancel()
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
        job_key = next((key for key in expected if key.startswith(records.JOB_PREFIX)), None)
        async with contextlib.AsyncExitStack() as stack:
            if job_key:
                await stack.enter_async_context(self.lock_job(job_records.parse_job_id(job_key)))
            if intercept_commit := self.commit_interceptors.get(asyncio.current_task()):
                await stack.enter_async_context(self._audit_lock)
                return await intercept_commit(writes, self._queue_commit)
            return await self._queue_commit(writes)

    @contextlib.asynccontextmanager
    async def lock_job(self, job_id: str) -> AsyncIterator[None]:
        """Wait for this node's commits that compare the job's record. It is reentrant.

        Only another node can then outdate a write that is derived from `snapshot`.
        """
        lock = self._job_locks.setdefault(job_id, _JobLock())
        if (task := asyncio.current_task()) is lock.owner:
            yield
            return
        async with lock:
            lock.owner = task
            try:
                yield
            finally:
                lock.owner = None

    async def _queue_commit(self, writes: Transaction) -> Snapshot:
        await self._commit_queue.commit_writes(writes)
        return self.snapshot

    async def _run_commit(self, writes: Transaction) -> bool:
        snapshot, is_applied = await self._run_transaction(writes, heartbeat_names=())
        self._publish_snapshot(snapshot)
        return is_applied

    async def _run_read(self) -> None:
        self._started_count += 1
        caller_count, self._caller_count = self._caller_count, 0
        self._started_at = now = asyncio.get_running_loop().time()
        if self._read_timer is not None:
            self._read_timer.cancel()
            self._read_timer = None
        puts = self._create_heartbeat(now)
        # A node that resumes after its removal must not write from its old snapshot.
        expected = self.snapshot.get_expected(records.NODE_PREFIX + self.node.name) if puts else {}
        names = self._heartbeats.select_names(self.snapshot, now)
        snapshot, _ = await self._run_transaction(Transaction((), expected, puts), names)
        self._snapshot_number = self._started_count
        self._read_schedule.observe_duration(asyncio.get_running_loop().time() - now, caller_count)
        self._publish_snapshot(snapshot)

    async def _run_transaction(
        self, writes: Transaction, heartbeat_names: Sequence[str] | None
    ) -> tuple[Snapshot, bool]:
        """Return the snapshot to publish, and whether `writes` was applied."""
        get_time = asyncio.get_running_loop().time
        started_at = get_time()
        try:
            outcome = await self._replica.run_transaction(writes, self.snapshot, heartbeat_names)
        except UnavailableError as error:
            if self._error is None:
                logger.warning("lost the connection to etcd: %s", error)
                self.events.publish_disconnection()
            self._error, self._last_heartbeat = error, None
            self.events.changed.notify()
            raise
        if self._error is not None:
            logger.info("connected to etcd")
            self._error = None
        snapshot = self._update_snapshot(outcome.changes)
        if (has_all_heartbeats := heartbeat_names is None or outcome.is_scan) or heartbeat_names:
            self.clock.observe_heartbeats(snapshot.heartbeats.values(), started_at)
            self._heartbeats.observe_snapshot(snapshot, has_all_heartbeats, get_time())
        return snapshot, outcome.is_applied

    def _create_heartbeat(self, now: float) -> dict[str, bytes]:
        """Return nothing if a recent heartbeat says the same."""
        # Before the first read the cluster time is unknown, and writing it would overwrite this
        # node's last heartbeat, which may hold the highest time. After an error, a node whose
        # requests reach etcd but whose replies are lost must not look alive.
        if not (self.is_connected and self.is_member):
            self._last_heartbeat = None
            return {}
        if not self.clock.has_recent_read:
            self.request_read()
        node, snapshot = self.node, self.snapshot
        heartbeat = self.status.create_heartbeat(node.instance, 0.0, self.is_ready)
        if stored := snapshot.heartbeats.get(node.name):
            is_own = stored.instance == node.instance
            predecessor_time = stored.predecessor_time if is_own else stored.cluster_time
            heartbeat = structs.replace(heartbeat, predecessor_time=predecessor_time)
        if snapshot.leader.instance == node.instance and self.has_classified_nodes:
            heartbeat = structs.replace(heartbeat, membership=create_membership(snapshot))
        is_registered = snapshot.nodes.get(node.name) == node
        is_recent = now < self._heartbeat_at + 0.75 * self._heartbeat_seconds
        if is_registered and is_recent and heartbeat == self._last_heartbeat:
            return {}
        self._last_heartbeat, self._heartbeat_at = heartbeat, now
        heartbeat = structs.replace(heartbeat, cluster_time=self.clock.get_heartbeat_time())
        puts: dict[str, object] = {records.HEARTBEAT_PREFIX + node.name: heartbeat}
        if not is_registered:
            puts[records.NODE_PREFIX + node.name] = node
        return {key: encode_record(record) for key, record in puts.items()}

    def _adopt_events(self, changes: Changes) -> None:
        previous, snapshot = self.snapshot, self._update_snapshot(changes)
        is_foreign = snapshot.leader == previous.leader and not any(
            previous.has_work(job_id, self.node) or snapshot.has_work(job_id, self.node)
            for job_id in snapshot.changed_job_ids
        )
        self._publish_snapshot(snapshot, is_foreign and self.node.role != "coordinator")

    def _update_snapshot(self, changes: Changes) -> Snapshot:
        values = self.snapshot.values
        changes = {key: value for key, value in changes.items() if value != values.get(key)}
        return update_snapshot(self.snapshot, changes)

    def _publish_snapshot(self, snapshot: Snapshot, is_foreign: bool = False) -> None:
        previous = self.snapshot
        for job_id in snapshot.unreadable_jobs.keys() - previous.unreadable_jobs.keys():
            logger.error("job %s is blocked: %s", job_id, snapshot.unreadable_jobs[job_id])
        live_nodes = select_live_nodes(self.detector, snapshot.nodes.values(), previous)
        self.snapshot = dataclasses.replace(snapshot, live_nodes=live_nodes)
        self.events.publish_snapshot(previous, self.snapshot, is_foreign)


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
