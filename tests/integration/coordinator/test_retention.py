"""Retention, pins, archives, version pages and the round interval on a real cluster."""

import asyncio
import json
import shutil
import signal
import time

import pytest

from rookfl.client import OperatorClient
from rookfl.cluster.archive import DirectoryArchive
from rookfl.cluster.salvage import salvage_jobs
from rookfl.core.config import RetentionConfig
from rookfl.protocol.errors import RefusalError
from testkit.jobs import Job, create_config, decode_values, send_request
from testkit.operations import run_command
from testkit.waiting import WAIT_TIMEOUT_SECONDS, wait_until
from tests.integration.coordinator.blobs import (
    get_job_directory,
    publish_versions,
    wait_for_blobs,
)
from tests.integration.operators import list_etcd_keys


async def test_policy_keeps_recent_thinned_and_pinned_models(create_job):
    job = await create_job(1, 1)
    records = await publish_versions(job, 12)
    assert "Pinned   3" in await run_command(job, "job", "pin", job.job_id, "--version=3")
    policy = {"recent_version_count": 4, "versions_per_doubling": 1}
    status = await job.operator.update_config(job.job_id, {"retention": policy})
    assert (status.first_model_version, status.kept_versions) == (9, (0, 3, 8))

    async def wait_for_kept_models(*versions):
        old = [r.permanent_digests[: 1 + (r.version in versions)] for r in records[:9]]
        await wait_for_blobs(job, old + [record.digests for record in records[9:]])

    await wait_for_kept_models(0, 3, 8)
    report = json.loads(await run_command(job, "verify", job.job_id, "--json"))
    assert (report["rederived_versions"], report["failed_versions"]) == ([9, 10, 11, 12], {})
    for command, version, message in [
        (job.operator.pin_version, 4, "no model to pin"),
        (job.operator.pin_version, 13, "no version 13"),
        (job.operator.unpin_version, 8, "not pinned"),
    ]:
        with pytest.raises(RefusalError, match=message):
            await command(job.job_id, version)

    await job.operator.prune_job(job.job_id, 5)
    await wait_for_kept_models(3, 8)
    assert decode_values(await job.operator.get_model(job.job_id, 3))["b"] == [13]
    await run_command(job, "job", "unpin", job.job_id, "--version=3")
    await wait_for_kept_models(8)
    status = await job.operator.update_config(job.job_id, {"retention": None})
    assert (status.first_model_version, status.kept_versions) == (9, (8,))
    status = await job.operator.roll_back_job(job.job_id, 8)
    assert status.latest.model_digest == records[8].model_digest


async def test_archived_manifests_leave_the_cluster_and_still_verify(create_job, tmp_path):
    job = await create_job(1, 1)
    records = await publish_versions(job, 8)
    url = f"{job.cluster.operator_urls[0]}/v1/jobs/{job.job_id}/archive"
    body = json.dumps({"before_version": 4, "manifest_digest": "0" * 64}).encode()
    reply = await send_request(job.transport, "POST", url, job.cluster.operator_token, body=body)
    reply.assert_refusal(400, "invalid_request", "not that of version 3")
    await job.operator.archive_manifests(job.job_id, 2, DirectoryArchive(tmp_path))
    await run_command(job, "job", "archive", job.job_id, tmp_path, "--before=4")

    await wait_for_blobs(job, [record.digests[record.version < 4 :] for record in records])
    with pytest.raises(RefusalError, match="archived"):
        await job.operator.get_manifest(job.job_id, 3)
    assert "versions below 5 need --archive" in await run_command(job, "verify", job.job_id)
    await job.operator.roll_back_job(job.job_id, 2)
    verify = "verify", job.job_id, "--json", f"--archive={tmp_path}"
    assert json.loads(await run_command(job, *verify))["rederived_versions"] == list(range(1, 10))

    [path] = tmp_path.glob("blobs/*/2/*")
    shutil.copy(next(tmp_path.glob("blobs/*/1/*")), path)
    output = await run_command(job, *verify, expected_code=1)
    assert list(json.loads(output[output.index("{") :])["failed_versions"]) == ["2", "3"]


async def test_old_version_records_leave_etcd_and_survive_lost_disks(
    create_cluster, transport, tmp_path
):
    cluster = create_cluster(aggregator_count=2)
    job = Job(cluster, transport)
    await job.create(create_config(1, 1, retention=RetentionConfig(4, 1)))
    [device] = await job.open_round()
    [receipt] = await job.report_updates(({"a": [1, 1], "b": [1]}, 1))
    records = [await job.operator.wait_for_version(job.job_id, version) for version in (0, 1)]
    records += [(await job.operator.roll_back_job(job.job_id, 0)).latest for _ in range(103)]
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while len(await list_etcd_keys(cluster, "versions/")) != 1 + 5:  # noqa: ASYNC110
            await asyncio.sleep(0.1)
    assert await device.get_status() == receipt

    name = cluster.coordinator_names[0]
    config = cluster.read_node_config(name)
    await asyncio.to_thread(cluster.stop_node, name, signal.SIGKILL)
    shutil.rmtree(config.data_directory / "blobs")
    await asyncio.to_thread(cluster.start)
    operator = OperatorClient([config.listener.url], cluster.operator_token, transport)
    assert await operator.get_version(job.job_id, 57) == records[57]
    await wait_until((get_job_directory(job, name) / "progress").exists)

    # The catch-up after a restart skips the old versions. Only the scrub deletes there, later.
    await asyncio.to_thread(cluster.stop_node, name, signal.SIGKILL)
    unlisted_path = get_job_directory(job, name) / "1" / ("0" * 64)
    unlisted_path.touch()
    cluster.start_node(name)
    await operator.get_job(job.job_id)
    assert unlisted_path.exists()
    await wait_until(lambda: not unlisted_path.exists())

    await asyncio.to_thread(cluster.stop)
    [salvaged], errors = await salvage_jobs(config, tmp_path)
    assert (salvaged.backup.versions, salvaged.missing_blobs, errors) == (records, [], [])


@pytest.mark.parametrize("check_in_period_seconds", [0, 0.5])
async def test_round_interval_delays_versions_but_not_retries(create_job, check_in_period_seconds):
    job = await create_job(
        1, 1, round_interval_seconds=3600, check_in_period_seconds=check_in_period_seconds
    )
    await job.open_round()
    await job.report_updates()
    started_at = time.monotonic()
    await publish_versions(job, 1)
    status = await job.operator.get_job(job.job_id)
    opened_at = status.ended_rounds[-1].opened_at
    assert status.selecting_round.phase_started_at == pytest.approx(opened_at + 3600 - 0.1)
    assert status.disk.seconds_per_version == 3600

    interval_seconds = time.monotonic() - started_at + 1
    await job.operator.update_config(job.job_id, {"round_interval_seconds": interval_seconds})
    await job.open_round()
    status = await job.operator.get_job(job.job_id)
    assert status.active_round.opened_at >= opened_at + interval_seconds
