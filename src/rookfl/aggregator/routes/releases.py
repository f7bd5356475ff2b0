"""The HTTP form of the reads of the latest and the released version."""

from urllib.parse import parse_qsl

import msgspec

from rookfl.aggregator.routes.requests import Authenticator, Route, parse_query_integer
from rookfl.aggregator.service import Aggregator
from rookfl.core.settings.targeting import DeviceProfile
from rookfl.http_server.messages import Request, Response, create_json_response
from rookfl.protocol import device
from rookfl.protocol.messages import decode_message


class ReleaseRoutes:
    def __init__(self, aggregator: Aggregator, authenticate_device: Authenticator) -> None:
        self._models = aggregator.models
        self._authenticate_device = authenticate_device
        self.routes: list[Route] = [
            ("GET", device.LATEST_VERSION_PATH, self._get_latest_version),
            ("GET", device.RELEASED_PATH, self._get_release),
        ]

    async def _get_latest_version(self, request: Request, job_id: str) -> Response:
        self._authenticate_device(request)
        highest_version = parse_query_integer(request, device.HIGHEST_VERSION_PARAMETER)
        return create_json_response(await self._models.read_latest_version(job_id, highest_version))

    async def _get_release(self, request: Request, job_id: str) -> Response:
        device_id = self._authenticate_device(request)
        highest_release = parse_query_integer(request, device.HIGHEST_RELEASE_PARAMETER)
        profile = _parse_profile(request)
        release = await self._models.read_release(job_id, device_id, highest_release, profile)
        return create_json_response(release)


def _parse_profile(request: Request) -> DeviceProfile:
    parameters = dict(parse_qsl(request.query, keep_blank_values=True))
    prefix = device.ATTRIBUTE_PARAMETER_PREFIX
    attributes = {k.removeprefix(prefix): v for k, v in parameters.items() if k.startswith(prefix)}
    content = msgspec.json.encode({**parameters, "attributes": attributes})
    return decode_message(content, DeviceProfile, "the query")
