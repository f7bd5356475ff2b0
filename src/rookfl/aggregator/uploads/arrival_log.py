"""When each device's update arrived or would have, for the leader's budgets and closes.

The log is not replicated. An aggregator that fails takes a random sample of it along.
"""

import contextlib
import weakref
from collections.abc import Callable

from rookfl.aggregator.shards.shard import Shard
from rookfl.auth.tickets import Ticket
from rookfl.core.records.budgets import (
    ArrivalChanges,
    GroupArrivals,
    OpenRoundStatus,
    RoundArrivals,
    TimingClass,
    estimate_late_arrival,
)
from rookfl.core.records.rounds import Phase
from rookfl.core.rounds.arrival_history import MAX_HISTORY_LENGTH
from rookfl.core.rounds.jobs import Job
from rookfl.http_server.bodies import Body
from rookfl.storage.state.view import ClusterView

# An interrupted upload is still in progress if its last bytes are more recent than the larger of
# these seconds and this fraction of the round's age.
_MAX_SILENCE_SECONDS, _MAX_SILENCE_FRACTION = 0.7, 0.1


class _RoundLog:
    def __init__(self, arrivals: RoundArrivals, deadline: float) -> None:
        self.arrivals = arrivals
        self.deadline = deadline
        self.sequence = 0
        # The snapshot may not show the close yet.
        self.is_closed = False
        # The hashes of pseudonyms, so that a ticket counts once.
        self.assigned_keys: set[int] = set()
        self.reported_keys: set[int] = set()
        # By index.
        self.shards = weakref.WeakValueDictionary[int, Shard]()
        self._groups: dict[tuple[int, str], GroupArrivals] = {}

    def get_group(self, ticket: Ticket) -> GroupArrivals:
        key = ticket.timing_class, ticket.stratum
        if key not in self._groups:
            self._groups[key] = GroupArrivals(TimingClass(ticket.timing_class), ticket.stratum)
            self.arrivals.groups.append(self._groups[key])
        return self._groups[key]

    def get_status(self) -> OpenRoundStatus:
        unreported_count = len(self.assigned_keys - self.reported_keys)
        return OpenRoundStatus(
            self.arrivals.round_id,
            unreported_count,
            unreported_count,
            {i: (shard.head.epoch, *shard.count_updates()) for i, shard in self.shards.items()},
        )


class TimedBody:
    """Measures an upload's rate, from which the end of an interrupted one is extrapolated."""

    def __init__(self, body: Body, get_time: Callable[[], float]) -> None:
        self.size = body.size
        self.started_at = self._last_read_at = get_time()
        self._body = body
        self._get_time = get_time
        self._received_size = 0

    async def read_into(self, target: memoryview) -> int:
        size = await self._body.read_into(target)
        self._received_size += size
        self._last_read_at = self._get_time()
        return size

    def extrapolate_end_time(self) -> float | None:
        if not (self.size and self._received_size):
            return None
        seconds = (self._last_read_at - self.started_at) * self.size / self._received_size
        return self.started_at + seconds


class ArrivalLog:
    def __init__(self, view: ClusterView) -> None:
        self._view = view
        # By job ID and round ID, oldest first.
        self._jobs: dict[str, dict[int, _RoundLog]] = {}
        self._sequence = 0
        view.events.job_listeners.append(self._track_rounds)

    def record_assignment(self, ticket: Ticket) -> None:
        if (log := self._find_log(ticket)) and hash(ticket.pseudonym) not in log.assigned_keys:
            log.assigned_keys.add(hash(ticket.pseudonym))
            self._modify_group(log, ticket).assigned_count += 1

    def record_update(self, ticket: Ticket, shard: Shard) -> None:
        """Call when an update is complete."""
        if log := self._find_log(ticket):
            log.shards[ticket.shard_index] = shard
            self._add_seconds(log, ticket, self._view.clock.get_time() - log.arrivals.opened_at)

    def record_request(self, ticket: Ticket) -> None:
        """Call when an upload starts. After the close it is a late report.

        A status request is none: it says nothing of when the update is complete.
        """
        if (log := self._find_log(ticket)) and (log.is_closed or self._has_closed(ticket)):
            age_seconds = self._view.clock.get_time() - log.arrivals.opened_at
            self._add_seconds(log, ticket, estimate_late_arrival(age_seconds))

    def record_interruption(
        self, ticket: Ticket, body: TimedBody, measure_silence_seconds: Callable[[], float]
    ) -> None:
        """Call when an upload ends without an update. After the close it is a late report."""
        if (log := self._find_log(ticket)) and (log.is_closed or self._has_closed(ticket)):
            opened_at = log.arrivals.opened_at
            end_time = body.extrapolate_end_time()
            end_time = end_time or opened_at + estimate_late_arrival(body.started_at - opened_at)
            now = self._view.clock.get_time()
            # The device of a silent or overdue upload has left. A few delayed bytes would otherwise
            # predict a late end (journal/round-costs.md).
            max_seconds = max(_MAX_SILENCE_SECONDS, _MAX_SILENCE_FRACTION * (now - opened_at))
            with contextlib.suppress(OSError):
                if end_time >= now and measure_silence_seconds() <= max_seconds:
                    self._add_seconds(log, ticket, end_time - opened_at)

    def record_close(self, job_id: str, round_id: int) -> None:
        if log := self._jobs.get(job_id, {}).get(round_id):
            log.is_closed = True

    def get_changes(self, job_id: str, sequence: int) -> ArrivalChanges:
        """Return the job's rounds that changed after `sequence`."""
        logs = list(self._jobs.get(job_id, {}).values())
        status = logs[-1].get_status() if logs else None
        rounds = [log.arrivals for log in logs if log.sequence > sequence]
        return ArrivalChanges(self._sequence, rounds, status)

    def _find_log(self, ticket: Ticket) -> _RoundLog | None:
        log = self._jobs.get(ticket.job_id, {}).get(ticket.round_id)
        return log if log and self._view.clock.get_time() <= log.deadline else None

    def _has_closed(self, ticket: Ticket) -> bool:
        active = self._view.snapshot.get_job(ticket.job_id).active_round
        return not (active and active.round_id == ticket.round_id and active.phase is Phase.OPEN)

    def _add_seconds(self, log: _RoundLog, ticket: Ticket, seconds: float) -> None:
        if hash(ticket.pseudonym) not in log.reported_keys:
            log.reported_keys.add(hash(ticket.pseudonym))
            self._modify_group(log, ticket).seconds.append(round(max(0.0, seconds), 3))

    def _modify_group(self, log: _RoundLog, ticket: Ticket) -> GroupArrivals:
        self._sequence += 1
        log.sequence = self._sequence
        return log.get_group(ticket)

    def _track_rounds(self, job_id: str, before: Job | None, after: Job | None) -> None:
        if after is None or (after.is_finished and not after.active_round):
            self._jobs.pop(job_id, None)
            return
        active = after.active_round
        if not (active and active.budget):
            return
        logs = self._jobs.setdefault(job_id, {})
        if log := logs.get(active.round_id):
            if active.phase is Phase.OPEN and before and before.active_round != active:
                # The round has reopened.
                log.is_closed = False
            return
        arrivals = RoundArrivals(
            active.round_id,
            active.opened_at,
            active.budget,
            bool(active.evaluation_id),
        )
        logs[active.round_id] = _RoundLog(arrivals, active.deadline)
        if len(logs) > MAX_HISTORY_LENGTH:
            del logs[next(iter(logs))]
        for log in logs.values():
            if log.deadline < active.opened_at:
                log.assigned_keys.clear()
                log.reported_keys.clear()
