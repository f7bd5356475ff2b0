"""Detects that devices cannot reach this aggregator, although its heartbeats continue.

Such devices fall back to another aggregator, which redirects them to their shard's owner. The owner
reads these redirects in the heartbeats, and knows how many devices have arrived.

A device may fall back only after its round has ended. That counts as a redirect at the round's
opening, so any request that the owner has had since then refutes it.
"""

import contextlib
import logging
import math
from collections import OrderedDict
from collections.abc import Callable, Iterator

from rookfl.auth.tickets import Ticket
from rookfl.core.rounds.jobs import Job
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView

logger = logging.getLogger(__name__)

_REPORTED_REDIRECT_SECONDS = 5.0
# Covers the redirects in a heartbeat, and the time for which that heartbeat counts.
_REQUEST_WINDOW_SECONDS = 4 * _REPORTED_REDIRECT_SECONDS
# With fewer arriving devices per redirected one, a request does not show a recovery.
_MIN_ARRIVAL_FRACTION = 0.5
# Every node reads every heartbeat.
_MAX_REPORTED_OWNER_COUNT = 8
# Redirects must span this time, which exceeds a device's longest backoff.
_EVIDENCE_SECONDS = 5.0
# So many devices do not leave together. Their absence for that time needs no further redirect.
_MIN_ABSENT_DEVICE_COUNT = 4
# Only a new shard shows a recovery. The time without one doubles while the fault lasts.
_MIN_HOLD_SECONDS, _MAX_HOLD_SECONDS = 60.0, 600.0
# Per job. They cover several timeouts of a device even if every round has the shortest budget.
_RETAINED_ROUND_COUNT = 32

# By pseudonym: the time of the last event, oldest first.
_DeviceTimes = OrderedDict[str, float]


class DeviceReachability:
    def __init__(self, view: ClusterView) -> None:
        self._view = view
        # All times are on the cluster clock.
        self._request_time = -math.inf
        self._first_redirect_time = math.inf
        # When this node saw `_MIN_ABSENT_DEVICE_COUNT` redirects after its last request.
        self._burst_time = math.inf
        self._hold_end_time = -math.inf
        self._hold_seconds = _MIN_HOLD_SECONDS
        self._requests = _DeviceTimes()
        # Of each upload in progress: the pseudonym, and its `measure_silence_seconds`.
        self._uploads: dict[object, tuple[str, Callable[[], float]]] = {}
        # By owner.
        self._redirects: dict[str, _DeviceTimes] = {}
        # The most devices that one peer has redirected here. It does not fall during a hold.
        self._redirected_count = 0
        # By job ID and round ID, oldest first: the time of the opening, and the shards' owners.
        self._openings: dict[str, dict[int, tuple[float, dict[int, str]]]] = {}
        # By owner: the latest opening of a late device's round, and when that device came.
        self._late_fallbacks: dict[str, tuple[float, float]] = {}
        view.events.listeners.append(self._update_status)
        view.events.job_listeners.append(self._record_opening)

    def record_request(self, pseudonym: str) -> None:
        """Call for each request with a valid ticket."""
        self._record_time(self._requests, pseudonym)
        if len(self._requests) < _MIN_ARRIVAL_FRACTION * self._redirected_count:
            return
        self._request_time = self._view.clock.get_time()
        self._hold_end_time, self._hold_seconds = -math.inf, _MIN_HOLD_SECONDS
        self._discard_evidence()

    def _discard_evidence(self) -> None:
        self._first_redirect_time = self._burst_time = math.inf

    def _has_evidence(self, last_redirect_time: float, now: float) -> bool:
        spans = last_redirect_time - self._first_redirect_time, now - self._burst_time
        return max(spans) > _EVIDENCE_SECONDS

    @contextlib.contextmanager
    def observe_upload(
        self, pseudonym: str, measure_silence_seconds: Callable[[], float]
    ) -> Iterator[None]:
        """Count the device as arriving for as long as its packets do."""
        key = object()
        self._uploads[key] = pseudonym, measure_silence_seconds
        try:
            yield
        finally:
            del self._uploads[key]

    def _record_sending_devices(self) -> None:
        for pseudonym, measure_silence_seconds in self._uploads.values():
            # The connection may have been closed before its request is cancelled.
            with contextlib.suppress(OSError):
                if measure_silence_seconds() < _EVIDENCE_SECONDS:
                    self.record_request(pseudonym)

    def record_redirect(self, owner: str, pseudonym: str) -> None:
        if owner in self._redirects or len(self._redirects) < _MAX_REPORTED_OWNER_COUNT:
            self._record_time(self._redirects.setdefault(owner, _DeviceTimes()), pseudonym)
            self._report_redirects()

    def record_late_request(self, ticket: Ticket) -> None:
        """Call for a request whose round has ended."""
        openings, fallbacks = self._openings.get(ticket.job_id, {}), self._late_fallbacks
        opened_at, owners = openings.get(ticket.round_id, (0.0, {}))
        owner = owners.get(ticket.shard_index)
        if owner is None or owner == self._view.node.instance:
            return
        if owner in fallbacks or len(fallbacks) < _MAX_REPORTED_OWNER_COUNT:
            fallback = opened_at, self._view.clock.get_time()
            fallbacks[owner] = max(fallback, fallbacks.get(owner, fallback))

    def _record_opening(self, job_id: str, before: Job | None, job: Job | None) -> None:
        if job is None or job.is_finished:
            self._openings.pop(job_id, None)
        elif (active := job.active_round) and active.round_id not in self._openings.get(job_id, ()):
            openings = self._openings.setdefault(job_id, {})
            owners = {head.index: head.owner for head in self._view.snapshot.shard_heads[job_id]}
            openings[active.round_id] = active.opened_at, owners
            if len(openings) > _RETAINED_ROUND_COUNT:
                del openings[next(iter(openings))]

    def _record_time(self, times: _DeviceTimes, pseudonym: str) -> None:
        times[pseudonym] = self._view.clock.get_time()
        times.move_to_end(pseudonym)

    def _report_redirects(self) -> None:
        status, now = self._view.status, self._view.clock.get_time()
        for times in self._redirects.values():
            _remove_old_times(times, now - _REPORTED_REDIRECT_SECONDS)
        self._redirects = {owner: times for owner, times in self._redirects.items() if times}
        items = self._redirects.items()
        self._late_fallbacks = {
            owner: times
            for owner, times in self._late_fallbacks.items()
            if now < times[1] + _REPORTED_REDIRECT_SECONDS
        }
        status.redirect_times = {owner: times[0] for owner, times in self._late_fallbacks.items()}
        status.redirect_times |= {owner: next(reversed(times.values())) for owner, times in items}
        status.redirect_counts = {owner: len(times) for owner, times in items}

    def _update_status(self, snapshot: Snapshot) -> None:
        status, now = self._view.status, self._view.clock.get_time()
        self._report_redirects()
        _remove_old_times(self._requests, now - _REQUEST_WINDOW_SECONDS)
        instance = self._view.node.instance
        counts = [
            item.redirect_counts.get(instance, 0)
            for item in snapshot.heartbeats.values()
            if now < item.redirect_times.get(instance, -math.inf) + 2 * _REPORTED_REDIRECT_SECONDS
        ]
        held_count = self._redirected_count if now < self._hold_end_time else 0
        self._redirected_count = max([held_count, *counts])
        times = (item.redirect_times.get(instance) for item in snapshot.heartbeats.values())
        last_time = max(filter(None, times), default=-math.inf)
        # In an overload, devices time out at every node, so only one at a time is set aside.
        if snapshot.is_overloaded and snapshot.set_aside_instances and not status.is_unreachable:
            self._discard_evidence()
        elif last_time > max(self._request_time, self._hold_end_time):
            self._first_redirect_time = min(self._first_redirect_time, last_time)
            if sum(counts) >= _MIN_ABSENT_DEVICE_COUNT:
                self._burst_time = min(self._burst_time, now)
        if self._has_evidence(last_time, now):
            # Enough of these devices discard the evidence.
            self._record_sending_devices()
        if self._has_evidence(last_time, now):
            logger.warning("devices do not reach this node, and it asks to be set aside")
            self._hold_end_time = now + self._hold_seconds
            self._hold_seconds = min(2 * self._hold_seconds, _MAX_HOLD_SECONDS)
            self._discard_evidence()
        status.is_unreachable = now < self._hold_end_time


def _remove_old_times(times: _DeviceTimes, min_time: float) -> None:
    while times and next(iter(times.values())) <= min_time:
        times.popitem(last=False)
