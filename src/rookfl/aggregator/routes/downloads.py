"""The HTTP form of downloads and speed tests."""

import re
from functools import partial
from http import HTTPStatus

from rookfl.aggregator.artifacts import SharedFile
from rookfl.aggregator.downloads.cdn import FileId
from rookfl.aggregator.routes.requests import Authenticator, Route
from rookfl.aggregator.service import Aggregator
from rookfl.aggregator.timeouts import create_hold_limit
from rookfl.http_server.bodies import discard_body
from rookfl.http_server.messages import Request, Response
from rookfl.protocol import device
from rookfl.protocol.cdn import FILE_CACHE_CONTROL
from rookfl.protocol.errors import (
    ErrorCode,
    RefusalError,
)

_RANGE_PATTERN = re.compile(r"bytes=(?:([0-9]{1,18})-([0-9]{0,18})|-([0-9]{1,18}))")


class DownloadRoutes:
    def __init__(self, aggregator: Aggregator, authenticate_device: Authenticator) -> None:
        self._counters = aggregator.counters
        self._redirector = aggregator.check_ins.redirector
        self._models = aggregator.models
        self._share_file = aggregator.artifacts.share_file
        self._hold_limit = create_hold_limit()
        self._authenticate_device = authenticate_device
        self.routes: list[Route] = [
            ("GET", device.MODEL_PATH, self._get_model),
            ("GET", device.DERIVED_FILE_PATH, self._get_derived_file),
            ("GET", device.CDN_FILE_PATH, self._get_encrypted_file),
            ("POST", device.SPEED_TEST_PATH, self._post_speed_test),
        ]

    async def _post_speed_test(self, request: Request) -> Response:
        self._authenticate_device(request)
        await discard_body(request.body, device.MAX_SPEED_TEST_SIZE)
        # The device subtracts this, so that a busy server does not look like a slow link.
        milliseconds = round(1000 * request.connection.stream.measure_silence_seconds())
        headers = {device.SERVER_TIMING_HEADER: f"wait;dur={milliseconds}"}
        return Response(HTTPStatus.NO_CONTENT, headers, b"")

    async def _get_model(self, request: Request, job_id: str, digest: str) -> Response:
        device_id = self._authenticate_device(request)
        self._redirector.check_download(job_id, device_id, request.path)
        with self._hold_limit:
            model = await self._models.load_published_model(job_id, digest)
        return self._create_file_response(request, job_id, digest, self._share_file(digest, model))

    async def _get_derived_file(
        self, request: Request, job_id: str, source: str, digest: str
    ) -> Response:
        device_id = self._authenticate_device(request)
        self._redirector.check_download(job_id, device_id, request.path)
        with self._hold_limit:
            content = await self._models.differences.load_file(FileId(job_id, digest, source))
        file = self._share_file(digest, content)
        return self._create_file_response(request, job_id, digest, file)

    async def _get_encrypted_file(self, request: Request, name: str) -> Response:
        with self._hold_limit:
            job_id, content = await self._models.load_encrypted_file(name)
        # A name has only one content, so its entity tag can be constant.
        return self._create_file_response(request, job_id, "encrypted", content)

    def _create_file_response(
        self, request: Request, job_id: str, tag: str, file: SharedFile | memoryview
    ) -> Response:
        count_download = partial(self._counters.count_download, job_id)
        model = file.content if isinstance(file, SharedFile) else file
        headers = {
            "Accept-Ranges": "bytes",
            "Cache-Control": FILE_CACHE_CONTROL,
            "Content-Type": "application/octet-stream",
            "ETag": f'"{tag}"',
        }
        known_tags = request.headers.get("if-none-match", "")
        if known_tags == "*" or headers["ETag"] in known_tags:
            return Response(HTTPStatus.NOT_MODIFIED, headers, b"")
        is_get = request.method == "GET"
        span = _parse_range(request, len(model), headers["ETag"]) if is_get else None
        if span is None:
            return Response(HTTPStatus.OK, headers, model, count_download, body_owner=file)
        headers["Content-Range"] = f"bytes {span.start}-{span.stop - 1}/{len(model)}"
        content = memoryview(model)[span.start : span.stop]
        on_sent = count_download if span.stop == len(model) else None
        return Response(HTTPStatus.PARTIAL_CONTENT, headers, content, on_sent, body_owner=file)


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
