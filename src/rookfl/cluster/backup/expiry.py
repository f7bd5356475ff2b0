"""Deletes from a backup directory what the cluster no longer has."""

import time
from collections.abc import Collection
from pathlib import PurePosixPath

from msgspec import structs

from rookfl.cluster.archive import (
    read_unlisted_manifests,
)
from rookfl.cluster.backup.directories import (
    DirectoryAddress,
    open_directory,
    parse_blob_name,
)
from rookfl.cluster.backup.files import format_backup_name, read_backup, write_backup_file
from rookfl.cluster.backup.missing_blobs import find_record
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.releases import ARTIFACT_VERSION
from rookfl.core.rounds.erasure import erase_sums
from rookfl.storage.state.records import encode_record
from rookfl.system.errors import ClusterError


def expire_absent_jobs(directory: DirectoryAddress, job_ids: Collection[str]) -> list[str]:
    """Let `expire_blobs` delete the private sums of the saved jobs other than `job_ids`.

    Such a job may await its restore, so this waits for the end of its audit period, and keeps the
    privacy state with which it could continue. Return the errors.
    """
    directory, errors = open_directory(directory), []
    with directory.hold_lock():
        for name, file in sorted(directory.list_files("", is_recursive=False).items()):
            job_id = name.removesuffix(".json")
            if job_id in (name, *job_ids) or not directory.has_directory(f"blobs/{job_id}"):
                continue
            try:
                backup_file = read_backup(directory, job_id)
            except (ClusterError, OSError) as error:
                errors.append(str(error))
                continue
            job, version = backup_file.job, backup_file.backup.versions[-1].version
            published_at = job.latest.published_unix_time or file.modified_unix_time
            if job.is_private and time.time() >= published_at + job.config.privacy_audit_seconds:
                job = erase_sums(job, version)
                backup = structs.replace(backup_file.backup, job_record=encode_record(job))
                write_backup_file(directory, structs.replace(backup_file, backup=backup))
    return errors


def expire_blobs(
    directory: DirectoryAddress,
    job_id: str,
    before_version: int | None = None,
    keep_models: bool = False,
) -> int:
    """Delete what the cluster had deleted at the last backup. Return the number of bytes freed.

    Manifests stay, because `directory` may be their archive, also for another job with this ID.
    """
    directory = open_directory(directory)
    with directory.hold_lock():
        backup_file = read_backup(directory, job_id)
        job, versions = backup_file.job, backup_file.backup.versions
        expired_blobs: list[BlobId] = []
        for record in versions:
            digests = record.permanent_digests if keep_models else [record.manifest_digest]
            expired_digests = set(record.digests) - {*digests, *job.get_retained_digests(record)}
            expired_blobs += (BlobId(job_id, record.version, item) for item in expired_digests)
        files = directory.list_files(f"blobs/{job_id}")
        # Withdrawn and displaced releases leave their artifacts.
        listed_digests = {*versions[ARTIFACT_VERSION].digests, *job.artifact_digests}
        artifacts = {
            item
            for item in map(parse_blob_name, () if keep_models else files)
            if item and item.version == ARTIFACT_VERSION and item.digest not in listed_digests
        }
        # An interrupted backup leaves sums and states that no restore uses.
        for blob_id, manifest in read_unlisted_manifests(directory, job_id, versions):
            artifacts.discard(blob_id)
            if find_record(versions, blob_id.version) is None:
                privacy_digest = manifest.privacy.state_digest if manifest.privacy else None
                unused = manifest.sum_digest, manifest.optimizer_digest, privacy_digest
                expired_blobs += (BlobId(job_id, blob_id.version, item) for item in unused if item)
        deleted_blobs = {
            item
            for item in (*expired_blobs, *artifacts)
            if before_version is None or item.version < before_version
        }
        names = [name for name in files if parse_blob_name(name) in deleted_blobs]
        directory.delete_files(names)
    return sum(files[name].size for name in names)


def delete_backup(directory: DirectoryAddress, job_id: str) -> int:
    """Return the number of manifests that stay, because they may be another job's archive."""
    directory = open_directory(directory)
    with directory.hold_lock():
        versions = read_backup(directory, job_id).backup.versions
        kept_digests, shared_end = set[str](), 0
        for blob_id, manifest in read_unlisted_manifests(directory, job_id, versions):
            kept_digests.add(blob_id.digest)
            # Jobs with equal settings and initial models share their first manifests.
            parent = find_record(versions, blob_id.version - 1)
            if parent and parent.manifest_digest == manifest.parent_manifest_digest:
                shared_end = max(shared_end, blob_id.version)
        kept_digests.update(item.manifest_digest for item in versions if item.version < shared_end)
        if kept_digests:
            names = directory.list_files(f"blobs/{job_id}")
            directory.delete_files([n for n in names if PurePosixPath(n).stem not in kept_digests])
        else:
            directory.delete_directory(f"blobs/{job_id}")
        directory.delete_files([format_backup_name(job_id)])
    return len(kept_digests)
