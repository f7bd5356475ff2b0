"""The leader's steps for an open or draining round: failover of shards, the close and the seal."""

import asyncio
import logging
from collections.abc import Sequence

from rookfl.coordinator.leader.budget_monitor import BudgetMonitor
from rookfl.coordinator.leader.budgets import ArrivalCollector
from rookfl.coordinator.leader.sum_protocols import ProtocolSelector, format_attempt_loss
from rookfl.coordinator.leader.writer import JobWriter
from rookfl.core.records.budgets import RoundBudget
from rookfl.core.records.rounds import Phase, Round, has_quorums
from rookfl.core.rounds import transitions
from rookfl.core.rounds.blocking import JobBlockedError
from rookfl.core.rounds.jobs import Job, ShardHead
from rookfl.node.key_holders.client import AttemptLostError
from rookfl.storage.state import records
from rookfl.storage.state.records import format_head_key
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView

logger = logging.getLogger(__name__)

# In multiples of node_timeout_seconds.
_DRAIN_TIMEOUT_FACTOR = 2
_HOLDER_TIMEOUT_FACTOR = 10
_TARGET_TIMEOUT_FACTOR = 0.5
# An open round's shard fence is read after this long without a commit of any shard.
_FENCE_INTERVAL_FACTOR = 5


class RoundCloser:
    def __init__(
        self,
        view: ClusterView,
        writer: JobWriter,
        collector: ArrivalCollector,
        select_protocol: ProtocolSelector,
    ) -> None:
        self.budget_monitor = BudgetMonitor(view, collector)
        self._view = view
        self._collector = collector
        self._writer = writer
        self._select_protocol = select_protocol
        self._loop = asyncio.get_running_loop()
        self._holders_missing_since: float | None = None
        # The open round's ID and commit count, and the local time since which both are unchanged.
        self._last_progress = (0, 0), 0.0
        # A draining round, and the local time since which it has waited for a committed quorum.
        self._quorum_wait: tuple[Round, float] | None = None

    def discard_observations(self) -> None:
        """Call after a failed step, which leaves a gap in the observations."""
        if not self._view.is_connected:
            self.budget_monitor.record_outage()
            self._holders_missing_since, self._quorum_wait = None, None

    async def monitor_round(self, snapshot: Snapshot, job: Job, active: Round) -> None:
        await self.budget_monitor.wait_for_imminent_close(active)
        leader, snapshot = snapshot.get_job_assignment(job.job_id).leader, self._view.snapshot
        job = snapshot.get_job(job.job_id)
        if snapshot.get_job_assignment(job.job_id).leader != leader or job.active_round != active:
            return
        heads, protocol = snapshot.shard_heads[job.job_id], self._select_protocol(job)
        is_due = await self.budget_monitor.is_close_due(snapshot, job, active)
        now = self._view.clock.get_time()
        is_complete = snapshot.get_progress(job.job_id).report_count >= active.invited_count
        if is_due and now < active.deadline and not is_complete:
            is_due = not await protocol.find_shortage(snapshot, job, active)
        holder_error = protocol.poll_failure(job, active)
        if reason := self.find_lost_shard(snapshot, heads):
            await self._writer.abandon_round(snapshot, job, active, reason)
        elif isinstance(holder_error, AttemptLostError):
            await self._writer.fail_round(snapshot, job, active, format_attempt_loss(holder_error))
        elif is_due:
            budget, monitor = active.budget or RoundBudget(), self.budget_monitor
            can_reopen = monitor.received.update_count >= job.config.quorum
            await self._advance_round(snapshot, job.job_id, active, Phase.DRAINING, can_reopen)
            logger.info(
                "job %s: round %d close seconds: budget=%.3f quorum=%.3f usual=%.3f planned=%.3f "
                "age=%.3f commit=%.3f",
                *(job.job_id, active.round_id, budget.min_close_seconds, monitor.quorum_seconds),
                *(monitor.usual_seconds, budget.planned_close_seconds, now - active.opened_at),
                self._view.clock.get_time() - now,
            )
        else:
            await self._reassign_shards(snapshot, job, heads)
            await self._restore_shard_fence(snapshot, job, active)
            if holder_error:
                raise JobBlockedError(f"no update can be accepted: {holder_error.message}")

    async def _restore_shard_fence(self, snapshot: Snapshot, job: Job, active: Round) -> None:
        """No shard can commit if a change has failed after its `ShardFence` deleted the key."""
        view, key = self._view, records.format_shard_fence_key(job.job_id)
        interval_seconds = _FENCE_INTERVAL_FACTOR * view.timeout_seconds
        progress = active.round_id, sum(head.sequence for head in snapshot.shard_heads[job.job_id])
        if progress != self._last_progress[0]:
            self._last_progress = progress, self._loop.time()
        if self._loop.time() < self._last_progress[1] + interval_seconds:
            return
        self._last_progress = progress, self._loop.time()
        if await view.store.read_value(key) is None:
            # This writes nothing if the round has been sealed or has ended since `snapshot`.
            await self._writer.commit_job(snapshot, job, {key: active.round_id})

    async def _advance_round(
        self, snapshot: Snapshot, job_id: str, active: Round, phase: Phase, can_reopen: bool = False
    ) -> None:
        """A concurrent invitation must not cost a failed transaction and another step."""

        def advance_round(current: Job) -> Job | None:
            if current.active_round != active:
                return None
            now = self._view.clock.get_time()
            return transitions.advance_active_round(current, active, phase, now, can_reopen)

        fence_keys = [records.format_shard_fence_key(job_id)] if phase is Phase.SEALED else []
        await self._writer.commit_change(
            snapshot, job_id, advance_round, delete_prefixes=fence_keys
        )

    async def _reassign_shards(self, snapshot: Snapshot, job: Job, heads: list[ShardHead]) -> None:
        aggregators = snapshot.get_owner_candidates(job.job_id)
        # The nodes of a lost site time out one after another.
        recent_instances = self._view.detector.get_live_instances(_TARGET_TIMEOUT_FACTOR)
        targets = {k: node for k, node in aggregators.items() if k in recent_instances}
        heads, moved = list(heads), {}
        for head in heads:
            if aggregators and head.owner not in aggregators and has_live_holder(snapshot, head):
                heads[head.index] = transitions.reassign_shard(head, heads, targets or aggregators)
                moved[format_head_key(head)] = heads[head.index]
                logger.info(
                    "moving %s from %s to %s",
                    format_head_key(head),
                    head.owner,
                    moved[format_head_key(head)].owner,
                )
        if moved:
            # The old owner may have committed since the snapshot, so its head must be unchanged.
            await self._writer.commit_job(snapshot, job, moved, snapshot.get_expected(*moved))

    def find_lost_shard(self, snapshot: Snapshot, heads: Sequence[ShardHead]) -> str | None:
        """Return why the round cannot go on, if a checkpoint has no holder left."""
        missing = [head for head in heads if not has_live_holder(snapshot, head)]
        if not missing:
            self._holders_missing_since = None
            return None
        if self._holders_missing_since is None or not _has_live_majority(snapshot):
            self._holders_missing_since = self._loop.time()
        missing_seconds = self._loop.time() - self._holders_missing_since
        has_timed_out = missing_seconds > _HOLDER_TIMEOUT_FACTOR * self._view.timeout_seconds
        for head in missing:
            if has_timed_out or not snapshot.get_holders(head):
                self._holders_missing_since = None
                return f"every aggregator that held shard {head.index} is down or has restarted"
        return None

    async def seal_round(self, snapshot: Snapshot, job: Job, active: Round) -> None:
        now = self._view.clock.get_time()
        aggregators = snapshot.get_owner_candidates(job.job_id)
        heads = snapshot.shard_heads[job.job_id]
        is_drained = all(head.is_drained or head.owner not in aggregators for head in heads)
        drain_seconds = _DRAIN_TIMEOUT_FACTOR * self._view.timeout_seconds
        progress = snapshot.get_progress(job.job_id)
        can_reopen = active.can_reopen and now < active.deadline
        is_complete = progress.report_count >= active.invited_count
        if can_reopen and not (is_complete or has_quorums(job.config, active.budget, progress)):
            # A new epoch discards the uncommitted updates, so it waits for owners that may commit.
            may_commit = not is_drained or _has_late_domains(snapshot, heads)
            if not (may_commit and self._is_within_quorum_timeout(active)):
                await self._reopen_round(snapshot, job, active)
            return
        is_due = is_drained or now >= active.phase_started_at + drain_seconds
        may_reach_quorum = progress.update_count < job.config.quorum and _has_late_domains(
            snapshot, heads
        )
        if is_due and not (may_reach_quorum and self._is_within_quorum_timeout(active)):
            await self._advance_round(snapshot, job.job_id, active, Phase.SEALED)
            # The uploads that the close has interrupted count toward the next budget.
            self._collector.start_collection()

    async def _reopen_round(self, snapshot: Snapshot, job: Job, active: Round) -> None:
        """The lost updates have neither a receipt nor a refusal, so their devices repeat them."""
        logger.warning("job %s: round %d lost uncommitted updates", job.job_id, active.round_id)
        heads, now = snapshot.shard_heads[job.job_id], self._view.clock.get_time()
        job, heads = transitions.reopen_round(job, active, heads, now)
        puts = {format_head_key(head): head for head in heads}
        await self._writer.commit_job(snapshot, job, puts, snapshot.get_expected(*puts))

    def _is_within_quorum_timeout(self, active: Round) -> bool:
        if self._quorum_wait is None or self._quorum_wait[0] != active:
            self._quorum_wait = active, self._loop.time()
        waited_seconds = self._loop.time() - self._quorum_wait[1]
        return waited_seconds < _HOLDER_TIMEOUT_FACTOR * self._view.timeout_seconds


def _has_late_domains(snapshot: Snapshot, heads: Sequence[ShardHead]) -> bool:
    """Missing last commits in several failure domains point to etcd or to load, not to a loss."""
    owners = {head.owner for head in heads if not head.is_drained}
    return len({n.failure_domain for n in snapshot.nodes.values() if n.instance in owners}) > 1


def _has_live_majority(snapshot: Snapshot) -> bool:
    """Without a live majority of coordinators, a missing heartbeat may be a failure of etcd."""
    coordinators = snapshot.get_coordinators()
    live_count = sum(node.instance in snapshot.live_nodes for node in coordinators)
    return live_count > len(coordinators) // 2


def has_live_holder(snapshot: Snapshot, head: ShardHead) -> bool:
    """A shard without a checkpoint has given no receipt, so any aggregator can continue it."""
    return head.digest is None or any(holder in snapshot.live_nodes for holder in head.holders)
