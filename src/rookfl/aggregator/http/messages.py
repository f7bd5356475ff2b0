"""Requests and responses, and the parsing and formatting of their heads."""

import contextlib
import functools
import time
from collections.abc import Callable, Mapping
from email.utils import formatdate
from http import HTTPStatus

import httptools
import msgspec

from rookfl.aggregator.http.bodies import Body, ChunkedBody, FramedBody, GzipBody, SizedBody
from rookfl.aggregator.http.connections import Connection
from rookfl.aggregator.http.stream import Stream
from rookfl.protocol.errors import ErrorCode, RefusalError

MAX_HEAD_SIZE = 16 * 1024

_JSON_HEADERS = {"Content-Type": "application/json", "Cache-Control": "no-store"}
_IGNORE_UPGRADE = contextlib.suppress(httptools.HttpParserUpgrade)
_STATUS_LINES = {status: f"HTTP/1.1 {status.value} {status.phrase}" for status in HTTPStatus}


class Request(msgspec.Struct, frozen=True):
    connection: Connection
    method: str
    path: str
    query: str
    # Names are lowercase. Repeated headers are joined with commas.
    headers: Mapping[str, str]
    body: Body
    framed_body: FramedBody
    is_keep_alive: bool


class Response(msgspec.Struct, frozen=True):
    status: HTTPStatus
    # Written as they are, so no value may come from a client.
    headers: Mapping[str, str]
    body: bytes | memoryview
    # Called once the kernel has taken the last byte of `body`.
    on_sent: Callable[[], None] | None = None


class _Head:
    """Collects the parser's callbacks."""

    def __init__(self) -> None:
        self.target = b""
        self.headers: dict[str, str] = {}

    def on_url(self, part: bytes) -> None:
        self.target += part

    def on_header(self, name: bytes, value: bytes) -> None:
        key, text = name.decode("latin-1").lower(), value.decode("latin-1").strip(" \t")
        self.headers[key] = f"{self.headers[key]}, {text}" if key in self.headers else text


def create_json_response(message: object, status: HTTPStatus = HTTPStatus.OK) -> Response:
    return Response(status, _JSON_HEADERS, msgspec.json.encode(message))


async def receive_request(connection: Connection) -> Request:
    """Return the next request once its head has arrived."""
    stream = connection.stream
    content = await _receive_head(stream)
    head = _Head()
    parser = httptools.HttpRequestParser(head)
    try:
        # A server may ignore `Upgrade`, which `curl --http2` sends.
        with _IGNORE_UPGRADE:
            parser.feed_data(content)
        url = httptools.parse_url(head.target)
    except httptools.HttpParserError as error:
        raise _create_request_error(f"the request is not valid HTTP: {error}") from error

    headers = head.headers
    is_http_11 = parser.get_http_version() == "1.1"
    expects_continue = is_http_11 and headers.get("expect", "").lower() == "100-continue"
    framed_body: FramedBody
    if "transfer-encoding" not in headers:
        # The parser allows any number of leading zeros, and `int` raises beyond 4,300 digits.
        size = int(headers.get("content-length", "").lstrip("0") or 0)
        framed_body = SizedBody(stream, expects_continue, size)
    elif is_http_11 and headers["transfer-encoding"].lower() == "chunked":
        framed_body = ChunkedBody(stream, expects_continue)
    else:
        raise _create_request_error("the only supported Transfer-Encoding is chunked, in HTTP/1.1")
    encoding = headers.get("content-encoding", "identity").lower()
    if encoding not in ("identity", "gzip"):
        raise _create_request_error("the only supported Content-Encoding is gzip")
    return Request(
        connection=connection,
        method=parser.get_method().decode(),
        path=(url.path or b"/").decode("latin-1"),
        query=(url.query or b"").decode("latin-1"),
        headers=headers,
        body=GzipBody(framed_body) if encoding == "gzip" else framed_body,
        framed_body=framed_body,
        is_keep_alive=is_http_11 and "close" not in headers.get("connection", "").lower(),
    )


def format_response_head(response: Response, is_keep_alive: bool) -> bytes:
    head = f"{_STATUS_LINES[response.status]}\r\nDate: {_format_date(int(time.time()))}\r\n"
    # A cache would apply the length in a 304 response to its stored copy.
    if response.status is not HTTPStatus.NOT_MODIFIED:
        head += f"Content-Length: {len(response.body)}\r\n"
    # HTTP requires the challenge, and some clients raise an I/O error on a 401 without one.
    if response.status is HTTPStatus.UNAUTHORIZED:
        head += "WWW-Authenticate: Bearer\r\n"
    for name, value in response.headers.items():
        head += f"{name}: {value}\r\n"
    return (head + ("\r\n" if is_keep_alive else "Connection: close\r\n\r\n")).encode()


async def _receive_head(stream: Stream) -> bytearray:
    await stream.wait_for_request()
    while True:
        # Some clients send an empty line after a body.
        while stream.pending.startswith(b"\r\n"):
            del stream.pending[:2]
        end = stream.pending.find(b"\r\n\r\n", 0, MAX_HEAD_SIZE)
        if end >= 0:
            head = stream.pending[: end + 4]
            del stream.pending[: end + 4]
            stream.start_request()
            return head
        if len(stream.pending) >= MAX_HEAD_SIZE:
            raise _create_request_error(f"the request's head exceeds {MAX_HEAD_SIZE} bytes")
        await stream.receive_pending()


@functools.lru_cache(maxsize=1)
def _format_date(timestamp: int) -> str:
    return formatdate(timestamp, usegmt=True)


def _create_request_error(message: str) -> RefusalError:
    return RefusalError(ErrorCode.INVALID_REQUEST, message)
