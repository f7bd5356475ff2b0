"""Key holders that answer late still join the attempt, and their registrations count."""

import asyncio

from testkit.waiting import wait_until
from tests.integration.key_holder.holder_harness import holder_cluster, holders  # noqa: F401


async def test_attempt_includes_a_holder_with_a_long_round_trip(holders):  # noqa: F811
    connection = holders.client.connections[3]
    send_request = connection.send_request

    async def send_delayed_request(*arguments):
        await asyncio.sleep(0.6)
        return await send_request(*arguments)

    connection.send_request = send_delayed_request
    assert (await holders.open_attempt()).holder_indices == [0, 1, 2, 3]


async def test_report_is_counted_once_although_its_upload_has_ended(holders):  # noqa: F811
    """The count tells an aggregator a backlog from an outage."""
    descriptor = await holders.open_attempt()
    late, timely = holders.create_reports(descriptor, 2)
    upload = asyncio.create_task(
        holders.client.register_report(descriptor, *late.entry, late.device_id)
    )
    await asyncio.sleep(0)
    assert upload.cancel()
    await holders.register_reports(descriptor, [timely])
    await wait_until(lambda: holders.client.registration_count >= 2)
    assert holders.client.registration_count == 2
