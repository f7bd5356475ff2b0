"""Answers a check-in: as that of a member, of a candidate, or with a rejection."""

from typing import NamedTuple

from rookfl.aggregator.caches import JobCaches
from rookfl.aggregator.checkin.absences import AbsenceTracker
from rookfl.aggregator.checkin.downloads import estimate_prefetch_size, is_catch_up_useful
from rookfl.aggregator.checkin.fleet_sampler import FleetSampler
from rookfl.aggregator.checkin.invitees import InviteeRegistry
from rookfl.aggregator.checkin.masking_support import check_masking_support
from rookfl.aggregator.checkin.pacing import CheckInPacer
from rookfl.aggregator.checkin.replies import MemberReplies, Membership, has_prefetched
from rookfl.aggregator.checkin.selection import CandidateService, Route
from rookfl.aggregator.downloads.models import ModelService
from rookfl.aggregator.redirects import DeviceRedirector
from rookfl.aggregator.scoring import ScoringService
from rookfl.aggregator.timeouts import create_hold_limit
from rookfl.aggregator.uploads.arrival_log import ArrivalLog
from rookfl.core.devices.readiness import MemberStatus
from rookfl.core.devices.slots import Slots
from rookfl.core.records.rounds import Phase
from rookfl.core.rounds.jobs import Job
from rookfl.node.routing import JobRouter, check_route, is_outside_sample, matches_check_in
from rookfl.protocol.device import (
    MASKED_ENCODING,
    CheckIn,
    CheckInReply,
    Pending,
    Rejection,
    RetryWindow,
)
from rookfl.protocol.errors import JobFinishedError
from rookfl.storage.state.view import ClusterView


class Target(NamedTuple):
    """The job that answers a check-in at `entry_id`, and the request with the progress in it."""

    entry_id: str
    job_id: str
    device_id: str
    request: CheckIn
    route: Route | None = None


class CheckInService:
    def __init__(
        self, view: ClusterView, caches: JobCaches, models: ModelService, arrivals: ArrivalLog
    ) -> None:
        self._router = JobRouter()
        view.events.job_listeners.append(self._router.update_routes)
        self.absences = AbsenceTracker(view)
        self.pacer = CheckInPacer(view, self.absences)
        self.candidates = CandidateService(view, self.pacer, self._router)
        self.invitees = InviteeRegistry(view)
        self.fleet_sampler = FleetSampler(view, caches, self._router)
        self._view = view
        self._caches = caches
        self._models = models
        self._replies = MemberReplies(view, caches, models, arrivals)
        self.scoring = ScoringService(view, caches, models)
        self.redirector = DeviceRedirector(view)
        self.hold_limit = create_hold_limit()

    async def check_in(self, job_id: str, device_id: str, request: CheckIn) -> CheckInReply:
        # A disconnected node would miss selections, so its devices must go elsewhere.
        self._view.check_connection()
        target = await self.find_target(job_id, device_id, request)
        if not target.route and (rejection := self._find_rejection(target)):
            return rejection
        self.redirector.check_placement(job_id, device_id)
        with self.hold_limit:
            return await self.wait_for_reply(target)

    async def find_target(self, entry_id: str, device_id: str, request: CheckIn) -> Target:
        self.fleet_sampler.record_check_in(entry_id, device_id, request)
        check_route(self._view.snapshot, entry_id, device_id, request)
        if not self._router.has_targeting(entry_id):
            return Target(entry_id, entry_id, device_id, request)
        job_id, routed_request = self._router.route_check_in(entry_id, device_id, request)
        entry = self._view.snapshot.jobs.get(entry_id)
        if job_id != entry_id and entry and entry.pending_evaluations and request.can_evaluate:
            route = await self._find_evaluator_route(
                entry_id, job_id, device_id, request, routed_request.completed_round_id
            )
            if route:
                return Target(entry_id, entry_id, device_id, request, route)
        return Target(entry_id, job_id, device_id, routed_request)

    def _list_routed_jobs(self, entry_id: str) -> list[Job]:
        job_ids = self._router.list_routed_job_ids(entry_id)
        return list(filter(None, map(self._view.snapshot.jobs.get, job_ids)))

    async def _find_evaluator_route(
        self, entry_id: str, job_id: str, device_id: str, request: CheckIn, completed_round_id: int
    ) -> Route | None:
        """Return the route if the device is a member or a candidate of its entry job's evaluation.

        `completed_round_id` is that of the job `job_id`, to which the device is routed.
        """
        job = await self._caches.rounds.load_cohorts(job_id)
        if job.is_secure:
            # The scores would reveal what the device's own job masks.
            return None
        entry = await self._caches.rounds.load_cohorts(entry_id)
        route = Route(job, self._caches.get_job_key(job))
        entry_key = self._caches.get_job_key(entry)
        if membership := self.find_membership(entry, entry_key, device_id):
            round_ = membership.round
            is_due = round_.evaluation_id and round_.round_id != request.completed_round_id
            return route if is_due else None
        if is_outside_sample(entry, job, self._list_routed_jobs(entry_id), device_id, request):
            return None
        if membership := self.find_membership(*route, device_id):
            round_ = membership.round
            if round_.phase is Phase.OPEN and round_.round_id != completed_round_id:
                return None
        slots = self.pacer.get_slots(*route, device_id)
        delay_seconds = self.candidates.get_delay(entry, entry_key, device_id, slots, route)
        return None if delay_seconds is None else route

    def is_excluded(self, job: Job, device_id: str, request: CheckIn) -> bool:
        if self._router.has_routes(job.job_id, request) and is_finished(job, request):
            # `job_finished` is final for a device, which a routed job may yet target.
            return True
        targeting = job.targeting
        is_supported = not job.is_secure or MASKED_ENCODING in request.encodings
        if is_supported and (not targeting or matches_check_in(targeting, device_id, request)):
            return False
        return not is_finished(job, request)

    def create_rejection(self, job: Job, device_id: str, is_excluded: bool = False) -> Rejection:
        slots = self.pacer.get_slots(job, self._caches.get_job_key(job), device_id)
        if is_excluded:
            return Rejection(self.pacer.reserve_excluded_window(job, slots))
        return Rejection(self.pacer.get_retry_window(job, slots))

    def _find_rejection(self, target: Target) -> Rejection | None:
        """Return the reply if it is a rejection that needs no wait, as most are."""
        _, job_id, device_id, request, *_ = target
        job = self._view.snapshot.jobs.get(job_id)
        if job and self.is_excluded(job, device_id, request):
            return self.create_rejection(job, device_id, is_excluded=True)
        if job is None or is_finished(job, request) or request.highest_version > job.latest.version:
            return None
        job_key = self._caches.get_job_key(job)
        for round_ in job.live_rounds:
            members = self._caches.rounds.get_members(job_id, round_.round_id)
            if members is None:
                return None
            if job.compute_pseudonym(job_key, round_.round_id, device_id) in members:
                return None
        slots = self.pacer.get_slots(job, job_key, device_id)
        if job.config.is_steered:
            self.candidates.record_slot(job, job_key, device_id, slots)
        if self.candidates.get_delay(job, job_key, device_id, slots) is not None:
            return None
        return Rejection(self.pacer.get_retry_window(job, slots))

    async def wait_for_reply(self, target: Target) -> CheckInReply:
        """Call it within `hold_limit`."""
        _, job_id, device_id, request, route = target
        transaction_count = self._view.transaction_count
        check_masking_support(await self._view.get_job(job_id), request)
        job = await self._view.get_job(job_id)
        # A finished job can be continued or restored, and its refusal is final for the device.
        if request.highest_version > job.latest.version or is_finished(job, request):
            job = await self._models.read_job(job_id, request.highest_version)
        # The snapshot may be newer than the one in `check_in`.
        if is_finished(job, request) if route else self.is_excluded(job, device_id, request):
            return self.create_rejection(route.job if route else job, device_id)
        if is_finished(job, request):
            seconds = self.pacer.get_finished_delay(job, self._caches.get_job_key(job), device_id)
            raise JobFinishedError(f"job {job_id!r} starts no more rounds", seconds)

        # A request is held at most once: as a candidate, or as the member of an invited round.
        has_waited, arrived_at = False, self._view.clock.get_time()
        while True:
            job = await self._caches.rounds.load_cohorts(job_id)
            job_key = self._caches.get_job_key(job)
            paced_job, paced_key = route or (job, job_key)
            membership = self.find_membership(job, job_key, device_id)
            if membership and membership.round.phase is Phase.INVITED:
                if membership.round.round_id == request.completed_round_id:
                    # The device has given this round up, and must not join a second cohort.
                    return self.create_rejection(paced_job, device_id)
                if reply := await self._answer_invitee(
                    job, membership, request, has_waited, transaction_count
                ):
                    return reply
                has_waited = True
                continue
            if membership:
                slots = self.pacer.get_slots(paced_job, paced_key, device_id)
                retry = self.pacer.get_assigned_retry_window(paced_job, slots)
                entry = self._view.snapshot.jobs.get(target.entry_id, job)
                is_awaited = entry.next_evaluation and self._router.has_routes(
                    entry.job_id, request
                )
                if is_awaited or (
                    not route and self._has_counted_slot(job, job_key, device_id, slots)
                ):
                    retry = RetryWindow(0.0, 0.0)
                if assignment := await self._replies.create_assignment(
                    job, membership, request, retry, transaction_count
                ):
                    # The request may predate a routed job, which its next check-in reaches.
                    is_rerouted = self._is_rerouted(target) and not membership.round.evaluation_id
                    return Pending() if is_rerouted else assignment
                if job is not self._view.snapshot.jobs.get(job_id):
                    continue
            if not route and self.is_excluded(job, device_id, request):
                return self.create_rejection(job, device_id)
            slots = self.pacer.get_slots(paced_job, paced_key, device_id)
            if has_waited:
                if not route and is_finished(job, request):
                    # The next check-in gets `job_finished`.
                    return Pending()
                # A candidate that arrived after the leader's last request still has its slot.
                may_join = job.is_running or request.can_evaluate
                if may_join and self.candidates.has_usable_slot(job, slots):
                    return Pending()
                has_new_slot = may_join and not route and slots.last_time > arrived_at
                if has_new_slot and self._has_counted_slot(job, job_key, device_id, slots):
                    return Pending()
                return Rejection(self.pacer.get_retry_window(paced_job, slots))
            if self._is_scorer(job, job_key, device_id, request):
                retry = self.pacer.get_assigned_retry_window(job, slots)
                arguments = job, device_id, request, retry, transaction_count
                if assignment := await self.scoring.create_assignment(*arguments):
                    return assignment
                if job is not self._view.snapshot.jobs.get(job_id):
                    continue
            if job.config.is_steered and not route:
                self.candidates.record_slot(job, job_key, device_id, slots)
            round_id = membership.round.round_id if membership else 0
            if await self.candidates.hold_candidate(
                job, job_key, device_id, request, round_id, route
            ):
                return Pending()
            has_waited = True

    def _is_scorer(self, job: Job, job_key: bytes, device_id: str, request: CheckIn) -> bool:
        """A new candidate has a slot, so eagerness gains nothing, and no round counts on it."""
        return (
            self.scoring.is_sampled(job, device_id, request)
            and self.candidates.is_admitted(job, job_key, device_id, request, None)
            and not self.candidates.is_waiting(job, job_key, device_id)
        )

    def _is_rerouted(self, target: Target) -> bool:
        entry_id, job_id, device_id, request, _ = target
        return self._router.route_check_in(entry_id, device_id, request)[0] != job_id

    def _has_counted_slot(self, job: Job, job_key: bytes, device_id: str, slots: Slots) -> bool:
        """Return whether the device's last slot of a fixed period is in the running selection.

        A retry window names the next slot, so only a device that ignores it would use this one.
        """
        if job.config.is_steered or slots.period_seconds == 0:
            return False
        return self.candidates.get_delay(job, job_key, device_id, slots) is not None

    def find_membership(self, job: Job, job_key: bytes, device_id: str) -> Membership | None:
        for round_ in job.live_rounds:
            members = self._caches.rounds.get_members(job.job_id, round_.round_id) or {}
            pseudonym = job.compute_pseudonym(job_key, round_.round_id, device_id)
            if stratum := members.get(pseudonym):
                return Membership(round_, pseudonym, stratum)
        return None

    async def _answer_invitee(
        self,
        job: Job,
        membership: Membership,
        request: CheckIn,
        has_waited: bool,
        transaction_count: int,
    ) -> CheckInReply | None:
        """Return None after holding the request, during which the round may have opened."""
        round_, pseudonym, _ = membership
        invited = self.invitees.get_round(job.job_id, round_.round_id)
        status = None
        if request.can_prefetch and (request.can_evaluate or round_.evaluation_id is None):
            status = MemberStatus(request.ready, has_prefetched(request))
        if not (
            invited.record_check_in(pseudonym, status)
            or has_waited
            or await self._replies.downloads.needs_catch_up(job, round_, request)
        ):
            await invited.wait_for_release(pseudonym, is_catch_up_useful(job, round_, request))
            return None
        if status is None:
            return Pending()
        reply = await self._replies.create_invitation(job, membership, request, transaction_count)
        if reply.prefetch and not status.has_prefetched:
            invited.record_prefetch(pseudonym, estimate_prefetch_size(job, round_, reply.prefetch))
        elif not (reply.prefetch or status.report) and reply.retry.min_seconds:
            invited.delayed_members.add(pseudonym)
        return reply


def is_finished(job: Job, request: CheckIn) -> bool:
    """Return whether the job has no further round for this device."""
    return job.is_finished and not (request.can_evaluate and job.pending_evaluations)
