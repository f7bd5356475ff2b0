"""Whether a selecting round may open. Each `find_` function returns the reason to wait, or None."""

import itertools
from collections.abc import Sequence

from rookfl.core.config import JobConfig
from rookfl.core.records import rounds
from rookfl.core.records.rounds import Phase, Round

_WAIT_REPORT_SECONDS = 3.0
_MAX_BACKOFF_SECONDS = 600.0


def get_interval_end(config: JobConfig, previous: Round | None) -> float:
    """Return when `round_interval_seconds` lets the round after `previous` open, or 0 for at once.

    An abandoned round has published nothing, so it is retried at once.
    """
    if not config.round_interval_seconds or previous is None or previous.phase is Phase.ABANDONED:
        return 0.0
    return previous.opened_at + config.round_interval_seconds


def get_opening_time(
    config: JobConfig, selecting: Round, ended_rounds: Sequence[Round], blocked_reason: str | None
) -> float:
    """Return the earliest cluster time at which the cohort of `selecting` is fixed."""
    window_end = selecting.phase_started_at + config.min_selection_seconds
    return max(window_end, get_backoff_end(ended_rounds, blocked_reason))


def get_backoff_end(ended_rounds: Sequence[Round], blocked_reason: str | None) -> float:
    """Return the cluster time before which a blocked job opens no round.

    A failed round wastes the devices' work, so the delay doubles with each consecutive round that
    was abandoned for `blocked_reason`.
    """
    failed_rounds = list(
        itertools.takewhile(lambda r: r.abandon_reason == blocked_reason, reversed(ended_rounds))
    )
    if blocked_reason is None or not failed_rounds:
        return 0.0
    backoff_seconds = min(2.0 ** len(failed_rounds), _MAX_BACKOFF_SECONDS)
    return ended_rounds[-1].phase_started_at + backoff_seconds


def update_quorum_time(
    config: JobConfig, candidate_count: int, quorum_reached_at: float | None, now: float
) -> float | None:
    """Return the time since which the candidates have filled a quorum, or None if they do not."""
    if candidate_count < config.quorum:
        return None
    return now if quorum_reached_at is None else quorum_reached_at


def find_candidate_shortage(
    config: JobConfig,
    cohort_size: int,
    candidate_count: int,
    quorum_reached_at: float | None,
    now: float,
) -> str | None:
    if quorum_reached_at is None:
        return rounds.format_candidate_shortage(config, candidate_count)
    if rounds.is_selection_complete(config, candidate_count, now - quorum_reached_at, cohort_size):
        return None
    return f"{candidate_count} of {cohort_size} devices are waiting"


def find_domain_shortage(config: JobConfig, registered_count: int, ready_count: int) -> str | None:
    """The counts are of failure domains with a registered aggregator, and with a ready one.

    A domain that is down counts as one of the tolerated failures, so the round opens without it.
    """
    if ready_count and registered_count > config.checkpoint_replica_count:
        return None
    return (
        f"{ready_count} failure domains have a ready aggregator; "
        f"checkpoint_replica_count requires {config.checkpoint_replica_count + 1}"
    )


def is_wait_report_due(
    config: JobConfig, selecting: Round, reason: str, reported_at: float, now: float
) -> bool:
    """Return whether to store `reason` for operators. `reported_at` is when one was last stored."""
    window_end = selecting.phase_started_at + config.selection_window_seconds
    is_due = now > max(window_end, reported_at) + _WAIT_REPORT_SECONDS
    return is_due and reason != selecting.wait_reason
