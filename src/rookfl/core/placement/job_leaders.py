"""Which coordinator leads each job (journal/control-plane.md)."""

import math
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

from rookfl.core.records.rounds import Phase
from rookfl.core.rounds.jobs import Job

# A job with fewer recent rounds costs its leader too little to be worth a move.
_MIN_RECENT_ROUND_COUNT = 3
_RECENT_SECONDS = 120.0
# With a model of this size, even the first rounds of many new jobs would saturate one leader.
_LARGE_MODEL_SIZE = 4 * 2**20
# This many devices cost a leader as much as the rest of a round.
_DEVICES_PER_LOAD_UNIT = 3000
# Until then a leader has gathered nothing about an open round that its successor would lack.
_MAX_MOVABLE_AGE_SECONDS = 1.0


class LedJob(NamedTuple):
    job_id: str
    # The instance of its leader.
    leader: str
    load: float
    is_movable: bool
    # The coordinators that do not reach the nodes that this job needs.
    partitioned: Collection[str] = ()


def estimate_load(job: Job, now: float) -> float:
    times = [round_.phase_started_at for round_ in job.ended_rounds[-_MIN_RECENT_ROUND_COUNT:]]
    is_busy = len(times) == _MIN_RECENT_ROUND_COUNT and min(times) > now - _RECENT_SECONDS
    if job.latest.model_size >= _LARGE_MODEL_SIZE:
        is_busy = bool(job.live_rounds) or max(times, default=-math.inf) > now - _RECENT_SECONDS
    return (is_busy and job.is_running) * (1 + job.config.cohort_size / _DEVICES_PER_LOAD_UNIT)


def is_movable(job: Job, now: float) -> bool:
    """Whether a change of the leader would delay no round. Any moment is safe."""
    if (active := job.active_round) is None:
        return not (job.ended_rounds and (job.invited_rounds or estimate_load(job, now)))
    return active.phase is Phase.OPEN and now < active.phase_started_at + _MAX_MOVABLE_AGE_SECONDS


def select_candidates(
    instances: Sequence[str], excluded: Collection[str], coordinator_count: int
) -> list[str]:
    """Return the `instances` that should lead jobs. `excluded` ones were recently slow or silent.

    Every commit waits for a majority, so a minority would lead no faster. With every job it would
    become slow itself, and pass them all on (journal/overload-control.md).
    """
    healthy = [instance for instance in instances if instance not in excluded]
    return healthy if 2 * len(healthy) > coordinator_count else list(instances)


def plan_moves(
    jobs: Sequence[LedJob],
    cluster_leader: str,
    candidates: Collection[str],
    failed: Collection[str],
    fallbacks: Collection[str] = (),
) -> dict[str, str]:
    """Return the new leaders by job ID. `candidates` should lead, and `failed` cannot.

    `cluster_leader` is next to etcd's leader, which saves a round trip per commit. It therefore
    wins every tie, keeps its largest job, and leads the jobs without load.
    One of `fallbacks` leads a job only while no candidate reaches the nodes that the job needs.
    """
    loads = dict.fromkeys([cluster_leader, *sorted(candidates)], 0.0)
    preferred = list(loads)
    loads |= dict.fromkeys(sorted(fallbacks), 0.0)
    for job in jobs:
        if job.leader in loads:
            loads[job.leader] += job.load
    jobs = sorted(jobs, key=lambda job: (-job.load, job.job_id))
    largest = next((job for job in jobs if job.leader == cluster_leader), None)
    moves = {}
    for job in sorted(jobs, key=lambda job: job.leader not in failed):
        options = {key: loads[key] for key in preferred if key not in job.partitioned}
        if not options and (job.leader in failed or job.leader in job.partitioned):
            options = {key: load for key, load in loads.items() if key not in job.partitioned}
        must_move = job.leader in failed or bool(options and job.leader in job.partitioned)
        if must_move or (options and job.is_movable and job is not largest):
            should_return = not job.load and cluster_leader in options
            target = cluster_leader if should_return else _choose_leader(job, options or loads)
            if target != job.leader:
                moves[job.job_id] = target
                loads[target] += job.load
                if job.leader in loads:
                    loads[job.leader] -= job.load
    return moves


def _choose_leader(job: LedJob, loads: Mapping[str, float]) -> str:
    """A move between candidates must lower the higher load, so no job returns."""
    target = min(loads, key=loads.__getitem__)
    if job.leader not in loads:
        return target
    return target if 0 < 1.5 * job.load < loads[job.leader] - loads[target] else job.leader
