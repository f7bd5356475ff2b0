"""The JavaScript client joins real rounds beside Python devices."""

import asyncio
import json
import math
import os
import signal
from pathlib import Path

import numpy as np
import pytest

from rookfl.client import TrainingResult
from rookfl.client.training import compute_update
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.protocol.device import CheckIn
from rookfl.protocol.encodings import decode_quantized
from rookfl.tensors import compute_digest, decode_tensors, encode_tensors
from testkit.conformance import list_check_ins, list_reports
from testkit.fault_proxy import FaultProxy
from testkit.jobs import Job, create_config
from testkit.restores import delete_and_restore_job
from tests.integration.client.device_programs import EXAMPLE, start_node

DRIVER = Path(__file__).with_name("javascript_device.mjs")
STEP = 2**-10
MODEL = {
    # The last block of 128 values is partial.
    "weight": np.random.default_rng(0).normal(size=(301, 101)).astype(np.float32),
    "norm.running_mean": np.zeros(2000, np.float32),
    "scalar": np.array(0.5, np.float32),
    "empty": np.zeros((0, 3), np.float32),
    "größe": np.ones(3, np.float32),
    # A JavaScript number cannot represent this value.
    "counter": np.array(2**60 + 1, np.int64),
    "bytes": np.array([0, 7, 250], np.uint8),
    "mask": np.array([True, False, True]),
}


def compute_change(tensor):
    """Return what javascript_device.mjs adds to a float32 tensor."""
    return (STEP * (np.arange(tensor.size) % 7 - 2)).astype(np.float32).reshape(tensor.shape)


def train_model(model, settings):
    for tensor in model.values():
        tensor += compute_change(tensor) if tensor.dtype.kind == "f" else tensor.dtype.type(1)
    return TrainingResult(model, example_count=1, metrics={"loss": 2})


async def run_round(job, before_training=None, **changes):
    """Run a Python and a JavaScript device. Return the latter's events, merged."""
    python_device, javascript_device = job.devices
    options = {
        "entryUrls": job.cluster.device_urls,
        "jobId": job.job_id,
        "token": javascript_device.token,
        "step": STEP,
        "exampleCount": 3,
        "metrics": {"loss": 6, "not_collected": 1},
    }
    async with start_node(DRIVER, json.dumps(options | changes)) as process:
        await python_device.join_round()
        report = json.loads(await process.stdout.readline())
        if before_training:
            await asyncio.to_thread(before_training, report["assignment"])
        (output, _), result = await asyncio.gather(
            process.communicate(b"\n"),
            python_device.client.complete_assignment(python_device.assignment, train_model),
        )
    assert result.outcome == "accepted"
    await job.wait_for_values(python_device.assignment.model.version + 1)
    return report | json.loads(output)


async def get_entries(job, report):
    """Return the manifest entries of the Python device and of the JavaScript device."""
    manifest = await job.operator.get_manifest(job.job_id, 1)
    entries = {entry.update_id: entry for entry in manifest.updates}
    javascript_entry = entries.pop(report["outcome"]["update_id"])
    [python_entry] = entries.values()
    return python_entry, javascript_entry


def list_transfers(report, kind):
    return [transfer for transfer in report["transfers"] if transfer["kind"] == kind]


async def assert_equal_updates(job, report):
    python_entry, entry = await get_entries(job, report)
    assert (entry.example_count, entry.norm) == (3, python_entry.norm)
    model = decode_tensors(await job.operator.get_model(job.job_id, 1))
    expected = MODEL["weight"] + compute_change(MODEL["weight"])
    np.testing.assert_allclose(model["weight"], expected, rtol=0, atol=1e-6)
    assert model["counter"].item() == 2**60 + 2
    assert model["bytes"].tolist() == [1, 8, 251]
    assert model["mask"].all()


async def test_both_clients_declare_their_stratum(create_job):
    job = await create_job(2, 2, encode_tensors(MODEL), stratum_attributes=("tier", "model"))
    job.devices[0].set_locale("iw_IL.UTF-8")
    job.devices[0].client.attributes = {"model": "iPhone14,2", "tier": None}
    attributes = {"tier": "low", "model": "SM-A105F/DS é edge 5G UW (2021)", "unused": "\t" * 200}
    report = await run_round(job, locale="en-US-u-mu-celsius", linkClass=2, attributes=attributes)
    strata = [entry.stratum for entry in await get_entries(job, report)]
    assert strata == ["he-il/0//iPhone14,2", "en-us/2/low/SM-A105F_DS é edge 5G U~437285d2"]


async def test_float32_update_has_the_digest_of_the_python_update(create_job):
    job = await create_job(2, 2, encode_tensors(MODEL), min_metric_group_size=2)
    report = await run_round(job)

    update = await compute_update(train_model, encode_tensors(MODEL), job.devices[0].assignment)
    [upload] = list_transfers(report, "upload")
    assert upload["digest"] == compute_digest(update.content)
    await assert_equal_updates(job, report)
    manifest = await job.operator.get_manifest(job.job_id, 1)
    assert manifest.evaluation["loss"].mean == pytest.approx((2 * 1 + 6 * 3) / 4)


@pytest.mark.parametrize(
    ("download_encoding", "upload_encoding", "bit_count"),
    [("int8", "auto", 8), ("int4", "int4", 4), ("int2", "int2", 2)],
)
async def test_quantized_download_is_exact_and_upload_is_unbiased(
    create_job, download_encoding, upload_encoding, bit_count
):
    encodings = {"download_encoding": download_encoding, "upload_encoding": upload_encoding}
    job = await create_job(2, 2, encode_tensors(MODEL), **encodings)
    report = await run_round(job)

    device = job.devices[0]
    copy = decode_quantized(await device.client.download_model(device.assignment.quantized_model))
    assert report["digests"] == {name: compute_digest(copy[name].tobytes()) for name in MODEL}
    [upload] = list_transfers(report, "upload")
    assert upload["size"] < MODEL["weight"].size * (bit_count + 1) / 8 + 10_000
    model = decode_tensors(await job.operator.get_model(job.job_id, 1))
    errors = (model["weight"] - MODEL["weight"] - compute_change(model["weight"])).ravel()
    code_step = 4 * STEP / (2 ** (bit_count - 1) - 1)
    assert np.abs(errors).max() < 1.01 * code_step
    # Rounding to the nearest code would give biases of up to 0.37 steps; the standard error of
    # each mean is under 0.007 steps.
    assert max(abs(errors[offset::7].mean()) for offset in range(7)) < 0.05 * code_step
    statistic = model["norm.running_mean"]
    np.testing.assert_allclose(statistic, compute_change(statistic), rtol=0, atol=1e-6)


async def test_transfers_resume_and_a_lost_reply_causes_no_second_upload(create_job):
    job = await create_job(2, 2, encode_tensors(MODEL))
    faults = ["cut_download", "corrupt_download", "cut_upload", "lose_upload_reply"]
    report = await run_round(job, faults=faults)

    offsets = [download["offset"] for download in list_transfers(report, "download")]
    range_size = math.ceil(report["assignment"]["model"]["size"] / 16)
    first_range = [f"bytes={start}-{range_size - 1}" for start in (0, 1000)]
    assert offsets == [*first_range, f"bytes={range_size}-", None]
    first, second = list_transfers(report, "upload")
    assert int(second["offset"]) + second["size"] == first["size"]
    await assert_equal_updates(job, report)


async def test_upload_fails_over_from_a_killed_aggregator(create_cluster, transport):
    cluster = create_cluster()
    job = Job(cluster, transport)
    await job.create(create_config(2, 2), encode_tensors(MODEL))

    def kill_owner(assignment):
        index = cluster.device_urls.index(assignment["update_url"].partition("/v1/")[0])
        cluster.stop_node(cluster.aggregator_names[index], signal.SIGKILL)

    await assert_equal_updates(job, await run_round(job, kill_owner))


async def test_client_follows_the_numbers_of_a_restored_job(create_job, tmp_path):
    job = await create_job(2, 2, encode_tensors(MODEL))
    version = await delete_and_restore_job(job, tmp_path)
    report = await run_round(job)
    assert report["outcome"]["update_id"] in await job.get_update_ids(version + 1)


async def test_abort_closes_the_round_before_its_deadline(create_job):
    job = await create_job(2, 1, encode_tensors(MODEL))
    report = await run_round(job, step=None)

    assert report["outcome"] == {"status": "aborted"}
    assert report["state"]["completed_round_id"] == report["assignment"]["round_id"]
    assert len(await job.get_update_ids(1)) == 1


async def test_private_job_clips_the_update_on_the_server(create_job):
    privacy = PrivacyConfig(5, 1e-8, 2)
    model = encode_tensors({"weight": MODEL["weight"]})
    job = await create_job(2, 2, model, privacy=privacy, clip_norm=0.1, max_example_count=1)
    python_entry, entry = await get_entries(job, await run_round(job))

    assert (entry.weight, entry.scale) == (python_entry.weight, python_entry.scale)
    assert (await job.operator.get_version(job.job_id, 1)).privacy.spent_epsilon > 0


async def test_example_follows_pace_steering_until_the_job_finishes(create_job):
    settings = {"max_version": 2, "check_in_period_seconds": 1, "control_variates": True}
    job = await create_job(1, 1, {"w": [5, -3]}, **settings)
    environment = os.environ | {"ROOKFL_TOKEN": job.devices[0].token}
    async with start_node(EXAMPLE, job.job_id, *job.cluster.device_urls, env=environment) as node:
        output, _ = await node.communicate()

    *outcomes, latest = map(json.loads, output.splitlines())
    assert [outcome["status"] for outcome in outcomes] == ["accepted"] * 2
    assert latest == {"version": 2}
    assert await job.wait_for_values(2) == {"w": [2, 0], "rookfl.control/w": [0, 0]}


async def test_client_reports_its_speeds_and_fits_its_steps(create_job):
    job = await create_job(2, 2, encode_tensors(MODEL), close_tail_fraction=0.02)
    state = {"last_training": {"examples_per_second": 0.01, "example_count": 100}}
    async with FaultProxy(job.cluster) as proxy:
        report = await run_round(
            job, entryUrls=proxy.urls, state=state, followsPlan=True, interruptionRate=0.25
        )

    ready = list_reports(proxy)[-1]
    assert ready.pop("interruption_rate") == 0.25
    assert ready.pop("download_bytes_per_second") > 0
    assert ready.pop("upload_bytes_per_second") > 0
    assert ready == {"examples_per_second": 0.01, "example_count": 96, "follows_plan": True}
    assert all(
        message.keys() <= {*CheckIn.__struct_fields__, "highest_release"}
        for message in list_check_ins(proxy)
    )
    training = report["assignment"]["training"]
    assert (training["max_step_count"], training["batch_size"]) == (1, 4)
    assert report["state"]["last_training"]["example_count"] == 3


async def test_frozen_tensor_arrives_exactly_and_is_not_uploaded(create_job):
    settings = {"frozen_tensors": ("weight",), "download_encoding": "int8"}
    job = await create_job(2, 2, encode_tensors(MODEL, {"format": "pt"}), **settings)
    report = await run_round(job)

    assert report["digests"]["weight"] == compute_digest(MODEL["weight"].tobytes())
    [upload] = list_transfers(report, "upload")
    assert upload["size"] < MODEL["weight"].size
    assert report["outcome"]["status"] == "accepted"


@pytest.mark.parametrize(
    ("scheme", "last_reply", "expected"),
    [
        ("https", "none", [120, 240]),
        ("https", "rejected", [120, 240]),
        ("https", "invited", [10, 10]),
        # Without a handshake, the late reset counts as a timeout.
        ("http", "none", [0.1, 120]),
        ("http", "rejected", [0.1, 5]),
        ("http", "invited", [0.1, 5]),
    ],
)
async def test_backoff_depends_on_the_failure_and_the_last_reply(scheme, last_reply, expected):
    async def close_handshake(_reader, writer):
        await asyncio.sleep(2.1)
        writer.transport.abort()

    async with await asyncio.start_server(close_handshake, "127.0.0.1", 0) as server:
        url = f"{scheme}://127.0.0.1:{server.sockets[0].getsockname()[1]}"
        async with start_node(DRIVER.with_name("check_backoff.mjs"), url, last_reply) as node:
            assert json.loads(await node.stdout.read()) == expected
