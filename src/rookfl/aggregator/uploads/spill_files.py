"""Sparse, unlinked files that several bodies share, so that a body needs no descriptor.

One thread uses an allocator and its extents.
"""

import contextlib
import mmap
import os
import sys
import tempfile
from pathlib import Path

# This bounds a file's size, and the space that it retains if the file system cannot punch holes.
_EXTENTS_PER_FILE = 64


class _SharedFile:
    def __init__(self, directory: Path) -> None:
        self.file = tempfile.TemporaryFile(dir=directory, buffering=0)  # noqa: SIM115
        self.end_offset = 0
        self.allocated_count = 0
        self.released_count = 0


class Extent:
    def __init__(self, shared: _SharedFile, capacity: int) -> None:
        self._shared = shared
        self._descriptor = shared.file.fileno()
        self._offset = shared.end_offset
        self._size = 0
        shared.end_offset += capacity + -capacity % mmap.ALLOCATIONGRANULARITY
        shared.allocated_count += 1

    def append_content(self, content: bytes) -> None:
        """The caller stays within the capacity."""
        while content:
            size = os.pwrite(self._descriptor, content, self._offset + self._size)
            self._size += size
            content = content[size:]

    def read_into(self, target: memoryview, offset: int) -> int:
        """Return the number of bytes read, which is 0 at the end of the appended content."""
        return os.preadv(self._descriptor, [target[: self._size - offset]], self._offset + offset)

    def release(self) -> None:
        shared = self._shared
        shared.released_count += 1
        if shared.released_count == shared.allocated_count:
            shared.file.close()
        elif self._size and sys.platform == "linux":
            with (
                contextlib.suppress(OSError),
                mmap.mmap(self._descriptor, self._size, offset=self._offset) as mapping,
            ):
                mapping.madvise(mmap.MADV_REMOVE)


class ExtentAllocator:
    def __init__(self) -> None:
        self._shared: _SharedFile | None = None

    def allocate_extent(self, directory: Path, capacity: int) -> Extent:
        shared = self._shared
        if shared is None or shared.file.closed or shared.allocated_count == _EXTENTS_PER_FILE:
            shared = self._shared = _SharedFile(directory)
        return Extent(shared, capacity)
