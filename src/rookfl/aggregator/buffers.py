"""Space for partial uploads: a bounded pool of memory, then encrypted temporary files."""

import asyncio
import contextlib
import itertools
import os
import secrets
import tempfile
import weakref
from collections import deque
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes
from numpy.typing import NDArray

from rookfl.aggregator.http.bodies import Body
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.signals import Signal

# A block fits in the L2 cache between the copy and the cipher.
_BLOCK_SIZE = 512 * 1024
# Smaller reads are joined, because each write costs a thread switch.
_MIN_WRITE_SIZE = 32 * 1024
# Complete bodies that are being read back from disk use memory beyond the limit.
_MAX_CONCURRENT_READS = 2
_DISK_THREAD_COUNT = 4
_TURNOVER_SECONDS = 0.25
# Below the 10 s for which a phone's HTTP library waits on one write.
_MAX_QUEUE_SECONDS = 5.0
_RELEASE_INTERVAL_SECONDS = 1.0


class _DiskThread(ThreadPoolExecutor):
    def __init__(self) -> None:
        super().__init__(1, "spill")
        self.block = np.empty(_BLOCK_SIZE, np.uint8).data


class UploadBuffers:
    def __init__(self, memory_limit: int, spill_directory: Path) -> None:
        self.spill_directory = spill_directory
        self.read_semaphore = asyncio.Semaphore(_MAX_CONCURRENT_READS)
        # A body keeps to one thread, which runs its calls in order.
        self.disk_threads = itertools.cycle([_DiskThread() for _ in range(_DISK_THREAD_COUNT)])
        # All spilled bodies receive into this block.
        self.socket_block = np.empty(_BLOCK_SIZE, np.uint8).data
        # The bodies in memory that no request is writing, oldest first.
        self.suspended_bodies: dict[MemoryBody, None] = {}
        self.reserved_size = 0
        self._memory_limit = memory_limit
        self._queue = asyncio.Lock()
        self._turnover = Signal()
        self._turnover_at = 0.0
        self.free_arrays: deque[NDArray[np.uint8]] = deque()

    async def create_body(self, capacity: int) -> "PartialBody":
        """Queue for memory while the pool turns over quickly, and spill otherwise.

        Spilling costs several times the CPU of an upload to memory, so an aggregator that spilled
        whenever its pool was full would fall further behind.
        """
        if capacity <= self._memory_limit:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_MAX_QUEUE_SECONDS), self._queue:
                    while not self._evict_bodies(capacity):
                        async with asyncio.timeout_at(self._turnover_at + _TURNOVER_SECONDS):
                            await self._turnover.wait()
                    self.record_turnover()
                    return MemoryBody(self, capacity)
        return SpilledBody(self, capacity)

    def record_turnover(self) -> None:
        self._turnover_at = asyncio.get_running_loop().time()
        self._turnover.notify()

    def _evict_bodies(self, size: int) -> bool:
        """Evict suspended bodies, which are rarely resumed. Return whether `size` bytes fit."""
        while self.reserved_size + size > self._memory_limit and self.suspended_bodies:
            next(iter(self.suspended_bodies)).close()
        return self.reserved_size + size <= self._memory_limit

    def allocate_array(self, size: int) -> NDArray[np.uint8]:
        """Return at least `size` bytes."""
        # The array that was freed last is the most likely to be in a cache.
        while self.free_arrays:
            array = self.free_arrays.pop()
            if size <= array.size <= 2 * size:
                return array
        # NumPy asks for huge pages, which makes both the socket copy and the add faster.
        return np.empty(size, np.uint8)

    async def release_free_arrays(self) -> None:
        """Shrink the pool after a peak, slowly enough that steady uploads rarely fault a page."""
        while True:
            await asyncio.sleep(_RELEASE_INTERVAL_SECONDS)
            for _ in range(len(self.free_arrays) // 2):
                self.free_arrays.popleft()

    def lease_array(self, array: NDArray[np.uint8], size: int) -> memoryview:
        """Free `array` once no view of the result is left, so the result can outlive its body."""
        lease = array[:size]
        weakref.finalize(lease, self.free_arrays.append, array)
        return lease.data


class MemoryBody:
    def __init__(self, buffers: UploadBuffers, capacity: int) -> None:
        self.size = 0
        self._buffers = buffers
        self._array = buffers.allocate_array(capacity)
        self._buffer = self._array.data[:capacity]
        self._is_leased = False
        buffers.reserved_size += capacity

    async def append_body(self, body: Body) -> None:
        """Read until `body` ends or the capacity is reached. Cancellation keeps what was read."""
        self._buffers.suspended_bodies.pop(self, None)
        while size := await body.read_into(self._buffer[self.size :]):
            self.size += size

    async def read_content(self) -> memoryview:
        """Call it once, and then only `close`."""
        self._is_leased = True
        return self._buffers.lease_array(self._array, self.size)

    def suspend(self) -> None:
        self._buffers.suspended_bodies[self] = None
        self._buffers.record_turnover()

    def close(self) -> None:
        self._buffers.suspended_bodies.pop(self, None)
        if self._buffer:
            self._buffers.reserved_size -= len(self._buffer)
            # The traceback of a cut request holds views until the next garbage collection.
            if not self._is_leased:
                self._buffers.free_arrays.append(self._array)
            del self._array
            self._buffers.record_turnover()
        self.size, self._buffer = 0, memoryview(b"")


class SpilledBody:
    """Has the methods of `MemoryBody`. Only its disk thread uses the file."""

    _file: BinaryIO
    _disk_call: Future[None]

    def __init__(self, buffers: UploadBuffers, capacity: int) -> None:
        self.size = 0
        self._buffers = buffers
        self._capacity = capacity
        # The key encrypts one file and exists only in memory, so a fixed nonce is safe.
        self._cipher = Cipher(algorithms.AES(secrets.token_bytes(32)), modes.GCM(bytes(12)))
        self._encryptor = self._cipher.encryptor()
        self._unwritten = b""
        self._is_finalized = False
        self._thread = next(buffers.disk_threads)
        self._exit_stack = contextlib.ExitStack()
        self._start_disk_call(self._create_file)

    async def append_body(self, body: Body) -> None:
        block = self._buffers.socket_block
        await self._wait_for_disk()
        while size := await body.read_into(block[: self._capacity - self.size]):
            if self._is_finalized:
                raise UnavailableError("an earlier request has already ended this body")
            self._unwritten += self._encryptor.update(block[:size])
            self.size += size
            if len(self._unwritten) >= _MIN_WRITE_SIZE:
                await self._start_write()

    async def read_content(self) -> memoryview:
        if not self._is_finalized:
            self._is_finalized = True
            self._encryptor.finalize()
        await self._start_write()
        await self._wait_for_disk()
        async with self._buffers.read_semaphore:
            array = self._buffers.allocate_array(self._capacity)
            buffer = self._buffers.lease_array(array, self._capacity)
            self._start_disk_call(self._read_blocks, buffer)
            await self._wait_for_disk()
        return buffer[: self.size]

    def suspend(self) -> None:
        """A file can wait until the round closes."""

    def close(self) -> None:
        self.size, self._unwritten = 0, b""
        self._start_disk_call(self._exit_stack.close)

    async def _start_write(self) -> None:
        # The previous write has normally ended by now, so this costs no task switch.
        await self._wait_for_disk()
        self._start_disk_call(self._write_block, self._unwritten)
        self._unwritten = b""

    async def _wait_for_disk(self) -> None:
        try:
            if not self._disk_call.done():
                await asyncio.shield(asyncio.wrap_future(self._disk_call))
            self._disk_call.result()
        except OSError as error:
            raise UnavailableError(f"cannot buffer the upload: {error.strerror}") from error
        except InvalidTag:
            raise UnavailableError("the disk has corrupted the buffered upload") from None

    def _start_disk_call(self, function: Callable[..., None], *arguments: Any) -> None:
        self._disk_call = self._thread.submit(function, *arguments)

    def _create_file(self) -> None:
        directory = self._buffers.spill_directory
        self._file = self._exit_stack.enter_context(tempfile.TemporaryFile(dir=directory))  # noqa: SIM115

    def _write_block(self, ciphertext: bytes) -> None:
        self._file.write(ciphertext)
        self._file.flush()

    def _read_blocks(self, buffer: memoryview) -> None:
        decryptor, offset, block = self._cipher.decryptor(), 0, self._thread.block
        while size := os.preadv(self._file.fileno(), [block], offset):
            offset += decryptor.update_into(block[:size], buffer[offset:])
        decryptor.finalize_with_tag(self._encryptor.tag)


PartialBody = MemoryBody | SpilledBody
