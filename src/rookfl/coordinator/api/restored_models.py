"""Returns to other jobs the pruned models that the releases of a restored job need.

The withdrawals that precede a job's deletion remove its pins (journal/backup-and-restore.md).
"""

from collections.abc import Collection

from msgspec import structs

from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.records.releases import ARTIFACT_VERSION, ReleasedModel, list_pinned_models
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.records import JOB_PREFIX
from rookfl.storage.state.view import ClusterView

_MAX_ATTEMPT_COUNT = 10


async def list_pruned_models(
    view: ClusterView, replicator: BlobReplicator, job: Job, uploaded_digests: Collection[str]
) -> list[ReleasedModel]:
    """Return the uploaded models of `job`'s releases that another job has published and pruned."""
    models = []
    for model in dict.fromkeys(list_pinned_models(job.releases)):
        source = view.snapshot.jobs.get(model.job_id)
        if model.digest not in uploaded_digests or source is None:
            continue
        if source.has_version(model.version) and not source.retained.has_model(model.version):
            record = await replicator.versions.read_version(source, model.version)
            if record.model_digest == model.digest and not record.is_lost:
                models.append(model)
    return models


async def restore_pruned_model(
    view: ClusterView, replicator: BlobReplicator, job: Job, model: ReleasedModel
) -> None:
    """Store the uploaded `model` in its job, and pin it there for `job`."""
    content = await replicator.read_blob(job.create_blob_id(ARTIFACT_VERSION, model.digest))
    initial, key = await view.read_job(model.job_id), JOB_PREFIX + model.job_id
    blob_id = initial.create_blob_id(model.version, model.digest)
    await replicator.store_on_live(blob_id, content)
    for _ in range(_MAX_ATTEMPT_COUNT):
        source = view.snapshot.jobs.get(model.job_id)
        if source is None or source.salt != initial.salt:
            break
        if source.retained.has_model(model.version):
            # Until the commit, a coordinator may have deleted the blob as a pruned one.
            await replicator.store_on_live(blob_id, content)
            return
        pins = tuple(sorted({*source.release_pins.get(job.job_id, ()), model.version}))
        source = structs.replace(
            source,
            kept_versions=tuple(sorted((*source.kept_versions, model.version))),
            release_pins=source.release_pins | {job.job_id: pins},
        )
        await view.commit(view.snapshot.get_expected(key), {key: source})
    raise UnavailableError(f"job {model.job_id!r} changed during each attempt to restore its model")
