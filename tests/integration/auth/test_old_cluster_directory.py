"""A node gets the files of a cluster directory that predates a rotation."""

import asyncio
import shutil

from rookfl.auth.key_rings import compute_key_id
from rookfl.auth.secret_files import Secret
from rookfl.cluster.directory import NODE_FILE
from testkit.deployment import run_rookfl
from testkit.jobs import Job
from testkit.operations import run_command
from testkit.waiting import wait_until


async def test_old_secrets_do_not_bring_back_a_retired_key(create_cluster, transport, tmp_path):
    cluster = create_cluster(coordinator_count=1, aggregator_count=2)
    job, name = Job(cluster, transport), cluster.aggregator_names[0]
    directory = cluster.read_node_config(name).secrets_directory
    shutil.copytree(directory, tmp_path / "old")
    for step in [["add"], ["activate"], ["retire", "--force"]]:
        await run_command(job, "secret", *step, Secret.DEVICE_KEY)
    expected_ids = [compute_key_id(cluster.device_key.encode())]

    async def get_key_ids():
        return (await job.operator.get_credentials())[name].key_ids[Secret.DEVICE_KEY]

    async with asyncio.timeout(60):
        while await get_key_ids() != expected_ids:  # noqa: ASYNC110
            await asyncio.sleep(0.1)
    shutil.copytree(tmp_path / "old", directory, dirs_exist_ok=True)
    for path in directory.glob("device.key.*"):
        path.unlink()
    message, log_file = "device.key is from before a rotation", directory.with_name("node.log")
    await wait_until(lambda: message in log_file.read_text(), timeout_seconds=30)
    assert await get_key_ids() == expected_ids

    await asyncio.to_thread(cluster.stop)
    assert message in await run_rookfl(
        "aggregator", directory.with_name(NODE_FILE), expected_code=1
    )
