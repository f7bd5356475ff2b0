"""Which job gets a device that is a candidate of several (journal/multi-job-check-in.md)."""

from collections.abc import Sequence
from functools import lru_cache
from typing import NamedTuple

# It bounds the wait of a job with a low priority behind one whose selection never fills.
_MAX_SLICE_RATIO = 4


class Selection(NamedTuple):
    """A job's selection of a cohort. `started_at` is infinite if it has not started."""

    started_at: float
    job_id: str
    # The time in which the selection ends if it has a quorum of devices to itself.
    timeout_seconds: float
    priority: int


def choose_job(selections: Sequence[Selection], now: float) -> str:
    """Return the job whose selection has the highest product of age and priority.

    So a small fleet is not split, a higher priority fills more cohorts, and every job's turn comes.
    A selection may never fill. Once one is overdue, the started ones get time slices.
    """
    if not (started := [item for item in selections if item.started_at <= now]):
        return min(selections).job_id
    slice_seconds = 2 * max(item.timeout_seconds for item in started)
    if now <= min(started).started_at + slice_seconds:
        return min(started, key=lambda item: (item.priority * (item.started_at - now), item)).job_id
    job_ids = _order_slices(tuple(sorted((item.job_id, item.priority) for item in started)))
    return job_ids[int(now // slice_seconds) % len(job_ids)]


@lru_cache(maxsize=64)
def _order_slices(priorities: tuple[tuple[str, int], ...]) -> list[str]:
    """Return one cycle, in which each job's slices are evenly spaced."""
    lowest = min(priority for _, priority in priorities)
    counts = {job_id: min(round(p / lowest), _MAX_SLICE_RATIO) for job_id, p in priorities}
    slices = (((i + 0.5) / count, job_id) for job_id, count in counts.items() for i in range(count))
    return [job_id for _, job_id in sorted(slices)]
