"""Faulty devices on a real cluster: their refusals, and what operators see of them."""

import asyncio
import math
import os
import signal
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from prometheus_client.parser import text_string_to_metric_families

from rookfl.client import AsyncDeviceClient, Outcome, TrainingResult
from testkit.jobs import Job, create_config, encode_values, send_request
from testkit.releases import create_release_prefix
from testkit.waiting import WAIT_TIMEOUT_SECONDS
from tests.integration.aggregator.outlier_inputs import DELTA, MODEL

NOISE = np.random.default_rng(1).normal(0, 0.05, 400)
UNTRUSTED_VERSION = '2.1 <b>"\\n'


def create_client(job, device, app_version=None):
    arguments = job.cluster.device_urls, job.job_id, device.token, job.transport
    return AsyncDeviceClient(*arguments, app_version=app_version)


async def run_round(job, deltas, app_versions=(), metrics=()):
    """Return the results of the first devices, which send `deltas`. The others send `DELTA`."""

    async def complete_assignment(index, device):
        def get_item(items, default):
            return items[index] if index < len(items) else default

        result = TrainingResult({"w": get_item(deltas, DELTA)}, 1, True, get_item(metrics, {}))
        client = create_client(job, device, get_item(app_versions, None))
        return await client.complete_assignment(device.assignment, lambda *_: result)

    devices = await job.open_round()
    results = await asyncio.gather(*map(complete_assignment, range(len(devices)), devices))
    assert all(result.outcome is Outcome.ACCEPTED for result in results[len(deltas) :])
    await job.wait_for_round_end()
    return results[: len(deltas)]


def run_job_command(job, name):
    return subprocess.check_output(
        [sys.executable, "-m", "rookfl", "job", name, job.job_id],
        env=os.environ | {"ROOKFL_CLUSTER": str(job.cluster.directory)},
        stderr=subprocess.STDOUT,
        text=True,
        timeout=WAIT_TIMEOUT_SECONDS,
    )


async def wait_for_outlier_samples(job):
    url, token = job.cluster.operator_urls[0] + "/metrics", job.cluster.monitoring_token
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while True:
            reply = await send_request(job.transport, "GET", url, token)
            if samples := {
                (sample.labels["app_version"], sample.labels["cause"]): sample.value
                for family in text_string_to_metric_families(reply.body.decode())
                if family.name == "rookfl_last_round_outliers"
                for sample in family.samples
                if sample.labels["job_id"] == job.job_id
            }:
                return samples
            await asyncio.sleep(0.1)


async def test_refusal_names_the_cause_and_operators_see_the_app_version(create_job):
    job = await create_job(24, 20, MODEL, adaptive_clipping=True)
    await run_round(job, [100 * DELTA])
    results = await run_round(
        job, [MODEL["w"] + 2 * DELTA, NOISE, 100 * DELTA], ["2.0", UNTRUSTED_VERSION]
    )
    for result, text in zip(results, ["trained weights", "noise", "norm 100"], strict=True):
        assert (result.outcome, result.error.code) == (Outcome.REFUSED, "outlier_update")
        assert text in result.error.message
    assert (await job.wait_for_values(2))["w"] == pytest.approx(MODEL["w"] + 2 * DELTA, abs=1e-6)

    expected = {("2.0", "weights"): 1, (UNTRUSTED_VERSION, "density"): 1, ("unknown", "norm"): 1}
    assert await wait_for_outlier_samples(job) == expected
    output = run_job_command(job, "status")
    assert all(f"app version {version} ({cause})" in output for version, cause in expected)


async def test_hundredfold_change_of_every_device_costs_one_attempt(create_job):
    job = await create_job(20, 20, MODEL, adaptive_clipping=True)
    await run_round(job, [])
    for outcome in (Outcome.REFUSED, Outcome.ACCEPTED, Outcome.ACCEPTED):
        assert {result.outcome for result in await run_round(job, 20 * [100 * DELTA])} == {outcome}
    assert (await job.wait_for_values(3))["w"] == pytest.approx(MODEL["w"] + 201 * DELTA, abs=1e-4)
    abandoned = (await job.operator.get_job(job.job_id)).ended_rounds[1]
    assert "20 more were rejected as outliers" in abandoned.abandon_reason


async def test_rejection_is_final_also_at_the_next_owner(create_cluster, transport):
    cluster = create_cluster()
    job = Job(cluster, transport)
    await job.create(create_config(2, 1), MODEL)
    device, other_device = await job.open_round()
    refusal = await device.send_upload(encode_values(MODEL))
    refusal.assert_refusal(422, "outlier_update", "trained weights")
    names = dict(zip(cluster.device_urls, cluster.aggregator_names, strict=True))
    owner = names[device.assignment.update_url.partition("/v1/")[0]]
    await asyncio.to_thread(cluster.stop_node, owner, signal.SIGKILL)
    status = await device.get_status()
    assert status.refusal.message == refusal.json["message"]
    assert await device.abort_update() == status
    result = await device.client.complete_assignment(
        device.assignment, lambda *_: TrainingResult({"w": DELTA}, 1, is_delta=True)
    )
    assert (result.outcome, result.error.code) == (Outcome.REFUSED, "outlier_update")
    receipt = await other_device.upload_values({"w": DELTA})
    await job.wait_for_values(1)
    assert await job.get_update_ids(1) == [receipt.update_id]
    [outlier] = (await job.operator.get_manifest(job.job_id, 1)).outliers
    assert outlier.cause == "weights"


async def test_sdk_of_the_previous_release_reports_the_refusal_and_continues(create_job):
    job = await create_job(1, 1, MODEL)
    script = Path(__file__).with_name("released_faulty_device.py")
    arguments = job.job_id, job.devices[0].token, *job.cluster.device_urls
    command = [*create_release_prefix(), sys.executable, script, *arguments]
    output = await asyncio.to_thread(
        subprocess.check_output, command, text=True, timeout=WAIT_TIMEOUT_SECONDS
    )
    refusal, acceptance = output.splitlines()
    assert refusal.startswith("refused outlier_update: ")
    assert acceptance == "accepted None"


async def test_invalid_app_version_is_refused(create_job):
    job = await create_job(1, 1, MODEL)
    [device] = await job.open_round()
    for text in (65 * "1", "1\t2", "é"):
        reply = await device.send_upload(encode_values({"w": DELTA}), {"Rookfl-App-Version": text})
        reply.assert_refusal(400, "invalid_request", "Rookfl-App-Version")
        with pytest.raises(ValueError, match="app_version"):
            create_client(job, device, text)


async def test_invalid_metric_values_are_counted_and_not_averaged(create_job, caplog):
    job = await create_job(3, 3, MODEL, min_metric_group_size=1)
    metrics = [
        {"accuracy": 12.5, "loss": math.nan},
        {"accuracy": 50, "loss": 3},
        {"loss": math.inf},
    ]
    await run_round(job, [], metrics=metrics)
    manifest = await job.operator.get_manifest(job.job_id, 1)
    assert manifest.invalid_metric_counts == {"accuracy": 2, "loss": 2}
    assert {name: s.mean for name, s in manifest.evaluation.items()} == {"loss": pytest.approx(3)}
    assert "metric 'accuracy' is 12.5; expected a finite value from 0 to 1" in caplog.text
    for name in ("status", "metrics"):
        assert "metric accuracy of 2 devices" in run_job_command(job, name)
