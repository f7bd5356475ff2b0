"""Repeated and concurrent requests for one ticket."""

import asyncio
import contextlib
import itertools
import math
from urllib.parse import urljoin

import pytest

from rookfl.client import Request
from rookfl.client.http.transport import TransportError
from rookfl.protocol.device import Missing, Receipt
from testkit.jobs import encode_values, send_request
from testkit.waiting import WAIT_TIMEOUT_SECONDS

UPDATE_ID = "a" * 32
VALUES = {"a": [2, 4], "b": [8]}
BODY = encode_values(VALUES)
# The changed headers, the body and the round ID of the URL.
DEFECTS = {
    "future_base": ({"Rookfl-Base-Version": "1"}, BODY, 1),
    "wrong_base": ({"Rookfl-Base-Digest": "0" * 64}, BODY, 1),
    "invalid_example_count": ({"Rookfl-Example-Count": "0"}, BODY, 1),
    "non_finite_update": ({}, encode_values(VALUES | {"b": [math.nan]}), 1),
    "wrong_round": ({}, BODY, 2),
}


async def send_defective_upload(device, code, entry_url):
    headers, body, round_id = DEFECTS[code]
    url = urljoin(entry_url, f"/v1/jobs/{device.assignment.job_id}/rounds/{round_id}/update")
    return await device.send_upload(body, headers | {"Rookfl-Update-Id": UPDATE_ID}, url=url)


async def start_paused_upload(device, update_id, sent_size, url=None):
    """Return once the server holds `sent_size` bytes. The result sends the rest of the body."""
    may_continue = asyncio.Event()

    async def iterate_body():
        yield BODY[:sent_size]
        await may_continue.wait()
        yield BODY[sent_size:]

    async def send_request():
        headers = device.create_headers()
        headers |= {"Authorization": f"Bearer {device.token}", "Rookfl-Update-Id": update_id}
        request = Request("PUT", url or device.assignment.update_url, headers, iterate_body())
        with contextlib.suppress(TransportError):
            async with device.transport.send_request(request) as response:
                return response.status

    async def complete_upload():
        may_continue.set()
        return await task

    task = asyncio.create_task(send_request())
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while True:
            status = await device.get_status()
            if (status.update_id, status.received_size) == (update_id, sent_size):
                return complete_upload


async def test_defective_retry_of_a_counted_update_gets_its_receipt(create_job):
    job = await create_job(cohort_size=2, quorum=1)
    device, other_device = await job.open_round()
    expected = (await device.send_upload(BODY, {"Rookfl-Update-Id": UPDATE_ID})).json
    assert expected["status"] == "accepted"
    for is_published in (False, True):
        if is_published:
            await other_device.abort_update()
            assert await job.wait_for_values(1) == {"a": [3, 6], "b": [18]}
        for code, url in itertools.product(DEFECTS, job.cluster.device_urls):
            assert (await send_defective_upload(device, code, url)).json == expected
    [entry] = (await job.operator.get_manifest(job.job_id, 1)).updates
    assert entry.weight == expected["weight"]


async def test_conclusive_refusal_ends_an_earlier_request_that_is_in_transfer(create_job):
    job = await create_job(cohort_size=1, quorum=1)
    [device] = await job.open_round()
    upload_url = device.assignment.update_url
    for code, url in zip(DEFECTS, itertools.cycle(job.cluster.device_urls)):
        complete_upload = await start_paused_upload(device, UPDATE_ID, 20, upload_url)
        assert (await send_defective_upload(device, code, url)).json["code"] == code
        assert await complete_upload() != 200
        assert isinstance(await device.get_status(), Missing)
        headers = device.create_headers() | {"Rookfl-Update-Id": UPDATE_ID}
        reply = await send_request(
            device.transport, "PUT", upload_url, device.token, headers, BODY, is_retried=False
        )
        assert reply.json["code"] == "wrong_node"
        upload_url = reply.json["url"]


@pytest.mark.parametrize("later_update_id", [UPDATE_ID, "b" * 32])
async def test_slow_upload_completes_however_many_requests_follow_it(create_job, later_update_id):
    job = await create_job(cohort_size=1, quorum=1)
    [device] = await job.open_round()
    complete_first = await start_paused_upload(device, UPDATE_ID, 20)
    later = [await start_paused_upload(device, later_update_id, size) for size in range(21, 25)]
    assert await complete_first() == 200
    await asyncio.gather(*(complete_upload() for complete_upload in later))
    status = await device.get_status()
    assert isinstance(status, Receipt)
    assert status.update_id == UPDATE_ID
    assert await job.wait_for_values(1) == {"a": [3, 6], "b": [18]}
