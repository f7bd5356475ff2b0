"""Adds the new versions of one job to a backup directory."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Collection, Sequence

from msgspec import structs

from rookfl.client.operator import OperatorClient
from rookfl.cluster.backup.directories import (
    BackupDirectory,
    DirectoryAddress,
    open_directory,
)
from rookfl.cluster.backup.files import (
    BackupFile,
    format_backup_name,
    read_backup,
    write_backup_file,
)
from rookfl.cluster.backup.missing_blobs import (
    exclude_pruned_blobs,
    retain_last_version,
)
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.quality import FleetEvaluation
from rookfl.core.records.releases import (
    get_last_release,
)
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.administration import JobBackup
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.storage.state.records import decode_job, encode_record
from rookfl.system.errors import ClusterError

# Returns None if the source lacks the blob. A live one raises `blob_lost` unless it is pruned.
BlobSource = Callable[[BlobId], Awaitable[bytes | None]]


async def back_up_job(
    client: OperatorClient, job_id: str, directory: DirectoryAddress
) -> BackupFile:
    async def fetch_blob(blob_id: BlobId) -> bytes | None:
        try:
            return await client.get_blob(job_id, blob_id.version, blob_id.digest)
        except RefusalError as error:
            if error.code != ErrorCode.NOT_FOUND:
                raise
            return None

    directory = open_directory(directory)
    # A record that was read before the lock could replace a newer one.
    with directory.hold_lock():
        backup, evaluations = await client.get_backup(job_id), list[FleetEvaluation]()
        before_id = decode_job(backup.job_record).evaluation_count + 1
        while before_id > 1 and (page := await client.list_evaluations(job_id, before_id)):
            evaluations += page
            before_id = page[-1].evaluation_id
        return await _write_locked_backup(backup, fetch_blob, directory, evaluations[::-1], True)


async def write_backup(
    backup: JobBackup,
    fetch_blob: BlobSource,
    directory: DirectoryAddress,
    evaluations: Sequence[FleetEvaluation] = (),
    *,
    is_live: bool = False,
) -> BackupFile:
    """Add what `directory` lacks, and delete nothing. An interruption leaves it restorable.

    A source that `is_live` returns None only for the blobs that it has pruned during this call.
    """
    directory = open_directory(directory)
    with directory.hold_lock():
        return await _write_locked_backup(backup, fetch_blob, directory, evaluations, is_live)


async def _write_locked_backup(
    backup: JobBackup,
    fetch_blob: BlobSource,
    directory: BackupDirectory,
    evaluations: Sequence[FleetEvaluation],
    is_live: bool,
) -> BackupFile:
    job = decode_job(backup.job_record)
    numbers = [record.version for record in backup.versions]
    if numbers != list(map(job.numbering.get_version, range(len(numbers)))):
        raise ClusterError(f"the source's versions of job {job.job_id!r} are not consecutive")
    path, saved = directory.format_path(format_backup_name(job.job_id)), None
    with contextlib.suppress(FileNotFoundError):
        saved = read_backup(directory, job.job_id)
    if saved:
        backup = _replace_rebuilt_records(backup, saved.backup)
        saved = structs.replace(saved, backup=_replace_rebuilt_records(saved.backup, backup))

    def check_history(versions: list[VersionRecord]) -> None:
        if saved and versions[: len(saved.backup.versions)] != saved.backup.versions:
            raise ClusterError(
                f"{path} holds versions that job {job.job_id!r} lacks; use another directory"
            )

    check_history(backup.versions)
    if saved and not _can_replace_record(saved.job, job, is_live):
        raise ClusterError(
            f"{path} may hold releases, pins or evaluations that the source's record of job "
            f"{job.job_id!r} lacks; use another directory"
        )
    if saved and job.salt == saved.job.salt and backup.cluster_key_id is None:
        backup = structs.replace(backup, cluster_key_id=saved.backup.cluster_key_id)
    if saved and _is_stopped_by_other_cluster(saved, job, backup.cluster_key_id):
        raise ClusterError(
            f"{path} holds private job {job.job_id!r} as it can continue in its own cluster, and "
            "another cluster has restored it as stopped; use another directory"
        )
    pruned_blobs = set[BlobId]()

    async def fetch_unless_lost(blob_id: BlobId) -> bytes | None:
        try:
            content = await fetch_blob(blob_id)
        except RefusalError as error:
            if error.code != ErrorCode.BLOB_LOST:
                raise
            return None
        if content is None and is_live:
            pruned_blobs.add(blob_id)
        return content

    verified_blobs = (
        await asyncio.to_thread(_list_verified_blobs, directory, saved) if saved else ()
    )
    versions, absent_blobs = await _copy_blobs(
        job, backup.versions, fetch_unless_lost, directory, verified_blobs
    )
    check_history(versions)
    job = retain_last_version(job, versions[-1].version)
    job = exclude_pruned_blobs(job, versions, pruned_blobs.intersection(absent_blobs))
    missing_blobs = [blob_id for blob_id in absent_blobs if blob_id not in pruned_blobs]
    backup = structs.replace(backup, job_record=encode_record(job), versions=versions)
    return write_backup_file(directory, BackupFile(2, backup, missing_blobs, list(evaluations)))


def _list_verified_blobs(directory: BackupDirectory, saved: BackupFile) -> set[BlobId]:
    """Return the blobs that were read back before `saved` was written, and are unchanged."""
    job = saved.job
    unchanged_blobs = directory.list_unchanged_blobs(job.job_id, format_backup_name(job.job_id))
    return unchanged_blobs.difference(saved.missing_blobs).intersection(
        BlobId(job.job_id, record.version, digest)
        for record in saved.backup.versions
        for digest in job.get_retained_digests(record)
    )


def _replace_rebuilt_records(backup: JobBackup, other: JobBackup) -> JobBackup:
    """Return `backup` with the original of each rebuilt record that `other` has."""
    versions, remaining = list(backup.versions), set(backup.rebuilt_versions)
    other_rebuilt_versions = set(other.rebuilt_versions)
    for index, (record, original) in enumerate(zip(backup.versions, other.versions, strict=False)):
        version = record.version
        # A restored job has no `rebuilt_versions`; only the absent time identifies such a record.
        is_rebuilt = version in remaining or (
            record.published_unix_time is None and original.published_unix_time is not None
        )
        if (
            is_rebuilt
            and version not in other_rebuilt_versions
            and record.digests == original.digests
        ):
            versions[index] = original
            remaining.discard(version)
    return structs.replace(backup, versions=versions, rebuilt_versions=sorted(remaining))


def _is_stopped_by_other_cluster(saved: BackupFile, job: Job, cluster_key_id: str | None) -> bool:
    return (
        job.is_private
        and job.requested_state == "stopped" != saved.job.requested_state
        and job.salt != saved.job.salt
        and saved.backup.cluster_key_id not in (None, cluster_key_id)
    )


def _can_replace_record(saved: Job, job: Job, is_live: bool) -> bool:
    """A disk may be older than the backup, and so may a job that was restored from another one."""
    if is_live:
        return job.salt == saved.salt or (
            job.evaluation_count >= saved.evaluation_count
            and get_last_release(job.releases).number >= get_last_release(saved.releases).number
        )
    return job.replace_retained(saved.retained) == saved or (
        (job.last_used_round_id, job.latest.version)
        > (saved.last_used_round_id, saved.latest.version)
    )


async def _copy_blobs(
    job: Job,
    versions: list[VersionRecord],
    fetch_blob: BlobSource,
    directory: BackupDirectory,
    verified_blobs: Collection[BlobId],
) -> tuple[list[VersionRecord], list[BlobId]]:
    """Return the versions up to the last with a model and a manifest, and their absent blobs."""
    versions, missing_blobs = list(versions), list[BlobId]()
    for record in reversed(versions.copy()):
        is_last, retained_digests = record == versions[-1], job.get_retained_digests(record)
        required_digests = record.permanent_digests if is_last else []
        absent_blobs = []
        for digest in dict.fromkeys(required_digests + retained_digests):
            blob_id = BlobId(job.job_id, record.version, digest)
            if blob_id in verified_blobs and not is_last:
                continue
            if await asyncio.to_thread(directory.read_blob, blob_id) is not None:
                continue
            if (content := await fetch_blob(blob_id)) is None:
                absent_blobs.append(blob_id)
            else:
                await asyncio.to_thread(directory.write_blob, blob_id, content)
        if is_last and (record.is_lost or any(b.digest in required_digests for b in absent_blobs)):
            versions.pop()
        else:
            missing_blobs += (b for b in absent_blobs if b.digest in retained_digests)
    if not versions:
        raise ClusterError(f"the source has no complete version of job {job.job_id!r}")
    return versions, missing_blobs
