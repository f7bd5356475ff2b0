"""The request loop of each connection, and the listener."""

import asyncio
import contextlib
import logging
import resource
from collections.abc import AsyncIterator, Awaitable, Callable

from rookfl.aggregator.http.messages import (
    Request,
    Response,
    create_json_response,
    format_response_head,
    receive_request,
)
from rookfl.aggregator.http.stream import Stream
from rookfl.cluster.config import ListenerConfig, TlsConfig
from rookfl.protocol.errors import (
    HTTP_STATUSES,
    ErrorCode,
    ProtocolError,
    UnavailableError,
    create_error_reply,
)
from rookfl.server.listener import BACKLOG, open_listener

logger = logging.getLogger(__name__)

Handler = Callable[[Request], Awaitable[Response]]

_LINGER_SECONDS = 120.0
# The other descriptors are left for etcd, peers and spilled uploads.
_CONNECTION_SHARE = 0.8


@contextlib.asynccontextmanager
async def serve_requests(
    listener: ListenerConfig, tls: TlsConfig | None, handler: Handler
) -> AsyncIterator[None]:
    """Listen for the duration of the context. A handler is cancelled if its client disconnects."""
    streams: set[Stream] = set()
    max_connection_count = _CONNECTION_SHARE * resource.getrlimit(resource.RLIMIT_NOFILE)[0]

    async def serve_stream(stream: Stream) -> None:
        if len(streams) >= max_connection_count:
            response = _create_error_response(UnavailableError("too many open connections"))
            await stream.send(format_response_head(response, is_keep_alive=False), response.body)
            return
        streams.add(stream)
        try:
            await serve_connection(stream, handler)
        finally:
            streams.discard(stream)

    server_socket, ssl_context = open_listener(listener, tls)
    server = await asyncio.get_running_loop().create_server(
        lambda: Stream(serve_stream), sock=server_socket, ssl=ssl_context, backlog=BACKLOG
    )
    try:
        yield
    finally:
        server.close()
        for stream in list(streams):
            stream.abort()


async def serve_connection(stream: Stream, handler: Handler) -> None:
    while await _serve_request(stream, handler):
        pass


async def _serve_request(stream: Stream, handler: Handler) -> bool:
    """Answer one request, and return whether the connection can carry another."""
    request = None
    try:
        request = await receive_request(stream)
        response = await handler(request)
    except ProtocolError as error:
        response = _create_error_response(error)
    except Exception:
        logger.exception("a request failed")
        response = _create_error_response(UnavailableError("the server has an internal error"))

    is_consumed = request is not None and request.framed_body.is_consumed
    is_keep_alive = request is not None and request.is_keep_alive and is_consumed
    has_body = request is None or request.method != "HEAD"
    head = format_response_head(response, is_keep_alive)
    await stream.send(head, response.body if has_body else b"")
    if request is None or not is_consumed:
        await _discard_input(stream)
    return is_keep_alive


async def _discard_input(stream: Stream) -> None:
    """A client that is still writing would see a reset, and not the response, after a close."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(_LINGER_SECONDS):
            while True:
                stream.pending.clear()
                stream.record_activity()
                await stream.receive_pending()


def _create_error_response(error: ProtocolError) -> Response:
    return create_json_response(create_error_reply(error), HTTP_STATUSES[ErrorCode(error.code)])
