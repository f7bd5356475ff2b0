"""Finds the flagged version whose model another version repeats.

A rollback, a restore, `[source]` and an exported file all give a model a further version number,
possibly before the guard flags the original.
"""

import asyncio
from collections.abc import Awaitable, Callable, Mapping

from rookfl.core.quality.flags import add_flagged_range
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.quality import EvaluatedModel, describe_version
from rookfl.core.records.releases import ModelFile
from rookfl.core.rounds.jobs import Job
from rookfl.storage.state.versions import VersionIndex
from rookfl.tensors import compute_digest
from rookfl.tensors.control_variates import remove_controls

BlobReader = Callable[[BlobId], Awaitable[bytes]]


async def find_flagged_original(
    versions: VersionIndex,
    jobs: Mapping[str, Job],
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
                versions, others, origin, source.version, read_blob=read_blob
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
    return None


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
