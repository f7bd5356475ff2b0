"""One job's step occupies neither the shared threads nor another job's memory."""

import threading
import weakref

import numpy as np

from rookfl.core.optimizers import threads


def test_small_tensors_share_one_thread():
    def get_thread(name):
        threading.Event().wait(0.001)
        return threading.get_ident()

    sizes = {f"small-{index}": 64 for index in range(100)} | {"large": 2**21}
    results = threads.map_tensors(get_thread, sizes)
    assert list(results) == sorted(sizes)
    assert len({results[name] for name in sizes if name != "large"}) == 1


def test_step_beside_a_busy_pool_keeps_no_array():
    is_released = threading.Event()
    blockers = [
        threads._EXECUTOR.submit(is_released.wait) for _ in range(threads._MAX_THREAD_COUNT)
    ]
    try:
        array = np.arange(4.0)
        reference = weakref.ref(array)
        assert threads.map_in_threads(array.item, range(4), 2**21) == [0, 1, 2, 3]
        del array
        assert reference() is None
    finally:
        is_released.set()
    assert all(blocker.result() for blocker in blockers)
