"""The free space of a node's disk, and the reserve that blobs leave to etcd."""

import contextlib
import errno
import logging
import math
import shutil
import tempfile
import threading
import time
from collections.abc import Iterator
from pathlib import Path

logger = logging.getLogger(__name__)

_RESERVE_FRACTION = 0.1
# etcd allocates its log in segments of 64 MB, and a defragmentation copies its database.
_MIN_DEFAULT_RESERVE_BYTES = 128 * 2**20
_MAX_DEFAULT_RESERVE_BYTES = 2**30
# The job whose blob was refused may have been deleted since.
_REFUSAL_SECONDS = 300.0
# These errors are not the disk's.
_PROCESS_ERRNOS = errno.EMFILE, errno.ENFILE, errno.ENOMEM


class DiskSpace:
    def __init__(self, directory: Path, reserve_bytes: int | None) -> None:
        self._directory = directory
        if reserve_bytes is None:
            share = int(_RESERVE_FRACTION * self.measure_total_bytes())
            reserve_bytes = min(max(share, _MIN_DEFAULT_RESERVE_BYTES), _MAX_DEFAULT_RESERVE_BYTES)
        self.reserve_bytes = reserve_bytes
        self._refused_size, self._refused_at = 0, -math.inf
        # Why the directory took no new file at the last measurement.
        self.write_error: str | None = None
        self._pending_bytes = 0
        self._write_ended = threading.Condition()

    @property
    def required_bytes(self) -> int:
        """The size of a recently refused write. The node is short of disk until that fits."""
        return self._refused_size if time.monotonic() < self._refused_at + _REFUSAL_SECONDS else 0

    def measure_total_bytes(self) -> int:
        return shutil.disk_usage(self._directory).total

    def measure_available_bytes(self) -> int:
        """Return the free space above the reserve. It is negative if the disk takes no writes."""
        previous_error, self.write_error = self.write_error, self._find_write_error()
        if self.write_error:
            if not previous_error:
                logger.error("%s", self.write_error)
            return -max(1, self.reserve_bytes)
        return shutil.disk_usage(self._directory).free - self.reserve_bytes

    def _find_write_error(self) -> str | None:
        """A file system still reports free bytes if it is read-only, or out of inodes or quota."""
        try:
            tempfile.TemporaryFile(dir=self._directory).close()
        except FileNotFoundError:
            # Writers create their directories.
            return None
        except OSError as error:
            if error.errno not in _PROCESS_ERRNOS:
                return f"cannot write to {self._directory}: {error.strerror}"
        return None

    @contextlib.contextmanager
    def reserve_capacity(self, size: int) -> Iterator[None]:
        """Like `check_capacity`, but concurrent writes within this context share the space."""
        with self._write_ended:
            # It is unknown how much of a pending write is on the disk, so only its end can tell.
            self._write_ended.wait_for(
                lambda: (
                    not self._pending_bytes
                    or self._pending_bytes + size <= self.measure_available_bytes()
                )
            )
            self.check_capacity(size)
            self._pending_bytes += size
        try:
            yield
        finally:
            with self._write_ended:
                self._pending_bytes -= size
                self._write_ended.notify_all()

    def check_capacity(self, size: int) -> None:
        """Raise `OSError` if `size` more bytes would use the reserve."""
        if size > self.measure_available_bytes():
            self._refused_size, self._refused_at = size, time.monotonic()
            raise OSError(
                errno.ENOSPC,
                self.write_error
                or f"{size} more bytes would leave less than min_free_disk_bytes "
                f"({self.reserve_bytes}) free in {self._directory}",
            )
