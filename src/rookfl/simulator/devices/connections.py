"""A phone's own connections, and the round trips that its requests and handshakes take."""

from collections.abc import AsyncIterable, AsyncIterator, Callable
from contextlib import AbstractAsyncContextManager, asynccontextmanager

from rookfl.client.http.transport import Request, Response, Transport
from rookfl.protocol.device import CHECK_IN_PATH
from rookfl.simulator.counters import Counters
from rookfl.simulator.devices.clock import PhoneClock
from rookfl.simulator.devices.trace import RequestRecord, Trace, create_mark
from rookfl.simulator.network.pool import PoolObserver

# Opens one phone's connection pool.
PoolFactory = Callable[[PoolObserver], AbstractAsyncContextManager[Transport]]

_CHECK_IN_SUFFIX = CHECK_IN_PATH.rpartition("}")[2]
_CDN_PATH_PREFIX = "/v1/cdn/"


class Connections:
    """A `Transport` that delays each exchange by `round_trip_seconds`. Use it in `async with`."""

    _transport: Transport

    def __init__(
        self,
        create_pool: PoolFactory,
        round_trip_seconds: float,
        has_tls: bool,
        counters: Counters,
        trace: Trace | None = None,
    ) -> None:
        self.clock = PhoneClock()
        self._pool = create_pool(self)
        self._round_trip_seconds = round_trip_seconds
        # TCP and TLS 1.3 take one round trip each.
        self._handshake_seconds = (1 + has_tls) * round_trip_seconds
        self._pending_handshake_count = 0
        self._counters = counters
        self._trace = trace

    async def __aenter__(self) -> None:
        self._transport = await self._pool.__aenter__()

    async def __aexit__(self, *_: object) -> None:
        await self._pool.__aexit__(None, None, None)
        # The pool refers to this object.
        del self._pool, self._transport

    def send_request(self, request: Request) -> AbstractAsyncContextManager[Response]:
        if self._trace and self._trace.is_request_sampled():
            return self._send_traced_request(request, self._trace)
        return self._send_request(request)

    @asynccontextmanager
    async def _send_traced_request(self, request: Request, trace: Trace) -> AsyncIterator[Response]:
        start, status, end = create_mark(self.clock), None, None
        try:
            async with self._send_request(request) as response:
                status, end = response.status, create_mark(self.clock)
                yield response
        finally:
            end = end or create_mark(self.clock)
            trace.add_record(RequestRecord(request.method, request.url, status, start, end))

    @asynccontextmanager
    async def _send_request(self, request: Request) -> AsyncIterator[Response]:
        await self.clock.sleep(self._round_trip_seconds / 2)
        self._counters.request_count += 1
        async with self._transport.send_request(request) as response:
            if _CDN_PATH_PREFIX in request.url:
                self._counters.cdn_connection_count += self._pending_handshake_count
            # The server may have held a check-in, and a round starts with its reply.
            if is_check_in := request.url.endswith(_CHECK_IN_SUFFIX):
                self.clock.reset_lag()
            await self.clock.sleep(self._pop_handshake_seconds() + self._round_trip_seconds / 2)
            if is_check_in and "transfer-encoding" in response.headers:
                chunks = self._delay_held_reply(response.chunks)
                response = Response(response.status, response.headers, chunks)
            yield response

    async def _delay_held_reply(self, chunks: AsyncIterable[bytes]) -> AsyncIterator[bytes]:
        async for chunk in chunks:
            if not chunk.isspace():
                self.clock.reset_lag()
                await self.clock.sleep(self._round_trip_seconds / 2)
            yield chunk

    async def wait_for_handshakes(self) -> None:
        """Take the time of the connections that were opened since the last call."""
        await self.clock.sleep(self._pop_handshake_seconds())

    def _pop_handshake_seconds(self) -> float:
        count, self._pending_handshake_count = self._pending_handshake_count, 0
        return count * self._handshake_seconds

    def record_read_delay(self, seconds: float) -> None:
        self.clock.add_lag(seconds)

    def record_connection(self) -> None:
        self._counters.connection_count += 1
        self._pending_handshake_count += 1

    def record_handshake(self) -> None:
        self._counters.handshake_count += 1
