"""Tracks the changes of the census that no other aggregator has confirmed."""

import asyncio
import contextlib
from collections import OrderedDict
from typing import NamedTuple

from rookfl.storage.state.view import ClusterView
from rookfl.system.notifications import Signal

# A heartbeat lists the jobs that have had an unconfirmed change for longer.
_MAX_LAG_SECONDS = 0.5
# Applies only if neither another aggregator nor etcd responds.
_TIMEOUT_SECONDS = 2.0


class _JobBacklog(NamedTuple):
    last_change_number: int
    # On the cluster clock: the time of the oldest change, and the expiry of the newest one.
    start_time: float
    expiry_time: float


class _RequiredChanges(NamedTuple):
    # By job ID.
    change_numbers: dict[str, int]
    # On the event loop's clock.
    deadline: float


class CensusBacklog:
    def __init__(self, view: ClusterView) -> None:
        # Whether another aggregator is registered. Otherwise, any successor knows of the loss.
        self.is_enabled = False
        self.change_count = 0
        self.replication_requested = asyncio.Event()
        self._view = view
        self._confirmed_count = 0
        self._jobs: dict[str, _JobBacklog] = {}
        # By device ID, in the order of the deadlines.
        self._required_changes: OrderedDict[str, _RequiredChanges] = OrderedDict()
        self._changed = Signal()
        view.events.listeners.append(lambda _: self._changed.notify())

    def record_change(self, job_id: str, expiry_time: float) -> None:
        if self.is_enabled:
            self.change_count += 1
            previous = self._jobs.get(job_id)
            start_time = previous.start_time if previous else self._view.clock.get_time()
            self._jobs[job_id] = _JobBacklog(self.change_count, start_time, expiry_time)

    def confirm_changes(self, change_count: int, sent_at: float) -> None:
        """Call when a peer has the first `change_count` changes, which are all up to `sent_at`."""
        self._confirmed_count = max(self._confirmed_count, change_count)
        self._jobs = {
            job_id: item._replace(start_time=max(item.start_time, sent_at))
            for job_id, item in self._jobs.items()
            if item.last_change_number > change_count
        }
        self._changed.notify()

    def get_expiry_times(self) -> dict[str, float]:
        """Return `ReturnTimes.unreplicated` by job ID."""
        max_time, items = self._view.clock.get_time() - _MAX_LAG_SECONDS, self._jobs.items()
        return {job_id: item.expiry_time for job_id, item in items if item.start_time < max_time}

    def require_confirmation(self, job_id: str, device_id: str) -> None:
        """Make the device's check-in, and each retry of it, wait for the last recorded change."""
        if not self.is_enabled:
            return
        required, now = self._required_changes, asyncio.get_running_loop().time()
        while required and next(iter(required.values())).deadline <= now:
            required.popitem(last=False)
        previous = required.pop(device_id, None)
        numbers = (previous.change_numbers if previous else {}) | {job_id: self.change_count}
        required[device_id] = _RequiredChanges(numbers, now + _TIMEOUT_SECONDS)
        self.replication_requested.set()

    async def wait_for_confirmation(self, device_id: str) -> None:
        """Return once a peer has the device's changes, or a heartbeat states that none has them."""
        required = self._required_changes.get(device_id)
        if required is None or required.deadline <= asyncio.get_running_loop().time():
            return
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout_at(required.deadline):
                while any(self._is_pending(*item) for item in required.change_numbers.items()):
                    await self._changed.wait()

    def _is_pending(self, job_id: str, change_number: int) -> bool:
        heartbeat = self._view.snapshot.heartbeats.get(self._view.node.name)
        is_reported = heartbeat and heartbeat.get_return_times(job_id).unreplicated
        return self._confirmed_count < change_number and not is_reported
