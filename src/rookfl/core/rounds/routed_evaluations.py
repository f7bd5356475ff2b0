"""The selection of an entry job's evaluation, which includes the routed devices.

They are served the entry job's releases. Each device keeps the check-in schedule of its own job,
so these rules give all of them the same chance (journal/evaluation-weights.md).
"""

import math
from collections.abc import Iterable, Mapping, Sequence

from msgspec import Struct

from rookfl.core.records.rounds import Phase, Round
from rookfl.core.rounds.jobs import Job
from rookfl.core.settings.targeting import TargetingConfig

# Without slots, an idle job's retry window ends after at most this many selection windows more.
MAX_IDLE_WINDOW_COUNT = 10
# A finished job's devices return this many times less often, within the two bounds.
_FINISHED_PERIOD_FACTOR = 16
_MIN_FINISHED_PERIOD_SECONDS, _MAX_FINISHED_PERIOD_SECONDS = 60.0, 86_400.0
# A selection waits at most this long for every device to check in. With a longer period, cohorts
# are a small part of the fleet, and the slots alone give equal chances.
MAX_RETURN_SECONDS = 150.0
# Within this many periods, about 98% of the devices of an entry job and its routes have a slot.
_ROUTED_PERIOD_COUNT = 1.5


class DeferredDevices(Struct, frozen=True):
    """What an aggregator knows about the devices of a job that may not be its candidates."""

    # The other jobs that their check-ins name.
    job_ids: list[str]
    # The cluster times by which those return that were sent away before the job's targeting or
    # routes changed, and before it was continued or a check-in period changed.
    retargeted_return_time: float
    continued_return_time: float


def list_routed_jobs(jobs: Iterable[Job], entry_job_id: str) -> list[Job]:
    """Return the jobs that take devices from the entry job."""
    return [
        job
        for job in jobs
        if job.targeting and job.targeting.entry_job == entry_job_id and job.has_rounds
    ]


def has_conditions(job: Job) -> bool:
    """Return whether the job's devices may differ from its entry job's. An arm is random."""
    targeting = job.targeting or TargetingConfig()
    return targeting != TargetingConfig(targeting.entry_job, targeting.experiment, targeting.arm)


def list_sharing_jobs(jobs: Mapping[str, Job], job: Job, named_ids: Iterable[str]) -> list[Job]:
    """Return the other jobs in whose rounds the devices of `job` can be."""
    entry_ids = {job.job_id, *named_ids}
    if job.is_finished and job.targeting and job.targeting.entry_job:
        # Its devices have gone to the entry job, or to a successor.
        entry_ids.add(job.targeting.entry_job)
    return [
        other
        for other in jobs.values()
        if other.job_id != job.job_id
        and other.has_rounds
        and entry_ids & {other.job_id, other.targeting and other.targeting.entry_job}
    ]


def has_shared_evaluation(jobs: Mapping[str, Job], job: Job, now: float) -> bool:
    """Return whether a recent evaluation needs the devices of `job` and those of another job."""
    entry = jobs.get(job.targeting.entry_job or "") if job.targeting else None
    for item in filter(None, [job, entry]):
        started_at = item.selecting_round.phase_started_at if item.selecting_round else now
        is_recent = item.pending_evaluations and now < started_at + 2 * MAX_RETURN_SECONDS
        if is_recent and list_sharing_jobs(jobs, item, ()):
            return True
    return False


def get_finished_period(job: Job) -> float:
    """Return the mean time between the check-ins of a device that has got `job_finished`."""
    seconds = max(_FINISHED_PERIOD_FACTOR * job.max_period_seconds, _MIN_FINISHED_PERIOD_SECONDS)
    return min(seconds, _MAX_FINISHED_PERIOD_SECONDS)


def has_finished_slots(job: Job) -> bool:
    """Return whether only the slots of the finished period count, so that sleeping costs no chance.

    The devices of a finished routed job do not sleep, because their entry job answers them.
    """
    has_slots = job.state == "finished" and job.max_period_seconds > 0
    return has_slots and not (job.targeting and job.targeting.entry_job)


def get_max_period(jobs: Iterable[Job]) -> float:
    return max(
        get_finished_period(job) if has_finished_slots(job) else job.max_period_seconds
        for job in jobs
    )


def get_return_seconds(entry: Job, routed_jobs: Sequence[Job]) -> float:
    """Return the time in which every idle device checks in."""
    if (
        entry.is_finished
        and not routed_jobs
        and not (entry.targeting and entry.targeting.entry_job)
    ):
        return 2 * get_finished_period(entry)
    return 2 * get_max_period([entry, *routed_jobs])


def compute_slot_delay(pseudonym: bytes, period_seconds: float, max_period_seconds: float) -> float:
    """Return the time after the start of the selection from which a device's slots count.

    The first such slot is then uniform within `max_period_seconds`, whatever the device's period.
    """
    # The leading bytes are the device's rank, and the trailing ones may be a private job's tag.
    seconds = max_period_seconds * int.from_bytes(pseudonym[4:8]) / 2**32
    return period_seconds * math.floor(seconds / period_seconds) if period_seconds else seconds


def estimate_work_end(job: Job, round_: Round) -> float:
    """Return when the members of an ended round stop working.

    They do not learn that a command has abandoned it, so they take as long as in earlier rounds.
    """
    end_time = round_.closed_at or round_.phase_started_at
    if round_.closed_at is None and round_.evaluation_id is None:
        work_end = round_.opened_at + _get_max_duration(job)
        end_time = min(max(end_time, work_end), end_time + MAX_RETURN_SECONDS / 2)
    return min(end_time, round_.deadline)


def _get_max_duration(job: Job) -> float:
    durations = (item.closed_at - item.opened_at for item in job.ended_rounds if item.closed_at)
    return max(durations, default=math.inf)


def are_devices_pending(
    entry: Job, sharing_jobs: Sequence[Job], selecting: Round, now: float, hold_seconds: float
) -> bool:
    """Return whether devices cannot have checked in yet, in a fleet that has several schedules."""
    age_seconds = now - selecting.phase_started_at
    routed_jobs = list_routed_jobs(sharing_jobs, entry.job_id)
    idle_seconds = min(get_return_seconds(entry, routed_jobs), MAX_RETURN_SECONDS)
    if routed_jobs:
        idle_seconds = min(
            idle_seconds, _ROUTED_PERIOD_COUNT * get_max_period([entry, *routed_jobs])
        )
    if age_seconds < idle_seconds:
        return True
    for job in [entry, *sharing_jobs]:
        config, has_route = job.config, bool(routed_jobs) and job in (entry, *routed_jobs)
        max_seconds = idle_seconds if has_route else MAX_RETURN_SECONDS
        return_seconds = min(2 * job.max_period_seconds, max_seconds)
        if config.check_in_period_seconds == 0:
            window_count = 1 + MAX_IDLE_WINDOW_COUNT * bool(config.round_interval_seconds)
            return_seconds = hold_seconds + window_count * config.selection_window_seconds
        if age_seconds < return_seconds:
            return True
        # The members of a later round had the chance to become candidates before it opened.
        last_opening_time = selecting.phase_started_at + max(
            return_seconds, idle_seconds, hold_seconds
        )
        if has_route:
            # A member returns at once if it has had a slot since the selection began.
            return_seconds = hold_seconds
        for round_ in filter(None, [job.active_round, *job.ended_rounds]):
            end_time = min(now, round_.deadline)
            if round_.phase is not Phase.OPEN:
                end_time = estimate_work_end(job, round_)
            elif entry.targeting and entry.targeting.entry_job:
                # Members that are now routed to `entry` never report, so the round may not close.
                end_time = min(
                    end_time, round_.opened_at + 2 * _get_max_duration(job) + hold_seconds
                )
            has_returned = end_time < selecting.phase_started_at or now > end_time + return_seconds
            if round_.opened_at < last_opening_time and not has_returned:
                return True
    return False
