"""A coordinator's Prometheus metrics of storage."""

import math
from collections.abc import Iterator

from prometheus_client.core import Metric
from prometheus_client.registry import Collector

from rookfl.coordinator.replication.forecast import DiskForecaster
from rookfl.etcd_supervisor.defragmentation import EtcdSpace
from rookfl.node.monitoring.metrics import create_metric


class DiskCollector(Collector):
    def __init__(self, forecaster: DiskForecaster, etcd_space: EtcdSpace | None) -> None:
        self._etcd_space = etcd_space
        self._forecaster = forecaster
        self._seconds_until_full: int | None = None

    async def load_forecast(self) -> None:
        self._seconds_until_full = await self._forecaster.estimate_seconds_until_full()

    def collect(self) -> Iterator[Metric]:
        yield create_metric(
            "disk_full_forecast_seconds",
            "The time until the running jobs have filled the disk of a coordinator.",
            math.inf if self._seconds_until_full is None else self._seconds_until_full,
        )
        if (space := self._etcd_space) and (status := space.status):
            yield create_metric("etcd_database_bytes", "Its member's file.", status.database_bytes)
            yield create_metric("etcd_used_bytes", "The part that is in use.", status.used_bytes)
            yield create_metric("etcd_quota_bytes", "etcd_member.quota_bytes.", space.quota_bytes)
