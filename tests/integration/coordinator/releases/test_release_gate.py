"""Gated releases on a real cluster, and the guide in docs/releases.md, run as written."""

import asyncio
import json
import re
import shutil
from pathlib import Path

import pytest

from rookfl.client import AsyncDeviceClient, Gate, RefusalError, TrainingResult
from rookfl.core.config import TargetingConfig
from testkit.guides import run_guide
from tests.integration.coordinator.blobs import publish_versions
from tests.integration.coordinator.leader.job_setup import PRIVATE, refresh_aggregators
from tests.integration.operators import create_named_client

ROOT_DIRECTORY = Path(__file__).parents[4]


async def test_gate_needs_a_passing_comparison_with_the_current_release(create_job):
    job = await create_job(2, 1, min_metric_group_size=2)
    await publish_versions(job, 3)
    operator, job_id = job.operator, job.job_id
    await operator.pause_job(job_id)

    def score_model(model, settings):
        return TrainingResult(model, 1, metrics={"loss": [5, 3, 4, 1][int(model["b"][0]) - 10]})

    async def release_version(version, **options):
        rounds = [device.client.run_round(score_model) for device in job.devices]
        request = operator.release_version(job_id, version, gate=Gate(), **options)
        return (await asyncio.gather(request, *rounds, return_exceptions=True))[0]

    assert (await release_version(1)).releases[-1].evaluation_id == 1
    assert re.match("gate_failed.* loss is worse.* from 3 by 1 ", str(await release_version(2)))
    assert (await release_version(3, percentage=10)).releases[-1].percentage == 10
    await operator.start_evaluation(job_id, 2, 1)
    for evaluation_id, message in [(3, "did not compare"), (4, "is pending"), (5, "no evaluation")]:
        with pytest.raises(RefusalError, match=message):
            await operator.release_version(job_id, 2, evaluation_id=evaluation_id)

    await operator.extend_rollout(job_id, 2, 100)
    with pytest.raises(RefusalError, match=f"did not compare {job_id}:1 with {job_id}:3"):
        await operator.release_version(job_id, 1, evaluation_id=1)
    assert [item.model.version for item in (await operator.get_job(job_id)).releases] == [1, 3]


async def test_candidate_outlasts_retention_until_its_release(create_job):
    job = await create_job(2, 1, min_metric_group_size=2)
    await publish_versions(job, 5)
    operator, job_id = job.operator, job.job_id
    await operator.pause_job(job_id)
    await operator.start_evaluation(job_id, 1, 0)
    policy = {"recent_version_count": 4, "versions_per_doubling": 0}
    assert (await operator.update_config(job_id, {"retention": policy})).kept_versions == (0, 1)

    def score_model(model, settings):
        return TrainingResult(model, 1, metrics={"loss": 20 - float(model["b"][0])})

    await asyncio.gather(*(device.client.run_round(score_model) for device in job.devices))
    await operator.wait_for_evaluation(job_id, 1)
    status = await operator.release_version(job_id, 1, evaluation_id=1)
    assert status.releases[-1].model.version == 1


def test_guide_releases_the_winner_and_never_the_broken_model(tmp_path):
    directory = shutil.copytree(ROOT_DIRECTORY / "examples", tmp_path / "examples") / "releases"
    result = run_guide(ROOT_DIRECTORY / "docs/releases.md", directory)

    comparison = re.search(r"fast:3 against slow:3: completed\n.*\n.*, (\S+)\]\n", result.stdout)
    assert float(comparison[1]) < 0
    assert re.search(r"State +paused", result.stdout)
    assert "at version 3, the last good one" in result.stdout
    assert re.search("gate_failed.* loss is worse", result.stderr)
    # Each device reads the release after every round, and logs what it was served.
    served = [json.loads(line) for line in (directory / "served.jsonl").read_text().splitlines()]
    assert {tuple(item) for item in served if item[0] == "2.0"} == {("2.0", 1, 3)}


async def test_model_with_other_tensors_is_not_released(create_job):
    job, source = await create_job(1, 1, {"a": [0]}), await create_job(1, 1, {"b": [0]})
    with pytest.raises(RefusalError, match=r"invalid_model.* has the tensor 'a'"):
        await job.operator.release_version(
            job.job_id, 0, source_job_id=source.job_id, skip_gate=True
        )


async def test_model_with_other_shapes_is_not_released_without_a_gate(create_job):
    job, source = await create_job(1, 1, {"a": [0]}), await create_job(1, 1, {"a": [0, 0]})
    with pytest.raises(RefusalError, match=r"invalid_model.* has shape \(2,\), and .* \(1,\)"):
        await job.operator.release_version(
            job.job_id, 0, source_job_id=source.job_id, skip_gate=True
        )


async def test_gate_measures_routed_devices_and_hides_a_private_job_from_viewers(create_job):
    entry = await create_job(4, 4, {"b": [0]}, min_metric_group_size=2)
    targeting = TargetingConfig(entry_job=entry.job_id, app_versions=("2",))
    await create_job(3, 3, {"b": [0]}, targeting=targeting, **PRIVATE)
    source = await create_job(1, 1, {"b": [1]})
    await entry.operator.pause_job(entry.job_id)
    await refresh_aggregators(entry)

    async def score_models(device, app_version, change):
        def score_model(model, settings):
            return TrainingResult(model, 1, metrics={"loss": 10 + change * model["b"].item()})

        arguments = entry.cluster.device_urls, entry.job_id, device.token, entry.transport
        await AsyncDeviceClient(*arguments, app_version=app_version).run_round(score_model)

    rounds = asyncio.gather(*map(score_models, entry.devices, "1122", [-5, -5, 1, 1]))
    with pytest.raises(RefusalError, match=r"loss with job=\S+ is worse: it changes from 10 by 1"):
        await entry.operator.release_version(
            entry.job_id, 0, source_job_id=source.job_id, gate=Gate()
        )
    await rounds
    for role in ("viewer", "trainer"):
        *_, client = await create_named_client(entry, role)
        [listed] = await client.list_evaluations(entry.job_id)
        assert listed == await client.get_evaluation(entry.job_id, 1)
        assert bool(listed.metrics) == (role == "trainer")


async def score_and_release(job, get_loss, version, **options):
    """Release through a gate while the job's devices score models with `get_loss`."""

    def score_model(model, settings):
        return TrainingResult(model, 1, metrics={"loss": get_loss(model)})

    async def score_models(device):
        while True:
            await device.client.run_round(score_model)

    tasks = [asyncio.create_task(score_models(device)) for device in job.devices]
    try:
        return await job.operator.release_version(job.job_id, version, gate=Gate(), **options)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


async def create_paused_job(create_job):
    """Version n, up to 4, has b = 10 + n."""
    job = await create_job(2, 2, min_metric_group_size=2)
    for _ in range(4):
        await job.open_round()
        await job.report_updates(*[({"a": [0, 0], "b": [1]}, 1)] * 2)
    await job.wait_for_values(4)
    await job.operator.pause_job(job.job_id)
    return job


async def test_gate_compares_with_the_staged_release_too(create_job):
    job = await create_paused_job(create_job)
    operator, job_id = job.operator, job.job_id

    def get_loss(model):
        return [6, 5, 4, 2, 1][int(model["b"][0]) - 10]

    await score_and_release(job, get_loss, 2)
    await operator.withdraw_release(job_id, 1)
    await operator.release_version(job_id, 3, percentage=95, skip_gate=True)
    with pytest.raises(RefusalError, match=r"none of the last .* release 3 .* staged at 95%"):
        await operator.release_version(job_id, 2, evaluation_id=1)
    with pytest.raises(RefusalError, match=r"gate_failed.* loss is worse.* from 2 by 2 "):
        await score_and_release(job, get_loss, 2)
    assert (await score_and_release(job, get_loss, 4)).releases[-1].model.version == 4


async def test_gate_compares_with_the_release_that_untargeted_devices_have_kept(create_job):
    job = await create_paused_job(create_job)
    operator, job_id = job.operator, job.job_id
    await operator.release_version(job_id, 1, skip_gate=True)
    await operator.update_config(job_id, {"targeting": {"locales": ["de"]}})
    await operator.release_version(job_id, 2, skip_gate=True)
    await operator.update_config(job_id, {"targeting": None})
    await refresh_aggregators(job)

    def get_loss(model):
        return [9, 2, 8, 5, 1][int(model["b"][0]) - 10]

    with pytest.raises(RefusalError, match=r"gate_failed.* loss is worse.* from 2 by 3 "):
        await score_and_release(job, get_loss, 3)
    assert (await score_and_release(job, get_loss, 4)).releases[-1].model.version == 4


async def test_gate_scores_the_values_that_a_release_serves(create_job):
    # An int8 copy rounds the small values to 0.
    baseline, candidate = ({"a": ([20] + [value] * 127) * 32} for value in (0.02, 0))
    job = await create_job(2, 2, baseline, min_metric_group_size=2, download_encoding="int8")
    source = await create_job(1, 1, candidate)
    await job.operator.pause_job(job.job_id)
    with pytest.raises(RefusalError, match=r"gate_failed.* loss is worse.* from 1 by 2 "):
        await score_and_release(
            job, lambda model: 3 - 100 * float(model["a"][1]), 0, source_job_id=source.job_id
        )
