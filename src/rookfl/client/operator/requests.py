"""The requests that every part of the operator client sends."""

import math
import secrets
from collections.abc import Mapping, Sequence
from typing import TypeVar

import msgspec

from rookfl.client.http.failover import (
    DEFAULT_RETRY_TIMEOUT_SECONDS,
    FailoverClient,
    format_job_path,
)
from rookfl.client.http.transport import Transport
from rookfl.core.records.migrations import import_record
from rookfl.core.records.quality import FleetEvaluation
from rookfl.protocol import operator as wire
from rookfl.protocol.errors import ErrorCode, RefusalError, UnavailableError
from rookfl.protocol.operator import JobStatus
from rookfl.system.serialization.unknown_fields import Fields

T = TypeVar("T")


class OperatorRequests:
    def __init__(
        self,
        urls: Sequence[str],
        token: str,
        transport: Transport,
        *,
        retry_timeout_seconds: float = DEFAULT_RETRY_TIMEOUT_SECONDS,
    ) -> None:
        self._client = FailoverClient(urls, token, transport, role="coordinator")
        self._retry_timeout_seconds = retry_timeout_seconds

    async def get_job(self, job_id: str) -> JobStatus:
        return await self._fetch_status("GET", format_job_path(wire.JOB_PATH, job_id))

    async def list_jobs(self) -> list[JobStatus]:
        return list(map(_import_status, await self._get_message(wire.JOBS_PATH, list[Fields])))

    async def _send_command(self, method: str, path: str, job_id: str, body: object) -> JobStatus:
        headers = _create_command_headers()
        path = format_job_path(path, job_id)
        return await self._fetch_status(method, path, headers, encode_request(body))

    async def _post_evaluation(self, path: str, message: object) -> FleetEvaluation:
        headers, body = _create_command_headers(), encode_request(message)
        return await self._client.fetch_message(
            "POST", path, FleetEvaluation, self._retry_timeout_seconds, headers, body
        )

    async def _send_message(self, method: str, path: str, message: object = None) -> None:
        headers = {wire.IDEMPOTENCY_KEY_HEADER: secrets.token_hex(16)}
        body = None if message is None else msgspec.json.encode(message)
        await self._client.fetch_message(
            method, path, object, self._retry_timeout_seconds, headers, body
        )

    async def _fetch_status(
        self,
        method: str,
        path: str,
        headers: Mapping[str, str] | None = None,
        body: bytes | None = None,
    ) -> JobStatus:
        fields = await self._client.fetch_message(
            method, path, Fields, self._retry_timeout_seconds, headers, body
        )
        return _import_status(fields)

    async def _get_message(self, path: str, reply_type: type[T]) -> T:
        return await self._client.fetch_message(
            "GET", path, reply_type, self._retry_timeout_seconds
        )


def encode_request(message: object) -> bytes:
    """JSON has no infinity or NaN. The encoder would write null, which selects a default."""
    _check_finite(msgspec.to_builtins(message), "$")
    return msgspec.json.encode(message)


def _check_finite(value: object, path: str) -> None:
    if isinstance(value, float) and not math.isfinite(value):
        message = f"{path} is {value}; expected a finite number"
        raise RefusalError(ErrorCode.INVALID_CONFIG, message)
    if isinstance(value, dict):
        for key, item in value.items():
            _check_finite(item, f"{path}.{key}")
    elif isinstance(value, list | tuple):
        for index, item in enumerate(value):
            _check_finite(item, f"{path}[{index}]")


def _create_command_headers() -> dict[str, str]:
    return {"Content-Type": "application/json", wire.IDEMPOTENCY_KEY_HEADER: secrets.token_hex(16)}


def _import_status(fields: Fields) -> JobStatus:
    """The coordinator may run an earlier or a later release."""
    try:
        return import_record(fields, JobStatus)
    except msgspec.ValidationError as error:
        raise UnavailableError(f"the job's status is invalid in this release: {error}") from error
