"""Copies of large response bodies in memory files, which the kernel sends without a copy."""

import asyncio
import contextlib
import ctypes
import mmap
import os
import weakref
from collections import deque
from concurrent.futures import ThreadPoolExecutor

_HUGE_PAGE_SIZE = 2 * 2**20
# Collapsing copies the pages, on the event loop.
_MAX_COLLAPSED_SIZE = 32 * 2**20
_MAP_FIXED = 0x10
_MADV_COLLAPSE = 25
_MFD_CLOEXEC = 1
_LIBC = ctypes.CDLL(None, use_errno=True)


class MemoryFile:
    def __init__(self, content: bytes) -> None:
        # A Python built against an old glibc, such as conda-forge's, has no `os.memfd_create`.
        self.descriptor: int = _LIBC.memfd_create(b"response", _MFD_CLOEXEC)
        if self.descriptor < 0:
            raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()))
        weakref.finalize(self, os.close, self.descriptor)
        with os.fdopen(self.descriptor, "wb", closefd=False) as file:
            file.write(content)
        # It needs Linux 6.1 and free huge pages.
        with contextlib.suppress(OSError):
            self._collapse_pages(min(len(content), _MAX_COLLAPSED_SIZE))

    def _collapse_pages(self, size: int) -> None:
        """Move the first `size` bytes to huge pages, since `sendfile` looks up each page."""
        with mmap.mmap(-1, size + _HUGE_PAGE_SIZE, mmap.MAP_PRIVATE) as reservation:
            # The mapping must be aligned, and the mmap module cannot choose an address.
            address = ctypes.addressof(ctypes.c_char.from_buffer(reservation))
            offset = -address % _HUGE_PAGE_SIZE
            span = ctypes.c_void_p(address + offset), ctypes.c_size_t(size)
            flags = mmap.PROT_READ, mmap.MAP_SHARED | _MAP_FIXED
            _LIBC.mmap(*span, *flags, self.descriptor, ctypes.c_long(0))
            reservation.madvise(_MADV_COLLAPSE, offset, size)


# Concurrent downloads of one content share a file, however many contents are requested.
_files: weakref.WeakValueDictionary[bytes, MemoryFile] = weakref.WeakValueDictionary()
# Keeps a model and its quantized copy between two downloads.
_recent_files: deque[MemoryFile] = deque(maxlen=2)


def get_memory_file(content: bytes) -> MemoryFile:
    """The descriptor stays open while the result is referenced. `bytes` caches its hash."""
    if (file := _files.get(content)) is None:
        file = _files[content] = MemoryFile(content)
        _recent_files.append(file)
    return file


# With one thread, concurrent first downloads of a content create one file.
_EXECUTOR = ThreadPoolExecutor(1, "memory-files")


async def load_memory_file(content: bytes) -> MemoryFile:
    """Like `get_memory_file`. A copy of a large `content` would delay the node's heartbeats."""
    if len(content) <= _MAX_COLLAPSED_SIZE:
        return get_memory_file(content)
    return await asyncio.get_running_loop().run_in_executor(_EXECUTOR, get_memory_file, content)
