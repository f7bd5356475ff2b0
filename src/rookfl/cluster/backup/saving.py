"""Adds the new versions of one job to a backup directory."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Sequence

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
    find_damaged_blobs,
    get_record,
    list_absent_manifests,
    list_archived_manifests,
    list_stored_ranges,
    list_unretained_blobs,
    retain_last_version,
)
from rookfl.cluster.backup.replacement import find_lost_item
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.quality import FleetEvaluation
from rookfl.core.rounds.dependencies import get_protected_versions
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.administration import JobBackup
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.storage.state.records import decode_job, encode_record
from rookfl.system.errors import ClusterError, ObjectStoreError

# Returns None if the source lacks the blob. A live one raises `blob_lost` unless it is pruned.
BlobSource = Callable[[BlobId], Awaitable[bytes | None]]

_MAX_ATTEMPT_COUNT = 4
_CONCURRENT_READ_COUNT = 8


class OutdatedRecordError(ClusterError):
    """The source has deleted a blob without which the record that was read is incomplete."""


async def back_up_job(
    client: OperatorClient, job_id: str, directory: DirectoryAddress
) -> BackupFile:
    directory = open_directory(directory)
    # A record that was read before the lock could replace a newer one.
    with directory.hold_lock():
        for _ in range(_MAX_ATTEMPT_COUNT - 1):
            with contextlib.suppress(OutdatedRecordError):
                return await _back_up_locked_job(client, job_id, directory)
        return await _back_up_locked_job(client, job_id, directory)


async def _back_up_locked_job(
    client: OperatorClient, job_id: str, directory: BackupDirectory
) -> BackupFile:
    backup, evaluations = await client.get_backup(job_id), list[FleetEvaluation]()
    job = decode_job(backup.job_record)

    async def check_identity() -> None:
        """A salt is never used again, so the earlier replies were those of `job`."""
        if decode_job(await client.get_job_record(job_id)).salt != job.salt:
            raise ClusterError("it was deleted and created again meanwhile; repeat the command")

    async def fetch_blob(blob_id: BlobId) -> bytes | None:
        try:
            return await client.get_blob(job_id, blob_id.version, blob_id.digest)
        except RefusalError as error:
            if error.code != ErrorCode.NOT_FOUND:
                raise
        await check_identity()
        return None

    before_id = job.evaluation_count + 1
    while before_id > 1 and (page := await client.list_evaluations(job_id, before_id)):
        evaluations += page
        before_id = page[-1].evaluation_id
    if job.evaluation_count:
        await check_identity()
    return await _write_locked_backup(backup, fetch_blob, directory, evaluations[::-1], True, True)


async def write_backup(
    backup: JobBackup,
    fetch_blob: BlobSource,
    directory: DirectoryAddress,
    evaluations: Sequence[FleetEvaluation] = (),
    *,
    is_live: bool = False,
    is_snapshot: bool = False,
) -> BackupFile:
    """Add what `directory` lacks, and delete nothing. An interruption leaves it restorable.

    A source that `is_live` returns None only for the blobs that it has pruned during this call.
    """
    directory = open_directory(directory)
    with directory.hold_lock():
        return await _write_locked_backup(
            backup, fetch_blob, directory, evaluations, is_live, is_snapshot
        )


async def _write_locked_backup(
    backup: JobBackup,
    fetch_blob: BlobSource,
    directory: BackupDirectory,
    evaluations: Sequence[FleetEvaluation],
    is_live: bool,
    is_snapshot: bool,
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
    if saved and (lost_item := find_lost_item(saved, directory, job, evaluations, is_live)):
        raise ClusterError(
            f"{path} holds {lost_item}, which the source's record of job {job.job_id!r} lacks; "
            "use another directory"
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

    versions, absent_blobs = await _copy_blobs(job, backup.versions, fetch_unless_lost, directory)
    check_history(versions)
    job = retain_last_version(job, versions[-1].version)
    job = _exclude_unneeded_blobs(job, versions, pruned_blobs)
    missing_blobs = [blob_id for blob_id in absent_blobs if blob_id not in pruned_blobs]
    backup = structs.replace(backup, job_record=encode_record(job), versions=versions)
    backup_file = BackupFile(2, backup, missing_blobs, list(evaluations), is_snapshot)
    damaged_blobs = await find_damaged_blobs(directory, list_unretained_blobs(job, versions))
    backup_file = structs.replace(backup_file, damaged_blobs=damaged_blobs)
    if manifests := list_archived_manifests(job, versions):
        stored_blobs = await asyncio.to_thread(directory.list_blobs, job.job_id)
        backup_file = structs.replace(
            backup_file,
            archived_ranges=list_stored_ranges(manifests, stored_blobs),
            absent_manifests=list_absent_manifests(saved, manifests, stored_blobs) if saved else [],
        )
    return write_backup_file(directory, backup_file)


def _exclude_unneeded_blobs(job: Job, versions: list[VersionRecord], blob_ids: set[BlobId]) -> Job:
    """Return `job` without the pruned `blob_ids`. Raises `OutdatedRecordError` if it needs one.

    A withdrawal or an unpinning since `job` was read lets the source delete such a blob.
    """
    if all(blob_id.version <= versions[-1].version for blob_id in blob_ids):
        reduced = exclude_pruned_blobs(job, versions, blob_ids)
        needed_versions = filter(job.retained.has_model, get_protected_versions(job))
        if all(map(reduced.retained.has_model, needed_versions)) and not any(
            item.digest in reduced.get_retained_digests(get_record(versions, item.version))
            for item in blob_ids
        ):
            return reduced
    raise OutdatedRecordError("the cluster has deleted blobs during the copy; repeat the command")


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


async def _copy_blobs(
    job: Job, versions: list[VersionRecord], fetch_blob: BlobSource, directory: BackupDirectory
) -> tuple[list[VersionRecord], list[BlobId]]:
    """Return the versions up to the last with a model and a manifest, and their absent blobs."""
    versions = list(versions)
    while versions:
        last = versions[-1]
        required_blobs = [BlobId(job.job_id, last.version, item) for item in last.permanent_digests]
        if not (last.is_lost or await _complete_blobs(required_blobs, fetch_blob, directory)):
            break
        versions.pop()
    else:
        raise ClusterError(f"the source has no complete version of job {job.job_id!r}")
    # The newest come first, because sums expire during a long copy.
    blob_ids = [
        blob_id
        for record in reversed(versions)
        for digest in dict.fromkeys(job.get_retained_digests(record))
        if (blob_id := BlobId(job.job_id, record.version, digest)) not in required_blobs
    ]
    return versions, await _complete_blobs(blob_ids, fetch_blob, directory)


async def _complete_blobs(
    blob_ids: Sequence[BlobId], fetch_blob: BlobSource, directory: BackupDirectory
) -> list[BlobId]:
    """Write each blob that `directory` does not deliver intact. Return those that neither has.

    Only a read proves that a copy is intact: storage is damaged without a change of its metadata.
    """

    def check_copy(blob_id: BlobId) -> bool | Exception:
        try:
            return directory.read_blob(blob_id) is not None
        except (ObjectStoreError, OSError) as error:
            return error

    absent_blobs = []
    for start in range(0, len(blob_ids), _CONCURRENT_READ_COUNT):
        batch = blob_ids[start : start + _CONCURRENT_READ_COUNT]
        results = await asyncio.gather(*(asyncio.to_thread(check_copy, item) for item in batch))
        for blob_id, result in zip(batch, results, strict=True):
            if result is True:
                continue
            # A write loses nothing, whatever has failed the read, and it fails in an outage.
            if (content := await fetch_blob(blob_id)) is not None:
                await asyncio.to_thread(directory.write_blob, blob_id, content)
            elif isinstance(result, Exception):
                raise result
            else:
                absent_blobs.append(blob_id)
    return absent_blobs
