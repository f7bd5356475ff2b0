"""Quantized downloads and uploads, and resumed uploads, on a running cluster."""

import asyncio
import contextlib
import dataclasses
import json

import numpy as np
import pytest

from rookfl.client import AsyncDeviceClient, Outcome, TrainingResult, TransportError
from rookfl.protocol.encodings import decode_quantized, encode_quantized
from rookfl.tensors import compute_digest, decode_tensors, encode_tensors
from rookfl.tensors.quantization import CODE_BITS
from testkit.jobs import WAIT_TIMEOUT_SECONDS, send_request

SCHEMA = {"bias": (3,), "norm.running_mean": (1024,), "weight": (100, 333)}


def create_tensors(seed, schema=SCHEMA):
    generator = np.random.default_rng(seed)
    return {
        name: generator.standard_normal(shape, np.float32) / 100 for name, shape in schema.items()
    }


class RecordingTransport:
    """Lists the uploads. Cuts the first `cut_count` halfway, once the server has stored a part."""

    def __init__(self, device, cut_count=0):
        self.device = device
        self.cut_count = cut_count
        self.uploads = []

    @contextlib.asynccontextmanager
    async def send_request(self, request):
        if request.method == "PUT":
            self.uploads.append(request)
            if len(self.uploads) <= self.cut_count:
                request = dataclasses.replace(request, body=self.iterate_until_cut(request))
        async with self.device.transport.send_request(request) as response:
            yield response

    async def iterate_until_cut(self, request):
        yield request.body[: len(request.body) // 2]
        expected_size = get_offset(request) + len(request.body) // 4
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while (await self.device.get_status()).received_size < expected_size:  # noqa: ASYNC110
                await asyncio.sleep(0.01)
        raise TransportError("the connection was cut")


def get_offset(request):
    return int(request.headers.get("Rookfl-Upload-Offset", 0))


async def run_round(job, device, train, cut_count=0):
    transport = RecordingTransport(device, cut_count)
    client = AsyncDeviceClient(job.cluster.device_urls, job.job_id, device.token, transport)
    assert (await client.run_round(train)).outcome is Outcome.ACCEPTED
    return transport.uploads


@pytest.mark.parametrize("encoding", CODE_BITS)
async def test_quantized_and_float32_devices_share_a_round(create_job, encoding):
    model, delta, plain_delta = map(create_tensors, range(3))
    content = encode_tensors(model)
    encodings = {"upload_encoding": encoding, "download_encoding": encoding}
    job = await create_job(2, 2, content, clip_norm=15, **encodings)
    device, plain_device = await job.open_round()
    copy = decode_quantized(encode_quantized(model, encoding, ["norm.running_mean"]))

    def train(base, settings):
        np.testing.assert_equal(base, copy)
        return TrainingResult({name: base[name] + delta[name] for name in base}, example_count=3)

    upload = (await run_round(job, device, train))[-1]
    await plain_device.client.upload_update(plain_device.assignment, encode_tensors(plain_delta), 1)

    assert upload.headers["Rookfl-Base-Digest"] == compute_digest(content)
    stored_tensors, sent_delta = decode_tensors(upload.body), decode_quantized(upload.body)
    assert [name for name in SCHEMA if stored_tensors[name].dtype != np.float32] == ["weight"]
    assert stored_tensors["weight"].shape == (261, 4 + 16 * CODE_BITS[encoding])
    step = np.abs(delta["weight"]).max() / min(2 ** (CODE_BITS[encoding] - 1) - 1, 2**10)
    for name, values in (await job.wait_for_values(1)).items():
        np.testing.assert_allclose(sent_delta[name], delta[name], atol=step)
        expected = model[name] + (3 * sent_delta[name] + plain_delta[name]) / 4
        np.testing.assert_allclose(values, expected, atol=1e-6)


async def test_every_aggregator_serves_the_copy_and_latest_stays_exact(create_job, transport):
    content = encode_tensors(create_tensors(0))
    job = await create_job(1, 1, content, download_encoding="int8")
    [device] = await job.open_round()
    copy = device.assignment.quantized_model

    for url in job.cluster.device_urls:
        copy_url = f"{url}/v1/jobs/{job.job_id}/models/{copy.digest}"
        reply = await send_request(transport, "GET", copy_url, device.token)
        assert (compute_digest(reply.body), len(reply.body)) == (copy.digest, copy.size)
    assert copy.size < 0.3 * len(content)
    assert await device.client.download_model(await device.client.get_latest_version()) == content


@pytest.mark.parametrize(
    ("check_in", "upload_encoding", "has_copy"),
    [
        ({}, "float32", False),
        ({"encodings": ["int4", "future"]}, "int4", False),
        ({"encodings": ["int8"]}, "float32", True),
    ],
)
async def test_device_gets_only_encodings_that_it_declares(
    create_job, transport, check_in, upload_encoding, has_copy
):
    content = encode_tensors(create_tensors(0))
    job = await create_job(1, 1, content, upload_encoding="int4", download_encoding="int8")
    [device] = await job.open_round()
    url = f"{job.cluster.device_urls[0]}/v1/jobs/{job.job_id}/check-in"

    body, reply = json.dumps(check_in).encode(), {}
    while reply.get("status") != "assigned":
        reply = (await send_request(transport, "POST", url, device.token, body=body)).json

    assert reply["model"]["digest"] == compute_digest(content)
    assert reply["upload_encoding"] == upload_encoding
    assert (reply["quantized_model"] is not None) == has_copy


@pytest.mark.parametrize("encoding", ["float32", "float16"])
async def test_cut_upload_resumes_twice(create_job, encoding):
    schema = {"weight": (3_000_000,)}
    model, delta = create_tensors(0, schema), create_tensors(1, schema)
    job = await create_job(1, 1, encode_tensors(model), upload_encoding=encoding)
    [device] = await job.open_round()

    uploads = await run_round(
        job, device, lambda *_: TrainingResult(delta, 1, is_delta=True), cut_count=2
    )

    first, second, third = uploads[:3]
    assert 0 == get_offset(first) < get_offset(second) < get_offset(third) < len(first.body)
    assert third.body == first.body[get_offset(third) :]
    await job.operator.wait_for_version(job.job_id, 1, WAIT_TIMEOUT_SECONDS)
    published = decode_tensors(await job.operator.get_model(job.job_id, 1))
    expected = model["weight"] + decode_quantized(first.body)["weight"]
    np.testing.assert_allclose(published["weight"], expected, atol=1e-6)
