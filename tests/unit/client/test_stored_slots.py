"""The slots that a device stores between calls."""

import contextlib
import time

import msgspec

from rookfl.client import SlotState
from rookfl.client.other_jobs import decline_round
from rookfl.client.persistent import PersistentDevice
from rookfl.protocol.device import Rejection, RetryWindow, SlotSchedule
from testkit.known_bugs import expect_bug, mark_known_bug
from tests.unit.client.prefetch_server import FakeServer
from tests.unit.client.scripted_device import create_client

PERIOD_SECONDS = 3600


def create_rejection():
    now = time.time()
    schedule = SlotSchedule("00" * 16, PERIOD_SECONDS, now, now + PERIOD_SECONDS)
    return Rejection(retry=RetryWindow(0, 0), slots=(schedule,))


@mark_known_bug("slot-state-fails-as-json")
async def test_slot_state_can_be_stored_as_json():
    client, _ = create_client(create_rejection())
    await client.check_in()
    assert client.slot_state
    content = msgspec.json.encode(client.slot_state)

    decoded_state = None
    with contextlib.suppress(msgspec.ValidationError):
        decoded_state = msgspec.json.decode(content, type=SlotState)
    with expect_bug():
        assert decoded_state == client.slot_state


@mark_known_bug("stored-slot-outlives-job-change")
async def test_persistent_device_checks_in_after_its_named_jobs_change(tmp_path):
    async def get_token(is_refresh):
        return "token"

    server = FakeServer()
    server.replies = [create_rejection(), create_rejection()]
    device = PersistentDevice(["http://a"], "job", get_token, tmp_path, server)
    await device.run_round(decline_round)
    assert len(server.check_ins) == 1

    await device.run_round(decline_round, {"other": decline_round})
    with expect_bug():
        assert len(server.check_ins) == 2
