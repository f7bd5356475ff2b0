"""One single-threaded worker process per core."""

import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor


def create_worker_pool(process_count: int | None = None) -> ProcessPoolExecutor:
    # `threadpool_limits` as the initializer would run before a worker has loaded NumPy.
    os.environ["OPENBLAS_NUM_THREADS"] = os.environ["OMP_NUM_THREADS"] = "1"
    # glibc would return each large temporary array to the kernel, and page it in again.
    os.environ["MALLOC_TRIM_THRESHOLD_"] = str(2**28)
    os.environ["MALLOC_MMAP_THRESHOLD_"] = str(2**25)
    return ProcessPoolExecutor(
        process_count or len(os.sched_getaffinity(0)), multiprocessing.get_context("spawn")
    )
