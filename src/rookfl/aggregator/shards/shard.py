"""One shard at its owner, for one epoch: the running sum and its group commit."""

import asyncio
import contextlib
import logging
import math
from collections import Counter
from collections.abc import Awaitable, Callable, Iterator
from typing import TypeVar

from msgspec import structs

from rookfl.aggregator.caches import JobCaches
from rookfl.aggregator.round_cache import RoundContext
from rookfl.aggregator.shards.checkpoints import CheckpointStore
from rookfl.aggregator.shards.increments import UploadLog, get_max_log_size
from rookfl.aggregator.shards.refusals import RefusedUpdates
from rookfl.aggregator.tasks import Addition, Report
from rookfl.auth.tickets import Ticket
from rookfl.core.aggregation.accumulator import Accumulator
from rookfl.core.aggregation.masked_updates import sum_slice_weights
from rookfl.core.records.manifest import UpdateEntry
from rookfl.core.records.outliers import OutlierCause, OutlierEntry, count_outliers
from rookfl.core.records.rounds import Phase, is_accepting_updates
from rookfl.core.rounds.blocking import get_retry_seconds
from rookfl.core.rounds.commit_schedule import (
    MAX_UNREPLICATED_SECONDS,
    CommitState,
    get_commit_delay,
    get_replica_delay,
)
from rookfl.core.rounds.jobs import ShardHead
from rookfl.core.weighting.weight_limit import sum_correction_weights
from rookfl.node.peers.tasks import ClosedShard, PutCheckpoint
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.records import (
    decode_record,
    encode_record,
    format_head_key,
    format_shard_fence_key,
)
from rookfl.storage.state.view import ClusterView
from rookfl.system.notifications import Signal, wait_for_event
from rookfl.system.step_timer import StepTimer
from rookfl.system.tasks import run_to_completion, start_task
from rookfl.tensors import compute_digest

logger = logging.getLogger(__name__)

# The slices of the last checkpoint get the link first. Its replica is needed only for the seal.
_MIN_DEFERRED_SIZE = 2**20
# The watch can show the close before the leader's request for the checkpoint has arrived.
_MIN_DEFERRAL_SECONDS, _MAX_DEFERRAL_SECONDS = 0.1, 0.5
_SLICE_TIMEOUT_SECONDS = 1.0

Result = TypeVar("Result")


class Shard:
    """Each method that changes the sum is synchronous, so a cancelled request leaves no trace."""

    context: RoundContext
    _accumulator: Accumulator
    _log: UploadLog
    _invited_count: int

    def __init__(
        self,
        view: ClusterView,
        caches: JobCaches,
        checkpoints: CheckpointStore,
        head: ShardHead,
    ) -> None:
        self.head = head
        self.is_loaded = False
        # The local time since which requests to live peers have failed.
        self.failing_since: float | None = None
        self.last_error = ""
        # Fires when the shard loads, commits or stops, and when etcd becomes unreachable.
        self.changed = Signal()
        self.refusals = RefusedUpdates(head.refusal_buckets or b"")
        self._view = view
        self._caches = caches
        self._checkpoints = checkpoints
        self._loop = asyncio.get_running_loop()
        # By pseudonym: the local time of the report.
        self._uncommitted: dict[str, float] = {}
        self._batch_started_at = math.inf
        self._registration_failed_at = math.inf
        self._disconnected_at = -math.inf
        self._uploaded_size = 0
        self._replicated_size = 0
        self._transfer_count = 0
        self._last_transfer_at = 0.0
        self._last_commit_at = 0.0
        self._max_receipt_seconds = 0.0
        self._commit_seconds = 0.0
        self._opened_at = 0.0
        self._planned_close_at: float | None = None
        self._required_update_count = 0.0
        self._work_added = asyncio.Event()
        # By digest.
        self._replications: dict[str | None, asyncio.Task[list[str]]] = {}
        self._encoding_lock = asyncio.Lock()
        # The report count of the last checkpoint, and the result of `_encode_checkpoint`.
        self._encoded: tuple[int, ShardHead, memoryview] | None = None
        # By digest, until its replication starts: a smaller form of the last checkpoint.
        self._increments: dict[str | None, memoryview | None] = {}
        # Of the uncommitted checkpoint that the coordinators are adding.
        self._described_digest: str | None = None
        self._drain_started = asyncio.Event()
        self._is_stopped = False

    @property
    def _is_draining(self) -> bool:
        return self._drain_started.is_set()

    @property
    def is_accepting(self) -> bool:
        if self._is_stopped or self._is_draining:
            return False
        round_ = self._view.snapshot.get_job(self.head.job_id).active_round
        return round_ is not None and is_accepting_updates(round_, self._view.clock.get_time())

    @property
    def is_idle(self) -> bool:
        """Whether another owner could take over without any device sending a byte again."""
        return not (self._transfer_count or self._uncommitted)

    def count_updates(self) -> tuple[int, int]:
        """Return the updates that a close would commit, and a lower bound of their weight."""
        if self._is_stopped:
            return 0, 0
        entries = self._accumulator.entries.values() if self.context.plan.weight_quorum else ()
        return self._accumulator.update_count, sum_correction_weights(entries)

    def has_report(self, pseudonym: str) -> bool:
        return self._accumulator.has_report(pseudonym)

    def is_committed(self, pseudonym: str) -> bool:
        return self.has_report(pseudonym) and pseudonym not in self._uncommitted

    def get_entry(self, pseudonym: str) -> UpdateEntry | None:
        return self._accumulator.entries.get(pseudonym)

    def get_outlier(self, pseudonym: str) -> OutlierEntry | None:
        return self._accumulator.outliers.get(pseudonym)

    def add_update(self, report: Report, addition: Addition) -> None:
        """The body of `addition` must not change while this shard holds a view of it."""
        arrival_seconds = self._get_round_age()
        self._uploaded_size += addition(self._accumulator, arrival_seconds)
        self._log.add_upload(report, arrival_seconds)
        self._mark_uncommitted(report.ticket.pseudonym)

    @contextlib.contextmanager
    def expect_update(self) -> Iterator[None]:
        """Mark an upload as under way, so that a commit can wait for it."""
        self._transfer_count += 1
        try:
            yield
        finally:
            self._transfer_count -= 1
            self._last_transfer_at = self._loop.time()
            self._work_added.set()

    @contextlib.contextmanager
    def observe_registration(self, count_registrations: Callable[[], int]) -> Iterator[None]:
        """Fail the shard while no report can be registered, because another owner may succeed."""
        started_at, initial_count = self._loop.time(), count_registrations()
        try:
            yield
        except UnavailableError as error:
            if count_registrations() > initial_count:
                # The key holders have a backlog, which would delay any other owner too.
                self._clear_registration_failure()
                raise
            # One failure is not enough, since no later upload may come to show a recovery.
            if started_at > self._registration_failed_at + self._view.timeout_seconds:
                self.failing_since, self.last_error = self._registration_failed_at, error.message
            self._registration_failed_at = min(self._registration_failed_at, started_at)
            raise
        self._clear_registration_failure()

    def _clear_registration_failure(self) -> None:
        if self.failing_since == self._registration_failed_at:
            self.failing_since = None
        self._registration_failed_at = math.inf

    def add_abort(self, ticket: Ticket, cause: OutlierCause | None, app_version: str) -> None:
        self.context.protocol.add_abort(self._accumulator, ticket, cause, app_version)
        self._mark_uncommitted(ticket.pseudonym)

    async def commit_refusal(self, pseudonym: str, update_id: str) -> bool:
        """Return True once no later owner can miss the refusal, or False if the shard stops."""
        bucket = self.refusals.add_refusal(pseudonym, update_id)
        self._work_added.set()
        while self._has_uncommitted_refusal() and bucket not in (self.head.refusal_buckets or b""):
            if self._is_stopped:
                return False
            self._view.check_connection()
            await self.changed.wait()
        return True

    def observe_disconnection(self) -> None:
        """Call when etcd becomes unreachable. Requests in progress may fail for the same cause."""
        self._disconnected_at = self._loop.time()
        self.changed.notify()

    def observe_phase(self, phase: Phase) -> None:
        """Call with every snapshot, which may also show that a replica has died."""
        if phase is Phase.DRAINING:
            self._drain_started.set()
        self._work_added.set()

    async def describe_last_checkpoint(self) -> ClosedShard:
        """Call while draining. The checkpoint is served and replicated beside an earlier commit."""
        if not self.is_loaded:
            raise UnavailableError(f"shard {self.head.index} has not loaded")
        head = self.head
        if self._uncommitted:
            # A cancelled encoding would drop the uploads that it has taken from `_log`.
            head, content = await run_to_completion(self._encode_checkpoint())
            # At most two commits follow, and a holder keeps a sequence number until it is passed.
            head = structs.replace(head, sequence=self.head.sequence + 2, holders=self.head.holders)
            self._described_digest = head.digest
            if self._uncommitted and not self._is_stopped:
                self._start_replication(head, content)
            head = structs.replace(head, holders=[self._view.node.instance])
        return ClosedShard(head, self._value_count)

    async def wait_for_last_head(self) -> ShardHead:
        """Return the head of `describe_last_checkpoint`, for a peer that saw the close first."""
        await wait_for_event(self._drain_started, self._view.timeout_seconds / 2)
        if not self._is_draining:
            raise UnavailableError(f"shard {self.head.index} is not closed")
        return (await self.describe_last_checkpoint()).head

    def stop(self) -> None:
        """The tracebacks of cut uploads can refer to this shard until a full garbage collection."""
        self._is_stopped, self._encoded, self._increments = True, None, {}
        while self._replications:
            self._replications.popitem()[1].cancel()
        if self.is_loaded:
            self._accumulator.release_sum()
            self._log = UploadLog(None, 0)
        self.changed.notify()

    async def run(self) -> None:
        """Resume from the committed checkpoint, then commit until the epoch or the round ends."""
        await self._retry_operation(self._load_state)
        while not self._is_stopped:
            self._work_added.clear()
            delay_seconds = self._get_commit_delay()
            if delay_seconds is not None and delay_seconds <= 0:
                await self._commit_batch()
            elif self._has_uncommitted_refusal():
                await self._commit_head(self.head)
            else:
                await wait_for_event(self._work_added, delay_seconds)

    def _has_uncommitted_refusal(self) -> bool:
        return self.refusals.buckets != (self.head.refusal_buckets or b"")

    def _get_round_age(self) -> float:
        round_ = self._view.snapshot.jobs[self.head.job_id].active_round
        assert round_ is not None
        return round(max(0.0, self._view.clock.get_time() - round_.opened_at), 3)

    def _mark_uncommitted(self, pseudonym: str) -> None:
        self._batch_started_at = min(self._batch_started_at, self._loop.time())
        self._uncommitted.setdefault(pseudonym, self._loop.time())
        self._work_added.set()

    async def _load_state(self) -> None:
        head = self.head
        self.context = await self._caches.rounds.load_round(head.job_id, head.round_id)
        active = self._view.snapshot.get_job(head.job_id).active_round
        if active and active.budget and active.budget.seconds:
            self._opened_at = self._loop.time() - self._get_round_age()
            self._planned_close_at = self._opened_at + active.budget.seconds
        self._value_count = self.context.protocol.value_count
        self._log = UploadLog(head.digest, get_max_log_size(self._value_count))
        self._invited_count = list(self.context.shard_indices.values()).count(head.index)
        if self.context.plan.secure:
            share = self._invited_count / len(self.context.shard_indices)
            self._required_update_count = share * self.context.config.quorum
        content = head.digest and await self._checkpoints.fetch_checkpoint(head, head.digest)

        def create_accumulator() -> Accumulator:
            accumulator = self.context.protocol.create_accumulator()
            # For a large model, these page faults would stall the event loop's heartbeats.
            accumulator.total.fill(0)
            if content:
                accumulator.add_checkpoint(content)
            return accumulator

        self._accumulator = await asyncio.to_thread(create_accumulator)
        self.is_loaded = True
        self.changed.notify()

    def _lacks_replica(self) -> bool:
        if self.head.digest is None:
            return False
        holders, live_instances = set(self.head.holders), self._view.snapshot.live_nodes.keys()
        if self._view.node.instance not in holders or not holders <= live_instances:
            return True
        # The checkpoint may be from a time when fewer failure domains were live.
        replica_count = len(holders) - 1
        is_degraded = replica_count < self.context.config.checkpoint_replica_count
        return is_degraded and replica_count < len(self._checkpoints.get_replica_targets(self.head))

    def _has_leaving_replica(self) -> bool:
        """Return whether a holder takes no more work, and a ready node could replace it."""
        ready_instances = self._view.snapshot.get_ready_nodes("aggregator").keys()
        replicas = set(self.head.holders) - {self._view.node.instance}
        if self.head.digest is None or replicas <= ready_instances:
            return False
        targets = self._checkpoints.get_replica_targets(self.head)
        return sum(node.instance in ready_instances for node in targets) >= len(replicas)

    def _get_commit_delay(self) -> float | None:
        heads = self._view.snapshot.shard_heads.get(self.head.job_id, ())
        committed_count = sum(head.update_count for head in heads)
        state = CommitState(
            replica_count=self.context.config.checkpoint_replica_count,
            checkpoint_size=8 * self._value_count,
            is_urgent=self._is_draining != self.head.is_drained or self._lacks_replica(),
            has_leaving_replica=not self._uncommitted and self._has_leaving_replica(),
            uncommitted_report_count=len(self._uncommitted),
            committed_update_count=self.head.update_count,
            update_count=self._accumulator.update_count,
            unreported_count=self._invited_count - self._accumulator.report_count,
            transfer_count=self._transfer_count,
            replicated_size=self._replicated_size,
            uploaded_size=self._uploaded_size,
            batch_started_at=self._batch_started_at,
            last_transfer_at=self._last_transfer_at,
            last_commit_at=self._last_commit_at,
            commit_seconds=self._commit_seconds,
            opened_at=self._opened_at,
            planned_close_at=self._planned_close_at,
            has_committed_quorum=committed_count >= self.context.config.quorum,
            required_update_count=self._required_update_count,
            delays_last_replica=self._delays_last_replica(),
        )
        return get_commit_delay(state, self._loop.time())

    async def _commit_batch(self) -> None:
        batch, batch_started_at, timer = set(self._uncommitted), self._batch_started_at, StepTimer()
        self._last_commit_at, self._batch_started_at = self._loop.time(), math.inf
        head = structs.replace(self.head, is_drained=self._is_draining)
        if batch or self._lacks_replica() or self._has_leaving_replica():
            head = await self._create_checkpoint(head, timer)
            timer.end_step("replicate")

        if not await self._commit_head(head):
            return
        self._uncommitted = {k: time for k, time in self._uncommitted.items() if k not in batch}
        self._replications.pop(head.digest, None)
        timer.end_step("commit")
        if batch:
            self._commit_seconds = self._loop.time() - self._last_commit_at
        receipt_seconds = self._loop.time() - batch_started_at
        self._max_receipt_seconds = max(self._max_receipt_seconds, receipt_seconds)
        if head.is_drained:
            logger.info(
                "job %s: round %d shard %d: checkpoints=%d replicated_bytes=%d uploaded_bytes=%d "
                "max_receipt_seconds=%.3f; drain seconds: %s",
                *(head.job_id, head.round_id, head.index, head.sequence),
                *(self._replicated_size, self._uploaded_size, self._max_receipt_seconds, timer),
            )

    async def _commit_head(self, head: ShardHead) -> bool:
        """Store `head` with the present refusals. Stop and return False if the epoch has ended."""
        if self.refusals.buckets:
            head = structs.replace(head, refusal_buckets=self.refusals.buckets)
        # Another release may encode an equal head differently, so etcd compares the stored bytes.
        content = self._view.snapshot.values.get(format_head_key(head))
        if content is None or decode_record(content, ShardHead) != self.head:
            self.stop()
            return False
        # The head's value holds the epoch and the sequence number; the seal deletes the fence.
        expected = {
            format_head_key(head): content,
            format_shard_fence_key(head.job_id): encode_record(head.round_id),
        }
        # Repeating the same transaction until etcd answers resolves an unknown outcome.
        snapshot = await self._retry_operation(
            lambda: self._view.commit(expected, {format_head_key(head): head})
        )
        if snapshot.values.get(format_head_key(head)) != encode_record(head):
            self.stop()
            return False
        self.head = head
        self.changed.notify()
        return True

    async def _encode_checkpoint(self) -> tuple[ShardHead, memoryview]:
        """Return the present sum, and a head with its counts and digest. Reuses the last result."""
        accumulator = self._accumulator
        async with self._encoding_lock:
            if self._is_stopped:
                raise UnavailableError(f"shard {self.head.index} has stopped")
            if self._encoded and self._encoded[0] == accumulator.report_count:
                return self._encoded[1:]
            report_count = accumulator.report_count
            with accumulator.freeze_checkpoint() as parts:
                plan, entries = self.context.plan, accumulator.entries.values()
                head = structs.replace(
                    self.head,
                    update_count=len(entries),
                    stratum_update_counts=dict(Counter(entry.stratum for entry in entries)),
                    abort_count=len(accumulator.aborted),
                    outlier_counts=count_outliers(accumulator.outliers.values()),
                    slice_totals=sum_slice_weights(plan, entries),
                    total_weight=plan.weight_quorum and sum_correction_weights(entries),
                )
                increment = self._log.take_increment(parts[0], accumulator.entries)
                content = await self._checkpoints.copy_checkpoint(parts)
            head = structs.replace(head, digest=await asyncio.to_thread(compute_digest, content))
            self._encoded, self._log.base_digest = (report_count, head, content), head.digest
            if increment:
                self._increments = {head.digest: increment.encode_if_smaller(len(content))}
            return head, content

    async def _create_checkpoint(self, head: ShardHead, timer: StepTimer) -> ShardHead:
        """Replicate the present sum, and return the head that would commit it."""
        encoded, content = await self._encode_checkpoint()
        head = structs.replace(
            encoded, sequence=head.sequence + 1, holders=head.holders, is_drained=head.is_drained
        )
        timer.end_step("encode")
        return structs.replace(head, holders=await self._start_replication(head, content))

    def _start_replication(self, head: ShardHead, content: memoryview) -> asyncio.Task[list[str]]:
        """The task's result is the holders. Calls share it until the checkpoint is committed."""
        fields = head.job_id, head.round_id, head.index, head.epoch, head.sequence
        checkpoint = PutCheckpoint(*fields, str(head.digest), content)
        replica_count = self.context.config.checkpoint_replica_count
        increment = self._increments.pop(head.digest, None)

        async def replicate() -> list[str]:
            # A domain that is down is one of the failures that the replicas exist to tolerate.
            targets = self._checkpoints.get_replica_targets(head)
            count = min(replica_count, len(targets))
            return await self._checkpoints.replicate_checkpoint(
                checkpoint, targets, count, increment
            )

        async def replicate_in_turn() -> list[str]:
            if self._is_draining and len(content) > _MIN_DEFERRED_SIZE:
                await self._defer_last_replica(checkpoint.digest)
            return await self._retry_operation(replicate)

        if head.digest not in self._replications:
            self._checkpoints.put_checkpoint(checkpoint)
            self._replicated_size += replica_count * len(increment or content)
            self._replications[head.digest] = start_task(replicate_in_turn())
        return self._replications[head.digest]

    def _delays_last_replica(self) -> bool:
        """A secure or private round is summed only after its seal, which needs the replicas."""
        is_plain = not (self.context.plan.secure or self.context.config.privacy)
        return is_plain and 8 * self._value_count > _MIN_DEFERRED_SIZE

    async def _defer_last_replica(self, digest: str) -> None:
        """The end of the round cancels this wait, and with it the replication."""
        view, started_at = self._view, self._loop.time()
        job = view.snapshot.get_job(self.head.job_id)
        seconds = max(self._commit_seconds / 3, _MIN_DEFERRAL_SECONDS)
        await asyncio.sleep(min(seconds, _MAX_DEFERRAL_SECONDS))
        is_summed = self._described_digest == digest and await self._checkpoints.wait_for_slices(
            digest, self._value_count, _SLICE_TIMEOUT_SECONDS
        )
        if is_summed and self._uncommitted and self._delays_last_replica():
            end_time = min(
                started_at + get_replica_delay(job, view.timeout_seconds),
                min(self._uncommitted.values()) + MAX_UNREPLICATED_SECONDS,
            )
            while self._loop.time() < end_time and not self._lacks_replica():
                await wait_for_event(view.events.changed, end_time - self._loop.time())

    async def _retry_operation(self, operation: Callable[[], Awaitable[Result]]) -> Result:
        while True:
            started_at, was_connected = self._loop.time(), self._view.is_connected
            try:
                result = await operation()
            except UnavailableError as error:
                has_kept_connection = was_connected and self._disconnected_at < started_at
                if not (self._view.is_ready and has_kept_connection):
                    # Without etcd this node cannot tell a dead peer from its own isolation.
                    self.failing_since = None
                elif self.failing_since is None:
                    logger.warning("shard %s: %s", format_head_key(self.head), error)
                    self.failing_since = started_at
                self.last_error = error.detail or error.message
                failing_seconds = started_at - (self.failing_since or started_at)
                await asyncio.sleep(get_retry_seconds(failing_seconds))
            else:
                self.failing_since = None
                return result
