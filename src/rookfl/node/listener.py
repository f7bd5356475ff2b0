"""What every HTTP listener needs: its socket, its error replies, and parsers for headers."""

import re
import socket
import ssl
from collections.abc import Mapping
from http import HTTPStatus

import msgspec

from rookfl.node.config import ListenerConfig, TlsConfig
from rookfl.protocol.errors import (
    HTTP_STATUSES,
    ErrorCode,
    ProtocolError,
    RefusalError,
    create_error_reply,
)
from rookfl.system.addresses import resolve_bind_address
from rookfl.system.retransmission import TCP_NOTSENT_LOWAT
from rookfl.system.serialization.config_files import ConfigError

READY_PATH = "/health/ready"
BACKLOG = 16_384
JSON_HEADERS = {"Content-Type": "application/json", "Cache-Control": "no-store"}

# Without this limit the kernel buffers megabytes of the model for every slow download.
_MAX_UNSENT_BYTES = 256 * 1024


def open_listener(
    listener: ListenerConfig, tls: TlsConfig | None
) -> tuple[socket.socket, ssl.SSLContext | None]:
    try:
        ssl_context = tls.create_server_context() if tls else None
        address = resolve_bind_address(listener.host)
        server_socket = socket.create_server(
            (address, listener.port),
            family=socket.AF_INET6 if ":" in address else socket.AF_INET,
            dualstack_ipv6=address == "::",
        )
    except OSError as error:
        raise ConfigError(f"cannot listen on {listener.host}:{listener.port}: {error}") from error
    limit_unsent_bytes(server_socket)
    return server_socket, ssl_context


def limit_unsent_bytes(connection: socket.socket, size: int = _MAX_UNSENT_BYTES) -> None:
    connection.setsockopt(socket.IPPROTO_TCP, TCP_NOTSENT_LOWAT, size)


def encode_error(error: ProtocolError) -> tuple[HTTPStatus, Mapping[str, str], bytes]:
    """Return the status, the headers and the body of the reply."""
    status, headers = HTTP_STATUSES[ErrorCode(error.code)], JSON_HEADERS
    # HTTP requires the challenge, and some clients raise an I/O error on a 401 without one.
    if status is HTTPStatus.UNAUTHORIZED:
        headers = JSON_HEADERS | {"WWW-Authenticate": "Bearer"}
    return status, headers, msgspec.json.encode(create_error_reply(error))


def parse_bearer_token(authorization: str) -> str:
    scheme, _, token = authorization.partition(" ")
    if scheme.lower() != "bearer":
        raise RefusalError(ErrorCode.UNAUTHENTICATED, "the request has no bearer token")
    return token.strip()


def parse_integer(text: str, name: str, code: ErrorCode = ErrorCode.INVALID_REQUEST) -> int:
    # Some JSON libraries read every number as a float, and format it with a fraction.
    match = re.fullmatch(r"([0-9]{1,16})(\.0+)?", text)
    if not match or int(match[1]) >= 2**53:
        message = f"{name} is {text[:40]!r}; expected a decimal integer below 2^53 with no sign"
        raise RefusalError(code, message)
    return int(match[1])
