"""A node's settings for the C allocator and the garbage collector (journal/process-memory.md)."""

import asyncio
import ctypes
import gc
import itertools
import os
import platform
import sys
from collections.abc import Callable

# The parameters of mallopt(3).
_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3
_M_MMAP_MAX = -4
_M_ARENA_MAX = -8
# From this size NumPy asks for huge pages, which make a new mapping cheap.
_MIN_MAPPED_SIZE = 4 * 2**20
# About what the derivation of a 32 MB model frees.
_MAX_RETAINED_SIZE = 2**30
# Freed blocks of each small size that a thread keeps. The default is 7.
_CACHE_TUNABLE, _CACHED_BLOCK_COUNT = "glibc.malloc.tcache_count", 300
# The largest request of each size that this cache has, on a 64-bit machine.
_CACHED_SIZES = range(24, 1033, 16)
# The heap asks for transparent huge pages. A glibc before 2.35 ignores it.
_HUGE_PAGE_SETTING = "glibc.malloc.hugetlb=1"
# The entry of getauxval(3) that is set if the executable has capabilities or is setuid.
_AT_SECURE = 23
# More objects than the requests of 1,500 devices hold.
_COLLECTION_THRESHOLD = 100_000
_COLLECTION_INTERVAL_SECONDS = 5.0
_COLLECTED_GENERATIONS = (0,) * 11 + (2,)


def create_allocator_environment(python_allocator: str = "malloc") -> dict[str, str]:
    """Return the variables to add for a process whose allocator keeps small blocks.

    Each TLS connection frees hundreds of them. glibc would merge them into blocks of many sizes,
    and search those lists in every large allocation (journal/server-cpu.md). By default Python's
    objects share that heap and its huge pages (journal/member-cost.md). These settings are read
    only at start-up.
    """
    tunables = os.environ.get("GLIBC_TUNABLES", "")
    if _CACHE_TUNABLE in tunables or platform.libc_ver()[0] != "glibc":
        return {}
    settings = f"{_HUGE_PAGE_SETTING}:{_CACHE_TUNABLE}={_CACHED_BLOCK_COUNT}:{tunables}"
    allocator = os.environ.get("PYTHONMALLOC", python_allocator)
    return {"GLIBC_TUNABLES": settings.rstrip(":"), "PYTHONMALLOC": allocator}


def restart_with_tuned_allocator(python_allocator: str = "malloc") -> None:
    """Replace this process with one that has `create_allocator_environment`."""
    variables = create_allocator_environment(python_allocator)
    # glibc removes the variable from a secure process, which would then restart forever.
    if variables and not ctypes.CDLL(None).getauxval(ctypes.c_ulong(_AT_SECURE)):
        os.execve(sys.executable, [sys.executable, *sys.orig_argv[1:]], os.environ | variables)


def fill_block_cache() -> None:
    """Fill this thread's cache with adjacent blocks (journal/process-memory.md).

    It would otherwise fill over thousands of rounds, with blocks from all over the heap, each of
    which keeps its free neighbors from merging. It stays full only if Python's objects bypass it.
    """
    if platform.libc_ver()[0] == "glibc":
        library = ctypes.CDLL(None)
        library.malloc.restype, library.free.argtypes = ctypes.c_void_p, [ctypes.c_void_p]
        for address in list(map(library.malloc, list(_CACHED_SIZES) * _CACHED_BLOCK_COUNT)):
            library.free(address)


def configure_allocator() -> None:
    """Return each large block to the kernel when it is freed.

    By default glibc raises both thresholds once it frees a model or a checkpoint. Later ones then
    come from the heap of each thread, which keeps their pages.
    """
    if platform.libc_ver()[0] == "glibc":
        library = ctypes.CDLL(None)
        library.mallopt(_M_MMAP_THRESHOLD, _MIN_MAPPED_SIZE)
        library.mallopt(_M_TRIM_THRESHOLD, 2 * _MIN_MAPPED_SIZE)


def retain_freed_memory() -> None:
    """Reuse large blocks, from one heap. Their page faults were a third of a derivation's time."""
    if platform.libc_ver()[0] == "glibc":
        library = ctypes.CDLL(None)
        library.mallopt(_M_ARENA_MAX, 1)
        library.mallopt(_M_MMAP_MAX, 0)
        library.mallopt(_M_TRIM_THRESHOLD, _MAX_RETAINED_SIZE)


async def release_idle_memory(is_idle: Callable[[], bool]) -> None:
    """Return what `retain_freed_memory` keeps to the kernel."""
    is_glibc = platform.libc_ver()[0] == "glibc"
    while is_glibc:
        await asyncio.sleep(_COLLECTION_INTERVAL_SECONDS)
        if is_idle():
            await asyncio.to_thread(ctypes.CDLL(None).malloc_trim, 0)


async def collect_garbage(interval_seconds: float | None = None) -> None:
    """Collect by time instead of by allocations, which scans each open request several times."""
    gc.set_threshold(_COLLECTION_THRESHOLD)
    for generation in itertools.cycle(_COLLECTED_GENERATIONS):
        await asyncio.sleep(interval_seconds or _COLLECTION_INTERVAL_SECONDS)
        gc.collect(generation)
