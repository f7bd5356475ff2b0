"""What the handlers of all parts of the protocol share."""

from collections.abc import Awaitable, Callable
from urllib.parse import parse_qsl

from rookfl.http_server.messages import Request, Response
from rookfl.node.listener import parse_bearer_token, parse_integer
from rookfl.protocol.errors import (
    ErrorCode,
    RefusalError,
)

# The method, the path's template, and a handler that takes the request and the path's parameters.
Route = tuple[str, str, Callable[..., Awaitable[Response]]]
# Returns the ID of the request's device.
Authenticator = Callable[[Request], str]


def authenticate_device(identify_device: Callable[[str], str], request: Request) -> str:
    token = parse_bearer_token(request.headers.get("authorization", ""))
    device_id = identify_device(token)
    request.connection.admit_request(device_id)
    return device_id


def get_header(request: Request, name: str, default: str | None = None) -> str:
    value = request.headers.get(name.lower(), default)
    if value is None:
        raise RefusalError(ErrorCode.INVALID_REQUEST, f"the header {name} is missing")
    return value


def parse_query_integer(request: Request, name: str) -> int:
    parameters = dict(parse_qsl(request.query, keep_blank_values=True))
    return parse_integer(parameters.get(name, "0"), name)
