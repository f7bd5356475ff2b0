"""When a cluster is overloaded, so that moving work between its nodes would only add load.

See journal/overload-control.md.
"""

import math
from collections import deque
from collections.abc import Collection

from rookfl.core.placement.traffic import MIN_LINK_RATE, Rates

# In an overloaded cluster, the timeouts that move an aggregator's shards are this much longer.
OVERLOAD_TIMEOUT_FACTOR = 4

# Of the node timeout. It is two heartbeat intervals.
_LATE_FRACTION = 0.5
# An etcd election or a pause delays one or two heartbeats.
_LATE_HEARTBEAT_COUNT = 3
_WINDOW_SECONDS = 60.0
# The load returns when the throttling ends. This soon after congestion, one late heartbeat counts.
_RELAPSE_SECONDS = 2 * _WINDOW_SECONDS


class CongestionDetector:
    """A node is congested if its heartbeats are repeatedly late while its host's link is busy."""

    def __init__(self, timeout_seconds: float) -> None:
        self._max_gap_seconds = _LATE_FRACTION * timeout_seconds
        self._late_times = deque[float](maxlen=_LATE_HEARTBEAT_COUNT)
        self._congested_at = -math.inf

    def observe_heartbeat(self, gap_seconds: float, mean_rates: Rates, now: float) -> None:
        if gap_seconds <= self._max_gap_seconds or sum(mean_rates) < MIN_LINK_RATE:
            return
        times = self._late_times
        times.append(now)
        is_repeated = len(times) == _LATE_HEARTBEAT_COUNT and now < times[0] + _WINDOW_SECONDS
        if is_repeated or now < self._congested_at + _RELAPSE_SECONDS:
            self._congested_at = now

    def is_congested(self, now: float) -> bool:
        return now < self._congested_at + _WINDOW_SECONDS


def is_overloaded(hosts: Collection[str], congested_hosts: Collection[str]) -> bool:
    """With congestion on at most half of the hosts, the others can take over their work."""
    return 2 * sum(host in congested_hosts for host in hosts) > len(hosts)
