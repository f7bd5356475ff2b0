"""Answers a check-in that names several jobs from one of them (journal/multi-job-check-in.md)."""

import contextlib
import math
from collections.abc import Sequence
from typing import NamedTuple

from msgspec import structs

from rookfl.aggregator.caches import JobCaches
from rookfl.aggregator.checkin.decision import (
    Action,
    RequestState,
    decide_check_in,
    has_work,
    is_finished,
)
from rookfl.aggregator.checkin.handler import CheckInService, Target
from rookfl.aggregator.checkin.masking_support import check_masking_support
from rookfl.core.devices.job_priority import Selection, choose_job
from rookfl.core.records.rounds import Phase, Round
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.routed_evaluations import has_finished_slots
from rookfl.node.routing import check_route, find_unreadable_route
from rookfl.protocol.device import (
    Assignment,
    CheckIn,
    CheckInReply,
    Invitation,
    Pending,
    Rejection,
    RetryWindow,
)
from rookfl.protocol.errors import RefusalError
from rookfl.storage.state.view import ClusterView

# For a device that has an unused slot in another job. The delay rules out a busy loop.
_UNUSED_SLOT_WINDOW = RetryWindow(0.1, 0.3)
# A blocked job needs a cohort to learn that it can continue. Devices that other jobs can use wait
# for it only in the first part of each such cycle.
_BLOCKED_CYCLE_SECONDS, _BLOCKED_SLICE_SECONDS = 40.0, 10.0
_BLOCKED_WINDOW = RetryWindow(2.0, 4.0)
# The jobs are compared in one snapshot. `wait_for_reply` reads the chosen one if it must.
_COMPARED_REQUEST = RequestState(has_read_job=True)


class _JobState(NamedTuple):
    """What one job would do with the device."""

    target: Target
    job: Job
    # The round that has invited the device and in which it still has work.
    round: Round | None = None
    is_candidate: bool = False
    is_excluded: bool = False


class MultiJobService:
    def __init__(self, view: ClusterView, caches: JobCaches, check_ins: CheckInService) -> None:
        self._view = view
        self._caches = caches
        self._check_ins = check_ins

    async def check_in(self, job_id: str, device_id: str, request: CheckIn) -> CheckInReply:
        self._view.check_connection()
        self._check_ins.deferred_devices.record_jobs((job_id, *request.other_job_ids))
        with self._check_ins.hold_limit:
            states = await self._list_states(job_id, device_id, request)
            if not _has_rounds(states):
                # A refusal is final for the device, and the snapshot may lack a new job.
                await self._view.read()
                states = await self._list_states(job_id, device_id, request)
            if not _has_rounds(states):
                routable = structs.replace(request, routed_round_ids={})
                for entry_id in (job_id, *request.other_job_ids):
                    check_route(self._view.snapshot, entry_id, device_id, routable)
                target = Target(job_id, job_id, device_id, request)
                return await self._check_ins.wait_for_reply(target)
            chosen = self._choose_state(states)
            others = [item for item in states if item is not chosen]
            self._update_candidacies(others, is_member=bool(chosen and chosen.round))
            if not all(item.is_excluded for item in states):
                # The device returns for another job, so it must reserve no time of its own.
                others = [x for x in others if not (x.is_excluded and x.job.config.is_steered)]
            if chosen is None:
                return _merge_schedules([*map(self._create_rejection, others)])
            self._check_ins.redirector.check_placement(job_id, chosen.job.job_id, device_id)
            try:
                reply = await self._check_ins.wait_for_reply(chosen.target)
            except RefusalError:
                # The job has finished or been deleted during the hold.
                if not _has_rounds(others):
                    raise
                reply = Rejection(_UNUSED_SLOT_WINDOW)
        has_changed = self._view.snapshot.jobs.get(chosen.job.job_id) is not chosen.job
        if isinstance(reply, Rejection) and has_changed and any(item.round for item in others):
            # One of two invitations was cancelled during the hold. A rejection would end both.
            return Pending()
        if isinstance(reply, Assignment | Rejection):
            merged = _merge_schedules([reply, *map(self._create_rejection, others)])
            reply = structs.replace(reply, retry=merged.retry, slots=merged.slots)
        if isinstance(reply, Assignment | Invitation):
            reply = structs.replace(reply, entry_job_id=chosen.target.entry_id)
        return reply

    async def _list_states(self, job_id: str, device_id: str, request: CheckIn) -> list[_JobState]:
        """Return those of the jobs that are not stopped, from one snapshot."""
        round_ids = (request.routed_round_ids or {}) | {job_id: request.completed_round_id}
        while True:
            snapshot = self._view.snapshot
            states: list[_JobState] = []
            for entry_id in dict.fromkeys((job_id, *request.other_job_ids)):
                if entry_id not in snapshot.jobs:
                    continue
                entry_request = structs.replace(
                    request,
                    highest_version=request.highest_version if entry_id == job_id else 0,
                    completed_round_id=round_ids.get(entry_id, 0),
                    routed_round_ids=round_ids,
                )
                if find_unreadable_route(snapshot, entry_id, device_id, entry_request):
                    continue
                # A job that is deleted meanwhile also replaces the snapshot.
                with contextlib.suppress(RefusalError):
                    target = await self._check_ins.find_target(entry_id, device_id, entry_request)
                    job = await self._caches.rounds.load_cohorts(target.job_id)
                    check_masking_support(job, request)
                    is_listed = any(item.job is job for item in states)
                    if not is_listed and (state := self._get_state(target, job)):
                        states.append(state)
            if snapshot is self._view.snapshot:
                return states

    def _get_state(self, target: Target, job: Job) -> _JobState | None:
        request, now = target.request, self._view.clock.get_time()
        device = self._check_ins.get_device_state(target, job, now)
        action = decide_check_in(job, request, device, _COMPARED_REQUEST, now)
        if action is Action.EXCLUDE:
            return _JobState(target, job, is_excluded=True)
        if is_finished(job, request):
            # The device must be present at its slots, in case an evaluation starts.
            return _JobState(target, job) if has_finished_slots(job) else None
        if device.membership and action in (Action.INVITE, Action.ASSIGN):
            round_ = device.membership.round
            return _JobState(target, job, round_ if has_work(round_, request) else None)
        return _JobState(target, job, is_candidate=action in (Action.HOLD_CANDIDATE, Action.SCORE))

    def _choose_state(self, states: list[_JobState]) -> _JobState | None:
        now = self._view.clock.get_time()
        unblocked = [item for item in states if not _is_waiting_for_recovery(item)]
        if now % _BLOCKED_CYCLE_SECONDS > _BLOCKED_SLICE_SECONDS and any(
            item.job.has_rounds and not item.is_excluded and item.job.state != "paused"
            for item in unblocked
        ):
            states = unblocked
        if members := {_get_round_order(item.round): item for item in states if item.round}:
            return members[min(members)]
        candidates = {item.job.job_id: item for item in states if item.is_candidate}
        if not candidates:
            return None
        # An evaluation needs the same chance for all devices, and its selection has a timeout.
        evaluating = [
            item
            for item in candidates.values()
            if item.job.next_evaluation and item.target.request.can_evaluate
        ]
        selections = [_describe_selection(item.job) for item in evaluating or candidates.values()]
        return candidates[choose_job(selections, now)]

    def _update_candidacies(self, others: list[_JobState], is_member: bool) -> None:
        """A slot is in a job's supply only if that job could have had the device."""
        candidates, pacer = self._check_ins.candidates, self._check_ins.pacer
        for item in others:
            job, device_id = item.job, item.target.device_id
            job_key = self._caches.get_job_key(job)
            if item.is_candidate:
                candidates.withdraw_candidate(job, job_key, device_id)
            elif job.config.is_steered and not (is_member or item.is_excluded):
                slots = pacer.get_slots(job, job_key, device_id)
                candidates.record_slot(job, job_key, device_id, slots)

    def _create_rejection(self, state: _JobState) -> Rejection:
        if state.round or state.is_candidate:
            is_blocked = _is_waiting_for_recovery(state)
            return Rejection(_BLOCKED_WINDOW if is_blocked else _UNUSED_SLOT_WINDOW)
        return self._check_ins.create_rejection(
            state.job, state.target.device_id, state.is_excluded
        )


def _has_rounds(states: list[_JobState]) -> bool:
    """A finished entry job excludes a device that a routed job may yet target."""
    return any(
        item.is_excluded or not is_finished(item.job, item.target.request) for item in states
    )


def _is_waiting_for_recovery(state: _JobState) -> bool:
    has_open_round = state.round is not None and state.round.phase is not Phase.INVITED
    return state.job.state == "blocked" and not has_open_round


def _merge_schedules(replies: Sequence[Assignment | Rejection]) -> Rejection:
    """A device computes its slots only if it can do so for every job."""
    retry = min((reply.retry for reply in replies), key=lambda window: window.min_seconds)
    if not all(reply.slots for reply in replies):
        return Rejection(retry)
    return Rejection(retry, tuple(item for reply in replies for item in reply.slots))


def _get_round_order(round_: Round) -> tuple[bool, float]:
    """Two selections that end together can both invite a device. An open round goes first."""
    return round_.phase is Phase.INVITED, round_.phase_started_at


def _describe_selection(job: Job) -> Selection:
    started_at = job.selecting_round.phase_started_at if job.selecting_round else math.inf
    seconds = job.config.selection_window_seconds + job.config.selection_timeout_seconds
    return Selection(started_at, job.job_id, seconds, job.config.priority)
