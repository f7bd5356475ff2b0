"""Parallel regeneration of full-size bodies, which holds the GIL for most of its time."""

import os

from tests.robustness.history import Run

# With smaller bodies, a version takes less time than starting the processes.
_MIN_PARALLEL_PARAMETER_COUNT = 2**19


def get_worker_count(run: Run) -> int:
    is_large = run.parameter_count >= _MIN_PARALLEL_PARAMETER_COUNT
    return len(os.sched_getaffinity(0)) if is_large else 1
