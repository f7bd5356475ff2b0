"""The HTTP form of uploads, their status, and aborts."""

import math
import re
from collections.abc import Awaitable, Callable
from typing import Any, get_args
from urllib.parse import parse_qsl, urljoin

import msgspec

from rookfl.aggregator.routes.requests import Authenticator, Route, get_header
from rookfl.aggregator.service import Aggregator
from rookfl.aggregator.uploads.handler import Upload, check_round
from rookfl.auth.tickets import Ticket
from rookfl.core.records.outliers import UNKNOWN_APP_VERSION, OutlierCause
from rookfl.http_server.messages import Request, Response, create_json_response
from rookfl.node.listener import parse_integer
from rookfl.protocol import device
from rookfl.protocol.errors import (
    ErrorCode,
    RefusalError,
    RetryableError,
)

_METRICS_DECODER = msgspec.json.Decoder(dict[str, Any])
_UPDATE_ID_PATTERN = re.compile(r"[0-9a-f]{32}")
_APP_VERSION_PATTERN = re.compile(device.APP_VERSION_PATTERN)

# The further arguments are the path's job ID and round ID.
_UpdateHandler = Callable[[Request, str, str], Awaitable[Response]]


class UploadRoutes:
    def __init__(self, aggregator: Aggregator, authenticate_device: Authenticator) -> None:
        self._counters = aggregator.counters
        self._updates = aggregator.updates
        self._opening_order = aggregator.check_ins.opening_order
        self._scoring = aggregator.check_ins.scoring
        self._authenticate_device = authenticate_device
        self.routes: list[Route] = [
            ("PUT", device.UPDATE_PATH, self._add_receipt_fallback(self._put_update)),
            ("GET", device.UPDATE_PATH, self._add_receipt_fallback(self._get_update)),
            ("DELETE", device.UPDATE_PATH, self._add_receipt_fallback(self._delete_update)),
        ]

    def _add_receipt_fallback(self, handler: _UpdateHandler) -> _UpdateHandler:
        """A ticket whose key is retired changes nothing, but still gets its device's receipt."""

        async def handle_request(request: Request, job_id: str, round_id: str) -> Response:
            try:
                return await handler(request, job_id, round_id)
            except RefusalError as refusal:
                if refusal.code != ErrorCode.INVALID_TICKET:
                    raise
                receipt = await self._updates.find_retired_receipt(
                    job_id,
                    parse_integer(round_id, "the round ID"),
                    self._authenticate_device(request),
                    get_header(request, device.TICKET_HEADER),
                )
                update_id = get_header(request, device.UPDATE_ID_HEADER, default="")
                if receipt is None or (request.method == "PUT" and receipt.update_id != update_id):
                    raise
                return create_json_response(receipt)

        return handle_request

    async def _put_update(self, request: Request, job_id: str, round_id: str) -> Response:
        device_id = self._authenticate_device(request)
        url_round_id = parse_integer(round_id, "the round ID")
        text = get_header(request, device.TICKET_HEADER)
        ticket = await self._updates.verify_device_ticket(job_id, device_id, text)
        request.connection.stream.set_urgency(True)
        update_id = get_header(request, device.UPDATE_ID_HEADER)
        if not _UPDATE_ID_PATTERN.fullmatch(update_id):
            message = f"{device.UPDATE_ID_HEADER} must be 32 lowercase hexadecimal digits"
            raise RefusalError(ErrorCode.INVALID_REQUEST, message)
        if ticket.scoring:
            check_round(ticket, url_round_id)
            upload = _parse_upload(request, device_id, update_id)
            return create_json_response(await self._scoring.upload_scores(ticket, upload))
        try:
            check_round(ticket, url_round_id)
            upload = _parse_upload(request, device_id, update_id)
            receipt = await self._updates.upload_update(ticket, upload)
        except RefusalError as refusal:
            try:
                receipt = await self._updates.confirm_refusal(ticket, update_id, refusal)
            except RetryableError as error:
                # The owner must get the same request, also if its URL names the wrong round.
                error.url = error.url and urljoin(error.url, f"../{url_round_id}/update")
                raise
        request.connection.stream.set_urgency(False)
        await self._opening_order.wait_for_receipt(job_id, ticket.round_id)
        return create_json_response(receipt)

    async def _get_update(self, request: Request, job_id: str, round_id: str) -> Response:
        ticket = await self._check_ticket(request, job_id, round_id)
        if ticket.scoring:
            return create_json_response(await self._scoring.get_status(ticket))
        return create_json_response(await self._updates.get_status(ticket, _parse_nonce(request)))

    async def _delete_update(self, request: Request, job_id: str, round_id: str) -> Response:
        ticket = await self._check_ticket(request, job_id, round_id)
        if ticket.scoring:
            return create_json_response(await self._scoring.abort_scoring(ticket))
        # An abort must succeed, so a cause of a later release is ignored.
        text = get_header(request, device.ABORT_CAUSE_HEADER, default="")
        cause = next((cause for cause in get_args(OutlierCause) if cause == text), None)
        app_version = _parse_app_version(request) if cause else UNKNOWN_APP_VERSION

        def count_device_error() -> None:
            # In a secure job, only the device can detect this error.
            if text == ErrorCode.NON_FINITE_UPDATE:
                self._counters.count_error(request.path, ErrorCode.NON_FINITE_UPDATE)

        status = await self._updates.abort_update(ticket, cause, app_version, count_device_error)
        return create_json_response(status)

    async def _check_ticket(self, request: Request, job_id: str, round_id: str) -> Ticket:
        device_id = self._authenticate_device(request)
        return await self._updates.check_ticket(
            job_id,
            parse_integer(round_id, "the round ID"),
            device_id,
            get_header(request, device.TICKET_HEADER),
        )


def _parse_nonce(request: Request) -> str:
    return dict(parse_qsl(request.query)).get(device.NONCE_PARAMETER, "")


def _parse_upload(request: Request, device_id: str, update_id: str) -> Upload:
    base_version = get_header(request, device.BASE_VERSION_HEADER)
    offset = get_header(request, device.UPLOAD_OFFSET_HEADER, default="0")
    return Upload(
        device_id=device_id,
        update_id=update_id,
        base_version=parse_integer(base_version, device.BASE_VERSION_HEADER),
        base_digest=get_header(request, device.BASE_DIGEST_HEADER),
        example_count=_parse_example_count(request),
        offset=parse_integer(offset, device.UPLOAD_OFFSET_HEADER),
        body=request.body,
        metrics=_parse_metrics(request),
        app_version=_parse_app_version(request),
        nonce=_parse_nonce(request),
        measure_silence_seconds=request.connection.stream.measure_silence_seconds,
    )


def _parse_example_count(request: Request) -> int:
    name, code = device.EXAMPLE_COUNT_HEADER, ErrorCode.INVALID_EXAMPLE_COUNT
    example_count = parse_integer(get_header(request, name, default=""), name, code)
    if example_count == 0:
        raise RefusalError(code, f"{name} is 0; expected a positive integer")
    return example_count


def _parse_metrics(request: Request) -> dict[str, float]:
    text = get_header(request, device.METRICS_HEADER, default="{}")
    try:
        values = _METRICS_DECODER.decode(text)
    except (msgspec.DecodeError, RecursionError) as error:
        message = f"{device.METRICS_HEADER} must be a JSON object of numbers: {error}"
        raise RefusalError(ErrorCode.INVALID_REQUEST, message) from error
    return {name: _convert_metric(value) for name, value in values.items()}


def _convert_metric(value: object) -> float:
    """Return NaN for a value that is not a number, so that it does not cost the update."""
    try:
        return msgspec.convert(value, float)
    except (msgspec.ValidationError, OverflowError):
        return math.nan


def _parse_app_version(request: Request) -> str:
    text = get_header(request, device.APP_VERSION_HEADER, default="") or UNKNOWN_APP_VERSION
    if not _APP_VERSION_PATTERN.fullmatch(text):
        message = f"{device.APP_VERSION_HEADER} must be at most 64 printable ASCII characters"
        raise RefusalError(ErrorCode.INVALID_REQUEST, message)
    return text
