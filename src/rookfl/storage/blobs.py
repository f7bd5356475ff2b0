"""A coordinator's durable blobs, at `<directory>/<job>/<version>/<digest>`. All methods block."""

import logging
import secrets
from collections.abc import Collection
from pathlib import Path

from msgspec import Struct

from rookfl.core.tensors import Buffer, compute_digest
from rookfl.storage.durable_files import replace_file, sync_directory

logger = logging.getLogger(__name__)


class BlobId(Struct, frozen=True):
    """The version in the path lets a coordinator delete unpublished blobs without any timer."""

    job_id: str
    version: int
    digest: str


class BlobStore:
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._temporary_directory = directory / ".temporary"
        self._temporary_directory.mkdir(parents=True, exist_ok=True)
        for path in self._temporary_directory.iterdir():
            path.unlink()

    def write_blob(self, blob_id: BlobId, content: Buffer) -> None:
        """Return once `content` survives a power loss."""
        if compute_digest(content) != blob_id.digest:
            raise OSError(f"the content does not have digest {blob_id.digest}")
        path = self._get_path(blob_id)
        path.parent.mkdir(parents=True, exist_ok=True)
        replace_file(path, content, self._temporary_directory / secrets.token_hex(16))
        # Each directory from the job's up to the store's parent may have a new entry.
        for directory in path.parents[1:4]:
            sync_directory(directory)

    def read_blob(self, blob_id: BlobId) -> bytes | None:
        """Return None if the blob is missing, unreadable or corrupt."""
        path = self._get_path(blob_id)
        try:
            content = path.read_bytes()
        except FileNotFoundError:
            return None
        except OSError as error:
            logger.error("cannot read blob %s: %s", path, error)
            return None
        if compute_digest(content) != blob_id.digest:
            logger.error("blob %s is corrupt", path)
            return None
        return content

    def retain_blobs(self, job_id: str, version: int, digests: Collection[str]) -> set[str]:
        """Delete the blobs of a published version other than `digests`; return those present."""
        present = set()
        for path in (self._directory / job_id / str(version)).glob("*"):
            if path.name in digests:
                present.add(path.name)
            else:
                path.unlink(missing_ok=True)
        return present

    def _get_path(self, blob_id: BlobId) -> Path:
        return self._directory / blob_id.job_id / str(blob_id.version) / blob_id.digest
