"""Runs a node with a wall clock offset that another process can change at any time.

Usage: python skewed_clock.py OFFSET_FILE python -m rookfl ARGUMENT...
OFFSET_FILE holds one int64, in nanoseconds. The offset does not apply to etcd.
"""

import mmap
import runpy
import sys
import time
from pathlib import Path


def install_clock_offset(offset_path: Path) -> None:
    with offset_path.open("rb") as file:
        offset = memoryview(mmap.mmap(file.fileno(), 8, prot=mmap.PROT_READ)).cast("q")
    get_real_time_ns = time.time_ns
    time.time_ns = lambda: get_real_time_ns() + offset[0]
    time.time = lambda: (get_real_time_ns() + offset[0]) / 1e9


if __name__ == "__main__":
    install_clock_offset(Path(sys.argv[1]))
    del sys.argv[: sys.argv.index("rookfl")]
    runpy.run_module("rookfl", run_name="__main__")
