"""The request loop of each connection, and the listener."""

import asyncio
import contextlib
import logging
import resource
import socket
from collections.abc import AsyncIterator, Awaitable, Callable

from rookfl.aggregator.http.messages import (
    Request,
    Response,
    create_json_response,
    format_response_head,
    receive_request,
)
from rookfl.aggregator.http.scheduler import Scheduler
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

_ACCEPTS_PER_TURN = 128
# About 0.5 s of handshakes. In a longer queue every client would time out before its turn.
_TLS_BACKLOG = 512
_LINGER_SECONDS = 120.0
# The other descriptors are left for etcd, peers and spilled uploads.
_CONNECTION_SHARE = 0.8


@contextlib.asynccontextmanager
async def serve_requests(
    listener: ListenerConfig, tls: TlsConfig | None, handler: Handler
) -> AsyncIterator[None]:
    """Listen for the duration of the context. A handler is cancelled if its client disconnects."""
    server_socket, ssl_context = open_listener(listener, tls)
    max_connection_count = _CONNECTION_SHARE * resource.getrlimit(resource.RLIMIT_NOFILE)[0]
    scheduler = Scheduler()

    def accept_connections() -> None:
        # The event loop's own server accepts one connection per iteration, too few under load.
        for _ in range(_ACCEPTS_PER_TURN):
            try:
                connection, _ = server_socket.accept()
            except OSError:
                return
            if len(scheduler.streams) >= max_connection_count:
                connection.close()
                continue
            connection.setblocking(False)
            if ssl_context is not None:
                try:
                    connection = ssl_context.wrap_socket(
                        connection, True, do_handshake_on_connect=False
                    )
                except OSError:
                    continue
            scheduler.add_connection(connection, lambda stream: serve_connection(stream, handler))

    with server_socket:
        server_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        server_socket.setblocking(False)
        server_socket.listen(_TLS_BACKLOG if ssl_context else BACKLOG)
        scheduler.add_listener(server_socket, accept_connections)
        try:
            yield
        finally:
            await scheduler.close()


async def serve_connection(stream: Stream, handler: Handler) -> None:
    await stream.complete_handshake()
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
