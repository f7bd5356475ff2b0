"""The releases of a restored job, whose models may be in jobs that the cluster lacks."""

from collections.abc import Awaitable, Callable, Collection

from msgspec import structs

from rookfl.coordinator.releases.flags import find_flagged_original
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.records import releases
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.releases import ReleasedModel, list_pinned_models, list_served_releases
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.errors import ErrorCode, RefusalError, UnavailableError
from rookfl.storage.state.deleted_flags import read_deleted_flags
from rookfl.storage.state.view import ClusterView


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
    read_own_version: Callable[[int], Awaitable[VersionRecord]],
    later_job_ids: Collection[str] = (),
) -> Job:
    """Return `job` with only the releases that it can serve, now or after a withdrawal.

    It keeps the models of `later_job_ids`, which can be restored only after it.
    """

    async def has_model(model: ReleasedModel) -> bool:
        if model.job_id in later_job_ids:
            return True
        source = job if model.job_id == job.job_id else view.snapshot.jobs.get(model.job_id)
        if not (source and model.version <= source.latest.version):
            return False
        if not source.retained.has_model(model.version):
            return False
        if source is job:
            record = await read_own_version(model.version)
        else:
            record = await replicator.versions.read_version(source, model.version)
        # The ID may belong to another job by now, or the version may have been lost.
        if record.model_digest != model.digest or record.is_lost:
            return False
        return await has_blob(replicator, source.create_blob_id(model.version, model.digest))

    async def is_flagged(model: ReleasedModel) -> bool:
        jobs = view.snapshot.jobs
        if model.job_id == job.job_id:
            # A rollback can repeat the model of a flagged version.
            for version in filter(job.is_flagged, range(model.version, -1, -1)):
                record = await read_own_version(version)
                if record.model_digest == model.digest and not record.is_lost:
                    return True
        elif source := jobs.get(model.job_id):
            flags = await read_deleted_flags(view.store)
            return bool(
                await find_flagged_original(
                    replicator.versions, jobs, flags, source, model.version, model.plain_file
                )
            )
        return False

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
    while any(item.model in missing_models for item in list_served_releases(history)):
        ungated = set(releases.list_ungated_models(history)) - missing_models
        flagged = {model.digest for model in ungated if await is_flagged(model)}
        history = releases.withdraw_release(
            history, history[-1].number, view.get_unix_time(), flagged
        )
    remaining = (item for item in history if item.is_withdrawn or item.model not in missing_models)
    return structs.replace(job, releases=tuple(remaining))
