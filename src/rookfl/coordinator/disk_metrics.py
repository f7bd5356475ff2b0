"""A coordinator's Prometheus metrics of storage."""

from collections.abc import Iterator

from prometheus_client.core import Metric
from prometheus_client.registry import Collector

from rookfl.cluster.etcd_space import EtcdSpace
from rookfl.server.metrics import create_metric


class DiskCollector(Collector):
    def __init__(self, etcd_space: EtcdSpace | None) -> None:
        self._etcd_space = etcd_space

    def collect(self) -> Iterator[Metric]:
        if (space := self._etcd_space) and (status := space.status):
            yield create_metric("etcd_database_bytes", "Its member's file.", status.database_bytes)
            yield create_metric("etcd_used_bytes", "The part that is in use.", status.used_bytes)
            yield create_metric("etcd_quota_bytes", "etcd_member.quota_bytes.", space.quota_bytes)
