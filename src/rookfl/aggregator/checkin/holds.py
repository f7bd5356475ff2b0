"""Holds a check-in with `hold_seconds` until it has news (journal/held-responses.md)."""

import asyncio
from collections.abc import Awaitable, Callable

from msgspec import structs

from rookfl.aggregator.timeouts import SharedTimeout, create_hold_limit
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.device import (
    CANDIDATE_HOLD_SECONDS,
    MAX_REQUESTED_HOLD_SECONDS,
    CheckIn,
    CheckInReply,
    Invitation,
    Pending,
)
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView

# A held request is decided again after this long, even without an event.
LONG_HOLD_SECONDS = 15.0
# A reply that took less time goes to the device, so that repeating it cannot be a busy loop.
_MIN_WAIT_SECONDS = 0.01


class FirstInvitation(Invitation, frozen=True, tag="invited"):
    """Names the round to a member whose report may be of an earlier one. It is always news."""


async def wait_for_news(
    check_in: Callable[[CheckIn], Awaitable[CheckInReply]], request: CheckIn
) -> CheckInReply:
    """Repeat `check_in` as the device would, while its replies give the device nothing to do."""
    get_time = asyncio.get_running_loop().time
    started_at = get_time()
    end_time = started_at + min(request.hold_seconds, MAX_REQUESTED_HOLD_SECONDS)
    while True:
        reply, now = await check_in(request), get_time()
        if _has_news(reply, request) or now < started_at + _MIN_WAIT_SECONDS:
            return reply
        if now + CANDIDATE_HOLD_SECONDS > end_time:
            return Pending()
        started_at, request = now, structs.replace(request, hold_seconds=end_time - now)


def _has_news(reply: CheckInReply, request: CheckIn) -> bool:
    if type(reply) is Invitation and request.ready and request.prefetched_digest:
        return reply.prefetch is not None and reply.prefetch.digest != request.prefetched_digest
    return not isinstance(reply, Pending)


class _LongHold(SharedTimeout):
    """The time inside it does not count against `limit`, which the task must have entered."""

    def __init__(self, limit: SharedTimeout) -> None:
        super().__init__(LONG_HOLD_SECONDS)
        self._limit = limit

    def __enter__(self) -> None:
        self._limit.__exit__(None)
        super().__enter__()

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        if error_type is not GeneratorExit:
            self._limit.__enter__()
        super().__exit__(error_type)


class HoldTimeouts:
    """A request waits long only while its pool or round releases it at every relevant change."""

    def __init__(self, view: ClusterView) -> None:
        # For all work on a request besides a long hold.
        self.limit = create_hold_limit()
        self._view = view
        # By the ID of a job that `_allows_long_holds`.
        self._long_holds: dict[str, _LongHold] = {}
        view.events.job_listeners.append(self._end_changed_holds)
        view.events.listeners.append(self._end_disallowed_holds)
        view.events.disconnection_listeners.append(self._end_all_holds)

    def select_long_hold(self, job_id: str, request: CheckIn) -> SharedTimeout | None:
        """Return None if the request must be decided again after `CANDIDATE_HOLD_SECONDS`."""
        if request.hold_seconds < LONG_HOLD_SECONDS:
            return None
        if job_id not in self._long_holds and self._allows_long_holds(job_id):
            self._long_holds[job_id] = _LongHold(self.limit)
        return self._long_holds.get(job_id)

    def _allows_long_holds(self, job_id: str) -> bool:
        """Without live rounds, a candidate must notice that the leader does not reach this node."""
        view = self._view
        job = view.snapshot.jobs.get(job_id)
        if not (job and job.live_rounds and job.state == "running" and view.is_connected):
            return False
        return view.node.instance in view.snapshot.get_active_aggregators(job_id)

    def _end_disallowed_holds(self, _snapshot: Snapshot) -> None:
        for job_id in [key for key in self._long_holds if not self._allows_long_holds(key)]:
            self._long_holds.pop(job_id).expire_all()

    def _end_changed_holds(self, _job_id: str, before: Job | None, job: Job | None) -> None:
        """A change of one job's routing or evaluations can concern the devices of another."""
        if _describe_demand(before) != _describe_demand(job):
            self._end_all_holds()

    def _end_all_holds(self) -> None:
        while self._long_holds:
            self._long_holds.popitem()[1].expire_all()


def _describe_demand(job: Job | None) -> object:
    return job and (job.targeting, job.has_rounds, len(job.pending_evaluations))
