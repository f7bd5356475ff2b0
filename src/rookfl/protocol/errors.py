"""Stable error codes. The exception type tells the caller whether to retry."""

import enum
from http import HTTPStatus

from msgspec import Struct


class ErrorCode(enum.StrEnum):
    INVALID_REQUEST = "invalid_request"
    UNAUTHENTICATED = "unauthenticated"
    FORBIDDEN = "forbidden"
    NOT_FOUND = "not_found"
    UNKNOWN_JOB = "unknown_job"
    JOB_FINISHED = "job_finished"
    JOB_EXISTS = "job_exists"
    INVALID_CONFIG = "invalid_config"
    INVALID_MODEL = "invalid_model"
    INVALID_RANGE = "invalid_range"
    INVALID_TICKET = "invalid_ticket"
    WRONG_ROUND = "wrong_round"
    ROUND_ABANDONED = "round_abandoned"
    STALE_BASE = "stale_base"
    FUTURE_BASE = "future_base"
    WRONG_BASE = "wrong_base"
    ALREADY_SUBMITTED = "already_submitted"
    UPDATE_ABORTED = "update_aborted"
    OUTCOME_EXPIRED = "outcome_expired"
    TRUNCATED_BODY = "truncated_body"
    OVERSIZED_BODY = "oversized_body"
    MALFORMED_UPDATE = "malformed_update"
    WRONG_TENSOR_NAMES = "wrong_tensor_names"
    WRONG_TENSOR_SHAPE = "wrong_tensor_shape"
    WRONG_TENSOR_DTYPE = "wrong_tensor_dtype"
    INVALID_ENCODING = "invalid_encoding"
    NON_FINITE_UPDATE = "non_finite_update"
    OUTLIER_UPDATE = "outlier_update"
    INVALID_EXAMPLE_COUNT = "invalid_example_count"
    GATE_FAILED = "gate_failed"
    BLOB_LOST = "blob_lost"
    UNAVAILABLE = "unavailable"
    WRONG_NODE = "wrong_node"
    WRONG_OFFSET = "wrong_offset"
    VERSION_BEHIND = "version_behind"


HTTP_STATUSES: dict[ErrorCode, HTTPStatus] = {
    ErrorCode.INVALID_REQUEST: HTTPStatus.BAD_REQUEST,
    ErrorCode.UNAUTHENTICATED: HTTPStatus.UNAUTHORIZED,
    ErrorCode.FORBIDDEN: HTTPStatus.FORBIDDEN,
    ErrorCode.NOT_FOUND: HTTPStatus.NOT_FOUND,
    ErrorCode.UNKNOWN_JOB: HTTPStatus.NOT_FOUND,
    ErrorCode.JOB_FINISHED: HTTPStatus.GONE,
    ErrorCode.JOB_EXISTS: HTTPStatus.CONFLICT,
    ErrorCode.INVALID_CONFIG: HTTPStatus.UNPROCESSABLE_ENTITY,
    ErrorCode.INVALID_MODEL: HTTPStatus.UNPROCESSABLE_ENTITY,
    ErrorCode.INVALID_RANGE: HTTPStatus.REQUESTED_RANGE_NOT_SATISFIABLE,
    ErrorCode.INVALID_TICKET: HTTPStatus.FORBIDDEN,
    ErrorCode.WRONG_ROUND: HTTPStatus.CONFLICT,
    ErrorCode.ROUND_ABANDONED: HTTPStatus.CONFLICT,
    ErrorCode.STALE_BASE: HTTPStatus.CONFLICT,
    ErrorCode.FUTURE_BASE: HTTPStatus.CONFLICT,
    ErrorCode.WRONG_BASE: HTTPStatus.CONFLICT,
    ErrorCode.ALREADY_SUBMITTED: HTTPStatus.CONFLICT,
    ErrorCode.UPDATE_ABORTED: HTTPStatus.CONFLICT,
    ErrorCode.OUTCOME_EXPIRED: HTTPStatus.GONE,
    ErrorCode.TRUNCATED_BODY: HTTPStatus.BAD_REQUEST,
    ErrorCode.OVERSIZED_BODY: HTTPStatus.REQUEST_ENTITY_TOO_LARGE,
    ErrorCode.MALFORMED_UPDATE: HTTPStatus.BAD_REQUEST,
    ErrorCode.WRONG_TENSOR_NAMES: HTTPStatus.UNPROCESSABLE_ENTITY,
    ErrorCode.WRONG_TENSOR_SHAPE: HTTPStatus.UNPROCESSABLE_ENTITY,
    ErrorCode.WRONG_TENSOR_DTYPE: HTTPStatus.UNPROCESSABLE_ENTITY,
    ErrorCode.INVALID_ENCODING: HTTPStatus.UNPROCESSABLE_ENTITY,
    ErrorCode.NON_FINITE_UPDATE: HTTPStatus.UNPROCESSABLE_ENTITY,
    ErrorCode.OUTLIER_UPDATE: HTTPStatus.UNPROCESSABLE_ENTITY,
    ErrorCode.INVALID_EXAMPLE_COUNT: HTTPStatus.UNPROCESSABLE_ENTITY,
    ErrorCode.GATE_FAILED: HTTPStatus.CONFLICT,
    ErrorCode.BLOB_LOST: HTTPStatus.NOT_FOUND,
    ErrorCode.UNAVAILABLE: HTTPStatus.SERVICE_UNAVAILABLE,
    ErrorCode.WRONG_NODE: HTTPStatus.SERVICE_UNAVAILABLE,
    ErrorCode.WRONG_OFFSET: HTTPStatus.SERVICE_UNAVAILABLE,
    ErrorCode.VERSION_BEHIND: HTTPStatus.SERVICE_UNAVAILABLE,
}
# These refusals concern the ticket's round or the delta's values, so they also apply to earlier
# attempts of an upload. Others, such as an expired token, say nothing about those attempts.
CONCLUSIVE_CODES = frozenset(
    code
    for code, status in HTTP_STATUSES.items()
    if status in (HTTPStatus.CONFLICT, HTTPStatus.UNPROCESSABLE_ENTITY)
)


class ErrorReply(Struct, frozen=True, omit_defaults=True):
    """The body of every error response. `code` is a string so that clients accept new codes."""

    code: str
    message: str
    retryable: bool
    url: str | None = None
    # As in `JobFinishedError`.
    check_in_seconds: float | None = None


class ProtocolError(Exception):
    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class RefusalError(ProtocolError):
    """The request had no effect, and repeating it unchanged cannot succeed."""


class JobFinishedError(RefusalError):
    """An evaluation or a continued job needs devices again, so an app should check in later."""

    def __init__(self, message: str, check_in_seconds: float) -> None:
        super().__init__(ErrorCode.JOB_FINISHED, message)
        self.args = message, check_in_seconds
        self.check_in_seconds = check_in_seconds


class RetryableError(ProtocolError):
    """The request may have taken effect. Repeat it, at `url` if that is set."""

    def __init__(self, code: str, message: str, url: str | None = None) -> None:
        super().__init__(code, message)
        self.url = url


class UnavailableError(RetryableError):
    """A node, or a service that it depends on, gave no definite answer.

    `detail` may name internal addresses, so it is logged and never sent in a reply.
    """

    def __init__(self, message: str, detail: str | None = None) -> None:
        super().__init__(ErrorCode.UNAVAILABLE, message)
        self.detail = detail

    def __str__(self) -> str:
        return super().__str__() + (f" ({self.detail})" if self.detail else "")


def create_error_reply(error: ProtocolError) -> ErrorReply:
    if isinstance(error, RetryableError):
        return ErrorReply(error.code, error.message, retryable=True, url=error.url)
    seconds = error.check_in_seconds if isinstance(error, JobFinishedError) else None
    return ErrorReply(error.code, error.message, retryable=False, check_in_seconds=seconds)


def parse_error_reply(reply: ErrorReply) -> ProtocolError:
    if reply.retryable:
        return RetryableError(reply.code, reply.message, reply.url)
    if reply.code == ErrorCode.JOB_FINISHED and reply.check_in_seconds is not None:
        return JobFinishedError(reply.message, reply.check_in_seconds)
    return RefusalError(reply.code, reply.message)
