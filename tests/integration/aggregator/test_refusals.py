"""Each refusal has its code and cause, and leaves no trace in the published model."""

import asyncio
import gzip
import math

import jwt
import numpy as np
import pytest

from rookfl.client import Request
from rookfl.protocol.device import Missing
from testkit.jobs import (
    INITIAL_MODEL,
    encode_values,
    iterate_chunks,
    list_update_ids,
)

REFUSED_VALUES = {"a": [50, 60], "b": [70]}
BODY = encode_values(REFUSED_VALUES)
SIZE_MESSAGE = f"expected {len(BODY)}"
VALID_UPDATES = [({"a": [2, -4], "b": [8]}, 1), ({"a": [6, 4], "b": [0]}, 3)]
MEAN_DELTA = {"a": [(2 + 6 * 3) / 4, (-4 + 4 * 3) / 4], "b": [8 / 4]}


async def assert_no_trace(job, version=1):
    """Complete the round with VALID_UPDATES, which are all that earlier versions hold too.

    The first device sent the refused update, so its ticket must still be valid.
    """
    assert isinstance(await job.devices[0].get_status(), Missing)
    receipts = await job.report_updates(*VALID_UPDATES)
    assert await job.wait_for_values(version) == {
        name: (np.array(INITIAL_MODEL[name]) + version * np.array(delta)).tolist()
        for name, delta in MEAN_DELTA.items()
    }
    assert await job.get_update_ids(version) == list_update_ids(receipts)


@pytest.fixture
async def job(create_job):
    open_job = await create_job(cohort_size=2, quorum=2)
    await open_job.open_round()
    return open_job


def replace_values(**changes):
    return encode_values(REFUSED_VALUES | changes)


BODY_REFUSALS = {
    "one_byte_short": (BODY[:-1], 400, "truncated_body", SIZE_MESSAGE),
    "last_tensor_absent": (BODY[:-4], 400, "truncated_body", SIZE_MESSAGE),
    "partial_header": (BODY[:20], 400, "truncated_body", "header"),
    "empty": (b"", 400, "truncated_body", "0 bytes"),
    "one_byte_long": (BODY + b"\0", 413, "oversized_body", SIZE_MESSAGE),
    "over_size_limit": (BODY + bytes(100_000), 413, "oversized_body", "bytes"),
    "not_safetensors": (b"this is not a tensor file", 400, "malformed_update", "safetensors"),
    "missing_name": (encode_values({"a": [50, 60]}), 422, "wrong_tensor_names", "'b'"),
    "extra_name": (replace_values(c=[1]), 422, "wrong_tensor_names", "'c'"),
    "wrong_length": (replace_values(b=[70, 80]), 422, "wrong_tensor_shape", "'b'"),
    "wrong_rank": (replace_values(a=[[50, 60]]), 422, "wrong_tensor_shape", "[1, 2]"),
    "float16": (encode_values(REFUSED_VALUES, np.float16), 422, "wrong_tensor_dtype", "F16"),
    "float64": (encode_values(REFUSED_VALUES, np.float64), 422, "wrong_tensor_dtype", "F64"),
    "int32": (encode_values(REFUSED_VALUES, np.int32), 422, "wrong_tensor_dtype", "I32"),
    "nan": (replace_values(b=[math.nan]), 422, "non_finite_update", "NaN"),
    "infinity": (replace_values(b=[math.inf]), 422, "non_finite_update", "infinit"),
    "negative_infinity": (replace_values(a=[0, -math.inf]), 422, "non_finite_update", "infinit"),
}


@pytest.mark.parametrize("case", BODY_REFUSALS)
async def test_invalid_body_is_refused_plain_and_chunked(job, case):
    body, *expected = BODY_REFUSALS[case]
    for content in (body, lambda: iterate_chunks(body, chunk_size=len(body) // 3 + 1)):
        (await job.devices[0].send_upload(content)).assert_refusal(*expected)
    await assert_no_trace(job)


async def test_size_limit_applies_to_decoded_bytes(job):
    body = gzip.compress(BODY + bytes(10_000_000))
    reply = await job.devices[0].send_upload(body, {"Content-Encoding": "gzip"})
    reply.assert_refusal(413, "oversized_body", "bytes")
    await assert_no_trace(job)


@pytest.mark.parametrize("is_chunked", [False, True])
@pytest.mark.parametrize("missing_byte_count", [2, len(BODY) - 10])
async def test_cut_upload_is_not_counted(job, is_chunked, missing_byte_count):
    async def iterate_until_cut():
        yield BODY[:-missing_byte_count]
        # This round trip lets the server read the partial body before the connection closes.
        await device.get_status()
        raise InterruptedError

    device = job.devices[0]
    headers = device.create_headers() | {"Authorization": f"Bearer {device.token}"}
    if not is_chunked:
        headers["Content-Length"] = str(len(BODY))
    request = Request("PUT", device.assignment.update_url, headers, iterate_until_cut())
    with pytest.raises(InterruptedError):
        async with job.transport.send_request(request):
            pass
    await assert_no_trace(job)


async def test_second_upload_replaces_a_silent_one(job):
    has_stalled = asyncio.Event()

    async def iterate_until_stall():
        yield BODY[:-2]
        has_stalled.set()
        await asyncio.Future()

    async def send_silent_upload():
        async with job.transport.send_request(request) as response:
            return response.status

    device = job.devices[0]
    headers = device.create_headers() | {"Authorization": f"Bearer {device.token}"}
    request = Request("PUT", device.assignment.update_url, headers, iterate_until_stall())
    silent_upload = asyncio.create_task(send_silent_upload())
    await has_stalled.wait()
    await assert_no_trace(job)
    silent_upload.cancel()
    assert await asyncio.gather(silent_upload, return_exceptions=True) != [200]


@pytest.mark.parametrize("text", ["0", "-1", "1.5", "true", str(10**18), "1_0", "+1"])
async def test_invalid_example_count_is_refused(job, text):
    reply = await job.devices[0].send_upload(BODY, {"Rookfl-Example-Count": text})
    reply.assert_refusal(422, "invalid_example_count", text)
    await assert_no_trace(job)


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("Rookfl-Ticket", None),
        ("Rookfl-Update-Id", None),
        ("Rookfl-Update-Id", "not-hexadecimal"),
        ("Rookfl-Base-Version", "latest"),
        ("Rookfl-Base-Digest", None),
    ],
)
async def test_missing_or_invalid_header_is_refused(job, name, value):
    reply = await job.devices[0].send_upload(BODY, {name: value})
    reply.assert_refusal(400, "invalid_request", name)
    await assert_no_trace(job)


async def test_stale_future_and_wrong_digest_bases_are_refused(job):
    device = job.devices[0]
    old_digest = device.assignment.model.digest
    await assert_no_trace(job, version=1)
    await job.open_round()

    stale_headers = {"Rookfl-Base-Version": "0", "Rookfl-Base-Digest": old_digest}
    reply = await device.send_upload(BODY, stale_headers)
    reply.assert_refusal(409, "stale_base", "expected 1")
    reply = await device.send_upload(BODY, {"Rookfl-Base-Version": "2"})
    reply.assert_refusal(409, "future_base", "expected 1")
    reply = await device.send_upload(BODY, {"Rookfl-Base-Digest": old_digest})
    reply.assert_refusal(409, "wrong_base", "digest")
    await assert_no_trace(job, version=2)


async def test_upload_after_publication_is_refused_as_stale(create_job):
    job = await create_job(cohort_size=3, quorum=2, goal_count=2)
    first, second, late = await job.open_round()
    late_assignment = late.assignment
    await asyncio.gather(
        first.upload_values(*VALID_UPDATES[0]), second.upload_values(*VALID_UPDATES[1])
    )
    await job.wait_for_values(1)
    await job.open_round()

    reply = await late.send_upload(BODY, assignment=late_assignment)
    reply.assert_refusal(409, "stale_base", "publish")
    await late.abort_update()
    job.devices.remove(late)
    await assert_no_trace(job, version=2)


async def test_ticket_of_an_abandoned_attempt_is_refused_on_the_same_base(create_job):
    job = await create_job(cohort_size=2, quorum=2)
    device, other_device = await job.open_round()
    old_assignment = device.assignment
    await other_device.upload_values(REFUSED_VALUES)
    await device.abort_update()
    await job.open_round()
    assert device.assignment.model.digest == old_assignment.model.digest

    reply = await device.send_upload(BODY, assignment=old_assignment)
    reply.assert_refusal(409, "round_abandoned", "abandoned")
    reply = await device.send_upload(BODY, {"Rookfl-Ticket": old_assignment.ticket})
    reply.assert_refusal(409, "wrong_round", f"round {old_assignment.round_id}")
    reply = await device.send_upload(BODY, url=old_assignment.update_url)
    reply.assert_refusal(409, "wrong_round", f"round {device.assignment.round_id}")
    await assert_no_trace(job)


async def test_forged_ticket_is_refused(job):
    device = job.devices[0]
    claims = jwt.decode(device.assignment.ticket, options={"verify_signature": False})
    heavier_ticket = jwt.encode(
        claims | {"correction_weight": 1000}, jwt.Key.from_secret(job.cluster.device_key)
    )
    signature = device.assignment.ticket.rpartition(".")[2]
    for ticket in (
        "not-a-ticket",
        heavier_ticket,
        f"{heavier_ticket.rpartition('.')[0]}.{signature}",
        jwt.encode(claims, None, "none"),
    ):
        reply = await device.send_upload(BODY, {"Rookfl-Ticket": ticket})
        reply.assert_refusal(403, "invalid_ticket", "ticket")
    await assert_no_trace(job)


async def test_ticket_of_another_device_is_refused(job):
    owner, other_device = job.devices
    reply = await other_device.send_upload(BODY, assignment=owner.assignment)
    reply.assert_refusal(403, "invalid_ticket", "device")
    await assert_no_trace(job)


async def test_ticket_of_another_job_is_refused(job, create_job):
    other_job = await create_job(cohort_size=1, quorum=1)
    [same_device] = await other_job.open_round()
    reply = await job.devices[0].send_upload(BODY, {"Rookfl-Ticket": same_device.assignment.ticket})
    reply.assert_refusal(403, "invalid_ticket", "job")
    await assert_no_trace(job)
