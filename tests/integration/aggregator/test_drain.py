"""Aggregators leave and join during rounds."""

import asyncio
import os
import signal

from rookfl.client import Request
from rookfl.cluster.local import LOG_FILE
from testkit.jobs import (
    WAIT_TIMEOUT_SECONDS,
    Job,
    create_config,
    encode_values,
    list_update_ids,
)
from testkit.waiting import wait_until
from tests.integration.aggregator.shard_owners import find_owner


async def start_draining(cluster, name):
    os.kill(cluster.get_process_ids()[name], signal.SIGTERM)
    await wait_until(lambda: "draining" in (cluster.directory / name / LOG_FILE).read_text())


async def test_draining_aggregator_finishes_its_uploads_and_a_new_one_joins(
    create_cluster, transport
):
    cluster = create_cluster()
    job = Job(cluster, transport)
    await job.create(create_config(2, 2), {"w": [0]})
    slow_device, other_device = await job.open_round()
    owner, content, is_resumed = (
        find_owner(cluster, slow_device),
        encode_values({"w": [2]}),
        asyncio.Event(),
    )

    async def iterate_body():
        yield content[:-1]
        await is_resumed.wait()
        yield content[-1:]

    async def upload_without_retry():
        headers = slow_device.create_headers() | {"Authorization": f"Bearer {slow_device.token}"}
        request = Request("PUT", slow_device.assignment.update_url, headers, iterate_body())
        async with transport.send_request(request) as response:
            return response.status

    upload = asyncio.create_task(upload_without_retry())
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while not (await slow_device.get_status()).received_size:  # noqa: ASYNC110
            await asyncio.sleep(0.02)
    await start_draining(cluster, owner)
    await other_device.upload_values({"w": [6]}, example_count=3)
    assert owner in cluster.get_process_ids()
    is_resumed.set()
    assert await upload == 200
    assert await job.wait_for_values(1) == {"w": [(2 * 1 + 6 * 3) / 4]}
    await wait_until(lambda: owner not in cluster.get_process_ids())

    await job.open_round()
    assert (await job.operator.get_job(job.job_id)).active_round.shard_count == 2
    cluster.start_node(owner)
    await asyncio.to_thread(cluster.wait_until_ready)
    await job.report_updates(({"w": [1]}, 1), ({"w": [1]}, 1))
    assert await job.wait_for_values(2) == {"w": [6]}
    await job.open_round()
    assert (await job.operator.get_job(job.job_id)).active_round.shard_count == 3


async def test_accepted_update_survives_a_crash_right_after_its_holder_has_drained(
    create_cluster, transport
):
    cluster = create_cluster(aggregator_count=4, domain_count=4)
    job = Job(cluster, transport)
    await job.create(create_config(2, 2, max_shard_count=1), {"w": [0]})
    first_device, second_device = await job.open_round()
    receipts = [await first_device.upload_values({"w": [2]})]
    owner = find_owner(cluster, first_device)
    await start_draining(cluster, owner)
    await wait_until(lambda: owner not in cluster.get_process_ids())
    # The old replica is the new owner. Without a handover it would hold the only copy now.
    second_device.assignment = await second_device.client.check_in()
    await asyncio.to_thread(cluster.stop_node, find_owner(cluster, second_device), signal.SIGKILL)
    receipts.append(await second_device.upload_values({"w": [6]}, example_count=3))
    assert await job.wait_for_values(1) == {"w": [(2 * 1 + 6 * 3) / 4]}
    assert await job.get_update_ids(1) == list_update_ids(receipts)
