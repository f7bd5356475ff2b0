"""Targeting, arms, routing and source versions on a real cluster."""

import asyncio
import json
import subprocess
import sys

import pytest
from playwright.async_api import expect

from rookfl.client import AsyncDeviceClient, RefusalError, TrainingResult
from rookfl.cluster.backup.saving import back_up_job
from rookfl.core.config import JobConfig, SourceConfig, TargetingConfig
from rookfl.core.settings.targeting import compute_percentile
from rookfl.protocol.device import Rejection
from testkit.jobs import Device, Job, create_config, decode_values
from testkit.operations import delete_job, run_command
from testkit.releases import create_release_prefix
from testkit.waiting import WAIT_TIMEOUT_SECONDS
from tests.integration.client.device_programs import JAVASCRIPT_CLIENT
from tests.integration.coordinator.blobs import publish_versions
from tests.integration.coordinator.dashboard.browser import assert_no_horizontal_overflow, open_job
from tests.integration.coordinator.leader.job_setup import PRIVATE, refresh_aggregators
from tests.programs import require_program


def create_arm(entry, start, end, **keys):
    return TargetingConfig(
        entry_job=entry.job_id, experiment=entry.job_id, arm=(start, end), **keys
    )


async def test_only_targeted_devices_are_assigned(create_job):
    targeting = TargetingConfig(
        locales=("en",), min_app_version="2.10", attributes={"tier": ("high",)}
    )
    job = await create_job(1, 1, targeting=targeting)
    profile = {"locale": "en_US", "app_version": "2.10.1", "attributes": {"tier": "high"}}

    def create_client(**changes):
        arguments = job.cluster.device_urls, job.job_id, job.devices[0].token, job.transport
        return AsyncDeviceClient(*arguments, **profile | changes)

    for changes in ({"locale": "hi"}, {"app_version": "2.9"}, {"attributes": {}}):
        assert isinstance(await create_client(**changes).check_in(), Rejection)
    client = create_client()
    await client.abort_update(await client.wait_for_assignment())
    output = await run_command(job, "job", "update", job.job_id, '--set=targeting.locales=["hi"]')
    assert "Targets  locales hi; min_app_version 2.10; tier high" in output
    await refresh_aggregators(job)
    assert isinstance(await client.check_in(), Rejection)
    assert (await create_client(locale="hi-IN").wait_for_assignment()).round_id == 2


async def test_devices_are_routed_to_their_arms_and_return_to_the_entry_job(create_job):
    entry = await create_job(1, 1)
    arms = [await create_job(1, 1, targeting=create_arm(entry, s, s + 50)) for s in (0, 50)]
    await refresh_aggregators(entry)

    async def run_round(client):
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            result = await client.run_round(
                lambda model, _: TrainingResult({k: v + 1 for k, v in model.items()}, 1)
            )
        return result.receipt.job_id

    for device_id in "abcd":
        index = int(compute_percentile(entry.job_id, device_id) >= 50)
        assert isinstance(await Device(arms[1 - index], device_id).client.check_in(), Rejection)
        client = Device(entry, device_id).client
        assert [await run_round(client) for _ in range(2)] == [arms[index].job_id] * 2
        assert (await client.get_latest_version()).version == client.completed_round_id == 0

    await entry.operator.stop_job(arms[index].job_id)
    await refresh_aggregators(entry)
    assert await run_round(client) == entry.job_id


async def test_overlapping_arms_are_refused_also_when_concurrent(create_job):
    entry = await create_job(1, 1)
    operator = entry.operator

    async def assert_one_succeeds(calls):
        results = await asyncio.gather(*calls, return_exceptions=True)
        [result] = [item for item in results if "targeting overlaps that of job" not in str(item)]
        return result.job_id

    first_id = await assert_one_succeeds(
        create_job(1, 1, targeting=create_arm(entry, start, 50)) for start in range(5)
    )
    jobs = [await create_job(1, 1, targeting=create_arm(entry, s, s + 1)) for s in range(50, 54)]
    await assert_one_succeeds(
        job.operator.update_config(job.job_id, {"targeting": {"arm": [90, 100]}}) for job in jobs
    )
    await operator.pause_job(first_id)
    with pytest.raises(RefusalError, match="the jobs with entry_job"):
        await create_job(1, 1, targeting=TargetingConfig(entry_job=entry.job_id, locales=("en",)))
    with pytest.raises(RefusalError, match=first_id):
        await create_job(1, 1, targeting=create_arm(entry, 0, 50))
    await operator.stop_job(first_id)
    await create_job(1, 1, targeting=create_arm(entry, 0, 50))
    with pytest.raises(RefusalError, match="entry_job is 'absent'"):
        await create_job(1, 1, targeting=TargetingConfig(entry_job="absent"))


async def test_simulator_trains_the_arms_of_a_stopped_entry_job(create_job, tmp_path):
    entry = await create_job(1, 1)
    await entry.operator.stop_job(entry.job_id)
    settings = {"max_version": 2, "goal_count": 1, "deadline_seconds": 5}
    arms = [
        await create_job(
            4, 1, targeting=create_arm(entry, start, start + 50, min_app_version="2"), **settings
        )
        for start in (0, 50)
    ]
    scenario_file = tmp_path / "scenario.toml"
    scenario_file.write_text(
        'time_scale = 100\nramp_up_seconds = 10\navailable_count = 60\ndeltas = "synthetic"\n'
        '[[groups]]\napp_version = "2.1"\n'
    )
    await run_command(entry, "simulate", scenario_file, f"--job-id={entry.job_id}", "--processes=1")
    for arm in arms:
        assert (await arm.operator.verify_version(arm.job_id, 2)).is_rederived
    # Continuing a finished job reserves its arm again.
    await create_job(1, 1, targeting=create_arm(entry, 0, 10))
    with pytest.raises(RefusalError, match="targeting overlaps"):
        await entry.operator.update_config(arms[0].job_id, {"max_version": 3})


async def test_javascript_client_is_routed_by_app_version(create_job):
    entry = await create_job(1, 1)
    targeting = TargetingConfig(entry_job=entry.job_id, app_versions=("7",))
    job = await create_job(1, 1, targeting=targeting, max_version=2)
    await entry.operator.stop_job(entry.job_id)
    await refresh_aggregators(entry)
    options = {"entryUrls": job.cluster.device_urls, "jobId": entry.job_id, "appVersion": "7"}
    script = f"""
        import {{ DeviceClient }} from {json.dumps(JAVASCRIPT_CLIENT.as_uri())};
        const client = new DeviceClient({json.dumps(options | {"token": job.devices[0].token})});
        const train = (model) => (model.get("b").values[0]++, {{ model, exampleCount: 1 }});
        for await (const receipt of client.runRounds(train)) console.log(receipt.job_id);
        console.log(client.state.highest_version, client.state.completed_round_id);
    """
    command = require_program("node"), "--input-type=module", "-e", script
    output = await asyncio.to_thread(subprocess.check_output, command, timeout=120, text=True)
    assert output.split() == [job.job_id, job.job_id, "0", "0"]


async def test_job_starts_from_a_version_with_a_larger_vocabulary(create_job, tmp_path):
    source = await create_job(1, 1)
    await publish_versions(source, 2)
    values = await source.wait_for_values(1)
    job, config_file = Job(source.cluster, source.transport), tmp_path / "job.toml"

    async def run_create(version=1, old_size=2, expected_code=0, settings=""):
        config_file.write_text(
            f"{settings}\n"
            "cohort_size = 1\ncheck_in_period_seconds = 0\nselection_window_seconds = 0.1\n"
            f'[optimizer]\nkind = "average"\n[targeting]\nentry_job = "{source.job_id}"\n'
            f'[source]\njob_id = "{source.job_id}"\nversion = {version}\n'
            f"old_vocabulary_size = {old_size}\nnew_vocabulary_size = 4\n"
        )
        arguments = "job", "create", f"--job-id={job.job_id}", f"--config={config_file}"
        return await run_command(job, *arguments, expected_code=expected_code)

    assert "version 9" in await run_create(version=9, expected_code=1)
    assert "old_vocabulary_size (3)" in await run_create(old_size=3, expected_code=1)
    description = f"version 1 of {source.job_id}; vocabulary 2 to 4"
    assert description in await run_create()
    assert "job_exists" in await run_create(version=2, expected_code=1)
    values["a"] += [sum(values["a"]) / 2] * 2
    assert decode_values(await job.operator.get_model(job.job_id, 0)) == values

    await refresh_aggregators(source)
    [device] = await source.open_round()
    await device.upload_values({"a": [0, 0, 0, 2], "b": [0]})
    assert (await job.wait_for_values(1))["a"][3] == values["a"][3] + 2
    provenance = (await job.operator.get_manifest(job.job_id, 1)).config.source
    assert (
        provenance.model_digest == (await job.operator.get_version(source.job_id, 1)).model_digest
    )
    await job.operator.release_version(source.job_id, 1, source_job_id=job.job_id, skip_gate=True)
    assert (await device.client.get_release()).model.version == 1
    with pytest.raises(RefusalError, match="source is fixed"):
        await job.operator.update_config(job.job_id, {"source": {"version": 2}})

    await job.operator.update_config(job.job_id, {"deadline_seconds": 77})
    await job.operator.stop_job(job.job_id)
    await delete_job(source)
    assert "other settings" in await run_create(expected_code=1)
    assert description in await run_create(settings="deadline_seconds = 77")


async def test_private_source_passes_on_its_spent_budget(create_job):
    private, public = await create_job(1, 1, **PRIVATE), await create_job(1, 1)
    operator = private.operator
    for job, settings in ((private, {}), (public, PRIVATE)):
        await job.open_round()
        await job.report_updates(({"a": [1, 1], "b": [1]}, 1))
        await job.wait_for_values(1)
        config = create_config(1, 1, source=SourceConfig(job.job_id, 1), **settings)
        with pytest.raises(RefusalError, match="allow_privacy_change"):
            await operator.create_job(f"{job.job_id}-changed", config)
        source = SourceConfig(job.job_id, 1, allow_privacy_change=True)
        config = create_config(1, 1, source=source, **settings)
        await operator.create_job(f"{job.job_id}-changed", config)

    spent_epsilon = (await operator.get_version(private.job_id, 1)).privacy.spent_epsilon
    source = SourceConfig(private.job_id, 1)
    for _ in range(2):
        config = create_config(1, 1, source=source, **PRIVATE)
        status = await operator.create_job(f"{source.job_id}-next", config)
        provenance, source = status.config.source, SourceConfig(status.job_id, 0)
        assert (provenance.spent_epsilon, provenance.spent_delta) == (spent_epsilon, 1e-6)
    with pytest.raises(RefusalError, match="needs it too"):
        await create_job(1, 1, targeting=TargetingConfig(entry_job=private.job_id))
    with pytest.raises(RefusalError, match="only a config with source"):
        await create_job(1, 1, source=source)


async def test_sdk_of_the_last_release_stays_in_the_entry_job(create_job):
    entry = await create_job(1, 1)
    await create_job(1, 1, targeting=create_arm(entry, 0, 100))
    await refresh_aggregators(entry)
    arguments = entry.cluster.device_urls, entry.job_id, entry.devices[0].token
    script = (
        "from rookfl.client import DeviceClient, TrainingResult\n"
        f"with DeviceClient(*{arguments!r}) as client:\n"
        "    print(client.run_round(lambda model, _: TrainingResult(model, 1)).receipt.job_id)"
    )
    command = *create_release_prefix(), sys.executable, "-c", script
    output = await asyncio.to_thread(subprocess.check_output, command, timeout=120, text=True)
    assert output.strip() == entry.job_id


async def test_restored_arm_is_routed_unless_it_overlaps(create_job, tmp_path):
    entry = await create_job(1, 1)
    arm = await create_job(1, 1, targeting=create_arm(entry, 0, 100))
    await back_up_job(arm.operator, arm.job_id, tmp_path)
    await delete_job(arm)
    other = await create_job(1, 1, targeting=create_arm(entry, 0, 10))
    arguments = "backup", "restore", tmp_path, arm.job_id
    assert "targeting overlaps" in await run_command(arm, *arguments, expected_code=1)
    await other.operator.stop_job(other.job_id)
    await run_command(arm, *arguments)
    await arm.operator.resume_job(arm.job_id)
    await refresh_aggregators(entry)
    [device] = await entry.open_round()
    assert device.assignment.job_id == arm.job_id


async def test_dashboard_lists_the_routed_jobs(create_job, pages):
    entry = await create_job(1, 1)
    config = JobConfig(targeting=create_arm(entry, 0, 50), source=SourceConfig(entry.job_id, 0))
    await entry.operator.create_job(f"{entry.job_id}-arm", config)
    for page in pages:
        await open_job(page, entry)
        row = page.locator(f"#targeting-{entry.job_id}-arm")
        await expect(row).to_contain_text("arm 0% to 50%")
        await expect(row).to_contain_text(f"version 0 of {entry.job_id}")
        await assert_no_horizontal_overflow(page)


async def test_finished_arm_gets_only_the_devices_that_can_evaluate(create_job):
    entry = await create_job(1, 1)
    finished = await create_job(
        1, 1, targeting=create_arm(entry, 0, 100), max_version=1, min_metric_group_size=1
    )
    await publish_versions(finished, 1)
    successor = await create_job(1, 1, targeting=create_arm(entry, 0, 100))
    await finished.operator.start_evaluation(finished.job_id, 1)
    await refresh_aggregators(entry)
    client = entry.devices[0].client
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        assert (await client.wait_for_assignment(can_evaluate=True)).job_id == finished.job_id
        await successor.operator.stop_job(successor.job_id)
        await refresh_aggregators(entry)
        assert (await client.wait_for_assignment()).job_id == entry.job_id
