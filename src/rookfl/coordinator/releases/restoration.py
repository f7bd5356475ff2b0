"""The releases of a restored job, whose models may be in jobs that the cluster lacks."""

import contextlib
import logging
from collections.abc import Awaitable, Callable, Collection
from functools import partial

from msgspec import structs

from rookfl.coordinator.releases.flags import (
    LostBlobError,
    UnreachableBlobError,
    find_flagged_original,
)
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.records import releases
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.releases import ReleasedModel, list_pinned_models, list_served_releases
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.errors import ErrorCode, RefusalError, UnavailableError
from rookfl.storage.state.deleted_flags import read_deleted_flags
from rookfl.storage.state.version_recovery import RebuildingVersionIndex
from rookfl.storage.state.versions import PAGE_SIZE
from rookfl.storage.state.view import ClusterView

logger = logging.getLogger(__name__)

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
        return (await self._read_own_page(version // PAGE_SIZE))[version % PAGE_SIZE]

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


async def read_searched_blob(
    replicator: BlobReplicator, blob_id: BlobId, may_omit_lost: bool = True
) -> bytes:
    """The `BlobReader` with which a search for flags tells lost blobs from unreachable ones."""
    try:
        content = await read_blob_unless_lost(replicator, blob_id)
    except UnavailableError as error:
        message = (
            f"the blob {blob_id.digest} of job {blob_id.job_id!r} is on no reachable coordinator"
        )
        raise UnreachableBlobError(message, str(error)) from error
    if content is None:
        error_type = LostBlobError if may_omit_lost else UnavailableError
        raise error_type(f"no coordinator has the blob {blob_id.digest}")
    return content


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
) -> Job:
    """Return `job` with only the releases that it can serve, now or after a withdrawal.

    It keeps the models of `later_job_ids`, which can be restored only after it.
    `has_new_fallback` means that the restore has replaced the saved release by an earlier one.
    """
    versions = _RestoredVersionIndex(view, replicator, job, read_own_page)

    async def has_model(model: ReleasedModel) -> bool:
        if model.job_id in later_job_ids:
            return True
        source = job if model.job_id == job.job_id else view.snapshot.jobs.get(model.job_id)
        if not (source and model.version <= source.latest.version):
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

    async def is_flagged(model: ReleasedModel) -> bool:
        jobs = {**view.snapshot.jobs, job.job_id: job}
        if (source := jobs.get(model.job_id)) is None:
            return False
        flags = await read_deleted_flags(view.store)
        has_deleted_flag = any(flag.source_digest is None for flag in flags)
        if not (has_deleted_flag or any(x.flagged_ranges or x.regression for x in jobs.values())):
            return False
        arguments = versions, jobs, flags, source, model.version, model.plain_file or None
        try:
            # The lost models of another job must not prevent a restore.
            with contextlib.suppress(LostBlobError):
                read_blob = partial(read_searched_blob, replicator)
                return bool(await find_flagged_original(*arguments, read_blob))
            return bool(await find_flagged_original(*arguments))
        except RefusalError as error:
            if error.code != ErrorCode.BLOB_LOST:
                raise
            message = "job %s: version %d of job %s may be a flagged model, and is no fallback: %s"
            logger.warning(message, job.job_id, model.version, model.job_id, error)
            return True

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
    for release in reversed(history):
        if release.model in missing_models and not (release.is_withdrawn or may_withdraw):
            condition = "" if release in list_served_releases(history) else " after a withdrawal"
            raise RefusalError(
                ErrorCode.INVALID_REQUEST,
                f"job {job.job_id!r} would{condition} serve {releases.describe_release(release)}, "
                "whose model the cluster lacks; restore the job that has it first, with --pin if "
                "its policy omits it, or pass --withdraw-missing-releases",
            )
    served = releases.get_last_release(history).model if has_new_fallback else None
    ungated = set(releases.list_ungated_models(history)) - missing_models
    if served and served in ungated and await is_flagged(served):
        raise RefusalError(
            ErrorCode.INVALID_REQUEST,
            f"--serve-release names version {served.version} of job {served.job_id}, whose model "
            "the regression guard has flagged, or may have; name an earlier release, or 0",
        )
    while any(item.model in missing_models for item in list_served_releases(history)):
        ungated = set(releases.list_ungated_models(history)) - missing_models
        flagged = {model.digest for model in ungated if await is_flagged(model)}
        history = releases.withdraw_release(
            history, history[-1].number, view.get_unix_time(), flagged
        )
    remaining = (item for item in history if item.is_withdrawn or item.model not in missing_models)
    return structs.replace(job, releases=tuple(remaining))
