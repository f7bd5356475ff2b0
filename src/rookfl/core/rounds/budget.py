"""Chooses a round's time budget from ready reports and arrivals (journal/time-budget.md)."""

import math
from collections import defaultdict
from collections.abc import Sequence
from typing import NamedTuple

from msgspec import UNSET, structs

from rookfl.core.aggregation.convergence import get_majority_ratio, get_slow_group_level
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
from rookfl.core.rounds.arrival_history import (
    estimate_overrun,
    estimate_unplanned_seconds,
    select_recent_rounds,
)
from rookfl.core.rounds.coverage import (
    Coverage,
    count_stragglers,
    cover_slow_groups,
    cover_strata,
    cover_times,
    interpolate_seconds,
)
from rookfl.core.rounds.pipeline import estimate_prefetch_seconds

# For all devices, and for one stratum.
_REPORT_COVERAGES = Coverage(0.98), Coverage(0.9, base_level=0.75)
# Below this quorum, the budget holds more examples than a minimal update has, up to the maximum
# (journal/small-languages.md).
_LARGE_QUORUM = 3000
_MAX_COVERED_EXAMPLE_COUNT = 40
# Otherwise small transfers would leave most devices with one small step.
_MAJORITY_COVERAGE = Coverage(0.5)
# Pauses of devices and servers are not small beside a shorter budget.
_MIN_BUDGET_SECONDS = 2.0
# A fault during a prefetch slows one cohort's reports, so a larger increase must be repeated.
_MAX_REPORT_INCREASE = 1.25
# A larger rise of the work level is exempt, because its uploads would not fit the earlier budget.
_MAX_LEVEL_STEP = 0.125
# Below this share of a round's devices, those without a plan do not delay the close.
MIN_UNPLANNED_SHARE = 0.0025
# The slowest devices' samples dominate the mean's variance, so larger ones would only cost bytes
# (journal/round-costs.md).
_MAX_ROW_FRACTION_RATIO = 3
# In a private job, the median device has this part of `deadline_seconds` for its training.
_PRIVATE_TRAINING_FRACTION = 0.05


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
    parent_index: int = 0,
    prefetch_size: int = 0,
    unsampled_size: int = 0,
) -> RoundBudget:
    """Return the budget of a training round. An evaluation round has `RoundBudget()`.

    `work_level` is from `get_work_level`, and `history` has the earlier rounds, oldest first.
    `parent_index` is the number of versions before the one that the round trains.
    """
    if config.goal_count is not None or config.close_tail_fraction == 0:
        return RoundBudget()
    recent = select_recent_rounds(config, history)
    slow_level = get_slow_group_level(work_level, parent_index)
    unplanned_seconds = estimate_unplanned_seconds(recent, slow_level)
    previous = recent[-1].budget if recent else RoundBudget()
    is_silent = all(member.can_prefetch and not member.report for member in members)
    if is_silent and _is_reusable(config, previous):
        # No prefetch could start. Without a budget, the round would wait for half of its deadline.
        return structs.replace(previous, opens_early=True)
    if config.privacy:
        if not any(member.report and member.report.follows_plan for member in members):
            return RoundBudget(unplanned_close_seconds=unplanned_seconds)
        return _choose_private_budget(config, members, recent, download_size, upload_size)
    sizes = download_size, upload_size, prefetch_size, unsampled_size
    reported_seconds, updates = _fit_reports(config, members, work_level, parent_index, *sizes)
    if reported_seconds is None:
        return RoundBudget(unplanned_close_seconds=unplanned_seconds)
    seconds = reported_seconds
    if previous.reported_seconds and work_level - previous.work_level <= _MAX_LEVEL_STEP:
        seconds = min(seconds, _MAX_REPORT_INCREASE * previous.reported_seconds)
    if unplanned_seconds and sum(map(is_unplanned, members)) >= MIN_UNPLANNED_SHARE * len(members):
        seconds = max(seconds, unplanned_seconds)
    base_seconds, close_seconds, seconds = (
        round(min(factor * seconds, config.deadline_seconds), 3)
        for factor in (1, *estimate_overrun(recent, work_level))
    )
    return RoundBudget(
        seconds=seconds,
        reported_seconds=round(reported_seconds, 3),
        base_seconds=base_seconds,
        planned_close_seconds=close_seconds,
        unplanned_close_seconds=unplanned_seconds,
        download_size=download_size,
        upload_size=upload_size,
        unsampled_size=unsampled_size or UNSET,
        work_level=work_level,
        is_short=slow_level == 0 or UNSET,
        row_fractions=_fit_row_fractions(config, work_level, updates, seconds),
    )


def _is_reusable(config: JobConfig, budget: RoundBudget) -> bool:
    """The settings may have changed since `budget`, and a job can refuse sampled rows."""
    if config.privacy or not budget.seconds or budget.seconds > config.deadline_seconds:
        return False
    return budget.row_fractions[0] >= config.row_fraction_limit


def _choose_private_budget(
    config: JobConfig,
    members: Sequence[Member],
    recent: Sequence[RoundArrivals],
    download_size: int,
    upload_size: int,
) -> RoundBudget:
    """`seconds` changes the updates of all devices without noise, so it reads only link speeds.

    Training speeds and earlier arrivals depend on the devices' text (journal/private-accuracy.md).
    """
    transfers: dict[str, list[float]] = defaultdict(list)
    for member in members:
        if report := member.report:
            seconds = estimate_transfer_seconds(report, download_size, upload_size)
            transfers[member.stratum].append(seconds)
    majority_seconds = cover_times(
        [x for item in transfers.values() for x in item], _MAJORITY_COVERAGE
    )
    majority_seconds += _PRIVATE_TRAINING_FRACTION * config.deadline_seconds
    seconds = max(
        _MIN_BUDGET_SECONDS,
        cover_strata(transfers.values(), *_REPORT_COVERAGES),
        majority_seconds / PLANNED_FRACTION,
    )
    seconds = round(min(seconds, config.deadline_seconds), 3)
    close_factor, _ = estimate_overrun(recent, 1.0)
    close_seconds = min(seconds * close_factor, config.deadline_seconds)
    return RoundBudget(
        seconds=seconds,
        reported_seconds=seconds,
        base_seconds=seconds,
        planned_close_seconds=round(close_seconds, 3),
        unplanned_close_seconds=estimate_unplanned_seconds(recent, 1.0),
        download_size=download_size,
        upload_size=upload_size,
        work_level=1.0,
    )


def choose_row_fractions(config: JobConfig, work_level: float) -> RowFractions:
    """Both limits rise to 1 with the budget, so that the last versions have no sampling noise."""
    limit = config.row_fraction_limit
    minimum = max(limit, round(math.pow(limit, 1 - work_level), 4))
    return minimum, min(1.0, _MAX_ROW_FRACTION_RATIO * minimum)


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
    fitting = min(fractions[count_stragglers(len(updates)) :], default=1.0)
    return min(minimum, max(config.row_fraction_limit, round(fitting, 4))), maximum


def _fit_reports(
    config: JobConfig,
    members: Sequence[Member],
    work_level: float,
    parent_index: int,
    download_size: int,
    upload_size: int,
    prefetch_size: int,
    unsampled_size: int,
) -> tuple[float | None, list[_MinimalUpdate]]:
    """Return the budget that the reports alone ask for, and the updates that fit the deadline.

    The budget is None if no device follows a plan.
    """
    updates: list[_MinimalUpdate] = []
    training = config.assigned_training
    min_seconds: dict[str, list[float]] = defaultdict(list)
    full_seconds: dict[str, list[float]] = defaultdict(list)
    sampled_seconds: list[float] = []
    needed_seconds: list[float] = []
    row_fractions = choose_row_fractions(config, 0.0)
    ratio = max(1.0, _LARGE_QUORUM / config.quorum)
    min_count = min(MIN_EXAMPLE_COUNT * ratio * ratio, _MAX_COVERED_EXAMPLE_COUNT)
    majority_count = get_majority_ratio(parent_index) * min_count
    speeds = [member.report.download_bytes_per_second for member in members if member.report]
    lead_seconds = estimate_prefetch_seconds(config, speeds, len(speeds), prefetch_size)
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
            # A small quorum is limited by noise, so it trains in the time that sampling saves.
            added_count = max(0.0, min(count, min_count) - MIN_EXAMPLE_COUNT)
            saved_seconds = upload_seconds - least_seconds
            added_seconds = min(added_count / report.examples_per_second, saved_seconds)
            min_seconds[member.stratum].append(seconds + added_seconds)
            if seconds <= config.deadline_seconds:
                updates.append(update)
                # A round must also hold the part of a prefetch that its opening does not wait for.
                seconds += max(0.0, prefetch_size / report.download_bytes_per_second - lead_seconds)
                needed_seconds += [seconds] if seconds <= config.deadline_seconds else []
            seconds = transfer_seconds + count / report.examples_per_second + upload_seconds
            full_seconds[member.stratum].append(seconds / PLANNED_FRACTION)
            seconds = min(count, majority_count) / report.examples_per_second
            share_seconds = seconds * UPLOAD_SHARE / (1 - UPLOAD_SHARE)
            seconds += transfer_seconds + min(max(share_seconds, least_seconds), most_seconds)
            sampled_seconds.append(seconds / PLANNED_FRACTION)
    if not min_seconds:
        return None, []
    shortest = max(
        _MIN_BUDGET_SECONDS,
        cover_strata(min_seconds.values(), *_REPORT_COVERAGES),
        cover_times(sampled_seconds, _MAJORITY_COVERAGE),
    )
    slow_seconds = cover_slow_groups(needed_seconds, len(updates)) / PLANNED_FRACTION
    longest = cover_strata(full_seconds.values(), *_REPORT_COVERAGES)
    slow_level = get_slow_group_level(work_level, parent_index)
    seconds = max(
        interpolate_seconds(shortest, min(limit, config.deadline_seconds), level)
        for limit, level in ((longest, work_level), (slow_seconds, slow_level))
    )
    return seconds, updates
