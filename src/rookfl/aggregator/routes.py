"""The HTTP form of the device protocol (docs/protocol.md)."""

import contextlib
import re

import msgspec
from aiohttp import web

from rookfl.aggregator.service import Aggregator
from rookfl.aggregator.updates import Upload, limit_hold_time
from rookfl.protocol import device
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.protocol.tickets import Ticket
from rookfl.protocol.tokens import verify_device_token
from rookfl.server.http import create_json_response, get_bearer_token, parse_integer

MAX_CHECK_IN_SIZE = 4096

_DOWNLOAD_CHUNK_SIZE = 256 * 1024


class DeviceRoutes:
    def __init__(self, aggregator: Aggregator, device_key: str) -> None:
        self._check_ins = aggregator.check_ins
        self._updates = aggregator.updates
        self._device_key = device_key

    def create_routes(self) -> list[web.RouteDef]:
        return [
            web.post(device.CHECK_IN_PATH, self._post_check_in),
            web.get(device.LATEST_VERSION_PATH, self._get_latest_version),
            web.get(device.MODEL_PATH, self._get_model),
            web.put(device.UPDATE_PATH, self._put_update),
            web.get(device.UPDATE_PATH, self._get_update),
            web.delete(device.UPDATE_PATH, self._delete_update),
        ]

    async def _post_check_in(self, request: web.Request) -> web.Response:
        device_id = self._authenticate_device(request)
        async with limit_hold_time():
            try:
                check_in = msgspec.json.decode(await request.read() or b"{}", type=device.CheckIn)
            except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
                message = f"the check-in is invalid: {error}"
                raise RefusalError(ErrorCode.INVALID_REQUEST, message) from error
            job_id = request.match_info["job_id"]
            return create_json_response(await self._check_ins.check_in(job_id, device_id, check_in))

    async def _get_latest_version(self, request: web.Request) -> web.Response:
        self._authenticate_device(request)
        name = device.HIGHEST_VERSION_PARAMETER
        highest_version = parse_integer(request.query.get(name, "0"), name)
        job_id = request.match_info["job_id"]
        return create_json_response(
            await self._check_ins.read_latest_version(job_id, highest_version)
        )

    async def _get_model(self, request: web.Request) -> web.StreamResponse:
        self._authenticate_device(request)
        digest = request.match_info["digest"]
        async with limit_hold_time():
            model = await self._check_ins.load_published_model(request.match_info["job_id"], digest)
        response = web.StreamResponse(
            headers={
                "Accept-Ranges": "bytes",
                "Cache-Control": "public, max-age=31536000, immutable",
                "Content-Type": "application/octet-stream",
                "ETag": f'"{digest}"',
            }
        )
        content = memoryview(model)
        if span := _parse_range(request, len(model), response.headers["ETag"]):
            content = content[span.start : span.stop]
            response.set_status(206)
            response.headers["Content-Range"] = f"bytes {span.start}-{span.stop - 1}/{len(model)}"
        response.content_length = len(content)
        # Writing in chunks keeps a slow TLS download from holding an encrypted copy of the model.
        with contextlib.suppress(ConnectionError):
            await response.prepare(request)
            if request.method != "HEAD":
                for start in range(0, len(content), _DOWNLOAD_CHUNK_SIZE):
                    await response.write(content[start : start + _DOWNLOAD_CHUNK_SIZE])
        return response

    async def _put_update(self, request: web.Request) -> web.Response:
        ticket = await self._check_ticket(request)
        update_id = _get_header(request, device.UPDATE_ID_HEADER)
        if not re.fullmatch(r"[0-9a-f]{32}", update_id):
            message = f"{device.UPDATE_ID_HEADER} must be 32 lowercase hexadecimal digits"
            raise RefusalError(ErrorCode.INVALID_REQUEST, message)
        base_version = _get_header(request, device.BASE_VERSION_HEADER)
        upload = Upload(
            update_id=update_id,
            base_version=parse_integer(base_version, device.BASE_VERSION_HEADER),
            base_digest=_get_header(request, device.BASE_DIGEST_HEADER),
            example_count=_parse_example_count(request),
            size=None if "Content-Encoding" in request.headers else request.content_length,
            chunks=request.content.iter_any(),
        )
        return create_json_response(await self._updates.upload_update(ticket, upload))

    async def _get_update(self, request: web.Request) -> web.Response:
        ticket = await self._check_ticket(request)
        return create_json_response(await self._updates.get_status(ticket))

    async def _delete_update(self, request: web.Request) -> web.Response:
        ticket = await self._check_ticket(request)
        return create_json_response(await self._updates.abort_update(ticket))

    def _authenticate_device(self, request: web.Request) -> str:
        return verify_device_token(self._device_key, get_bearer_token(request))

    async def _check_ticket(self, request: web.Request) -> Ticket:
        device_id = self._authenticate_device(request)
        return await self._updates.check_ticket(
            request.match_info["job_id"],
            parse_integer(request.match_info["round_id"], "the round ID"),
            device_id,
            _get_header(request, device.TICKET_HEADER),
        )


def _get_header(request: web.Request, name: str) -> str:
    if name not in request.headers:
        raise RefusalError(ErrorCode.INVALID_REQUEST, f"the header {name} is missing")
    return request.headers[name]


def _parse_example_count(request: web.Request) -> int:
    name, code = device.EXAMPLE_COUNT_HEADER, ErrorCode.INVALID_EXAMPLE_COUNT
    example_count = parse_integer(request.headers.get(name, ""), name, code)
    if example_count == 0:
        raise RefusalError(code, f"{name} is 0; expected a positive integer")
    return example_count


def _parse_range(request: web.Request, size: int, entity_tag: str) -> range | None:
    """Return the requested bytes, or None for all. HTTP lets a server ignore a `Range` header."""
    if "Range" not in request.headers or request.headers.get("If-Range", entity_tag) != entity_tag:
        return None
    try:
        span = range(size)[request.http_range]
    except ValueError:
        return None
    if not span:
        raise RefusalError(ErrorCode.INVALID_RANGE, f"the range is outside the {size} bytes")
    return span
