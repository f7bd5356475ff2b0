"""The free space of a node's disk, and the reserve that blobs leave to etcd."""

import contextlib
import errno
import math
import shutil
import threading
import time
from collections.abc import Iterator
from pathlib import Path

_RESERVE_FRACTION = 0.1
# etcd allocates its log in segments of 64 MB, and a defragmentation copies its database.
_MIN_DEFAULT_RESERVE_BYTES = 128 * 2**20
_MAX_DEFAULT_RESERVE_BYTES = 2**30
# The job whose blob was refused may have been deleted since.
_REFUSAL_SECONDS = 300.0


class DiskSpace:
    def __init__(self, directory: Path, reserve_bytes: int | None) -> None:
        self._directory = directory
        if reserve_bytes is None:
            share = int(_RESERVE_FRACTION * self.measure_total_bytes())
            reserve_bytes = min(max(share, _MIN_DEFAULT_RESERVE_BYTES), _MAX_DEFAULT_RESERVE_BYTES)
        self.reserve_bytes = reserve_bytes
        self._refused_size, self._refused_at = 0, -math.inf
        self._pending_bytes = 0
        self._write_ended = threading.Condition()

    @property
    def required_bytes(self) -> int:
        """The size of a recently refused write. The node is short of disk until that fits."""
        return self._refused_size if time.monotonic() < self._refused_at + _REFUSAL_SECONDS else 0

    def measure_total_bytes(self) -> int:
        return shutil.disk_usage(self._directory).total

    def measure_available_bytes(self) -> int:
        """Return the free space above the reserve. It can be negative."""
        return shutil.disk_usage(self._directory).free - self.reserve_bytes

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
                f"{size} more bytes would leave less than min_free_disk_bytes "
                f"({self.reserve_bytes}) free in {self._directory}",
            )
