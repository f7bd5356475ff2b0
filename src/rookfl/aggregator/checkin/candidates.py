"""The devices that wait at this aggregator for a round's selection."""

import asyncio
import contextlib
from dataclasses import dataclass, field

from rookfl.aggregator.timeouts import SharedTimeout
from rookfl.core.devices.selection import Candidate
from rookfl.core.devices.slots import SlotSet


@dataclass
class _Entry:
    profile: Candidate
    eligible_at: float
    can_evaluate: bool
    # The round that was active and had the device in its cohort when it arrived, or 0.
    member_round_id: int
    waiter_count: int = 0
    expires_at: float = 0.0
    released: asyncio.Event = field(default_factory=asyncio.Event)


class CandidatePool:
    """Holds the lowest `cohort_size` pseudonyms that count, and lower ones that will count later.

    Other devices are released whenever the pool has doubled. A device that was told to check in
    again stays a candidate for `return_seconds`.
    """

    def __init__(
        self,
        round_id: int,
        cohort_size: int,
        hold_seconds: float,
        return_seconds: float,
        used_slots: SlotSet | None = None,
    ) -> None:
        # It gets the slot of each candidate that is invited or loses to lower ranks.
        self.used_slots = used_slots or SlotSet()
        self.round_id = round_id
        # The number of times that the leader has asked for the candidates.
        self.poll_count = 0
        self._hold_limit = SharedTimeout(hold_seconds)
        self._return_seconds = return_seconds
        self.cohort_size = cohort_size
        # If set, a device that cannot evaluate displaces none that can.
        self.has_evaluation = False
        # The members of this round do not count.
        self.active_round_id = 0
        self._candidates: dict[bytes, _Entry] = {}
        self._reported: dict[bytes, Candidate] = {}
        # The slots of all candidates that counted when the leader last asked.
        self._offered_tags: list[int] = []
        self._retained_count = 0
        self._loop = asyncio.get_running_loop()
        self._created_at = self._loop.time()

    def __contains__(self, pseudonym: bytes) -> bool:
        return pseudonym in self._candidates

    def get_age_seconds(self) -> float:
        return self._loop.time() - self._created_at

    def has_candidates(self) -> bool:
        now = self._loop.time()
        return any(_is_present(candidate, now) for candidate in self._candidates.values())

    def get_candidates(
        self, is_evaluation: bool = False, active_round_id: int = 0
    ) -> dict[bytes, Candidate]:
        """Return the lowest `cohort_size` pseudonyms whose devices still wait.

        The members of rounds from `active_round_id` on are left out, or fast ones would be favored.
        """
        now = self._loop.time()
        present = sorted(
            key
            for key, candidate in self._candidates.items()
            if _is_present(candidate, now)
            and candidate.eligible_at <= now
            and (candidate.can_evaluate if is_evaluation else not candidate.profile.routed_job_id)
            and not (active_round_id and candidate.member_round_id >= active_round_id)
        )
        return {key: self._candidates[key].profile for key in present[: self.cohort_size]}

    def report_candidates(
        self, is_evaluation: bool = False, active_round_id: int = 0
    ) -> dict[bytes, Candidate]:
        """Answer the leader. It may invite these devices, so they stay until it asks again."""
        self.poll_count += 1
        self._reported = self.get_candidates(is_evaluation, active_round_id)
        self._offered_tags = [
            candidate.profile.slot_tag
            for candidate in self._candidates.values()
            if not (active_round_id and candidate.member_round_id >= active_round_id)
        ]
        return self._reported

    async def wait_for_release(
        self,
        pseudonym: bytes,
        profile: Candidate,
        delay_seconds: float = 0.0,
        can_evaluate: bool = False,
        member_round_id: int = 0,
        long_hold: SharedTimeout | None = None,
    ) -> bool:
        """Add a candidate that counts after `delay_seconds`.

        Return True once the selection ends or lower ranks displace it, and False after
        `hold_seconds` or `long_hold`.
        """
        eligible_at = self._loop.time() + delay_seconds
        candidate = self._candidates.setdefault(
            pseudonym, _Entry(profile, eligible_at, can_evaluate, member_round_id)
        )
        if profile.slot_tag:
            # The leader may know that the earlier slot was used through another aggregator.
            candidate.profile = profile
        candidate.waiter_count, candidate.expires_at = candidate.waiter_count + 1, 0.0
        try:
            if len(self._candidates) > 2 * max(self.cohort_size, self._retained_count):
                self._release_displaced()
            with contextlib.suppress(TimeoutError), long_hold or self._hold_limit:
                await candidate.released.wait()
            candidate.expires_at = self._loop.time() + self._return_seconds
            return candidate.released.is_set()
        finally:
            candidate.waiter_count -= 1

    def withdraw_candidate(self, pseudonym: bytes) -> None:
        """Remove a device that now waits for another job. Its slot stays unused."""
        if candidate := self._candidates.pop(pseudonym, None):
            candidate.released.set()

    def release_all(self, uses_slots: bool = True) -> None:
        """Without `uses_slots`, the candidates keep their slots for a selection that restarts."""
        if uses_slots:
            self.used_slots.add_tags(self._offered_tags, self._loop.time())
        self._release_except(set())

    def _release_displaced(self) -> None:
        # A candidate that does not count yet displaces none. If the selection ended first, the
        # displaced ranks would be invited, and only eager devices would have returned.
        retained, now = set(), self._loop.time()
        for is_evaluation in {False, self.has_evaluation}:
            counted = self.get_candidates(is_evaluation, self.active_round_id)
            cutoff = max(counted) if len(counted) == self.cohort_size else None
            retained |= {
                key
                for key, candidate in self._candidates.items()
                if _is_present(candidate, now)
                and (candidate.can_evaluate or not is_evaluation)
                and (cutoff is None or key <= cutoff or key in self._reported)
            }
        displaced = (item for key, item in self._candidates.items() if key not in retained)
        self.used_slots.add_tags((item.profile.slot_tag for item in displaced), now)
        self._release_except(retained)

    def _release_except(self, retained: set[bytes]) -> None:
        self._retained_count = len(retained)
        for pseudonym in [key for key in self._candidates if key not in retained]:
            self._candidates.pop(pseudonym).released.set()


def _is_present(candidate: _Entry, now: float) -> bool:
    return candidate.waiter_count > 0 or now < candidate.expires_at
