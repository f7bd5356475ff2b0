"""The pins that a job's releases hold on the versions of other jobs. No I/O.

They change in the transaction that changes the releases, which compares the other job's record.
A concurrent prune or deletion therefore either sees the pin or makes the release fail.
"""

from collections.abc import Mapping

from msgspec import structs

from rookfl.core.records.releases import History, list_pinned_versions, list_served_releases
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.storage.state.records import JOB_PREFIX


def update_source_pins(jobs: Mapping[str, Job], job_id: str, history: History) -> dict[str, Job]:
    """Return, by key, the other jobs whose pins change once `job_id` has `history`."""
    return {
        JOB_PREFIX + source.job_id: pinned
        for source in jobs.values()
        if source.job_id != job_id and (pinned := _set_pins(source, job_id, history)) is not source
    }


def restore_pins(jobs: Mapping[str, Job], source: Job) -> Job:
    """The pins of absent jobs stay, because those may be restored next."""
    for job in jobs.values():
        source = _set_pins(source, job.job_id, job.releases)
    return source


def remove_references(jobs: Mapping[str, Job], job_id: str) -> dict[str, Job]:
    """Return, by key, the other jobs that change when `job_id` is deleted."""
    changed = update_source_pins(jobs, job_id, ())
    for job in jobs.values():
        if job.job_id == job_id or not list_pinned_versions(job.releases, job_id):
            continue
        if versions := list_pinned_versions(list_served_releases(job.releases), job_id):
            raise RefusalError(
                ErrorCode.INVALID_REQUEST,
                f"job {job.job_id!r} serves version {versions[0]} of job {job_id!r} as a release; "
                "replace or withdraw that release first",
            )
        key = JOB_PREFIX + job.job_id
        history = tuple(item for item in job.releases if not list_pinned_versions([item], job_id))
        changed[key] = structs.replace(changed.get(key, job), releases=history)
    return changed


def _set_pins(source: Job, job_id: str, history: History) -> Job:
    versions = list_pinned_versions(history, source.job_id)
    if versions == source.release_pins.get(job_id, ()):
        return source
    pins = source.release_pins | {job_id: versions}
    return structs.replace(source, release_pins={key: pins[key] for key in pins if pins[key]})
