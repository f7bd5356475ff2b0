"""The slots that a device stores between calls."""

import time
from dataclasses import replace

import msgspec
import pytest

from rookfl.client import SlotState
from rookfl.client.other_jobs import decline_round
from rookfl.client.persistent import PersistentDevice
from rookfl.protocol.device import Rejection, RetryWindow, SlotSchedule
from tests.unit.client.prefetch_server import FakeServer
from tests.unit.client.scripted_device import create_client

PERIOD_SECONDS = 3600


def create_rejection(has_slots=True):
    now = time.time()
    schedule = SlotSchedule("00" * 16, PERIOD_SECONDS, now, now + PERIOD_SECONDS)
    retry = RetryWindow(PERIOD_SECONDS, PERIOD_SECONDS)
    return Rejection(retry=retry, slots=(schedule,) if has_slots else ())


async def get_token(is_refresh):
    return "token"


async def test_slot_state_can_be_stored_as_json():
    client, _ = create_client(create_rejection())
    await client.check_in()
    assert client.slot_state
    content = msgspec.json.encode(client.slot_state)
    assert msgspec.json.decode(content, type=SlotState) == client.slot_state


@pytest.mark.parametrize("has_slots", [True, False])
@pytest.mark.parametrize(
    ("urls", "other_jobs", "expected_count"),
    [
        (["http://a"], {}, 1),
        (["http://a", "http://b"], {}, 1),
        (["http://a"], {"other": decline_round}, 2),
        (["http://b"], {}, 2),
    ],
)
async def test_persistent_device_checks_in_after_its_jobs_or_entry_urls_change(
    tmp_path, has_slots, urls, other_jobs, expected_count
):
    server = FakeServer()
    server.replies = [create_rejection(has_slots), create_rejection(has_slots)]
    device = PersistentDevice(["http://a"], "job", get_token, tmp_path, server)
    await device.run_round(decline_round)
    assert len(server.check_ins) == 1

    for _ in range(2):
        await replace(device, urls=urls).run_round(decline_round, other_jobs)
        assert len(server.check_ins) == expected_count


@pytest.mark.parametrize("has_slots", [True, False])
async def test_running_client_wakes_after_its_named_jobs_change(has_slots):
    client, _ = create_client(create_rejection(has_slots))
    await client.check_in()
    assert client.get_wake_time() > time.monotonic() + PERIOD_SECONDS / 2
    client.other_jobs.set_functions({"other": decline_round})
    assert client.get_wake_time() <= time.monotonic()
