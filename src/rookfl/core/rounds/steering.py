"""Steers a job's check-in period from its demand and its supply (journal/own-slots.md)."""

import bisect
import math
from collections import Counter
from collections.abc import Collection, Iterable, Mapping

from msgspec import structs

from rookfl.core.devices.slots import (
    MAX_PERIOD_SECONDS,
    MIN_PERIOD_SECONDS,
    PUNCTUAL_SECONDS,
    SLOT_LIFETIME_SECONDS,
    Pacing,
    PeriodChange,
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
# Devices that reconnect look like additional ones, and a long period cannot be taken back. So
# beyond what the punctual slots justify, the period grows by at most this many seconds per second,
# of which it can save up a limited amount.
_MAX_GROWTH_RATE = 8.0
_MIN_SAVED_GROWTH_SECONDS = 100.0
_SAVED_GROWTH_FRACTION = 0.15
# A longer period that relies on arrivals would starve the job when they end, so it grows slowly.
_MAX_FAST_PERIOD_SECONDS = 2 * SLOT_LIFETIME_SECONDS
# After a decrease, an excess may come from retry windows of the shorter period, and an increase
# shows only once they have passed. Unless the excess is large, the period then grows slowly.
_RECOVERY_SECONDS = 600.0
_RECOVERY_GROWTH_RATE = 0.5
_MAX_RECOVERY_RATIO = 2.4
# The time constant with which the demand falls, in periods. A short pause then has no effect.
_DEMAND_DECAY_FRACTION = 0.25
# A small fleet's period is shorter than any pause (journal/overlap-check.md).
_MIN_PAUSED_DECAY_SECONDS = 30.0
# The few devices that know of a far shorter period would be invited in every round.
_MAX_DECREASE_FACTOR = 64
_MAX_CHANGE_COUNT = 16
# A job's record lists the rounds of this long, even if they are short.
IDLE_WINDOW_SECONDS = 75.0
# With a period of this many cohorts' time, few devices are in a round, and slots come evenly.
_EVEN_SUPPLY_COHORT_COUNT = 4
# The lifetime of slots is cut to the demand once they exceed it by `_MAX_RATIO` and by this rate.
_STORM_SLOTS_PER_SECOND = 100.0
_LIFETIME_SAMPLE_SECONDS = 2.0
# Below this load no node is overloaded, and the slots alone show the supply.
_MIN_SAMPLED_SLOTS_PER_SECOND = 100
_IDLE_DECAY = 0.9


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


def estimate_idle_count(job: Job, samples: Collection[Mapping[float, bool]], now: float) -> float:
    """Return how many devices have checked in within `IDLE_WINDOW_SECONDS` and were not invited.

    Each of `samples` has a node's lowest fleet ranks, and whether their devices are that recent.
    """
    ranks = sorted({rank for sample in samples for rank in sample})[:SAMPLE_SIZE]
    recent_ranks = {rank for sample in samples for rank, is_recent in sample.items() if is_recent}
    recent_share = len(recent_ranks.intersection(ranks)) / max(1, len(ranks))
    start_time = now - IDLE_WINDOW_SECONDS
    ended_rounds = [item for item in job.ended_rounds if item.phase_started_at > start_time]
    invited_count = sum(item.invited_count for item in (*ended_rounds, *job.live_rounds))
    # One cohort is being selected.
    return max(0.0, recent_share * estimate_device_count(ranks) - invited_count - job.cohort_size)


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
        self._decreased_at = self._changed_at = self._sampled_at = -math.inf
        # Of the slots since the last decision about the lifetime.
        self._recent_ages, self._ages_since = tuple[float, ...](), now
        self._is_undercounted = False
        # The last result of `estimate_idle_count`.
        self.idle_count = 0.0
        # These are since the last decision. The slots are counted by their period.
        self._slot_counts, self._punctual_counts = Counter[float](), Counter[float]()
        self._expected_count = 0.0

    def needs_idle_count(self, job: Job, slots_per_second: float, now: float) -> bool:
        """Call it before each update. The idle devices matter only while the period is short."""
        if slots_per_second < _MIN_SAMPLED_SLOTS_PER_SECOND:
            # An overloaded node's report may be late, so one such poll says little.
            self.idle_count *= _IDLE_DECAY
            return False
        if now < self._sampled_at + max(1.0, job.pacing.period_seconds / 10):
            return False
        self._sampled_at = now
        return True

    def update_pacing(
        self,
        job: Job,
        slots: Collection[tuple[float, float]],
        eligible_fraction: float,
        now: float,
        max_device_count: float = math.inf,
        is_undercounted: bool = False,
    ) -> Pacing:
        """Return the job's next pacing. `slots` has the age and period of each since the last call.

        `eligible_fraction` is the share of the candidates that the leader may invite.
        `max_device_count` is the number of distinct devices that have recently checked in.
        `is_undercounted` is true if a node was overloaded or silent since the last call.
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
            device_count = sum(seconds for _, seconds in slots) / elapsed_seconds
            weight = -math.expm1(-elapsed_seconds / memory_seconds)
            self._device_count += weight * (device_count - self._device_count)
        # Until its aggregator reads an increase, a device shows many slots of the earlier period.
        self._device_count = min(self._device_count, max_device_count)
        self._growth_seconds = min(
            self._growth_seconds + _MAX_GROWTH_RATE * elapsed_seconds,
            max(_MIN_SAVED_GROWTH_SECONDS, _SAVED_GROWTH_FRACTION * period_seconds),
        )
        # A copy of this object must not share the counters.
        self._slot_counts = self._slot_counts + Counter(seconds for _, seconds in slots)
        punctual_counts = Counter(seconds for age, seconds in slots if age <= PUNCTUAL_SECONDS)
        self._punctual_counts = self._punctual_counts + punctual_counts
        self._is_undercounted |= is_undercounted
        self._expected_count += self._demand_per_second * elapsed_seconds

        self._recent_ages += tuple(age for age, _ in slots)
        lifetime_seconds = self._choose_lifetime(job.pacing.lifetime_seconds, now)
        if self._is_sample_complete(job):
            period_seconds = self._choose_period(job.pacing, now, max_device_count)
            self._slot_counts, self._punctual_counts = Counter(), Counter()
            self._expected_count, self._is_undercounted = 0.0, False
        # These devices will return as they are told. If they exceed what the nodes can answer, the
        # slots show no excess.
        min_seconds = self.idle_count / self._demand_per_second
        if _MAX_RATIO * job.pacing.period_seconds < min_seconds:
            period_seconds = max(period_seconds, min_seconds)
        else:
            period_seconds = max(period_seconds, min(min_seconds, job.pacing.period_seconds))
        return _change_pacing(job.pacing, period_seconds, lifetime_seconds, now)

    def _choose_lifetime(self, seconds: float, now: float) -> float:
        """Unlike a longer period, a shorter lifetime costs no sleeping device a slot."""
        ages, elapsed_seconds = sorted(self._recent_ages), now - self._ages_since
        expected_count = elapsed_seconds * self._demand_per_second
        max_count = max(
            _MAX_RATIO * expected_count, expected_count + _STORM_SLOTS_PER_SECOND * elapsed_seconds
        )
        max_count += _ERROR_COUNT * math.sqrt(max_count)
        count = bisect.bisect(ages, seconds)
        if count <= max_count and elapsed_seconds < _LIFETIME_SAMPLE_SECONDS:
            return seconds
        self._recent_ages, self._ages_since = (), now
        if len(ages) <= max_count:
            return SLOT_LIFETIME_SECONDS
        if _MIN_RATIO * expected_count <= count <= max_count:
            return seconds
        return max(PUNCTUAL_SECONDS, round(ages[int(expected_count)], 1))

    def _choose_period(self, pacing: Pacing, now: float, max_device_count: float) -> float:
        period_seconds = pacing.period_seconds
        ratio = self._slot_counts.total() / self._expected_count
        slow_seconds = _RECOVERY_GROWTH_RATE * (now - self._changed_at)
        if now < self._decreased_at + _RECOVERY_SECONDS and ratio < _MAX_RECOVERY_RATIO:
            self._growth_seconds = min(self._growth_seconds, slow_seconds)
        max_seconds = max(slow_seconds, _MAX_FAST_PERIOD_SECONDS - period_seconds)
        self._growth_seconds = min(self._growth_seconds, max_seconds)
        self._excess_since = min(self._excess_since, now) if ratio > _MAX_RATIO else math.inf
        if ratio > _MAX_RATIO:
            return self._increase_period(period_seconds, now, max_device_count)
        if self._is_undercounted:
            # More check-ins would deepen the overload that has caused the shortage.
            return period_seconds
        # A decrease takes a period to reach all devices. Only a shortage justifies another before.
        max_seconds = pacing.max_period_seconds
        if ratio >= (1 / _SUPPLY_MARGIN if max_seconds > period_seconds else _MIN_RATIO):
            return period_seconds
        if period_seconds > MIN_PERIOD_SECONDS:
            self._decreased_at = self._changed_at = now
        if ratio < 1 / _SUPPLY_MARGIN:
            # Only the devices that wake soon can end a shortage, and one sample undoes an excess.
            ratio *= ratio
        min_seconds = min(period_seconds, max_seconds / _MAX_DECREASE_FACTOR)
        return max(max(ratio, _MIN_STEP_RATIO) * period_seconds, min_seconds, MIN_PERIOD_SECONDS)

    def _increase_period(self, period_seconds: float, now: float, max_device_count: float) -> float:
        factor = min(1 + (now - self._excess_since) / _EXTRAPOLATION_SECONDS, _MAX_EXTRAPOLATION)
        if max_device_count < _MIN_EXTRAPOLATED_DEVICE_COUNT:
            factor = 1.0
        # An excess of late slots ends a sample early, when it has few punctual ones.
        error = _ERROR_COUNT * math.sqrt(self._expected_count)
        punctual_seconds = _solve_period(self._punctual_counts, self._expected_count + error)
        seconds = min(
            _solve_period(self._slot_counts, self._expected_count),
            factor * self._device_count / self._demand_per_second,
            max(punctual_seconds, period_seconds + self._growth_seconds),
            MAX_PERIOD_SECONDS,
        )
        if seconds <= _MAX_RATIO * period_seconds:
            return period_seconds
        self._growth_seconds -= max(0.0, seconds - max(period_seconds, punctual_seconds))
        self._changed_at = now
        return seconds

    def _is_sample_complete(self, job: Job) -> bool:
        """A small fleet returns in a burst after each round, so a sample spans cohorts."""
        count, expected_count = self._slot_counts.total(), self._expected_count
        error, size = _ERROR_COUNT * math.sqrt(expected_count), job.cohort_size
        burst_count = size / 2 if math.isinf(self._excess_since) else 0
        if expected_count and count > _MAX_RATIO * expected_count + error + burst_count:
            return True
        if count < expected_count / _SUPPLY_MARGIN - error:
            even_seconds = _EVEN_SUPPLY_COHORT_COUNT * estimate_cohort_seconds(job)
            return expected_count >= size * (0.5 if job.pacing.period_seconds > even_seconds else 2)
        return expected_count >= max(2 * size, _SAMPLE_SIZE)


def _solve_period(counts: Mapping[float, int], expected_count: float) -> float:
    """Return the longest period that would have left `expected_count` of the slots, or 0.

    `counts` is by the period that their devices follow. A longer one cancels a part of them.
    """
    kept_count, device_seconds, result = sum(counts.values()), 0.0, 0.0
    for seconds, count in sorted(counts.items()):
        if kept_count + device_seconds / seconds < expected_count:
            break
        kept_count, device_seconds = kept_count - count, device_seconds + count * seconds
        if kept_count < expected_count:
            result = device_seconds / (expected_count - kept_count)
    return result


def _compute_demand(job: Job) -> float:
    margin = max(_SUPPLY_MARGIN, 1 + _SMALL_COHORT_MARGIN / math.sqrt(job.cohort_size))
    return margin * job.cohort_size / estimate_cohort_seconds(job)


def _change_pacing(
    pacing: Pacing, period_seconds: float, lifetime_seconds: float, now: float
) -> Pacing:
    """Keep each change until all devices have woken since, within two of the longest periods."""
    changes, max_seconds = list[PeriodChange](), max(period_seconds, pacing.period_seconds)
    if period_seconds != pacing.period_seconds:
        changes.append(PeriodChange(now, pacing.period_seconds))
    for change in reversed(pacing.changes):
        max_seconds = max(max_seconds, change.earlier_period_seconds)
        if now >= change.cluster_time + 2 * max_seconds:
            break
        changes.insert(0, change)
    if len(changes) > _MAX_CHANGE_COUNT:
        del changes[min(range(1, len(changes) - 1), key=lambda i: _weigh_period(changes, i))]
    result = Pacing(period_seconds, tuple(changes), lifetime_seconds)
    # The expiry of a shorter period is not worth a commit.
    is_equivalent = structs.replace(result, changes=pacing.changes) == pacing
    return (
        pacing
        if is_equivalent and result.max_period_seconds == pacing.max_period_seconds
        else result
    )


def _weigh_period(changes: list[PeriodChange], index: int) -> float:
    """Return the distortion of the slots if `changes[index]` happened with its predecessor."""
    previous, change, successor = changes[index - 1 : index + 2]
    ratio = change.earlier_period_seconds / successor.earlier_period_seconds
    return (change.cluster_time - previous.cluster_time) * abs(math.log(ratio))
