"""Joins a coordinator's dashboard, metrics and liveness check, and decides who may read them."""

import asyncio

from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from rookfl.cluster.secret_files import Secret
from rookfl.coordinator.dashboard.history import VersionHistory
from rookfl.coordinator.dashboard.monitor import ACTIVITY_FILE, ActivityMonitor
from rookfl.coordinator.dashboard.page import DashboardPage
from rookfl.coordinator.dashboard.routes import CONTENT_PATH, PUBLIC_PATHS, create_dashboard_routes
from rookfl.coordinator.disk_metrics import DiskCollector
from rookfl.coordinator.metrics import CoordinatorCollector
from rookfl.server.http import create_json_response, has_token
from rookfl.server.metrics import (
    LIVE_PATH,
    LIVE_REPLY,
    METRICS_PATH,
    PROMETHEUS_HEADERS,
    NodeMetrics,
)
from rookfl.server.runtime import NodeRuntime


class Monitoring:
    def __init__(
        self, runtime: NodeRuntime, history: VersionHistory, disk_collector: DiskCollector
    ) -> None:
        view = runtime.view
        activity_path = runtime.config.data_directory / ACTIVITY_FILE
        self.activity = ActivityMonitor(view, runtime.transport, activity_path)
        self._runtime = runtime
        self._history = history
        self._disk_collector = disk_collector
        self._collector = CoordinatorCollector(view, self.activity, self._history)
        self._metrics = NodeMetrics(runtime, self._collector, disk_collector)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as task_group:
            for service in (self.activity, self._history, self._metrics):
                task_group.create_task(service.run())

    def create_routes(self) -> list[web.RouteDef]:
        operator_token = self._runtime.key_rings[Secret.OPERATOR_TOKEN]
        page = DashboardPage(self._runtime.view, self.activity, self._history)
        return [
            web.get(LIVE_PATH, self._get_liveness),
            web.get(METRICS_PATH, self._get_metrics),
            *create_dashboard_routes(page, lambda request: has_token(request, operator_token)),
        ]

    def extend_middleware(self, check_operator_token: Middleware) -> Middleware:
        """Open the paths without data to all, and the read-only ones to the monitoring token."""

        @web.middleware
        async def check_token(request: web.Request, handler: Handler) -> web.StreamResponse:
            if request.path in (LIVE_PATH, *PUBLIC_PATHS):
                return await handler(request)
            if request.path in (METRICS_PATH, CONTENT_PATH) and has_token(
                request, self._runtime.monitoring_token
            ):
                return await handler(request)
            return await check_operator_token(request, handler)

        return check_token

    async def _get_liveness(self, request: web.Request) -> web.Response:
        return create_json_response(LIVE_REPLY)

    async def _get_metrics(self, request: web.Request) -> web.Response:
        await self._collector.load_evaluations()
        await self._disk_collector.load_forecast()
        return web.Response(body=self._metrics.encode_metrics(), headers=PROMETHEUS_HEADERS)
