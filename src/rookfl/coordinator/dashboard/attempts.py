"""One attempt as the dashboard shows it: its funnel, its strata and its events."""

from collections.abc import Iterable
from dataclasses import dataclass
from http import HTTPStatus

from rookfl.coordinator.dashboard.history import VersionDetails
from rookfl.core.outlier_records import OutlierCount, sum_outlier_counts
from rookfl.core.rounds import NEXT_PHASES, Progress, Round
from rookfl.protocol.errors import HTTP_STATUSES
from rookfl.server.activity import Attempt, Event

_RETRYABLE_CODES = frozenset(
    str(code) for code, status in HTTP_STATUSES.items() if status == HTTPStatus.SERVICE_UNAVAILABLE
)


@dataclass(frozen=True)
class Funnel:
    round: Round
    has_ended: bool
    seconds: float
    download_count: int
    update_count: int
    abort_count: int
    outlier_counts: tuple[OutlierCount, ...]
    # Update requests by error code, most frequent first.
    refusal_counts: dict[str, int]
    retry_counts: dict[str, int]
    events: list[Event]

    @property
    def missing_count(self) -> int:
        outlier_count = sum_outlier_counts(self.outlier_counts)
        return self.round.invited_count - self.update_count - self.abort_count - outlier_count

    @property
    def has_reached_deadline(self) -> bool:
        return self.round.opened_at + self.seconds >= self.round.deadline


@dataclass(frozen=True)
class StratumRow:
    name: str
    invited_count: int
    update_count: int
    invited_share: float
    surviving_share: float
    weighted_share: float


def create_funnel(
    job_id: str,
    round_: Round,
    attempt: Attempt,
    events: Iterable[Event],
    now: float,
    progress: Progress,
) -> Funnel:
    """`progress` is that of the job's active round."""
    has_ended = not NEXT_PHASES[round_.phase]
    ended_at = round_.phase_started_at if has_ended else now
    error_counts = attempt.get_error_counts().most_common()
    live_update_count = sum(attempt.stratum_update_counts.values())
    return Funnel(
        round=round_,
        has_ended=has_ended,
        seconds=ended_at - round_.opened_at,
        download_count=attempt.get_download_count(),
        update_count=round_.update_count if has_ended else live_update_count,
        abort_count=attempt.abort_count,
        outlier_counts=round_.outlier_counts if has_ended else progress.outlier_counts,
        refusal_counts={code: n for code, n in error_counts if code not in _RETRYABLE_CODES},
        retry_counts={code: n for code, n in error_counts if code in _RETRYABLE_CODES},
        events=[
            event
            for event in events
            if event.job_id in (None, job_id) and round_.opened_at <= event.cluster_time <= ended_at
        ],
    )


def list_strata(attempt: Attempt, details: VersionDetails | None) -> list[StratumRow]:
    """Return the rows, most invited first. Only a manifest's weights include example counts."""
    counts: dict[str, tuple[int, int, float]] = {}
    if details and details.statistics:
        for name, stratum in details.statistics.strata.items():
            count = round(stratum.completion_rate * stratum.invited_count)
            counts[name] = stratum.invited_count, count, stratum.weight_share
    else:
        for name, planned in attempt.strata.items():
            count = attempt.stratum_update_counts.get(name, 0)
            counts[name] = planned.invited_count, count, count * planned.correction_weight
    totals = [sum(column) or 1 for column in zip(*counts.values(), strict=True)]
    rows = [
        StratumRow(name, *values[:2], *(v / total for v, total in zip(values, totals, strict=True)))
        for name, values in counts.items()
    ]
    return sorted(rows, key=lambda row: (-row.invited_count, row.name))
