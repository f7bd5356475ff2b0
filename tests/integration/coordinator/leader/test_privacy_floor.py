"""`min_quorum`, which the operator token cannot change."""

import asyncio

import pytest

from rookfl.cluster.local import LocalCluster
from rookfl.protocol.errors import ErrorCode, RefusalError
from testkit.deployment import DELTA, DEVICE_COUNT, Deployment
from testkit.jobs import Job, create_config
from testkit.waiting import WAIT_TIMEOUT_SECONDS


async def test_generated_deployment_has_a_floor(tmp_path):
    deployment = Deployment(tmp_path)
    del deployment.inventory["min_quorum"]
    await deployment.generate_files()
    files = deployment.files
    assert {files.read_node_config(name).min_quorum for name in files.coordinator_names} == {1000}


async def test_no_round_has_fewer_updates_than_the_floor(tmp_path):
    async with Deployment(tmp_path, coordinator_count=1, min_quorum=DEVICE_COUNT) as deployment:
        job = await deployment.create_job()
        for changes in [
            {"quorum": DEVICE_COUNT - 1},
            {"quorum": None},
            {"min_metric_group_size": 1},
        ]:
            with pytest.raises(RefusalError, match=f"min_quorum = {DEVICE_COUNT}") as refusal:
                await job.operator.update_config(job.job_id, changes)
            assert refusal.value.code == ErrorCode.INVALID_CONFIG
        with pytest.raises(RefusalError, match="quorum is 1; this deployment requires"):
            await (await deployment.connect_job()).create(create_config(1, 1))

        async def set_floor(min_quorum):
            deployment.inventory["min_quorum"] = min_quorum
            await deployment.generate_files()
            deployment.copy_files()

        # A higher floor needs no restart.
        await set_floor(DEVICE_COUNT + 1)
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while (status := await job.operator.get_job(job.job_id)).state != "blocked":  # noqa: ASYNC110
                await asyncio.sleep(0.05)
        assert f"min_quorum = {DEVICE_COUNT + 1}" in status.blocked_reason

        await set_floor(DEVICE_COUNT)
        await deployment.restart_node("c0")
        await job.open_round()
        await job.report_updates(*[(DELTA, 1)] * DEVICE_COUNT)
        assert await job.wait_for_values(1) == {"a": [2, 3], "b": [11]}


async def test_option_raises_the_floor_of_a_node_file(tmp_path, transport):
    cluster = LocalCluster.create(tmp_path, coordinator_count=1, aggregator_count=2)
    prefix = ["sh", "-c", 'exec "$@" --min-quorum=7', "sh"]
    cluster.command_prefixes[cluster.coordinator_names[0]] = prefix
    with cluster, pytest.raises(RefusalError, match="requires at least 7"):
        await Job(cluster, transport).create(create_config(6, 6))
