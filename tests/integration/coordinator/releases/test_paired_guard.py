"""The regression guard's checks on a real cluster."""

import asyncio
import json
import math
import shutil
import signal

import numpy as np

from rookfl.client import Outcome, TrainingResult
from rookfl.core.config import RetentionConfig
from rookfl.protocol.device import SCORES_UPDATE_ID, Missing
from testkit.jobs import Job, create_config
from testkit.regressions import (
    assert_flagged,
    create_training_function,
    get_text,
    is_paused,
    run_devices,
    train_until,
    wait_for_status,
)

MODEL = {"b": [0]}
FIRST_HARMED_VERSION = 3


def get_loss(value, harmed_loss=9):
    """Each round adds 1 to the model's value, which therefore equals its version."""
    return 1 if value < FIRST_HARMED_VERSION else harmed_loss


async def test_regression_pauses_the_job_until_a_rollback_and_a_resume(create_job):
    job = await create_job(2, 2, MODEL, min_metric_group_size=2, retention=RetentionConfig(4, 0))
    status = await train_until(job, is_paused, lambda value: get_loss(value, math.nan))
    regression, last_version = status.regression, status.latest.version

    assert (regression.last_good_version, regression.version) == (2, 5)
    metrics = await get_text(job, "/metrics")
    assert f'rookfl_job_last_good_version{{job_id="{job.job_id}"}} 2' in metrics
    page = await get_text(job, f"/dashboard/content?job={job.job_id}")
    assert "loss went from 1 at version 2, the last good one, to 100 at version 5" in page
    [entry] = await job.operator.list_audit_entries(job.job_id, count=1)
    assert (entry.operator, entry.action) == ("regression guard", "job.pause")
    assert entry.after == {"state": "paused", "regression": regression.summary}

    await assert_flagged(job, last_version)
    status = await job.operator.roll_back_job(job.job_id, 2)
    assert (status.state, status.regression) == ("paused", None)
    await assert_flagged(job, last_version)
    await job.operator.resume_job(job.job_id)
    status = await train_until(job, lambda s: s.latest.version > last_version + 5, get_loss, -1)
    assert (status.state, status.regression) == ("running", None)


async def test_harm_to_one_locale_is_found_on_quantized_copies(create_job):
    model = {"b": [0], "w": np.random.default_rng(0).normal(size=4096)}
    job = await create_job(40, 40, model, download_encoding="int8")
    harmed, sizes = job.devices[:10], set()
    for device in harmed:
        device.set_locale("hi-IN")
    client, download_model = harmed[0].client, harmed[0].client.download_model

    async def record_download(file, *arguments):
        sizes.add(file.size)
        return await download_model(file, *arguments)

    client.download_model = record_download
    async with (
        run_devices(harmed, create_training_function(lambda value: get_loss(value, 3))),
        run_devices(job.devices[10:], create_training_function(lambda value: 1)),
    ):
        status = await wait_for_status(job, is_paused)
    assert (status.regression.locale, status.regression.last_good_version) == ("hi-in", 2)
    assert max(sizes) < status.latest.model_size / 2


async def test_flipped_updates_are_accepted_until_the_guard_pauses_the_job(create_job):
    job = await create_job(10, 10, {"w": [0.0] * 8})

    async def run_device(device, target):
        while True:
            assignment = await device.client.wait_for_assignment(can_evaluate=True)
            sign = -1 if assignment.model.version >= 4 else 1

            def train(model, settings, sign=sign):
                error = model["w"] - target
                delta, loss = -0.3 * sign * error, float(np.mean(error**2))
                return TrainingResult({"w": delta}, 1, is_delta=True, metrics={"loss": loss})

            await device.client.complete_assignment(assignment, train)

    targets = np.random.default_rng(0).normal(1, 0.05, (10, 8)).astype(np.float32)
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(run_device(*x)) for x in zip(job.devices, targets, strict=True)]
        status = await wait_for_status(job, is_paused)
        for task in tasks:
            task.cancel()
    assert len((await job.operator.get_manifest(job.job_id, 5)).updates) == 10
    assert status.regression.last_good_version == 4


async def test_worse_reports_for_every_model_pause_nothing(create_job):
    """An app update changes the metric's unit, so the mean rises and the paired scores agree."""
    job = await create_job(2, 2, MODEL, min_metric_group_size=2)
    await train_until(job, lambda status: status.latest.version >= 3, lambda value: 1)
    scored_values = set()

    def train(model, settings):
        if settings.is_evaluation:
            scored_values.add(float(model["b"][0]))
        return create_training_function(lambda value: 9)(model, settings)

    async with run_devices(job.devices, train):
        status = await wait_for_status(job, lambda status: status.latest.version >= 18)
    assert len(scored_values) >= 2
    assert (status.state, status.regression, status.unconfirmed_alert) == ("running", None, None)


async def run_until_check(job):
    """Return the first assignments of a check. Until then, the devices train."""
    train = create_training_function(get_loss)

    async def run_device(client):
        while not (item := await client.wait_for_assignment(can_evaluate=True)).evaluated_models:
            await client.complete_assignment(item, train)
        return item

    return await asyncio.gather(*(run_device(device.client) for device in job.devices))


async def test_scores_are_validated_and_counted_once(create_job):
    job = await create_job(2, 2, MODEL, min_metric_group_size=2)
    (first, second), devices = await run_until_check(job), job.devices
    assert [model.version for model in first.evaluated_models] == [2, 0]
    assert first.round_id == devices[0].client.completed_round_id
    assert isinstance(await devices[0].client.get_update_status(first), Missing)

    headers = {"Rookfl-Update-Id": SCORES_UPDATE_ID}
    for body, status, code, message in [
        (b"{", 400, "malformed_update", "the body"),
        (b'{"metrics": [{}]}', 400, "malformed_update", "expected 2"),
        (b" " * 9000, 413, "oversized_body", "8192"),
    ]:
        (await devices[0].send_upload(body, headers, first)).assert_refusal(status, code, message)
    body = json.dumps({"metrics": [{"loss": 1}, {"loss": 1}]}).encode()
    replies = [await devices[0].send_upload(body, headers, first) for _ in range(2)]
    assert replies[0].json == replies[1].json
    assert (await devices[0].client.get_update_status(first)).update_id == SCORES_UPDATE_ID
    assert (await devices[0].send_upload(body, headers, second)).json["code"] == "invalid_ticket"

    await job.operator.roll_back_job(job.job_id, 0)
    await job.devices[1].client.get_latest_version()
    result = await devices[1].client.complete_assignment(second, create_training_function(get_loss))
    assert result.outcome is not Outcome.ACCEPTED


async def test_check_continues_under_a_new_leader(create_cluster, transport):
    job = Job(create_cluster(), transport)
    await job.create(create_config(2, 2, min_metric_group_size=2), MODEL)
    for device, assignment in zip(job.devices, await run_until_check(job), strict=True):
        await device.client.complete_assignment(assignment, create_training_function(get_loss))
    job.cluster.stop_node((await job.operator.get_cluster()).leader, signal.SIGKILL)
    assert (await train_until(job, is_paused, get_loss)).regression.last_good_version == 2


async def test_unreadable_reference_version_stops_no_round(create_cluster, transport):
    job = Job(create_cluster(coordinator_count=1, aggregator_count=2), transport)
    config = create_config(2, 2, min_metric_group_size=2, download_encoding="int8")
    await job.create(config, {"b": [0], "w": np.random.default_rng(0).normal(size=4096)})
    await train_until(job, lambda status: status.latest.version >= 5, lambda value: 1)
    node = job.cluster.read_node_config(job.cluster.coordinator_names[0])
    shutil.rmtree(node.data_directory / "blobs" / job.job_id / "0")
    status = await train_until(job, lambda status: status.unconfirmed_alert, lambda value: 9)
    assert status.state == "running"


async def test_job_whose_apps_cannot_evaluate_alerts_and_continues(create_job):
    job = await create_job(2, 2, MODEL, min_metric_group_size=2)
    train = create_training_function(get_loss)

    async def run_round(client):
        await client.complete_assignment(await client.wait_for_assignment(), train)

    while (status := await job.operator.get_job(job.job_id)).unconfirmed_alert is None:
        assert status.latest.version < 200
        await asyncio.gather(*(run_round(device.client) for device in job.devices))
    assert (status.state, status.regression) == ("running", None)
    assert status.unconfirmed_alert.previous_version == 2
    assert "cannot confirm" in await get_text(job, f"/dashboard/content?job={job.job_id}")
    assert "rookfl_job_unconfirmed_version{" in await get_text(job, "/metrics")
    assert (await job.operator.resume_job(job.job_id)).unconfirmed_alert is None


async def test_resume_accepts_the_level_that_an_alert_reports(create_job):
    job = await create_job(2, 2, MODEL, min_metric_group_size=2, regression_guard="alert")
    status = await train_until(job, lambda status: status.regression, get_loss)
    assert (status.state, status.regression.last_good_version) == ("running", 2)

    version = (await job.operator.resume_job(job.job_id)).latest.version
    status = await train_until(job, lambda status: status.latest.version > version + 8, get_loss)
    assert status.regression is None
    await job.operator.release_version(job.job_id, 4, skip_gate=True)
