"""More reports at once than the key holders can register within a request's timeout."""

import asyncio
import functools

from msgspec import structs

from rookfl.node.key_holders import connection as connection_module
from rookfl.node.key_holders.client import open_key_holder_client
from rookfl.protocol.errors import UnavailableError
from testkit.known_bugs import expect_bug, mark_known_bug
from tests.integration.key_holder import holder_harness
from tests.integration.key_holder.holder_harness import Harness

holder_cluster = holder_harness.holder_cluster

# The queue takes 4 s, and the timeout is 1.5 s.
REPORT_COUNT, SECONDS_PER_REPORT, NODE_TIMEOUT_SECONDS = 40, 0.1, 0.5


@mark_known_bug("saturated-key-holders-repeat-uploads")
async def test_reports_wait_while_the_holders_register_earlier_ones(holder_cluster, monkeypatch):
    config = holder_cluster.read_node_config("aggregator-0")
    async with open_key_holder_client(structs.replace(config, node_timeout_seconds=20)) as client:
        descriptor = await Harness(holder_cluster, client).open_attempt()

    async def send_delayed_request(send_request, *arguments):
        await asyncio.sleep(SECONDS_PER_REPORT)
        return await send_request(*arguments)

    monkeypatch.setattr(connection_module, "_MAX_BATCH_SIZE", 1)
    config = structs.replace(config, node_timeout_seconds=NODE_TIMEOUT_SECONDS)
    async with open_key_holder_client(config) as client:
        for connection in client.connections:
            send_request = functools.partial(send_delayed_request, connection.send_request)
            monkeypatch.setattr(connection, "send_request", send_request)
        holders = Harness(holder_cluster, client)
        reports = holders.create_reports(descriptor, REPORT_COUNT)
        requests = (holders.register_reports(descriptor, [report]) for report in reports)
        errors = list(filter(None, await asyncio.gather(*requests, return_exceptions=True)))

    assert all(isinstance(error, UnavailableError) for error in errors)
    with expect_bug():
        assert not errors
