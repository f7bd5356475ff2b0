"""Keeps the jobs of one experiment, and those of one entry job, disjoint."""

from collections.abc import Iterable, Mapping

from msgspec import structs

from rookfl.core.rounds.dependencies import list_entry_ids
from rookfl.core.rounds.jobs import Job
from rookfl.core.settings.targeting import TargetingConfig, describe_targeting, find_conflict
from rookfl.protocol.errors import ErrorCode, RefusalError


def check_entry_job(jobs: Mapping[str, Job], job: Job, entry_id: str) -> None:
    if entry_id == job.job_id or entry_id not in jobs:
        message = f"targeting.entry_job is {entry_id!r}; expected the ID of another existing job"
        raise RefusalError(ErrorCode.INVALID_CONFIG, message)


def check_routed_privacy(jobs: Mapping[str, Job], job: Job) -> None:
    """No device may be routed to a job that protects it less, whichever is written last."""
    for other in jobs.values():
        for entry, routed in ((job, other), (other, job)):
            missing = list_protections(entry) - list_protections(routed)
            if missing and entry.job_id in list_entry_ids(routed):
                raise RefusalError(
                    ErrorCode.INVALID_CONFIG,
                    f"targeting.entry_job {entry.job_id!r} has [{min(missing)}], so job "
                    f"{routed.job_id!r}, which is routed from it, needs it too",
                )


def list_protections(job: Job) -> set[str]:
    """Return the names of the job's tables that protect its devices' data."""
    return {name for name in ("privacy", "secure_aggregation") if getattr(job.config, name)}


def check_reservation(jobs: Mapping[str, Job], job: Job) -> None:
    targeting = get_reservation(job)
    for other in jobs.values():
        reserved = get_reservation(other) if other.job_id != job.job_id else None
        if targeting and reserved and (scope := find_conflict(targeting, reserved)):
            raise RefusalError(
                ErrorCode.INVALID_CONFIG,
                f"targeting overlaps that of job {other.job_id!r} "
                f"({describe_targeting(reserved)}); the jobs with {scope} must be disjoint, so "
                "change either targeting or stop that job",
            )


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


def get_reservation(job: Job | None) -> TargetingConfig | None:
    if job is None:
        return None
    # Pending settings can continue a finished job, and nothing checks them when they apply.
    continued = structs.replace(job, config=job.next_config or job.config)
    targeting = None if job.is_finished and continued.is_finished else job.targeting
    return targeting if targeting and (targeting.experiment or targeting.entry_job) else None
