"""The releases of a restored job, whose models may be in jobs that the cluster lacks."""

from collections.abc import Awaitable, Callable, Collection
from functools import partial

from msgspec import structs

from rookfl.coordinator.releases.fallbacks import FallbackChecker, withdraw_flagged_releases
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.records import releases
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.releases import (
    Release,
    ReleasedModel,
    list_pinned_models,
    list_served_releases,
)
from rookfl.core.rounds.dependencies import get_routed_job_ids, is_release_flagged, remove_routes
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.errors import ErrorCode, RefusalError, UnavailableError
from rookfl.storage.state.version_recovery import RebuildingVersionIndex
from rookfl.storage.state.versions import PAGE_SIZE
from rookfl.storage.state.view import ClusterView

PageReader = Callable[[int], Awaitable[list[VersionRecord]]]


class _RestoredVersionIndex(RebuildingVersionIndex):
    """Also has the version records of `job`, whose restore is not committed yet."""

    def __init__(
        self, view: ClusterView, replicator: BlobReplicator, job: Job, read_own_page: PageReader
    ) -> None:
        super().__init__(view.store, partial(read_blob_unless_lost, replicator))
        self._job_id = job.job_id
        self._read_own_page = read_own_page

    async def read_version(self, job: Job, version: int) -> VersionRecord:
        if job.job_id != self._job_id:
            return await super().read_version(job, version)
        page_index, offset = divmod(job.numbering.get_index(version), PAGE_SIZE)
        return (await self._read_own_page(page_index))[offset]

    async def read_page(self, job: Job, page_index: int) -> list[VersionRecord]:
        if job.job_id != self._job_id:
            return await super().read_page(job, page_index)
        return await self._read_own_page(page_index)


async def read_blob_unless_lost(replicator: BlobReplicator, blob_id: BlobId) -> bytes | None:
    """Raises `UnavailableError` unless one coordinator has it, or all confirm that they lack it."""
    try:
        return await replicator.read_blob(blob_id)
    except UnavailableError:
        if await replicator.is_blob_lost(blob_id):
            return None
        raise


async def has_blob(replicator: BlobReplicator, blob_id: BlobId) -> bool:
    return await read_blob_unless_lost(replicator, blob_id) is not None


async def remove_missing_releases(
    view: ClusterView,
    replicator: BlobReplicator,
    job: Job,
    may_withdraw: bool,
    read_own_page: PageReader,
    later_job_ids: Collection[str] = (),
    has_new_fallback: bool = False,
    has_withdrawals: bool = False,
) -> Job:
    """Return `job` with only the releases that it can serve, now or after a withdrawal.

    It keeps the models of `later_job_ids`, which can be restored only after it.
    `has_new_fallback` means that the restore has replaced the saved release by an earlier one, and
    `has_withdrawals` that it has withdrawn remaining ones.
    """
    versions = _RestoredVersionIndex(view, replicator, job, read_own_page)

    async def has_model(model: ReleasedModel) -> bool:
        if model.job_id in later_job_ids:
            return True
        source = job if model.job_id == job.job_id else view.snapshot.jobs.get(model.job_id)
        if not (source and source.has_version(model.version)):
            return False
        if not source.retained.has_model(model.version):
            return False
        try:
            record = await versions.read_version(source, model.version)
            # The ID may belong to another job by now, or the version may have been lost.
            if record.model_digest != model.digest or record.is_lost:
                return False
        except RefusalError as error:
            # The blob's ID alone then identifies the model.
            if error.code != ErrorCode.BLOB_LOST:
                raise
        return await has_blob(replicator, source.create_blob_id(model.version, model.digest))

    for other in view.snapshot.jobs.values():
        for release in list_served_releases(other.releases):
            model = release.model
            if model and model.job_id == job.job_id != other.job_id and not await has_model(model):
                raise RefusalError(
                    ErrorCode.INVALID_REQUEST,
                    f"job {other.job_id!r} serves {releases.describe_release(release)}, whose "
                    "model this restore lacks; use a backup that has it, with --pin if its policy "
                    "omits it, or withdraw that release first",
                )
    history = job.releases
    missing_models = {model for model in list_pinned_models(history) if not await has_model(model)}
    missing_digests = {
        digest
        for digest in job.artifact_digests
        if not await has_blob(replicator, job.create_blob_id(releases.ARTIFACT_VERSION, digest))
    }

    def describe_absence(release: Release) -> str | None:
        if release.model in missing_models:
            return (
                "model the cluster lacks; restore the job that has it first, with --pin if its "
                "policy omits it"
            )
        for name, file in (release.artifacts or {}).items():
            if file.digest in missing_digests:
                return f"artifact {name!r} the backup lacks; use another backup"
        return None

    async def has_files(release: Release) -> bool:
        return describe_absence(release) is None

    for release in reversed(history):
        if (absence := describe_absence(release)) and not (release.is_withdrawn or may_withdraw):
            condition = "" if release in list_served_releases(history) else " after a withdrawal"
            raise RefusalError(
                ErrorCode.INVALID_REQUEST,
                f"job {job.job_id!r} would{condition} serve {releases.describe_release(release)}, "
                f"whose {absence}, or pass --withdraw-missing-releases",
            )
    jobs = {**view.snapshot.jobs, job.job_id: job}
    if has_new_fallback and is_release_flagged(jobs, history[-1]):
        raise RefusalError(
            ErrorCode.INVALID_REQUEST,
            f"--serve-release names {releases.describe_release(history[-1])}, which the regression "
            "guard has flagged; name an earlier release, or 0",
        )
    if has_new_fallback or has_withdrawals:
        history = withdraw_flagged_releases(jobs, history)
    checker = FallbackChecker(versions, view.snapshot, job)
    while any(map(describe_absence, list_served_releases(history))):
        number, unix_time = history[-1].number, view.get_unix_time()
        history = await checker.withdraw_release(history, number, unix_time, has_files)
    if may_withdraw:
        job = remove_routes(job, get_routed_job_ids(job) - jobs.keys())
    remaining = (item for item in history if item.is_withdrawn or not describe_absence(item))
    return structs.replace(job, releases=tuple(remaining))
