"""The round state machine: its records, legal transitions and timing decisions."""

import enum
import math

from msgspec import UNSET, Struct, UnsetType, structs

from rookfl.core.config import JobConfig
from rookfl.core.records.budgets import RoundBudget
from rookfl.core.records.outliers import OutlierCount, sum_outlier_counts
from rookfl.system.serialization.unknown_fields import ExtensibleRecord

# The expected number of updates is kept this many standard deviations above the quorum. The
# completion rate comes from a single attempt, which doubles the variance.
_QUORUM_MARGIN = 6.0
_COHORT_SHRINK_FACTOR = 0.95
_GROWTH_WINDOW_COUNT = 4
# Aggregators learn of a selection within this time even if their watch loses the event: a heartbeat
# interval, the watch's timeout and three transactions. Until then they reject every device, and
# only one that ignores its retry window would return.
_ANNOUNCEMENT_SECONDS = 0.9
# A device's latency does not depend on the window, so the arrival allowance has a minimum.
_MIN_ALLOWANCE_SECONDS = 2.0
_ALLOWANCE_WINDOW_FRACTION = 0.2


class Phase(enum.StrEnum):
    SELECTING = "selecting"
    INVITED = "invited"
    OPEN = "open"
    DRAINING = "draining"
    SEALED = "sealed"
    PUBLISHED = "published"
    EVALUATED = "evaluated"
    ABANDONED = "abandoned"


NEXT_PHASES: dict[Phase, frozenset[Phase]] = {
    Phase.SELECTING: frozenset({Phase.INVITED, Phase.OPEN}),
    Phase.INVITED: frozenset({Phase.OPEN}),
    Phase.OPEN: frozenset({Phase.DRAINING, Phase.ABANDONED}),
    Phase.DRAINING: frozenset({Phase.OPEN, Phase.SEALED, Phase.ABANDONED}),
    Phase.SEALED: frozenset({Phase.PUBLISHED, Phase.EVALUATED, Phase.ABANDONED}),
    Phase.PUBLISHED: frozenset(),
    Phase.EVALUATED: frozenset(),
    Phase.ABANDONED: frozenset(),
}


class IllegalTransitionError(Exception):
    """`NEXT_PHASES` does not list the requested transition."""


class Round(ExtensibleRecord, frozen=True):
    """One attempt to produce version `base_version + 1`. Times are on the cluster clock."""

    round_id: int
    phase: Phase
    phase_started_at: float
    # Why an overdue selection cannot end yet.
    wait_reason: str | None = None
    # When the cohort was stored. None if the transaction that opened the round stored it.
    invited_at: float | None = None
    # Of the stored cohort, until the round ends. With it, one etcd member can serve the cohort.
    cohort_digest: str | UnsetType = UNSET
    # The fields below are set when the round opens, and those of the cohort at its invitation.
    base_version: int = 0
    opened_at: float = 0.0
    deadline: float = 0.0
    invited_count: int = 0
    shard_count: int = 0
    # Set if the devices score models instead. Such a round produces no version.
    evaluation_id: int | None = None
    quorum: int | None = None
    # The part of the selection and the prefetch that did not overlap the previous round.
    selection_seconds: float | None = None
    # None until the round opens.
    budget: RoundBudget | None = None
    # When the round entered `DRAINING` and `SEALED`.
    closed_at: float | None = None
    sealed_at: float | None = None
    # The fields below are set when the round ends.
    ended_unix_time: float | None = None
    update_count: int = 0
    abandon_reason: str | None = None
    outlier_counts: tuple[OutlierCount, ...] = ()
    # In a selection: a lower bound of the time for which the candidates have filled a quorum.
    quorum_wait_seconds: float | UnsetType = UNSET
    # In a selection: an evaluation's ID, and the cluster time since which it has lacked devices.
    evaluator_wait: tuple[int, float] | UnsetType = UNSET
    # While draining: the close has counted on uncommitted updates, and is undone if they are lost.
    can_reopen: bool | UnsetType = UNSET

    @property
    def product(self) -> str:
        """What the round produces unless it is abandoned."""
        if self.evaluation_id:
            return f"evaluation {self.evaluation_id}"
        return f"version {self.base_version + 1}"


class Progress(Struct, frozen=True):
    """The committed reports of a round, over all shards."""

    update_count: int = 0
    abort_count: int = 0
    outlier_counts: tuple[OutlierCount, ...] = ()
    # The sum of the updates' correction weights, if the plan has a `weight_quorum`.
    total_weight: int = 0

    @property
    def report_count(self) -> int:
        return self.update_count + self.abort_count + sum_outlier_counts(self.outlier_counts)


def advance_round(round_: Round, phase: Phase, now: float, **changes: object) -> Round:
    """Return `round_` in `phase`, with the fields in `changes` replaced."""
    if phase not in NEXT_PHASES[round_.phase]:
        raise IllegalTransitionError(
            f"round {round_.round_id} cannot go from {round_.phase} to {phase}"
        )
    if not NEXT_PHASES[phase]:
        changes["cohort_digest"] = UNSET
    return structs.replace(round_, phase=phase, phase_started_at=now, **changes)


def is_accepting_updates(round_: Round, now: float) -> bool:
    return round_.phase is Phase.OPEN and now < round_.deadline


def has_quorums(config: JobConfig, budget: RoundBudget | None, progress: Progress) -> bool:
    """Return whether `progress` has the quorum of updates and that of weight."""
    weight_quorum = (budget and budget.weight_quorum) or 0
    return progress.update_count >= config.quorum and progress.total_weight >= weight_quorum


def get_first_slot_time(selecting: Round) -> float:
    """Return the cluster time from which a device's slot counts for `selecting`."""
    return selecting.phase_started_at + _ANNOUNCEMENT_SECONDS


def get_allowance_seconds(config: JobConfig) -> float:
    """Return the time from a candidate's slot until it counts, however early it arrived.

    Without it, a slot near the end of the selection would count only for eager or fast devices.
    """
    return max(_MIN_ALLOWANCE_SECONDS, _ALLOWANCE_WINDOW_FRACTION * config.selection_window_seconds)


def is_selection_complete(
    config: JobConfig, candidate_count: int, quorum_seconds: float, cohort_size: int
) -> bool:
    """Return whether to open a round whose candidates have filled a quorum for `quorum_seconds`.

    The timeout starts at the quorum and not with the selection. Otherwise the first round after
    an outage would open with a bare quorum, and any dropout would abandon it.
    """
    if quorum_seconds >= config.selection_timeout_seconds:
        return candidate_count >= config.quorum
    # A job may have no more devices than its configured cohort, so the wait for more is short.
    if quorum_seconds >= _GROWTH_WINDOW_COUNT * config.selection_window_seconds:
        return candidate_count >= config.cohort_size
    return candidate_count >= cohort_size


def get_next_cohort_size(config: JobConfig, invited_count: int, update_count: int) -> int:
    """Return how many devices to invite after an attempt with these counts."""
    if config.goal_count is not None and update_count >= config.goal_count:
        # The goal cut the attempt short, so its counts understate the completion rate.
        size = int(_COHORT_SHRINK_FACTOR * invited_count)
    elif update_count:
        rate = update_count / invited_count
        margin = _QUORUM_MARGIN * math.sqrt(config.quorum * (1 - rate))
        size = math.ceil((config.quorum + margin) / rate)
    else:
        size = config.invitation_limit
    return min(max(size, config.cohort_size), config.invitation_limit)


def format_update_shortage(config: JobConfig, progress: Progress) -> str:
    reason = f"{progress.update_count} updates arrived; the quorum is {config.quorum}"
    if outlier_count := sum_outlier_counts(progress.outlier_counts):
        reason += f", and {outlier_count} more were rejected as outliers"
    return reason


def format_candidate_shortage(config: JobConfig, candidate_count: int) -> str:
    reason = f"{candidate_count} eligible devices are waiting; the quorum is {config.quorum}"
    if config.check_in_period_seconds:
        reason += (
            f", and a device checks in once in {config.check_in_period_seconds:g} s "
            "(check_in_period_seconds)"
        )
    if config.privacy:
        reason += (
            f", and a device counts once in {config.privacy.separation} rounds (min_separation)"
        )
    if config.secure_aggregation:
        reason += ", and a device needs secure aggregation and a token that binds its key"
    return reason
