"""Where a restore's bounds come from, and what happens if they are too low."""

import asyncio
import contextlib
import logging
import re

import pytest

from rookfl.cluster.backup import back_up_job, restore_job
from rookfl.coordinator.restore_bounds import log_restore_bounds
from rookfl.core.config import JobConfig
from rookfl.core.settings.targeting import TargetingConfig
from rookfl.node.monitoring.logs import BURST_RECORD_COUNT, RateLimitFilter
from rookfl.protocol.errors import RefusalError
from rookfl.storage.state.records import decode_job
from rookfl.system.errors import ClusterError
from testkit.jobs import Device, Job, create_config, send_request
from testkit.known_bugs import expect_bug, mark_known_bug
from testkit.waiting import WAIT_TIMEOUT_SECONDS
from tests.integration.test_blob_recovery import publish_versions
from tests.integration.test_disk_space import read_log, wait_for_state
from tests.integration.test_job_deletion import delete_job
from tests.integration.test_retention import run_command
from tests.unit.test_restore import create_history


async def test_log_has_the_bounds_of_every_version_round_and_release(create_cluster, transport):
    job = Job(create_cluster(coordinator_count=1, aggregator_count=2), transport)
    await job.create(create_config(1, 1))
    [name], operator = job.cluster.coordinator_names, job.operator

    def read_bounds():
        pattern = r"bounds: --last-version (\d+) --last-round (\d+) --last-release (\d+)"
        return [tuple(map(int, item)) for item in re.findall(pattern, read_log(job.cluster, name))]

    await operator.release_version(job.job_id, 0, skip_gate=True)
    record = (await publish_versions(job, 1))[1]
    assert read_bounds()[-1] == (1, record.round_id, 1)
    await operator.roll_back_job(job.job_id, 0)
    assert read_bounds()[-1][0] == 2


def test_rate_limit_drops_no_bounds(caplog):
    job = decode_job(create_history(JobConfig(), version_count=1)[0].job_record)
    with caplog.at_level(logging.INFO):
        log_restore_bounds(None, job)
    [record], rate_limit = caplog.records, RateLimitFilter()
    assert all(rate_limit.filter(record) for _ in range(2 * BURST_RECORD_COUNT))


async def test_backup_during_a_second_restore_keeps_the_job_resumable(create_job, tmp_path):
    job = await create_job(1, 1)
    operator, job_id = job.operator, job.job_id
    await operator.release_version(job_id, 0, skip_gate=True)
    await back_up_job(operator, job_id, tmp_path)
    await operator.withdraw_release(job_id, 1)
    await delete_job(job)
    status = await restore_job(operator, job_id, tmp_path, 0, 99, (), 2, served_release=1)
    url = f"{job.cluster.device_urls[0]}/v1/jobs/{job_id}/latest?highest_version=1"
    reply = await send_request(job.transport, "GET", url, job.devices[0].token, is_retried=False)
    assert reply.json["code"] == "version_behind"
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while not (await operator.get_job(job_id)).reported_versions:
            await send_request(job.transport, "GET", url, job.devices[0].token, is_retried=False)

    await operator.stop_job(job_id)
    await operator.withdraw_release(job_id, status.releases[-1].number)
    with pytest.raises(ClusterError, match="can be restored again"):
        await back_up_job(operator, job_id, tmp_path)
    await operator.delete_job(job_id)
    status = await restore_job(operator, job_id, tmp_path, 1, 199, (), 9, served_release=1)
    assert (status.state, status.releases[-1].model.version) == ("paused", 0)


async def test_two_devices_pause_a_job_whose_restore_reuses_a_version(
    create_job, create_cluster, tmp_path
):
    lost_job = await create_job(1, 1)
    await back_up_job(lost_job.operator, lost_job.job_id, tmp_path)
    await delete_job(lost_job)
    cluster = create_cluster(coordinator_count=1, aggregator_count=2)
    job = Job(cluster, lost_job.transport, lost_job.job_id)
    job.devices = [Device(job, "new")]
    await restore_job(job.operator, job.job_id, tmp_path, 0, 99)
    await job.operator.resume_job(job.job_id)

    async def report_version(name, expected_count):
        url, token = (
            f"{cluster.device_urls[0]}/v1/jobs/{job.job_id}/check-in",
            Device(job, name).token,
        )
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while True:
                body = b'{"highest_version": 1}'
                reply = await send_request(job.transport, "POST", url, token, None, body, False)
                count = len((await job.operator.get_job(job.job_id)).reported_versions)
                if (reply.json["code"], count) == ("version_behind", expected_count):
                    return

    for _ in range(3):
        await report_version("first", 1)
    assert "knew version 1" in await run_command(job, "job", "status", job.job_id)
    await job.open_round()
    await report_version("second", 2)
    status = await wait_for_state(job, "paused")
    assert (status.active_round, status.latest.version) == (None, 0)

    # The operator has the last word.
    await job.operator.resume_job(job.job_id)
    await report_version("third", 2)
    await publish_versions(job, 1)


@mark_known_bug("low-restore-bound-reuses-version")
async def test_restore_reuses_no_version_that_no_device_reports(
    create_job, create_cluster, tmp_path
):
    lost_job = await create_job(1, 1)
    await back_up_job(lost_job.operator, lost_job.job_id, tmp_path)
    lost_record = (await publish_versions(lost_job, 1))[1]
    await delete_job(lost_job)
    cluster = create_cluster(coordinator_count=1, aggregator_count=2)
    job = Job(cluster, lost_job.transport, lost_job.job_id)
    job.devices = [Device(job, "new")]
    await restore_job(job.operator, job.job_id, tmp_path, 0, 99)
    await job.operator.resume_job(job.job_id)

    await job.open_round()
    await job.report_updates(({"a": [7, 7], "b": [7]}, 1))
    status, _ = await job.wait_for_round_end()
    assert status.latest.model_digest != lost_record.model_digest
    with expect_bug():
        assert status.latest.version != lost_record.version


@pytest.mark.parametrize(
    "has_periodic_backup",
    [False, pytest.param(True, marks=mark_known_bug("backup-saves-stop-of-unreported-restore"))],
)
async def test_backup_during_a_second_restore_needs_no_device_report(
    create_job, tmp_path, has_periodic_backup
):
    job = await create_job(1, 1)
    operator, job_id = job.operator, job.job_id
    await back_up_job(operator, job_id, tmp_path)
    await delete_job(job)
    assert (await restore_job(operator, job_id, tmp_path, 0, 99)).state == "paused"

    await operator.stop_job(job_id)
    if has_periodic_backup:
        # A backup may refuse to replace the saved record.
        with contextlib.suppress(ClusterError):
            await back_up_job(operator, job_id, tmp_path)
    await operator.delete_job(job_id)
    status = await restore_job(operator, job_id, tmp_path, 1, 199)
    with expect_bug():
        assert status.state == "paused"


async def test_restored_stopped_arm_reserves_no_devices(create_job, tmp_path):
    entry = await create_job(1, 1)
    targeting = TargetingConfig(entry_job=entry.job_id, experiment=entry.job_id, arm=(0, 80))
    arm, operator = await create_job(1, 1, targeting=targeting), entry.operator
    await back_up_job(operator, arm.job_id, tmp_path)
    await delete_job(arm)
    await restore_job(operator, arm.job_id, tmp_path, 0, 99)
    await operator.stop_job(arm.job_id)
    await back_up_job(operator, arm.job_id, tmp_path)
    await operator.delete_job(arm.job_id)

    await create_job(1, 1, targeting=targeting)
    assert (await restore_job(operator, arm.job_id, tmp_path, 9, 199)).state == "stopped"
    with pytest.raises(RefusalError, match="job_finished"):
        await operator.resume_job(arm.job_id)
