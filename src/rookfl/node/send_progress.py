"""A timeout for a request's reply that restarts while the peer keeps receiving the body."""

import asyncio
import contextlib
import socket
from collections.abc import AsyncIterator

from aiohttp import AsyncIterablePayload
from aiohttp.abc import AbstractStreamWriter
from aiohttp.http import StreamWriter

from rookfl.system.retransmission import discard_unsent_bytes
from rookfl.system.tcp_info import read_acknowledged_size

# A slower transfer times out, so that its work can move to a node with a usable link.
_MIN_BYTES_PER_SECOND = 64 * 1024
# A peer or a proxy acknowledges bytes when it buffers them, and may need this long to pass them on.
_MAX_BUFFER_SECONDS = 8.0
_POLL_SECONDS = 0.25


class MonitoredBody(AsyncIterablePayload):
    _transport: asyncio.Transport | None = None
    _connection: socket.socket | None = None
    _initial_size = 0

    async def write_with_length(
        self, writer: AbstractStreamWriter, content_length: int | None
    ) -> None:
        if isinstance(writer, StreamWriter) and writer.transport:
            self._transport = writer.transport
            self._connection, self._initial_size = writer.transport.get_extra_info("socket"), 0
            self._initial_size = self._measure_sent_size()
        await super().write_with_length(writer, content_length)

    @contextlib.asynccontextmanager
    async def limit_stall(self, timeout_seconds: float) -> AsyncIterator[None]:
        """Raise `TimeoutError` `timeout_seconds` after the peer can have read its last byte."""
        loop = asyncio.get_running_loop()
        started_at = loop.time()
        timer: asyncio.TimerHandle

        def check_progress(previous_size: int) -> None:
            nonlocal timer
            if (size := self._measure_sent_size()) > previous_size and not timeout.expired():
                latest_time = started_at + size / _MIN_BYTES_PER_SECOND
                progress_time = min(loop.time() + _MAX_BUFFER_SECONDS, latest_time)
                timeout.reschedule(progress_time + timeout_seconds)
            timer = loop.call_later(_POLL_SECONDS, check_progress, size)

        async with asyncio.timeout(timeout_seconds) as timeout:
            timer = loop.call_later(_POLL_SECONDS, check_progress, 0)
            try:
                yield
            except BaseException:
                self._reset_connection()
                raise
            finally:
                timer.cancel()

    def _reset_connection(self) -> None:
        """A closed connection would keep sending the body, and keep its buffers until then.

        One that aiohttp has not closed is in the pool, and may already carry another request.
        """
        if self._transport and self._connection and self._transport.is_closing():
            discard_unsent_bytes(self._connection)
            self._transport.abort()

    def _measure_sent_size(self) -> int:
        """Return 0 without an open connection. A reused one has counted earlier requests."""
        with contextlib.suppress(OSError, ValueError):
            if self._connection is not None:
                return read_acknowledged_size(self._connection) - self._initial_size
        return 0
