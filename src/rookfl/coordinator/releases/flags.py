"""Finds the flagged version whose model another version repeats.

A rollback, a restore, `[source]` and an exported file all give a model a further version number,
possibly before the guard flags the original.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Collection, Iterable, Mapping, Sequence

from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.quality.flags import add_flagged_range
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.quality import EvaluatedModel, describe_version
from rookfl.core.records.releases import ModelFile
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.transitions import flag_versions
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.deleted_flags import DeletedFlag
from rookfl.storage.state.versions import VersionIndex
from rookfl.tensors import compute_digest
from rookfl.tensors.control_variates import remove_controls

BlobReader = Callable[[BlobId], Awaitable[bytes]]


async def find_flagged_original(
    versions: VersionIndex,
    jobs: Mapping[str, Job],
    deleted_flags: Sequence[DeletedFlag],
    job: Job,
    version: int,
    plain_file: ModelFile | None = None,
    read_blob: BlobReader | None = None,
) -> EvaluatedModel | None:
    """Return a flagged version that has the model of `version` of `job`, possibly that one.

    `plain_file` describes that model without its control variates. Those of other versions are
    removed only if `read_blob` is given.
    """
    record = await versions.read_version(job, version)
    if job.is_flagged(version):
        return describe_version(job.job_id, record)
    for flagged in await _read_flagged_versions(versions, job):
        if flagged.version < version and flagged.model_digest == record.model_digest:
            return describe_version(job.job_id, flagged)
    if record.model_digest != (await versions.read_version(job, 0)).model_digest:
        return None
    others = {job_id: other for job_id, other in jobs.items() if job_id != job.job_id}
    # A copy with a larger vocabulary or other control variates has another digest.
    source = job.config.source
    if source and (origin := others.get(source.job_id)) and source.version <= origin.latest.version:
        copied = await versions.read_version(origin, source.version)
        if copied.model_digest == source.model_digest:
            return await find_flagged_original(
                versions, others, deleted_flags, origin, source.version, read_blob=read_blob
            )
    plain_file = plain_file or await _find_plain_file(read_blob, job, record)
    digests = {
        record.model_digest,
        source and source.model_digest,
        plain_file and plain_file.digest,
    }
    for other in others.values():
        reader = read_blob
        for flagged in await _read_flagged_versions(versions, other):
            flagged_file = await _find_plain_file(reader, other, flagged)
            if flagged_file and plain_file and flagged_file.size != plain_file.size:
                # All models of a job have one size, so no further one needs to be read.
                reader = None
            is_copy = flagged.model_digest in digests or (
                flagged_file and flagged_file.digest in digests
            )
            # Many jobs share an initial model, which a job repeats if its deltas are zero.
            if is_copy and (
                other.is_flagged(0)
                or flagged.model_digest != (await versions.read_version(other, 0)).model_digest
            ):
                return describe_version(other.job_id, flagged)
    return await find_deleted_original(versions, others, deleted_flags, digests)


async def find_deleted_original(
    versions: VersionIndex,
    jobs: Mapping[str, Job],
    deleted_flags: Sequence[DeletedFlag],
    digests: Collection[object],
) -> EvaluatedModel | None:
    """Return a flagged version that has one of `digests`, and that none of `jobs` contains."""
    for model in (flag.model for flag in deleted_flags if not flag.digests.isdisjoint(digests)):
        restored = jobs.get(model.job_id)
        if restored is None or model.version > restored.latest.version:
            return model
        # A restored version has its own flag, which an operator may have accepted.
        record = await versions.read_version(restored, model.version)
        if record.is_lost or record.model_digest != model.model_digest:
            return model
    return None


async def list_flags_for_deletion(
    replicator: BlobReplicator,
    jobs: Mapping[str, Job],
    deleted_flags: Sequence[DeletedFlag],
    job: Job,
) -> list[DeletedFlag]:
    try:
        # The copies of a changed copy lead to the original only through the job of that copy.
        if job.config.source and await find_flagged_original(
            replicator.versions, jobs, deleted_flags, job, 0
        ):
            job = flag_versions(job, 0, 0)
        flagged = await _read_flagged_versions(replicator.versions, job)
        initial = await replicator.versions.read_version(job, 0) if flagged else None
    except UnavailableError:
        # A job whose version records are lost must stay deletable, so that it can be restored.
        for index in range(job.version_page_count):
            if await replicator.is_blob_lost(await replicator.versions.read_page_id(job, index)):
                return []
        raise
    by_digest = {record.model_digest: record for record in reversed(flagged)}
    if initial and not job.is_flagged(0):
        # Other jobs may share the initial model.
        by_digest.pop(initial.model_digest, None)
    return [
        DeletedFlag(
            describe_version(job.job_id, record), await _find_plain_digest(replicator, job, record)
        )
        for record in by_digest.values()
    ]


async def list_copy_ids(
    replicator: BlobReplicator, jobs: Iterable[Job], flags: Sequence[DeletedFlag]
) -> set[str]:
    """Return the IDs of the `jobs` whose version 0 has the model of one of `flags`."""
    digests, job_ids = {digest for flag in flags for digest in flag.digests}, set()
    for job in jobs if flags else ():
        if job.config.source and job.config.source.model_digest in digests:
            job_ids.add(job.job_id)
        # A release still compares an unreadable copy with the stored `flags`.
        with contextlib.suppress(UnavailableError):
            record = await replicator.versions.read_version(job, 0)
            if digests & {record.model_digest, await _find_plain_digest(replicator, job, record)}:
                job_ids.add(job.job_id)
    return job_ids


def restore_flags(job: Job, flags: Iterable[DeletedFlag]) -> Job:
    """Add the `flags` that `job` got between its backup and its deletion."""
    for version in sorted(flag.model.version for flag in flags):
        if not job.is_flagged(version):
            job = flag_versions(job, version, version)
    return job


async def read_plain_file(read_blob: BlobReader, job: Job, record: VersionRecord) -> ModelFile:
    """Describe the model of `record` without its control variates."""
    stored = await read_blob(job.create_blob_id(record.version, record.model_digest))
    content = await asyncio.to_thread(remove_controls, stored)
    return ModelFile(await asyncio.to_thread(compute_digest, content), len(content))


async def _find_plain_file(
    read_blob: BlobReader | None, job: Job, record: VersionRecord
) -> ModelFile | None:
    if not job.config.control_variates:
        return ModelFile(record.model_digest, record.model_size)
    if read_blob and job.retained.has_model(record.version):
        return await read_plain_file(read_blob, job, record)
    return None


async def _find_plain_digest(
    replicator: BlobReplicator, job: Job, record: VersionRecord
) -> str | None:
    """Return None unless the model has control variates, and is neither pruned nor lost."""
    if not (job.config.control_variates and job.retained.has_model(record.version)):
        return None
    try:
        return (await read_plain_file(replicator.read_blob, job, record)).digest
    except UnavailableError:
        if await replicator.is_blob_lost(job.create_blob_id(record.version, record.model_digest)):
            return None
        raise


async def _read_flagged_versions(versions: VersionIndex, job: Job) -> list[VersionRecord]:
    ranges = job.flagged_ranges
    if job.regression:
        first_version = job.regression.last_good_version + 1
        ranges = add_flagged_range(ranges, first_version, job.latest.version)
    return [
        record
        for first, last in ranges
        for record in await versions.read_all_versions(job, first, last - first + 1)
        # A lost version has the digest of the last saved model.
        if not record.is_lost
    ]
