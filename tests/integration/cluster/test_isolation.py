"""A failing job beside a healthy one, and the loss of one of two failure domains."""

import asyncio
import signal

import msgspec
import pytest

from rookfl.cluster.backup.restore import restore_job
from rookfl.cluster.backup.saving import back_up_job
from rookfl.core.rounds.jobs import ShardHead
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.protocol.errors import RefusalError
from rookfl.storage.etcd.transactions import Transaction
from rookfl.storage.state import records
from rookfl.storage.state.checksums import decode_fields
from testkit.jobs import Job, create_config, list_update_ids
from testkit.operations import connect_store
from testkit.waiting import poll_until
from tests.integration.cluster_state import (
    UPDATE,
    check_job_publishes,
    check_reason_is_reported,
    list_version_directories,
    wait_for_state,
)


async def test_failing_blob_writes_block_only_their_job(create_job):
    job = await create_job(1, 1)
    term = (await job.operator.get_cluster()).term
    for path in list_version_directories(job, 1):
        path.parent.mkdir(exist_ok=True)
        path.touch()
    await job.open_round()
    receipts = await job.report_updates(UPDATE)
    assert "cannot store a blob" in (await wait_for_state(job, "blocked")).blocked_reason
    await check_reason_is_reported(job, "cannot store a blob")
    await check_job_publishes(await create_job(1, 1))

    for path in list_version_directories(job, 1):
        path.unlink()
    await job.wait_for_values(1)
    assert await job.get_update_ids(1) == list_update_ids(receipts)
    assert (await job.operator.get_job(job.job_id)).state == "running"
    assert (await job.operator.get_cluster()).term == term


async def test_model_that_no_aggregator_can_load_blocks_only_its_job(create_job):
    job = await create_job(1, 1)
    digest = (await job.operator.get_job(job.job_id)).latest.model_digest
    paths = [directory / digest for directory in list_version_directories(job, 0)]
    await check_job_publishes(other_job := await create_job(1, 1))
    content = paths[0].read_bytes()
    for path in paths:
        path.unlink()
    async with asyncio.TaskGroup() as task_group:
        task_group.create_task(check_job_publishes(job))
        assert "no intact copy" in (await wait_for_state(job, "blocked")).blocked_reason
        await check_job_publishes(other_job, version=2)
        assert all(node.is_ready for node in (await job.operator.get_cluster()).nodes)
        paths[0].write_bytes(content)


async def test_undecodable_job_record_blocks_only_its_job(create_job, cluster):
    job, other_job = await create_job(1, 1), await create_job(1, 1)
    await job.operator.pause_job(job.job_id)
    key, process_ids = records.JOB_PREFIX + job.job_id, cluster.get_process_ids()
    async with connect_store(cluster) as store:
        content = (await store.transact(Transaction(key)))[key]
        fields = decode_fields(content) | {"requested_state": "hibernating"}
        await store.transact(Transaction(key, puts={key: msgspec.msgpack.encode(fields)}))
        await check_reason_is_reported(job, "hibernating")
        await check_job_publishes(other_job)
        await store.transact(Transaction(key, puts={key: content}))
    await job.operator.resume_job(job.job_id)
    await check_job_publishes(job)
    assert cluster.get_process_ids() == process_ids


async def test_undecodable_job_is_not_taken_for_absent(create_job, cluster, tmp_path):
    job, trial, saved = [await create_job(1, 1) for _ in range(3)]
    operator, trial_id = job.operator, trial.job_id
    targeting = {"targeting": {"experiment": job.job_id, "arm": [0, 50]}}
    await operator.update_config(job.job_id, targeting)
    await operator.release_version(job.job_id, 0, source_job_id=trial_id, skip_gate=True)
    await operator.pause_job(job.job_id)
    await check_job_publishes(trial)
    await operator.release_version(trial_id, 0, skip_gate=True)
    staged = await create_job(1, 1)
    await operator.release_version(staged.job_id, 0, percentage=1, skip_gate=True)
    served = await create_job(1, 1)
    await check_job_publishes(served)
    await operator.release_version(served.job_id, 0, skip_gate=True)
    await operator.release_version(served.job_id, 1, percentage=20, skip_gate=True)
    await back_up_job(operator, saved.job_id, tmp_path)
    await operator.stop_job(saved.job_id)
    await operator.delete_job(saved.job_id)

    async def assert_refused(command):
        with pytest.raises(RefusalError, match=f"job '{job.job_id}' is blocked"):
            await command

    key = records.JOB_PREFIX + job.job_id
    async with connect_store(cluster) as store:
        content = await store.read_value(key)
        await store.transact(Transaction(key, puts={key: b"undecodable"}))
        try:
            await check_reason_is_reported(job, "cannot be decoded")
            await assert_refused(operator.update_config(trial_id, targeting))
            privacy = PrivacyConfig(5, 1e-8)
            await assert_refused(
                create_job(1, 1, privacy=privacy, max_example_count=1, clip_norm=1.0)
            )
            await assert_refused(restore_job(operator, saved.job_id, tmp_path))
            await operator.extend_rollout(staged.job_id, 1, 100)
            await operator.withdraw_release(staged.job_id, 1)
            await operator.release_version(trial_id, 1, percentage=1, skip_gate=True)
            await operator.extend_rollout(trial_id, 2, 100)
            await operator.withdraw_release(trial_id, 2)
            await operator.withdraw_release(served.job_id, 2)
            assert (await operator.get_job(served.job_id)).releases[-1].model.version == 0
            await operator.stop_job(staged.job_id)
            await assert_refused(operator.delete_job(staged.job_id))
        finally:
            await store.transact(Transaction(key, puts={key: content}))
    await operator.resume_job(job.job_id)
    await operator.delete_job(staged.job_id)
    assert (await restore_job(operator, saved.job_id, tmp_path)).state == "paused"


async def test_two_failure_domains_survive_the_loss_of_either(create_cluster, transport):
    cluster = create_cluster(coordinator_count=1, aggregator_count=2, domain_count=2)
    first, second = cluster.aggregator_names
    job = Job(cluster, transport)
    await job.create(create_config(9, 9))
    devices = await job.open_round()

    async def upload_updates(start):
        return await asyncio.gather(*(d.upload_values(*UPDATE) for d in devices[start : start + 3]))

    def has_two_copies(values):
        heads = [records.decode_record(value, ShardHead) for value in values.values()]
        return all(len(head.holders) == 2 for head in heads)

    receipts = await upload_updates(0)
    cluster.stop_node(first, signal.SIGKILL)
    receipts += await upload_updates(3)
    cluster.start_node(first)
    await asyncio.to_thread(cluster.wait_until_ready)
    async with connect_store(cluster) as store:
        await poll_until(lambda: store.transact(Transaction(records.SHARD_PREFIX)), has_two_copies)
    cluster.stop_node(second, signal.SIGKILL)
    receipts += await upload_updates(6)
    await job.wait_for_values(1)
    assert await job.get_update_ids(1) == list_update_ids(receipts)
    await check_job_publishes(job, version=2)
