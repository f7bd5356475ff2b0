"""When a node's next linearizable read may start. Each one costs every etcd member a log write."""

import enum
import math

_MIN_DEVICE_INTERVAL_SECONDS = 0.05
# Deferrable reads get one transaction per `max_interval_seconds`, after a burst of this many.
_DEFERRABLE_BURST_COUNT = 8
# The interval between ordinary reads, as a multiple of the time that etcd's load adds to one,
# for each caller that shares it.
_CONGESTION_FACTOR = 4
_SMOOTHING_WEIGHT = 0.25
# Per read, so that a lasting rise of the round trip does not count as congestion.
_BASELINE_GROWTH_FACTOR = 1.002


class Urgency(enum.Enum):
    # A round waits for it.
    URGENT = enum.auto()
    ORDINARY = enum.auto()
    DEFERRABLE = enum.auto()


class ReadSchedule:
    def __init__(self, serves_devices: bool, max_interval_seconds: float) -> None:
        self._min_interval_seconds = _MIN_DEVICE_INTERVAL_SECONDS * serves_devices
        self._max_interval_seconds = max_interval_seconds
        self._baseline_seconds, self._excess_seconds = math.inf, 0.0
        self._mean_caller_count = 1.0
        # The time at which the deferrable reads so far will have regained their whole burst.
        self._burst_refilled_at = 0.0

    def observe_duration(self, seconds: float, caller_count: int = 1) -> None:
        self._mean_caller_count += _SMOOTHING_WEIGHT * (
            max(1, caller_count) - self._mean_caller_count
        )
        self._baseline_seconds = min(_BASELINE_GROWTH_FACTOR * self._baseline_seconds, seconds)
        excess_seconds = min(seconds - self._baseline_seconds, self._max_interval_seconds)
        self._excess_seconds += _SMOOTHING_WEIGHT * (excess_seconds - self._excess_seconds)

    def plan_read(self, urgency: Urgency, last_started_at: float, now: float) -> float:
        """Return the start time. A deferrable read uses up some of the burst."""
        due_at, max_seconds = (
            last_started_at + self._min_interval_seconds,
            self._max_interval_seconds,
        )
        if urgency is Urgency.ORDINARY:
            factor = _CONGESTION_FACTOR * self._mean_caller_count
            interval_seconds = min(factor * self._excess_seconds, max_seconds)
            return max(due_at, last_started_at + interval_seconds)
        if urgency is Urgency.DEFERRABLE:
            burst_seconds = _DEFERRABLE_BURST_COUNT * max_seconds
            refilled_at = min(max(self._burst_refilled_at, now), now + burst_seconds)
            self._burst_refilled_at = refilled_at + max_seconds
            return max(due_at, self._burst_refilled_at - burst_seconds)
        return due_at
