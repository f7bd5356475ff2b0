"""A directory of archived manifests. It has the layout of a backup, and may be one."""

import contextlib
from collections.abc import Iterator, Sequence
from pathlib import Path

from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import Manifest, VersionRecord, decode_manifest
from rookfl.storage.blobs import BlobStore
from rookfl.system.errors import ClusterError
from rookfl.system.file_lock import lock_file

_LOCK_FILE = "archive.lock"
_COORDINATOR_FILES = ("attempts.sqlite3", "etcd/data/member")


def check_archive_directory(directory: Path) -> None:
    """A coordinator deletes from its store whatever the cluster no longer retains."""
    blob_directory = (directory / "blobs").resolve()
    if any((blob_directory.parent / name).exists() for name in _COORDINATOR_FILES):
        raise ClusterError(f"{directory} is a coordinator's data directory; use another directory")


def read_unlisted_manifests(
    directory: Path, job_id: str, versions: Sequence[VersionRecord]
) -> Iterator[tuple[BlobId, Manifest]]:
    """Yield the intact manifests under `job_id` that belong to none of `versions`."""
    store = BlobStore(directory / "blobs")
    listed_digests = {digest for record in versions for digest in record.digests}
    for path in (directory / "blobs" / job_id).glob("*/[!.]*"):
        if path.parent.name.isdecimal() and path.stem not in listed_digests:
            blob_id = BlobId(job_id, int(path.parent.name), path.stem)
            if (content := store.read_blob(blob_id)) and content.startswith(b'{"format'):
                yield blob_id, decode_manifest(content)


def delete_abandoned_files(directory: Path, store: BlobStore) -> None:
    """Delete temporary files unless an archive is writing one. The caller excludes backups."""
    with contextlib.suppress(BlockingIOError), lock_file(directory / _LOCK_FILE, should_wait=False):
        store.delete_temporary_files()


class DirectoryArchive:
    def __init__(self, directory: Path) -> None:
        check_archive_directory(directory)
        self._directory = directory
        self._store = BlobStore(directory / "blobs")

    def read_blob(self, job_id: str, version: int, digest: str) -> bytes | None:
        return self._store.read_blob(BlobId(job_id, version, digest))

    def write_blob(self, job_id: str, version: int, digest: str, content: bytes) -> None:
        self._directory.mkdir(parents=True, exist_ok=True)
        with lock_file(self._directory / _LOCK_FILE, is_shared=True):
            self._store.write_blob(BlobId(job_id, version, digest), content)
