"""Partial uploads in unlinked, encrypted temporary files."""

import asyncio
import itertools
import logging
import secrets
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from typing import Any

import numpy as np
from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from rookfl.aggregator.uploads.spill_files import Extent, ExtentAllocator
from rookfl.http_server.bodies import Body
from rookfl.protocol.errors import UnavailableError

logger = logging.getLogger(__name__)

# A block fits in the L2 cache between the copy and the cipher.
_BLOCK_SIZE = 512 * 1024
# Smaller reads are joined, because each write costs a thread switch.
_MIN_WRITE_SIZE = 32 * 1024
# Complete bodies that are being read back from disk use memory beyond the limit.
_MAX_CONCURRENT_READS = 2
_DISK_THREAD_COUNT = 4


class _DiskThread(ThreadPoolExecutor):
    def __init__(self) -> None:
        super().__init__(1, "spill")
        self.allocator = ExtentAllocator()
        self.block = np.empty(_BLOCK_SIZE, np.uint8).data


class SpillSpace:
    """What all spilled bodies share."""

    def __init__(
        self, directory: Path, lease_buffer: Callable[[int], memoryview], quota_bytes: float
    ) -> None:
        self.quota_bytes = quota_bytes
        # A body reserves its whole capacity, so that every admitted upload can complete.
        self.reserved_bytes = 0
        # The bodies that no request is writing, oldest first.
        self.suspended_bodies: dict[SpilledBody, None] = {}
        self.lease_buffer = lease_buffer
        self.directory = directory
        self.read_semaphore = asyncio.Semaphore(_MAX_CONCURRENT_READS)
        # A body keeps to one thread, which runs its calls in order.
        self.disk_threads = itertools.cycle([_DiskThread() for _ in range(_DISK_THREAD_COUNT)])
        # All spilled bodies receive into this block.
        self.socket_block = np.empty(_BLOCK_SIZE, np.uint8).data


class SpilledBody:
    """Only its disk thread uses the extent."""

    _disk_call: Future[None]

    def __init__(self, space: SpillSpace, capacity: int) -> None:
        while space.reserved_bytes + capacity > space.quota_bytes and space.suspended_bodies:
            next(iter(space.suspended_bodies)).close()
        if space.reserved_bytes + capacity > space.quota_bytes:
            message = f"partial uploads fill upload_disk_bytes ({space.quota_bytes})"
            logger.warning("%s", message)
            raise UnavailableError(f"cannot buffer the upload: {message}")
        space.reserved_bytes += capacity
        self.size = 0
        self._space = space
        self._capacity = capacity
        # The key encrypts one body and exists only in memory, so a fixed nonce is safe.
        self._cipher = Cipher(algorithms.AES(secrets.token_bytes(32)), modes.GCM(bytes(12)))
        self._encryptor = self._cipher.encryptor()
        self._unwritten = b""
        self._is_finalized = False
        self._thread = next(space.disk_threads)
        self._extent: Extent | None = None
        self._start_disk_call(self._allocate_extent, capacity)

    async def append_body(self, body: Body) -> None:
        self._space.suspended_bodies.pop(self, None)
        block = self._space.socket_block
        await self.wait_for_disk()
        while size := await body.read_into(block[: self._capacity - self.size]):
            await self.append_content(block[:size])

    async def append_content(self, content: memoryview) -> None:
        """The first `_BLOCK_SIZE` bytes are consumed before any await."""
        if self._is_finalized:
            raise UnavailableError("an earlier request has already ended this body")
        for start in range(0, len(content), _BLOCK_SIZE):
            ciphertext = self._encryptor.update(content[start : start + _BLOCK_SIZE])
            self._unwritten += ciphertext
            self.size += len(ciphertext)
            if len(self._unwritten) >= _MIN_WRITE_SIZE:
                await self._start_write()

    async def read_content(self) -> memoryview:
        if not self._is_finalized:
            self._is_finalized = True
            self._encryptor.finalize()
        await self._start_write()
        await self.wait_for_disk()
        async with self._space.read_semaphore:
            buffer = self._space.lease_buffer(self._capacity)
            self._start_disk_call(self._read_blocks, buffer)
            await self.wait_for_disk()
        return buffer[: self.size]

    def suspend(self) -> None:
        self._space.suspended_bodies[self] = None

    def close(self) -> None:
        self._space.suspended_bodies.pop(self, None)
        self._space.reserved_bytes -= self._capacity
        self.size, self._capacity, self._unwritten = 0, 0, b""
        self._start_disk_call(self._release_extent)

    async def _start_write(self) -> None:
        # The previous write has normally ended by now, so this costs no task switch.
        await self.wait_for_disk()
        self._start_disk_call(self._write_block, self._unwritten)
        self._unwritten = b""

    async def wait_for_disk(self) -> None:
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

    def _allocate_extent(self, capacity: int) -> None:
        self._extent = self._thread.allocator.allocate_extent(self._space.directory, capacity)

    def _release_extent(self) -> None:
        extent, self._extent = self._extent, None
        if extent:
            extent.release()

    def _write_block(self, ciphertext: bytes) -> None:
        assert self._extent is not None
        self._extent.append_content(ciphertext)

    def _read_blocks(self, buffer: memoryview) -> None:
        assert self._extent is not None
        decryptor, offset, block = self._cipher.decryptor(), 0, self._thread.block
        while size := self._extent.read_into(block, offset):
            offset += decryptor.update_into(block[:size], buffer[offset:])
        decryptor.finalize_with_tag(self._encryptor.tag)
