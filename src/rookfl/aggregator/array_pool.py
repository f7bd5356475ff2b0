"""Reuses arrays, because the page faults of a new one cost more than filling it."""

import asyncio
import time
import weakref
from collections import deque

import numpy as np

from rookfl.core.aggregation.kernels import ByteVector

_MAX_IDLE_SECONDS = 2.0
_RELEASE_INTERVAL_SECONDS = 0.25
# Each checkpoint of a shard is slightly larger than the last.
_HEADROOM_FRACTION = 1 / 64


class ArrayPool:
    """Only one thread may allocate. A lease can end on any thread."""

    def __init__(self) -> None:
        # By the bit length of the size: each array with the time when it was freed, oldest first.
        self._queues = [deque[tuple[float, ByteVector]]() for _ in range(64)]

    @property
    def free_count(self) -> int:
        return sum(map(len, self._queues))

    def allocate_array(self, size: int) -> ByteVector:
        """Return at least `size` bytes with arbitrary contents."""
        capacity = size + int(_HEADROOM_FRACTION * size)
        queue = self._queues[capacity.bit_length()]
        # The array that was freed last is the most likely to be in a cache.
        if queue:
            _, array = queue.pop()
            if size <= array.size:
                return array
        # NumPy asks for huge pages, which makes both the socket copy and the add faster.
        return np.empty(capacity, np.uint8)

    def free_array(self, array: ByteVector) -> None:
        self._queues[array.size.bit_length()].append((time.monotonic(), array))

    def lease_array(self, array: ByteVector, size: int) -> memoryview:
        """Return the first `size` bytes, and free `array` once no view of them is left.

        `np.frombuffer` and `np.asarray` count as views, but `np.ndarray(buffer=...)` does not.
        """
        lease = array[:size]
        weakref.finalize(lease, self.free_array, array)
        return lease.data

    def lease_buffer(self, size: int) -> memoryview:
        return self.lease_array(self.allocate_array(size), size)

    async def release_memory(self) -> None:
        while True:
            await asyncio.sleep(_RELEASE_INTERVAL_SECONDS)
            for queue in self._queues:
                while queue and queue[0][0] < time.monotonic() - _MAX_IDLE_SECONDS:
                    queue.popleft()
