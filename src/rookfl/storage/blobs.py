"""Durable blobs, at `<directory>/<job>/<version>/<digest>`. All methods block."""

import contextlib
import gzip
import logging
import math
import os
import re
import secrets
import shutil
import zlib
from collections.abc import Callable, Collection
from pathlib import Path

import msgspec

from rookfl.core.records.identifiers import BlobId
from rookfl.system.disk_identity import read_disk_identity
from rookfl.system.disk_space import DiskSpace
from rookfl.system.durable_files import replace_file, sync_directory
from rookfl.tensors import MAX_MODEL_BYTES, Buffer, compute_digest

logger = logging.getLogger(__name__)

# For many narrow matrices, the default optimizer's state is up to 11 times this size.
MAX_BLOB_SIZE = 12 * MAX_MODEL_BYTES
# The `version` of the blobs that hold pages of version records.
PAGES_VERSION = -1
COMPRESSED_SUFFIX = ".gz"

_DIGEST_PATTERN = re.compile("[0-9a-f]{64}")
_IDENTITY_FILE = ".identity"
_PROGRESS_FILE = "progress"
_STAGED_PROGRESS_FILE = "progress.next"
_STAT_BLOCK_SIZE = 512
# Of a safetensors file: the field that has the header's size, and the largest header to parse.
_HEADER_FIELD_SIZE = 8
_MAX_HEADER_SIZE = 2**24


class _TensorEntry(msgspec.Struct, frozen=True):
    data_offsets: tuple[int, int] = (0, 0)


class BlobStore:
    """A job that reuses a deleted job's ID has the directory `<job>.<generation>`."""

    def __init__(self, directory: Path, disk_space: DiskSpace | None = None) -> None:
        self._directory = directory
        self._disk_space = disk_space
        self._temporary_directory = directory / ".temporary"
        self._generations: dict[str, set[int]] = {}
        for path in directory.glob("[!.]*"):
            job_id, _, generation = path.name.partition(".")
            if not generation or generation.isdecimal():
                self._generations.setdefault(job_id, set()).add(int(generation or 0))

    def delete_temporary_files(self) -> None:
        """Clean up after a crash. No other process may be writing."""
        for path in self._temporary_directory.glob("*"):
            path.unlink()

    def write_blob(self, blob_id: BlobId, content: Buffer) -> None:
        """Return once `content` survives a power loss. The digest is of the uncompressed bytes."""
        suffix, content = encode_blob(content, blob_id.digest)
        path = self._get_path(blob_id, blob_id.generation).with_suffix(suffix)
        other_path = path.with_suffix("" if suffix else COMPRESSED_SUFFIX)
        space = self._disk_space
        with space.reserve_capacity(len(content)) if space else contextlib.nullcontext():
            self._generations.setdefault(blob_id.job_id, set()).add(blob_id.generation)
            self._write_file(path, content)
        # Each directory from the job's up to the store's parent may have a new entry.
        for directory in path.parents[1:4]:
            sync_directory(directory)
        with contextlib.suppress(OSError):
            if other_path.exists() and _read_file(other_path, blob_id.digest) is None:
                other_path.unlink()

    def renew_blob(self, blob_id: BlobId) -> bool:
        """Set the blob's modification time, and return whether it exists."""
        path = self._get_path(blob_id, blob_id.generation)
        for candidate in (path, path.with_suffix(COMPRESSED_SUFFIX)):
            with contextlib.suppress(OSError):
                os.utime(candidate)
                return True
        return False

    def read_blob(self, blob_id: BlobId) -> bytes | None:
        """Return None if the blob is missing, unreadable or corrupt."""
        with contextlib.suppress(OSError):
            return self.find_blob(blob_id)
        return None

    def find_blob(self, blob_id: BlobId) -> bytes | None:
        """Return None if it is missing or corrupt. Raises `OSError` if a read error hides which."""
        read_error = None
        for generation in {blob_id.generation, *self._generations.get(blob_id.job_id, ())}:
            path = self._get_path(blob_id, generation)
            for candidate in (path, path.with_suffix(COMPRESSED_SUFFIX)):
                try:
                    if (content := _read_file(candidate, blob_id.digest)) is not None:
                        return content
                except OSError as error:
                    read_error = error
        if read_error:
            raise read_error
        return None

    def has_complete_blob(self, blob_id: BlobId) -> bool:
        """A safetensors file need only have the size in its header. Any other blob is hashed."""
        path = self._get_path(blob_id, blob_id.generation)
        with contextlib.suppress(OSError):
            return _has_declared_size(path) or any(
                _read_file(candidate, blob_id.digest) is not None
                for candidate in (path, path.with_suffix(COMPRESSED_SUFFIX))
            )
        return False

    def list_blob_ids(
        self, job_id: str, first_version: int, stop_version: int | None
    ) -> list[BlobId]:
        """Return those of the job's last generation. Raises `OSError` for a read error."""
        generation = self.get_last_generation(job_id)
        stop = math.inf if stop_version is None else stop_version
        return [
            BlobId(job_id, int(directory.name), path.stem, generation)
            for directory in _list_directory(self._get_job_directory(job_id, generation))
            if directory.name.isdecimal() and first_version <= int(directory.name) < stop
            for path in _list_directory(directory)
            if _DIGEST_PATTERN.fullmatch(path.stem)
        ]

    def list_blobs(self, job_id: str, version: int, generation: int = 0) -> dict[str, int]:
        """Return the disk bytes of each blob by digest, and under "" those of their directory."""
        directory = self._get_path(BlobId(job_id, version, ""), generation)
        sizes = {}
        for path in [directory, *directory.glob("*")]:
            with contextlib.suppress(OSError):
                digest = "" if path == directory else path.stem
                sizes[digest] = _STAT_BLOCK_SIZE * path.stat().st_blocks
        return sizes

    def retain_blobs(
        self, job_id: str, version: int, digests: Collection[str], generation: int = 0
    ) -> set[str]:
        """Delete the blobs of a published version other than `digests`; return those present."""
        directory = self._get_path(BlobId(job_id, version, ""), generation)
        present = set()
        for path in directory.glob("*"):
            if path.stem in digests:
                present.add(path.stem)
            else:
                path.unlink(missing_ok=True)
        if not digests:
            shutil.rmtree(directory, ignore_errors=True)
        return present

    def delete_old_blobs(
        self, job_id: str, version: int, digests: Collection[str], generation: int, unix_time: float
    ) -> None:
        """Delete the blobs other than `digests` that were last written before `unix_time`."""
        for path in self._get_path(BlobId(job_id, version, ""), generation).glob("*"):
            with contextlib.suppress(FileNotFoundError):
                if path.stem not in digests and path.stat().st_mtime < unix_time:
                    path.unlink()

    def delete_blob(self, blob_id: BlobId) -> None:
        path = self._get_path(blob_id, blob_id.generation)
        for candidate in (path, path.with_suffix(COMPRESSED_SUFFIX)):
            candidate.unlink(missing_ok=True)

    def delete_versions(
        self, job_id: str, generation: int, predicate: Callable[[int], bool]
    ) -> None:
        for path in self._get_job_directory(job_id, generation).glob("[0-9]*"):
            if path.name.isdecimal() and predicate(int(path.name)):
                shutil.rmtree(path, ignore_errors=True)

    def list_job_ids(self) -> list[str]:
        return [path.name.partition(".")[0] for path in self._directory.glob("[!.]*")]

    def has_generation(self, job_id: str, generation: int) -> bool:
        return self._get_job_directory(job_id, generation).exists()

    def delete_generations(self, job_id: str, before_generation: int) -> None:
        for generation in tuple(self._generations.get(job_id, ())):
            if generation < before_generation:
                with contextlib.suppress(FileNotFoundError):
                    shutil.rmtree(self._get_job_directory(job_id, generation))

    def read_identity(self) -> str:
        """Return a value that changes if the store is emptied or replaced, and at a reboot."""
        self._directory.mkdir(parents=True, exist_ok=True)
        return read_disk_identity(self._directory / _IDENTITY_FILE)

    def discard_identity(self) -> None:
        (self._directory / _IDENTITY_FILE).unlink(missing_ok=True)

    def read_progress(self, job_id: str, generation: int) -> bytes:
        """Return the content of the last `commit_progress`, or no bytes."""
        try:
            return (self._get_job_directory(job_id, generation) / _PROGRESS_FILE).read_bytes()
        except OSError:
            return b""

    def get_last_generation(self, job_id: str) -> int:
        return max(self._generations.get(job_id, ()), default=0)

    def stage_progress(self, job_id: str, generation: int, content: bytes) -> None:
        """The file is in the job's directory, so it is lost together with the blobs."""
        self._generations.setdefault(job_id, set()).add(generation)
        directory = self._get_job_directory(job_id, generation)
        self._write_file(directory / _STAGED_PROGRESS_FILE, content)

    def commit_progress(self, job_id: str, generation: int) -> None:
        """Raises `FileNotFoundError` if the job's directory was lost since `stage_progress`."""
        directory = self._get_job_directory(job_id, generation)
        (directory / _STAGED_PROGRESS_FILE).replace(directory / _PROGRESS_FILE)

    def _write_file(self, path: Path, content: Buffer) -> None:
        for directory in (self._temporary_directory, path.parent):
            directory.mkdir(parents=True, exist_ok=True)
        replace_file(path, content, self._temporary_directory / secrets.token_hex(16))

    def _get_job_directory(self, job_id: str, generation: int) -> Path:
        return self._directory / (f"{job_id}.{generation}" if generation else job_id)

    def _get_path(self, blob_id: BlobId, generation: int) -> Path:
        name = "pages" if blob_id.version == PAGES_VERSION else str(blob_id.version)
        return self._get_job_directory(blob_id.job_id, generation) / name / blob_id.digest


def encode_blob(content: Buffer, digest: str) -> tuple[str, Buffer]:
    """Return the suffix of the blob's file name, and the file's bytes."""
    if compute_digest(content) != digest:
        raise OSError(f"the content does not have digest {digest}")
    if _is_json(content):
        return COMPRESSED_SUFFIX, gzip.compress(content, compresslevel=6, mtime=0)
    return "", content


def decode_blob(content: bytes, path: str, digest: str) -> bytes | None:
    """Return the blob in the file at `path`, which has `content`, or None if it is corrupt."""
    try:
        if path.endswith(COMPRESSED_SUFFIX):
            content = gzip.decompress(content)
    except (OSError, EOFError, zlib.error) as error:
        logger.error("blob %s is unreadable or corrupt: %s", path, error)
        return None
    if compute_digest(content) != digest:
        logger.error("blob %s is corrupt", path)
        return None
    return content


def _is_json(content: Buffer) -> bool:
    """Safetensors, which starts with a 64-bit length, compresses poorly."""
    head = bytes(content[:8])
    return head.startswith((b"{", b"[")) and 0 not in head


def _list_directory(directory: Path) -> list[Path]:
    try:
        return list(directory.iterdir())
    except (FileNotFoundError, NotADirectoryError):
        return []


def _has_declared_size(path: Path) -> bool:
    """Return whether `path` is a safetensors file that ends with its last tensor."""
    with (
        contextlib.suppress(FileNotFoundError, ValueError, RecursionError),
        path.open("rb") as file,
    ):
        header_size = int.from_bytes(file.read(_HEADER_FIELD_SIZE), "little")
        if header_size <= _MAX_HEADER_SIZE:
            entries = msgspec.json.decode(file.read(header_size), type=dict[str, _TensorEntry])
            data_size = max((entry.data_offsets[1] for entry in entries.values()), default=0)
            return os.fstat(file.fileno()).st_size == _HEADER_FIELD_SIZE + header_size + data_size
    return False


def _read_file(path: Path, digest: str) -> bytes | None:
    try:
        return decode_blob(path.read_bytes(), str(path), digest)
    except (FileNotFoundError, NotADirectoryError, IsADirectoryError):
        return None
    except OSError as error:
        logger.error("blob %s is unreadable or corrupt: %s", path, error)
        raise
