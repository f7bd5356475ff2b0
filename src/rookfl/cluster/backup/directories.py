"""Where a backup or an archive is stored: a local directory, or a prefix in an S3 bucket.

Both have the same layout, so a copy of one is valid as the other. All methods block.
"""

import contextlib
import errno
import os
import re
from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from pathlib import Path, PurePosixPath

from rookfl.core.records.identifiers import BlobId
from rookfl.storage.blobs import COMPRESSED_SUFFIX, BlobStore, decode_blob, encode_blob
from rookfl.storage.object_lock import ObjectLock
from rookfl.storage.objects import DamagedObjectError, FileMetadata, ObjectStore
from rookfl.system.errors import ClusterError
from rookfl.system.file_lock import lock_file
from rookfl.system.private_files import write_private_file

_BACKUP_LOCK_FILE = "backup.lock"
_ARCHIVE_LOCK_FILE = "archive.lock"
_COORDINATOR_FILES = ("attempts.sqlite3", "etcd/data/member")
_STAT_BLOCK_SIZE = 512
# One wrong response must not make a restore omit a version.
_BLOB_READ_ATTEMPT_COUNT = 3
# With these, a disk or a file system reports damage. Any other error says nothing about the file.
_DAMAGE_ERROR_NUMBERS = errno.EIO, errno.EBADMSG, errno.EISDIR
_TIME_OF_DAY = re.compile(r"(?<![\d.])\d\d(:[0-5]\d)+(?!\d)")


class BackupDirectory(ABC):
    """A file's name is its path relative to this directory."""

    def __init__(self, address: str) -> None:
        self._address = address
        # Those whose last `read_blob` has found a file, and no intact content.
        self.damaged_blobs = set[BlobId]()

    def __str__(self) -> str:
        return self._address

    def format_path(self, name: str) -> str:
        return f"{self}/{name}"

    def write_file(self, name: str, text: str) -> None:
        """Replace the file atomically, and return once it has been read back."""
        text = text.strip() + "\n"
        self._store_file(name, text)
        self._check_copy(name, self.read_file(name) == text.encode())

    def write_blob(self, blob_id: BlobId, content: bytes) -> None:
        """Return once the blob is durable, and has been read back."""
        self._store_blob(blob_id, content)
        self._check_copy(_format_blob_name(blob_id), self.read_blob(blob_id) is not None)

    def read_blob(self, blob_id: BlobId) -> bytes | None:
        """Return None if the blob is absent or damaged. Raise if its state is unknown."""
        self.damaged_blobs.discard(blob_id)
        is_damaged = False
        # Most blobs are manifests, which are compressed.
        for suffix in (COMPRESSED_SUFFIX, ""):
            name = _format_blob_name(blob_id) + suffix
            for _ in range(_BLOB_READ_ATTEMPT_COUNT):
                try:
                    stored = self.read_file(name)
                except FileNotFoundError:
                    break
                except OSError as error:
                    if error.errno not in _DAMAGE_ERROR_NUMBERS:
                        raise
                else:
                    content = decode_blob(stored, self.format_path(name), blob_id.digest)
                    if content is not None:
                        return content
                is_damaged = True
        if is_damaged:
            self.damaged_blobs.add(blob_id)
        return None

    def list_blobs(self, job_id: str) -> dict[BlobId, FileMetadata]:
        return {
            blob_id: metadata
            for name, metadata in self.list_files(f"blobs/{job_id}").items()
            if (blob_id := parse_blob_name(name))
        }

    def _check_copy(self, name: str, is_intact: bool) -> None:
        if not is_intact:
            raise ClusterError(f"{self.format_path(name)} differs from what was just written to it")

    @abstractmethod
    def check_destination(self) -> None:
        """Raises `ClusterError` if something else may delete what is written here."""

    @abstractmethod
    def hold_lock(self) -> contextlib.AbstractContextManager[None]:
        """Exclude other backups and expiries. An archive only adds blobs, and needs no lock."""

    @abstractmethod
    def has_directory(self, name: str) -> bool: ...

    @abstractmethod
    def list_files(self, name: str, *, is_recursive: bool = True) -> dict[str, FileMetadata]: ...

    @abstractmethod
    def read_file(self, name: str) -> bytes:
        """Raises `FileNotFoundError`, or `OSError` with `EIO` if the storage detects damage."""

    @abstractmethod
    def delete_files(self, names: Sequence[str]) -> None: ...

    @abstractmethod
    def delete_empty_directories(self, name: str) -> None: ...

    @abstractmethod
    def _store_file(self, name: str, text: str) -> None: ...

    @abstractmethod
    def _store_blob(self, blob_id: BlobId, content: bytes) -> None: ...


# A string is an `s3://` URL or a local path.
DirectoryAddress = BackupDirectory | Path | str


def open_directory(address: DirectoryAddress) -> BackupDirectory:
    if isinstance(address, BackupDirectory):
        return address
    if isinstance(address, str) and address.startswith("s3://"):
        return BucketDirectory(ObjectStore(address))
    if isinstance(address, str):
        check_local_address(address)
    return LocalDirectory(Path(address))


def check_local_address(address: str) -> None:
    """Raises `ClusterError` unless `address` can only mean a local directory.

    scp, rsync and rclone take a colon before the first slash for the end of a remote's name.
    """
    if not address.strip():
        raise ClusterError(f"the directory is {address!r}; expected a path or s3://BUCKET/PREFIX")
    if address.startswith("~"):
        raise ClusterError(
            f"{address!r} starts with a '~' that no shell has expanded; expected an absolute or "
            "relative path or s3://BUCKET/PREFIX"
        )
    first_segment, _, remainder = address.partition("/")
    # Before a path or after a user, a time of day can be the end of a host's name and its port.
    if not (remainder or "@" in first_segment):
        first_segment = _TIME_OF_DAY.sub("", first_segment)
    if ":" in first_segment or address.startswith(("//", "\\\\")):
        raise ClusterError(
            f"{address!r} is a URL; expected a local path or s3://BUCKET/PREFIX. Mount the "
            "storage, or give the absolute path of a local directory with this name"
        )


def parse_blob_name(name: str) -> BlobId | None:
    path = PurePosixPath(name)
    if len(path.parts) != 4 or not path.parent.name.isdecimal() or path.name.startswith("."):
        return None
    return BlobId(path.parts[1], int(path.parent.name), path.stem)


def _format_blob_name(blob_id: BlobId) -> str:
    return f"blobs/{blob_id.job_id}/{blob_id.version}/{blob_id.digest}"


class LocalDirectory(BackupDirectory):
    def __init__(self, path: Path) -> None:
        super().__init__(str(path))
        self._path, self._store = path, BlobStore(path / "blobs")

    def check_destination(self) -> None:
        # A coordinator deletes from its store whatever the cluster no longer retains.
        parent = (self._path / "blobs").resolve().parent
        if any((parent / name).exists() for name in _COORDINATOR_FILES):
            raise ClusterError(f"{self} is a coordinator's data directory; use another directory")

    @contextlib.contextmanager
    def hold_lock(self) -> Iterator[None]:
        self.check_destination()
        self._path.mkdir(mode=0o700, parents=True, exist_ok=True)
        with lock_file(self._path / _BACKUP_LOCK_FILE):
            # A temporary file is abandoned, unless an archive is writing it.
            archive_lock = lock_file(self._path / _ARCHIVE_LOCK_FILE, should_wait=False)
            with contextlib.suppress(BlockingIOError), archive_lock:
                self._store.delete_temporary_files()
            yield

    def has_directory(self, name: str) -> bool:
        return (self._path / name).is_dir()

    def list_files(self, name: str, *, is_recursive: bool = True) -> dict[str, FileMetadata]:
        def raise_unless_absent(error: OSError) -> None:
            if not isinstance(error, FileNotFoundError):
                raise error

        files = {}
        # `Path.glob` would omit a directory that cannot be read.
        for parent, _, names in os.walk(self._path / name, onerror=raise_unless_absent):
            for path in (Path(parent, item) for item in names):
                with contextlib.suppress(FileNotFoundError):
                    status = path.stat()
                    metadata = FileMetadata(_STAT_BLOCK_SIZE * status.st_blocks, status.st_mtime)
                    files[str(path.relative_to(self._path))] = metadata
            if not is_recursive:
                break
        return files

    def read_file(self, name: str) -> bytes:
        return (self._path / name).read_bytes()

    def delete_files(self, names: Sequence[str]) -> None:
        for name in names:
            (self._path / name).unlink(missing_ok=True)

    def delete_empty_directories(self, name: str) -> None:
        # An archive creates a directory before it moves a blob there.
        with lock_file(self._path / _ARCHIVE_LOCK_FILE):
            for path, _, _ in os.walk(self._path / name, topdown=False):
                if not any(Path(path).iterdir()):
                    Path(path).rmdir()

    def _store_file(self, name: str, text: str) -> None:
        self._path.mkdir(mode=0o700, parents=True, exist_ok=True)
        write_private_file(self._path / name, text)

    def _store_blob(self, blob_id: BlobId, content: bytes) -> None:
        self._path.mkdir(parents=True, exist_ok=True)
        with lock_file(self._path / _ARCHIVE_LOCK_FILE, is_shared=True):
            self._store.write_blob(blob_id, content)


class BucketDirectory(BackupDirectory):
    """A file is replaced only if it is as this instance last read it."""

    def __init__(self, store: ObjectStore) -> None:
        super().__init__(store.url)
        self._store = store
        self._lock: ObjectLock | None = None
        self._etags: dict[str, str | None] = {}

    def check_destination(self) -> None:
        pass

    @contextlib.contextmanager
    def hold_lock(self) -> Iterator[None]:
        self._lock = ObjectLock(self._store, _BACKUP_LOCK_FILE)
        try:
            with self._lock.hold_lease():
                yield
        finally:
            self._lock = None

    def has_directory(self, name: str) -> bool:
        return self._store.has_objects(name)

    def list_files(self, name: str, *, is_recursive: bool = True) -> dict[str, FileMetadata]:
        return self._store.list_objects(name, is_recursive=is_recursive)

    def read_file(self, name: str) -> bytes:
        try:
            stored = self._store.read_object(name)
        except DamagedObjectError as error:
            raise OSError(errno.EIO, str(error)) from error
        if not parse_blob_name(name):
            self._etags[name] = stored.etag if stored else None
        if stored is None:
            raise FileNotFoundError(errno.ENOENT, os.strerror(errno.ENOENT), self.format_path(name))
        return stored.content

    def delete_files(self, names: Sequence[str]) -> None:
        self._renew_lease()
        self._store.delete_objects(names)

    def delete_empty_directories(self, name: str) -> None:
        pass

    def _store_file(self, name: str, text: str) -> None:
        self._renew_lease()
        if not self._store.replace_object(name, text.encode(), self._etags.get(name)):
            raise ClusterError(
                f"{self.format_path(name)} was changed by another command; repeat this one"
            )

    def _store_blob(self, blob_id: BlobId, content: bytes) -> None:
        suffix, encoded = encode_blob(content, blob_id.digest)
        self._store.write_object(_format_blob_name(blob_id) + suffix, bytes(encoded))

    def _renew_lease(self) -> None:
        if self._lock:
            self._lock.renew_lease()
