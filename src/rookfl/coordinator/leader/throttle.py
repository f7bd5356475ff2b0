"""Delays a job's rounds while a saturated node also works for a job of a higher priority."""

import logging

from rookfl.core.placement import priorities
from rookfl.core.rounds.jobs import Job
from rookfl.storage.state.snapshot import Snapshot

logger = logging.getLogger(__name__)


class RoundThrottle:
    """A new leader starts without a delay."""

    def __init__(self) -> None:
        self._round_id = 0
        self._pressure = 0.0
        self._priority_ratio = 1.0
        self._earliest_time = 0.0

    def get_earliest_time(self, snapshot: Snapshot, job: Job) -> float:
        """Return the cluster time before which `job`, which has no active round, opens none."""
        last = job.last_training_round
        if last is None or last.round_id == self._round_id:
            return self._earliest_time
        ratio = _find_competing_priority(snapshot, job) / job.config.priority
        self._pressure = priorities.advance_pressure(self._pressure, ratio > 1)
        self._round_id, self._priority_ratio = (
            last.round_id,
            ratio if ratio > 1 else self._priority_ratio,
        )
        round_seconds = last.phase_started_at - last.opened_at
        seconds = priorities.compute_delay(self._pressure, self._priority_ratio, round_seconds)
        if seconds:
            logger.info("job %s: waiting %.1f s for jobs of a higher priority", job.job_id, seconds)
        self._earliest_time = seconds and last.phase_started_at + seconds
        return self._earliest_time


def _find_competing_priority(snapshot: Snapshot, job: Job) -> int:
    """Return the highest priority of the jobs with rounds on the saturated nodes of `job`."""
    names = {name for name in _list_nodes(snapshot, job) if snapshot.heartbeats[name].is_saturated}
    since = job.ended_rounds[-1].opened_at
    others = [other for other in snapshot.jobs.values() if names and _has_had_round(other, since)]
    return max((o.config.priority for o in others if names & _list_nodes(snapshot, o)), default=0)


def _has_had_round(job: Job, since: float) -> bool:
    return bool(job.live_rounds) or any(r.phase_started_at > since for r in job.ended_rounds[-1:])


def _list_nodes(snapshot: Snapshot, job: Job) -> set[str]:
    aggregators = snapshot.get_job_assignment(job.job_id).aggregators.values()
    return {node.name for node in (*aggregators, *snapshot.list_derivers(job.job_id))}
