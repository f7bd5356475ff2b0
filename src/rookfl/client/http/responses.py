"""Conversion of an HTTP response to a message or an error."""

import http.client
import random
import re
import time
from contextlib import suppress
from http import HTTPStatus
from typing import TypeVar

import msgspec

from rookfl.client.http.transport import Response
from rookfl.protocol.device import SERVER_TIMING_HEADER
from rookfl.protocol.errors import (
    ErrorReply,
    ProtocolError,
    RetryableError,
    UnavailableError,
    parse_error_reply,
)

T = TypeVar("T")

_MAX_RETRY_AFTER_SECONDS = 3600
_SERVER_WAIT_PATTERN = re.compile(r"(?:^|,)\s*wait;dur=([0-9]{1,9})")


class ThrottledError(RetryableError):
    """The cluster is overloaded. No node should get a retry before the monotonic `retry_time`."""

    def __init__(self, error: RetryableError, delay_seconds: float) -> None:
        super().__init__(error.code, error.message, error.url)
        self.retry_time = time.monotonic() + delay_seconds


def get_retry_time(error: RetryableError) -> float:
    """Return the earliest monotonic time for a retry."""
    return error.retry_time if isinstance(error, ThrottledError) else 0.0


def parse_error_response(url: str, status: int, content: bytes) -> ProtocolError:
    """Convert an error response, which may come from a proxy instead of a node."""
    try:
        return parse_error_reply(msgspec.json.decode(content, type=ErrorReply))
    except (msgspec.DecodeError, UnicodeDecodeError):
        # Only a node's refusal is final. Another entry URL may have a working proxy.
        status_text = f"{status} {http.client.responses.get(status, '')}".strip()
        return UnavailableError(f"{url}: HTTP status {status_text} without a rookfl error body")


def parse_server_wait(response: Response) -> float:
    """Return the seconds from the request's arrival to the response, or 0 if they are unknown."""
    for name, value in response.headers.items():
        if name.lower() == SERVER_TIMING_HEADER.lower() and (
            match := _SERVER_WAIT_PATTERN.search(value)
        ):
            return int(match[1]) / 1000
    return 0.0


async def check_status(url: str, response: Response) -> None:
    if response.status < HTTPStatus.MULTIPLE_CHOICES:
        return
    error = parse_error_response(url, response.status, await response.read_body())
    headers = {name.lower(): value for name, value in response.headers.items()}
    # The header's other form is a date, and a device's clock may be wrong.
    retry_after = re.fullmatch(r"[0-9]{1,9}", headers.get("retry-after", ""))
    if isinstance(error, RetryableError) and retry_after:
        seconds = min(int(retry_after[0]), _MAX_RETRY_AFTER_SECONDS)
        raise ThrottledError(error, random.uniform(1, 2) * seconds)
    raise error


async def read_message(url: str, response: Response, reply_type: type[T]) -> T:
    content = await response.read_body()
    try:
        return msgspec.json.decode(content, type=reply_type)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        # A held response has sent its status before it knows its outcome.
        with suppress(msgspec.DecodeError, UnicodeDecodeError):
            raise parse_error_reply(msgspec.json.decode(content, type=ErrorReply)) from None
        raise UnavailableError(f"{url}: the reply is invalid: {error}") from error
