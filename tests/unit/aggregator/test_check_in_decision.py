"""`decide_check_in`: one example of each rule, and its invariants over all combinations."""

import itertools

import pytest
from msgspec import structs

from rookfl.aggregator.checkin.decision import (
    Action,
    DeviceState,
    Membership,
    RequestState,
    decide_check_in,
)
from rookfl.core.config import JobConfig
from rookfl.core.devices.slots import Slots
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.rounds import Phase, Round
from rookfl.core.rounds import transitions
from rookfl.protocol.device import CheckIn

NOW, ROUND_ID = 100.0, 7
RECORD = VersionRecord(**dict.fromkeys(VersionRecord.__struct_fields__, 0))
RUNNING = transitions.create_job("job", "salt", JobConfig(check_in_period_seconds=10), RECORD, 0)
STEERED = structs.replace(RUNNING, config=JobConfig())
PAUSED = structs.replace(RUNNING, requested_state="paused")
FINISHED = structs.replace(RUNNING, requested_state="stopped")

REQUEST, AHEAD = CheckIn(), CheckIn(highest_version=1)
EVALUATOR, COMPLETED = CheckIn(can_evaluate=True), CheckIn(completed_round_id=ROUND_ID)

NEW, READ = RequestState(), RequestState(has_read_job=True)
HELD, HELD_BEFORE_SLOT = RequestState(NOW, has_waited=True), RequestState(90, has_waited=True)
FAILED = RequestState(failed_actions=(Action.ASSIGN, Action.SCORE))

SLOTS = Slots(95, 105, 10)
IDLE, CANDIDATE = DeviceState(slots=SLOTS), DeviceState(slots=SLOTS, delay_seconds=0.0)
SAMPLED = structs.replace(CANDIDATE, is_sampled=True)


def create_membership(phase, deadline=NOW + 1, evaluation_id=None):
    round_ = Round(ROUND_ID, phase, 0, deadline=deadline, evaluation_id=evaluation_id)
    return Membership(round_, b"pseudonym", "en/0")


def create_member(*arguments, **fields):
    return structs.replace(CANDIDATE, membership=create_membership(*arguments, **fields))


INVITEE, MEMBER = create_member(Phase.INVITED), create_member(Phase.OPEN)
EVALUATION_MEMBER = create_member(Phase.OPEN, evaluation_id=1)


@pytest.mark.parametrize(
    ("job", "check_in", "device", "progress", "expected"),
    [
        (RUNNING, AHEAD, DeviceState(is_excluded=True), NEW, Action.EXCLUDE),
        (RUNNING, AHEAD, MEMBER, NEW, Action.READ_JOB),
        (FINISHED, REQUEST, IDLE, NEW, Action.READ_JOB),
        (FINISHED, REQUEST, IDLE, READ, Action.FINISH),
        (FINISHED, REQUEST, DeviceState(is_routed=True), READ, Action.REJECT),
        (FINISHED, REQUEST, IDLE, HELD, Action.REPEAT),
        (RUNNING, REQUEST, DeviceState(), NEW, Action.LOAD_COHORTS),
        (RUNNING, REQUEST, IDLE, NEW, Action.DEFER),
        (PAUSED, EVALUATOR, CANDIDATE, NEW, Action.DEFER),
        (RUNNING, REQUEST, CANDIDATE, NEW, Action.HOLD_CANDIDATE),
        (RUNNING, EVALUATOR, SAMPLED, NEW, Action.SCORE),
        (RUNNING, EVALUATOR, SAMPLED, FAILED, Action.HOLD_CANDIDATE),
        (RUNNING, REQUEST, INVITEE, NEW, Action.INVITE),
        (RUNNING, COMPLETED, INVITEE, NEW, Action.REJECT),
        (RUNNING, REQUEST, MEMBER, NEW, Action.ASSIGN),
        (RUNNING, REQUEST, MEMBER, FAILED, Action.HOLD_CANDIDATE),
        (RUNNING, COMPLETED, MEMBER, NEW, Action.HOLD_CANDIDATE),
        (RUNNING, REQUEST, create_member(Phase.OPEN, NOW), NEW, Action.HOLD_CANDIDATE),
        (RUNNING, REQUEST, create_member(Phase.DRAINING), NEW, Action.HOLD_CANDIDATE),
        (RUNNING, REQUEST, EVALUATION_MEMBER, NEW, Action.HOLD_CANDIDATE),
        (RUNNING, EVALUATOR, EVALUATION_MEMBER, NEW, Action.ASSIGN),
        (RUNNING, REQUEST, structs.replace(MEMBER, is_excluded=True), HELD, Action.ASSIGN),
        (RUNNING, REQUEST, structs.replace(IDLE, is_excluded=True), HELD, Action.EXCLUDE),
        (RUNNING, REQUEST, CANDIDATE, HELD, Action.REJECT),
        (RUNNING, REQUEST, CANDIDATE, HELD_BEFORE_SLOT, Action.REPEAT),
        (RUNNING, REQUEST, IDLE, HELD_BEFORE_SLOT, Action.REJECT),
        (PAUSED, REQUEST, CANDIDATE, HELD_BEFORE_SLOT, Action.REJECT),
        (STEERED, REQUEST, CANDIDATE, HELD_BEFORE_SLOT, Action.REJECT),
        (STEERED, REQUEST, structs.replace(IDLE, has_usable_slot=True), HELD, Action.REPEAT),
    ],
)
def test_action(job, check_in, device, progress, expected):
    assert decide_check_in(job, check_in, device, progress, NOW) is expected


def test_invariants_hold_for_every_combination():
    flags = False, True
    memberships = None, *(item.membership for item in (INVITEE, MEMBER, EVALUATION_MEMBER))
    fields = flags, flags, (None, SLOTS), memberships, (None, 0.0), flags, flags
    actions = set()
    for job, check_in, device, progress in itertools.product(
        (RUNNING, STEERED, PAUSED, FINISHED),
        (REQUEST, AHEAD, EVALUATOR, COMPLETED),
        itertools.starmap(DeviceState, itertools.product(*fields)),
        (NEW, READ, HELD, HELD_BEFORE_SLOT, FAILED),
    ):
        action = decide_check_in(job, check_in, device, progress, NOW)
        actions.add(action)
        # The handler's loop ends: no action that continues it is chosen twice.
        assert action not in progress.failed_actions
        assert not (action is Action.READ_JOB and progress.has_read_job)
        assert not (action is Action.LOAD_COHORTS and device.slots)
        if action in (Action.HOLD_CANDIDATE, Action.SCORE):
            assert not (progress.has_waited or device.is_excluded)
            assert device.delay_seconds is not None
            # A device is in at most one invited cohort.
            assert device.membership is not INVITEE.membership
        if action in (Action.INVITE, Action.ASSIGN):
            assert device.membership.round.round_id != check_in.completed_round_id
            assert check_in is not AHEAD or progress.has_read_job or progress.has_waited
        if action is Action.FINISH:
            # It is final, so neither a stale snapshot nor another job's device may get it.
            assert job is FINISHED
            assert progress.has_read_job
            assert not (device.is_routed or device.is_excluded)
    assert actions == set(Action)
