"""The HTTP form of the device protocol (docs/protocol.md)."""

import functools
import math
import re
from collections.abc import Awaitable, Callable, Mapping
from http import HTTPStatus
from typing import Any, get_args
from urllib.parse import parse_qsl, urljoin

import msgspec

from rookfl.aggregator.service import Aggregator
from rookfl.aggregator.timeouts import create_hold_limit
from rookfl.aggregator.uploads.handler import Upload, check_round
from rookfl.aggregator.urls import get_outages
from rookfl.auth.jws import has_eddsa_signature
from rookfl.auth.tickets import Ticket
from rookfl.core.records.outliers import UNKNOWN_APP_VERSION, OutlierCause
from rookfl.core.settings.targeting import DeviceProfile
from rookfl.http_server.bodies import discard_body, read_body
from rookfl.http_server.messages import ReceivedBody, Request, Response, create_json_response
from rookfl.node.listener import READY_PATH, parse_bearer_token, parse_integer
from rookfl.protocol import device
from rookfl.protocol.errors import (
    ErrorCode,
    ProtocolError,
    RefusalError,
    RetryableError,
    UnavailableError,
)
from rookfl.protocol.messages import decode_message

_MAX_CHECK_IN_SIZE = 4096
_CHECK_IN_DECODER = msgspec.json.Decoder(device.CheckIn)
_METRICS_DECODER = msgspec.json.Decoder(dict[str, Any])
_UPDATE_ID_PATTERN = re.compile(r"[0-9a-f]{32}")
_APP_VERSION_PATTERN = re.compile(device.APP_VERSION_PATTERN)
_RANGE_PATTERN = re.compile(r"bytes=(?:([0-9]{1,18})-([0-9]{0,18})|-([0-9]{1,18}))")

# The further arguments are the path's job ID and round ID.
_UpdateHandler = Callable[[Request, str, str], Awaitable[Response]]


class DeviceRoutes:
    """`node_routes` has the handlers of further GET paths, which need no device token."""

    def __init__(
        self,
        aggregator: Aggregator,
        identify_device: Callable[[str], str],
        node_routes: Mapping[str, Callable[[Request], Response]],
    ) -> None:
        self._view = aggregator.view
        self._counters = aggregator.counters
        self._check_ins = aggregator.check_ins
        self._multi_job = aggregator.multi_job
        self._models = aggregator.models
        self._updates = aggregator.updates
        self._scoring = aggregator.check_ins.scoring
        self._identify_device = identify_device
        self._node_routes = node_routes
        self._hold_limit = create_hold_limit()
        routes: list[tuple[str, str, Callable[..., Awaitable[Response]]]] = [
            ("POST", device.CHECK_IN_PATH, self._post_check_in),
            ("GET", device.LATEST_VERSION_PATH, self._get_latest_version),
            ("GET", device.RELEASED_PATH, self._get_release),
            ("GET", device.MODEL_PATH, self._get_model),
            ("GET", device.DERIVED_FILE_PATH, self._get_derived_file),
            ("PUT", device.UPDATE_PATH, self._add_receipt_fallback(self._put_update)),
            ("GET", device.UPDATE_PATH, self._add_receipt_fallback(self._get_update)),
            ("DELETE", device.UPDATE_PATH, self._add_receipt_fallback(self._delete_update)),
            ("GET", device.OUTAGES_PATH, self._get_outages),
            ("POST", device.SPEED_TEST_PATH, self._post_speed_test),
        ]
        self._routes = [(method, _compile_path(path), handler) for method, path, handler in routes]

    async def handle_request(self, request: Request) -> Response:
        request_method = "GET" if request.method == "HEAD" else request.method
        try:
            for method, pattern, handler in self._routes:
                if method == request_method and (match := pattern.fullmatch(request.path)):
                    if reason := self._view.status.find_exclusion():
                        raise UnavailableError(reason)
                    return await handler(request, *match.groups())
            if request_method in ("GET", "OPTIONS") and request.path in self._node_routes:
                return self._node_routes[request.path](request)
            # HAProxy's default health check is `OPTIONS /`.
            if request_method == "OPTIONS":
                return self._node_routes[READY_PATH](request)
            raise RefusalError(ErrorCode.NOT_FOUND, f"no route for {request.method} on this path")
        except ProtocolError as error:
            self._counters.count_error(request.path, error.code)
            raise

    async def handle_update_request(self, request: Request) -> Response:
        """Serve only ticket holders, so that other devices gain nothing by connecting here."""
        is_health_check = request.method == "OPTIONS" or request.path == READY_PATH
        if not (is_health_check or _compile_path(device.UPDATE_PATH).fullmatch(request.path)):
            raise RefusalError(ErrorCode.NOT_FOUND, "this listener serves only `update_url`")
        return await self.handle_request(request)

    async def _post_check_in(self, request: Request, job_id: str) -> Response:
        device_id = self._authenticate_device(request)
        request.connection.allow_eviction()
        if isinstance(request.body, ReceivedBody) and request.body.size <= _MAX_CHECK_IN_SIZE:
            check_in = _parse_check_in(request.body.content)
        else:
            with self._hold_limit:
                check_in = _parse_check_in(await read_body(request.body, _MAX_CHECK_IN_SIZE))
        if device.MASKED_ENCODING in check_in.encodings and not has_eddsa_signature(
            request.headers["authorization"].strip()
        ):
            # The key holders accept only a token that binds the device's key.
            encodings = tuple(name for name in check_in.encodings if name != device.MASKED_ENCODING)
            check_in = msgspec.structs.replace(check_in, encodings=encodings)
        service = self._multi_job if check_in.other_job_ids else self._check_ins
        reply = await service.check_in(job_id, device_id, check_in)
        self._counters.check_in_counts[type(reply)] += 1
        if not isinstance(reply, device.Rejection):
            request.connection.prioritize_client()
        if isinstance(reply, device.Assignment | device.Invitation):
            # The device downloads the model on this connection.
            request.connection.forbid_eviction()
        return create_json_response(reply)

    async def _post_speed_test(self, request: Request) -> Response:
        self._authenticate_device(request)
        await discard_body(request.body, device.MAX_SPEED_TEST_SIZE)
        # The device subtracts this, so that a busy server does not look like a slow link.
        milliseconds = round(1000 * request.connection.stream.measure_silence_seconds())
        headers = {device.SERVER_TIMING_HEADER: f"wait;dur={milliseconds}"}
        return Response(HTTPStatus.NO_CONTENT, headers, b"")

    async def _get_outages(self, request: Request) -> Response:
        self._authenticate_device(request)
        return create_json_response(get_outages(self._view))

    async def _get_latest_version(self, request: Request, job_id: str) -> Response:
        self._authenticate_device(request)
        highest_version = _parse_query_integer(request, device.HIGHEST_VERSION_PARAMETER)
        return create_json_response(await self._models.read_latest_version(job_id, highest_version))

    async def _get_release(self, request: Request, job_id: str) -> Response:
        device_id = self._authenticate_device(request)
        highest_release = _parse_query_integer(request, device.HIGHEST_RELEASE_PARAMETER)
        profile = _parse_profile(request)
        release = await self._models.read_release(job_id, device_id, highest_release, profile)
        return create_json_response(release)

    async def _get_model(self, request: Request, job_id: str, digest: str) -> Response:
        device_id = self._authenticate_device(request)
        self._check_ins.redirector.check_download(job_id, device_id, request.path)
        with self._hold_limit:
            model = await self._models.load_published_model(job_id, digest)
        return self._create_file_response(request, job_id, digest, model)

    async def _get_derived_file(
        self, request: Request, job_id: str, source: str, digest: str
    ) -> Response:
        device_id = self._authenticate_device(request)
        self._check_ins.redirector.check_download(job_id, device_id, request.path)
        with self._hold_limit:
            content = await self._models.differences.load_file(job_id, source, digest)
        return self._create_file_response(request, job_id, digest, content)

    def _create_file_response(
        self, request: Request, job_id: str, digest: str, model: bytes
    ) -> Response:
        headers = {
            "Accept-Ranges": "bytes",
            "Cache-Control": "public, max-age=31536000, immutable, no-transform",
            "Content-Type": "application/octet-stream",
            "ETag": f'"{digest}"',
        }
        known_tags = request.headers.get("if-none-match", "")
        if known_tags == "*" or headers["ETag"] in known_tags:
            return Response(HTTPStatus.NOT_MODIFIED, headers, b"")
        is_get = request.method == "GET"
        span = _parse_range(request, len(model), headers["ETag"]) if is_get else None
        count_download = functools.partial(self._counters.count_download, job_id)
        if span is None:
            return Response(HTTPStatus.OK, headers, model, count_download)
        headers["Content-Range"] = f"bytes {span.start}-{span.stop - 1}/{len(model)}"
        content = memoryview(model)[span.start : span.stop]
        on_sent = count_download if span.stop == len(model) else None
        return Response(HTTPStatus.PARTIAL_CONTENT, headers, content, on_sent)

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
                    _get_header(request, device.TICKET_HEADER),
                )
                update_id = _get_header(request, device.UPDATE_ID_HEADER, default="")
                if receipt is None or (request.method == "PUT" and receipt.update_id != update_id):
                    raise
                return create_json_response(receipt)

        return handle_request

    async def _put_update(self, request: Request, job_id: str, round_id: str) -> Response:
        device_id = self._authenticate_device(request)
        url_round_id = parse_integer(round_id, "the round ID")
        text = _get_header(request, device.TICKET_HEADER)
        ticket = await self._updates.verify_device_ticket(job_id, device_id, text)
        update_id = _get_header(request, device.UPDATE_ID_HEADER)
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
        text = _get_header(request, device.ABORT_CAUSE_HEADER, default="")
        cause = next((cause for cause in get_args(OutlierCause) if cause == text), None)
        app_version = _parse_app_version(request) if cause else UNKNOWN_APP_VERSION

        def count_device_error() -> None:
            # In a secure job, only the device can detect this error.
            if text == ErrorCode.NON_FINITE_UPDATE:
                self._counters.count_error(request.path, ErrorCode.NON_FINITE_UPDATE)

        status = await self._updates.abort_update(ticket, cause, app_version, count_device_error)
        return create_json_response(status)

    def _authenticate_device(self, request: Request) -> str:
        token = parse_bearer_token(request.headers.get("authorization", ""))
        device_id = self._identify_device(token)
        request.connection.admit_request(device_id)
        return device_id

    async def _check_ticket(self, request: Request, job_id: str, round_id: str) -> Ticket:
        device_id = self._authenticate_device(request)
        return await self._updates.check_ticket(
            job_id,
            parse_integer(round_id, "the round ID"),
            device_id,
            _get_header(request, device.TICKET_HEADER),
        )


def _parse_query_integer(request: Request, name: str) -> int:
    parameters = dict(parse_qsl(request.query, keep_blank_values=True))
    return parse_integer(parameters.get(name, "0"), name)


def _parse_profile(request: Request) -> DeviceProfile:
    parameters = dict(parse_qsl(request.query, keep_blank_values=True))
    prefix = device.ATTRIBUTE_PARAMETER_PREFIX
    attributes = {k.removeprefix(prefix): v for k, v in parameters.items() if k.startswith(prefix)}
    content = msgspec.json.encode({**parameters, "attributes": attributes})
    return decode_message(content, DeviceProfile, "the query")


def _parse_nonce(request: Request) -> str:
    return dict(parse_qsl(request.query)).get(device.NONCE_PARAMETER, "")


def _parse_upload(request: Request, device_id: str, update_id: str) -> Upload:
    base_version = _get_header(request, device.BASE_VERSION_HEADER)
    offset = _get_header(request, device.UPLOAD_OFFSET_HEADER, default="0")
    return Upload(
        device_id=device_id,
        update_id=update_id,
        base_version=parse_integer(base_version, device.BASE_VERSION_HEADER),
        base_digest=_get_header(request, device.BASE_DIGEST_HEADER),
        example_count=_parse_example_count(request),
        offset=parse_integer(offset, device.UPLOAD_OFFSET_HEADER),
        body=request.body,
        metrics=_parse_metrics(request),
        app_version=_parse_app_version(request),
        nonce=_parse_nonce(request),
        measure_silence_seconds=request.connection.stream.measure_silence_seconds,
    )


@functools.cache
def _compile_path(template: str) -> re.Pattern[str]:
    return re.compile(re.sub(r"\{\w+\}", "([^/]+)", template))


def _parse_check_in(content: bytearray | memoryview) -> device.CheckIn:
    try:
        return _CHECK_IN_DECODER.decode(content or b"{}")
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        # The typed decoder is the fast path.
        return decode_message(content, device.CheckIn, "the check-in")


def _get_header(request: Request, name: str, default: str | None = None) -> str:
    value = request.headers.get(name.lower(), default)
    if value is None:
        raise RefusalError(ErrorCode.INVALID_REQUEST, f"the header {name} is missing")
    return value


def _parse_example_count(request: Request) -> int:
    name, code = device.EXAMPLE_COUNT_HEADER, ErrorCode.INVALID_EXAMPLE_COUNT
    example_count = parse_integer(_get_header(request, name, default=""), name, code)
    if example_count == 0:
        raise RefusalError(code, f"{name} is 0; expected a positive integer")
    return example_count


def _parse_metrics(request: Request) -> dict[str, float]:
    text = _get_header(request, device.METRICS_HEADER, default="{}")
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
    text = _get_header(request, device.APP_VERSION_HEADER, default="") or UNKNOWN_APP_VERSION
    if not _APP_VERSION_PATTERN.fullmatch(text):
        message = f"{device.APP_VERSION_HEADER} must be at most 64 printable ASCII characters"
        raise RefusalError(ErrorCode.INVALID_REQUEST, message)
    return text


def _parse_range(request: Request, size: int, entity_tag: str) -> range | None:
    """Return the requested bytes, or None for all. HTTP lets a server ignore a `Range` header."""
    text = request.headers.get("range", "")
    match = _RANGE_PATTERN.fullmatch(text)
    if match is None or request.headers.get("if-range", entity_tag) != entity_tag:
        return None
    first, last, suffix_size = match.groups()
    if first is None:
        span = range(max(0, size - int(suffix_size)), size)
    else:
        span = range(int(first), min(int(last) + 1, size) if last else size)
    if not span:
        raise RefusalError(ErrorCode.INVALID_RANGE, f"the range is outside the {size} bytes")
    return span
