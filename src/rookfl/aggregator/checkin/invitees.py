"""The members of invited rounds that check in at this aggregator, and their ready reports.

A report stays in memory until its round opens. It is never stored or logged.
"""

import asyncio
import contextlib
import itertools
import math
import statistics

from msgspec import structs

from rookfl.aggregator.checkin.holds import LONG_HOLD_SECONDS
from rookfl.aggregator.timeouts import SharedTimeout
from rookfl.core.devices.readiness import MemberStatus, Readiness
from rookfl.core.devices.slots import Slots
from rookfl.core.rounds.jobs import Job
from rookfl.node.peers.selection import GetReadiness
from rookfl.protocol.device import CANDIDATE_HOLD_SECONDS
from rookfl.storage.state.view import ClusterView

# A member counts as present for this long after a check-in.
_PRESENCE_SECONDS = 3 * CANDIDATE_HOLD_SECONDS
# The member of a cancelled round may return as a candidate for this long, as after its prefetch.
_REPLACEMENT_SECONDS = 60.0


class InvitedRound:
    def __init__(self, hold_limit: SharedTimeout) -> None:
        self._hold_limit = hold_limit
        self._loop = asyncio.get_running_loop()
        self._released = asyncio.Event()
        # Set once no other round is invited before this one.
        self.is_next = asyncio.Event()
        self._sequence = 0
        # By pseudonym, in the order of the sequence number of the last change.
        self._statuses: dict[bytes, tuple[int, MemberStatus]] = {}
        self._present_until: dict[bytes, float] = {}
        self._prefetch_sizes: dict[bytes, int] = {}
        # The members that were told to return for their prefetch.
        self.delayed_members: set[bytes] = set()

    def record_check_in(self, pseudonym: bytes, status: MemberStatus | None) -> bool:
        """Return whether the member has news and a file to fetch, so that its reply is not held.

        `status` is None for a device that cannot prefetch.
        """
        self._present_until[pseudonym] = self._loop.time() + _PRESENCE_SECONDS
        _, previous = self._statuses.get(pseudonym, (0, None))
        was_delayed = pseudonym in self.delayed_members
        self.delayed_members.discard(pseudonym)
        if status is None or status == previous:
            return was_delayed
        self._sequence += 1
        self._statuses.pop(pseudonym, None)
        self._statuses[pseudonym] = self._sequence, status
        return not status.has_prefetched

    def record_prefetch(self, pseudonym: bytes, size: int) -> None:
        self._prefetch_sizes[pseudonym] = size

    async def wait_for_release(
        self, pseudonym: bytes, may_catch_up: bool, long_hold: SharedTimeout | None = None
    ) -> None:
        """Return once the round opens or is cancelled, or after the hold limit or `long_hold`.

        With `may_catch_up`, also return when the round becomes the next one.
        """
        event = self.is_next if may_catch_up and not self.is_next.is_set() else self._released
        if long_hold:
            self._present_until[pseudonym] += LONG_HOLD_SECONDS - CANDIDATE_HOLD_SECONDS
        present_until = self._present_until[pseudonym]
        try:
            with contextlib.suppress(TimeoutError), long_hold or self._hold_limit:
                await event.wait()
        except asyncio.CancelledError:
            # The device has disconnected, unless a later check-in has replaced this one.
            if self._present_until[pseudonym] == present_until:
                self._present_until[pseudonym] = 0.0
            raise

    def has_member(self, pseudonym: bytes) -> bool:
        """Return whether the member has checked in at this aggregator."""
        return pseudonym in self._present_until

    def release_all(self) -> None:
        self._statuses.clear()
        self._released.set()
        self.is_next.set()

    def get_readiness(self, sequence: int) -> Readiness:
        """Return the statuses that changed after `sequence`."""
        items, now = reversed(self._statuses.items()), self._loop.time()
        changed = itertools.takewhile(lambda item: item[1][0] > sequence, items)
        return Readiness(
            statuses={pseudonym: status for pseudonym, (_, status) in changed},
            sequence=self._sequence,
            present_count=sum(now < end_time for end_time in self._present_until.values()),
            prefetch_size=statistics.median_low(self._prefetch_sizes.values() or [0]),
        )


class InviteeRegistry:
    def __init__(self, view: ClusterView) -> None:
        self._hold_limit = SharedTimeout(CANDIDATE_HOLD_SECONDS)
        self._rounds: dict[tuple[str, int], InvitedRound] = {}
        self._clock = view.clock
        # By job ID and round ID, oldest first: the cluster time of the cancellation, and the round.
        self._cancelled_rounds: dict[str, dict[int, tuple[float, InvitedRound]]] = {}
        view.events.job_listeners.append(self._update_rounds)

    def get_round(self, job_id: str, round_id: int) -> InvitedRound:
        """The round must be invited in the current snapshot."""
        return self._rounds[job_id, round_id]

    def replace_lost_slot(self, job: Job, job_key: bytes, device_id: str, slots: Slots) -> Slots:
        """Give the member of a cancelled round a slot at that time, unless it has a later one.

        The next cohort then starts with devices that are present and have prefetched.
        """
        if not job.config.is_steered:
            return slots
        if not (found := self.find_cancellation(job, job_key, device_id, slots.last_time)):
            return slots
        time, pseudonym = found
        return structs.replace(slots, last_time=time, tag=-int.from_bytes(pseudonym[:7]) - 1)

    def find_cancellation(
        self, job: Job, job_key: bytes, device_id: str, min_time: float = -math.inf
    ) -> tuple[float, bytes] | None:
        """Return the time and the device's pseudonym of its last cancelled round, if recent."""
        for round_id, (time, round_) in reversed(
            self._cancelled_rounds.get(job.job_id, {}).items()
        ):
            if time > min_time:
                pseudonym = job.compute_pseudonym(job_key, round_id, device_id)
                if round_.has_member(pseudonym):
                    return time, pseudonym
        return None

    def report_readiness(self, request: GetReadiness) -> dict[int, Readiness]:
        return {
            round_id: round_.get_readiness(sequence)
            for round_id, sequence in request.sequences.items()
            if (round_ := self._rounds.get((request.job_id, round_id)))
        }

    def _update_rounds(self, job_id: str, before: Job | None, job: Job | None) -> None:
        old_ids, new_ids = (
            {round_.round_id for round_ in item.invited_rounds} if item else set()
            for item in (before, job)
        )
        now, earlier = self._clock.get_time(), self._cancelled_rounds.pop(job_id, {})
        cancelled = {key: x for key, x in earlier.items() if now < x[0] + _REPLACEMENT_SECONDS}
        for round_id in sorted(old_ids - new_ids):
            (round_ := self._rounds.pop((job_id, round_id))).release_all()
            if job and round_id > job.last_round_id:
                cancelled[round_id] = now, round_
        if job and cancelled:
            self._cancelled_rounds[job_id] = cancelled
        for round_id in new_ids - old_ids:
            self._rounds[job_id, round_id] = InvitedRound(self._hold_limit)
        if new_ids:
            self._rounds[job_id, min(new_ids)].is_next.set()
