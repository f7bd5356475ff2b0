import json
import platform
import subprocess
import sys

import pytest

MEASURE_RETAINED_SIZES = """
import asyncio, ctypes, psutil
from rookfl.system.process import heap_reserve, memory

async def measure_sizes():
    memory.configure_allocator()
    memory.retain_freed_memory()
    heap_reserve._RESERVE_SIZE, heap_reserve._CHECK_INTERVAL_SECONDS = 64 * 2**20, 0
    task, sizes = asyncio.create_task(heap_reserve.keep_heap_reserve()), []
    initial_size = psutil.Process().memory_info().rss
    for _ in range(2):
        await asyncio.sleep(0.01)
        blocks = [b"m" * 8 * 2**20 for _ in range(25)]
        del blocks
        sizes.append(psutil.Process().memory_info().rss - initial_size >> 20)
        ctypes.CDLL(None).malloc_trim(0)
        sizes.append(psutil.Process().memory_info().rss - initial_size >> 20)
    print(sizes)

asyncio.run(measure_sizes())
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="mallopt is specific to glibc")
def test_freed_blocks_are_kept_only_up_to_the_reserve_also_after_a_trim():
    megabytes = json.loads(subprocess.check_output([sys.executable, "-c", MEASURE_RETAINED_SIZES]))
    assert all(48 <= size <= 72 for size in megabytes[::2])
    assert all(size < 8 for size in megabytes[1::2])
