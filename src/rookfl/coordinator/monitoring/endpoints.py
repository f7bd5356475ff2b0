"""Joins a coordinator's dashboard, metrics and liveness check, and decides who may read them."""

import asyncio

from aiohttp import web
from aiohttp.typedefs import Handler, Middleware

from rookfl.coordinator.dashboard.archive import ARCHIVE_FILE, AttemptArchive
from rookfl.coordinator.dashboard.archiver import AttemptArchiver
from rookfl.coordinator.dashboard.history import VersionHistory
from rookfl.coordinator.dashboard.monitor import ACTIVITY_FILE, ActivityMonitor
from rookfl.coordinator.dashboard.page import DashboardPage
from rookfl.coordinator.dashboard.routes import (
    CONTENT_PATH,
    PUBLIC_PATHS,
    ROLE_KEY,
    SERIES_PATH,
    create_dashboard_routes,
)
from rookfl.coordinator.monitoring.disk_metrics import DiskCollector
from rookfl.coordinator.monitoring.metrics import CoordinatorCollector
from rookfl.coordinator.replication.forecast import DiskForecaster
from rookfl.node.http import create_json_response, has_token, parse_query
from rookfl.node.monitoring.metrics import (
    LIVE_PATH,
    LIVE_REPLY,
    METRICS_PATH,
    PROMETHEUS_HEADERS,
    NodeMetrics,
)
from rookfl.node.runtime import NodeRuntime
from rookfl.protocol.disclosure import redact_counts
from rookfl.protocol.operator import ROUNDS_PATH, RoundQuery
from rookfl.system.serialization.unknown_fields import export_fields

# The monitoring token and every operator may read these.
MONITORING_PATHS = METRICS_PATH, CONTENT_PATH, SERIES_PATH


class Monitoring:
    def __init__(
        self,
        runtime: NodeRuntime,
        history: VersionHistory,
        disk_collector: DiskCollector,
        forecaster: DiskForecaster,
    ) -> None:
        view = runtime.view
        activity_path = runtime.config.data_directory / ACTIVITY_FILE
        self.activity = ActivityMonitor(view, runtime.transport, activity_path)
        archive = AttemptArchive(runtime.config.data_directory / ARCHIVE_FILE)
        self.archiver = AttemptArchiver(
            view, runtime.transport, self.activity.store, archive, runtime.disk_space
        )
        self.key_holders = runtime.key_holder_monitor
        self._page = DashboardPage(
            view, self.activity, history, self.archiver, forecaster, self.key_holders.list_statuses
        )
        self._runtime = runtime
        self._history = history
        self._disk_collector = disk_collector
        self._collector = CoordinatorCollector(view, self.activity, self._history, self.key_holders)
        self._metrics = NodeMetrics(runtime, self._collector, disk_collector)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as task_group:
            for service in (self.activity, self.archiver, self._history, self._metrics):
                task_group.create_task(service.run())

    def create_routes(self) -> list[web.RouteDef]:
        return [
            web.get(LIVE_PATH, self._get_liveness),
            web.get(METRICS_PATH, self._get_metrics),
            web.get(ROUNDS_PATH, self._get_rounds),
            *create_dashboard_routes(self._page),
        ]

    def extend_middleware(
        self, check_operator_token: Middleware, get_readiness: Handler
    ) -> Middleware:
        """Open the paths without data to all, and the read-only ones to the monitoring token."""

        @web.middleware
        async def check_token(request: web.Request, handler: Handler) -> web.StreamResponse:
            # HAProxy's default health check is `OPTIONS /`.
            if request.method == "OPTIONS":
                check_health = self._get_liveness if request.path == LIVE_PATH else get_readiness
                return await check_health(request)
            if request.path in (LIVE_PATH, *PUBLIC_PATHS):
                return await handler(request)
            if request.path in MONITORING_PATHS and has_token(
                request, self._runtime.monitoring_token
            ):
                return await handler(request)
            return await check_operator_token(request, handler)

        return check_token

    async def _get_liveness(self, request: web.Request) -> web.Response:
        return create_json_response(LIVE_REPLY)

    async def _get_rounds(self, request: web.Request) -> web.Response:
        query = parse_query(request, RoundQuery)
        self._runtime.view.check_readiness()
        job = await self._runtime.view.read_job(request.match_info["job_id"])
        await self.archiver.catch_up()
        records = await self.archiver.list_attempts(job, query.before, query.count, query.phase)
        rounds = (redact_counts(item.round, request[ROLE_KEY], job.is_private) for item in records)
        return create_json_response([export_fields(round_) for round_ in rounds])

    async def _get_metrics(self, request: web.Request) -> web.Response:
        await self._collector.load_evaluations()
        await self._disk_collector.load_forecast()
        return web.Response(body=self._metrics.encode_metrics(), headers=PROMETHEUS_HEADERS)
