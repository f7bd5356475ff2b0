"""Chooses a round's time budget from ready reports and arrivals (journal/time-budget.md)."""

import math
import statistics
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable, Sequence
from itertools import chain
from typing import NamedTuple

from msgspec import UNSET

from rookfl.core.config import JobConfig
from rookfl.core.devices.readiness import Member
from rookfl.core.devices.work_plan import (
    MIN_EXAMPLE_COUNT,
    PLANNED_FRACTION,
    UPLOAD_SHARE,
    RowFractions,
    estimate_transfer_seconds,
    get_upload_speed,
    plan_full_work,
)
from rookfl.core.records.budgets import RoundArrivals, RoundBudget, is_plannable, is_unplanned

# From this many times on, the largest is never the base of the outlier limit.
_MIN_OUTLIER_SAMPLE_SIZE = 10
# A time above this multiple of a high quantile is a straggler's or a false report, and is ignored.
_OUTLIER_FACTOR = 2.5


class _Coverage(NamedTuple):
    """The `level` quantile of the times up to `_OUTLIER_FACTOR` times the `base_level` quantile."""

    level: float
    base_level: float = 0.95
    # The level is lowered by this many standard errors, so that chance does not raise the time.
    error_count: float = 0.0


# Each pair is for all devices, and for one stratum.
_REPORT_COVERAGES = _Coverage(0.98), _Coverage(0.9, base_level=0.75)
_PLANNED_ARRIVAL_COVERAGES = _Coverage(0.97), _Coverage(0.88, base_level=0.75, error_count=2)
_MAX_COVERAGE_REDUCTION = 0.04
# Otherwise small transfers would leave most devices with one small step.
_FULL_WORK_MAJORITY = _Coverage(0.5)
_UNPLANNED_ARRIVAL_COVERAGE = _Coverage(0.995)
# Pauses of devices and servers are not small beside a shorter budget.
_MIN_BUDGET_SECONDS = 2.0
# A fault during a prefetch slows one cohort's reports, so a larger increase must be repeated.
_MAX_REPORT_INCREASE = 1.25
# A larger rise of the work level is exempt, because its uploads would not fit the earlier budget.
_MAX_LEVEL_STEP = 0.125
# A smaller stratum has no quantile of its own, so that a few devices cannot set the budget.
_MIN_STRATUM_SIZE = 30
_MIN_STRATUM_SHARE = 0.01
# At full work a round waits for all but these slowest devices, however far behind the others the
# rest are. So a slow group is counted, and a few stragglers or false reports set no time.
_STRAGGLER_COUNT = 8
_STRAGGLER_SHARE = 0.005
# Below this share of a round's devices, those without a plan do not delay the close.
MIN_UNPLANNED_SHARE = 0.0025
# The largest of n arrivals is exceeded by one in n + 1, so it gets a margin of this over n.
_SAMPLE_MARGIN = 20.0
_MAX_SAMPLE_MARGIN = 0.5
# Aggregators keep the arrivals of this many rounds.
MAX_HISTORY_LENGTH = 32
_MIN_HISTORY_LENGTH = 6
# Late reports arrive until the deadline, so the history spans more than that.
_HISTORY_DEADLINE_FACTOR = 1.5
# One fault can delay two consecutive rounds.
_IGNORED_ROUND_COUNT = 2
# The close takes all of an overrun. The budget takes a part, because devices fill it with work.
_OVERRUN_EXPONENT = 1 / 3
_OVERRUN_MARGIN = 1.05
# The slowest devices' samples dominate the mean's variance, so larger ones would only cost bytes.
_MAX_ROW_FRACTION_RATIO = 8


class _MinimalUpdate(NamedTuple):
    """The times that a device's report predicts for `MIN_EXAMPLE_COUNT` examples."""

    # Of the download, the training and the tensors that are never sampled.
    fixed_seconds: float
    # Of the other tensors, if they are sent whole.
    upload_seconds: float

    def estimate_seconds(self, row_fraction: float) -> float:
        return self.fixed_seconds + row_fraction * self.upload_seconds


def choose_budget(
    config: JobConfig,
    members: Sequence[Member],
    work_level: float,
    history: Sequence[RoundArrivals],
    download_size: int,
    upload_size: int,
    covers_slow_groups: bool = False,
    prefetch_size: int = 0,
    unsampled_size: int = 0,
) -> RoundBudget:
    """Return the budget of a training round. An evaluation round has `RoundBudget()`.

    `work_level` is from `get_work_level`, and `history` has the earlier rounds, oldest first.
    With `covers_slow_groups`, a slow group's minimal update fits at every work level.
    """
    if config.goal_count is not None or config.close_tail_fraction == 0:
        return RoundBudget()
    recent = _select_recent_rounds(config, history)
    slow_level = 1.0 if covers_slow_groups else work_level
    unplanned_seconds = _estimate_unplanned_seconds(recent, slow_level)
    sizes = download_size, upload_size, prefetch_size, unsampled_size
    reported_seconds, updates = _fit_reports(config, members, work_level, slow_level, *sizes)
    # A budget would let one device's data change the updates of others, which no noise covers.
    if reported_seconds is None or config.privacy:
        return RoundBudget(unplanned_close_seconds=unplanned_seconds)
    base_seconds, previous = reported_seconds, recent[-1].budget if recent else RoundBudget()
    if previous.reported_seconds and work_level - previous.work_level <= _MAX_LEVEL_STEP:
        base_seconds = min(base_seconds, _MAX_REPORT_INCREASE * previous.reported_seconds)
    if unplanned_seconds and sum(map(is_unplanned, members)) >= MIN_UNPLANNED_SHARE * len(members):
        base_seconds = max(base_seconds, unplanned_seconds)
    base_seconds = min(base_seconds, config.deadline_seconds)
    overrun = min(_estimate_overrun(recent, work_level), config.deadline_seconds / base_seconds)
    seconds = round(base_seconds * overrun**_OVERRUN_EXPONENT, 3)
    return RoundBudget(
        seconds=seconds,
        reported_seconds=round(reported_seconds, 3),
        base_seconds=round(base_seconds, 3),
        planned_close_seconds=round(base_seconds * overrun, 3),
        unplanned_close_seconds=unplanned_seconds,
        download_size=download_size,
        upload_size=upload_size,
        unsampled_size=unsampled_size or UNSET,
        work_level=work_level,
        row_fractions=_fit_row_fractions(config, work_level, updates, seconds),
    )


def choose_row_fractions(config: JobConfig, work_level: float) -> RowFractions:
    """Both limits rise to 1 with the budget, so that the last versions have no sampling noise."""
    limit = config.row_fraction_limit
    minimum = max(limit, round(math.pow(limit, 1 - work_level), 4))
    return minimum, min(1.0, _MAX_ROW_FRACTION_RATIO * minimum)


def get_coverage_reduction(work_level: float) -> float:
    """Return the further share of the devices with a plan that a round does not wait for.

    On a loaded cluster the last arrivals are sparse, and later rounds erase their absence only
    while the model improves quickly (journal/main-job.md).
    """
    return _MAX_COVERAGE_REDUCTION * (1 - work_level)


def _fit_row_fractions(
    config: JobConfig, work_level: float, updates: Sequence[_MinimalUpdate], budget_seconds: float
) -> RowFractions:
    """Lower the least fraction until the uploads of all devices but the stragglers fit."""
    minimum, maximum = choose_row_fractions(config, work_level)
    fractions = sorted(
        (PLANNED_FRACTION * budget_seconds - update.fixed_seconds) / update.upload_seconds
        for update in updates
        if update.upload_seconds
    )
    fitting = min(fractions[_count_stragglers(len(updates)) :], default=1.0)
    return min(minimum, max(config.row_fraction_limit, round(fitting, 4))), maximum


def _count_stragglers(device_count: int) -> int:
    return max(_STRAGGLER_COUNT, int(_STRAGGLER_SHARE * device_count))


def _cover_slow_groups(times: Iterable[float], device_count: int) -> float:
    """Return the largest of `times` but for the stragglers."""
    return max(sorted(times)[: -_count_stragglers(device_count)], default=0.0)


def _interpolate_seconds(shortest: float, longest: float, work_level: float) -> float:
    return (
        shortest * math.pow(longest / shortest, work_level) if longest > shortest > 0 else shortest
    )


def _fit_reports(
    config: JobConfig,
    members: Sequence[Member],
    work_level: float,
    slow_level: float,
    download_size: int,
    upload_size: int,
    prefetch_size: int,
    unsampled_size: int,
) -> tuple[float | None, list[_MinimalUpdate]]:
    """Return the budget that the reports alone ask for, and the updates that fit the deadline.

    The budget is None if no device follows a plan. `slow_level` is the work level of slow groups.
    """
    updates: list[_MinimalUpdate] = []
    training = config.assigned_training
    min_seconds: dict[str, list[float]] = defaultdict(list)
    full_seconds: dict[str, list[float]] = defaultdict(list)
    sampled_seconds: list[float] = []
    needed_seconds: list[float] = []
    row_fractions = choose_row_fractions(config, 0.0)
    for member in members:
        if (report := member.report) and is_plannable(report):
            assert report.examples_per_second is not None
            transfer_seconds = estimate_transfer_seconds(report, download_size, unsampled_size)
            upload_seconds = (upload_size - unsampled_size) / get_upload_speed(report)
            least_seconds, most_seconds = (item * upload_seconds for item in row_fractions)
            count = plan_full_work(report.example_count, training).example_count
            # The quantile's own margin covers a minimal update, which a device sends in any case.
            seconds = min(count, MIN_EXAMPLE_COUNT) / report.examples_per_second
            update = _MinimalUpdate(transfer_seconds + seconds, upload_seconds)
            seconds = update.estimate_seconds(row_fractions[0])
            min_seconds[member.stratum].append(seconds)
            if seconds <= config.deadline_seconds:
                updates.append(update)
                # A device is invited one round ahead, so two rounds must also hold its prefetch.
                prefetch_seconds = estimate_transfer_seconds(report, prefetch_size, 0)
                seconds = max(seconds, (seconds + prefetch_seconds) / 2)
                needed_seconds += [seconds] if seconds <= config.deadline_seconds else []
            training_seconds = count / report.examples_per_second
            seconds = transfer_seconds + training_seconds
            full_seconds[member.stratum].append((seconds + upload_seconds) / PLANNED_FRACTION)
            share_seconds = training_seconds * UPLOAD_SHARE / (1 - UPLOAD_SHARE)
            seconds += min(max(share_seconds, least_seconds), most_seconds)
            sampled_seconds.append(seconds / PLANNED_FRACTION)
    if not min_seconds:
        return None, []
    shortest = max(
        _MIN_BUDGET_SECONDS,
        _cover_strata(min_seconds.values(), *_REPORT_COVERAGES),
        _cover_times(sampled_seconds, _FULL_WORK_MAJORITY),
    )
    slow_seconds = _cover_slow_groups(needed_seconds, len(updates)) / PLANNED_FRACTION
    longest = _cover_strata(full_seconds.values(), *_REPORT_COVERAGES)
    seconds = max(
        _interpolate_seconds(shortest, min(limit, config.deadline_seconds), level)
        for limit, level in ((longest, work_level), (slow_seconds, slow_level))
    )
    return seconds, updates


def _cover_strata(
    strata: Iterable[list[float]], overall: _Coverage, per_stratum: _Coverage
) -> float:
    """Return a time that has one coverage of all devices, and another of each large stratum."""
    strata = list(strata)
    all_times = list(chain(*strata))
    min_size = max(_MIN_STRATUM_SIZE, _MIN_STRATUM_SHARE * len(all_times))
    limits = [_cover_times(times, per_stratum) for times in strata if len(times) >= min_size]
    return max([_cover_times(all_times, overall), *limits])


def _cover_times(times: Iterable[float], coverage: _Coverage) -> float:
    ordered = sorted(times)
    base_index = int(coverage.base_level * len(ordered))
    if len(ordered) >= _MIN_OUTLIER_SAMPLE_SIZE:
        base_index = min(base_index, len(ordered) - 2)
    limit = _OUTLIER_FACTOR * ordered[base_index]
    count, level = bisect_right(ordered, limit), coverage.level
    error = math.sqrt(count * level * (1 - level))
    return ordered[int(level * count - coverage.error_count * error)]


def _select_recent_rounds(
    config: JobConfig, history: Sequence[RoundArrivals]
) -> list[RoundArrivals]:
    rounds = [item for item in history if not item.is_evaluation][-MAX_HISTORY_LENGTH:]
    span_seconds = _HISTORY_DEADLINE_FACTOR * config.deadline_seconds
    count = sum(item.opened_at >= rounds[-1].opened_at - span_seconds for item in rounds)
    return rounds[-max(count, _MIN_HISTORY_LENGTH) :]


def _estimate_overrun(recent: Sequence[RoundArrivals], work_level: float) -> float:
    """Return how many times `base_seconds` the devices with a plan have needed, at least 1."""
    reduction = get_coverage_reduction(work_level)
    coverages = [item._replace(level=item.level - reduction) for item in _PLANNED_ARRIVAL_COVERAGES]
    ratios = [
        _cover_strata(strata, *coverages) / item.budget.base_seconds
        for item in recent
        if item.budget.base_seconds and (strata := item.list_stratum_seconds(is_planned=True))
    ]
    # One round alone may have been delayed.
    ratio = statistics.median_low(ratios) if len(ratios) > 1 else 1.0
    return _OVERRUN_MARGIN * ratio if ratio > 1 else 1.0


def _estimate_unplanned_seconds(recent: Sequence[RoundArrivals], work_level: float) -> float | None:
    limits = []
    for item in recent:
        if times := list(chain(*item.list_stratum_seconds(is_planned=False))):
            margin = min(_MAX_SAMPLE_MARGIN, _SAMPLE_MARGIN / len(times))
            shortest = _cover_times(times, _UNPLANNED_ARRIVAL_COVERAGE) * (1 + margin)
            longest = _cover_slow_groups(times, sum(len(group.seconds) for group in item.groups))
            limits.append(_interpolate_seconds(shortest, longest, work_level))
    return round(_select_repeated_value(limits), 3) if limits else None


def _select_repeated_value(values: Sequence[float]) -> float:
    """Return the largest value but for those that one fault explains.

    A median would miss slow devices, whose late reports have arrived only for the oldest rounds.
    """
    return sorted(values, reverse=True)[min(_IGNORED_ROUND_COUNT, len(values) // 2)]
