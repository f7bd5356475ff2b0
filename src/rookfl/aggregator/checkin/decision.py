"""What to do with a check-in. It has no I/O and no clock (journal/interfaces.md)."""

import math
from enum import Enum, auto
from typing import NamedTuple

from msgspec import Struct

from rookfl.core.devices.slots import Slots
from rookfl.core.records.rounds import Phase, Round, is_accepting_updates
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.device import CheckIn


class Action(Enum):
    # The caller loads more state and decides again: the job by a linearizable read, or its cohorts.
    READ_JOB = auto()
    LOAD_COHORTS = auto()
    # The job cannot use the device.
    EXCLUDE = auto()
    # No selection takes the device now. Its slot is unused.
    DEFER = auto()
    # The device has had its chance, or has given it up.
    REJECT = auto()
    # The device keeps its chance, and checks in again at once.
    REPEAT = auto()
    FINISH = auto()
    HOLD_CANDIDATE = auto()
    # The candidate scores models for the regression guard instead.
    SCORE = auto()
    # The device is a member of an invited round, or of an open one.
    INVITE = auto()
    ASSIGN = auto()


class Membership(NamedTuple):
    """A device's entry in the cohort of a live round."""

    round: Round
    pseudonym: bytes
    stratum: str


class DeviceState(Struct, frozen=True):
    """What a node knows of a device in one job."""

    is_excluded: bool = False
    # Whether the device trains another job, and may join only an evaluation of this one.
    is_routed: bool = False
    # Those of the job that the device trains. If None, the node has not searched the cohorts, and
    # the fields below are unknown.
    slots: Slots | None = None
    membership: Membership | None = None
    # The time until the device counts in the next selection, or None if it has no slot in it.
    delay_seconds: float | None = None
    # Whether the last slot is still valid for a steered job's next selection.
    has_usable_slot: bool = False
    # Whether the regression guard has sampled the device, on which no selection counts yet.
    is_sampled: bool = False


class RequestState(Struct, frozen=True):
    """What has happened to a request since its arrival."""

    # The cluster time from which it may have been held.
    started_at: float = math.inf
    has_read_job: bool = False
    # A request is held at most once: as a candidate, or as the member of an invited round.
    has_waited: bool = False
    # `ASSIGN` and `SCORE`, if they have produced no assignment from this record of the job.
    failed_actions: tuple[Action, ...] = ()


def decide_check_in(
    job: Job, request: CheckIn, device: DeviceState, progress: RequestState, now: float
) -> Action:
    """`device` must describe the same snapshot as `job`. `now` is on the cluster clock."""
    if not progress.has_waited:
        if device.is_excluded:
            return Action.EXCLUDE
        # A finished job can be continued or restored, and its refusal is final for the device.
        if is_finished(job, request):
            if not progress.has_read_job:
                return Action.READ_JOB
            return Action.REJECT if device.is_routed else Action.FINISH
        if request.highest_version > job.latest.version and not progress.has_read_job:
            return Action.READ_JOB
    if device.slots is None:
        return Action.LOAD_COHORTS
    if device.membership:
        round_ = device.membership.round
        if round_.phase is Phase.INVITED:
            # A device that has given this round up must not join a second cohort.
            return Action.REJECT if round_.round_id == request.completed_round_id else Action.INVITE
        is_assignable = has_work(round_, request) and is_accepting_updates(round_, now)
        if is_assignable and Action.ASSIGN not in progress.failed_actions:
            return Action.ASSIGN
    if progress.has_waited:
        return _decide_after_hold(job, request, device, progress)
    if device.delay_seconds is None or job.next_round_id is None or not _may_join(job, request):
        return Action.DEFER
    # A new candidate has a slot, so eagerness gains nothing.
    if device.is_sampled and Action.SCORE not in progress.failed_actions:
        return Action.SCORE
    return Action.HOLD_CANDIDATE


def _decide_after_hold(
    job: Job, request: CheckIn, device: DeviceState, progress: RequestState
) -> Action:
    if device.is_excluded:
        return Action.EXCLUDE
    if is_finished(job, request) and not device.is_routed:
        # The next check-in gets `FINISH`.
        return Action.REPEAT
    # A candidate that arrived after the leader's last request still has its slot.
    has_new_slot = device.slots is not None and device.slots.last_time > progress.started_at
    has_slot = device.has_usable_slot or (has_new_slot and has_counted_slot(job, device))
    return Action.REPEAT if has_slot and _may_join(job, request) else Action.REJECT


def is_finished(job: Job, request: CheckIn) -> bool:
    """Return whether the job has no further round for this device."""
    return job.is_finished and not (request.can_evaluate and job.pending_evaluations)


def has_work(round_: Round, request: CheckIn) -> bool:
    """Return whether a member of `round_` can do its task, and has not ended it."""
    is_capable = request.can_evaluate or round_.evaluation_id is None
    return is_capable and round_.round_id != request.completed_round_id


def has_counted_slot(job: Job, device: DeviceState) -> bool:
    """Return whether the device's last slot of a fixed period is in the running selection.

    A retry window names the next slot, so only a device that ignores it would use this one.
    """
    if device.is_routed or job.config.is_steered or device.delay_seconds is None:
        return False
    return device.slots is not None and device.slots.period_seconds != 0


def _may_join(job: Job, request: CheckIn) -> bool:
    return job.is_running or request.can_evaluate
