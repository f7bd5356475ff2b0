"""Keeps the jobs of one experiment, and those of one entry job, disjoint."""

import secrets
from collections.abc import Iterable

from rookfl.core.config import JobConfig
from rookfl.core.rounds.jobs import Job
from rookfl.core.settings.targeting import TargetingConfig, describe_targeting, find_conflict
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView

# Every reservation compares and replaces this key, so only one of two concurrent ones commits.
_FENCE_KEY = "targeting/fence"


def check_entry_job(snapshot: Snapshot, job_id: str, config: JobConfig) -> None:
    if config.targeting is None or (entry_id := config.targeting.entry_job) is None:
        return
    if entry_id == job_id or entry_id not in snapshot.jobs:
        message = f"targeting.entry_job is {entry_id!r}; expected the ID of another existing job"
        raise RefusalError(ErrorCode.INVALID_CONFIG, message)
    if snapshot.jobs[entry_id].is_private and config.privacy is None:
        message = f"targeting.entry_job {entry_id!r} has [privacy], so this job needs it too"
        raise RefusalError(ErrorCode.INVALID_CONFIG, message)


async def reserve_devices(
    view: ClusterView, before: Job | None, job: Job
) -> tuple[dict[str, bytes | None], dict[str, object]]:
    """Return the expected values and the puts that the transaction which writes `job` must add."""
    targeting = _get_reservation(job)
    if targeting is None or targeting == _get_reservation(before):
        return {}, {}
    # The snapshot must include every reservation up to this value of the fence.
    fence = await view.store.read_value(_FENCE_KEY)
    for other in (await view.read()).jobs.values():
        reserved = _get_reservation(other) if other.job_id != job.job_id else None
        if reserved and (scope := find_conflict(targeting, reserved)):
            raise RefusalError(
                ErrorCode.INVALID_CONFIG,
                f"targeting overlaps that of job {other.job_id!r} "
                f"({describe_targeting(reserved)}); the jobs with {scope} must be disjoint, so "
                "change either targeting or stop that job",
            )
    return {_FENCE_KEY: fence}, {_FENCE_KEY: secrets.token_hex(16)}


def list_related_jobs(jobs: Iterable[Job], job: Job) -> list[Job]:
    """Return `job`, and the jobs with which it shares an experiment or an entry job."""
    scopes = _get_scopes(job)
    return [other for other in jobs if not scopes.isdisjoint(_get_scopes(other))]


def _get_scopes(job: Job) -> set[tuple[str, str]]:
    scopes = {("job", job.job_id)}
    if targeting := job.targeting:
        names = ("job", targeting.entry_job), ("experiment", targeting.experiment)
        scopes |= {(kind, name) for kind, name in names if name}
    return scopes


def _get_reservation(job: Job | None) -> TargetingConfig | None:
    targeting = job.targeting if job and not job.is_finished else None
    return targeting if targeting and (targeting.experiment or targeting.entry_job) else None
