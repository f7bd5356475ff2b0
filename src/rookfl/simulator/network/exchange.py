"""One HTTP/1.1 request and its response on a `Channel`."""

from collections.abc import Callable
from typing import Self

import httptools

from rookfl.client.http.transport import Request, Response, TransportError
from rookfl.simulator.network.channel import CHANNEL_ERRORS, Channel

# A body up to this size shares a write with its head.
_MAX_JOINED_SIZE = 16 * 1024
_MAX_CHUNK_SIZE = 256 * 1024
# Filled and parsed without an await in between, so all exchanges share it.
_SCRATCH = memoryview(bytearray(_MAX_CHUNK_SIZE))


class Exchange:
    """Iterating over it yields the response's body. The parser calls the `on_` methods."""

    def __init__(
        self,
        channel: Channel,
        request: Request,
        timeout_seconds: float,
        record_delay: Callable[[float], None],
    ) -> None:
        self._record_delay = record_delay
        self._channel, self._request, self._timeout_seconds = channel, request, timeout_seconds
        self._parser: httptools.HttpResponseParser | None = httptools.HttpResponseParser(self)
        self._status = 0
        self._headers: dict[str, str] = {}
        self._parts: list[bytes] = []
        self._is_sent = self._is_received = self._is_keep_alive = False

    def finish(self) -> bool:
        """Return whether the channel can carry another exchange."""
        # The parser refers to this object.
        self._parser = None
        return self._is_sent and self._is_received and self._is_keep_alive

    async def send_request(self, authority: str, target: str) -> Response:
        """Return once the response's head has arrived, which may be before the body is sent."""
        request, body = self._request, self._request.body
        lines = [f"{name}: {value}\r\n" for name, value in request.headers.items()]
        head = f"{request.method} {target} HTTP/1.1\r\nHost: {authority}\r\n{''.join(lines)}\r\n"
        if body is None or (isinstance(body, bytes) and len(body) <= _MAX_JOINED_SIZE):
            await self._write_content(head.encode() + (body or b""))
        else:
            await self._write_content(head.encode())
            if isinstance(body, bytes):
                await self._write_content(memoryview(body))
            else:
                async for chunk in body:
                    await self._write_content(memoryview(chunk).cast("B"))
                    if self._status:
                        break
        self._is_sent = not self._status
        while not self._status:
            await self._receive_input()
        return Response(self._status, self._headers, self)

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> bytes:
        while not self._parts:
            if self._is_received:
                raise StopAsyncIteration
            await self._receive_input()
        parts, self._parts = self._parts, []
        return b"".join(parts)

    def on_header(self, name: bytes, value: bytes) -> None:
        self._headers[name.decode("latin-1").lower()] = value.decode("latin-1")

    def on_headers_complete(self) -> None:
        assert self._parser is not None
        self._status = self._parser.get_status_code()
        self._is_keep_alive = self._parser.should_keep_alive()

    def on_body(self, content: bytes) -> None:
        self._parts.append(content)

    def on_message_complete(self) -> None:
        self._is_received = True

    async def _write_content(self, content: bytes | memoryview) -> None:
        """Write nothing if the server has already replied."""
        try:
            if self._channel.has_input:
                self._parse_available()
            if not self._status:
                await self._channel.write_all(content, self._timeout_seconds)
        except CHANNEL_ERRORS as error:
            raise create_transport_error(self._request.url, error) from error

    async def _receive_input(self) -> None:
        try:
            if not self._channel.has_input:
                self._record_delay(await self._channel.wait_for_input(self._timeout_seconds))
            self._parse_available()
        except CHANNEL_ERRORS as error:
            raise create_transport_error(self._request.url, error) from error

    def _parse_available(self) -> None:
        assert self._parser is not None
        size = 0
        while size < _MAX_CHUNK_SIZE and not self._is_received:
            if (read_size := self._channel.read_available(_SCRATCH[size:])) is None:
                return
            if not read_size:
                self._handle_end()
                return
            content, size = _SCRATCH[size : size + read_size], size + read_size
            try:
                self._parser.feed_data(content)
            except (httptools.HttpParserError, httptools.HttpParserUpgrade) as error:
                raise ConnectionError(f"the response is not valid HTTP: {error}") from error

    def _handle_end(self) -> None:
        is_framed = "content-length" in self._headers or "transfer-encoding" in self._headers
        if self._status and not is_framed:
            self._is_received = True
        # The bytes before the end are delivered first, so that a download can resume after them.
        elif not self._parts:
            raise ConnectionError("the server closed the connection before the response ended")


def create_transport_error(url: str, error: Exception) -> TransportError:
    return TransportError(f"{url}: {str(error) or type(error).__name__}")
