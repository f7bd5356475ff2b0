"""How far ahead cohorts are invited, and when an invited round opens (journal/invite-ahead.md).

A cohort does not depend on the model, so an abandoned round or a rollback cancels no invitation.
The exception is a secure job's rollback, after which a cohort omits the devices of earlier sums.
"""

import math
import statistics
from collections.abc import Callable, Sequence

from msgspec import Struct

from rookfl.core.config import JobConfig, TargetingConfig
from rookfl.core.records.rounds import Phase, Round
from rookfl.core.rounds.downloads import has_differences
from rookfl.core.rounds.jobs import Job
from rookfl.core.settings.retention import SERVED_VERSION_COUNT

# The version that the last cohort prefetches must still be served when its round opens, as the base
# of its difference.
MAX_INVITED_ROUND_COUNT = SERVED_VERSION_COUNT - 1

_SLOW_QUANTILE = 0.99
# A report measures the link alone. These cover the requests around the transfer, and its variance.
_PREFETCH_MARGIN = 0.25
# The slow quantile of more reports than this includes that variance, and needs less of the margin.
_MARGIN_REPORT_COUNT = 500
_PREFETCH_LATENCY_SECONDS = 0.5
_MAX_PREFETCH_SECONDS = 30.0
_MAX_PREFETCH_DEADLINE_FRACTION = 0.2
# Fewer reports say little about the slow devices, because the fast ones report first.
_MIN_REPORT_FRACTION = 0.25
# The shortest of this many rounds predicts the next. An early invitation only makes devices wait,
# while a late one delays the round.
_SAMPLED_ROUND_COUNT = 3
# The median of this many rounds gives the rate at which a job needs devices.
_TYPICAL_ROUND_COUNT = 7
_LEAD_MARGIN_SECONDS = 1.0
_LEAD_FACTOR = 1.15
# Most of a cohort's prefetched bytes move within this time of its invitation.
_BURST_SECONDS = 3.5
_MIN_BURST_COHORT_SIZE = 1000
# A publication ends this wait. It is below `_GATHER_SECONDS`, so candidates keep arriving.
_PREVIEW_WAIT_SECONDS = 10.0
# Both are assumed until a round has opened.
_MIN_EXPECTED_ROUND_SECONDS = 4.0
_TYPICAL_ROUND_SECONDS = 6.0
# A steered job gathers candidates from this long before it needs their cohort.
_GATHER_SECONDS = 35.0
_SLEEP_FRACTION = 0.5
# The SDK closes a connection that is idle for 8 s, and a handshake costs more than a check-in.
_MAX_SLEEP_SECONDS = 6.0
# A change of any of these makes an invited cohort differ from one that would be selected now.
_SELECTION_SETTINGS = (
    "cohort_size",
    "max_cohort_size",
    "quorum",
    "round_interval_seconds",
    "stratum_attributes",
    "targeting",
)


class SelectionPurpose(Struct, frozen=True):
    """All that decides which devices become candidates, and in which strata."""

    evaluation_id: int | None
    stratum_attributes: tuple[str, ...]
    targeting: TargetingConfig | None
    retrained_version: int = 0


def get_next_evaluation_id(job: Job) -> int | None:
    return job.next_evaluation.evaluation_id if job.next_evaluation else None


def get_selection_purpose(job: Job) -> SelectionPurpose:
    return SelectionPurpose(
        get_next_evaluation_id(job),
        job.config.stratum_attributes,
        job.targeting,
        job.retrained_version,
    )


def needs_cohort(job: Job) -> bool:
    """Return whether a job with further rounds selects a cohort before its live rounds advance."""
    if not job.live_rounds:
        return True
    if job.config.query:
        # Its devices have no model to prefetch.
        return False
    if len(job.invited_rounds) >= MAX_INVITED_ROUND_COUNT or _is_selection_changing(job):
        return False
    if evaluation := job.next_evaluation:
        # Evaluations run in order, and the first may need another round.
        return evaluation is job.pending_evaluations[0]
    training_count = sum(round_.evaluation_id is None for round_ in job.live_rounds)
    return job.is_running and training_count < _count_remaining_rounds(job)


def get_selection_time(job: Job, now: float) -> float:
    """Return when the next selection must start, for its cohort to be ready in time."""
    config = job.config
    if not job.live_rounds:
        return now
    max_seconds = config.selection_window_seconds + config.selection_timeout_seconds
    selection_seconds = min(max(job.selection_seconds, config.min_selection_seconds), max_seconds)
    lead_seconds = selection_seconds + _LEAD_MARGIN_SECONDS
    active = job.active_round
    if active is None and _measure_round_seconds(job) is None:
        # The first cohorts need equally long to prefetch, so they are invited a round apart.
        offset_seconds = len(job.invited_rounds) * _MIN_EXPECTED_ROUND_SECONDS
        return job.invited_rounds[0].phase_started_at + offset_seconds - lead_seconds
    round_seconds, start_time = estimate_round_seconds(job), now
    if active and active.phase is Phase.OPEN:
        start_time = max(now, active.opened_at + round_seconds)
    opens_at = start_time + len(job.invited_rounds) * round_seconds
    invite_at = opens_at - _LEAD_FACTOR * job.prefetch_seconds - _LEAD_MARGIN_SECONDS
    if active and active.phase is Phase.OPEN:
        invite_at = _avoid_publication(active, start_time, invite_at)
    if _waits_for_previews(job):
        return max(invite_at - selection_seconds, now + _PREVIEW_WAIT_SECONDS)
    return invite_at - selection_seconds


def _waits_for_previews(job: Job) -> bool:
    """Version 0 has only its plain copy, which would fill the links during the first round.

    A cohort behind two others has time for a preview of version 1 (journal/opening-order.md).
    """
    active = job.active_round
    if not (active and job.latest.version == 0 and has_differences(job.config)):
        return False
    return len(job.invited_rounds) > 1 and active.invited_count >= _MIN_BURST_COHORT_SIZE


def _avoid_publication(active: Round, end_time: float, invite_at: float) -> float:
    """A large cohort's prefetches would slow the sum, so they start well before the close."""
    close_seconds = active.budget.planned_close_seconds if active.budget else 0.0
    is_large = active.invited_count >= _MIN_BURST_COHORT_SIZE
    if not (is_large and close_seconds) or invite_at > end_time + _LEAD_MARGIN_SECONDS:
        return invite_at
    return min(invite_at, active.opened_at + close_seconds - _BURST_SECONDS)


def get_first_slot_time(job: Job, now: float) -> float | None:
    """Return the next `first_slot_time` of a steered job.

    It is kept while cohorts are needed in quick succession. After a break it advances, because only
    a device that polls would still present a slot from the break.
    """
    if job.next_round_id is None:
        return None
    first_time = job.first_slot_time
    is_gathering = first_time is not None and first_time <= now
    selection_time = get_selection_time(job, now) if _measure_round_seconds(job) else now
    start_time = max(job.earliest_selection_time, selection_time) - _GATHER_SECONDS
    if is_gathering and (start_time <= now or job.selecting_round):
        return first_time
    return max(now, start_time)


def estimate_round_period(job: Job) -> float:
    """Return the time from one opening to the next, if no round waits for devices."""
    seconds = _measure_round_seconds(job, _TYPICAL_ROUND_COUNT, statistics.median_low)
    return max(
        seconds or _TYPICAL_ROUND_SECONDS,
        job.prefetch_seconds / (MAX_INVITED_ROUND_COUNT + 1),
        job.config.round_interval_seconds,
    )


def get_sleep_seconds(job: Job, round_count: int) -> float:
    """Return how long a member may stay away if `round_count` rounds precede its next work."""
    round_seconds = _measure_round_seconds(job) or _MIN_EXPECTED_ROUND_SECONDS
    return min(_SLEEP_FRACTION * round_count * round_seconds, _MAX_SLEEP_SECONDS)


def list_valid_invitations(job: Job) -> tuple[Round, ...]:
    """Return the invited rounds that the job's state and settings still allow."""
    if _is_selection_changing(job):
        return ()
    return tuple(
        round_
        for round_ in job.invited_rounds
        if (job.get_evaluation(round_) if round_.evaluation_id else job.is_running)
    )


def is_same_selection(before: Job, after: Job) -> bool:
    """Return whether a cohort that was selected for `before` may be invited in `after`."""
    return (
        before.selecting_round == after.selecting_round
        and before.next_evaluation == after.next_evaluation
        and before.cohort_size == after.cohort_size
        and after.retrained_version in (0, before.retrained_version)
        and not _has_other_selection(before.config, after.config)
    )


def estimate_prefetch_seconds(
    config: JobConfig, speeds: Sequence[float], prefetcher_count: int, prefetch_size: int
) -> float:
    """Return the time from an invitation until all but the slowest devices have the model.

    `speeds` are the reported download speeds of a cohort in which `prefetcher_count` can report.
    """
    if not prefetcher_count:
        return 0.0
    max_seconds = min(
        _MAX_PREFETCH_SECONDS, _MAX_PREFETCH_DEADLINE_FRACTION * config.deadline_seconds
    )
    if len(speeds) < _MIN_REPORT_FRACTION * prefetcher_count:
        return max_seconds
    # At least one device is left out, so that a single straggler delays no cohort.
    index = min(math.ceil((1 - _SLOW_QUANTILE) * len(speeds)), len(speeds) - 1)
    transfer_seconds = prefetch_size / sorted(speeds)[index]
    margin = _PREFETCH_MARGIN * min(1.0, _MARGIN_REPORT_COUNT / len(speeds))
    seconds = (1 + margin) * transfer_seconds + _PREFETCH_LATENCY_SECONDS
    # A delay of a second outlasts the fastest devices' prefetch. The round would then open on their
    # reports alone, with a budget that cuts off the slow devices.
    missing_fraction = max(0, prefetcher_count - len(speeds) - 1) / prefetcher_count
    return min(max_seconds, max(seconds, missing_fraction**2 * max_seconds))


def estimate_round_seconds(job: Job) -> float:
    """Return the time from the opening of a round to its end."""
    # A first round without a budget may last until its deadline, so only one cohort waits for it.
    default_seconds = job.config.deadline_seconds if len(job.live_rounds) > 1 else 0.0
    return _measure_round_seconds(job) or default_seconds


def _measure_round_seconds(
    job: Job,
    round_count: int = _SAMPLED_ROUND_COUNT,
    select: Callable[[list[float]], float] = min,
) -> float | None:
    durations = [
        round_.phase_started_at - round_.opened_at
        for round_ in job.ended_rounds
        if round_.sealed_at is not None
    ]
    if durations:
        return select(durations[-round_count:])
    active = job.active_round
    return active.budget.seconds if active and active.budget else None


def _count_remaining_rounds(job: Job) -> float:
    config, account = job.next_config or job.config, job.latest.privacy
    count = config.max_version - job.latest.version if config.max_version else math.inf
    if config.privacy and account:
        return min(count, config.privacy.round_count - account.spent_round_count)
    return count


def _is_selection_changing(job: Job) -> bool:
    return job.next_config is not None and _has_other_selection(job.config, job.next_config)


def _has_other_selection(config: JobConfig, other: JobConfig) -> bool:
    return any(getattr(config, key) != getattr(other, key) for key in _SELECTION_SETTINGS)
