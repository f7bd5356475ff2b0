"""Key holders, aggregators and leaders fail during secure rounds."""

import asyncio
import os
import signal
import sys

import pytest

from rookfl.client import RefusalError
from rookfl.cluster.local import LOG_FILE, LocalCluster
from rookfl.key_holder.endorsement_counts import DATABASE_FILE
from testkit.jobs import Job
from testkit.secure_jobs import (
    MODEL,
    SIZE,
    check_version,
    create_secure_config,
    create_updates,
    publish_round,
    wait_for_blocked_reason,
)
from testkit.waiting import wait_until
from tests.integration import crash_points
from tests.integration.coordinator.leader.job_setup import LARGE_VALUE_COUNT


@pytest.fixture
async def job(create_cluster, transport):
    job = Job(await asyncio.to_thread(create_cluster, use_key_holders=True), transport)
    await job.create(create_secure_config(4, 4), MODEL)
    return job


def send_signal(cluster, holder_indices, signal_number):
    for index in holder_indices:
        name = cluster.key_holder_names[index]
        if signal_number == signal.SIGKILL:
            cluster.stop_node(name, signal_number)
        else:
            os.kill(cluster.get_process_ids()[name], signal_number)


async def upload_updates(devices, updates):
    pairs = zip(devices, updates, strict=True)
    return await asyncio.gather(*(device.upload_values(*update) for device, update in pairs))


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
async def test_round_survives_the_failure_of_any_one_holder(job, signal_number):
    updates = create_updates(4)
    for index in range(4):
        devices = await job.open_round()
        assert len(devices[0].assignment.secure.descriptor.attempt_keys) == 4
        receipts = await upload_updates(devices[:2], updates[:2])
        send_signal(job.cluster, [index], signal_number)
        receipts += await upload_updates(devices[2:], updates[2:])
        await check_version(job, index + 1, updates, receipts)
        assert {receipt.round_id for receipt in receipts} == {index + 1}, "an attempt was lost"
        if index == 3:
            await publish_round(job, 5)
            assert job.devices[0].assignment.secure.descriptor.holder_indices == [0, 1, 2]
        if signal_number == signal.SIGSTOP:
            send_signal(job.cluster, [index], signal.SIGCONT)
        await asyncio.to_thread(job.cluster.start)


async def test_holder_that_missed_the_updates_replaces_its_partner(job):
    devices, updates = await job.open_round(), create_updates(4)
    send_signal(job.cluster, [0], signal.SIGSTOP)
    receipts = await upload_updates(devices[:3], updates[:3])
    send_signal(job.cluster, [1], signal.SIGKILL)
    send_signal(job.cluster, [0], signal.SIGCONT)
    receipts += await upload_updates(devices[3:], updates[3:])

    await check_version(job, 1, updates, receipts)
    assert list((await job.operator.get_manifest(job.job_id, 1)).secure.signatures) == [0, 2, 3]


async def test_two_paused_holders_block_the_round_until_they_resume(job):
    devices, updates = await job.open_round(), create_updates(4)
    send_signal(job.cluster, [0, 2], signal.SIGSTOP)
    uploads = asyncio.create_task(upload_updates(devices, updates))
    await wait_for_blocked_reason(job, "no update can be accepted: fewer than 3 key holders")
    assert not uploads.done()
    send_signal(job.cluster, [0, 2], signal.SIGCONT)

    await check_version(job, 1, updates, await uploads)
    assert (await job.operator.get_job(job.job_id)).state == "running"


async def test_shard_leaves_an_aggregator_that_cannot_use_the_holders(job):
    name = job.cluster.aggregator_names[0]
    for address in job.cluster.read_node_config(name).key_holders:
        address.token_file.write_text("0" * 64)
    # The aggregator reloads its tokens only once per second.
    log_file = job.cluster.directory / name / LOG_FILE
    await wait_until(lambda: log_file.read_text().count("access.token, key IDs") >= 4)
    job = Job(job.cluster, job.transport)
    await job.create(create_secure_config(12, 12), MODEL)
    receipts = await publish_round(job, 1)

    assert {receipt.round_id for receipt in receipts} == {1}
    assert "giving up shard" in log_file.read_text()


async def test_two_restarted_holders_cost_one_attempt(job):
    devices = await job.open_round()
    await upload_updates(devices[:2], create_updates(2))
    send_signal(job.cluster, [0, 1], signal.SIGKILL)
    await asyncio.to_thread(job.cluster.start)
    assert "cannot unmask the round" in (await job.wait_for_round_end())[1].abandon_reason

    send_signal(job.cluster, [0, 1], signal.SIGKILL)
    opening = asyncio.create_task(job.open_round())
    await wait_for_blocked_reason(job, "no secure round can open: fewer than 3 key holders")
    await asyncio.to_thread(job.cluster.start)
    await opening
    await publish_round(job, 1, is_open=True)


async def abandon_round_and_wipe_holders(job, holder_indices):
    """Three of the four devices have then reported on version 0."""
    await job.open_round()
    await job.operator.pause_job(job.job_id)
    await job.report_updates(*create_updates(3))
    assert (await job.wait_for_round_end())[1].abandon_reason
    send_signal(job.cluster, holder_indices, signal.SIGKILL)
    for index in holder_indices:
        directory = job.cluster.directory / job.cluster.key_holder_names[index]
        (database_file,) = directory.glob(f"**/{DATABASE_FILE}")
        database_file.unlink()
    await asyncio.to_thread(job.cluster.start)
    await job.operator.resume_job(job.job_id)


async def test_retry_omits_a_holder_that_has_lost_its_disk(job):
    await abandon_round_and_wipe_holders(job, [2])
    for version, expected_indices in [(1, [0, 1, 3]), (2, [0, 1, 2, 3])]:
        await publish_round(job, version)
        assert job.devices[0].assignment.secure.descriptor.holder_indices == expected_indices


async def test_job_names_the_rollback_after_two_holders_have_lost_their_disks(job):
    await abandon_round_and_wipe_holders(job, [0, 2])
    devices = await job.open_round()
    with pytest.raises(RefusalError, match="may be in a released sum"):
        await devices[0].upload_values({"w": [1] * SIZE})
    await job.report_updates()
    await wait_for_blocked_reason(job, "`rookfl job rollback --to 0`")
    await job.operator.roll_back_job(job.job_id, 0)
    await publish_round(job, 2)


SMALL_MODEL_POINTS = [
    "after_add_masked_update",
    "before_commit_shard",
    "after_commit_draining",
    "before_commit_drained_shard",
    "after_commit_sealed",
    "after_sign_list",
    "before_release_sums",
]
UNMASKING_POINTS = [
    "after_create_attempt_keys",
    "after_commit_open",
    "after_register_report",
    "after_endorse_list",
    "after_fetch_mask_sums",
]
LARGE_MODEL_POINTS = [
    "after_close_shard",
    "before_commit_sealed",
    "after_endorse_list",
    "after_store_publication",
]


@pytest.mark.parametrize(
    ("points", "size"),
    [
        (SMALL_MODEL_POINTS, SIZE),
        ([*UNMASKING_POINTS, "after_store_publication"], SIZE),
        (LARGE_MODEL_POINTS, LARGE_VALUE_COUNT),
    ],
)
async def test_round_publishes_every_update_once_despite_a_crash(tmp_path, transport, points, size):
    trigger_file = tmp_path / "crash-point"
    cluster = LocalCluster.create(tmp_path / "cluster", use_key_holders=True)
    prefix = [sys.executable, "-P", crash_points.__file__, str(trigger_file)]
    cluster.command_prefixes.update(dict.fromkeys(cluster.process_names, prefix))
    with cluster:
        job = Job(cluster, transport)
        await job.create(create_secure_config(6, 6, clip_norm=1000.0), {"w": [0] * size})
        for version, point in enumerate(points, start=1):
            trigger_file.write_text(point)
            receipts = await publish_round(job, version, size=size)

            assert trigger_file.with_suffix(".reached").read_text() == point
            assert {receipt.round_id for receipt in receipts} == {version}, "an attempt was lost"
            # A leader that died had stored its result, so other bytes would add blobs.
            record = await job.operator.get_version(job.job_id, version)
            pattern = f"**/blobs/{job.job_id}/{version}/{'?' * 64}*"
            assert {path.stem for path in tmp_path.glob(pattern)} == set(record.digests), point
            await wait_until(lambda: len(cluster.get_process_ids()) < len(cluster.process_names))
            await asyncio.to_thread(cluster.start)


async def test_sealed_round_waits_for_two_paused_holders(job):
    devices, updates = await job.open_round(), create_updates(3)
    await job.operator.update_config(job.job_id, {"quorum": 3})
    await job.report_updates()
    await job.open_round()
    receipts = await upload_updates(devices[:3], updates)
    send_signal(job.cluster, [1, 3], signal.SIGSTOP)
    await devices[3].abort_update()
    await wait_for_blocked_reason(job, "sealed round cannot proceed: fewer than 3 key holders")
    send_signal(job.cluster, [1, 3], signal.SIGCONT)
    await check_version(job, 1, updates, receipts)
