"""The timeouts of every HTTP listener, and the connection handling that aiohttp lacks."""

import asyncio

from aiohttp import web
from aiohttp.typedefs import Handler

# A load balancer must close a pooled connection first, or its next request races the server's
# close and fails with 502. nginx keeps one for 60 s.
IDLE_TIMEOUT_SECONDS = 75.0
# For a body that makes no progress.
TRANSFER_TIMEOUT_SECONDS = 60.0

_CHECKS_PER_TIMEOUT = 12
_SAFE_METHODS = ("GET", "HEAD", "OPTIONS")


class HalfCloseHandler(web.RequestHandler):
    """Answers a read-only request of a half-closed client (RFC 9112, section 9.6).

    A FIN still cancels a command, so that one whose client timed out does not take effect later.
    """

    _is_read_only = False

    def data_received(self, data: bytes) -> None:
        super().data_received(data)
        if self._messages:
            self._is_read_only = getattr(self._messages[-1][0], "method", None) in _SAFE_METHODS

    def eof_received(self) -> bool:  # type: ignore[override]
        """Return whether the transport stays open. With TLS, asyncio does not support that."""
        if self.transport is None or self.transport.get_extra_info("sslcontext"):
            return False
        is_idle = self._waiter is not None and not self._waiter.done()
        if is_idle or not self._is_read_only:
            return False
        self.close()
        return True


@web.middleware
async def limit_body_stall(request: web.Request, handler: Handler) -> web.StreamResponse:
    if request.content.is_eof():
        return await handler(request)
    watchdog = asyncio.create_task(_abort_stalled_request(request))
    try:
        return await handler(request)
    finally:
        watchdog.cancel()


async def _abort_stalled_request(request: web.Request) -> None:
    stalled_check_count = 0
    while stalled_check_count < _CHECKS_PER_TIMEOUT:
        byte_count = request.content.total_bytes
        await asyncio.sleep(TRANSFER_TIMEOUT_SECONDS / _CHECKS_PER_TIMEOUT)
        if request.content.is_eof():
            return
        is_stalled = request.content.total_bytes == byte_count
        stalled_check_count = stalled_check_count + 1 if is_stalled else 0
    if request.transport:
        request.transport.abort()
