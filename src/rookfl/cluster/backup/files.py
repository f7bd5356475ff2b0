"""A backup directory holds `<job>.json`, and the blobs in the layout of a coordinator's store."""

from typing import Any, Literal

import msgspec
from msgspec import Struct, structs

from rookfl.cluster.backup.directories import BackupDirectory, DirectoryAddress, open_directory
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.quality import FleetEvaluation
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.administration import JobBackup
from rookfl.storage.objects import FileMetadata
from rookfl.storage.state.records import decode_job
from rookfl.system.errors import ClusterError
from rookfl.tensors import compute_digest

_REMEDY = "use another copy, or move it to another directory and back up the job again"


class BackupFile(Struct, frozen=True):
    # From 2 on, manifests are compressed.
    format_version: Literal[1, 2]
    backup: JobBackup
    # The blobs that the source should have had, and lacked.
    missing_blobs: list[BlobId]
    evaluations: list[FleetEvaluation] = []
    # The record and the evaluations are those of one moment, unlike those of a damaged disk.
    is_snapshot: bool = False
    # The manifests and models that the source no longer retains, and that are damaged here.
    damaged_blobs: list[BlobId] = []
    # The archived manifests that are here, as inclusive ranges. Others may be in another archive.
    archived_ranges: list[tuple[int, int]] = []
    # The archived manifests that were here and are absent, until a backup has reported them.
    absent_manifests: list[BlobId] = []
    # Of the other fields. Releases up to 0.5.0 wrote none.
    checksum: str | None = None

    @property
    def job(self) -> Job:
        """Its latest version is newer than the last of `backup.versions` if that lacked blobs."""
        return decode_job(self.backup.job_record)


def format_backup_name(job_id: str) -> str:
    return f"{job_id}.json"


def read_backup(directory: DirectoryAddress, job_id: str) -> BackupFile:
    directory, name = open_directory(directory), format_backup_name(job_id)
    path, content = directory.format_path(name), directory.read_file(name)
    try:
        backup_file = msgspec.json.decode(content, type=BackupFile)
        if backup_file.checksum is not None and backup_file.checksum != _compute_checksum(content):
            raise ClusterError(
                f'{path} is damaged; remove its "checksum" key to accept it, or {_REMEDY}'
            )
        if backup_file.job.job_id != job_id:
            raise ValueError(f"it holds job {backup_file.job.job_id!r}")
    except ValueError as error:
        message = f"{path} is not a backup of job {job_id!r}: {error}; {_REMEDY}"
        raise ClusterError(message) from error
    return backup_file


def list_saved_jobs(directory: BackupDirectory) -> dict[str, FileMetadata]:
    """Return the metadata of each job's file, by job ID. The directory may have other files."""
    files = sorted(directory.list_files("", is_recursive=False).items())
    return {
        job_id: file
        for name, file in files
        if (job_id := name.removesuffix(".json")) != name
        and directory.has_directory(f"blobs/{job_id}")
    }


def write_backup_file(directory: BackupDirectory, backup_file: BackupFile) -> BackupFile:
    checksum = _compute_checksum(msgspec.json.encode(backup_file))
    backup_file = structs.replace(backup_file, checksum=checksum)
    name = format_backup_name(backup_file.job.job_id)
    directory.write_file(name, msgspec.json.encode(backup_file).decode())
    return backup_file


def record_reported_manifests(directory: DirectoryAddress, reported: BackupFile) -> None:
    """Later backups no longer name the `absent_manifests` of `reported`."""
    directory, reported_ids = open_directory(directory), set(reported.absent_manifests)
    with directory.hold_lock():
        # Another backup can have replaced the file since `reported` was written.
        saved = read_backup(directory, reported.job.job_id)
        remaining_ids = [item for item in saved.absent_manifests if item not in reported_ids]
        write_backup_file(directory, structs.replace(saved, absent_manifests=remaining_ids))


def _compute_checksum(content: bytes) -> str:
    """Independent of the JSON's layout, and of the fields that this release knows."""
    fields = msgspec.json.decode(content, type=dict[str, Any]) | {"checksum": None}
    return compute_digest(msgspec.json.encode(fields, order="sorted"))
