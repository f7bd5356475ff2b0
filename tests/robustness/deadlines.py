"""A round's deadline on the clients' clock. The cluster clock stops while every node is down."""

import bisect
import math

from tests.robustness.history import Fault
from tests.robustness.index import FAULT_LEAD_SECONDS, Attempt, HistoryIndex

# The cluster clock on one node lags another's by at most a heartbeat's transit time.
CLOCK_ERROR_SECONDS = 0.5
# A restarted node can answer a read just before it has read the stored heartbeats.
_CLOCK_START_SECONDS = 1.0


class DeadlineBounds:
    """Only a restart of every node postpones a deadline, and by at most its recorded outage."""

    def __init__(self, index: HistoryIndex, attempt: Attempt) -> None:
        restarts = [fault for fault in index.faults if fault.kind == "kill/all"]
        restarts.sort(key=lambda fault: fault.start)
        self._restart_times = [fault.start for fault in restarts]
        # Element `n` applies after `n` restarts.
        self._earliest = earliest = [-math.inf] * (len(restarts) + 1)
        self._latest = latest = [math.inf] * (len(restarts) + 1)
        for exchanges in attempt.assignments.values():
            for item in exchanges:
                count, seconds = self._count_restarts(item.start), item.reply["remaining_seconds"]
                # A request that spans a restart may have been answered on either side of it.
                end_count = sum(fault.end < item.end for fault in restarts)
                earliest[end_count] = max(earliest[end_count], item.start + seconds)
                latest[count] = min(latest[count], item.end + seconds)
        outages = list(enumerate(_find_outage(index, fault) for fault in restarts))
        for count, (start, end) in outages:
            is_open = start < latest[count] + CLOCK_ERROR_SECONDS
            latest[count + 1] = min(latest[count + 1], latest[count] + is_open * (end - start))
            earliest[count + 1] = max(earliest[count : count + 2])
        for count, (start, end) in reversed(outages):
            latest[count] = min(latest[count : count + 2])
            earliest[count] = max(earliest[count], earliest[count + 1] - (end - start))

    def get_earliest(self, time: float) -> float:
        return self._earliest[self._count_restarts(time)]

    def get_latest(self, time: float) -> float:
        return self._latest[self._count_restarts(time)]

    def _count_restarts(self, time: float) -> int:
        return bisect.bisect_left(self._restart_times, time)


def _find_outage(index: HistoryIndex, fault: Fault) -> tuple[float, float]:
    """Return the times of the last read before `fault`, and of the first one after it."""
    start = fault.start - FAULT_LEAD_SECONDS
    count = bisect.bisect_left(index.reads, fault.start, key=lambda read: read.exchange.end)
    if count:
        start = min(start, index.reads[count - 1].exchange.end)
    ends = (read.exchange.end for read in index.reads[count:] if read.exchange.start > fault.end)
    end = next(ends, math.inf) + _CLOCK_START_SECONDS
    return start, min(end, fault.end + fault.recovery_seconds)
