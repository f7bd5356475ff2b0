"""A coordinator whose disk is emptied, reverted, damaged, hung or used twice."""

import asyncio
import shutil
import signal

import pytest

from rookfl.cluster.backup.files import read_backup
from rookfl.cluster.directory import NODE_FILE
from rookfl.cluster.salvage import salvage_jobs
from rookfl.storage.etcd.transactions import Transaction
from rookfl.storage.state.records import format_version_key
from testkit.deployment import DELTA, DEVICE_COUNT, Deployment, run_rookfl
from testkit.jobs import WAIT_TIMEOUT_SECONDS, Job, create_config, send_request
from testkit.operations import connect_store
from testkit.waiting import wait_until
from tests.integration.coordinator.addresses import (
    have_loaded_addresses,
    kill_node,
    set_coordinator_host,
)
from tests.integration.coordinator.blobs import (
    get_job_directory,
    list_intact_blobs,
    publish_versions,
    wait_for_blobs,
)

# The scrub would hide a failure: it repairs a short history within seconds.
DISABLED_SCRUB = """
from rookfl.coordinator.replication import recovery
recovery._SCRUB_PAUSE_SECONDS, recovery._PROGRESS_INTERVAL_SECONDS = 1e6, 0.5
"""
LOSS_AFTER_PROGRESS_READ = """
import pathlib, shutil

def read_progress(self, job, read=recovery.BlobRecovery._read_progress):
    progress, trigger = read(self, job), pathlib.Path(__file__).with_name("lost_directory")
    if trigger.exists() and 0 < progress.version_count <= job.latest.version:
        shutil.move(trigger.read_text(), trigger.with_name("lost"))
        trigger.unlink()
    return progress

recovery.BlobRecovery._read_progress = read_progress
"""
LOSS_BEFORE_FIRST_PROGRESS = """
import pathlib, shutil

def advance_progress(self, *arguments, advance=recovery.BlobRecovery._advance_progress):
    if (trigger := pathlib.Path(__file__).with_name("lost_directory")).exists():
        shutil.move(trigger.read_text(), trigger.with_name("lost"))
        trigger.unlink()
    advance(self, *arguments)

recovery.BlobRecovery._advance_progress = advance_progress
"""
BLOCKING_SYNC = """
import os, pathlib, time

def wrap_sync(sync):
    def block_sync(descriptor):
        while pathlib.Path(__file__).with_name("frozen").exists():
            time.sleep(0.1)
        sync(descriptor)
    return block_sync

os.fsync, os.fdatasync = wrap_sync(os.fsync), wrap_sync(os.fdatasync)
"""


async def restart_with_code(cluster, name, directory, code):
    """Restart the node. Its interpreter runs `code` first."""
    directory.mkdir()
    (directory / "sitecustomize.py").write_text(code)
    cluster.command_prefixes[name] = ["env", f"PYTHONPATH={directory}"]
    await asyncio.to_thread(cluster.stop_node, name)
    await asyncio.to_thread(cluster.start)


@pytest.mark.parametrize("lost_path", [".", "blobs/{job_id}"])
async def test_disk_that_is_emptied_under_a_coordinator_is_refilled(
    create_cluster, transport, tmp_path, lost_path
):
    cluster = create_cluster(aggregator_count=2)
    job, name = Job(cluster, transport), cluster.coordinator_names[0]
    await restart_with_code(cluster, name, tmp_path / "code", DISABLED_SCRUB)
    await job.create(create_config(1, 1))
    records = await publish_versions(job, 2)
    await wait_for_blobs(job, [record.digests for record in records])
    directory = get_job_directory(job, name)
    expected = list_intact_blobs(directory)

    path = (directory.parents[1] / lost_path.format(job_id=job.job_id)).resolve()
    path.rename(tmp_path / "lost")
    await job.operator.roll_back_job(job.job_id, 0)
    await wait_until((directory / "progress").exists)
    await asyncio.to_thread(cluster.stop_node, name, signal.SIGKILL)
    await asyncio.to_thread(cluster.start)
    assert list_intact_blobs(directory) >= expected


async def test_directory_that_is_lost_while_its_progress_is_saved_is_refilled(
    create_cluster, transport, tmp_path
):
    cluster = create_cluster(aggregator_count=2)
    job, name = Job(cluster, transport), cluster.coordinator_names[0]
    code, trigger = DISABLED_SCRUB + LOSS_AFTER_PROGRESS_READ, tmp_path / "code/lost_directory"
    await restart_with_code(cluster, name, trigger.parent, code)
    await job.create(create_config(1, 1))
    directory = get_job_directory(job, name)
    await wait_until((directory / "progress").exists)
    expected = list_intact_blobs(directory)
    trigger.write_text(str(directory))
    await publish_versions(job, 1)
    await wait_until(lambda: not trigger.exists() and (directory / "progress").exists())
    assert list_intact_blobs(directory) >= expected


async def test_directory_that_is_lost_before_its_first_progress_is_refilled(
    create_cluster, transport, tmp_path
):
    cluster = create_cluster(aggregator_count=2)
    job, name = Job(cluster, transport), cluster.coordinator_names[0]
    code, trigger = DISABLED_SCRUB + LOSS_BEFORE_FIRST_PROGRESS, tmp_path / "code/lost_directory"
    await restart_with_code(cluster, name, trigger.parent, code)
    directory = get_job_directory(job, name)
    trigger.write_text(str(directory))
    await job.create(create_config(1, 1))
    await wait_until(lambda: not trigger.exists() and (directory / "progress").exists())
    assert list_intact_blobs(directory) == list_intact_blobs(trigger.with_name("lost")) != set()


async def test_copy_whose_progress_is_ahead_of_its_blobs_is_refilled(
    create_cluster, transport, tmp_path
):
    cluster = create_cluster(aggregator_count=2)
    job, name = Job(cluster, transport), cluster.coordinator_names[0]
    await restart_with_code(cluster, name, tmp_path / "code", DISABLED_SCRUB)
    await job.create(create_config(1, 1))
    await publish_versions(job, 1)
    directory = get_job_directory(job, name)
    path = directory / "progress"
    await wait_until(lambda: path.exists() and '"version_count":2' in path.read_text())
    await asyncio.to_thread(cluster.stop_node, name, signal.SIGKILL)
    expected = list_intact_blobs(directory)

    original = directory.parent.rename(tmp_path / "original")
    shutil.copytree(original, directory.parent, ignore=shutil.ignore_patterns("1"))
    await asyncio.to_thread(cluster.start)
    assert list_intact_blobs(directory) == expected


async def test_damaged_progress_does_not_hide_a_missing_version(
    create_cluster, transport, tmp_path
):
    cluster = create_cluster(aggregator_count=2)
    job, name = Job(cluster, transport), cluster.coordinator_names[0]
    await restart_with_code(cluster, name, tmp_path / "code", DISABLED_SCRUB)
    await job.create(create_config(1, 1))
    await publish_versions(job, 1)
    directory = get_job_directory(job, name)
    path = directory / "progress"
    await wait_until(lambda: path.exists() and '"version_count":2' in path.read_text())
    await asyncio.to_thread(cluster.stop_node, name)
    records = await publish_versions(job, 2)

    path.write_text(path.read_text().replace('"version_count":2', '"version_count":6'))
    await asyncio.to_thread(cluster.start)
    for record in records:
        assert (directory / str(record.version) / record.model_digest).exists()


async def test_removal_waits_while_only_the_removed_disk_has_an_intact_model(tmp_path):
    async with Deployment(tmp_path, 4, 2) as deployment:
        job = await deployment.create_job()
        await job.open_round()
        await job.report_updates(*[(DELTA, 1)] * DEVICE_COUNT)
        record = await job.operator.wait_for_version(job.job_id, 1, WAIT_TIMEOUT_SECONDS)
        paths = [
            tmp_path / "data" / name / "blobs" / job.job_id / "1" / record.model_digest
            for name in ("c0", "c1", "c2", "c3")
        ]
        await wait_until(lambda: all(path.exists() for path in paths))
        await kill_node(deployment, "c0")
        await set_coordinator_host(deployment, "c0", None)
        await wait_until(lambda: have_loaded_addresses(deployment))
        for path in paths[1:]:
            path.write_bytes(b"corrupt")

        url = deployment.files.operator_urls[0] + "/v1/cluster/nodes/c0"
        request = job.transport, "DELETE", url, job.cluster.operator_token
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while True:
                reply = await send_request(*request, is_retried=False)
                assert reply.status == 503, reply.body
                if "has every version of job" in reply.json["message"]:
                    break
                await asyncio.sleep(0.1)

        shutil.copy(paths[0], paths[1])
        assert (await send_request(*request)).status == 200
        assert {path.read_bytes() for path in paths} == {paths[0].read_bytes()}


async def test_leader_with_a_hung_disk_is_replaced_and_returns(create_cluster, transport, tmp_path):
    cluster = create_cluster(aggregator_count=2)
    for name in cluster.coordinator_names:
        await restart_with_code(cluster, name, tmp_path / name, BLOCKING_SYNC)
    job = Job(cluster, transport)
    await job.create(create_config(1, 1))
    leader = (await job.operator.get_cluster()).leader
    marker = tmp_path / leader / "frozen"
    marker.touch()
    try:
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while (await job.operator.get_cluster()).leader in (leader, None):  # noqa: ASYNC110
                await asyncio.sleep(0.2)
            while await asyncio.to_thread(cluster.is_node_ready, leader):  # noqa: ASYNC110
                await asyncio.sleep(0.2)
        records = await publish_versions(job, 2)
    finally:
        marker.unlink()
    await asyncio.to_thread(cluster.wait_until_ready)
    await wait_for_blobs(job, [record.digests for record in records])


async def test_second_process_leaves_the_data_directory_alone(cluster):
    name = cluster.coordinator_names[0]
    path = cluster.read_node_config(name).data_directory / "blobs/.temporary/being-written"
    path.parent.mkdir(parents=True, exist_ok=True)
    path.touch()
    try:
        node_file = cluster.directory / name / NODE_FILE
        output = await run_rookfl("coordinator", node_file, expected_code=1)
        assert path.exists()
        assert "another coordinator is running" in output
    finally:
        path.unlink(missing_ok=True)


async def test_salvage_saves_the_other_jobs_beside_a_damaged_record(
    create_cluster, transport, tmp_path
):
    cluster = create_cluster(coordinator_count=1, aggregator_count=2)
    damaged, intact = Job(cluster, transport), Job(cluster, transport)
    for job in (damaged, intact):
        await job.create(create_config(1, 1))
    key = format_version_key(damaged.job_id, 0)
    async with connect_store(cluster) as store:
        content = await store.read_value(key)
        await store.transact(Transaction(key, puts={key: content[:-1] + bytes([content[-1] ^ 1])}))
    await asyncio.to_thread(cluster.stop)

    config = cluster.read_node_config(cluster.coordinator_names[0])
    await salvage_jobs(config, tmp_path)
    assert read_backup(tmp_path, intact.job_id).missing_blobs == []
