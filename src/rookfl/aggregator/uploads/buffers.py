"""Space for partial uploads: a bounded pool of memory, then encrypted temporary files.

An upload waits for the pool only while buffers are released quickly. A silent or slow upload moves
to disk when others need the pool, so no device is refused for being slow.
"""

import asyncio
import contextlib
import math
from pathlib import Path

from rookfl.aggregator.array_pool import MAX_SMALL_SIZE, ArrayPool
from rookfl.aggregator.uploads.spill import SpilledBody, SpillSpace
from rookfl.http_server.bodies import Body
from rookfl.protocol.errors import UnavailableError
from rookfl.system.notifications import Signal

# Without a configured limit, the pool grows to hold this many large uploads.
_MIN_BODY_COUNT = 4
_MIN_DEFAULT_LIMIT, _MAX_DEFAULT_LIMIT = 64 * 2**20, 384 * 2**20
_TURNOVER_SECONDS = 0.25
_SILENCE_SECONDS = 0.5
# Below the 10 s for which a phone's HTTP library waits on one write.
_MAX_QUEUE_SECONDS = 5.0
_STALL_CHECK_INTERVAL_SECONDS = 1.0
# Shortly after a spill, a pool without turnover holds only a few of many slow uploads.
_STALL_SECONDS = 3.0
_RECENT_SPILL_SECONDS = 10.0


class UploadBuffers:
    def __init__(
        self, memory_limit: int | None, spill_directory: Path, disk_limit: float = math.inf
    ) -> None:
        self.arrays = ArrayPool()
        self.spill_space = SpillSpace(spill_directory, self.arrays.lease_buffer, disk_limit)
        # The bodies in memory that no request is writing, oldest first.
        self.suspended_bodies: dict[MemoryBody, None] = {}
        # The bodies in memory that wait for bytes, with the time of their last read, oldest first.
        self.receiving_bodies: dict[MemoryBody, float] = {}
        self.reserved_size = 0
        self.released = Signal()
        self._memory_limit = memory_limit
        self._queue = asyncio.Lock()
        self._turnover_at = 0.0
        self._spilled_at = -_RECENT_SPILL_SECONDS

    async def create_body(self, capacity: int) -> "PartialBody":
        if capacity <= self._get_limit(capacity):
            with contextlib.suppress(TimeoutError):
                await self._wait_for_memory(capacity)
                return PartialBody(self, MemoryBody(self, capacity))
        self._spilled_at = asyncio.get_running_loop().time()
        return PartialBody(self, SpilledBody(self.spill_space, capacity))

    async def _wait_for_memory(self, size: int) -> None:
        """Queue while the pool turns over quickly, and raise `TimeoutError` otherwise.

        Spilling costs several times the CPU of an upload to memory, so an aggregator that spilled
        whenever its pool was full would fall further behind.
        """
        if not self._queue.locked() and self._evict_bodies(size):
            self.record_turnover()
            return
        async with asyncio.timeout(_MAX_QUEUE_SECONDS), self._queue:
            while not self._evict_bodies(size):
                # This is not turnover: slow uploads would keep each other in the queue.
                self._interrupt_silent_bodies(_SILENCE_SECONDS)
                async with asyncio.timeout_at(self._turnover_at + _TURNOVER_SECONDS):
                    await self.released.wait()

    def record_turnover(self) -> None:
        self._turnover_at = asyncio.get_running_loop().time()
        self.released.notify()

    def _interrupt_silent_bodies(self, silence_seconds: float = 0.0) -> None:
        """A few vanished devices would otherwise hold the whole pool, and all others spill."""
        silent_since = asyncio.get_running_loop().time() - silence_seconds
        while self.receiving_bodies:
            body, read_at = next(iter(self.receiving_bodies.items()))
            if read_at > silent_since:
                break
            del self.receiving_bodies[body]
            if not body.interruption.expired():
                body.interruption.reschedule(0)

    def _evict_bodies(self, size: int) -> bool:
        """Evict suspended bodies, which are rarely resumed. Return whether `size` bytes fit."""
        limit = self._get_limit(size)
        while self.reserved_size + size > limit and self.suspended_bodies:
            next(iter(self.suspended_bodies)).close()
        return self.reserved_size + size <= limit

    def _get_limit(self, body_size: int) -> int:
        if self._memory_limit is not None:
            return self._memory_limit
        # Several hundred fit, which is an aggregator's share of a default round. A spill would cost
        # more CPU time than all other work on such an upload.
        if body_size <= MAX_SMALL_SIZE:
            return _MAX_DEFAULT_LIMIT
        return min(max(_MIN_BODY_COUNT * body_size, _MIN_DEFAULT_LIMIT), _MAX_DEFAULT_LIMIT)

    async def spill_stalled_bodies(self) -> None:
        while True:
            await asyncio.sleep(_STALL_CHECK_INTERVAL_SECONDS)
            now = asyncio.get_running_loop().time()
            if self._turnover_at + _STALL_SECONDS < now < self._spilled_at + _RECENT_SPILL_SECONDS:
                self._interrupt_silent_bodies()


class MemoryBody:
    interruption: asyncio.Timeout

    def __init__(self, buffers: UploadBuffers, capacity: int) -> None:
        self.size = 0
        self.capacity = capacity
        self._buffers = buffers
        self._array = buffers.arrays.allocate_array(capacity)
        self._buffer = self._array.data[:capacity]
        self._is_leased = False
        buffers.reserved_size += capacity

    async def append_body(self, body: Body) -> None:
        """Raise `TimeoutError` if `body` is silent while another upload needs the memory."""
        receiving_bodies, loop = self._buffers.receiving_bodies, asyncio.get_running_loop()
        self._buffers.suspended_bodies.pop(self, None)
        async with asyncio.timeout(None) as self.interruption:
            while True:
                receiving_bodies[self] = loop.time()
                try:
                    size = await body.read_into(self._buffer[self.size :])
                finally:
                    receiving_bodies.pop(self, None)
                if size == 0:
                    return
                self.size += size

    def get_content(self) -> memoryview:
        """The result is valid until `close`."""
        return self._buffer[: self.size]

    async def read_content(self) -> memoryview:
        self._is_leased = True
        self._buffers.record_turnover()
        return self._buffers.arrays.lease_array(self._array, self.size)

    def suspend(self) -> None:
        self._buffers.suspended_bodies[self] = None
        self._buffers.record_turnover()

    def close(self) -> None:
        self._buffers.suspended_bodies.pop(self, None)
        if self._buffer:
            self._buffers.reserved_size -= len(self._buffer)
            # The traceback of a cut request holds views until the next garbage collection.
            if not self._is_leased:
                self._buffers.arrays.free_array(self._array)
            del self._array
            self._buffers.released.notify()
        self.size, self._buffer = 0, memoryview(b"")


class PartialBody:
    """The bytes of one upload so far, in memory or on disk."""

    def __init__(self, buffers: UploadBuffers, store: MemoryBody | SpilledBody) -> None:
        self._buffers = buffers
        self._store = store

    @property
    def size(self) -> int:
        return self._store.size

    async def append_body(self, body: Body) -> None:
        """Read until `body` ends or the capacity is reached. Cancellation keeps what was read."""
        while isinstance(store := self._store, MemoryBody):
            with contextlib.suppress(TimeoutError):
                return await store.append_body(body)
            # With a full disk, the body stays in memory.
            with contextlib.suppress(UnavailableError):
                await self._move_to_disk(store)
        return await store.append_body(body)

    async def read_content(self) -> memoryview:
        """Call it once, and then only `close`."""
        return await self._store.read_content()

    def suspend(self) -> None:
        """Allow the eviction of the body when another one needs its space."""
        self._store.suspend()

    def close(self) -> None:
        self._store.close()

    async def _move_to_disk(self, source: MemoryBody) -> None:
        target = SpilledBody(self._buffers.spill_space, source.capacity)
        try:
            await target.append_content(source.get_content())
            await target.wait_for_disk()
        except BaseException:
            target.close()
            raise
        self._store = target
        source.close()
