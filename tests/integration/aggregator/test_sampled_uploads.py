"""Sampled uploads on a real cluster, checked by the reference model."""

import asyncio
import secrets

import numpy as np
from msgspec import structs

from rookfl.client.training import encode_delta
from rookfl.protocol.device import Missing
from rookfl.tensors import decode_tensors, encode_tensors
from testkit.jobs import Job, create_config
from testkit.reference.aggregation import ReferenceModel
from testkit.reference.samples import describe_upload
from testkit.waiting import WAIT_TIMEOUT_SECONDS
from tests.integration.aggregator.invitations import invite_cohort, open_round
from tests.unit.core.aggregation.sampled_updates import create_delta

MODEL = encode_tensors({name: 1000 * tensor for name, tensor in create_delta(100).items()})


async def open_sampling_round(cluster, transport, min_row_fraction):
    job = Job(cluster, transport)
    settings = {"upload_encoding": "int4", "close_tail_fraction": 0.2, "clip_norm": 2.0}
    config = create_config(4, 4, min_row_fraction=min_row_fraction, **settings)
    await job.create(config, MODEL)
    await open_round(job, await invite_cohort(job, "phone"))
    return job, config


async def upload_in_two_parts(phone, body, update_id):
    """Interrupt a request, and let the SDK send the rest."""
    is_stored = asyncio.Event()

    async def iterate_first_half():
        yield body[: len(body) // 2]
        await is_stored.wait()

    request = asyncio.create_task(
        phone.send_upload(iterate_first_half, {"Rookfl-Update-Id": update_id})
    )
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        status = None
        while not (isinstance(status, Missing) and status.received_size):
            status = await phone.get_status()
    request.cancel()
    await phone.client.upload_update(phone.assignment, body, 1, update_id, is_repeat=True)


async def test_round_adds_samples_of_every_size_and_a_resumed_one(cluster, transport):
    job, config = await open_sampling_round(cluster, transport, 1 / 16)
    sent_updates = {}
    for seed, (phone, fraction) in enumerate(zip(job.devices, [1 / 16, 0.2, 0.5, 1], strict=True)):
        assert phone.assignment.row_fractions[0] == 1 / 16
        assignment = structs.replace(phone.assignment, row_fractions=(fraction, fraction))
        body, update_id = encode_delta(create_delta(seed), assignment), secrets.token_hex(16)
        assert abs(len(body) - fraction * assignment.upload_size) < 1000
        sent_updates[update_id] = describe_upload(1, body)
        if seed == 1:
            await upload_in_two_parts(phone, body, update_id)
        else:
            await phone.client.upload_update(assignment, body, 1, update_id)
    await job.wait_for_values(1)
    manifest = await job.operator.get_manifest(job.job_id, 1)
    assert np.count_nonzero([entry.sample_norm for entry in manifest.updates]) == 3
    assert any(entry.scale < manifest.plan.unit_scale for entry in manifest.updates)
    model = await job.operator.get_model(job.job_id, 1)
    comparison = ReferenceModel(config, MODEL).compare_version(manifest, model, sent_updates)
    assert comparison.is_verified, comparison


async def test_job_without_sampling_refuses_a_sample(cluster, transport):
    job, _ = await open_sampling_round(cluster, transport, "auto")
    phone = job.devices[0]
    assert phone.assignment.row_fractions == (1, 1)
    assignment = structs.replace(phone.assignment, row_fractions=(0.5, 0.5))
    reply = await phone.send_upload(encode_delta(create_delta(0), assignment))
    reply.assert_refusal(422, "invalid_encoding", "accepts no sampled rows")


async def test_density_of_a_sample_omits_large_statistics(cluster, transport):
    job, sent_updates, tensors = Job(cluster, transport), {}, decode_tensors(MODEL)
    statistics = {"m.running_mean": np.full(sum(x.size for x in tensors.values()), 0.1, "f4")}
    settings = {"upload_encoding": "int4", "close_tail_fraction": 0.2, "reject_outliers": True}
    config = create_config(4, 4, min_row_fraction=1 / 16, **settings)
    base = encode_tensors(tensors | statistics)
    await job.create(config, base)
    await open_round(job, await invite_cohort(job, "phone"))
    for seed, (phone, fraction) in enumerate(zip(job.devices, [1 / 16, 0.2, 0.5, 1], strict=True)):
        assignment = structs.replace(phone.assignment, row_fractions=(fraction, fraction))
        body = encode_delta(create_delta(seed) | statistics, assignment)
        sent_updates[update_id := secrets.token_hex(16)] = describe_upload(1, body)
        await phone.client.upload_update(assignment, body, 1, update_id)
    await job.wait_for_values(1)
    manifest = await job.operator.get_manifest(job.job_id, 1)
    model = await job.operator.get_model(job.job_id, 1)
    comparison = ReferenceModel(config, base).compare_version(manifest, model, sent_updates)
    assert comparison.is_verified, comparison
