"""Checks the uploads of a restore, which no coordinator repairs before the job exists."""

from collections.abc import AsyncIterator
from itertools import count

import msgspec

from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.administration import Restore
from rookfl.protocol.errors import ErrorCode, RefusalError, UnavailableError
from rookfl.storage.blobs import PAGES_VERSION


async def check_restored_blobs(replicator: BlobReplicator, job: Job, restore: Restore) -> None:
    """Fetch each uploaded blob that this coordinator lacks, and refuse if none has it."""
    remaining_count, versions = restore.missing_blob_count, map(job.numbering.get_version, count())
    async for record in _iterate_records(replicator, job, restore):
        if record.version != (expected_version := next(versions)):
            message = f"the backup has version {record.version}; expected {expected_version}"
            raise RefusalError(ErrorCode.INVALID_REQUEST, message)
        digests = set(job.get_retained_digests(record))
        for digest in digests and digests - await replicator.list_local_blobs(job, record.version):
            blob_id = job.create_blob_id(record.version, digest)
            try:
                await replicator.read_blob(blob_id)
            except UnavailableError as error:
                if (remaining_count := remaining_count - 1) >= 0:
                    continue
                if not await replicator.is_blob_lost(blob_id):
                    raise
                raise RefusalError(
                    ErrorCode.INVALID_REQUEST,
                    f"the coordinators have lost an uploaded blob of version {record.version} or "
                    "earlier; repeat the restore",
                ) from error


async def _iterate_records(
    replicator: BlobReplicator, job: Job, restore: Restore
) -> AsyncIterator[VersionRecord]:
    for digest in restore.page_digests:
        content = await replicator.read_blob(job.create_blob_id(PAGES_VERSION, digest))
        for record in msgspec.json.decode(content, type=list[VersionRecord]):
            yield record
    for record in restore.backup.versions:
        yield record
