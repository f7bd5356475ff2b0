"""The age of a published version's model, which a rollback and a job with a `source` inherit."""

import asyncio

from msgspec import UNSET, UnsetType

from rookfl.coordinator.releases.restoration import read_blob_unless_lost
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.aggregation.outliers import EARLY_STEP_COUNT, is_start_near_zero
from rookfl.core.records.manifest import Manifest, VersionRecord, decode_manifest
from rookfl.core.rounds.jobs import Job
from rookfl.core.versions.random_tensors import get_legacy_state_digest


async def read_model_age(replicator: BlobReplicator, job: Job, record: VersionRecord) -> int | None:
    """Return `Manifest.model_age`, or its estimate if the manifest is archived, lost or too old."""
    manifest = await _read_manifest(replicator, job, record)
    if manifest and manifest.model_age is not UNSET:
        return manifest.model_age
    step_count = await _count_steps(replicator, job, record)
    latest = await _read_manifest(replicator, job, job.latest)
    if latest and latest.model_age not in (None, 0):
        # The version 0 of a job with a `source` can have taken steps in that job.
        return max(step_count, int(bool(job.config.source and latest.model_age)))
    if step_count == 0:
        return 0
    if step_count >= EARLY_STEP_COUNT:
        return None
    # After a rollback to version 0, the latest version may descend from a smaller first step.
    first = await replicator.versions.read_version(job, 0)
    initial_model = await _read_retained_blob(replicator, job, first, first.model_digest)
    model = await _read_retained_blob(replicator, job, record, record.model_digest)
    if not (initial_model and model):
        return None
    arguments = job.config, initial_model, model, step_count
    return step_count if await asyncio.to_thread(is_start_near_zero, *arguments) else None


async def read_random_tensors(
    replicator: BlobReplicator, job: Job, record: VersionRecord
) -> tuple[str, ...] | UnsetType:
    """Return `Manifest.random_tensors`, or UNSET if the manifest is archived or lost."""
    manifest = await _read_manifest(replicator, job, record) if job.is_private else None
    return manifest.random_tensors if manifest else UNSET


async def read_legacy_optimizer_state(
    replicator: BlobReplicator, job: Job, parent: VersionRecord, manifest: Manifest
) -> bytes | None:
    """Return the `optimizer_state` that `derive_rollback` needs for a child of `parent`."""
    digest = get_legacy_state_digest(job.config, manifest)
    return await _read_retained_blob(replicator, job, parent, digest) if digest else None


async def _count_steps(replicator: BlobReplicator, job: Job, record: VersionRecord) -> int:
    """Return the steps since version 0. From `EARLY_STEP_COUNT` on, it can be an upper bound."""
    index = job.numbering.get_index(record.version)
    first_version = job.numbering.get_version(max(0, index + 1 - EARLY_STEP_COUNT))
    recent = await replicator.versions.read_all_versions(job, first_version, EARLY_STEP_COUNT)
    if all(item.sum_digest for item in recent):
        return index
    step_counts, step_count = dict[str, int](), -1
    for item in await replicator.versions.read_all_versions(job, 0, index + 1):
        # A rollback repeats an earlier model.
        step_count = step_counts.setdefault(item.model_digest, step_count + 1)
    return step_count


async def _read_manifest(
    replicator: BlobReplicator, job: Job, record: VersionRecord
) -> Manifest | None:
    content = await _read_retained_blob(replicator, job, record, record.manifest_digest)
    return await asyncio.to_thread(decode_manifest, content) if content else None


async def _read_retained_blob(
    replicator: BlobReplicator, job: Job, record: VersionRecord, digest: str
) -> bytes | None:
    if digest not in job.get_retained_digests(record):
        return None
    return await read_blob_unless_lost(replicator, job.create_blob_id(record.version, digest))
