"""The habits of OkHttp and NSURLSession, and the limits on one device, over raw connections.

Duplicates, cut and late uploads are in test_refusals.py; chunked and gzip bodies in test_http.py.
"""

import asyncio
import contextlib
import json
import socket
from urllib.parse import urlsplit

import numpy as np
import psutil
import pytest

from rookfl.http_server.connections import MAX_COUNT_PER_DEVICE
from rookfl.tensors import compute_digest
from testkit.http_server import read_response
from testkit.jobs import WAIT_TIMEOUT_SECONDS, Device, encode_values, send_request

# Larger than the socket buffers, so a transfer lasts until the other side reads it.
LARGE_MODEL = encode_values({"a": np.ones(2**21)})


@pytest.fixture
async def send_head():
    """A function that sends a request's head on a new connection, and returns the connection."""
    writers = []

    async def send_on_new_connection(device, method, url, headers, source_host="127.0.0.1"):
        address = urlsplit(url)
        reader, writer = await asyncio.open_connection(
            address.hostname, address.port, local_addr=(source_host, 0)
        )
        writers.append(writer)
        writer.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 2**17)
        headers = {"host": address.netloc, "authorization": f"Bearer {device.token}"} | headers
        lines = [f"{name.lower()}: {value}" for name, value in headers.items()]
        writer.write("\r\n".join([f"{method} {address.path} HTTP/1.1", *lines, "", ""]).encode())
        return reader, writer

    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        yield send_on_new_connection
    for writer in writers:
        writer.transport.abort()


@pytest.fixture
async def job(create_job):
    open_job = await create_job(cohort_size=1, quorum=1, model=LARGE_MODEL, clip_norm=1e6)
    await open_job.open_round()
    return open_job


async def test_refusal_reaches_a_client_that_reads_only_after_its_whole_body(job, send_head):
    [device] = job.devices
    headers = device.create_headers() | {
        "Rookfl-Base-Version": "7",
        "Content-Length": len(LARGE_MODEL),
    }
    reader, writer = await send_head(device, "PUT", device.assignment.update_url, headers)
    writer.transport.pause_reading()
    writer.transport.set_write_buffer_limits(0)
    writer.write(LARGE_MODEL)
    await writer.drain()
    writer.transport.resume_reading()
    status, _, body = await read_response(reader)
    assert (status, json.loads(body)["code"]) == (409, "future_base")


async def test_upload_resumes_from_a_new_address_while_the_old_connection_is_silent(job, send_head):
    [device] = job.devices
    url = device.assignment.update_url
    # NSURLSession adds the last three by itself, and a phone's clock may be years off.
    headers = device.create_headers() | {
        "Date": "Thu, 01 Jan 1970 00:00:00 GMT",
        "Content-Type": "application/x-www-form-urlencoded",
        "Upload-Draft-Interop-Version": 6,
        "Upload-Complete": "?1",
    }
    _, writer = await send_head(device, "PUT", url, headers | {"Content-Length": len(LARGE_MODEL)})
    writer.write(LARGE_MODEL[: 2**22])
    while not (offset := (await device.get_status()).received_size):  # noqa: ASYNC110
        await asyncio.sleep(0.02)
    headers |= {"Rookfl-Upload-Offset": offset, "Content-Length": len(LARGE_MODEL) - offset}
    reader, writer = await send_head(device, "PUT", url, headers, source_host="127.0.0.2")
    writer.write(LARGE_MODEL[offset:])
    assert json.loads((await read_response(reader))[2])["status"] == "accepted"
    assert set((await job.wait_for_values(1))["a"]) == {2}


async def test_download_is_revalidated_and_resumed_with_its_validator(job):
    [device] = job.devices
    model = device.assignment.model

    async def get_model(headers):
        return await send_request(job.transport, "GET", model.url, device.token, headers)

    whole = await get_model({"Accept-Encoding": "gzip, deflate, br"})
    assert compute_digest(whole.body) == model.digest
    # A proxy that compressed the model would break the offsets of a resumed download.
    assert "Content-Encoding" not in whole.headers
    assert "no-transform" in whole.headers["Cache-Control"]
    tag = whole.headers["ETag"]
    for headers, status, body in [
        ({"Range": "bytes=100-", "If-Range": tag}, 206, whole.body[100:]),
        ({"Range": "bytes=100-", "If-Range": '"other"'}, 200, whole.body),
        ({"If-None-Match": f'"other", W/{tag}'}, 304, b""),
        ({"If-None-Match": '"other"'}, 200, whole.body),
    ]:
        reply = await get_model(headers)
        assert (reply.status, reply.body == body, reply.headers["ETag"]) == (status, True, tag)


async def test_no_reply_redirects_and_only_models_are_cacheable(job):
    [device] = job.devices
    statuses = set()
    for entry_url in job.cluster.device_urls:
        job_url = f"{entry_url}/v1/jobs/{job.job_id}"
        for method, url in [
            ("POST", f"{job_url}/check-in"),
            ("POST", f"{job_url}/check-in/"),
            ("GET", f"{job_url}/latest"),
            ("GET", f"{job_url}/models/{'0' * 64}"),
            ("GET", entry_url + urlsplit(device.assignment.update_url).path),
        ]:
            arguments = job.transport, method, url, device.token, device.create_headers()
            reply = await send_request(*arguments, is_retried=False)
            assert reply.headers["Cache-Control"] == "no-store"
            # OkHttp would repeat a request at once after `Retry-After: 0`.
            assert reply.headers.get("Retry-After") != "0"
            statuses.add(reply.status)
    assert statuses == {200, 404, 503}


async def assert_limit_is_reached(job, entry_url):
    """The next request of device 0 is refused, and another device is served."""
    greedy, other = job.devices[:2]
    arguments = job.transport, "GET", f"{entry_url}/v1/jobs/{job.job_id}/latest"
    reply = await send_request(*arguments, greedy.token, is_retried=False)
    while reply.status == 200:
        await asyncio.sleep(0.02)
        reply = await send_request(*arguments, greedy.token, is_retried=False)
    assert f"{MAX_COUNT_PER_DEVICE} requests in progress" in reply.json["message"]
    assert (await send_request(*arguments, other.token)).status == 200


async def test_concurrent_downloads_of_one_device_are_limited(create_job, send_head):
    job = await create_job(cohort_size=2, quorum=1, model=LARGE_MODEL)
    device, _ = await job.open_round()
    url = device.assignment.model.url
    for _ in range(MAX_COUNT_PER_DEVICE):
        reader, _ = await send_head(device, "GET", url, {})
        assert (await read_response(reader, has_body=False))[0] == 200
    await assert_limit_is_reached(job, url.partition("/v1/")[0])


@pytest.mark.parametrize("range_size", [None, 6 * 2**20])
async def test_slow_downloads_share_files_that_the_cache_has_evicted(
    cluster, create_job, send_head, range_size
):
    headers = {"Range": f"bytes=0-{range_size - 1}"} if range_size else {}
    offset, expected_status = (0.25, 206) if range_size else (0.5, 200)
    # Jobs without rounds share a cache of 8 models, so in this order every download misses it.
    models = [encode_values({"a": np.full(2**21, offset + index)}) for index in range(9)]
    jobs = [await create_job(1, 1, model=model) for model in models]
    name = cluster.aggregator_names[0]
    process, sizes = psutil.Process(cluster.get_process_ids()[name]), []
    for job in jobs:
        await job.operator.pause_job(job.job_id)
        await job.operator.release_version(job.job_id, 0, skip_gate=True)
    for index in range(11):
        for job, model in zip(jobs, models, strict=True):
            url = f"{cluster.read_url(name)}/v1/jobs/{job.job_id}/models/{compute_digest(model)}"
            reader, _ = await send_head(Device(job, f"{job.job_id}-{index}"), "GET", url, headers)
            assert (await read_response(reader, has_body=False))[0] == expected_status
        sizes.append(process.memory_info().rss)
    # A copy for each download would take 10 times the models' size.
    assert sizes[-1] - sizes[0] < 2 * sum(map(len, models))
    assert await reader.readexactly(range_size or len(model)) == model[:range_size]


async def test_held_check_ins_of_one_device_are_limited_and_win_one_invitation(
    create_job, send_head
):
    job = await create_job(cohort_size=2, quorum=2)
    greedy, other = job.devices

    async def hold_check_in(entry_url, locale):
        body = json.dumps({"locale": locale}).encode()
        url = f"{entry_url}/v1/jobs/{job.job_id}/check-in"
        while True:
            reader, writer = await send_head(greedy, "POST", url, {"Content-Length": len(body)})
            writer.write(body)
            with contextlib.closing(writer):
                reply = json.loads((await read_response(reader))[2])
            if reply.get("status") == "assigned":
                return reply["ticket"]

    urls = [job.cluster.device_urls[0]] * MAX_COUNT_PER_DEVICE + job.cluster.device_urls[1:]
    tickets = asyncio.gather(*(hold_check_in(url, f"l{index}") for index, url in enumerate(urls)))
    await assert_limit_is_reached(job, urls[0])
    assert (await job.operator.get_job(job.job_id)).active_round is None
    await other.join_round()
    assert len(set(await tickets)) == 1
    await greedy.join_round()
    await job.report_updates(*[({"a": [1, 1], "b": [1]}, 1)] * 2)
    await job.wait_for_values(1)
    assert len((await job.operator.get_manifest(job.job_id, 1)).plan.strata) == 2
