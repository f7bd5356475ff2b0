"""An aggregator with another `cluster.key` would give each device a second pseudonym."""

import asyncio
import contextlib

from rookfl.auth.secret_files import CLUSTER_KEY_FILE
from rookfl.protocol import device
from rookfl.protocol.errors import UnavailableError
from testkit.jobs import WAIT_TIMEOUT_SECONDS, Job, create_config, send_request
from tests.integration.coordinator.blobs import publish_versions
from tests.integration.coordinator.leader.private_rounds import MODEL, create_private_config

OTHER_KEY = "ab" * 32


async def restart_with_key(cluster, name, key):
    """Return the previous key."""
    await asyncio.to_thread(cluster.stop_node, name)
    path = cluster.read_node_config(name).secrets_directory / CLUSTER_KEY_FILE
    previous_key = path.read_text()
    path.write_text(key)
    cluster.start_node(name)
    return previous_key


async def wait_for_refusal(cluster, transport, name, dependent):
    url = cluster.read_url(name) + device.CHECK_IN_PATH.format(job_id="job")
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while True:
            with contextlib.suppress(UnavailableError, OSError):
                reply = await send_request(transport, "POST", url, None, is_retried=False)
                assert reply.status == 503, reply.body
                if f"another cluster.key than the one that {dependent}" in reply.json["message"]:
                    break
            await asyncio.sleep(0.1)
    assert not await asyncio.to_thread(cluster.is_node_ready, name)


async def test_aggregator_with_another_key_is_refused_until_all_have_it(create_cluster, transport):
    cluster = create_cluster(coordinator_count=1, aggregator_count=2)
    first, second = cluster.aggregator_names
    await restart_with_key(cluster, second, OTHER_KEY)
    await wait_for_refusal(cluster, transport, second, first)

    await restart_with_key(cluster, first, OTHER_KEY)
    await asyncio.to_thread(cluster.wait_until_ready)
    job = Job(cluster, transport)
    await job.create(create_config(1, 1))
    await publish_versions(job, 1)


async def test_refused_aggregator_does_not_take_over_while_the_others_are_down(
    create_cluster, transport
):
    cluster = create_cluster(coordinator_count=1, aggregator_count=2)
    first, second = cluster.aggregator_names
    await restart_with_key(cluster, second, OTHER_KEY)
    await wait_for_refusal(cluster, transport, second, first)
    await asyncio.to_thread(cluster.stop_node, first)
    await asyncio.sleep(3 * cluster.read_node_config(first).node_timeout_seconds)
    cluster.start_node(first)
    await asyncio.to_thread(cluster.wait_until_ready, [first], 60)
    await wait_for_refusal(cluster, transport, second, first)


async def test_private_job_keeps_the_key_of_its_device_tags(create_cluster, transport):
    cluster = create_cluster(coordinator_count=1, aggregator_count=2)
    job = Job(cluster, transport)
    await job.create(create_private_config(4), MODEL)
    await job.operator.pause_job(job.job_id)
    for name in cluster.aggregator_names:
        key = await restart_with_key(cluster, name, OTHER_KEY)
    for name in cluster.aggregator_names:
        await wait_for_refusal(cluster, transport, name, f"job {job.job_id!r}")

    for name in cluster.aggregator_names:
        await restart_with_key(cluster, name, key)
    await asyncio.to_thread(cluster.wait_until_ready)
