"""A restore reuses no number that a device may have seen, and the gap breaks no command."""

import asyncio
import json
import shutil

import pytest

from rookfl.client import AsyncDeviceClient, TrainingResult
from rookfl.cluster.archive import DirectoryArchive
from rookfl.cluster.backup.restore import restore_job
from rookfl.cluster.backup.saving import back_up_job
from rookfl.cluster.directory import NODE_FILE
from rookfl.core.records.releases import Gate
from rookfl.core.settings.retention import RetentionConfig
from rookfl.core.settings.targeting import TargetingConfig
from rookfl.protocol.errors import RefusalError
from rookfl.tensors import compute_digest
from testkit.deployment import run_rookfl
from testkit.jobs import Device, Job, create_config, decode_values
from testkit.operations import delete_job, run_command
from testkit.restores import delete_and_restore_job
from testkit.waiting import wait_until
from tests.integration.coordinator.blobs import get_job_directory, publish_versions
from tests.integration.operators import list_etcd_keys


async def publish_version(job, value=1):
    await job.open_round()
    await job.report_updates(({"a": [value, value], "b": [value]}, 1))
    return (await job.wait_for_round_end())[0].latest


async def test_restore_reuses_no_version_that_no_device_reports(
    create_job, create_cluster, tmp_path
):
    """Each cluster is lost after it has published what the only backup lacks."""
    lost_job = await create_job(1, 1)
    job_id, transport = lost_job.job_id, lost_job.transport
    await back_up_job(lost_job.operator, job_id, tmp_path)
    lost = await publish_version(lost_job)
    release = (await lost_job.operator.release_version(job_id, 1, skip_gate=True)).releases[-1]

    for value in (7, 8):
        job = Job(create_cluster(coordinator_count=1, aggregator_count=2), transport, job_id)
        await restore_job(job.operator, job_id, tmp_path)
        await job.operator.resume_job(job_id)
        job.devices = [device := Device(job, "returning")]
        arguments = job.cluster.device_urls, job_id, device.token, transport
        device.client = AsyncDeviceClient(
            *arguments, highest_version=lost.version, highest_release=release.number
        )
        device.client.completed_round_id = lost.round_id
        served = await device.client.get_release()
        assert served.model is None and served.release > release.number
        latest = await publish_version(job, value)
        assert device.assignment.model.version > lost.version and latest.round_id > lost.round_id
        assert (await job.wait_for_values(latest.version))["b"] == [10 + value]
        with pytest.raises(RefusalError, match="a restore has skipped it"):
            await job.operator.get_version(job_id, lost.version)
        status = await job.operator.release_version(job_id, latest.version, skip_gate=True)
        lost, release = latest, status.releases[-1]
        assert (await device.client.get_release()).model.version == latest.version


async def test_periodic_backup_between_two_restores_keeps_the_job_resumable(
    create_job, create_cluster, tmp_path
):
    """No device reports a version, and each restore replaces a lost cluster."""
    job = await create_job(1, 1)
    release = (await job.operator.release_version(job.job_id, 0, skip_gate=True)).releases[-1]
    for _ in range(2):
        await back_up_job(job.operator, job.job_id, tmp_path / "backup")
        lost = await publish_version(job)
        cluster = create_cluster(coordinator_count=1, aggregator_count=2)
        job = Job(cluster, job.transport, job.job_id)
        job.devices = [Device(job, "new")]
        status = await restore_job(
            job.operator, job.job_id, tmp_path / "backup", served_release=release.number
        )
        release = status.releases[-1]
        assert (status.state, release.model.version) == ("paused", 0)
        assert status.latest.version > lost.version
        assert (await job.operator.resume_job(job.job_id)).state == "running"


@pytest.mark.parametrize("option", ["--last-version", "--last-round", "--last-release"])
async def test_removed_option_names_the_upgrade_step(cluster, transport, tmp_path, option):
    arguments = "backup", "restore", tmp_path, "job", f"{option}=0"
    output = await run_command(Job(cluster, transport), *arguments, expected_code=1)
    assert "omit --last-version, --last-round and --last-release" in output


async def test_restored_job_keeps_its_remaining_rounds(create_job, tmp_path):
    job = await create_job(1, 1, max_version=3)
    await publish_versions(job, 1)
    await back_up_job(job.operator, job.job_id, tmp_path)
    await delete_job(job)
    output = await run_command(job, "backup", "restore", tmp_path, job.job_id)
    status = await job.operator.resume_job(job.job_id)
    assert f"max_version is now {status.latest.version + 2}" in output
    for expected_state in ("running", "finished"):
        await publish_version(job)
        assert (await job.operator.get_job(job.job_id)).state == expected_state
    with pytest.raises(RefusalError, match="max_version is 5, which a restore has skipped"):
        await job.operator.update_config(job.job_id, {"max_version": 5})
    changes = {"max_version": status.latest.version + 3}
    assert (await job.operator.update_config(job.job_id, changes)).state == "running"


async def test_commands_do_not_misread_the_versions_beside_a_gap(create_job, tmp_path):
    job = await create_job(1, 1)
    version = await delete_and_restore_job(job, tmp_path)
    await job.operator.archive_manifests(job.job_id, version, DirectoryArchive(tmp_path))
    output = await run_command(job, "verify", job.job_id)
    assert "need --archive" in output and "0 failed" in output

    await publish_version(job)
    output = await run_command(job, "job", "metrics", job.job_id, "--version=5", expected_code=1)
    assert "--version is 5, which a restore has skipped" in output


async def test_gate_compares_versions_on_both_sides_of_a_gap(create_job, tmp_path):
    job = await create_job(2, 1, min_metric_group_size=2)
    await delete_and_restore_job(job, tmp_path)
    version = (await publish_version(job)).version
    await job.operator.pause_job(job.job_id)
    await job.operator.start_evaluation(job.job_id, version, 0)

    def score_model(model, settings):
        return TrainingResult(model, 1, metrics={"loss": 20 - float(model["b"][0])})

    await asyncio.gather(*(device.client.run_round(score_model) for device in job.devices))
    await job.operator.wait_for_evaluation(job.job_id, 1)
    gate = Gate(min_locale_share=1)
    status = await job.operator.release_version(job.job_id, version, gate=gate, evaluation_id=1)
    assert (status.releases[-1].model.version, status.releases[-1].evaluation_id) == (version, 1)


async def test_lost_versions_do_not_displace_recent_models(create_job, tmp_path):
    job = await create_job(1, 1, retention=RetentionConfig(4, versions_per_doubling=0))
    await publish_versions(job, 3)
    await back_up_job(job.operator, job.job_id, tmp_path)
    stored_bytes = (await job.operator.get_job(job.job_id)).disk.stored_bytes
    for _ in range(20):
        await job.operator.roll_back_job(job.job_id, 0)
    await delete_job(job)

    status = await restore_job(job.operator, job.job_id, tmp_path)
    assert (status.first_model_version, status.kept_versions) == (1, (0,))
    assert status.disk.stored_bytes < 2 * stored_bytes
    await job.operator.resume_job(job.job_id)
    await publish_version(job)
    assert (await job.operator.get_job(job.job_id)).first_model_version == 2


async def test_commands_and_recovery_cross_gaps_and_pages(create_cluster, transport, tmp_path):
    job = Job(create_cluster(aggregator_count=2), transport)
    await job.create(create_config(1, 1, verifiable_version_count=1000))
    operator, job_id, backup = job.operator, job.job_id, tmp_path / "backup"
    versions = [0, (await publish_version(job)).version]
    for rollback_count in (99, 1):
        await back_up_job(operator, job_id, backup)
        await delete_job(job)
        await operator.restore_blob(job_id, 777, compute_digest(b"orphan"), b"orphan")
        versions.append((await restore_job(operator, job_id, backup)).latest.version)
        await operator.resume_job(job_id)
        versions.append((await publish_version(job)).version)
        for _ in range(rollback_count):
            versions.append((await operator.roll_back_job(job_id, 1)).latest.version)
    assert len(await list_etcd_keys(job.cluster, "versions/")) == 1 + len(versions) - 100

    async def run_json_command(*arguments):
        return json.loads(await run_command(job, *arguments, job_id, "--json"))

    assert (await run_json_command("verify"))["rederived_versions"] == versions[1:]
    listed = await run_json_command("job", "versions", "--count=1000")
    assert [item["version"] for item in reversed(listed)] == versions
    assert list(map(int, await run_json_command("job", "metrics")))[-1] == versions[-2]
    assert await operator.list_metrics(job_id) == []
    status_text = await run_command(job, "job", "status", job_id)
    assert f"version {versions[2]} follows version 1" in status_text
    assert "skipped" in await run_command(job, "verify", job_id, "--version=2", expected_code=1)
    for _ in range(2):
        await run_command(job, "job", "archive", job_id, backup, f"--before={versions[2]}")
    report = await run_json_command("verify", f"--archive={backup}")
    assert report["rederived_versions"] == versions[1:]
    await run_command(job, "backup", "create", backup)
    await run_rookfl("backup", "expire", backup, job_id)
    model_file = tmp_path / "model.safetensors"
    await run_rookfl("backup", "fetch", backup, job_id, "--version", versions[3], "-o", model_file)
    assert decode_values(model_file.read_bytes())["b"] == [12]

    # One coordinator loses its blobs, and another one its page of version records.
    emptied, damaged, intact = (
        get_job_directory(job, name).with_suffix(".2") for name in job.cluster.coordinator_names
    )
    expected_names = {"pages", *map(str, versions)}

    def list_names(directory):
        return {path.name for path in directory.glob("*/")}

    await wait_until(lambda: list_names(intact) == expected_names)
    name = job.cluster.coordinator_names[0]
    await asyncio.to_thread(job.cluster.stop_node, name)
    shutil.rmtree(emptied)
    await asyncio.to_thread(job.cluster.start)
    assert list_names(emptied) == expected_names
    await asyncio.to_thread(job.cluster.stop)
    shutil.rmtree(damaged / "pages")
    node_file = job.cluster.directory / job.cluster.coordinator_names[1] / NODE_FILE
    output = await run_rookfl("backup", "salvage", node_file, backup)
    assert f"saved up to version {versions[-1]}" in output


async def test_restored_stopped_arm_reserves_no_devices(create_job, tmp_path):
    entry = await create_job(1, 1)
    targeting = TargetingConfig(entry_job=entry.job_id, experiment=entry.job_id, arm=(0, 80))
    arm, operator = await create_job(1, 1, targeting=targeting), entry.operator
    await back_up_job(operator, arm.job_id, tmp_path)
    await delete_job(arm)
    await restore_job(operator, arm.job_id, tmp_path)
    await operator.stop_job(arm.job_id)
    await back_up_job(operator, arm.job_id, tmp_path)
    await operator.delete_job(arm.job_id)

    await create_job(1, 1, targeting=targeting)
    assert (await restore_job(operator, arm.job_id, tmp_path)).state == "stopped"
    with pytest.raises(RefusalError, match="job_finished"):
        await operator.resume_job(arm.job_id)
