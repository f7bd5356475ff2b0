import asyncio
import gc
import os
import platform
import subprocess
import sys
import weakref

import pytest

from rookfl.system.process import memory
from testkit.http_server import start_server
from testkit.waiting import wait_until

MEASURE_RETAINED_SIZE = """
import psutil
from rookfl.system.process.memory import configure_allocator

configure_allocator()
model_size = 8 * 2**20
initial_size = psutil.Process().memory_info().rss
checkpoint = b"c" * (2 * model_size)
del checkpoint
# A small block after each model keeps the heap from shrinking.
blocks = [b"m" * size for _ in range(10) for size in (model_size, 200_000)]
del blocks[::2]
print(psutil.Process().memory_info().rss - initial_size)
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="mallopt is specific to glibc")
def test_freed_models_are_returned_to_the_kernel():
    assert int(subprocess.check_output([sys.executable, "-c", MEASURE_RETAINED_SIZE])) < 8 * 2**20


@pytest.mark.usefixtures("disable_garbage_collection")
@pytest.mark.parametrize("use_tls", [False, True])
async def test_disconnection_frees_the_request_without_a_garbage_collection(use_tls):
    references = []

    async def handle_request(request):
        references.append(weakref.ref(request.connection.stream))
        # As in an upload, this frame refers to the task.
        async with asyncio.timeout(None) as _interruption:
            await asyncio.Future()

    async with start_server(handle_request, use_tls) as server:
        _, writer = await server.connect()
        writer.write(b"GET / HTTP/1.1\r\n\r\n")
        await wait_until(lambda: references, 30)
        writer.transport.abort()
        await wait_until(lambda: references[0]() is None, 30)


@pytest.mark.usefixtures("disable_garbage_collection")
async def test_old_cycle_is_collected_without_allocations(monkeypatch):
    monkeypatch.setattr(memory, "_COLLECTION_INTERVAL_SECONDS", 0.001)
    cycle = asyncio.Event()
    cycle.own_reference, reference = cycle, weakref.ref(cycle)
    gc.collect()
    del cycle
    task = asyncio.create_task(memory.collect_garbage())
    await wait_until(lambda: reference() is None, 30)
    task.cancel()


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="the setting is glibc's")
@pytest.mark.parametrize(
    ("tunables", "expected_starts"),
    [
        ("", ["", "glibc.malloc.hugetlb=1:glibc.malloc.tcache_count=300"]),
        (
            "glibc.malloc.arena_max=2",
            [
                "glibc.malloc.arena_max=2",
                "glibc.malloc.hugetlb=1:glibc.malloc.tcache_count=300:glibc.malloc.arena_max=2",
            ],
        ),
        ("glibc.malloc.tcache_count=7", ["glibc.malloc.tcache_count=7"]),
    ],
)
def test_process_restarts_once_and_keeps_the_operators_tunables(tunables, expected_starts):
    script = (
        "import os; from rookfl.system.process import memory;"
        "print(os.environ['GLIBC_TUNABLES'], flush=True);"
        "memory.restart_with_tuned_allocator()"
    )
    environment = os.environ | {"GLIBC_TUNABLES": tunables}
    output = subprocess.check_output([sys.executable, "-c", script], env=environment, text=True)
    assert output.splitlines() == expected_starts


MEASURE_FRAGMENTATION = """
import ctypes, sys, psutil
from rookfl.system.process import memory

memory.restart_with_tuned_allocator("pymalloc")
memory.configure_allocator()
library = ctypes.CDLL(None)
library.malloc.restype = library.realloc.restype = ctypes.c_void_p
process = psutil.Process()
process.memory_info()
if sys.argv[1] == "True":
    memory.fill_block_cache()
initial_size = process.memory_info().vms
for index in range(60):
    size = 2**20 + 16 * index
    model = ctypes.c_void_p(library.malloc(size))
    # A reply's buffer shrinks in place, so the cache gets a block that it has not handed out.
    buffer = ctypes.c_void_p(library.malloc(size))
    library.free(ctypes.c_void_p(library.realloc(buffer, 24 + 16 * index)))
    library.free(model)
print(process.memory_info().vms - initial_size)
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="the cache is glibc's")
@pytest.mark.parametrize("is_filled", [False, True])
def test_filled_block_cache_keeps_no_freed_buffer_from_merging(is_filled):
    environment = os.environ | {"GLIBC_TUNABLES": ""}
    command = [sys.executable, "-c", MEASURE_FRAGMENTATION, str(is_filled)]
    growth_size = int(subprocess.check_output(command, env=environment))
    assert (growth_size < 30 * 2**20) == is_filled
