import platform
import subprocess
import sys

import pytest

MEASURE_RETAINED_SIZE = """
import psutil
from rookfl.server.memory import configure_allocator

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
