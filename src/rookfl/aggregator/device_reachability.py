"""Detects that devices cannot reach this aggregator, although its heartbeats continue.

Such devices fall back to another aggregator, which redirects them to their shard's owner. The owner
reads these redirects in the heartbeats, and knows whether any device has followed one.
"""

import logging
import math

from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView

logger = logging.getLogger(__name__)

_REPORTED_REDIRECT_SECONDS = 5.0
# Every node reads every heartbeat.
_MAX_REPORTED_OWNER_COUNT = 8
# Redirects must span this time, which exceeds a device's longest backoff.
_EVIDENCE_SECONDS = 5.0
# Only a new shard shows a recovery. The time without one doubles while the fault lasts.
_MIN_HOLD_SECONDS, _MAX_HOLD_SECONDS = 60.0, 600.0


class DeviceReachability:
    def __init__(self, view: ClusterView) -> None:
        self._view = view
        # All times are on the cluster clock.
        self._request_time = -math.inf
        self._first_redirect_time = math.inf
        self._hold_end_time = -math.inf
        self._hold_seconds = _MIN_HOLD_SECONDS
        view.events.listeners.append(self._update_status)

    def record_request(self) -> None:
        """Call for each request with a valid ticket."""
        self._request_time, self._first_redirect_time = self._view.clock.get_time(), math.inf
        self._hold_end_time, self._hold_seconds = -math.inf, _MIN_HOLD_SECONDS

    def record_redirect(self, owner: str) -> None:
        times = self._view.status.redirect_times
        if owner in times or len(times) < _MAX_REPORTED_OWNER_COUNT:
            times[owner] = self._view.clock.get_time()

    def _update_status(self, snapshot: Snapshot) -> None:
        status, now = self._view.status, self._view.clock.get_time()
        status.redirect_times = {
            owner: time
            for owner, time in status.redirect_times.items()
            if now < time + _REPORTED_REDIRECT_SECONDS
        }
        instance = self._view.node.instance
        times = (item.redirect_times.get(instance) for item in snapshot.heartbeats.values())
        last_time = max(filter(None, times), default=-math.inf)
        if last_time > max(self._request_time, self._hold_end_time):
            self._first_redirect_time = min(self._first_redirect_time, last_time)
            if last_time > self._first_redirect_time + _EVIDENCE_SECONDS:
                logger.warning("devices do not reach this node, and it asks to be set aside")
                self._hold_end_time, self._first_redirect_time = now + self._hold_seconds, math.inf
                self._hold_seconds = min(2 * self._hold_seconds, _MAX_HOLD_SECONDS)
        status.is_unreachable = now < self._hold_end_time
