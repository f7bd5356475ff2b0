"""A node's settings for the C allocator (journal/process-memory.md)."""

import ctypes
import platform

# The parameters of mallopt(3).
_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
# From this size NumPy asks for huge pages, which make a new mapping cheap.
_MIN_MAPPED_SIZE = 4 * 2**20


def configure_allocator() -> None:
    """Return each large block to the kernel when it is freed.

    By default glibc raises both thresholds once it frees a model or a checkpoint. Later ones then
    come from the heap of each thread, which keeps their pages.
    """
    if platform.libc_ver()[0] == "glibc":
        library = ctypes.CDLL(None)
        library.mallopt(_M_MMAP_THRESHOLD, _MIN_MAPPED_SIZE)
        library.mallopt(_M_TRIM_THRESHOLD, 2 * _MIN_MAPPED_SIZE)
