"""When a cluster is overloaded, so that moving work between its nodes would only add load.

See journal/overload-control.md.
"""

from collections import deque
from collections.abc import Collection

from rookfl.core.placement.traffic import MIN_LINK_RATE, Rates

# In an overloaded cluster, an aggregator or selector is dead after this many node timeouts.
OVERLOAD_TIMEOUT_FACTOR = 4

# Of the node timeout. It is two heartbeat intervals.
_LATE_FRACTION = 0.5
# An etcd election or a pause delays one or two heartbeats.
_LATE_HEARTBEAT_COUNT = 3
_WINDOW_SECONDS = 60.0


class CongestionDetector:
    """A node is congested if its heartbeats are repeatedly late while its host's link is busy."""

    def __init__(self, timeout_seconds: float) -> None:
        self._max_gap_seconds = _LATE_FRACTION * timeout_seconds
        self._late_times = deque[float](maxlen=_LATE_HEARTBEAT_COUNT)

    def observe_heartbeat(self, gap_seconds: float, mean_rates: Rates, now: float) -> None:
        if gap_seconds > self._max_gap_seconds and sum(mean_rates) >= MIN_LINK_RATE:
            self._late_times.append(now)

    def is_congested(self, now: float) -> bool:
        times = self._late_times
        return len(times) == _LATE_HEARTBEAT_COUNT and times[0] > now - _WINDOW_SECONDS


def is_overloaded(aggregator_hosts: Collection[str], congested_hosts: Collection[str]) -> bool:
    """With congestion on at most half of the hosts, the others can take over their work."""
    return 2 * sum(host in congested_hosts for host in aggregator_hosts) > len(aggregator_hosts)
