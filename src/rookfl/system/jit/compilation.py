"""Compiles a node's Numba kernels, and makes their cache durable."""

import contextlib
import os
from collections.abc import Callable
from pathlib import Path

from rookfl.system.jit import lazy_numba


def compile_durably(*compile_functions: Callable[[], None]) -> None:
    """Without the fsync, a node would compile for half a minute after a power loss."""
    for compile_function in compile_functions:
        compile_function()
    for directory in lazy_numba.get_cache_directories():
        for path in Path(directory).glob("*.nb[ic]"):
            # The cache only saves time, so a failing disk must not stop the node here.
            with contextlib.suppress(OSError), path.open("rb") as file:
                os.fsync(file)
