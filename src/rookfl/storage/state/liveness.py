"""The cluster clock and the failure detector. Both use only heartbeats and a monotonic clock."""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass

from rookfl.core.rounds.nodes import Heartbeat


class ClusterClock:
    """Seconds for which the cluster has run, independent of every wall clock.

    A heartbeat's time is a lower bound of the present, so the clock follows the highest one.
    """

    def __init__(self, get_local_time: Callable[[], float]) -> None:
        self._get_local_time = get_local_time
        self._offset = -get_local_time()

    def get_time(self) -> float:
        return self._get_local_time() + self._offset

    def observe_heartbeats(self, heartbeats: Iterable[Heartbeat]) -> None:
        local_time = self._get_local_time()
        for heartbeat in heartbeats:
            self._offset = max(self._offset, heartbeat.cluster_time - local_time)


@dataclass
class _Observation:
    heartbeat: Heartbeat
    has_changed: bool
    silent_seconds: float = 0.0


class FailureDetector:
    """A node is live if its heartbeat changed within `timeout_seconds` of observation.

    Time in which this node could not read does not count. Otherwise the first node to recover
    from an etcd outage or a pause would declare all others dead.
    """

    def __init__(self, timeout_seconds: float, max_gap_seconds: float) -> None:
        self._timeout_seconds = timeout_seconds
        self._max_gap_seconds = max_gap_seconds
        self._observations: dict[str, _Observation] = {}
        self._observed_at: float | None = None

    def observe_heartbeats(self, heartbeats: Mapping[str, Heartbeat], local_time: float) -> None:
        is_first_read = self._observed_at is None
        gap_seconds = min(local_time - (self._observed_at or 0.0), self._max_gap_seconds)
        self._observed_at = local_time
        # A removed node would otherwise stay unclassified, and keep this node from becoming ready.
        for name in self._observations.keys() - heartbeats.keys():
            del self._observations[name]
        for name, heartbeat in heartbeats.items():
            observation = self._observations.get(name)
            if observation is not None and observation.heartbeat == heartbeat:
                observation.silent_seconds += gap_seconds
            else:
                self._observations[name] = _Observation(heartbeat, has_changed=not is_first_read)

    def get_live_instances(self) -> set[str]:
        return {
            observation.heartbeat.instance
            for observation in self._observations.values()
            if observation.has_changed and observation.silent_seconds < self._timeout_seconds
        }

    def has_classified_all(self) -> bool:
        """Return whether every heartbeat of the first read has since changed or timed out."""
        return self._observed_at is not None and all(
            observation.has_changed or observation.silent_seconds >= self._timeout_seconds
            for observation in self._observations.values()
        )
