"""One connection as a byte stream, with flow control and an idle timeout."""

import asyncio
import socket
from collections.abc import Callable, Coroutine
from typing import Any, cast

# For a request's head, counted from the previous response. Phones keep idle connections for minutes.
HEAD_TIMEOUT_SECONDS = 10.0
TRANSFER_TIMEOUT_SECONDS = 60.0

_MAX_PENDING_SIZE = 64 * 1024
_TLS_CHUNK_SIZE = 128 * 1024
# During a long body the kernel reports data only in batches of this size. A slow link would
# otherwise cost one wake-up per packet.
_RECEIVE_BATCH_SIZE = 64 * 1024
# The event loop consumes a read before it starts another, so all connections share this buffer.
_SCRATCH = memoryview(bytearray(16 * 1024))


class Stream(asyncio.BufferedProtocol):
    """Runs `serve` as a task, and cancels it when the connection ends."""

    _transport: asyncio.Transport
    _task: asyncio.Task[None]
    _timer: asyncio.TimerHandle

    def __init__(self, serve: Callable[["Stream"], Coroutine[Any, Any, None]]) -> None:
        # Received bytes that the task has not consumed.
        self.pending = bytearray()
        self.is_between_requests = True
        self._serve = serve
        self._loop = asyncio.get_running_loop()
        self._waiter: asyncio.Future[None] | None = None
        self._target: memoryview | None = None
        self._expected_size = 0
        self._is_batching = False
        self._is_reading_paused = False
        self._is_writing_paused = False
        self._active_at = self._loop.time()
        self._unsent_size = 0

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._timer = self._loop.call_later(HEAD_TIMEOUT_SECONDS / 2, self._check_activity)
        self._task = self._loop.create_task(self._serve(self))
        self._task.add_done_callback(lambda _: self._transport.close())

    def connection_lost(self, error: Exception | None) -> None:
        self._timer.cancel()
        self._task.cancel()

    def get_buffer(self, size_hint: int) -> memoryview:
        return _SCRATCH if self._target is None else self._target

    def buffer_updated(self, size: int) -> None:
        self.expect_bytes(self._expected_size - size)
        if self._target is None:
            self.pending += _SCRATCH[:size]
            if len(self.pending) >= _MAX_PENDING_SIZE and not self._is_reading_paused:
                self._is_reading_paused = True
                self._transport.pause_reading()
        elif size < len(self._target):
            self._target = self._target[size:]
            self.record_activity()
            return
        else:
            self._target = None
        self._wake_task()

    def pause_writing(self) -> None:
        self._is_writing_paused = True

    def resume_writing(self) -> None:
        self._is_writing_paused = False
        self.record_activity()
        self._wake_task()

    def abort(self) -> None:
        self._transport.abort()

    def record_activity(self) -> None:
        """Restart the idle timeout. Bytes in `pending` do not, so a head cannot trickle forever."""
        self._active_at = self._loop.time()

    def expect_bytes(self, size: int) -> None:
        """Declare that the client has yet to send at least `size` bytes."""
        self._expected_size = size
        # The margin covers a partial TLS record that has already left the kernel.
        is_batching = size > 2 * _RECEIVE_BATCH_SIZE
        if is_batching != self._is_batching and not self._transport.is_closing():
            self._is_batching = is_batching
            self._transport.get_extra_info("socket").setsockopt(
                socket.SOL_SOCKET, socket.SO_RCVLOWAT, _RECEIVE_BATCH_SIZE if is_batching else 1
            )

    async def receive_pending(self) -> None:
        """Wait until `pending` may have grown."""
        if self._is_reading_paused:
            self._is_reading_paused = False
            self._transport.resume_reading()
        await self._wait_for_client()

    async def receive_into(self, target: memoryview) -> None:
        """Fill `target`. Once this returns or is cancelled, nothing more is written to it."""
        size = min(len(self.pending), len(target))
        target[:size] = self.pending[:size]
        del self.pending[:size]
        self.record_activity()
        self._target = target[size:] or None
        try:
            while self._target is not None:
                await self.receive_pending()
        finally:
            self._target = None

    async def send(self, head: bytes, body: bytes | memoryview = b"") -> None:
        # A plain socket refers to `body` without a copy, but TLS encrypts all that it is given.
        is_encrypted = self._transport.get_extra_info("sslcontext") is not None
        chunk_size = _TLS_CHUNK_SIZE if is_encrypted else max(1, len(body))
        view, parts = memoryview(body), [head]
        for start in range(0, max(1, len(body)), chunk_size):
            if self._transport.is_closing():
                raise asyncio.CancelledError
            self._transport.writelines([*parts, view[start : start + chunk_size]])
            parts = []
            self.record_activity()
            while self._is_writing_paused:
                await self._wait_for_client()

    async def _wait_for_client(self) -> None:
        self._waiter = self._loop.create_future()
        try:
            await self._waiter
        finally:
            self._waiter = None

    def _wake_task(self) -> None:
        if self._waiter is not None and not self._waiter.done():
            self._waiter.set_result(None)

    def _check_activity(self) -> None:
        unsent_size = self._transport.get_write_buffer_size()
        is_server_busy = self._waiter is None and not self._task.done()
        if is_server_busy or unsent_size != self._unsent_size:
            self._unsent_size = unsent_size
            self.record_activity()
        is_between_requests = self.is_between_requests and unsent_size == 0
        timeout_seconds = HEAD_TIMEOUT_SECONDS if is_between_requests else TRANSFER_TIMEOUT_SECONDS
        if self._loop.time() - self._active_at > timeout_seconds:
            self.abort()
        else:
            self._timer = self._loop.call_later(HEAD_TIMEOUT_SECONDS / 2, self._check_activity)
