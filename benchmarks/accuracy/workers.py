"""One single-threaded worker process per core."""

import multiprocessing
import os
from concurrent.futures import ProcessPoolExecutor


def create_worker_pool() -> ProcessPoolExecutor:
    # `threadpool_limits` as the initializer would run before a worker has loaded NumPy.
    os.environ["OPENBLAS_NUM_THREADS"] = "1"
    return ProcessPoolExecutor(len(os.sched_getaffinity(0)), multiprocessing.get_context("spawn"))
