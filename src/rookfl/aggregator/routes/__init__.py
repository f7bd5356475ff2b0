"""The HTTP form of the device protocol (docs/protocol.md)."""

import functools
import re
from collections.abc import Callable, Mapping

from rookfl.aggregator.routes.check_in import CheckInRoutes
from rookfl.aggregator.routes.downloads import DownloadRoutes
from rookfl.aggregator.routes.releases import ReleaseRoutes
from rookfl.aggregator.routes.requests import authenticate_device
from rookfl.aggregator.routes.uploads import UploadRoutes
from rookfl.aggregator.service import Aggregator
from rookfl.http_server.messages import Request, Response
from rookfl.node.listener import READY_PATH
from rookfl.protocol import device
from rookfl.protocol.errors import (
    ErrorCode,
    ProtocolError,
    RefusalError,
    UnavailableError,
)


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
        self._node_routes = node_routes
        authenticate = functools.partial(authenticate_device, identify_device)
        self._routes = [
            (method, _compile_path(path), handler)
            for part in (CheckInRoutes, DownloadRoutes, UploadRoutes, ReleaseRoutes)
            for method, path, handler in part(aggregator, authenticate).routes
        ]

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


@functools.cache
def _compile_path(template: str) -> re.Pattern[str]:
    return re.compile(re.sub(r"\{\w+\}", "([^/]+)", template))
