"""Devices score and compare models on a real cluster."""

import asyncio
import json
import math
import os
import re
import signal

import pytest
from msgspec import structs

from rookfl.client.training import TrainingResult
from rookfl.cluster.backup.restore import restore_job
from rookfl.cluster.backup.saving import back_up_job
from rookfl.coordinator.leader.maintenance import erase_private_sums
from rookfl.core.config import JobConfig
from rookfl.core.devices.locales import normalize_locale
from rookfl.core.records.quality import GroupCounts
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.protocol.device import SCORES_UPDATE_ID
from rookfl.protocol.errors import HTTP_STATUSES, RefusalError
from rookfl.protocol.evaluations import VersionReference
from rookfl.simulator.model import create_model
from rookfl.storage.state.records import decode_job
from rookfl.tensors import encode_tensors
from testkit import released_devices
from testkit.deployment import run_rookfl
from testkit.jobs import (
    WAIT_TIMEOUT_SECONDS,
    Job,
    create_config,
    encode_values,
    send_request,
)
from testkit.operations import delete_job
from testkit.releases import SETTINGS, create_release_prefix, run_released_devices
from tests.integration.client.device_programs import EXAMPLE, start_node
from tests.integration.coordinator.dashboard.browser import (
    assert_no_horizontal_overflow,
    expect,
    open_job,
)


async def wait_for_result(job, evaluation_id=1):
    return await job.operator.wait_for_evaluation(job.job_id, evaluation_id, WAIT_TIMEOUT_SECONDS)


async def open_evaluation_round(job):
    async def join_round(device):
        device.assignment = await device.client.wait_for_assignment(can_evaluate=True)
        assert device.assignment.evaluated_models

    await asyncio.gather(*map(join_round, job.devices))
    return job.devices


async def upload_losses(device, *losses):
    body = json.dumps({"metrics": [{"loss": loss} for loss in losses]}).encode()
    return await device.client.upload_update(device.assignment, body, 1)


def create_training_function(factor):
    """The loss is `factor` times b, and so is the example count. Training subtracts 2 from b."""

    def train(model, settings):
        metrics = {"loss": factor * model["b"].item()}
        model["b"] -= 2
        return TrainingResult(model, factor, metrics=metrics)

    return train


async def run_round(job):
    functions = map(create_training_function, range(1, len(job.devices) + 1))
    results = await asyncio.gather(*(d.client.run_round(next(functions)) for d in job.devices))
    assert {result.outcome for result in results} == {"accepted"}


async def test_unchanged_training_function_compares_versions_of_a_finished_job(create_job):
    job = await create_job(4, 4, max_version=1, min_metric_group_size=2)
    for device, locale in zip(job.devices, ["en-US", "en-US", "hi-IN", "hi-IN"], strict=True):
        device.set_locale(locale)
    await run_round(job)
    assert (await job.wait_for_values(1))["b"] == [8]

    assert (await job.operator.start_evaluation(job.job_id, 1, 0)).state == "pending"
    with pytest.raises(RefusalError, match="job_finished"):
        await job.devices[0].client.check_in()
    await run_round(job)

    evaluation = await wait_for_result(job)
    loss = evaluation.metrics["loss"]
    mean_factor = (1 + 2 + 3 + 4) / 4
    assert loss.overall.candidate.mean == pytest.approx(8 * mean_factor)
    assert loss.overall.baseline.mean == pytest.approx(10 * mean_factor)
    assert loss.overall.difference.low < -2 * mean_factor < loss.overall.difference.high < 0
    assert loss.locales[normalize_locale("hi-IN")].difference.mean == pytest.approx(
        -2 * (3 + 4) / 2
    )
    assert structs.astuple(evaluation.metrics["accuracy"])[:4] == (None, {}, 4, 4)
    status = await job.operator.get_job(job.job_id)
    assert (status.state, status.latest.version, status.selecting_round) == ("finished", 1, None)
    assert [round_.phase for round_ in status.ended_rounds] == ["published", "evaluated"]


async def test_file_that_does_not_load_is_reported_and_training_continues(create_job):
    job = await create_job(2, 2, min_metric_group_size=1)
    content = encode_values({"a": [0, 0], "b": [1, 1]})
    await job.operator.start_evaluation(job.job_id, content, 0)
    await job.operator.start_evaluation(job.job_id, encode_values({"a": [0, 0], "b": [3]}))
    for _ in range(3):
        await run_round(job)

    assert (await job.wait_for_values(1))["b"] == [8]
    valid, broken = await job.operator.list_evaluations(job.job_id)
    assert structs.astuple(broken.metrics["loss"])[:4] == (None, {}, 2, 0)
    assert valid.metrics["loss"].overall.candidate.mean == pytest.approx(3 * (1 + 2) / 2)
    assert valid.metrics["loss"].overall.difference is None
    assert await job.operator.list_evaluations(job.job_id, before_id=2) == [broken]


async def test_job_of_a_file_never_runs_and_its_id_is_reserved(create_job):
    job, content = await create_job(1, 1), encode_values({"a": [0, 7], "b": [7]})
    file_job_id = (await job.operator.start_evaluation(job.job_id, content)).candidate.job_id
    [entry] = await job.operator.list_audit_entries(file_job_id)
    assert (entry.action, entry.after["state"]) == ("job.create", "stopped")
    with pytest.raises(RefusalError, match="is reserved"):
        await job.operator.create_job(f"file-{16 * '0'}", create_config(1, 1), content)


async def test_backup_has_the_evaluations(create_job, tmp_path):
    job = await create_job(1, 1, min_metric_group_size=1)
    await job.operator.start_evaluation(job.job_id, 0)
    await run_round(job)
    completed = await wait_for_result(job)
    await job.operator.start_evaluation(job.job_id, 0)
    await back_up_job(job.operator, job.job_id, tmp_path)
    with pytest.raises(RefusalError, match="job_exists"):
        await job.operator.restore_evaluation(job.job_id, completed, "")
    await delete_job(job)
    await restore_job(job.operator, job.job_id, tmp_path)
    second, first = await job.operator.list_evaluations(job.job_id)
    assert (first, second.state) == (completed, "cancelled")

    # An interrupted restore leaves nothing that a new job with this ID would show.
    await delete_job(job)
    await job.operator.restore_evaluation(job.job_id, completed, "")
    await job.create(create_config(1, 1))
    with pytest.raises(RefusalError, match="has no evaluation 1"):
        await job.operator.get_evaluation(job.job_id, 1)
    assert (await job.operator.start_evaluation(job.job_id, 0)).state == "pending"


async def test_declining_only_one_model_counts_against_it(create_job):
    job = await create_job(2, 1, min_metric_group_size=1)
    await job.operator.start_evaluation(job.job_id, encode_values({"a": [0, 0], "b": [3]}), 0)

    def score_baseline(model, settings):
        return None if model["b"] == 3 else TrainingResult(model, 1, metrics={"loss": 1})

    functions = score_baseline, lambda model, settings: None
    rounds = (d.client.run_round(train) for d, train in zip(job.devices, functions, strict=True))
    assert [result.outcome for result in await asyncio.gather(*rounds)] == ["accepted", "declined"]
    assert (await wait_for_result(job)).metrics["loss"].counts["all"] == GroupCounts(2, 0, 1, 0)


async def test_each_device_counts_once_through_failovers(create_cluster, transport):
    cluster = await asyncio.to_thread(create_cluster)
    job = Job(cluster, transport)
    await job.create(create_config(4, 3, max_shard_count=1, min_metric_group_size=3))
    await job.operator.start_evaluation(job.job_id, 0, 0)
    first, second, third, late = await open_evaluation_round(job)
    receipt = await upload_losses(first, 1, 4)

    status = await job.operator.get_cluster()
    [owner] = [n.name for n in status.nodes if first.assignment.update_url.startswith(n.url + "/")]
    for name in (owner, status.leader):
        await asyncio.to_thread(cluster.stop_node, name, signal.SIGKILL)
    assert await upload_losses(first, 90, 90) == receipt
    await upload_losses(second, 2, 5)
    await upload_losses(third, 6, 9)
    await late.abort_update()

    evaluation = await wait_for_result(job)
    overall = evaluation.metrics["loss"].overall
    assert (overall.device_count, overall.difference.mean) == (3, pytest.approx(-3))
    assert await first.get_status() == await upload_losses(first, 1, 4) == receipt
    with pytest.raises(RefusalError, match="without these scores"):
        await upload_losses(late, 1, 1)


async def test_devices_of_the_last_release_keep_training(cluster, transport):
    job = Job(cluster, transport)
    await job.create(JobConfig(**SETTINGS), {"weight": -released_devices.TARGET})
    await job.operator.start_evaluation(job.job_id, 0)
    async with run_released_devices(create_release_prefix(), job):
        await job.wait_for_values(1)

    evaluation = await wait_for_result(job)
    assert evaluation.state == "failed"
    assert re.match(r"0 of \d+ waiting devices have an app that can", evaluation.failure_reason)


async def test_private_job_spends_no_budget_and_keeps_its_audit_period(
    create_job, cluster, transport
):
    privacy = PrivacyConfig(epsilon=8, delta=1e-8, round_count=1)
    job = await create_job(2, 2, privacy=privacy, clip_norm=1, min_metric_group_size=1)
    await run_round(job)
    await job.wait_for_values(1)
    published = await job.operator.get_job(job.job_id)
    await job.operator.start_evaluation(job.job_id, 0)
    await run_round(job)

    assert (await wait_for_result(job)).state == "completed"
    record = decode_job((await job.operator.get_backup(job.job_id)).job_record)
    assert record.latest == published.latest
    expiry_time = published.ended_rounds[0].phase_started_at + record.config.privacy_audit_seconds
    assert erase_private_sums(record, expiry_time).last_erased_version == 1
    url = f"{cluster.operator_urls[0]}/dashboard/content?job={job.job_id}"
    for token in (cluster.operator_token, cluster.monitoring_token):
        page = (await send_request(transport, "GET", url, token)).body
        assert (b'id="evaluations"' in page) == (token == cluster.operator_token)


async def test_rounds_without_a_quorum_give_no_result(create_job):
    job = await create_job(2, 2, min_metric_group_size=1)
    await job.operator.pause_job(job.job_id)
    await job.operator.start_evaluation(job.job_id, 0)
    for _ in range(3):
        first, second = await open_evaluation_round(job)
        await asyncio.gather(upload_losses(first, 1), second.abort_update())

    evaluation = await wait_for_result(job)
    assert (evaluation.state, evaluation.metrics) == ("failed", {})
    assert "1 updates arrived; the quorum is 2" in evaluation.failure_reason


async def test_invalid_scores_are_refused_and_commands_cancel(create_job):
    job = await create_job(1, 1)
    for _ in range(2):
        await job.operator.start_evaluation(job.job_id, 0)
    [device] = await open_evaluation_round(job)
    headers = {"Rookfl-Update-Id": SCORES_UPDATE_ID}
    for body, code, message in [
        (b'{"metrics": [{}, {}]}', "malformed_update", "metrics has 2 items; expected 1"),
        (b'{"metrics": [{"loss": "1"}]}', "malformed_update", "metrics[0]"),
        (encode_values({"a": [0, 0], "b": [0]}), "malformed_update", "the body"),
        (b" " * 10_000, "oversized_body", "JSON scores"),
    ]:
        (await device.send_upload(body, headers)).assert_refusal(HTTP_STATUSES[code], code, message)
    (await device.send_upload(b"{}")).assert_refusal(400, "invalid_request", SCORES_UPDATE_ID)

    assert (await job.operator.cancel_evaluation(job.job_id, 1)).state == "cancelled"
    with pytest.raises(RefusalError, match="round_abandoned"):
        await upload_losses(device, 1)
    await job.operator.stop_job(job.job_id)
    assert (await wait_for_result(job, 2)).state == "cancelled"
    with pytest.raises(RefusalError, match="is stopped"):
        await job.operator.start_evaluation(job.job_id, 0)


async def test_requests_are_validated_and_idempotent(create_job, cluster, transport):
    job = await create_job(1, 1)
    url = f"{cluster.operator_urls[0]}/v1/jobs/{job.job_id}/evaluations"
    arguments = cluster.operator_token, {"Idempotency-Key": "k"}, b'{"candidate": {"version": 0}}'
    for _ in range(2):
        assert (await send_request(transport, "POST", url, *arguments)).json["evaluation_id"] == 1
    for _ in range(7):
        await job.operator.start_evaluation(job.job_id, 0)
    for candidate, message in [
        (0, "has 8 pending evaluations"),
        (5, "version 5"),
        (VersionReference(0, "absent"), "no job 'absent'"),
        (encode_values({"a": [0, 0]}), "the tensor 'b'"),
        (encode_values({"a": [0, 0], "b": [math.nan]}), "not finite"),
    ]:
        with pytest.raises(RefusalError, match=message):
            await job.operator.start_evaluation(job.job_id, candidate)
    with pytest.raises(RefusalError, match="no evaluation 1001"):
        await job.operator.get_evaluation(job.job_id, 1001)
    await job.operator.stop_job(job.job_id)


async def test_javascript_example_scores_the_models_of_a_job_with_quantized_downloads(create_job):
    settings = {"max_version": 1, "min_metric_group_size": 1, "download_encoding": "int8"}
    job = await create_job(1, 1, {"a": [3] * 2048}, **settings)
    await job.operator.start_evaluation(job.job_id, encode_values({"a": [2] * 2048}), 0)
    environment = os.environ | {"ROOKFL_TOKEN": job.devices[0].token}
    async with start_node(EXAMPLE, job.job_id, *job.cluster.device_urls, env=environment):
        overall = (await wait_for_result(job)).metrics["loss"].overall
    assert overall.difference.mean == pytest.approx((2 - 1) ** 2 - (3 - 1) ** 2)


async def test_commands_and_dashboard_show_what_simulated_phones_measure(
    create_job, cluster, pages, tmp_path
):
    model_file, scenario_file = tmp_path / "initial.safetensors", tmp_path / "scenario.toml"
    model_file.write_bytes(content := encode_tensors(create_model("small", seed=1)))
    scenario_file.write_text("time_scale = 100\navailable_count = 150")
    settings = {"goal_count": 40, "max_version": 1, "correct_dropout": True, "deadline_seconds": 20}
    job = await create_job(100, 40, content, **settings)
    options = job.job_id, f"--cluster={cluster.directory}"
    simulation = "simulate", scenario_file, "--processes=1", "--job-id", *options

    await run_rookfl(*simulation)
    await run_rookfl("evaluation", "start", *options, "latest", f"--baseline={model_file}")
    await run_rookfl(*simulation)

    difference = (await wait_for_result(job)).metrics["loss"].overall.difference
    assert difference.high < 0
    assert str(difference) in await run_rookfl("evaluation", "show", *options, 1, "--wait")
    await run_rookfl("evaluation", "start", *options, f"{job.job_id}:0")
    await run_rookfl("evaluation", "cancel", *options, 2)
    await run_rookfl("evaluation", "show", *options, 2, "--wait", expected_code=1)
    assert re.search("cancelled\n.*completed", await run_rookfl("evaluation", "list", *options))
    output = await run_rookfl("evaluation", "start", *options, "v1", expected_code=1)
    assert "there is no file 'v1'" in output
    for page in pages:
        await open_job(page, job)
        await page.locator("#evaluations").get_by_role("link", name="1", exact=True).click()
        await expect(page.locator("#evaluations")).to_contain_text(str(difference))
        await assert_no_horizontal_overflow(page)

    for evaluation_id in range(3, 11):
        await job.operator.start_evaluation(job.job_id, 0)
        await job.operator.cancel_evaluation(job.job_id, evaluation_id)
    page, section = pages[0], pages[0].locator("#evaluations")
    await page.reload()
    await expect(section.locator("[aria-current]")).to_have_text("1")
    await expect(section.locator("time")).to_have_text(re.compile(r"ended \d{4}-.*Z"))
    await expect(section.locator("#verdict")).to_contain_text("the default gate")
    await page.goto(page.url.replace("evaluation=1", "evaluation=99"))
    await expect(section).to_contain_text("Evaluation 99 is not available. This is evaluation 10.")
