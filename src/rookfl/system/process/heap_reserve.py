"""A bound on the freed memory that `retain_freed_memory` keeps (journal/worker-process.md)."""

import asyncio
import ctypes
import platform

_M_MMAP_MAX, _DEFAULT_MAX_MAPPING_COUNT = -4, 65_536
# What a coordinator needs for one job of 8 MB.
_RESERVE_SIZE = 384 * 2**20
_CHECK_INTERVAL_SECONDS = 5.0


async def keep_heap_reserve() -> None:
    """Extend the heap by `_RESERVE_SIZE` in advance, and again after each `malloc_trim`.

    A large block that fits into the heap reuses its pages. Any other gets a mapping, which costs a
    millisecond per megabyte and returns to the kernel with the block.
    """
    if platform.libc_ver()[0] != "glibc":
        return
    library = ctypes.CDLL(None)
    library.sbrk.restype = library.malloc.restype = ctypes.c_void_p
    end_address = library.sbrk(ctypes.c_ssize_t(0)) + _RESERVE_SIZE
    while True:
        if (size := end_address - library.sbrk(ctypes.c_ssize_t(0))) > 0:
            library.mallopt(_M_MMAP_MAX, 0)
            library.free(ctypes.c_void_p(library.malloc(ctypes.c_size_t(size))))
        library.mallopt(_M_MMAP_MAX, _DEFAULT_MAX_MAPPING_COUNT)
        await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
