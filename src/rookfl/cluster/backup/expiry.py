"""Deletes from a backup directory what the cluster no longer has."""

import time
from collections.abc import Collection, Mapping, Sequence

from msgspec import structs

from rookfl.cluster.archive import (
    read_unlisted_manifests,
)
from rookfl.cluster.backup.directories import (
    BackupDirectory,
    DirectoryAddress,
    open_directory,
    parse_blob_name,
)
from rookfl.cluster.backup.files import (
    format_backup_name,
    list_saved_jobs,
    read_backup,
    write_backup_file,
)
from rookfl.cluster.backup.missing_blobs import find_record, list_omitted_digests
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.releases import ARTIFACT_VERSION, list_pinned_models
from rookfl.core.rounds.erasure import erase_sums
from rookfl.storage.blobs import COMPRESSED_SUFFIX
from rookfl.storage.state.records import encode_record
from rookfl.system.errors import ClusterError


def expire_absent_jobs(directory: DirectoryAddress, job_ids: Collection[str]) -> list[str]:
    """Let `expire_blobs` delete the private sums of the saved jobs other than `job_ids`.

    Such a job may await its restore, so this waits for the end of its audit period, and keeps the
    privacy state with which it could continue. Return the errors.
    """
    directory, errors = open_directory(directory), []
    with directory.hold_lock():
        for job_id, file in list_saved_jobs(directory).items():
            if job_id in job_ids:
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
        if before_version is not None and (gap := job.numbering.describe_gap(before_version)):
            raise ClusterError(f"--before is {before_version}, {gap}")
        expired_blobs: list[BlobId] = []
        for record in versions:
            # This directory may have an intact copy of what a restore's source lacked.
            digests = {*job.get_retained_digests(record), *list_omitted_digests(job, record)}
            digests.update(record.permanent_digests if keep_models else [record.manifest_digest])
            expired_digests = set(record.digests) - digests
            expired_blobs += (BlobId(job_id, record.version, item) for item in expired_digests)
        files = directory.list_files(f"blobs/{job_id}")
        saved_blobs = set(filter(None, map(parse_blob_name, files)))
        # Withdrawn and displaced releases leave their artifacts.
        listed_digests = {*versions[ARTIFACT_VERSION].digests, *job.artifact_digests}
        artifacts = {
            item
            for item in (() if keep_models else saved_blobs)
            if item.version == ARTIFACT_VERSION and item.digest not in listed_digests
        }
        # An interrupted backup leaves sums and states that no restore uses.
        for blob_id, manifest in read_unlisted_manifests(directory, saved_blobs, versions):
            artifacts.discard(blob_id)
            if manifest and find_record(versions, blob_id.version) is None:
                privacy_digest = manifest.privacy.state_digest if manifest.privacy else None
                unused = manifest.sum_digest, manifest.optimizer_digest, privacy_digest
                expired_blobs += (BlobId(job_id, blob_id.version, item) for item in unused if item)
        deleted_blobs = {
            item
            for item in (*expired_blobs, *artifacts)
            if before_version is None or item.version < before_version
        }
        released_models, errors = ({}, []) if keep_models else _find_releases(directory, job_id)
        deleted_blobs -= released_models.keys()
        deleted_blobs -= {
            BlobId(item.job_id, item.version, item.digest)
            for item in list_pinned_models(job.releases)
        }
        if errors:
            deleted_blobs -= {BlobId(job_id, item.version, item.model_digest) for item in versions}
        names = [name for name in files if parse_blob_name(name) in deleted_blobs]
        directory.delete_files(names)
    if errors:
        raise ClusterError(
            f"the pruned models of job {job_id!r} stay, because another job may have released "
            f"them, and the rest is deleted: {'; '.join(errors)}"
        )
    return sum(files[name].size for name in names)


def delete_backup(directory: DirectoryAddress, job_id: str) -> int:
    """Return the number of manifests that stay, because they may be another job's archive."""
    directory = open_directory(directory)
    with directory.hold_lock():
        versions = read_backup(directory, job_id).backup.versions
        # One listing decides, so a manifest that an archive adds meanwhile stays.
        files = {name: parse_blob_name(name) for name in directory.list_files(f"blobs/{job_id}")}
        released_models, errors = _find_releases(directory, job_id)
        errors += [
            f"job {other_id!r} has released version {blob_id.version}; withdraw that release and "
            f"back up again, or move {directory.format_path(format_backup_name(other_id))} to "
            "another directory"
            for blob_id, other_id in released_models.items()
            if blob_id in files.values()
        ]
        if errors:
            raise ClusterError(f"the backup of job {job_id!r} may be needed: {'; '.join(errors)}")
        kept_blobs = _list_archived_manifests(directory, job_id, files, versions)
        directory.delete_files([name for name, item in files.items() if item not in kept_blobs])
        directory.delete_empty_directories(f"blobs/{job_id}")
        directory.delete_files([format_backup_name(job_id)])
    return len(kept_blobs.intersection(files.values()))


def _find_releases(directory: BackupDirectory, job_id: str) -> tuple[dict[BlobId, str], list[str]]:
    """Return another saved job that has released each model, and the unreadable jobs' errors.

    A saved job that the cluster lacks may await its restore, and no longer pins its models.
    """
    releasing_ids, errors = dict[BlobId, str](), []
    for other_id in sorted(list_saved_jobs(directory).keys() - {job_id}):
        try:
            for model in list_pinned_models(read_backup(directory, other_id).job.releases):
                releasing_ids[BlobId(model.job_id, model.version, model.digest)] = other_id
        except (ClusterError, OSError) as error:
            errors.append(str(error))
    return releasing_ids, errors


def _list_archived_manifests(
    directory: BackupDirectory,
    job_id: str,
    files: Mapping[str, BlobId | None],
    versions: Sequence[VersionRecord],
) -> set[BlobId]:
    """Return the manifests that `versions` lack, and those of `versions` that may precede one.

    A restored job shares its first manifests with the saved one, and so can a job with the same
    settings and initial model.
    """
    blob_ids = set(filter(None, files.values()))
    manifests = dict(read_unlisted_manifests(directory, blob_ids, versions))
    unlisted_digests = {blob_id.digest for blob_id in manifests}
    listed_versions = {record.manifest_digest: record.version for record in versions}
    shared_end = 0
    for blob_id, manifest in manifests.items():
        parent_digest = manifest.parent_manifest_digest if manifest else ""
        if parent_digest is not None and parent_digest not in unlisted_digests:
            # Every earlier version can precede a parent that is unknown.
            parent_version = listed_versions.get(parent_digest, blob_id.version - 1)
            shared_end = max(shared_end, parent_version + 1)
    # An uncompressed blob that is damaged can be a private sum.
    compressed_blobs = {item for name, item in files.items() if name.endswith(COMPRESSED_SUFFIX)}
    return {
        item for item, manifest in manifests.items() if manifest or item in compressed_blobs
    } | {
        BlobId(job_id, version, digest)
        for digest, version in listed_versions.items()
        if version < shared_end
    }
