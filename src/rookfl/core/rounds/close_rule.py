"""Whether an open round with a time budget closes (journal/time-budget.md)."""

from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterable, Sequence
from typing import NamedTuple

from rookfl.core.config import JobConfig
from rookfl.core.records.budgets import GroupArrivals, RoundBudget, TimingClass
from rookfl.core.records.rounds import Phase, Progress, Round
from rookfl.core.rounds.arrival_history import (
    CompletionRates,
    get_coverage_reduction,
    has_usual_updates,
)
from rookfl.core.rounds.budget import MIN_UNPLANNED_SHARE

# A smaller group often has no update by chance. Smaller strata are pooled.
_MIN_GROUP_SIZE = 100
_MIN_GROUP_SHARE = 0.05
# A group's tail is the share of its updates that arrived in this last part of the round's age.
_PLANNED_WINDOW_FRACTION = 0.1
_UNPLANNED_WINDOW_FRACTION = 0.2
# A larger tail shows that devices are behind their plans. Others have `close_tail_fraction`.
_MAX_TAIL_FRACTIONS = {TimingClass.EARLY: 0.02, TimingClass.CRITICAL: 0.15}
# With no arrival among n, the 95% confidence bound of the rate is 3 / n.
_CONFIDENCE_COUNT = 3
# No round has measured those devices, so slow ones may not have begun to arrive. The round waits
# this multiple of the median arrival time, up to this fraction of the deadline.
_UNMEASURED_WAIT_FACTOR = 20
_UNMEASURED_DEADLINE_FRACTION = 0.5
# It then closes once the second half of its age has almost none of the updates.
_UNMEASURED_WINDOW_FRACTION = 0.5
_MAX_UNMEASURED_TAIL_FRACTION = 0.025
# A group without any update is waited for up to this multiple of its expected time.
_EMPTY_GROUP_FACTOR = 3
# A device whose aggregator failed repeats its upload, which takes up to this part of a round.
_UPLOAD_FRACTION = 1 / 3
# With this share of the usual updates, a round does not wait for repeated uploads. Below this
# count, the previous round's completion rate is too noisy to tell (journal/time-budget.md).
_NEARLY_COMPLETE_SHARE = 0.95
_MIN_NEARLY_COMPLETE_COUNT = 1000
# In multiples of `deadline_seconds` (journal/evaluation-weights.md).
_EVALUATION_EXTENSION_FACTOR = 3


class Disturbance(NamedTuple):
    """A failover that ended `age_seconds` after the opening, and stalled devices until then."""

    age_seconds: float
    stall_seconds: float


class _Group(NamedTuple):
    assigned_count: int
    # In ascending order.
    seconds: list[float]

    @property
    def is_complete(self) -> bool:
        return len(self.seconds) >= self.assigned_count

    def is_arriving(
        self, age_seconds: float, expected_seconds: float, window_fraction: float, limit: float
    ) -> bool:
        """Return whether the group's tail exceeds `limit`, or its first update may yet arrive."""
        if self.is_complete:
            return False
        if not self.seconds:
            return age_seconds < _EMPTY_GROUP_FACTOR * expected_seconds
        earlier_count = bisect_right(self.seconds, (1 - window_fraction) * age_seconds)
        return 1 - earlier_count / len(self.seconds) > limit


def create_evaluation_budget(config: JobConfig) -> RoundBudget:
    """No weight can represent the slow devices if the close cuts off nearly all of them."""
    return RoundBudget(extension_seconds=_EVALUATION_EXTENSION_FACTOR * config.deadline_seconds)


def is_nearly_complete(active: Round, update_count: int, ended_rounds: Sequence[Round]) -> bool:
    """Return whether a failover has cost `active` too few updates to wait for."""
    if active.evaluation_id or not ended_rounds or ended_rounds[-1].phase is not Phase.PUBLISHED:
        return False
    previous = ended_rounds[-1]
    usual_count = active.invited_count * previous.update_count / previous.invited_count
    return update_count >= max(_MIN_NEARLY_COMPLETE_COUNT, _NEARLY_COMPLETE_SHARE * usual_count)


def decide_without_arrivals(
    config: JobConfig,
    budget: RoundBudget,
    invited_count: int,
    progress: Progress,
    age_seconds: float,
    disturbance: Disturbance | None,
) -> bool | None:
    """Return the result of `is_close_due`, or None if it depends on the arrivals."""
    max_age_seconds = config.deadline_seconds + budget.extension_seconds
    if age_seconds >= max_age_seconds or progress.report_count >= invited_count:
        return True
    if age_seconds >= config.deadline_seconds:
        return None
    if progress.total_weight < (budget.weight_quorum or 0):
        return False
    if config.goal_count is not None and not budget.extension_seconds:
        return progress.update_count >= config.goal_count
    if progress.update_count < config.quorum or config.close_tail_fraction == 0:
        return False
    if age_seconds < _add_disturbance(budget.min_close_seconds, disturbance):
        return False
    return None


def is_close_due(
    config: JobConfig,
    budget: RoundBudget,
    invited_count: int,
    progress: Progress,
    groups: Sequence[GroupArrivals],
    age_seconds: float,
    disturbance: Disturbance | None = None,
    usual_rates: CompletionRates | None = None,
) -> bool:
    """`groups` are the arrivals in the first `age_seconds`. `progress` need not be committed."""
    state = config, budget, invited_count, progress, age_seconds, disturbance
    if (is_due := decide_without_arrivals(*state)) is not None:
        return is_due
    if age_seconds >= config.deadline_seconds:
        return not _has_long_tail(_merge_groups(groups), age_seconds)
    assigned_count = sum(group.assigned_count for group in groups)
    # A failed aggregator's assignments are unknown, so the counts would look complete.
    is_complete = not disturbance and has_usual_updates(
        groups, usual_rates or {}, budget.work_level
    )
    is_early = age_seconds < _add_disturbance(budget.planned_close_seconds, disturbance)
    if assigned_count == 0:
        # No aggregator has answered, so only the budget is known.
        return budget.seconds is not None and not is_early
    if is_early and not is_complete:
        return False
    min_size = min(_MIN_GROUP_SIZE, _MIN_GROUP_SHARE * assigned_count)
    for timing_class, limit in _MAX_TAIL_FRACTIONS.items():
        merged = _merge_groups(group for group in groups if group.timing_class is timing_class)
        limit += get_coverage_reduction(budget.work_level)
        if merged.assigned_count >= min_size and merged.is_arriving(
            age_seconds, budget.planned_close_seconds, _PLANNED_WINDOW_FRACTION, limit
        ):
            return False
    unplanned = [group for group in groups if group.timing_class is TimingClass.UNPLANNED]
    if sum(group.assigned_count for group in unplanned) < MIN_UNPLANNED_SHARE * assigned_count:
        return True
    merged = _merge_groups(unplanned)
    # A failed aggregator's assignments are not counted, and neither are those of absent devices.
    if merged.is_complete and budget.seconds is not None and disturbance is None:
        return True
    close_seconds = budget.unplanned_close_seconds or _guess_close_seconds(config, merged)
    if age_seconds < _add_disturbance(close_seconds, disturbance):
        return False
    if budget.unplanned_close_seconds is None and _has_long_tail(merged, age_seconds):
        return False
    margin = _CONFIDENCE_COUNT / progress.update_count
    limit = max(0.0, config.close_tail_fraction - margin)
    # If no tail is small enough, a longer window without an arrival gives the same bound.
    window_fraction = _UNPLANNED_WINDOW_FRACTION * max(1.0, margin / config.close_tail_fraction)
    return not any(
        group.is_arriving(age_seconds, close_seconds, window_fraction, limit)
        for group in _pool_strata(unplanned)
        if group.assigned_count >= min_size
    )


def _has_long_tail(group: _Group, age_seconds: float) -> bool:
    return group.is_arriving(
        age_seconds, 0.0, _UNMEASURED_WINDOW_FRACTION, _MAX_UNMEASURED_TAIL_FRACTION
    )


def _guess_close_seconds(config: JobConfig, unplanned: _Group) -> float:
    max_seconds = _UNMEASURED_DEADLINE_FRACTION * config.deadline_seconds
    if not unplanned.seconds:
        return max_seconds
    median_seconds = unplanned.seconds[len(unplanned.seconds) // 2]
    return min(max_seconds, _UNMEASURED_WAIT_FACTOR * median_seconds)


def _add_disturbance(close_seconds: float, disturbance: Disturbance | None) -> float:
    if disturbance is None:
        return close_seconds
    resent_seconds = disturbance.age_seconds + _UPLOAD_FRACTION * close_seconds
    return max(close_seconds + disturbance.stall_seconds, resent_seconds)


def _pool_strata(groups: Sequence[GroupArrivals]) -> list[_Group]:
    pools = defaultdict(list)
    for group in groups:
        pools[group.stratum if group.assigned_count >= _MIN_GROUP_SIZE else None].append(group)
    return [_merge_groups(pool) for pool in pools.values()]


def _merge_groups(groups: Iterable[GroupArrivals]) -> _Group:
    groups = list(groups)
    seconds = sorted(seconds for group in groups for seconds in group.seconds)
    return _Group(sum(group.assigned_count for group in groups), seconds)
