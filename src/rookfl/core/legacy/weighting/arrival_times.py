"""What published rounds show of arrival times: who is late, and how long a round must wait.

A round that closes early cannot show what it cut off. So the minimum open time comes from probe
rounds, which wait far longer than the others (journal/close-rule.md).
"""

import math
import statistics
from bisect import bisect_left
from collections.abc import Iterable, Sequence
from itertools import pairwise

from msgspec import structs

from rookfl.core.records.manifest import ArrivalState, RoundPlan

# The quantiles of the arrival time that separate the arrival classes.
_CLASS_LEVELS = (0.4, 0.65, 0.8, 0.88, 0.93, 0.96, 0.98, 0.99)
# Bounds the lateness of the last class.
_LEVEL_OFFSET = 0.02
# The median of three rounds ignores one that a failover delayed.
_HISTORY_LENGTH = 3
_PROBE_INTERVAL = 50
_SHORTFALL_STANDARD_DEVIATIONS = 4.0
# The last arrival precedes the close, so without a margin every round would lower the minimum.
_LAST_ARRIVAL_MARGIN = 1.25
# With fewer updates, the quantiles are noise, and the weights do not depend on arrival times.
_MIN_UPDATE_COUNT = 30


def _compute_class_lateness() -> tuple[float, ...]:
    """Return (1 - quantile + `_LEVEL_OFFSET`) ** -1.5 per class, scaled to a mean of 1."""
    spans = list(pairwise((0.0, *_CLASS_LEVELS, 1.0)))
    distances = [1 + _LEVEL_OFFSET - (low + high) / 2 for low, high in spans]
    values = [1 / (distance * math.sqrt(distance)) for distance in distances]
    mean = math.fsum(value * (high - low) for value, (low, high) in zip(values, spans, strict=True))
    return tuple(value / mean for value in values)


# By arrival class: the relative number of missing devices that one of its updates represents.
CLASS_LATENESS = _compute_class_lateness()


def compute_class_bounds(state: ArrivalState) -> tuple[float, ...]:
    """Return the last arrival time of each class but the slowest, or () without a history."""
    return tuple(map(statistics.median_low, zip(*state.recent_quantiles, strict=True)))[:-1]


def get_last_class_bounds(state: ArrivalState) -> tuple[float, ...]:
    """Return the bounds by the last full round alone. A delay of that round moves them too."""
    return state.recent_quantiles[-1][:-1] if state.recent_quantiles else ()


def find_arrival_class(class_bounds: Sequence[float], arrival_seconds: float) -> int:
    return bisect_left(class_bounds, arrival_seconds)


def advance_arrival_state(
    state: ArrivalState, plan: RoundPlan, arrival_times: Iterable[float]
) -> ArrivalState:
    """Return `state` after a published round whose updates had `arrival_times`."""
    if plan.is_short:
        return state
    times = sorted(arrival_times)
    state = _schedule_probe(state, plan, len(times))
    quantiles = (*(times[int(level * len(times))] for level in _CLASS_LEVELS), times[-1])
    min_open_seconds = quantiles[-2] if plan.is_probe else state.min_open_seconds
    if len(times) < _MIN_UPDATE_COUNT:
        return structs.replace(state, recent_quantiles=(), min_open_seconds=min_open_seconds)
    recent = (*(() if plan.is_probe else state.recent_quantiles), quantiles)[-_HISTORY_LENGTH:]
    # Otherwise a fault during the probe would delay every round until the next probe.
    min_open_seconds = min(min_open_seconds, _LAST_ARRIVAL_MARGIN * max(row[-1] for row in recent))
    return structs.replace(state, recent_quantiles=recent, min_open_seconds=min_open_seconds)


def _schedule_probe(state: ArrivalState, plan: RoundPlan, update_count: int) -> ArrivalState:
    """Probe early if rounds complete less often than the last probe: they may cut devices off."""
    invited_count = sum(plan.invited_counts.values())
    rate = update_count / invited_count
    if plan.is_probe:
        state = structs.replace(
            state, probe_completion_rate=rate, rounds_until_probe=_PROBE_INTERVAL
        )
    # The difference of two rates has a variance of at most 1 / (2 * invited_count).
    tolerance = _SHORTFALL_STANDARD_DEVIATIONS / math.sqrt(2 * invited_count)
    is_low = rate < state.probe_completion_rate - tolerance
    shortfall_count = state.shortfall_round_count + 1 if is_low else 0
    return structs.replace(
        state,
        shortfall_round_count=shortfall_count,
        rounds_until_probe=state.rounds_until_probe - 1 if shortfall_count < _HISTORY_LENGTH else 0,
    )
