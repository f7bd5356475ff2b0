"""A request that the network delays beyond the refusal of a later one."""

import asyncio
import math
import signal
from contextlib import closing
from urllib.parse import urlsplit

import pytest

from rookfl.aggregator.shards.refusals import RefusedUpdates
from rookfl.protocol.device import Missing
from testkit.jobs import Job, create_config, encode_values, send_request
from testkit.waiting import WAIT_TIMEOUT_SECONDS
from tests.integration.aggregator.shard_owners import find_owner

DELTA = {"a": [1, 0], "b": [1]}
BODY = encode_values(DELTA)
REFUSED_REQUESTS = {
    "future_base": (BODY, {"Rookfl-Base-Version": "9"}),
    "invalid_example_count": (BODY, {"Rookfl-Example-Count": "0"}),
    "non_finite_update": (encode_values(DELTA | {"b": [math.nan]}), {}),
}


async def send_refused_upload(device, headers, code):
    body, changes = REFUSED_REQUESTS[code]
    assert (await device.send_upload(body, headers | changes)).json["code"] == code


async def deliver_delayed_upload(device, headers, url):
    """Its sender has given it up, and so repeats nothing. Return the error's `url`."""
    arguments = url, device.token, headers, BODY
    reply = await send_request(device.transport, "PUT", *arguments, is_retried=False)
    assert reply.status == 503
    return reply.json.get("url", url)


async def test_refusal_rules_out_a_delayed_request_with_its_update_id(create_job):
    job = await create_job(1, 1)
    [device] = await job.open_round()
    url, body = urlsplit(device.assignment.update_url), encode_values({"a": [1, 0], "b": [1]})
    headers = device.create_headers()
    fields = headers | {
        "Host": url.netloc,
        "Authorization": f"Bearer {device.token}",
        "Content-Length": len(body),
    }
    lines = [f"PUT {url.path} HTTP/1.1", *(f"{name}: {value}" for name, value in fields.items())]
    reader, writer = await asyncio.open_connection(url.hostname, url.port)
    with closing(writer):
        writer.write("\r\n".join(lines).encode())
        reply = await device.send_upload(body, headers | {"Rookfl-Base-Version": "9"})
        reply.assert_refusal(409, "future_base", "base version 9")
        writer.write(b"\r\n\r\n" + body)
        status_line = await asyncio.wait_for(reader.readline(), WAIT_TIMEOUT_SECONDS)

    assert b" 200 " not in status_line


@pytest.mark.parametrize("code", REFUSED_REQUESTS)
async def test_only_an_upload_sent_after_the_last_refusal_counts(create_job, code):
    job = await create_job(1, 1)
    [device] = await job.open_round()
    headers, url = device.create_headers(), device.assignment.update_url
    for _ in range(2):
        await send_refused_upload(device, headers, code)
        url = await deliver_delayed_upload(device, headers, url)
    assert isinstance(await device.get_status(), Missing)

    await device.upload_values(DELTA, update_id=headers["Rookfl-Update-Id"])
    await job.wait_for_values(1)
    assert await job.get_update_ids(1) == [headers["Rookfl-Update-Id"]]


async def test_nonce_is_sent_only_after_the_whole_body(create_job):
    """Some clients read no earlier reply, and a proxy then cuts their upload."""

    async def iterate_slowly():
        yield BODY[:-1]
        await asyncio.sleep(0.5)
        is_sent.set()
        yield BODY[-1:]

    job, is_sent = await create_job(1, 1), asyncio.Event()
    [device] = await job.open_round()
    headers = device.create_headers()
    await send_refused_upload(device, headers, "future_base")
    arguments = device.assignment.update_url, device.token, headers, iterate_slowly
    reply = await send_request(job.transport, "PUT", *arguments, is_retried=False)
    assert "?" in reply.json["url"] and is_sent.is_set()


async def test_stalled_upload_without_its_nonce_ends_with_the_round(create_job):
    async def iterate_stalled():
        yield BODY[:-1]
        is_sent.set()
        await asyncio.Future()

    job, is_sent = await create_job(1, 1), asyncio.Event()
    [device] = await job.open_round()
    headers = device.create_headers()
    await send_refused_upload(device, headers, "future_base")
    arguments = device.assignment.update_url, device.token, headers, iterate_stalled
    request = asyncio.create_task(send_request(job.transport, "PUT", *arguments, is_retried=False))
    await is_sent.wait()
    await device.upload_values(DELTA)
    assert (await request).status in (409, 503)


async def test_every_one_of_many_refusals_rules_out_a_delayed_upload(create_job):
    job = await create_job(1, 1)
    [device] = await job.open_round()
    uploads = [device.create_headers() for _ in range(20)]
    for headers in uploads:
        await send_refused_upload(device, headers, "future_base")
    for headers in uploads:
        await deliver_delayed_upload(device, headers, device.assignment.update_url)
    await device.upload_values(DELTA)


async def test_refusal_rules_out_a_delayed_upload_at_the_next_owner(create_cluster, transport):
    job = Job(create_cluster(coordinator_count=1, aggregator_count=2), transport)
    await job.create(create_config(1, 1))
    [device] = await job.open_round()
    headers, owner = device.create_headers(), find_owner(job.cluster, device)
    await send_refused_upload(device, headers, "future_base")
    successor_url = job.cluster.device_urls[1 - job.cluster.aggregator_names.index(owner)]
    await asyncio.to_thread(job.cluster.stop_node, owner, signal.SIGKILL)

    url = successor_url + urlsplit(device.assignment.update_url).path
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while "?" not in await deliver_delayed_upload(device, headers, url):  # noqa: ASYNC110
            await asyncio.sleep(0.1)
    # The status request that follows a failover saves the device a second upload.
    reply = await send_request(transport, "GET", url, device.token, headers, is_retried=False)
    for method, body, expected in [("GET", None, "missing"), ("PUT", BODY, "accepted")]:
        arguments = method, reply.json["url"], device.token, headers, body
        assert (await send_request(transport, *arguments, False)).json["status"] == expected


def test_refusals_of_one_ticket_fill_one_bucket():
    refusals = RefusedUpdates(b"")
    for number in range(100):
        refusals.add_refusal("a" * 32, f"{number:032x}")
    assert len(refusals.buckets) == 1
