"""An aggregator whose connections are all taken by waiting devices."""

import asyncio
import contextlib
from urllib.parse import urlsplit

from rookfl.client import AsyncDeviceClient, HttpTransport, issue_device_token
from testkit.jobs import Job, create_config, list_update_ids

DESCRIPTOR_LIMIT = 250


async def test_held_check_ins_do_not_exclude_a_round(create_cluster, transport):
    cluster = create_cluster(coordinator_count=1, aggregator_count=2, use_tls=False)
    name, url = cluster.aggregator_names[0], urlsplit(cluster.device_urls[0])
    cluster.command_prefixes[name] = ["prlimit", f"--nofile={DESCRIPTOR_LIMIT}"]
    await asyncio.to_thread(cluster.stop_node, name)
    await asyncio.to_thread(cluster.start)
    waiting_job = Job(cluster, transport)
    await waiting_job.create(create_config(1000, 1000))
    is_table_full = asyncio.Event()

    async def hold_check_ins(index):
        request = (
            f"POST /v1/jobs/{waiting_job.job_id}/check-in HTTP/1.1\r\nContent-Length: 2\r\n"
            f"Authorization: Bearer {issue_device_token(cluster.device_key, f'idle-{index}')}\r\n"
            "Host: test\r\n\r\n{}"
        )
        reader, writer = await asyncio.open_connection(url.hostname, url.port)
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
            while True:
                writer.write(request.encode())
                await reader.readuntil(b"}")
        is_table_full.set()

    async with asyncio.timeout(60), asyncio.TaskGroup() as tasks, HttpTransport() as new_transport:
        holders = []
        for index in range(DESCRIPTOR_LIMIT):
            holders.append(tasks.create_task(hold_check_ins(index)))
            await asyncio.sleep(0.01)
        await is_table_full.wait()
        job = Job(cluster, new_transport)
        await job.create(create_config(2, 2))
        for device in job.devices:
            # Without another URL, the device cannot avoid the full aggregator.
            arguments = cluster.device_urls[:1], job.job_id, device.token, new_transport
            device.client = AsyncDeviceClient(*arguments)
        await job.open_round()
        receipts = await job.report_updates(*2 * [({"a": [1, 1], "b": [1]}, 1)])
        await job.wait_for_values(1)
        assert await job.get_update_ids(1) == list_update_ids(receipts)
        for task in holders:
            task.cancel()
