"""A node's log: one JSON object per line, bounded in rate (docs/monitoring.md)."""

import asyncio
import logging
import time
import traceback
from collections import Counter
from dataclasses import dataclass
from datetime import UTC, datetime
from typing import Any

import msgspec

from rookfl.protocol.errors import UnavailableError

# All output of an etcd member passes through one statement.
BURST_RECORD_COUNT = 300
RECORDS_PER_SECOND = 2.0
MAX_MESSAGE_LENGTH = 2000

# The keys of a logging call's `extra` that become fields.
_EXTRA_FIELDS = ("event", "suppressed_count")

# When a connection attempt is cancelled, as by a hedged request, uvloop still processes a handshake
# reply that arrives in the same loop iteration. These are the messages and the innermost functions
# of the resulting errors, which affect no request (journal/faults-found.md).
_CANCELLED_HANDSHAKE_ERRORS = {
    ("Fatal error on SSL protocol", "uvloop.loop.UVHandle._ensure_alive"),
    ("Future exception was never retrieved", "uvloop.loop.SSLProtocol._on_handshake_complete"),
}

# The records of this process by level, suppressed ones included.
record_counts: Counter[str] = Counter()


class JsonFormatter(logging.Formatter):
    def __init__(self, node_name: str) -> None:
        super().__init__()
        self._node_name = node_name

    def format(self, record: logging.LogRecord) -> str:
        message = record.getMessage()
        if record.name == "asyncio":
            # The other lines are the repr of a task or callback, with its arguments.
            message = message.partition("\n")[0].partition("(")[0]
        fields: dict[str, object] = {
            "time": datetime.fromtimestamp(record.created, UTC),
            "level": record.levelname.lower(),
            "node": self._node_name,
            "logger": record.name,
            "message": _limit_text(message),
            **{name: getattr(record, name) for name in _EXTRA_FIELDS if hasattr(record, name)},
        }
        if record.exc_info and (error := record.exc_info[1]):
            fields["exception"] = _describe_exception(error)
        return msgspec.json.encode(fields).decode()


@dataclass
class _Bucket:
    token_count: float
    updated_at: float
    suppressed_count: int = 0


class RateLimitFilter(logging.Filter):
    """One token bucket per logging statement, so that a flood from one hides no other."""

    def __init__(self) -> None:
        super().__init__()
        self._buckets: dict[tuple[str, int], _Bucket] = {}

    def filter(self, record: logging.LogRecord) -> bool:
        record_counts[record.levelname.lower()] += 1
        if getattr(record, "is_unlimited", False):
            return True
        now = time.monotonic()
        key = record.pathname, record.lineno
        bucket = self._buckets.setdefault(key, _Bucket(BURST_RECORD_COUNT, now))
        refill = (now - bucket.updated_at) * RECORDS_PER_SECOND
        bucket.token_count = min(BURST_RECORD_COUNT, bucket.token_count + refill)
        bucket.updated_at = now
        if bucket.token_count < 1:
            bucket.suppressed_count += 1
            return False
        bucket.token_count -= 1
        if bucket.suppressed_count:
            record.suppressed_count, bucket.suppressed_count = bucket.suppressed_count, 0
        return True


def configure_logging(node_name: str) -> None:
    """Send this process's log and warnings to stderr."""
    handler = logging.StreamHandler()
    handler.setFormatter(JsonFormatter(node_name))
    handler.addFilter(RateLimitFilter())
    logging.basicConfig(level=logging.INFO, handlers=[handler])
    logging.captureWarnings(True)


def log_loop_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """An event loop's exception handler that omits `_CANCELLED_HANDSHAKE_ERRORS`."""
    error = context.get("exception")
    frames = traceback.extract_tb(error.__traceback__ if error else None)
    if not frames or (context["message"], frames[-1].name) not in _CANCELLED_HANDSHAKE_ERRORS:
        loop.default_exception_handler(context)


def _describe_exception(error: BaseException) -> dict[str, object]:
    frames = traceback.walk_tb(error.__traceback__)
    description: dict[str, object] = {
        "type": type(error).__name__,
        "frames": [f"{f.f_code.co_filename}:{line} {f.f_code.co_name}" for f, line in frames],
    }
    # Other messages can quote a request: aiohttp's parser quotes a malformed Authorization header.
    if isinstance(error, OSError | UnavailableError):
        description["message"] = _limit_text(str(error))
    if error.__cause__:
        description["cause"] = _describe_exception(error.__cause__)
    return description


def _limit_text(text: str) -> str:
    """JSON cannot encode the lone surrogates that stand for undecodable bytes."""
    return text[:MAX_MESSAGE_LENGTH].encode(errors="backslashreplace").decode()
