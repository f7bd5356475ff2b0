"""A cluster whose devices know only the URL of a selector."""

import asyncio
import time

import pytest
from msgspec import UNSET, structs

from rookfl.aggregator.checkin.pacing import compute_rate_tag
from rookfl.client import AsyncDeviceClient, HttpTransport
from rookfl.core.devices.slots import Pacing, derive_slot_key, find_slots
from rookfl.protocol.device import RATE_PATH, Rejection
from testkit.clusters import start_cluster
from testkit.jobs import Job, create_config, decode_values, send_request
from testkit.operations import change_record
from testkit.stored_slots import read_stored_slots

PERIOD_SECONDS = 100_000


@pytest.fixture(scope="module")
def cluster():
    with start_cluster(2, coordinator_count=1, selector_count=1) as cluster:
        yield cluster


@pytest.fixture
async def job(cluster):
    async with HttpTransport() as transport:
        yield Job(cluster, transport)


class RecordingTransport:
    def __init__(self, transport):
        self._transport = transport
        self.urls = []

    def send_request(self, request):
        self.urls.append(request.url)
        return self._transport.send_request(request)


async def test_members_need_no_selector_and_it_serves_the_result(cluster, job):
    assert cluster.device_urls == [cluster.read_url("selector-0")]
    await job.create(create_config(3, 3))
    devices = await job.open_round()
    cluster.stop_node("selector-0")
    await asyncio.gather(*(item.upload_values({"a": [1, 1], "b": [2]}) for item in devices))
    await job.operator.wait_for_version(job.job_id, 1, 60)
    cluster.start()

    model = await devices[0].client.get_latest_version()
    reader = AsyncDeviceClient(cluster.device_urls, job.job_id, devices[0].token, job.transport)
    assert (await reader.get_latest_version()).url.startswith(cluster.device_urls[0])
    assert decode_values(await reader.download_model(model)) == {"a": [2, 3], "b": [12]}
    roles = {node.name: node.role for node in (await job.operator.get_cluster()).nodes}
    assert roles["selector-0"] == "selector"


async def test_device_with_stored_slots_connects_only_at_a_slot_and_to_an_aggregator(
    cluster, job, monkeypatch
):
    config = structs.replace(create_config(1000, 3), check_in_period_seconds=UNSET)
    await job.create(config)
    await job.operator.pause_job(job.job_id)
    await change_record(job, lambda item: structs.replace(item, pacing=Pacing(PERIOD_SECONDS)))
    device, job_key = job.devices[0], (await read_stored_slots(cluster, job.job_id)).job_key
    while not (reply := await device.client.check_in()).slots:  # noqa: ASYNC110
        await asyncio.sleep(0.05)
    [schedule], key = reply.slots, derive_slot_key(job_key, "device-0")
    assert (schedule.key, schedule.period_seconds) == (key.hex(), PERIOD_SECONDS)
    assert schedule.next_slot_time == find_slots(key, PERIOD_SECONDS, schedule.time).next_time
    assert schedule.url in map(cluster.read_url, cluster.aggregator_names)

    for tag, seconds in [(compute_rate_tag(job_key), PERIOD_SECONDS), ("0" * 32, None)]:
        url = schedule.url + RATE_PATH.format(job_id=job.job_id, tag=tag)
        rate = (await send_request(job.transport, "GET", url, None)).json
        assert (rate and rate["period_seconds"]) == seconds

    # A week later, the device is between two slots, at a slot, or has just missed one.
    slots = find_slots(key, PERIOD_SECONDS, schedule.time + 7 * 86_400)
    state = device.client.slot_state
    [entry_url] = cluster.device_urls
    [other_url] = set(map(cluster.read_url, cluster.aggregator_names)) - {schedule.url}
    for offset_seconds, url, origin in [
        (-1000, entry_url, None),
        (1, entry_url, schedule.url),
        (100, entry_url, entry_url),
        # The stored URL must not outlive a change of the entry URLs.
        (0.5, other_url, other_url),
    ]:
        wall_time = slots.next_time + offset_seconds - state.clock_offset
        transport = RecordingTransport(job.transport)
        client = AsyncDeviceClient([url], job.job_id, device.token, transport, slot_state=state)
        with monkeypatch.context() as context:
            context.setattr(time, "time", lambda wall_time=wall_time: wall_time)
            delay_seconds = client.get_wake_time() - time.monotonic()
            assert delay_seconds == pytest.approx(-offset_seconds, abs=1)
            if await client.confirm_slot():
                assert isinstance(await client.check_in(), Rejection)
        assert [item.partition("/v1/")[0] for item in transport.urls] == [origin] * bool(origin)
