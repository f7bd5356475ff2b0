"""HTTP listeners, credentials, and the JSON form of replies and errors."""

import contextlib
import hmac
import re
import socket
from collections.abc import AsyncIterator, Iterable, Sequence

import msgspec
from aiohttp import web
from aiohttp.http import HttpProcessingError
from aiohttp.typedefs import Handler, Middleware

from rookfl.cluster.config import ListenerConfig, TlsConfig
from rookfl.protocol.config_files import ConfigError
from rookfl.protocol.errors import (
    HTTP_STATUSES,
    ErrorCode,
    ProtocolError,
    RefusalError,
    create_error_reply,
)

READY_PATH = "/health/ready"

_BACKLOG = 16_384
_KEEPALIVE_SECONDS = 75.0
# A client that is still writing sees a reset, not the refusal, unless its body is read to the end.
_LINGER_SECONDS = 120.0
_SHUTDOWN_SECONDS = 0.1
# Without this limit the kernel buffers megabytes of the model for every slow download.
_MAX_UNSENT_BYTES = 256 * 1024


def create_json_response(message: object, status: int = 200) -> web.Response:
    return web.Response(
        body=msgspec.json.encode(message),
        status=status,
        content_type="application/json",
        headers={"Cache-Control": "no-store"},
    )


def get_bearer_token(request: web.Request) -> str:
    scheme, _, token = request.headers.get("Authorization", "").partition(" ")
    if scheme.lower() != "bearer":
        raise RefusalError(ErrorCode.UNAUTHENTICATED, "the request has no bearer token")
    return token.strip()


def create_token_middleware(expected_token: str, token_name: str) -> Middleware:
    @web.middleware
    async def check_token(request: web.Request, handler: Handler) -> web.StreamResponse:
        if request.path != READY_PATH:
            token = get_bearer_token(request).encode(errors="surrogateescape")
            if not hmac.compare_digest(token, expected_token.encode()):
                message = f"the bearer token is not the {token_name}"
                raise RefusalError(ErrorCode.UNAUTHENTICATED, message)
        return await handler(request)

    return check_token


def parse_integer(text: str, name: str, code: ErrorCode = ErrorCode.INVALID_REQUEST) -> int:
    if not re.fullmatch(r"[0-9]{1,16}", text) or int(text) >= 2**53:
        message = f"{name} is {text[:40]!r}; expected a decimal integer below 2^53 with no sign"
        raise RefusalError(code, message)
    return int(text)


@web.middleware
async def _convert_errors(request: web.Request, handler: Handler) -> web.StreamResponse:
    try:
        return await handler(request)
    except ProtocolError as caught:
        error = caught
    except (web.HTTPNotFound, web.HTTPMethodNotAllowed):
        error = RefusalError(ErrorCode.NOT_FOUND, f"no route for {request.method} on this path")
    except web.HTTPRequestEntityTooLarge as caught:
        error = RefusalError(ErrorCode.OVERSIZED_BODY, caught.text or "")
    except (web.RequestPayloadError, HttpProcessingError, ConnectionError) as caught:
        error = RefusalError(ErrorCode.TRUNCATED_BODY, f"cannot read the body: {caught}")
    return create_json_response(create_error_reply(error), HTTP_STATUSES[ErrorCode(error.code)])


@contextlib.asynccontextmanager
async def serve_routes(
    listener: ListenerConfig,
    tls: TlsConfig | None,
    routes: Iterable[web.AbstractRouteDef],
    middlewares: Sequence[Middleware],
    max_body_size: int,
) -> AsyncIterator[None]:
    """Listen for the duration of the context. A handler is cancelled if its client disconnects."""
    application = web.Application(
        middlewares=[_convert_errors, *middlewares], client_max_size=max_body_size
    )
    application.add_routes(routes)
    try:
        ssl_context = tls.create_server_context() if tls else None
        family = socket.AF_INET6 if ":" in listener.host else socket.AF_INET
        server_socket = socket.create_server((listener.host, listener.port), family=family)
    except OSError as error:
        raise ConfigError(f"cannot listen on {listener.host}:{listener.port}: {error}") from error
    server_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, _MAX_UNSENT_BYTES)
    runner = web.AppRunner(
        application,
        access_log=None,
        handler_cancellation=True,
        keepalive_timeout=_KEEPALIVE_SECONDS,
        lingering_time=_LINGER_SECONDS,
        shutdown_timeout=_SHUTDOWN_SECONDS,
    )
    await runner.setup()
    try:
        await web.SockSite(runner, server_socket, ssl_context=ssl_context, backlog=_BACKLOG).start()
        yield
    finally:
        await runner.cleanup()
