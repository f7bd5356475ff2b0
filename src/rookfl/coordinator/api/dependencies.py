"""The checks and writes that keep the dependencies between jobs valid under concurrent commands.

A pin is written to the other job's record, which a prune or a policy also compares. Every new
dependency, reservation of devices and deletion compares and replaces one fence key, so only one of
two concurrent ones commits.
"""

import secrets
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from rookfl.coordinator.api.targeting import (
    check_entry_job,
    check_reservation,
    check_routed_privacy,
    get_reservation,
    list_protections,
)
from rookfl.core.records.releases import list_pinned_models
from rookfl.core.rounds import dependencies
from rookfl.core.rounds.dependencies import Dependency
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.errors import ErrorCode, RefusalError, UnavailableError
from rookfl.storage.state.records import JOB_PREFIX
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView

_FENCE_KEY = "targeting/fence"
# A record of up to 128 KiB is compared, written and logged, in a transaction of up to 1.5 MiB.
_JOBS_PER_TRANSACTION = 3


class RelatedWrites(NamedTuple):
    """What the transaction that writes or deletes a job's record must add."""

    expected: dict[str, bytes | None]
    puts: dict[str, object]


async def prepare_job_write(
    view: ClusterView,
    before: Job | None,
    job: Job,
    *,
    is_restore: bool = False,
    later_job_ids: Collection[str] = (),
) -> RelatedWrites:
    """Check what `job` newly depends on. The caller has derived `job` from `view.snapshot`."""
    if not (before or is_restore or job.job_id in view.snapshot.jobs):
        view.snapshot.check_readable_jobs("a new job")
        _check_job_id(view.snapshot.jobs.values(), job.job_id)
    initial_snapshot, added = view.snapshot, _list_required(job)
    if before:
        # An earlier release is pinned already, so nothing can refuse the withdrawal that serves it.
        pinned = list_pinned_models(before.releases)
        known = {Dependency("served_release", model.job_id, model.version) for model in pinned}
        added = [item for item in added if item not in known.union(_list_required(before))]
    reservation = get_reservation(job)
    is_reserving = reservation is not None and reservation != get_reservation(before)
    if not (added or is_reserving or (before is None and list_protections(job))):
        sources = dependencies.list_changed_sources(initial_snapshot.jobs, job)
        return _write_jobs(initial_snapshot, sources)
    snapshot, fence = await read_fenced_snapshot(view)
    if (
        before is None
        or is_reserving
        or any(item.job_id in snapshot.unreadable_jobs for item in added)
    ):
        snapshot.check_readable_jobs("a new job, arm, route or dependency")
    for dependency in added:
        if dependency.job_id in later_job_ids:
            continue
        if dependency.version is not None:
            _check_model(initial_snapshot.jobs, snapshot.jobs, job, dependency)
        elif not is_restore:
            # An entry job that serves this job's version is restored after it.
            check_entry_job(snapshot.jobs, job, dependency.job_id)
    check_routed_privacy(snapshot.jobs, job)
    if is_reserving:
        check_reservation(snapshot.jobs, job)
    writes = _write_jobs(snapshot, dependencies.list_changed_sources(snapshot.jobs, job))
    return RelatedWrites(writes.expected | fence.expected, writes.puts | fence.puts)


def prepare_job_deletion(
    snapshot: Snapshot, fence: RelatedWrites, job_id: str
) -> tuple[RelatedWrites, int]:
    """Return the writes of one transaction, and the number of jobs that need further ones.

    `snapshot` and `fence` are the result of `read_fenced_snapshot`.
    """
    snapshot.check_readable_jobs("a deletion")
    if reason := dependencies.find_deletion_conflict(snapshot.jobs, job_id):
        raise RefusalError(ErrorCode.INVALID_REQUEST, reason)
    jobs = dependencies.remove_references(snapshot.jobs, job_id)
    # Pins go last, because an interrupted deletion leaves a job that may use their models.
    jobs.sort(key=lambda job: job_id in snapshot.jobs[job.job_id].release_pins)
    writes = _write_jobs(snapshot, jobs[:_JOBS_PER_TRANSACTION])
    related = RelatedWrites(writes.expected | fence.expected, writes.puts | fence.puts)
    return related, len(jobs[_JOBS_PER_TRANSACTION:])


async def read_fenced_snapshot(view: ClusterView) -> tuple[Snapshot, RelatedWrites]:
    """The snapshot includes every transaction up to the returned value of the fence."""
    expected = {_FENCE_KEY: await view.store.read_value(_FENCE_KEY)}
    return await view.read(), RelatedWrites(expected, {_FENCE_KEY: secrets.token_hex(16)})


def _list_required(job: Job) -> list[Dependency]:
    return [item for item in dependencies.list_dependencies(job) if item.is_required]


def _check_job_id(jobs: Iterable[Job], job_id: str) -> None:
    """A new job would lack the released models, and could never be deleted for their restore."""
    for job in jobs:
        for model in list_pinned_models(job.releases):
            if model.job_id == job_id != job.job_id:
                raise RefusalError(
                    ErrorCode.INVALID_REQUEST,
                    f"job {job.job_id!r} has released version {model.version} of an earlier job "
                    f"{job_id!r}; restore that job, or use another job ID",
                )


def _check_model(
    initial_jobs: Mapping[str, Job], jobs: Mapping[str, Job], job: Job, dependency: Dependency
) -> None:
    assert dependency.version is not None
    source = initial_source = job
    if dependency.job_id != job.job_id:
        if dependency.job_id not in jobs:
            raise RefusalError(ErrorCode.NOT_FOUND, f"the model of {dependency} is deleted")
        source, initial_source = jobs[dependency.job_id], initial_jobs.get(dependency.job_id, job)
    if source.salt != initial_source.salt:
        raise UnavailableError(f"job {source.job_id!r} was created meanwhile")
    if not source.retained.has_model(dependency.version):
        raise RefusalError(ErrorCode.NOT_FOUND, f"the model of {dependency} is pruned")


def _write_jobs(snapshot: Snapshot, jobs: Iterable[Job]) -> RelatedWrites:
    puts: dict[str, object] = {JOB_PREFIX + job.job_id: job for job in jobs}
    return RelatedWrites(snapshot.get_expected(*puts), puts)
