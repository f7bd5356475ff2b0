"""Space for partial uploads: a bounded pool of memory, then encrypted temporary files."""

import asyncio
import contextlib
import secrets
import tempfile
from collections.abc import AsyncIterator
from pathlib import Path

from cryptography.hazmat.primitives.ciphers import Cipher, algorithms, modes

from rookfl.protocol.errors import UnavailableError

_SPILL_BLOCK_SIZE = 64 * 1024
# Complete bodies that are being read back from disk use memory outside the pool.
_MAX_CONCURRENT_READS = 4


class UploadBuffers:
    def __init__(self, memory_limit: int, spill_directory: Path) -> None:
        self._memory_limit = memory_limit
        self._spill_directory = spill_directory
        self._reserved_size = 0
        self._free_buffers: list[bytearray] = []
        self._read_semaphore = asyncio.Semaphore(_MAX_CONCURRENT_READS)

    @contextlib.asynccontextmanager
    async def receive_body(
        self, chunks: AsyncIterator[bytes], max_size: int
    ) -> AsyncIterator[memoryview]:
        """Yield the concatenation of `chunks`, whose total size is at most `max_size`."""
        if self._reserved_size + max_size > self._memory_limit:
            async with self._spill_body(chunks) as body:
                yield body
            return
        buffer = self._reserve_buffer(max_size)
        try:
            view, size = memoryview(buffer), 0
            async for chunk in chunks:
                view[size : size + len(chunk)] = chunk
                size += len(chunk)
            yield view[:size]
        finally:
            self._reserved_size -= max_size
            self._free_buffers.append(buffer)

    def _reserve_buffer(self, size: int) -> bytearray:
        self._reserved_size += size
        free_buffers = self._free_buffers
        for index in reversed(range(len(free_buffers))):
            if len(free_buffers[index]) == size:
                return free_buffers.pop(index)
        while self._reserved_size + sum(map(len, free_buffers)) > self._memory_limit:
            free_buffers.pop(0)
        return bytearray(size)

    @contextlib.asynccontextmanager
    async def _spill_body(self, chunks: AsyncIterator[bytes]) -> AsyncIterator[memoryview]:
        # The key encrypts one file and exists only in memory, so a fixed nonce is safe.
        cipher = Cipher(algorithms.AES(secrets.token_bytes(32)), modes.CTR(bytes(16)))
        encryptor, block = cipher.encryptor(), bytearray()
        try:
            with tempfile.TemporaryFile(dir=self._spill_directory) as file:
                async for chunk in chunks:
                    block += encryptor.update(chunk)
                    if len(block) >= _SPILL_BLOCK_SIZE:
                        await asyncio.to_thread(file.write, block)
                        block = bytearray()

                def read_body() -> bytearray:
                    file.write(block)
                    body = bytearray(file.tell())
                    file.seek(0)
                    cipher.decryptor().update_into(file.read(), body)
                    return body

                async with self._read_semaphore:
                    yield memoryview(await asyncio.to_thread(read_body))
        except (ConnectionError, TimeoutError):
            raise
        except OSError as error:
            raise UnavailableError(f"cannot buffer the upload: {error.strerror}") from error
