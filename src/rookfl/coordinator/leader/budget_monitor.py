"""Decides when the open round closes, from what the aggregators have observed of it."""

import asyncio
import math
from collections.abc import Mapping

from msgspec import structs

from rookfl.coordinator.leader.budgets import ArrivalCollector
from rookfl.core.records.budgets import OpenRoundStatus, RoundArrivals
from rookfl.core.records.rounds import Progress, Round, has_quorums
from rookfl.core.rounds.arrival_history import (
    CompletionRates,
    estimate_completion_rates,
    has_usual_updates,
    select_recent_rounds,
)
from rookfl.core.rounds.close_rule import (
    Disturbance,
    decide_without_arrivals,
    is_close_due,
    is_nearly_complete,
)
from rookfl.core.rounds.jobs import Job, sum_progress
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView

# A round that stays open after its budget is checked again after this fraction of its age.
_POLL_FRACTION = 0.02
_MIN_POLL_SECONDS = 0.05


class BudgetMonitor:
    def __init__(self, view: ClusterView, collector: ArrivalCollector) -> None:
        self._view = view
        self._collector = collector
        # A new leader's term also starts with an outage. None once a round has accounted for it.
        self._outage_at: float | None = view.clock.get_time()
        self._round_id = 0
        self._epochs: list[int] = []
        self._disturbance: Disturbance | None = None
        self._disturbed_since: float | None = None
        self._has_missed_reply = False
        self._next_poll_at = 0.0
        self._usual_rates: CompletionRates | None = None
        # The updates that the last call of `is_close_due` has counted, committed or not.
        self.received = Progress()
        # For the log: the last ages without a quorum, and without its usual updates.
        self.quorum_seconds = self.usual_seconds = 0.0

    def record_outage(self) -> None:
        """Call while etcd is unreachable, because aggregators may then refuse uploads."""
        self._outage_at = self._view.clock.get_time()

    def get_poll_seconds(self, active: Round) -> float:
        """Return the time until the next moment at which `active` may be due."""
        assert active.budget is not None
        now = self._view.clock.get_time()
        due_at = active.opened_at + active.budget.min_close_seconds
        if now >= due_at:
            due_at = now + _POLL_FRACTION * (now - active.opened_at)
        return max(min(due_at, active.deadline) - now, _MIN_POLL_SECONDS)

    async def wait_for_imminent_close(self, active: Round) -> None:
        """The next step would wait for a read, which across sites is too late by 0.1 to 0.3 s."""
        assert active.budget is not None
        due_at = active.opened_at + active.budget.min_close_seconds
        if 0 < (seconds := due_at - self._view.clock.get_time()) < 2 * self._view.poll_seconds:
            await asyncio.sleep(seconds)

    async def is_close_due(self, snapshot: Snapshot, job: Job, active: Round) -> bool:
        assert active.budget is not None
        now = self._view.clock.get_time()
        age_seconds = math.inf if now >= active.deadline else now - active.opened_at
        self._observe_shards(snapshot, job, active, now)
        self.received = progress = snapshot.get_progress(job.job_id)
        is_complete = is_nearly_complete(active, progress.update_count, job.ended_rounds)
        disturbance = None if is_complete else self._disturbance
        state = job.config, active.budget, active.invited_count
        is_due = decide_without_arrivals(*state, progress, age_seconds, disturbance)
        # The owners may have a quorum that is not committed.
        is_past_budget = age_seconds >= (active.budget.seconds or math.inf)
        if is_due or (is_due is False and not is_past_budget) or now < self._next_poll_at:
            return bool(is_due)
        self._next_poll_at = now + max(_MIN_POLL_SECONDS, _POLL_FRACTION * age_seconds) / 2
        replies = await self._collector.collect_arrivals()
        owners = {head.owner for head in snapshot.shard_heads[job.job_id]}
        # An owner may have failed too recently for its heartbeat to have timed out.
        if not (owners <= replies.keys() or self._has_missed_reply):
            self._has_missed_reply = True
            self._extend_disturbance(active, self._view.clock.get_time())
            return False
        statuses = {
            k: item for k, item in replies.items() if item and item.round_id == active.round_id
        }
        self.received = progress = _add_uncommitted_updates(snapshot, job, statuses)
        arrivals = self._collector.get_round(active.round_id)
        groups, rates = arrivals.groups if arrivals else [], self._get_usual_rates(job, active)
        if not has_quorums(job.config, active.budget, progress):
            self.quorum_seconds = age_seconds
        if not has_usual_updates(groups, rates, active.budget.work_level):
            self.usual_seconds = age_seconds
        return is_close_due(*state, progress, groups, age_seconds, disturbance, rates)

    def _get_usual_rates(self, job: Job, active: Round) -> CompletionRates:
        if self._usual_rates is None:
            self._usual_rates = estimate_completion_rates(self._list_earlier_rounds(job, active))
        return self._usual_rates

    def _list_earlier_rounds(self, job: Job, active: Round) -> list[RoundArrivals]:
        history = [x for x in self._collector.get_history() if x.round_id != active.round_id]
        return select_recent_rounds(job.config, history)

    def _observe_shards(self, snapshot: Snapshot, job: Job, active: Round, now: float) -> None:
        heads = snapshot.shard_heads[job.job_id]
        epochs = [head.epoch for head in heads]
        if active.round_id != self._round_id:
            self._round_id, self._has_missed_reply = active.round_id, False
            self._usual_rates, self.quorum_seconds, self.usual_seconds = None, 0.0, 0.0
            self._epochs, self._disturbance, self._disturbed_since = epochs, None, None
        is_disturbed = epochs != self._epochs or active.opened_at < (self._outage_at or 0.0)
        self._epochs, self._outage_at = epochs, None
        if is_disturbed or any(head.owner not in snapshot.live_nodes for head in heads):
            self._extend_disturbance(active, now)
        else:
            self._disturbed_since = None

    def _extend_disturbance(self, active: Round, now: float) -> None:
        if self._disturbed_since is None:
            # A failure is noticed one timeout after it has stalled the devices.
            self._disturbed_since = now - self._view.timeout_seconds
        earlier_seconds = self._disturbance.stall_seconds if self._disturbance else 0.0
        stall_seconds = max(earlier_seconds, now - self._disturbed_since)
        self._disturbance = Disturbance(now - active.opened_at, stall_seconds)


def _add_uncommitted_updates(
    snapshot: Snapshot, job: Job, statuses: Mapping[str, OpenRoundStatus]
) -> Progress:
    """Return the committed progress, with the updates that only their shards' owners have."""
    heads = []
    for head in snapshot.shard_heads[job.job_id]:
        counts = statuses[head.owner].shard_counts if head.owner in statuses else {}
        epoch, count, weight = counts.get(head.index, (head.epoch, 0, 0))
        is_newer = epoch == head.epoch and count > head.update_count
        weight = max(weight, head.total_weight or 0)
        heads.append(
            structs.replace(head, update_count=count, total_weight=weight) if is_newer else head
        )
    return sum_progress(heads)
