"""Steers a job's check-in period from its demand and its supply (journal/pace-steering.md)."""

import math
from collections.abc import Iterable

from msgspec import structs

from rookfl.core.devices.slots import (
    MAX_PERIOD_SECONDS,
    MIN_PERIOD_SECONDS,
    SLOT_LIFETIME_SECONDS,
    Pacing,
    PeriodDecrease,
)
from rookfl.core.quality.fleet_sample import SAMPLE_SIZE
from rookfl.core.rounds import pipeline
from rookfl.core.rounds.jobs import Job

# Sleeping devices cannot be woken, so even a paused job gets a cohort's slots in this time.
_MAX_COHORT_SECONDS = 40.0
# The slots that are asked for, per invitation. A small cohort's supply is measured less exactly.
_SUPPLY_MARGIN = 1.25
_SMALL_COHORT_MARGIN = 4.0
# The period is kept while the ratio of observed to expected slots is within these bounds.
_MIN_RATIO, _MAX_RATIO = 0.93, 1.1
_MIN_STEP_RATIO = 0.25
# With this many expected slots, chance rarely moves the ratio beyond its bounds.
_SAMPLE_SIZE = 1000
_ERROR_COUNT = 3.0
# A burst of first check-ins may end at any time. The period stays within a multiple of the one that
# the devices seen so far could sustain, which grows by 1 for each such time that the excess lasts.
_EXTRAPOLATION_SECONDS = 10.0
_MAX_EXTRAPOLATION = 4.0
# The excess check-ins of a smaller fleet cost less than a period that is too long.
_MIN_EXTRAPOLATED_DEVICE_COUNT = 1000
# Devices that reconnect look like additional ones, and a long period cannot be taken back. So the
# period grows by at most this many seconds per second, of which it can save up a limited amount.
_MAX_GROWTH_RATE = 8.0
_MIN_SAVED_GROWTH_SECONDS = 100.0
_SAVED_GROWTH_FRACTION = 0.15
# After a decrease, an excess may come from retry windows of the shorter period, and an increase
# shows only once they have passed. Unless the excess is large, the period then grows slowly.
_RECOVERY_SECONDS = 600.0
_RECOVERY_GROWTH_RATE = 0.5
_MAX_RECOVERY_RATIO = 2.4
# The time constant with which the demand falls, in periods. A short pause then has no effect.
_DEMAND_DECAY_FRACTION = 0.25
# A small fleet's period is shorter than any pause (journal/overlap-check.md).
_MIN_PAUSED_DECAY_SECONDS = 30.0
_MAX_DECREASE_COUNT = 6


def get_slot_lifetime(job: Job, now: float) -> float:
    """Return the age up to which a slot adds to the supply, also while no cohort is gathered."""
    open_seconds = 0.0 if job.first_slot_time is None else now - job.first_slot_time
    return min(max(open_seconds, _MAX_COHORT_SECONDS / 2), SLOT_LIFETIME_SECONDS)


def estimate_cohort_seconds(job: Job) -> float:
    """Return the time in which the job should get the candidates for one cohort."""
    # A selection starts empty after a pause, and a version is due within two deadlines.
    due_seconds = max(job.config.deadline_seconds, job.config.round_interval_seconds)
    max_seconds = min(_MAX_COHORT_SECONDS, due_seconds)
    if not job.is_running:
        return max_seconds
    return min(pipeline.estimate_round_period(job), max_seconds)


def estimate_device_count(ranks: Iterable[float]) -> float:
    """`ranks` has each aggregator's lowest fleet ranks. Below the sample size, it is exact."""
    distinct_ranks = sorted(set(ranks))
    if len(distinct_ranks) < SAMPLE_SIZE:
        return len(distinct_ranks)
    return SAMPLE_SIZE / distinct_ranks[SAMPLE_SIZE - 1]


class PeriodController:
    """Compares the slots for which devices have checked in with those that the job needs."""

    def __init__(self, job: Job, now: float) -> None:
        if _DEMAND_DECAY_FRACTION * job.pacing.period_seconds < _MIN_PAUSED_DECAY_SECONDS:
            # A new leader does not know how long the job has been paused.
            job = structs.replace(job, requested_state="running")
        self._demand_per_second = _compute_demand(job)
        self._device_count = job.pacing.period_seconds * self._demand_per_second
        self._updated_at = now
        self._growth_seconds = _MIN_SAVED_GROWTH_SECONDS
        self._excess_since = math.inf
        self._decreased_at = self._changed_at = -math.inf
        # Both are since the last decision.
        self._slot_count = 0
        self._expected_count = 0.0

    def update_pacing(
        self,
        job: Job,
        slot_count: int,
        eligible_fraction: float,
        now: float,
        max_device_count: float = math.inf,
    ) -> Pacing:
        """Return the job's next pacing. `slot_count` is since the last call.

        `eligible_fraction` is the share of the candidates that the leader may invite.
        `max_device_count` is the number of distinct devices that have recently checked in.
        """
        period_seconds, elapsed_seconds = job.pacing.period_seconds, now - self._updated_at
        self._updated_at = now
        decay_seconds = _DEMAND_DECAY_FRACTION * period_seconds
        if not job.is_running:
            decay_seconds = max(decay_seconds, _MIN_PAUSED_DECAY_SECONDS)
        decay = math.exp(-elapsed_seconds / decay_seconds)
        self._demand_per_second = max(
            _compute_demand(job) / eligible_fraction, decay * self._demand_per_second
        )
        # A device shows a slot once per period, and at its arrival with the probability of
        # `memory_seconds` over the period.
        memory_seconds = min(period_seconds, get_slot_lifetime(job, now))
        if elapsed_seconds > 0:
            device_count = period_seconds * slot_count / elapsed_seconds
            weight = -math.expm1(-elapsed_seconds / memory_seconds)
            self._device_count += weight * (device_count - self._device_count)
        # Until its aggregator reads an increase, a device shows many slots of the earlier period.
        self._device_count = min(self._device_count, max_device_count)
        self._growth_seconds = min(
            self._growth_seconds + _MAX_GROWTH_RATE * elapsed_seconds,
            max(_MIN_SAVED_GROWTH_SECONDS, _SAVED_GROWTH_FRACTION * period_seconds),
        )
        self._slot_count += slot_count
        self._expected_count += self._demand_per_second * elapsed_seconds

        decreases = tuple(item for item in job.pacing.decreases if now < item.end_time)
        pacing = Pacing(period_seconds, decreases)
        if not self._is_sample_complete(job.cohort_size):
            return pacing
        ratio = self._slot_count / self._expected_count
        if now < self._decreased_at + _RECOVERY_SECONDS and ratio < _MAX_RECOVERY_RATIO:
            max_seconds = _RECOVERY_GROWTH_RATE * (now - self._changed_at)
            self._growth_seconds = min(self._growth_seconds, max_seconds)
        self._slot_count, self._expected_count = 0, 0.0
        self._excess_since = min(self._excess_since, now) if ratio > _MAX_RATIO else math.inf
        if ratio > _MAX_RATIO:
            return self._increase_period(pacing, ratio, now, max_device_count)
        # A decrease takes a period to reach all devices. Only a shortage justifies another before.
        if ratio < (1 / _SUPPLY_MARGIN if decreases else _MIN_RATIO):
            if period_seconds > MIN_PERIOD_SECONDS:
                self._decreased_at = self._changed_at = now
            return _decrease_period(pacing, max(ratio, _MIN_STEP_RATIO), now)
        return pacing

    def _increase_period(
        self, pacing: Pacing, ratio: float, now: float, max_device_count: float
    ) -> Pacing:
        factor = min(1 + (now - self._excess_since) / _EXTRAPOLATION_SECONDS, _MAX_EXTRAPOLATION)
        if max_device_count < _MIN_EXTRAPOLATED_DEVICE_COUNT:
            factor = 1.0
        seconds = min(
            ratio * pacing.period_seconds,
            factor * self._device_count / self._demand_per_second,
            pacing.period_seconds + self._growth_seconds,
            MAX_PERIOD_SECONDS,
        )
        if seconds <= _MAX_RATIO * pacing.period_seconds:
            return pacing
        self._growth_seconds -= seconds - pacing.period_seconds
        self._changed_at = now
        decreases = (item for item in pacing.decreases if item.earlier_period_seconds > seconds)
        return Pacing(seconds, tuple(decreases))

    def _is_sample_complete(self, cohort_size: int) -> bool:
        """A small fleet returns in a burst after each round, so a sample spans cohorts."""
        count, expected_count = self._slot_count, self._expected_count
        error = _ERROR_COUNT * math.sqrt(expected_count)
        if expected_count and count > _MAX_RATIO * expected_count + error + cohort_size / 2:
            return True
        return expected_count >= 2 * cohort_size and (
            expected_count >= _SAMPLE_SIZE or count < expected_count / _SUPPLY_MARGIN - error
        )


def _compute_demand(job: Job) -> float:
    margin = max(_SUPPLY_MARGIN, 1 + _SMALL_COHORT_MARGIN / math.sqrt(job.cohort_size))
    return margin * job.cohort_size / estimate_cohort_seconds(job)


def _decrease_period(pacing: Pacing, ratio: float, now: float) -> Pacing:
    seconds, decreases = max(ratio * pacing.period_seconds, MIN_PERIOD_SECONDS), pacing.decreases
    if seconds < pacing.period_seconds and len(decreases) < _MAX_DECREASE_COUNT:
        decreases += (PeriodDecrease(now, pacing.period_seconds),)
    return Pacing(seconds, decreases)
