"""Pace steering: each device's time slots, and when a rejected device returns."""

from functools import lru_cache

from rookfl.aggregator.checkin.deferred_devices import DeferredDeviceTracker
from rookfl.aggregator.redirects import choose_aggregator_url
from rookfl.core.devices.selection import get_adjacent_slots, hash_device
from rookfl.core.devices.slots import (
    Slots,
    derive_slot_key,
    find_slots,
    find_steered_slots,
    get_wake_period,
)
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.routed_evaluations import (
    MAX_IDLE_WINDOW_COUNT,
    get_finished_period,
    has_finished_slots,
)
from rookfl.protocol.device import RATE_PATH, Rejection, RetryWindow, SlotRate, SlotSchedule
from rookfl.storage.state.view import ClusterView

# The width of a retry window, as a fraction of the selection window or of a shorter steered period.
_RETRY_WINDOW_FRACTION = 0.05
# Devices that a steered job cannot use return to one aggregator at this interval, in all. The
# longest delay bounds the time until they notice a wider targeting or a new routed job.
_EXCLUDED_INTERVAL_SECONDS = 0.1
_MAX_EXCLUDED_DELAY_SECONDS = 900.0
# With a shorter period a device keeps its connection, and has a valid slot after any idle period.
MIN_ANNOUNCED_PERIOD_SECONDS = 10.0


class CheckInPacer:
    def __init__(
        self, view: ClusterView, deferred_devices: DeferredDeviceTracker, cdn_url: str | None
    ) -> None:
        self._cdn_url = cdn_url
        self._view = view
        self._deferred_devices = deferred_devices
        # By job ID: the cluster time at which the last excluded device returns.
        self._excluded_return_times: dict[str, float] = {}
        view.events.job_listeners.append(self._discard_deleted_job)

    def get_slots(
        self, job: Job, job_key: bytes, device_id: str, cluster_time: float | None = None
    ) -> Slots:
        """Return the device's slots before and after `cluster_time`, which defaults to now."""
        if cluster_time is None:
            cluster_time = self._view.clock.get_time()
        if has_finished_slots(job):
            return _find_finished_slots(job, job_key, device_id, cluster_time)
        if job.config.is_steered:
            return find_steered_slots(
                derive_slot_key(job_key, device_id), job.pacing, cluster_time, bool(self._cdn_url)
            )
        if (period_seconds := job.max_period_seconds) == 0:
            return Slots(cluster_time, cluster_time, 0.0)
        times = get_adjacent_slots(job_key, device_id, period_seconds, cluster_time)
        return Slots(*times, period_seconds)

    def create_rejection(self, job: Job, job_key: bytes, device_id: str, slots: Slots) -> Rejection:
        window = self.get_retry_window(job, slots)
        return Rejection(window, self.describe_slots(job, job_key, device_id, slots))

    def describe_slots(
        self, job: Job, job_key: bytes, device_id: str, slots: Slots
    ) -> tuple[SlotSchedule, ...]:
        """Return the schedule that starts at `slots.next_time`, if the device can compute it."""
        rate = self.get_rate(job)
        period_seconds = rate.period_seconds if rate else slots.period_seconds
        if not slots.tag or period_seconds < MIN_ANNOUNCED_PERIOD_SECONDS:
            return ()
        key, rate_url, wake_seconds = derive_slot_key(job_key, device_id), None, None
        if rate and self._cdn_url:
            path = RATE_PATH.format(job_id=job.job_id, tag=compute_rate_tag(job_key))
            rate_url, wake_seconds = self._cdn_url + path, rate.wake_period_seconds
        url = choose_aggregator_url(self._view.snapshot, job.job_id, device_id)
        now = self._view.clock.get_time()
        return (
            SlotSchedule(
                key.hex(), period_seconds, now, slots.next_time, url, rate_url, wake_seconds
            ),
        )

    def get_rate(self, job: Job) -> SlotRate | None:
        if not job.config.is_steered or has_finished_slots(job):
            return None
        seconds, now = job.pacing.period_seconds, self._view.clock.get_time()
        return SlotRate(seconds, get_wake_period(seconds, True), job.pacing.lifetime_seconds, now)

    def get_retry_window(self, job: Job, slots: Slots) -> RetryWindow:
        window = self._compute_retry_window(job, slots)
        self._deferred_devices.record_retry(job, window.max_seconds)
        return window

    def _compute_retry_window(self, job: Job, slots: Slots) -> RetryWindow:
        window_seconds = job.config.selection_window_seconds
        if job.config.check_in_period_seconds == 0:
            idle_seconds = max(0.0, job.earliest_selection_time - self._view.clock.get_time())
            # The limit lets devices notice a shorter interval.
            max_seconds = MAX_IDLE_WINDOW_COUNT * window_seconds
            delay_seconds = 0.0 if job.active_round else min(idle_seconds, max_seconds)
            return RetryWindow(delay_seconds + window_seconds / 2, delay_seconds + window_seconds)
        if job.config.is_steered:
            window_seconds = min(window_seconds, slots.period_seconds)
        delay_seconds = max(0.0, slots.next_time - self._view.clock.get_time())
        if has_finished_slots(job):
            self._deferred_devices.record_delay(job.job_id, delay_seconds)
        return RetryWindow(delay_seconds, delay_seconds + _RETRY_WINDOW_FRACTION * window_seconds)

    def get_finished_delay(self, job: Job, job_key: bytes, device_id: str) -> float:
        """Return the time until the device should ask a finished job for an evaluation."""
        now = self._view.clock.get_time()
        seconds = _find_finished_slots(job, job_key, device_id, now).next_time - now
        self._deferred_devices.record_delay(job.job_id, seconds)
        return seconds

    def reserve_excluded_window(self, job: Job, slots: Slots) -> RetryWindow:
        """Return the window of a device that the job cannot use, and that no steering counts."""
        window, now = self.get_retry_window(job, slots), self._view.clock.get_time()
        if not job.config.is_steered or has_finished_slots(job):
            return window
        last_time = max(now, self._excluded_return_times.get(job.job_id, now))
        seconds = min(last_time + _EXCLUDED_INTERVAL_SECONDS - now, _MAX_EXCLUDED_DELAY_SECONDS)
        self._excluded_return_times[job.job_id] = now + seconds
        if seconds > window.max_seconds:
            window = RetryWindow(0.75 * seconds, 1.25 * seconds)
            self._deferred_devices.record_exclusion(job, window.max_seconds)
        return window

    def get_assigned_retry_window(self, job: Job, slots: Slots) -> RetryWindow:
        """Return the delay of a member's first check-in after its round."""
        if job.config.check_in_period_seconds == 0:
            # The next selection can end with the round, and a delay would exclude the last members.
            return RetryWindow(0.0, 0.0)
        return self.get_retry_window(job, slots)

    def _discard_deleted_job(self, job_id: str, _before: Job | None, job: Job | None) -> None:
        if job is None:
            self._excluded_return_times.pop(job_id, None)


@lru_cache(maxsize=1024)
def compute_rate_tag(job_key: bytes) -> str:
    """The rate shows the size of the fleet, so only the job's devices get its URL."""
    return hash_device(job_key, b"rate", 0, "").hex()


def _find_finished_slots(job: Job, job_key: bytes, device_id: str, cluster_time: float) -> Slots:
    return find_slots(derive_slot_key(job_key, device_id), get_finished_period(job), cluster_time)
