"""A key holder that answers later than the others still joins the attempt."""

import asyncio

from tests.integration.key_holder.holder_harness import holder_cluster, holders  # noqa: F401


async def test_attempt_includes_a_holder_with_a_long_round_trip(holders):  # noqa: F811
    connection = holders.client.connections[3]
    send_request = connection.send_request

    async def send_delayed_request(*arguments):
        await asyncio.sleep(0.6)
        return await send_request(*arguments)

    connection.send_request = send_delayed_request
    assert (await holders.open_attempt()).holder_indices == [0, 1, 2, 3]
