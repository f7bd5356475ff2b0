"""The candidate pool of each job's next selection, and which devices enter it."""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from msgspec import structs

from rookfl.aggregator.checkin.candidates import CandidatePool
from rookfl.aggregator.checkin.decision import DeviceState
from rookfl.aggregator.checkin.pacing import CheckInPacer
from rookfl.aggregator.checkin.slot_log import SlotLog
from rookfl.aggregator.timeouts import SharedTimeout
from rookfl.core.devices.selection import Candidate, format_stratum
from rookfl.core.devices.slots import SLOT_LIFETIME_SECONDS, SlotReport, Slots
from rookfl.core.records import rounds
from rookfl.core.rounds import steering
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.pipeline import get_selection_purpose
from rookfl.core.rounds.release_recipients import Recipients
from rookfl.core.rounds.routed_evaluations import (
    compute_slot_delay,
    get_max_period,
    has_finished_slots,
)
from rookfl.node.peers.selection import GetCandidates
from rookfl.node.routing import JobRouter, get_release_profile
from rookfl.protocol.device import CANDIDATE_HOLD_SECONDS, CheckIn
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView

# In multiples of node_timeout_seconds. Few devices leave between `pending` and their next check-in,
# but after a failover thousands need this long to return, and all must be present at one time.
_RETURN_FACTOR = 10
_MAX_GATHERED_COHORTS = 2
# An overload is reported once a second.
_OVERLOAD_SECONDS = 3.0


class Route(NamedTuple):
    """The job that a device trains, while the device may join an evaluation of its entry job."""

    job: Job
    job_key: bytes


class CandidateService:
    def __init__(self, view: ClusterView, pacer: CheckInPacer, router: JobRouter) -> None:
        self._view = view
        self._router = router
        self._pacer = pacer
        self._pools: dict[str, CandidatePool] = {}
        self._slot_logs = defaultdict[str, SlotLog](SlotLog)
        self._overloaded_until = 0.0
        # The jobs whose pools may have candidates. It is a dictionary for its order.
        self._waiting_job_ids: dict[str, None] = {}
        # By the ID of a job whose next evaluation is a gate's, until any job changes.
        self._recipients: dict[str, Recipients] = {}
        view.events.job_listeners.append(self._update_pool)
        view.events.listeners.append(self._update_heartbeat)

    def report_candidates(self, request: GetCandidates) -> dict[bytes, Candidate]:
        pool = self._pools.get(request.job_id)
        if pool is None or pool.round_id != request.round_id:
            return {}
        job = self._view.snapshot.get_job(request.job_id)
        if request.purpose and request.purpose != get_selection_purpose(job):
            return {}
        return pool.report_candidates(request.is_evaluation, request.active_round_id)

    def take_slots(self, job_ids: Iterable[str]) -> Mapping[str, SlotReport]:
        """Return the reply to `TakeSlots`."""
        logs = self._slot_logs
        reports = {job_id: logs[job_id].take_report() for job_id in job_ids if job_id in logs}
        if self._view.clock.get_time() < self._overloaded_until:
            return {key: structs.replace(item, is_overloaded=True) for key, item in reports.items()}
        return {key: item for key, item in reports.items() if item.seen_slots or item.used_tags}

    def record_overload(self) -> None:
        self._overloaded_until = self._view.clock.get_time() + _OVERLOAD_SECONDS

    def record_slot(self, job: Job, job_key: bytes, device_id: str, slots: Slots) -> None:
        """Add an unused slot to the supply of a steered job, whether or not it is needed now."""
        now = self._view.clock.get_time()
        is_recent = now - slots.last_time <= steering.get_slot_lifetime(job, now)
        if is_recent and not self.is_waiting(job, job_key, device_id):
            self._slot_logs[job.job_id].record_supply(slots, now)

    def discard_slot(self, job: Job, job_key: bytes, device_id: str, slots: Slots) -> None:
        """For a device that is told its next slot. Only polling could still use the last one."""
        now = self._view.clock.get_time()
        if job.first_slot_time is None or not job.config.is_steered:
            return
        is_valid = slots.last_time >= max(job.first_slot_time, now - SLOT_LIFETIME_SECONDS)
        if is_valid and not self.is_waiting(job, job_key, device_id):
            self._slot_logs[job.job_id].add_tags([slots.tag], now)

    def get_delay(
        self, job: Job, job_key: bytes, device_id: str, slots: Slots, route: Route | None = None
    ) -> float | None:
        """Return the time until the device counts, or None if it has no slot in the selection.

        With a `route`, the slots are those of that job.
        """
        routed_ids = self._list_evaluating_routes(job)
        if route and not routed_ids:
            return None
        if _uses_up_slots(job, routed_ids):
            is_admitted = self._is_usable(job, slots) or self.is_waiting(job, job_key, device_id)
            return 0.0 if is_admitted else None
        if self._view.clock.get_time() < job.earliest_selection_time:
            return None
        if slots.period_seconds == 0 and not routed_ids:
            return 0.0
        if job.selecting_round is None:
            return None
        first_slot_time = rounds.get_first_slot_time(job.selecting_round)
        if routed_ids:
            jobs = [job, *filter(None, map(self._view.snapshot.jobs.get, routed_ids))]
            pseudonym = job.compute_pseudonym(job_key, job.selecting_round.round_id, device_id)
            max_seconds = get_max_period(jobs)
            first_slot_time += compute_slot_delay(pseudonym, slots.period_seconds, max_seconds)
        if slots.last_time <= first_slot_time:
            return 0.0 if self.is_waiting(job, job_key, device_id) else None
        # A late device may have had a second slot, while an eager one counts from its first.
        first = self._pacer.get_slots(*(route or (job, job_key)), device_id, first_slot_time)
        counted_at = first.next_time + rounds.get_allowance_seconds(job.config)
        return counted_at - self._view.clock.get_time()

    def can_evaluate(self, job: Job, device_id: str, request: CheckIn, names_job: bool) -> bool:
        """Return whether the device may take part in the next evaluation of `job`."""
        if not (request.can_evaluate and job.next_evaluation and job.next_evaluation.is_gate):
            return request.can_evaluate
        if job.job_id not in self._recipients:
            self._recipients[job.job_id] = Recipients(self._view.snapshot.jobs, job)
        profile = get_release_profile(request)
        return not self._recipients[job.job_id].has_other_release(device_id, profile, names_job)

    def withdraw_candidate(self, job: Job, job_key: bytes, device_id: str) -> None:
        if pool := self._pools.get(job.job_id):
            pool.withdraw_candidate(job.compute_pseudonym(job_key, pool.round_id, device_id))

    def has_usable_slot(self, job: Job, slots: Slots) -> bool:
        """Return whether the device may join a steered job's next selection with its last slot."""
        return _uses_up_slots(job, self._list_evaluating_routes(job)) and self._is_usable(
            job, slots
        )

    async def hold_candidate(
        self,
        job: Job,
        job_key: bytes,
        device_id: str,
        request: CheckIn,
        device: DeviceState,
        route: Route | None,
        is_summed: bool,
        can_evaluate: bool,
        long_hold: SharedTimeout | None = None,
    ) -> bool:
        """Wait while the device is a candidate. Return True if it still is one after the hold."""
        assert device.slots
        assert device.delay_seconds is not None
        pool = self._pools[job.job_id]
        pseudonym = job.compute_pseudonym(job_key, pool.round_id, device_id)
        values = map((request.attributes or {}).get, job.config.stratum_attributes)
        stratum = format_stratum(request.locale, request.link_class, values)
        routed_job_id = route.job.job_id if route else ""
        tag = device.slots.tag if device.has_usable_slot else 0
        member_round_id = device.membership.round.round_id if device.membership else 0
        profile = Candidate(
            stratum, request.can_prefetch, request.app_version, routed_job_id, tag, is_summed
        )
        poll_count = pool.poll_count
        self._waiting_job_ids[job.job_id] = None
        if await pool.wait_for_release(
            pseudonym,
            profile,
            device.delay_seconds,
            can_evaluate,
            member_round_id,
            long_hold,
        ):
            return False
        if pool.poll_count == poll_count and self._is_selection_overdue(job.job_id):
            # Candidates that the leader cannot reach would wait here forever.
            raise UnavailableError("the leader does not reach this aggregator")
        return True

    def _list_evaluating_routes(self, job: Job) -> list[str]:
        """Return the jobs whose devices take part in the next selection of `job`."""
        return self._router.list_routed_job_ids(job.job_id) if job.next_evaluation else []

    def _is_usable(self, job: Job, slots: Slots) -> bool:
        pool, now = self._pools.get(job.job_id), self._view.clock.get_time()
        if pool is None or job.first_slot_time is None:
            return False
        if slots.last_time < max(job.first_slot_time, now - job.pacing.lifetime_seconds):
            return False
        if job.selecting_round is None or now < job.selecting_round.phase_started_at:
            # While a round stalls, the candidates of later ones must not accumulate.
            gathered_seconds = min(pool.get_age_seconds(), now - job.first_slot_time)
            if gathered_seconds > _MAX_GATHERED_COHORTS * steering.estimate_cohort_seconds(job):
                return False
        return slots.tag not in pool.used_slots

    def is_waiting(self, job: Job, job_key: bytes, device_id: str) -> bool:
        """A longer period may cancel a candidate's slot. Rejected, it would still be invited."""
        pool = self._pools.get(job.job_id)
        return pool is not None and job.compute_pseudonym(job_key, pool.round_id, device_id) in pool

    def _is_selection_overdue(self, job_id: str) -> bool:
        job = self._view.snapshot.get_job(job_id)
        if job.live_rounds or job.selecting_round is None:
            return False
        window_end = job.selecting_round.phase_started_at + job.config.selection_window_seconds
        due_at = max([window_end, *(round_.phase_started_at for round_ in job.ended_rounds[-1:])])
        return self._view.clock.get_time() > due_at + self._view.timeout_seconds

    def _update_pool(self, job_id: str, before: Job | None, job: Job | None) -> None:
        self._recipients.clear()
        round_id = job.next_round_id if job else None
        is_retargeted = bool(
            before and job and get_selection_purpose(before) != get_selection_purpose(job)
        )
        old_pool = self._pools.get(job_id)
        if old_pool and (old_pool.round_id != round_id or is_retargeted):
            self._pools.pop(job_id).release_all(uses_slots=old_pool.round_id != round_id)
        if job is None:
            self._slot_logs.pop(job_id, None)
        if job is None or round_id is None:
            return
        if job_id not in self._pools:
            return_seconds = _RETURN_FACTOR * self._view.timeout_seconds
            used_slots = self._slot_logs[job_id]
            self._pools[job_id] = CandidatePool(
                round_id, job.candidate_limit, CANDIDATE_HOLD_SECONDS, return_seconds, used_slots
            )
        pool, active = self._pools[job_id], job.active_round
        pool.cohort_size, pool.has_evaluation = job.candidate_limit, bool(job.pending_evaluations)
        pool.active_round_id = active.round_id if active else 0

    def _update_heartbeat(self, snapshot: Snapshot) -> None:
        self._waiting_job_ids = {
            job_id: None
            for job_id in self._waiting_job_ids
            if job_id in self._pools and self._pools[job_id].has_candidates()
        }
        self._view.status.jobs_with_candidates = list(self._waiting_job_ids)


def _uses_up_slots(job: Job, evaluating_route_ids: list[str]) -> bool:
    return job.config.is_steered and not (evaluating_route_ids or has_finished_slots(job))
