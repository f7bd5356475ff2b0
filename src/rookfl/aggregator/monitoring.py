"""An aggregator's Prometheus metrics and health checks, on the device listener."""

from collections.abc import Callable, Iterator, Sized
from http import HTTPStatus

from prometheus_client.core import Metric
from prometheus_client.registry import Collector

from rookfl.aggregator.request_counters import RequestCounters
from rookfl.http_server.messages import Request, Response, create_json_response
from rookfl.node.listener import READY_PATH, parse_bearer_token
from rookfl.node.monitoring.metrics import (
    LIVE_PATH,
    LIVE_REPLY,
    METRICS_PATH,
    PROMETHEUS_HEADERS,
    NodeMetrics,
    create_metric,
)
from rookfl.node.runtime import NodeRuntime
from rookfl.protocol.device import Assignment, Invitation, Pending, Rejection
from rookfl.protocol.errors import ErrorCode, RefusalError


class Monitoring(Collector):
    def __init__(self, runtime: NodeRuntime, counters: RequestCounters) -> None:
        self._runtime = runtime
        self._counters = counters
        # The node sets these two.
        self.connections: Sized = ()
        self.overload_seconds = 0
        self.metrics = NodeMetrics(runtime, self)
        self.routes: dict[str, Callable[[Request], Response]] = {
            LIVE_PATH: lambda _: create_json_response(LIVE_REPLY),
            READY_PATH: lambda _: create_json_response(runtime.check_readiness()),
            METRICS_PATH: self._get_metrics,
        }

    def collect(self) -> Iterator[Metric]:
        counters, view = self._counters, self._runtime.view
        yield create_metric(
            "check_ins_total",
            "Answered check-ins.",
            {
                reply_type.__struct_config__.tag: sum(
                    count
                    for counted_type, count in counters.check_in_counts.items()
                    if issubclass(counted_type, reply_type)
                )
                for reply_type in (Assignment, Invitation, Pending, Rejection)
            },
            ["status"],
        )
        yield create_metric(
            "request_errors_total",
            "Error replies on the device listener.",
            {code.value: counters.error_counts[code] for code in ErrorCode},
            ["code"],
        )
        yield create_metric("downloads_total", "Completed downloads.", counters.download_count)
        yield create_metric("connections", "Open device connections.", len(self.connections))
        yield create_metric(
            "overload_seconds_total",
            "Time with a lasting backlog of handshakes or requests.",
            self.overload_seconds,
        )
        owners = [head.owner for heads in view.snapshot.shard_heads.values() for head in heads]
        yield create_metric("shards", "Shards that it owns.", owners.count(view.node.instance))

    def _get_metrics(self, request: Request) -> Response:
        token = parse_bearer_token(request.headers.get("authorization", ""))
        if not self._runtime.monitoring_token.accepts_token(token):
            message = "the bearer token is not the monitoring token"
            raise RefusalError(ErrorCode.UNAUTHENTICATED, message)
        return Response(HTTPStatus.OK, PROMETHEUS_HEADERS, self.metrics.encode_metrics())
