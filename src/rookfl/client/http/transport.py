"""One HTTP exchange, behind an interface that a wrapper can pace, cut, repeat or record."""

import asyncio
import copy
import functools
import socket
import ssl
from collections.abc import AsyncIterable, AsyncIterator, Callable, Mapping
from contextlib import AbstractAsyncContextManager, asynccontextmanager, nullcontext, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Protocol, Self
from urllib.parse import urlsplit

import aiohttp
from aiohttp.abc import AbstractStreamWriter
from aiohttp.http import HttpProcessingError

from rookfl.client.http.tls_sessions import create_resuming_context
from rookfl.protocol.device import MAX_HOLD_SECONDS
from rookfl.protocol.errors import UnavailableError
from rookfl.system.proxies import find_proxy
from rookfl.system.retransmission import TCP_NOTSENT_LOWAT, limit_retransmission_timeout

DEFAULT_CONNECT_TIMEOUT_SECONDS = 5.0
DEFAULT_READ_TIMEOUT_SECONDS = MAX_HOLD_SECONDS + 4
# A busy aggregator closes a connection that has been idle for 10 s.
KEEPALIVE_SECONDS = 8.0

_CHUNK_BYTES = 128 * 2**10
_TIMEOUT_STEP_COUNT = 25


@dataclass(frozen=True, slots=True)
class Request:
    """An iterable `body` is sent with chunked encoding unless `headers` has a Content-Length."""

    method: str
    url: str
    headers: Mapping[str, str] = field(default_factory=dict, repr=False)
    body: bytes | AsyncIterable[bytes | memoryview] | None = field(default=None, repr=False)


@dataclass(frozen=True, slots=True)
class Response:
    status: int
    headers: Mapping[str, str]
    chunks: AsyncIterable[bytes]

    async def read_body(self) -> bytes:
        return b"".join([chunk async for chunk in self.chunks])


class TransportError(UnavailableError):
    """The connection failed or timed out. The request may have taken effect."""


class HandshakeClosedError(TransportError):
    """The server accepted the connection and closed it during the TLS handshake."""


class Transport(Protocol):
    def send_request(self, request: Request) -> AbstractAsyncContextManager[Response]:
        """Send `request` once. Entering the context returns when the response headers arrive.

        Entering, and iterating over `Response.chunks`, raise `TransportError`. Leaving the
        context before the response body ends closes the connection.

        Time spent in the iterator of `request.body` is exempt from timeouts, so an iterator that
        sleeps paces the upload and one that blocks leaves the socket silent. An exception in the
        iterator closes the connection and propagates unchanged.
        """


class HttpTransport:
    """A connection pool without a size limit, which any number of clients can share.

    `read_timeout_seconds` limits each period in which the server neither sends nor accepts
    data. It does not limit the duration of a transfer.
    """

    def __init__(
        self,
        ca_file: Path | None = None,
        *,
        connect_timeout_seconds: float = DEFAULT_CONNECT_TIMEOUT_SECONDS,
        read_timeout_seconds: float = DEFAULT_READ_TIMEOUT_SECONDS,
    ) -> None:
        self._ssl_context = create_resuming_context(ca_file) if ca_file else None
        self._connect_timeout_seconds = connect_timeout_seconds
        self._read_timeout_seconds = read_timeout_seconds
        self._find_proxy = functools.lru_cache(find_proxy)
        self._on_connect: Callable[[], None] | None = None
        self._session: aiohttp.ClientSession | None = None

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        await self._get_session().close()

    def create_pool(self, on_connect: Callable[[], None] | None = None) -> Self:
        """Return a transport with the same settings and its own connections.

        It shares the parsed certificates. `on_connect` is called for each new connection.
        """
        transport = copy.copy(self)
        transport._session, transport._on_connect = None, on_connect
        return transport

    def _get_session(self) -> aiohttp.ClientSession:
        # A session needs a running event loop, which the constructor's caller may not have.
        if self._session is None:
            self._session = aiohttp.ClientSession(
                connector=_Connector(self._connect_timeout_seconds, self._on_connect),
                cookie_jar=aiohttp.DummyCookieJar(),
                middlewares=[_prevent_implicit_retry],
                timeout=aiohttp.ClientTimeout(sock_read=self._read_timeout_seconds),
            )
        return self._session

    @asynccontextmanager
    async def send_request(self, request: Request) -> AsyncIterator[Response]:
        body = None if request.body is None else _Body(request.body, self._read_timeout_seconds)
        scheme, authority = urlsplit(request.url)[:2]
        ssl_context = scheme != "https" or self._ssl_context or _get_default_context()
        try:
            async with _limit_response_wait(request.url, body, self._read_timeout_seconds):
                response = await self._get_session().request(
                    request.method,
                    request.url,
                    headers=request.headers,
                    data=body,
                    allow_redirects=False,
                    proxy=self._find_proxy(scheme, authority),
                    ssl=ssl_context,
                )
            async with response:
                chunks = _iterate_response(response, self._read_timeout_seconds)
                yield Response(response.status, response.headers, chunks)
        except (aiohttp.ClientError, TransportError) as error:
            if body is not None and body.source_error is not None:
                raise body.source_error from None
            if isinstance(error, TransportError):
                raise
            raise _convert_error(request.url, error) from error


class _Connector(aiohttp.TCPConnector):
    def __init__(
        self,
        timeout_seconds: float,
        on_connect: Callable[[], None] | None,
    ) -> None:
        super().__init__(
            limit=0,
            keepalive_timeout=KEEPALIVE_SECONDS,
            socket_factory=functools.partial(create_socket, on_connect=on_connect),
        )
        self._connect_timeout_seconds = timeout_seconds

    async def connect(self, *arguments: Any, **options: Any) -> aiohttp.connector.Connection:
        async with limit_wait(self._connect_timeout_seconds):
            return await super().connect(*arguments, **options)


class _Body(aiohttp.Payload):
    """A request body with a timeout on each write; aiohttp has timeouts only for reads."""

    def __init__(
        self, source: bytes | AsyncIterable[bytes | memoryview], timeout_seconds: float
    ) -> None:
        super().__init__(source)
        self._size = len(source) if isinstance(source, bytes) else None
        self._timeout_seconds = timeout_seconds
        self.source_error: Exception | None = None
        self.written = asyncio.Event()

    def decode(self, encoding: str = "utf-8", errors: str = "strict") -> str:
        raise TypeError("a streamed request body cannot be decoded")

    async def write(self, writer: AbstractStreamWriter) -> None:
        async for chunk in self._iterate_source():
            view = memoryview(chunk).cast("B")
            async with limit_wait(self._timeout_seconds) as restart_timeout:
                for start in range(0, len(view), _CHUNK_BYTES):
                    await writer.write(view[start : start + _CHUNK_BYTES])
                    await writer.drain()
                    restart_timeout()
        self.written.set()

    async def _iterate_source(self) -> AsyncIterator[bytes | memoryview]:
        if isinstance(self._value, bytes):
            yield self._value
            return
        try:
            async for chunk in self._value:
                yield chunk
        except Exception as error:
            self.source_error = error
            raise


@asynccontextmanager
async def _limit_response_wait(
    url: str, body: _Body | None, timeout_seconds: float
) -> AsyncIterator[None]:
    """After a half-close aiohttp stops its read timeout, while TLS still waits to flush `body`."""
    try:
        async with limit_wait(timeout_seconds, body.written) if body else nullcontext():
            yield
    except TimeoutError as error:
        raise _convert_error(url, error) from error


@asynccontextmanager
async def limit_wait(
    timeout_seconds: float, start_event: asyncio.Event | None = None
) -> AsyncIterator[Callable[[], None]]:
    """Like `asyncio.timeout`, but a delay of this process's event loop counts as one step.

    Connecting takes several loop iterations. With a plain timeout, a process that runs thousands
    of devices would time out on healthy servers, and its retries would sustain the overload.
    The context's value restarts the timeout, which does not run before `start_event` is set.
    """
    loop = asyncio.get_running_loop()
    timer: asyncio.TimerHandle
    remaining_count = _TIMEOUT_STEP_COUNT

    def restart_timeout() -> None:
        nonlocal remaining_count
        # The present step has partly elapsed.
        remaining_count = _TIMEOUT_STEP_COUNT + 1

    def count_step() -> None:
        nonlocal timer, remaining_count
        if start_event and not start_event.is_set():
            restart_timeout()
        remaining_count -= 1
        if remaining_count == 0:
            timeout.reschedule(0)
        else:
            timer = loop.call_later(step_seconds, count_step)

    step_seconds = timeout_seconds / _TIMEOUT_STEP_COUNT
    async with asyncio.timeout(None) as timeout:
        timer = loop.call_later(step_seconds, count_step)
        try:
            yield restart_timeout
        finally:
            timer.cancel()


async def _iterate_response(
    response: aiohttp.ClientResponse, timeout_seconds: float
) -> AsyncIterator[bytes]:
    content = response.content
    try:
        while not content.at_eof():
            # After a framing error, aiohttp stops its read timeout and does not fail the reader.
            async with nullcontext() if content.is_eof() else limit_wait(timeout_seconds):
                chunk, _ = await content.readchunk()
            if chunk:
                yield chunk
    except (aiohttp.ClientError, HttpProcessingError, TimeoutError) as error:
        raise _convert_error(str(response.url), error) from error


async def _prevent_implicit_retry(
    request: aiohttp.ClientRequest, handler: aiohttp.ClientHandlerType
) -> aiohttp.ClientResponse:
    # aiohttp repeats a PUT after one of its own connection errors, with a partly consumed body.
    try:
        return await handler(request)
    except (aiohttp.ClientError, OSError) as error:
        raise _convert_error(str(request.url), error) from error


@functools.cache
def _get_default_context() -> ssl.SSLContext:
    """Loading the system's certificates takes tens of milliseconds, so it is done once."""
    return create_resuming_context(None)


def create_socket(
    address_info: aiohttp.AddrInfoType, on_connect: Callable[[], None] | None = None
) -> socket.socket:
    if on_connect:
        on_connect()
    connection = socket.socket(*address_info[:3])
    # Otherwise the kernel queues megabytes of an upload, and the read timeout expires while a
    # slow link is still sending them.
    # Some kernels lack the option.
    with suppress(OSError):
        connection.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, _CHUNK_BYTES)
    limit_retransmission_timeout(connection)
    return connection


def _convert_error(url: str, error: Exception) -> TransportError:
    if isinstance(error, aiohttp.ClientHttpProxyError):
        # Its text has the proxy's URL, which may contain a password.
        return TransportError(f"{url}: the proxy refused the tunnel with status {error.status}")
    if isinstance(error, aiohttp.ClientConnectorError) and isinstance(
        error.os_error, ConnectionResetError
    ):
        return HandshakeClosedError(f"{url}: {error}")
    return TransportError(f"{url}: {str(error) or type(error).__name__}")
