"""The HTTP form of check-ins."""

import functools
from http import HTTPStatus

import msgspec

from rookfl.aggregator.checkin.holds import wait_for_news
from rookfl.aggregator.routes.requests import Authenticator, Route
from rookfl.aggregator.service import Aggregator
from rookfl.aggregator.timeouts import create_hold_limit
from rookfl.aggregator.urls import get_outages
from rookfl.auth.jws import has_eddsa_signature
from rookfl.http_server.bodies import read_body
from rookfl.http_server.keepalives import KeepaliveSender
from rookfl.http_server.messages import ReceivedBody, Request, Response, create_json_response
from rookfl.protocol import device
from rookfl.protocol.messages import decode_message

_MAX_CHECK_IN_SIZE = 4096
_RATE_HEADERS = {"Content-Type": "application/json", "Cache-Control": "public, max-age=2"}
_CHECK_IN_DECODER = msgspec.json.Decoder(device.CheckIn)


class CheckInRoutes:
    def __init__(self, aggregator: Aggregator, authenticate_device: Authenticator) -> None:
        self._view = aggregator.view
        self._counters = aggregator.counters
        self._check_ins = aggregator.check_ins
        self._multi_job = aggregator.multi_job
        self._hold_limit = create_hold_limit()
        self._keepalives = KeepaliveSender()
        self._authenticate_device = authenticate_device
        self.routes: list[Route] = [
            ("POST", device.CHECK_IN_PATH, self._post_check_in),
            ("GET", device.RATE_PATH, self._get_rate),
            ("GET", device.OUTAGES_PATH, self._get_outages),
        ]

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
        if check_in.hold_seconds and request.is_keep_alive:
            stream, send = (
                request.connection.stream,
                functools.partial(service.check_in, job_id, device_id),
            )
            self._keepalives.add_stream(stream)
            try:
                reply = await wait_for_news(send, check_in)
            finally:
                self._keepalives.remove_stream(stream)
        else:
            # A proxy that speaks HTTP/1.0 cannot pass keepalives on.
            check_in = msgspec.structs.replace(check_in, hold_seconds=0.0)
            reply = await service.check_in(job_id, device_id, check_in)
        self._counters.check_in_counts[type(reply)] += 1
        request.connection.stream.set_urgency(isinstance(reply, device.Assignment))
        if not isinstance(reply, device.Rejection):
            request.connection.prioritize_client()
        if isinstance(reply, device.Assignment | device.Invitation):
            # The device downloads the model on this connection.
            request.connection.forbid_eviction()
        return create_json_response(reply)

    async def _get_rate(self, _request: Request, job_id: str, tag: str) -> Response:
        # A CDN must ask another node rather than cache the rate of a disconnected one.
        self._view.check_connection()
        content = msgspec.json.encode(self._check_ins.read_rate(job_id, tag))
        return Response(HTTPStatus.OK, _RATE_HEADERS, content)

    async def _get_outages(self, request: Request) -> Response:
        self._authenticate_device(request)
        return create_json_response(get_outages(self._view))


def _parse_check_in(content: bytearray | memoryview) -> device.CheckIn:
    try:
        return _CHECK_IN_DECODER.decode(content or b"{}")
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        # The typed decoder is the fast path.
        return decode_message(content, device.CheckIn, "the check-in")
