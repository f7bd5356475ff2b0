"""The cluster clock and the failure detector. Both use only heartbeats and a monotonic clock."""

import math
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass

from rookfl.core.rounds.nodes import Heartbeat

# In multiples of the timeout: the silence after which a heartbeat is late, and the most that the
# node's replies can excuse.
_LATE_FACTOR = 0.25
_MAX_EXCUSED_FACTOR = 4


class ClusterClock:
    """Seconds for which the cluster has run, independent of every wall clock.

    A heartbeat's time is a lower bound of the present, so the clock follows the highest one.
    Restarted nodes continue from the last stored heartbeat. A node that was paused or partitioned
    meanwhile has counted their outage, and its time would end their rounds. It adopts theirs.
    """

    def __init__(self, get_local_time: Callable[[], float], timeout_seconds: float) -> None:
        self._get_local_time = get_local_time
        self._timeout_seconds = timeout_seconds
        self._offset = -get_local_time()
        # Of the last read: its local start time, and the instances that were ready.
        self._read_at = get_local_time()
        self._ready_instances: set[str] = set()

    @property
    def has_recent_read(self) -> bool:
        return self._get_local_time() - self._read_at <= self._timeout_seconds

    def get_time(self) -> float:
        return self._get_local_time() + self._offset

    def get_heartbeat_time(self) -> float:
        """Return a time that the other nodes can adopt, also if they have restarted."""
        return self.get_time() if self.has_recent_read else self._read_at + self._offset

    def observe_heartbeats(self, heartbeats: Collection[Heartbeat], read_at: float) -> None:
        """`read_at` is the local time at which the read of `heartbeats` started."""
        local_time = self._get_local_time()
        offset = max((item.cluster_time - local_time for item in heartbeats), default=self._offset)
        ready_instances = {item.instance for item in heartbeats if item.is_ready}
        has_missed_start = not (self.has_recent_read or ready_instances <= self._ready_instances)
        # A smaller difference is the age of a live node's heartbeat.
        is_ahead = self._offset - offset > self._timeout_seconds / 2
        self._offset = offset if has_missed_start and is_ahead else max(self._offset, offset)
        self._read_at, self._ready_instances = read_at, ready_instances


@dataclass
class _Observation:
    heartbeat: Heartbeat
    has_changed: bool
    silent_seconds: float = 0.0
    # `silent_seconds` at the node's last reply.
    excused_seconds: float = 0.0

    @property
    def unexcused_seconds(self) -> float:
        return self.silent_seconds - self.excused_seconds


class FailureDetector:
    """A node is live if its heartbeat changed, or it replied, within `timeout_seconds`.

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

    def list_late_names(self) -> list[str]:
        """Return the live nodes that `observe_reply` should be called for."""
        late_seconds = _LATE_FACTOR * self._timeout_seconds
        return [
            name
            for name, item in self._observations.items()
            if item.has_changed and late_seconds <= item.unexcused_seconds < self._timeout_seconds
        ]

    def observe_reply(self, name: str, *, is_alive: bool) -> None:
        """Extend the timeout of a live node, or end its extension. No reply revives a dead one."""
        item = self._observations.get(name)
        if item and item.unexcused_seconds < self._timeout_seconds:
            max_seconds = _MAX_EXCUSED_FACTOR * self._timeout_seconds if is_alive else 0.0
            item.excused_seconds = min(item.silent_seconds, max_seconds)

    def adopt_verdict(self, dead_names: Collection[str]) -> None:
        """Replace the observations by those of a node that reads heartbeats more often."""
        for name, observation in self._observations.items():
            observation.has_changed = True
            observation.silent_seconds = math.inf if name in dead_names else 0.0

    def get_live_instances(self, timeout_factor: float = 1.0) -> set[str]:
        timeout_seconds = timeout_factor * self._timeout_seconds
        return {
            observation.heartbeat.instance
            for observation in self._observations.values()
            if observation.has_changed and observation.unexcused_seconds < timeout_seconds
        }

    def has_classified_all(self) -> bool:
        """Return whether every heartbeat of the first read has since changed or timed out."""
        return self._observed_at is not None and all(
            observation.has_changed or observation.silent_seconds >= self._timeout_seconds
            for observation in self._observations.values()
        )
