"""Requests and responses, and the parsing and formatting of their heads."""

import functools
import time
from collections.abc import Callable, Mapping
from email.utils import formatdate
from http import HTTPStatus

import httptools
import msgspec

from rookfl.http_server.bodies import Body, ChunkedBody, FramedBody, GzipBody, SizedBody
from rookfl.http_server.connections import Connection
from rookfl.http_server.stream import Stream, move_prefix
from rookfl.node.listener import JSON_HEADERS
from rookfl.protocol.errors import ErrorCode, RefusalError

MAX_HEAD_SIZE = 16 * 1024

# Without these a body is plain bytes of a declared length.
_BODY_HEADERS = frozenset(["content-encoding", "expect", "transfer-encoding"])


class ReceivedBody:
    """A body that arrived whole with its head, as that of a check-in does."""

    is_consumed = True

    def __init__(self, content: bytearray) -> None:
        self.content = content
        self.size = len(content)

    async def read_into(self, target: memoryview) -> int:
        return move_prefix(self.content, target)


class Request(msgspec.Struct, frozen=True):
    connection: Connection
    method: str
    path: str
    query: str
    # Names are lowercase. Repeated headers are joined with commas.
    headers: Mapping[str, str]
    body: Body
    framed_body: FramedBody | ReceivedBody
    is_keep_alive: bool


class Response(msgspec.Struct, frozen=True):
    status: HTTPStatus
    # Written as they are, so no value may come from a client.
    headers: Mapping[str, str]
    body: bytes | memoryview
    # Called once the kernel has taken the last byte of `body`.
    on_sent: Callable[[], None] | None = None
    # Stays referenced while `body` is being sent, for a cache that holds it weakly.
    body_owner: object = None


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


def create_json_response(message: object) -> Response:
    return Response(HTTPStatus.OK, JSON_HEADERS, msgspec.json.encode(message))


async def receive_request(connection: Connection) -> Request:
    """Return the next request once its head has arrived."""
    stream = connection.stream
    await stream.wait_for_request()
    while not (stream.pending and (content := _pop_head(stream.pending))):
        await stream.receive_pending()
    stream.start_request()
    head = _Head()
    parser = httptools.HttpRequestParser(head)
    try:
        try:  # noqa: SIM105 (`contextlib.suppress` takes 5% of this function's time)
            parser.feed_data(content)
        except httptools.HttpParserUpgrade:
            pass  # A server may ignore `Upgrade`, which `curl --http2` sends.
        url = httptools.parse_url(head.target)
    except httptools.HttpParserError as error:
        raise _create_request_error(f"the request is not valid HTTP: {error}") from error

    headers = head.headers
    is_http_11 = parser.get_http_version() == "1.1"
    body, framed_body = _create_body(stream, headers, is_http_11)
    method = parser.get_method().decode()
    path, query = (url.path or b"/").decode("latin-1"), (url.query or b"").decode("latin-1")
    is_keep_alive = is_http_11 and "close" not in headers.get("connection", "").lower()
    return Request(connection, method, path, query, headers, body, framed_body, is_keep_alive)


def format_response_head(response: Response, is_keep_alive: bool) -> bytes:
    head = _format_first_lines(response.status, is_keep_alive, int(time.time()))
    # A cache would apply the length in a 304 response to its stored copy.
    if response.status not in (204, 304):
        head += f"Content-Length: {len(response.body)}\r\n"
    for name, value in response.headers.items():
        head += f"{name}: {value}\r\n"
    return (head + "\r\n").encode()


def format_chunked_head() -> bytes:
    """Return the head of a JSON response whose body a proxy must pass on at once."""
    headers = {**JSON_HEADERS, "Transfer-Encoding": "chunked", "X-Accel-Buffering": "no"}
    lines = "".join(f"{name}: {value}\r\n" for name, value in headers.items())
    return f"{_format_first_lines(HTTPStatus.OK, True, int(time.time()))}{lines}\r\n".encode()


def _create_body(
    stream: Stream, headers: dict[str, str], is_http_11: bool
) -> tuple[Body, FramedBody | ReceivedBody]:
    """Return the decoded body, and the body as it is sent."""
    # The parser allows any number of leading zeros, and `int` raises beyond 4,300 digits.
    size = int(headers.get("content-length", "").lstrip("0") or 0)
    if size <= len(stream.pending) and _BODY_HEADERS.isdisjoint(headers):
        body = ReceivedBody(_pop_prefix(stream.pending, size))
        return body, body
    expects_continue = is_http_11 and headers.get("expect", "").lower() == "100-continue"
    framed_body: FramedBody
    if "transfer-encoding" not in headers:
        framed_body = SizedBody(stream, expects_continue, size)
    elif is_http_11 and headers["transfer-encoding"].lower() == "chunked":
        framed_body = ChunkedBody(stream, expects_continue)
    else:
        raise _create_request_error("the only supported Transfer-Encoding is chunked, in HTTP/1.1")
    encoding = headers.get("content-encoding", "identity").lower()
    if encoding not in ("identity", "gzip"):
        raise _create_request_error("the only supported Content-Encoding is gzip")
    return GzipBody(framed_body) if encoding == "gzip" else framed_body, framed_body


def _pop_head(pending: bytearray) -> bytearray | None:
    # Some clients send an empty line after a body.
    while pending.startswith(b"\r\n"):
        del pending[:2]
    end = pending.find(b"\r\n\r\n", 0, MAX_HEAD_SIZE)
    if end >= 0:
        return _pop_prefix(pending, end + 4)
    if len(pending) >= MAX_HEAD_SIZE:
        raise _create_request_error(f"the request's head exceeds {MAX_HEAD_SIZE} bytes")
    return None


def _pop_prefix(content: bytearray, size: int) -> bytearray:
    prefix = content[:size]
    del content[:size]
    return prefix


@functools.lru_cache(maxsize=32)
def _format_first_lines(status: HTTPStatus, is_keep_alive: bool, timestamp: int) -> str:
    lines = [f"HTTP/1.1 {status.value} {status.phrase}"]
    lines.append(f"Date: {formatdate(timestamp, usegmt=True)}")
    if not is_keep_alive:
        lines.append("Connection: close")
    return "\r\n".join([*lines, ""])


def _create_request_error(message: str) -> RefusalError:
    return RefusalError(ErrorCode.INVALID_REQUEST, message)
