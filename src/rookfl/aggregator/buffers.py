"""Space for partial uploads: a bounded pool of memory, then encrypted temporary files."""

import asyncio
import contextlib
import os
import secrets
import tempfile
from collections.abc import AsyncIterator, Callable, Iterator
from pathlib import Path
from typing import Any

import numpy as np
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from rookfl.aggregator.http.bodies import Body
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.signals import Signal

# A cut upload loses the block that was in transfer. Each block costs a task switch.
_SPILL_BLOCK_SIZE = 128 * 1024
_MEMORY_BLOCK_COUNT = 8
_READ_BLOCK_SIZE = 256 * 1024
# Complete bodies that are being read back from disk use memory beyond the limit.
_MAX_CONCURRENT_READS = 2
_TURNOVER_SECONDS = 0.25
# Below the 10 s for which a phone's HTTP library waits on one write.
_MAX_QUEUE_SECONDS = 5.0


class UploadBuffers:
    def __init__(self, memory_limit: int, spill_directory: Path) -> None:
        self.spill_directory = spill_directory
        self.read_semaphore = asyncio.Semaphore(_MAX_CONCURRENT_READS)
        # The bodies in memory that no request is writing, oldest first.
        self.suspended_bodies: dict[MemoryBody, None] = {}
        self._memory_limit = memory_limit
        self._reserved_size = 0
        self._queue = asyncio.Lock()
        self._turnover = Signal()
        self._turnover_at = 0.0
        self._free_buffers: list[memoryview] = []

    async def create_body(self, capacity: int) -> "PartialBody":
        """Queue for memory while the pool turns over quickly, and spill otherwise.

        Spilling costs several times the CPU of an upload to memory, so an aggregator that spilled
        whenever its pool was full would fall further behind.
        """
        if capacity <= self._memory_limit:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_MAX_QUEUE_SECONDS), self._queue:
                    while not self._make_room(capacity):
                        async with asyncio.timeout_at(self._turnover_at + _TURNOVER_SECONDS):
                            await self._turnover.wait()
                    self.record_turnover()
                    return MemoryBody(self, capacity)
        with _convert_disk_errors():
            return SpilledBody(self, capacity)

    def record_turnover(self) -> None:
        self._turnover_at = asyncio.get_running_loop().time()
        self._turnover.notify()

    def _make_room(self, size: int) -> bool:
        # A suspended body gives way to a new one, since most cut uploads are never resumed.
        while self._reserved_size + size > self._memory_limit and self.suspended_bodies:
            next(iter(self.suspended_bodies)).close()
        return self._reserved_size + size <= self._memory_limit

    def reserve_buffer(self, size: int) -> memoryview:
        self._reserved_size += size
        free_buffers = self._free_buffers
        for index in reversed(range(len(free_buffers))):
            if len(free_buffers[index]) == size:
                return free_buffers.pop(index)
        while (
            free_buffers and self._reserved_size + sum(map(len, free_buffers)) > self._memory_limit
        ):
            free_buffers.pop(0)
        # NumPy asks for huge pages, which makes both the socket copy and the add faster.
        return np.empty(size, np.uint8).data

    def release_buffer(self, buffer: memoryview) -> None:
        self._reserved_size -= len(buffer)
        self._free_buffers.append(buffer)


class MemoryBody:
    def __init__(self, buffers: UploadBuffers, capacity: int) -> None:
        self.size = 0
        self._buffers = buffers
        self._buffer = buffers.reserve_buffer(capacity)

    async def append_body(self, body: Body) -> None:
        """Read until `body` ends or the capacity is reached. Cancellation keeps whole blocks."""
        self._buffers.suspended_bodies.pop(self, None)
        block_size = max(_SPILL_BLOCK_SIZE, len(self._buffer) // _MEMORY_BLOCK_COUNT)
        while size := await body.read_into(self._buffer[self.size :][:block_size]):
            self.size += size

    @contextlib.asynccontextmanager
    async def read_content(self) -> AsyncIterator[memoryview]:
        yield self._buffer[: self.size]

    def suspend(self) -> None:
        self._buffers.suspended_bodies[self] = None
        self._buffers.record_turnover()

    def close(self) -> None:
        self._buffers.suspended_bodies.pop(self, None)
        if self._buffer:
            self._buffers.release_buffer(self._buffer)
            self._buffers.record_turnover()
        self.size, self._buffer = 0, memoryview(b"")


class SpilledBody:
    """Has the methods of `MemoryBody`. The disk is used only from threads, one call at a time."""

    def __init__(self, buffers: UploadBuffers, capacity: int) -> None:
        self.size = 0
        self._buffers = buffers
        self._capacity = capacity
        # The key encrypts one file and exists only in memory, so a fixed nonce is safe.
        self._cipher = Cipher(algorithms.AES(secrets.token_bytes(32)), modes.CTR(bytes(16)))
        self._encryptor = self._cipher.encryptor()
        self._file = tempfile.TemporaryFile(dir=buffers.spill_directory)  # noqa: SIM115
        self._disk_call: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._disk_call.set_result(None)

    async def append_body(self, body: Body) -> None:
        block = np.empty(_SPILL_BLOCK_SIZE, np.uint8).data
        while size := await body.read_into(block[: self._capacity - self.size]):
            # The previous write has normally ended by now, so this costs no task switch.
            await self._wait_for_disk()
            self._start_disk_call(self._write_block, self._encryptor.update(block[:size]))
            self.size += size

    @contextlib.asynccontextmanager
    async def read_content(self) -> AsyncIterator[memoryview]:
        await self._wait_for_disk()
        async with self._buffers.read_semaphore:
            buffer = self._buffers.reserve_buffer(self._capacity)
            self._start_disk_call(self._read_blocks, buffer)
            try:
                await self._wait_for_disk()
                yield buffer[: self.size]
            finally:
                # A cancelled request must not free the buffer while the thread still writes to it.
                self._disk_call.add_done_callback(lambda _: self._buffers.release_buffer(buffer))

    def suspend(self) -> None:
        """A file can wait until the round closes."""

    def close(self) -> None:
        self.size = 0
        self._disk_call.add_done_callback(self._close_file)

    async def _wait_for_disk(self) -> None:
        with _convert_disk_errors():
            await asyncio.shield(self._disk_call)

    def _start_disk_call(self, function: Callable[[Any], None], argument: object) -> None:
        self._disk_call = asyncio.get_running_loop().run_in_executor(None, function, argument)

    def _write_block(self, ciphertext: bytes) -> None:
        self._file.write(ciphertext)
        self._file.flush()

    def _read_blocks(self, buffer: memoryview) -> None:
        decryptor, offset = self._cipher.decryptor(), 0
        while block := os.pread(self._file.fileno(), _READ_BLOCK_SIZE, offset):
            offset += decryptor.update_into(block, buffer[offset:])

    def _close_file(self, disk_call: asyncio.Future[None]) -> None:
        def close_file() -> None:
            # The body is discarded, so the error of its last write no longer matters.
            with contextlib.suppress(OSError):
                self._file.close()

        disk_call.exception()
        asyncio.get_running_loop().run_in_executor(None, close_file)


PartialBody = MemoryBody | SpilledBody


@contextlib.contextmanager
def _convert_disk_errors() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise UnavailableError(f"cannot buffer the upload: {error.strerror}") from error
