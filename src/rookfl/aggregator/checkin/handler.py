"""Answers a check-in: gathers the inputs of `decide_check_in`, and performs its action."""

import asyncio

from msgspec import Struct, structs

from rookfl.aggregator.caches import JobCaches
from rookfl.aggregator.checkin.decision import (
    Action,
    DeviceState,
    Membership,
    RequestState,
    decide_check_in,
    has_counted_slot,
    has_work,
    is_finished,
)
from rookfl.aggregator.checkin.deferred_devices import DeferredDeviceTracker
from rookfl.aggregator.checkin.downloads import estimate_prefetch_size, is_catch_up_useful
from rookfl.aggregator.checkin.earlier_sums import EarlierSums, mark_as_summed
from rookfl.aggregator.checkin.fleet_sampler import FleetSampler
from rookfl.aggregator.checkin.holds import FirstInvitation, HoldTimeouts
from rookfl.aggregator.checkin.invitees import InviteeRegistry
from rookfl.aggregator.checkin.masking_support import (
    check_masking_support,
    get_assignment_time,
    restrict_check_in,
)
from rookfl.aggregator.checkin.opening_order import OpeningOrder
from rookfl.aggregator.checkin.pacing import CheckInPacer, compute_rate_tag
from rookfl.aggregator.checkin.replies import MemberReplies, describe_invitation, has_prefetched
from rookfl.aggregator.checkin.selection import CandidateService, Route
from rookfl.aggregator.downloads.models import ModelService
from rookfl.aggregator.redirects import DeviceRedirector
from rookfl.aggregator.scoring import ScoringService
from rookfl.aggregator.uploads.arrival_log import ArrivalLog
from rookfl.core.devices.readiness import MemberStatus
from rookfl.core.devices.slots import Slots
from rookfl.core.records.rounds import Phase
from rookfl.core.rounds.jobs import Job
from rookfl.node.routing import JobRouter, check_route, is_outside_sample, matches_check_in
from rookfl.protocol.device import (
    CANDIDATE_HOLD_SECONDS,
    MASKED_ENCODING,
    CheckIn,
    CheckInReply,
    Pending,
    Rejection,
    RetryWindow,
    SlotRate,
    SlotSchedule,
)
from rookfl.protocol.errors import JobFinishedError
from rookfl.storage.state.view import ClusterView

# An assignment that is due this soon is not worth another decision.
_MIN_DELAY_SECONDS = 0.5
_NEW_REQUEST = RequestState()
# No rule reads the slots of an invited round's member.
_UNREAD_SLOTS = Slots(0.0, 0.0, 0.0)
_EXCLUDED_DEVICE = DeviceState(is_excluded=True)
# Only the job's own aggregators perform these. Any node performs the others.
_PLACED_ACTIONS = (Action.HOLD_CANDIDATE, Action.SCORE, Action.INVITE, Action.ASSIGN)


class Target(Struct, frozen=True):
    """The job that answers a check-in at `entry_id`, and the request with the progress in it."""

    entry_id: str
    job_id: str
    device_id: str
    request: CheckIn
    route: Route | None = None


class CheckInService:
    def __init__(
        self,
        view: ClusterView,
        caches: JobCaches,
        models: ModelService,
        arrivals: ArrivalLog,
        cdn_url: str | None = None,
    ) -> None:
        self._router = JobRouter()
        view.events.job_listeners.append(self._router.update_routes)
        self.deferred_devices = DeferredDeviceTracker(view)
        self.pacer = CheckInPacer(view, self.deferred_devices, cdn_url)
        self.candidates = CandidateService(view, self.pacer, self._router)
        self.invitees = InviteeRegistry(view)
        self.fleet_sampler = FleetSampler(view, caches, self._router)
        self._view = view
        self._caches = caches
        self._models = models
        self._earlier_sums = EarlierSums(view, caches)
        self._replies = MemberReplies(view, caches, models, arrivals)
        self.opening_order = OpeningOrder(view, caches, models.differences)
        self.scoring = ScoringService(view, caches, models)
        self.redirector = DeviceRedirector(view)
        self._holds = HoldTimeouts(view)
        self.hold_limit = self._holds.limit

    async def check_in(self, job_id: str, device_id: str, request: CheckIn) -> CheckInReply:
        # A disconnected node would miss selections, so its devices must go elsewhere.
        self._view.check_connection()
        target = await self.find_target(job_id, device_id, request)
        job, device = self._view.snapshot.jobs.get(target.job_id), None
        if job and not target.route:
            device = self.get_device_state(target, job, self._view.clock.get_time())
            if rejection := self._find_rejection(target, job, device):
                return rejection
        self.redirector.check_health(job_id, target.job_id, device_id)
        with self.hold_limit:
            return await self.wait_for_reply(target, device)

    async def find_target(self, entry_id: str, device_id: str, request: CheckIn) -> Target:
        self.fleet_sampler.record_check_in(entry_id, device_id, request)
        check_route(self._view.snapshot, entry_id, device_id, request)
        if not self._router.has_targeting(entry_id):
            return self.create_target(entry_id, entry_id, device_id, request)
        job_id, routed_request = self._router.route_check_in(entry_id, device_id, request)
        entry = self._view.snapshot.jobs.get(entry_id)
        if job_id != entry_id and entry and entry.pending_evaluations and request.can_evaluate:
            route = await self._find_evaluator_route(
                entry_id, job_id, device_id, request, routed_request.completed_round_id
            )
            if route:
                return Target(entry_id, entry_id, device_id, request, route)
        return self.create_target(entry_id, job_id, device_id, routed_request)

    def create_target(self, entry_id: str, job_id: str, device_id: str, request: CheckIn) -> Target:
        job = self._view.snapshot.jobs.get(job_id)
        return Target(entry_id, job_id, device_id, restrict_check_in(job, request))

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
        route, now = Route(job, self._caches.get_job_key(job)), self._view.clock.get_time()
        evaluator = Target(entry_id, entry_id, device_id, request, route)
        at_entry = self.get_device_state(evaluator, entry, now)
        if at_entry.membership:
            round_ = at_entry.membership.round
            return route if round_.evaluation_id and has_work(round_, request) else None
        if not self.candidates.can_evaluate(entry, device_id, request, names_job=True):
            return None
        if is_outside_sample(entry, job, self._list_routed_jobs(entry_id), device_id, request):
            return None
        routed = Target(entry_id, job_id, device_id, request)
        if membership := self.get_device_state(routed, job, now).membership:
            round_ = membership.round
            if round_.phase is Phase.OPEN and round_.round_id != completed_round_id:
                return None
        return None if at_entry.delay_seconds is None else route

    def get_device_state(
        self, target: Target, job: Job, now: float, has_waited: bool = False
    ) -> DeviceState:
        """`job` must be that of the current snapshot."""
        device_id, request, route = target.device_id, target.request, target.route
        is_excluded = not route and self._is_excluded(job, device_id, request)
        if is_excluded and not has_waited:
            return _EXCLUDED_DEVICE
        job_key, is_routed, membership = self._caches.get_job_key(job), route is not None, None
        for round_ in job.live_rounds:
            if (members := self._caches.rounds.get_members(job.job_id, round_.round_id)) is None:
                return DeviceState(is_excluded, is_routed)
            if membership is None:
                pseudonym = job.compute_pseudonym(job_key, round_.round_id, device_id)
                if stratum := members.get(pseudonym):
                    membership = Membership(round_, pseudonym, stratum)
        if membership and membership.round.phase is Phase.INVITED:
            return DeviceState(is_excluded, is_routed, _UNREAD_SLOTS, membership)
        paced_job, paced_key = route or (job, job_key)
        slots = self.pacer.get_slots(paced_job, paced_key, device_id, now)
        if not (route or membership):
            slots = self.invitees.replace_lost_slot(job, job_key, device_id, slots)
        delay_seconds = self.candidates.get_delay(job, job_key, device_id, slots, route)
        has_usable_slot = is_sampled = False
        if delay_seconds is not None or is_routed:
            has_usable_slot = self.candidates.has_usable_slot(job, slots)
            is_sampled = self.scoring.is_sampled(job, device_id, request)
            is_sampled = is_sampled and not self.candidates.is_waiting(job, job_key, device_id)
        return DeviceState(
            is_excluded, is_routed, slots, membership, delay_seconds, has_usable_slot, is_sampled
        )

    def _is_excluded(self, job: Job, device_id: str, request: CheckIn) -> bool:
        if self._router.has_routes(job.job_id, request) and is_finished(job, request):
            # `job_finished` is final for a device, which a routed job may yet target.
            return True
        targeting = job.targeting
        is_supported = not job.is_secure or MASKED_ENCODING in request.encodings
        if is_supported and (not targeting or matches_check_in(targeting, device_id, request)):
            return False
        return not is_finished(job, request)

    def create_rejection(self, job: Job, device_id: str, is_excluded: bool = False) -> Rejection:
        job_key = self._caches.get_job_key(job)
        slots = self.pacer.get_slots(job, job_key, device_id)
        if is_excluded:
            return Rejection(self.pacer.reserve_excluded_window(job, slots))
        self.candidates.discard_slot(job, job_key, device_id, slots)
        return self.pacer.create_rejection(job, job_key, device_id, slots)

    def read_rate(self, job_id: str, tag: str) -> SlotRate | None:
        """Return None if the device should keep its period. The snapshot may be stale."""
        job = self._view.snapshot.jobs.get(job_id)
        if job is None or tag != compute_rate_tag(self._caches.get_job_key(job)):
            return None
        return self.pacer.get_rate(job)

    def _find_rejection(self, target: Target, job: Job, device: DeviceState) -> Rejection | None:
        """Return the reply if it is a rejection that any aggregator sends at once, as most are."""
        now = self._view.clock.get_time()
        action = decide_check_in(job, target.request, device, _NEW_REQUEST, now)
        if action is Action.EXCLUDE:
            return self.create_rejection(job, target.device_id, is_excluded=True)
        if device.slots is None or device.membership or action is Action.READ_JOB:
            return None
        if device.delay_seconds is not None:
            return None
        self._record_slot(target, job, device)
        job_key = self._caches.get_job_key(job)
        self.candidates.discard_slot(job, job_key, target.device_id, device.slots)
        return self.pacer.create_rejection(job, job_key, target.device_id, device.slots)

    async def wait_for_reply(
        self, target: Target, device: DeviceState | None = None
    ) -> CheckInReply:
        """Call it within `hold_limit`. `device` must be from the current snapshot."""
        view, job_id, request = self._view, target.job_id, target.request
        transaction_count = view.transaction_count
        job, progress = await view.get_job(job_id), RequestState(view.clock.get_time())
        check_masking_support(job, request)
        while True:
            now = view.clock.get_time()
            device = device or self.get_device_state(target, job, now, progress.has_waited)
            action = decide_check_in(job, request, device, progress, now)
            if action in _PLACED_ACTIONS and not progress.has_waited:
                self.redirector.check_placement(target.entry_id, job_id, target.device_id)
            outcome = await self._perform_action(
                action, target, job, device, progress, transaction_count
            )
            if not isinstance(outcome, RequestState):
                return outcome
            previous, job, device = job, await self._caches.rounds.load_cohorts(job_id), None
            progress = outcome if job is previous else structs.replace(outcome, failed_actions=())

    async def _perform_action(
        self,
        action: Action,
        target: Target,
        job: Job,
        device: DeviceState,
        progress: RequestState,
        transaction_count: int,
    ) -> CheckInReply | RequestState:
        """Return the reply, or the `progress` with which to decide again."""
        device_id, request = target.device_id, target.request
        paced_job = target.route.job if target.route else job
        match action:
            case Action.READ_JOB:
                await self._models.read_job(job.job_id, request.highest_version)
                return RequestState(self._view.clock.get_time(), has_read_job=True)
            case Action.LOAD_COHORTS:
                return progress
            case Action.EXCLUDE | Action.REJECT:
                return self.create_rejection(paced_job, device_id)
            case Action.DEFER:
                self._record_slot(target, job, device)
                return self.create_rejection(paced_job, device_id)
            case Action.REPEAT:
                return Pending()
            case Action.FINISH:
                job_key = self._caches.get_job_key(job)
                seconds = self.pacer.get_finished_delay(job, job_key, device_id)
                raise JobFinishedError(f"job {job.job_id!r} starts no more rounds", seconds)
            case Action.HOLD_CANDIDATE | Action.ASSIGN if not self._earlier_sums.is_loaded(job):
                await self._earlier_sums.load_sums(job)
                return progress
            case Action.HOLD_CANDIDATE:
                self._record_slot(target, job, device)
                job_key = self._caches.get_job_key(job)
                is_summed = self._earlier_sums.has_device(job, device_id)
                names_job = target.entry_id == job.job_id
                can_evaluate = self.candidates.can_evaluate(job, device_id, request, names_job)
                # Another job may need the candidate more by the next decision.
                hold = (
                    None
                    if request.other_job_ids
                    else self._holds.select_long_hold(job.job_id, request)
                )
                is_candidate = await self.candidates.hold_candidate(
                    job,
                    job_key,
                    device_id,
                    request,
                    device,
                    target.route,
                    is_summed,
                    can_evaluate,
                    hold,
                )
                return Pending() if is_candidate else structs.replace(progress, has_waited=True)
            case Action.INVITE:
                assert device.membership
                reply = await self._answer_invitee(
                    job, device.membership, target, progress.has_waited, transaction_count
                )
                return reply or structs.replace(progress, has_waited=True)
            case Action.ASSIGN:
                assert device.membership
                seconds = get_assignment_time(job, device.membership) - self._view.clock.get_time()
                if seconds > _MIN_DELAY_SECONDS:
                    # A request is held at most once.
                    await asyncio.sleep(
                        0 if progress.has_waited else min(seconds, CANDIDATE_HOLD_SECONDS)
                    )
                    return Pending()
                reply = await self._assign_member(target, job, device, transaction_count)
            case Action.SCORE:
                assert device.slots
                # The read precedes `create_assignment`, which counts the device in the sample.
                await self._view.read_since(transaction_count)
                if self._is_rerouted(target):
                    return Pending()
                retry = self.pacer.get_assigned_retry_window(job, device.slots)
                reply = await self.scoring.create_assignment(
                    job, device_id, request, retry, transaction_count
                )
                if reply:
                    job_key = self._caches.get_job_key(job)
                    self.candidates.discard_slot(job, job_key, device_id, device.slots)
                    slots = self.pacer.describe_slots(job, job_key, device_id, device.slots)
                    reply = structs.replace(reply, slots=slots)
        return reply or structs.replace(progress, failed_actions=(*progress.failed_actions, action))

    def _record_slot(self, target: Target, job: Job, device: DeviceState) -> None:
        if job.config.is_steered and device.slots and not device.is_routed:
            job_key = self._caches.get_job_key(job)
            self.candidates.record_slot(job, job_key, target.device_id, device.slots)

    async def _assign_member(
        self, target: Target, job: Job, device: DeviceState, transaction_count: int
    ) -> CheckInReply | None:
        """Return None if the round has closed meanwhile."""
        assert device.slots
        assert device.membership
        entry_id, request = target.entry_id, target.request
        paced_job = target.route.job if target.route else job
        retry = self.pacer.get_assigned_retry_window(paced_job, device.slots)
        entry = self._view.snapshot.jobs.get(entry_id, job)
        is_awaited = entry.next_evaluation and self._router.has_routes(entry.job_id, request)
        job_key = target.route.job_key if target.route else self._caches.get_job_key(job)
        if is_awaited or has_counted_slot(job, device):
            retry, slots = RetryWindow(0.0, 0.0), tuple[SlotSchedule, ...]()
        else:
            slots = self.pacer.describe_slots(paced_job, job_key, target.device_id, device.slots)
            self.candidates.discard_slot(paced_job, job_key, target.device_id, device.slots)
        is_summed = self._earlier_sums.has_device(job, target.device_id)
        assignment = await self._replies.create_assignment(
            job, device.membership, request, retry, transaction_count
        )
        if assignment and slots:
            assignment = structs.replace(assignment, slots=slots)
        if is_summed and assignment:
            assignment = mark_as_summed(assignment)
        if assignment is None or device.membership.round.evaluation_id:
            return assignment
        return Pending() if self._is_rerouted(target) else assignment

    def _is_rerouted(self, target: Target) -> bool:
        """The request may predate a routed job, which its next check-in reaches."""
        job_id, _ = self._router.route_check_in(target.entry_id, target.device_id, target.request)
        return job_id != target.job_id

    async def _answer_invitee(
        self,
        job: Job,
        membership: Membership,
        target: Target,
        has_waited: bool,
        transaction_count: int,
    ) -> CheckInReply | None:
        """Return None after holding the request, during which the round may have opened."""
        (round_, pseudonym, _), request = membership, target.request
        invited = self.invitees.get_round(job.job_id, round_.round_id)
        status = None
        if request.can_prefetch and (request.can_evaluate or round_.evaluation_id is None):
            status = MemberStatus(request.ready, has_prefetched(request))
        if status and status.has_prefetched and not invited.has_member(pseudonym):
            # A report names no round. The device repeats it only if it is of this one.
            job_key = self._caches.get_job_key(job)
            if not self.invitees.find_cancellation(job, job_key, target.device_id):
                invited.record_check_in(pseudonym, None)
                return describe_invitation(FirstInvitation, job, round_, None, RetryWindow(0, 0))
        if not (
            invited.record_check_in(pseudonym, status)
            or has_waited
            or await self._replies.downloads.needs_catch_up(job, round_, request)
        ):
            self._models.differences.record_base(job, round_.round_id, request.prefetched_digest)
            # A member whose prefetch has failed needs its file named again.
            is_idle = status is None or status.has_prefetched
            hold = self._holds.select_long_hold(job.job_id, request) if is_idle else None
            await invited.wait_for_release(
                pseudonym, is_catch_up_useful(job, round_, request), hold
            )
            await self.opening_order.wait_for_assignment(job.job_id, round_.round_id, request)
            return None
        if status is None:
            return Pending()
        await self.opening_order.wait_for_prefetch(job, round_, request)
        reply = await self._replies.create_invitation(job, membership, request, transaction_count)
        if reply.prefetch and not status.has_prefetched:
            size = estimate_prefetch_size(job, round_, request, reply.prefetch)
            invited.record_prefetch(pseudonym, size)
        elif not (reply.prefetch or status.report) and reply.retry.min_seconds:
            invited.delayed_members.add(pseudonym)
        return reply
