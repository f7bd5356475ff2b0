"""What recent rounds say about the arrivals of the next one (journal/closing-from-arrivals.md).

Their times limit how long a round waits for updates that it lacks, and their completion rates tell
whether it lacks any. So the effect of a delay ends with the first round that has none.
"""

import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from itertools import chain

from rookfl.core.config import JobConfig
from rookfl.core.records.budgets import GroupArrivals, RoundArrivals, TimingClass
from rookfl.core.rounds.coverage import (
    Coverage,
    cover_slow_groups,
    cover_strata,
    cover_times,
    get_min_stratum_size,
    interpolate_seconds,
)

# Aggregators keep the arrivals of this many rounds.
MAX_HISTORY_LENGTH = 32
_MIN_HISTORY_LENGTH = 6
# Late reports arrive until the deadline, so the history spans more than that.
_HISTORY_DEADLINE_FACTOR = 1.5
# One fault can delay two consecutive rounds.
_IGNORED_ROUND_COUNT = 2
# For all devices with a plan, and for one stratum.
_PLANNED_COVERAGES = Coverage(0.97), Coverage(0.88, base_level=0.75, error_count=2)
_MAX_COVERAGE_REDUCTION = 0.04
_OVERRUN_MARGIN = 1.05
# The budget takes only a part of an overrun, because devices fill it with work.
_BUDGET_EXPONENT = 2 / 3
_MAX_BUDGET_FACTOR = 1.5
_UNPLANNED_COVERAGE = Coverage(0.995)
# The largest of n arrivals is exceeded by one in n + 1, so it gets a margin of this over n.
_SAMPLE_MARGIN = 20.0
_MAX_SAMPLE_MARGIN = 0.5

# By stratum: the share of the assigned devices with a plan that upload, in time or late.
CompletionRates = Mapping[str, float]


def select_recent_rounds(
    config: JobConfig, history: Sequence[RoundArrivals]
) -> list[RoundArrivals]:
    rounds = [item for item in history if not item.is_evaluation][-MAX_HISTORY_LENGTH:]
    span_seconds = _HISTORY_DEADLINE_FACTOR * config.deadline_seconds
    count = sum(item.opened_at >= rounds[-1].opened_at - span_seconds for item in rounds)
    return rounds[-max(count, _MIN_HISTORY_LENGTH) :]


def get_coverage_reduction(work_level: float) -> float:
    """Return the further share of the devices with a plan that a round does not wait for.

    On a loaded cluster the last arrivals are sparse, and later rounds erase their absence only
    while the model improves quickly (journal/main-job.md).
    """
    return _MAX_COVERAGE_REDUCTION * (1 - work_level)


def estimate_overrun(recent: Sequence[RoundArrivals], work_level: float) -> tuple[float, float]:
    """Return the factors of `base_seconds` that give the planned close and the budget.

    A device plans with what a delay leaves of its budget, so a lasting one would take most of its
    examples. The budget grows only while the last round was later than its own budget.
    """
    rounds = [
        (item.budget, cover_strata(strata, *_get_planned_coverages(work_level)))
        for item in _omit_early_openings(recent)
        if item.budget.base_seconds and (strata := item.list_stratum_seconds(is_planned=True))
    ]
    ratios = [seconds / (budget.base_seconds or math.inf) for budget, seconds in rounds]
    # One round alone may have been delayed.
    if len(ratios) < 2 or (ratio := statistics.median_low(ratios)) <= 1:
        return 1.0, 1.0
    budget, seconds = rounds[-1]
    max_factor = _MAX_BUDGET_FACTOR if seconds > budget.min_close_seconds else 1.0
    return _OVERRUN_MARGIN * ratio, min(math.pow(ratio, _BUDGET_EXPONENT), max_factor)


def estimate_unplanned_seconds(recent: Sequence[RoundArrivals], work_level: float) -> float | None:
    limits = []
    for item in recent:
        if times := list(chain(*item.list_stratum_seconds(is_planned=False))):
            margin = min(_MAX_SAMPLE_MARGIN, _SAMPLE_MARGIN / len(times))
            shortest = cover_times(times, _UNPLANNED_COVERAGE) * (1 + margin)
            longest = cover_slow_groups(times, sum(len(group.seconds) for group in item.groups))
            limits.append(interpolate_seconds(shortest, longest, work_level))
    return round(_select_repeated_value(limits), 3) if limits else None


def estimate_completion_rates(recent: Sequence[RoundArrivals]) -> CompletionRates:
    """The median leaves out a departure of the fleet, and rounds whose late reports are due."""
    rates = defaultdict(list)
    for item in _omit_early_openings(recent):
        assigned_counts, update_counts = _count_planned_devices(item.groups)
        for stratum, count in (+assigned_counts).items():
            rates[stratum].append(min(1.0, update_counts[stratum] / count))
    return {stratum: statistics.median_high(values) for stratum, values in rates.items()}


def has_usual_updates(
    groups: Sequence[GroupArrivals], rates: CompletionRates, work_level: float
) -> bool:
    """Return whether `groups` have the coverage for which `estimate_overrun` allows time."""
    assigned_counts, update_counts = _count_planned_devices(groups)
    expected_counts = {name: rates.get(name, 1.0) * n for name, n in assigned_counts.items()}
    overall, per_stratum = _get_planned_coverages(work_level)
    total = math.fsum(expected_counts.values())
    return update_counts.total() >= overall.level * total and all(
        update_counts[name] + per_stratum.error_count * math.sqrt(count * (1 - rates.get(name, 1)))
        >= per_stratum.level * count
        for name, count in expected_counts.items()
        if count >= get_min_stratum_size(total)
    )


def _omit_early_openings(recent: Sequence[RoundArrivals]) -> list[RoundArrivals]:
    return [item for item in recent if not item.budget.opens_early]


def _get_planned_coverages(work_level: float) -> list[Coverage]:
    reduction = get_coverage_reduction(work_level)
    return [item._replace(level=item.level - reduction) for item in _PLANNED_COVERAGES]


def _count_planned_devices(groups: Iterable[GroupArrivals]) -> tuple[Counter[str], Counter[str]]:
    """Return the assignments and the arrivals, by stratum."""
    assigned_counts, update_counts = Counter[str](), Counter[str]()
    for group in groups:
        if group.timing_class is not TimingClass.UNPLANNED:
            assigned_counts[group.stratum] += group.assigned_count
            update_counts[group.stratum] += len(group.seconds)
    return assigned_counts, update_counts


def _select_repeated_value(values: Sequence[float]) -> float:
    """Return the largest value but for those that one fault explains.

    A median would miss slow devices, whose late reports have arrived only for the oldest rounds.
    """
    return sorted(values, reverse=True)[min(_IGNORED_ROUND_COUNT, len(values) // 2)]
