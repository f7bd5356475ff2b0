"""The aiohttp listeners of the operator API and of requests between nodes."""

import asyncio
import contextlib
import functools
from collections.abc import AsyncIterator, Iterable
from typing import TypeVar

import msgspec
from aiohttp import web
from aiohttp.http import HttpProcessingError
from aiohttp.typedefs import Handler, Middleware

from rookfl.auth.key_rings import KeyRing
from rookfl.node.accept_loop import accept_connections
from rookfl.node.certificate_reload import watch_server_context
from rookfl.node.config import ListenerConfig, TlsConfig
from rookfl.node.http_protocol import IDLE_TIMEOUT_SECONDS, limit_body_stall
from rookfl.node.listener import (
    BACKLOG,
    JSON_HEADERS,
    READY_PATH,
    encode_error,
    open_listener,
    parse_bearer_token,
)
from rookfl.node.peers.transport import BUFFER_SIZE
from rookfl.protocol.errors import (
    ErrorCode,
    ProtocolError,
    RefusalError,
)
from rookfl.storage.state.records import OversizedRecordError

# A client that is still writing sees a reset, not the refusal, unless its body is read to the end.
_LINGER_SECONDS = 120.0
_SHUTDOWN_SECONDS = 0.1

Query = TypeVar("Query")


def create_json_response(message: object) -> web.Response:
    return web.Response(body=msgspec.json.encode(message), headers=JSON_HEADERS)


def parse_query(request: web.Request, query_type: type[Query]) -> Query:
    try:
        return msgspec.convert(dict(request.query), query_type, strict=False)
    except msgspec.ValidationError as error:
        raise RefusalError(ErrorCode.INVALID_REQUEST, f"the query is invalid: {error}") from error


def has_token(request: web.Request, key_ring: KeyRing) -> bool:
    return key_ring.accepts_token(parse_bearer_token(request.headers.get("Authorization", "")))


def create_token_middleware(key_ring: KeyRing, token_name: str) -> Middleware:
    @web.middleware
    async def check_token(request: web.Request, handler: Handler) -> web.StreamResponse:
        if request.path != READY_PATH and not has_token(request, key_ring):
            message = f"the bearer token is not the {token_name}"
            raise RefusalError(ErrorCode.UNAUTHENTICATED, message)
        return await handler(request)

    return check_token


@web.middleware
async def _convert_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except ProtocolError as caught:
        error = caught
    except OversizedRecordError as caught:
        error = RefusalError(ErrorCode.OVERSIZED_BODY, str(caught))
    except (web.HTTPNotFound, web.HTTPMethodNotAllowed):
        error = RefusalError(ErrorCode.NOT_FOUND, f"no route for {request.method} on this path")
    except web.HTTPRequestEntityTooLarge as caught:
        error = RefusalError(ErrorCode.OVERSIZED_BODY, caught.text or "")
    except (web.RequestPayloadError, HttpProcessingError, ConnectionError) as caught:
        error = RefusalError(ErrorCode.TRUNCATED_BODY, f"cannot read the body: {caught}")
    status, headers, body = encode_error(error)
    return web.Response(status=status, headers=headers, body=body)


@contextlib.asynccontextmanager
async def serve_routes(
    listener: ListenerConfig,
    tls: TlsConfig | None,
    routes: Iterable[web.AbstractRouteDef],
    token_middleware: Middleware,
    max_body_size: int,
    protocol_type: type[web.RequestHandler] = web.RequestHandler,
) -> AsyncIterator[None]:
    """Listen for the duration of the context. A handler is cancelled if its client disconnects."""
    application = web.Application(
        middlewares=[_convert_errors, token_middleware, limit_body_stall],
        client_max_size=max_body_size,
    )
    application.add_routes(routes)
    server_socket, ssl_context = open_listener(listener, tls)
    if tls and ssl_context:
        watch_server_context(tls, ssl_context)
    runner = web.AppRunner(
        application, handler_cancellation=True, shutdown_timeout=_SHUTDOWN_SECONDS
    )
    await runner.setup()
    assert runner.server is not None
    loop = asyncio.get_running_loop()
    create_protocol = functools.partial(
        protocol_type,
        runner.server,
        loop=loop,
        access_log=None,  # type: ignore[arg-type]
        keepalive_timeout=IDLE_TIMEOUT_SECONDS,
        lingering_time=_LINGER_SECONDS,
        read_bufsize=BUFFER_SIZE,
    )
    try:
        server_socket.setblocking(False)
        server_socket.listen(BACKLOG)
        task = asyncio.create_task(accept_connections(server_socket, ssl_context, create_protocol))
        try:
            yield
        finally:
            task.cancel()
            await asyncio.wait([task])
    finally:
        server_socket.close()
        await runner.cleanup()
