"""Replaces invited cohorts whose devices have left (journal/closing-from-arrivals.md)."""

import asyncio
import math
import statistics

from rookfl.coordinator.leader.budgets import ArrivalCollector
from rookfl.coordinator.leader.cohorts import CohortTracker, TrackedCohort
from rookfl.coordinator.leader.writer import JobWriter
from rookfl.core.rounds.jobs import Job
from rookfl.storage.state.view import ClusterView

# Members leave singly at any time, so only a fall below this share of their peak is a departure.
_MAX_REMAINING_SHARE = 0.75
# A member is not counted between two of its requests.
_CONFIRMATION_SECONDS = 1.0


class DepartureMonitor:
    """A cohort has left if its remaining members would miss the quorum at their usual rate."""

    def __init__(
        self,
        view: ClusterView,
        writer: JobWriter,
        cohorts: CohortTracker,
        arrivals: ArrivalCollector,
    ) -> None:
        self._view = view
        self._writer = writer
        self._cohorts = cohorts
        self._arrivals = arrivals
        # The ID of the last round that had opened at a cancellation, and of the last invited one.
        self._cancellation: tuple[int, float] = (-1, math.inf)

    async def cancel_departed_cohorts(self, job: Job) -> None:
        """Call after each collection of reports."""
        now, round_ids = asyncio.get_running_loop().time(), []
        opened = [job.active_round] if job.active_round else job.ended_rounds
        opened_id = opened[-1].round_id if opened else 0
        # A replacement gets its round, because only a missed quorum enlarges the later cohorts.
        max_round_id = self._cancellation[1] if self._cancellation[0] == opened_id else math.inf
        for round_ in job.invited_rounds:
            cohort = await self._cohorts.load_cohort(round_)
            has_left = round_.round_id <= max_round_id and self._has_left(job, cohort)
            cohort.departed_since = min(cohort.departed_since, now) if has_left else math.inf
            if now >= cohort.departed_since + _CONFIRMATION_SECONDS:
                round_ids.append(round_.round_id)
        snapshot = self._view.snapshot
        if round_ids and (current := snapshot.jobs.get(job.job_id)) == job:
            self._cancellation = opened_id, min(max_round_id, job.invited_rounds[-1].round_id)
            reason = "too few of their devices are still waiting"
            await self._writer.cancel_invitations(snapshot, current, round_ids, reason)

    def _has_left(self, job: Job, cohort: TrackedCohort) -> bool:
        count = cohort.active_count
        if count is None or count >= _MAX_REMAINING_SHARE * cohort.max_active_count:
            return False
        rates = [
            sum(len(group.seconds) for group in item.groups) / assigned_count
            for item in self._arrivals.get_history()
            if (assigned_count := sum(group.assigned_count for group in item.groups))
        ]
        return count * min(1.0, statistics.median_high(rates or [1.0])) < job.config.quorum
