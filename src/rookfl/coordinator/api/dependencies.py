"""The checks and writes that keep the dependencies between jobs valid under concurrent commands.

A pin is written to the other job's record, which a prune or a policy also compares. Every new
dependency, reservation of devices and deletion compares and replaces one fence key, so only one of
two concurrent ones commits.
"""

import secrets
from collections.abc import Collection, Iterable, Mapping
from typing import NamedTuple

from rookfl.coordinator.api.record_sizes import check_record_growth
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
# Two of its records, of up to 256 KiB each, are written twice, in a transaction of up to 1.5 MiB.
_JOBS_PER_TRANSACTION = 1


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
    write = _JobWrite(before, job, is_restore, later_job_ids)
    snapshot = initial_snapshot = view.snapshot
    fence = RelatedWrites({}, {})
    if not (before or is_restore or job.job_id in snapshot.jobs):
        snapshot.check_readable_jobs("a new job")
    if write.changes_relations:
        snapshot, fence = await read_fenced_snapshot(view)
        has_unreadable = any(item.job_id in snapshot.unreadable_jobs for item in write.added)
        if before is None or write.is_reserving or has_unreadable:
            snapshot.check_readable_jobs("a new job, arm, route or dependency")
    writes = _write_jobs(snapshot, write.list_changed_sources(initial_snapshot.jobs, snapshot.jobs))
    return RelatedWrites(writes.expected | fence.expected, writes.puts | fence.puts)


def simulate_job_write(jobs: Mapping[str, Job], job: Job) -> list[Job]:
    """Run the checks of `prepare_job_write` on `jobs`, and return the jobs that it changes."""
    return [job, *_JobWrite(jobs.get(job.job_id), job).list_changed_sources(jobs, jobs)]


class _JobWrite:
    def __init__(
        self,
        before: Job | None,
        job: Job,
        is_restore: bool = False,
        later_job_ids: Collection[str] = (),
    ) -> None:
        self._before, self._job = before, job
        self._is_restore, self._later_job_ids = is_restore, later_job_ids
        # An earlier release is pinned already, so nothing can refuse the withdrawal that serves it.
        pinned = list_pinned_models(before.releases) if before else ()
        known = {Dependency("served_release", model.job_id, model.version) for model in pinned}
        known.update(_list_required(before) if before else ())
        self.added = [item for item in _list_required(job) if item not in known]
        reservation = get_reservation(job)
        self.is_reserving = reservation is not None and reservation != get_reservation(before)
        is_new_protection = before is None and list_protections(job)
        self.changes_relations = bool(self.added or self.is_reserving or is_new_protection)

    def list_changed_sources(
        self, initial_jobs: Mapping[str, Job], jobs: Mapping[str, Job]
    ) -> list[Job]:
        """Raises `RefusalError` for a conflict. The job was derived from `initial_jobs`."""
        job = self._job
        if not (self._before or self._is_restore or job.job_id in jobs):
            _check_job_id(jobs.values(), job.job_id)
        if self.changes_relations:
            self._check_relations(initial_jobs, jobs)
        sources = dependencies.list_changed_sources(jobs, job)
        # A backup may be from a release that had other limits.
        if not self._is_restore:
            check_record_growth(self._before, job)
            for source in sources:
                check_record_growth(jobs[source.job_id], source)
        return sources

    def _check_relations(self, initial_jobs: Mapping[str, Job], jobs: Mapping[str, Job]) -> None:
        for dependency in self.added:
            if dependency.job_id in self._later_job_ids:
                continue
            if dependency.version is not None:
                _check_model(initial_jobs, jobs, self._job, dependency)
            elif not self._is_restore:
                # An entry job that serves this job's version is restored after it.
                check_entry_job(jobs, self._job, dependency.job_id)
        check_routed_privacy(jobs, self._job)
        if self.is_reserving:
            check_reservation(jobs, self._job)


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
