"""Credentials, TLS, and the HTTP features that phones' HTTP libraries use."""

import asyncio
import gzip
import json
import struct
from urllib.parse import urlsplit

import pytest

from rookfl.client import HttpTransport, TransportError, issue_device_token
from rookfl.tensors import compute_digest
from testkit.jobs import (
    Job,
    create_config,
    encode_values,
    iterate_chunks,
    send_request,
)

BODY = encode_values({"a": [3, 5], "b": [-7]})
EXPECTED_VALUES = {"a": [1 + 3, 2 + 5], "b": [10 - 7]}


@pytest.fixture
async def job(create_job):
    open_job = await create_job(cohort_size=1, quorum=1)
    await open_job.open_round()
    return open_job


@pytest.mark.parametrize("is_chunked", [False, True])
@pytest.mark.parametrize("is_compressed", [False, True])
async def test_upload_encodings_give_the_same_model(job, is_chunked, is_compressed):
    body = gzip.compress(BODY) if is_compressed else BODY
    reply = await job.devices[0].send_upload(
        (lambda: iterate_chunks(body)) if is_chunked else body,
        {"Content-Encoding": "gzip"} if is_compressed else {},
    )
    assert reply.json["status"] == "accepted"
    assert await job.wait_for_values(1) == EXPECTED_VALUES


async def test_raw_socket_upload_with_expect_100_continue_and_reordered_tensors(job):
    [device] = job.devices
    header = json.dumps(
        {
            "b": {"dtype": "F32", "shape": [1], "data_offsets": [0, 4]},
            "a": {"dtype": "F32", "shape": [2], "data_offsets": [4, 12]},
        }
    ).encode()
    body = struct.pack("<Q", len(header)) + header + struct.pack("<3f", -7, 3, 5)
    url = urlsplit(device.assignment.update_url)
    headers = device.create_headers() | {
        "Host": url.netloc,
        "Authorization": f"Bearer {device.token}",
        "Content-Length": len(body),
        "Expect": "100-continue",
    }
    lines = [f"PUT {url.path} HTTP/1.1", *(f"{name}: {value}" for name, value in headers.items())]
    reader, writer = await asyncio.open_connection(url.hostname, url.port)
    writer.write("\r\n".join([*lines, "", ""]).encode())
    assert await reader.readuntil(b"\r\n\r\n") == b"HTTP/1.1 100 Continue\r\n\r\n"
    writer.write(body)
    assert await reader.readline() == b"HTTP/1.1 200 OK\r\n"
    writer.close()
    assert await job.wait_for_values(1) == EXPECTED_VALUES


async def test_every_aggregator_serves_the_model_with_ranges(job):
    [device] = job.devices
    model = device.assignment.model

    for entry_url in job.cluster.device_urls:
        arguments = (job.transport, "GET", entry_url + urlsplit(model.url).path, device.token)
        whole = await send_request(*arguments)
        assert (compute_digest(whole.body), len(whole.body)) == (model.digest, model.size)
        assert "immutable" in whole.headers["Cache-Control"]
        assert whole.headers["ETag"]
        for text, start, stop in [
            ("5-", 5, model.size),
            ("2-9", 2, 10),
            ("-4", model.size - 4, model.size),
            ("3-99999", 3, model.size),
        ]:
            part = await send_request(*arguments, {"Range": f"bytes={text}"})
            assert (part.status, part.body) == (206, whole.body[start:stop])
            assert part.headers["Content-Range"] == f"bytes {start}-{stop - 1}/{model.size}"
        reply = await send_request(*arguments, {"Range": f"bytes={model.size}-"})
        reply.assert_refusal(416, "invalid_range", str(model.size))
        assert (await send_request(*arguments, {"If-None-Match": "*"})).status == 304
        head = await send_request(job.transport, "HEAD", *arguments[2:], {"Range": "bytes=5-"})
        assert (head.status, head.headers["Content-Length"]) == (200, str(model.size))


async def test_latest_version_is_uncached_and_never_below_highest_version(job):
    [device] = job.devices
    url = f"{job.cluster.device_urls[0]}/v1/jobs/{job.job_id}/latest"
    reply = await send_request(job.transport, "GET", url, device.token)
    assert (reply.json["version"], reply.headers["Cache-Control"]) == (0, "no-store")
    reply = await send_request(
        job.transport, "GET", f"{url}?highest_version=1", device.token, is_retried=False
    )
    assert (reply.status, reply.json["code"]) == (503, "version_behind")


async def test_devices_download_only_published_models(job):
    [device] = job.devices
    record = await job.operator.get_version(job.job_id, 0)
    for digest in (record.manifest_digest, "0" * 64):
        url = device.assignment.model.url.replace(record.model_digest, digest)
        reply = await send_request(job.transport, "GET", url, device.token)
        reply.assert_refusal(404, "not_found", "")


@pytest.mark.parametrize(
    ("body", "message_part"),
    [(b'{"link_class": 4}', "link_class"), (b'{"locale": "a b"}', "locale"), (b"{", "")],
)
async def test_invalid_check_in_is_refused(job, body, message_part):
    url = f"{job.cluster.device_urls[0]}/v1/jobs/{job.job_id}/check-in"
    reply = await send_request(job.transport, "POST", url, job.devices[0].token, body=body)
    reply.assert_refusal(400, "invalid_request", message_part)


async def test_unknown_job_is_refused(cluster, transport):
    token = issue_device_token(cluster.device_key, "device")
    url = f"{cluster.device_urls[0]}/v1/jobs/absent/check-in"
    reply = await send_request(transport, "POST", url, token, body=b"{}")
    reply.assert_refusal(404, "unknown_job", "absent")


async def test_device_api_accepts_only_device_tokens(job):
    cluster, assignment = job.cluster, job.devices[0].assignment
    job_url = f"{cluster.device_urls[0]}/v1/jobs/{job.job_id}"
    for token in (
        None,
        cluster.operator_token,
        issue_device_token("another key" * 4, "device-0"),
        issue_device_token(cluster.device_key, "device-0", lifetime_seconds=-3600),
    ):
        for method, url, body in [
            ("POST", f"{job_url}/check-in", b"{}"),
            ("GET", f"{job_url}/latest", None),
            ("GET", assignment.model.url, None),
            ("PUT", assignment.update_url, BODY),
            ("GET", assignment.update_url, None),
            ("DELETE", assignment.update_url, None),
        ]:
            headers = job.devices[0].create_headers()
            reply = await send_request(job.transport, method, url, token, headers, body)
            reply.assert_refusal(401, "unauthenticated", "")
            assert reply.headers["WWW-Authenticate"] == "Bearer"
    await job.report_updates(({"a": [1, 2], "b": [3]}, 1))
    assert await job.wait_for_values(1) == {"a": [2, 4], "b": [13]}


async def test_operator_api_accepts_only_the_operator_token(job):
    record = await job.operator.get_version(job.job_id, 0)
    for token in (None, job.devices[0].token, job.cluster.device_key):
        for method, path in [
            ("GET", "cluster"),
            ("GET", "jobs"),
            ("PUT", "jobs/new"),
            ("GET", f"jobs/{job.job_id}"),
            ("GET", f"jobs/{job.job_id}/versions/0"),
            ("GET", f"jobs/{job.job_id}/versions/0/blobs/{record.manifest_digest}"),
        ]:
            url = f"{job.cluster.operator_urls[0]}/v1/{path}"
            reply = await send_request(job.transport, method, url, token)
            reply.assert_refusal(401, "unauthenticated", "")
            assert reply.headers["WWW-Authenticate"] == "Bearer"


async def test_round_over_tls(create_cluster, transport):
    cluster = create_cluster(use_tls=True)
    async with HttpTransport(cluster.ca_file) as tls_transport:
        job = Job(cluster, tls_transport)
        await job.create(create_config(cohort_size=1, quorum=1))
        [device] = await job.open_round()
        assignment = device.assignment
        assert assignment.update_url.startswith("https://")
        assert assignment.model.url.startswith("https://")
        await device.client.download_model(assignment.model)
        await device.client.upload_update(assignment, BODY, example_count=1)
        assert await job.wait_for_values(1) == EXPECTED_VALUES

    for url in (assignment.model.url, f"{cluster.operator_urls[0]}/v1/jobs"):
        with pytest.raises(TransportError, match="CERTIFICATE_VERIFY_FAILED"):
            await send_request(transport, "GET", url, device.token)
        with pytest.raises(TransportError):
            await send_request(transport, "GET", url.replace("https", "http"), device.token)
