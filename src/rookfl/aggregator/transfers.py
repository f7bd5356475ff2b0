"""The upload in progress for one ticket, which may span several requests."""

import asyncio
from collections.abc import Callable

from rookfl.aggregator.buffers import PartialBody, UploadBuffers
from rookfl.aggregator.http.bodies import Body
from rookfl.protocol.errors import ErrorCode, RetryableError

_SKIP_BLOCK_SIZE = 64 * 1024


class Transfer:
    """Holds at most one partial body. The newest request interrupts the one before it."""

    def __init__(self, buffers: UploadBuffers) -> None:
        self.update_id: str | None = None
        self._buffers = buffers
        self._partial: PartialBody | None = None
        self._lock = asyncio.Lock()
        self._interruption: asyncio.Timeout | None = None
        self._is_closed = False

    @property
    def is_active(self) -> bool:
        return self._interruption is not None

    @property
    def received_size(self) -> int:
        return self._partial.size if self._partial else 0

    async def receive_body(
        self,
        update_id: str,
        offset: int,
        body: Body,
        capacity: int,
        consume: Callable[[memoryview], None],
    ) -> None:
        """Pass the first `capacity` bytes of the whole update to `consume`, unless interrupted."""
        self.interrupt_request()
        try:
            async with asyncio.timeout(None) as interruption:
                self._interruption = interruption
                async with self._lock:
                    await self._complete_body(update_id, offset, body, capacity, consume)
        except TimeoutError:
            pass
        finally:
            if self._interruption is interruption:
                self._interruption = None
            if self._is_closed:
                self.close()

    def close(self) -> None:
        self._is_closed = True
        self.interrupt_request()
        if not self._lock.locked():
            self._discard_body()

    async def _complete_body(
        self,
        update_id: str,
        offset: int,
        body: Body,
        capacity: int,
        consume: Callable[[memoryview], None],
    ) -> None:
        stored_size = self.received_size if update_id == self.update_id else 0
        if offset > stored_size:
            message = f"the offset is {offset}; {stored_size} bytes of this update are stored"
            raise RetryableError(ErrorCode.WRONG_OFFSET, message)
        if offset == 0 or self._partial is None:
            self._discard_body()
            self._partial = await self._buffers.create_body(capacity)
            self.update_id = update_id
        partial = self._partial
        try:
            await partial.append_body(_SkippingBody(body, partial.size - offset))
            consume(await partial.read_content())
        except asyncio.CancelledError:
            partial.suspend()
            raise
        except Exception:
            self._discard_body()
            raise
        self._discard_body()

    def interrupt_request(self) -> None:
        if self._interruption is not None:
            self._interruption.reschedule(0)
            self._interruption = None

    def _discard_body(self) -> None:
        if self._partial is not None:
            self._partial.close()
        self.update_id = self._partial = None


class _SkippingBody:
    """Drops the bytes that an earlier request stored after the device had asked for the status."""

    size = None

    def __init__(self, body: Body, skip_size: int) -> None:
        self._body = body
        self._skip_size = skip_size

    async def read_into(self, target: memoryview) -> int:
        while self._skip_size:
            block = memoryview(bytearray(min(self._skip_size, _SKIP_BLOCK_SIZE)))
            size = await self._body.read_into(block)
            self._skip_size = self._skip_size - size if size else 0
        return await self._body.read_into(target)
