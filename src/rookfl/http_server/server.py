"""The request loop of each connection, and the listener."""

import asyncio
import contextlib
import functools
import logging
import resource
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping

from rookfl.http_server.acceptor import Acceptor
from rookfl.http_server.connections import Connection, ConnectionTable
from rookfl.http_server.messages import (
    Request,
    Response,
    format_response_head,
    receive_request,
)
from rookfl.http_server.scheduler import Scheduler
from rookfl.http_server.stream import Stream
from rookfl.node.config import ListenerConfig, TlsConfig
from rookfl.node.listener import encode_error
from rookfl.protocol.errors import (
    ProtocolError,
    UnavailableError,
)

logger = logging.getLogger(__name__)

Handler = Callable[[Request], Awaitable[Response]]

_LINGER_SECONDS = 120.0
# The other descriptors are left for etcd, peers and spilled uploads.
_CONNECTION_SHARE = 0.8
_CHECK_INTERVAL_SECONDS = 1.0
# A cohort's burst of connections ends sooner than this.
OVERLOAD_SECONDS = 10.0


@contextlib.asynccontextmanager
async def serve_requests(
    handlers: Mapping[ListenerConfig, Handler],
    tls: TlsConfig | None,
    report_overload: Callable[[], None],
    serves_first_contacts: bool = False,
) -> AsyncIterator[ConnectionTable]:
    """Listen for the duration of the context. A handler is cancelled if its client disconnects.

    Each listener has its own accept queue and handshake threads, and they share all other limits.
    `report_overload` is called every second while handshakes or requests have a lasting backlog.
    With `serves_first_contacts`, every connection beyond the capacity is closed, so its client
    backs off, and no client gets a TLS session ticket.
    """
    max_count = int(_CONNECTION_SHARE * resource.getrlimit(resource.RLIMIT_NOFILE)[0])
    table = ConnectionTable(max_count)
    acceptors: list[Acceptor] = []

    async def check_connections() -> None:
        while True:
            await asyncio.sleep(_CHECK_INTERVAL_SECONDS)
            table.check_timeouts(asyncio.get_running_loop().time())
            for acceptor in acceptors:
                acceptor.close_shed_connections(time.monotonic())
            if any(acceptor.measure_backlog_seconds() > OVERLOAD_SECONDS for acceptor in acceptors):
                report_overload()

    async with contextlib.AsyncExitStack() as stack:
        scheduler = stack.enter_context(contextlib.closing(Scheduler(serves_first_contacts)))
        stack.push_async_callback(table.close)
        for listener, handler in handlers.items():
            serve = functools.partial(_serve_connection, handler=handler)
            add_stream = functools.partial(table.add_stream, serve=serve)
            acceptors.append(
                Acceptor(listener, tls, scheduler, add_stream, table, serves_first_contacts)
            )
            stack.callback(acceptors[-1].close)
        stack.callback(asyncio.create_task(check_connections()).cancel)
        yield table


async def _serve_connection(connection: Connection, handler: Handler) -> None:
    await connection.stream.complete_handshake()
    while await _serve_request(connection, handler):
        connection.finish_request()
    await connection.stream.prepare_close()


async def _serve_request(connection: Connection, handler: Handler) -> bool:
    """Answer one request, and return whether the connection can carry another."""
    request, stream = None, connection.stream
    try:
        request = await receive_request(connection)
        response = await handler(request)
    except ProtocolError as error:
        response = Response(*encode_error(error))
    except Exception:
        logger.exception("a request failed")
        response = Response(*encode_error(UnavailableError("the server has an internal error")))

    is_consumed = request is not None and request.framed_body.is_consumed
    is_keep_alive = (
        request is not None and request.is_keep_alive and is_consumed and connection.is_reusable()
    )
    has_body = request is None or request.method != "HEAD"
    if stream.has_sent_keepalive:
        await stream.send_last_chunk(response.body)
        return is_keep_alive
    head = format_response_head(response, is_keep_alive)
    await stream.send(head, response.body if has_body else b"")
    if has_body and response.on_sent:
        response.on_sent()
    if not is_consumed:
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
