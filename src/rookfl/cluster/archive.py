"""A directory of archived manifests. It has the layout of a backup, and may be one."""

from pathlib import Path

from rookfl.core.records.identifiers import BlobId
from rookfl.storage.blobs import BlobStore


class DirectoryArchive:
    def __init__(self, directory: Path) -> None:
        self._store = BlobStore(directory / "blobs")

    def read_blob(self, job_id: str, version: int, digest: str) -> bytes | None:
        return self._store.read_blob(BlobId(job_id, version, digest))

    def write_blob(self, job_id: str, version: int, digest: str, content: bytes) -> None:
        self._store.write_blob(BlobId(job_id, version, digest), content)
