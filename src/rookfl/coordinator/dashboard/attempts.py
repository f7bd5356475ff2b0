"""One attempt as the dashboard shows it: its funnel, its phases' durations and its events."""

from dataclasses import dataclass
from http import HTTPStatus

from rookfl.coordinator.dashboard.archive import AttemptRecord
from rookfl.core.records.outliers import OutlierCount, sum_outlier_counts
from rookfl.core.records.rounds import NEXT_PHASES, Progress, Round
from rookfl.node.monitoring.activity import Attempt, Event
from rookfl.protocol.errors import HTTP_STATUSES

STAGE_NAMES = ("Selecting", "Until the quorum", "After the quorum", "Draining", "Publishing")

_RETRYABLE_CODES = frozenset(
    str(code) for code, status in HTTP_STATUSES.items() if status == HTTPStatus.SERVICE_UNAVAILABLE
)


@dataclass(frozen=True)
class Funnel:
    round: Round
    counts: Attempt
    has_ended: bool
    seconds: float
    # In the order of `STAGE_NAMES`, or empty if the round's leader recorded no times.
    stage_seconds: list[float]
    update_count: int
    outlier_counts: tuple[OutlierCount, ...]
    # Update requests by error code, most frequent first.
    refusal_counts: dict[str, int]
    retry_counts: dict[str, int]
    events: list[Event]

    @property
    def outlier_count(self) -> int:
        return sum_outlier_counts(self.outlier_counts)

    @property
    def missing_count(self) -> int:
        report_count = self.update_count + self.counts.abort_count + self.outlier_count
        return self.round.invited_count - report_count

    @property
    def has_reached_deadline(self) -> bool:
        closed_at = self.round.closed_at or self.round.opened_at + self.seconds
        return closed_at >= self.round.deadline


def has_run(round_: Round) -> bool:
    """A restored or re-created job starts with a record that only reserves round IDs."""
    return bool(round_.shard_count or round_.invited_count)


def create_funnel(record: AttemptRecord, now: float, progress: Progress) -> Funnel:
    """`progress` is that of the job's active round."""
    round_, counts = record.round, record.counts
    has_ended = not NEXT_PHASES[round_.phase]
    ended_at = round_.phase_started_at if has_ended else max(now, round_.phase_started_at)
    error_counts = counts.get_error_counts().most_common()
    return Funnel(
        round=round_,
        counts=counts,
        has_ended=has_ended,
        seconds=ended_at - round_.opened_at,
        stage_seconds=compute_stage_seconds(round_, counts.quorum_reached_at, ended_at),
        update_count=round_.update_count if has_ended else progress.update_count,
        outlier_counts=round_.outlier_counts if has_ended else progress.outlier_counts,
        refusal_counts={code: n for code, n in error_counts if code not in _RETRYABLE_CODES},
        retry_counts={code: n for code, n in error_counts if code in _RETRYABLE_CODES},
        events=sorted(record.events.values(), key=lambda event: event.cluster_time),
    )


def compute_stage_seconds(
    round_: Round, quorum_reached_at: float | None, ended_at: float
) -> list[float]:
    if round_.selection_seconds is None:
        return []
    sealed_at = round_.sealed_at or ended_at
    closed_at = round_.closed_at or sealed_at
    # The commit that completes the quorum can follow the close.
    quorum_at = max(round_.opened_at, min(quorum_reached_at or closed_at, closed_at))
    return [
        round_.selection_seconds,
        quorum_at - round_.opened_at,
        closed_at - quorum_at,
        sealed_at - closed_at,
        ended_at - sealed_at,
    ]
