"""A node at its descriptor limit."""

import asyncio
import errno
from unittest import mock

import psutil

from rookfl.http_server.connections import ConnectionTable
from rookfl.node.health.monitor import HealthMonitor
from testkit.known_bugs import expect_bug, mark_known_bug
from testkit.waiting import wait_until


async def test_health_sampling_continues_after_descriptor_exhaustion():
    monitor = HealthMonitor(mock.Mock(), mock.Mock())
    error = OSError(errno.EMFILE, "Too many open files")
    with mock.patch.object(psutil, "net_io_counters", side_effect=error) as read_counters:
        task = asyncio.create_task(monitor._sample_counters())
        await wait_until(lambda: task.done() or read_counters.call_count > 1)
        assert not task.done()
        task.cancel()


@mark_known_bug("descriptor-limit-excludes-devices")
async def test_full_connection_table_admits_an_invited_device():
    async def hold_request(connection):
        connection.admit_request(connection.stream.get_client_address())
        await asyncio.Event().wait()

    table = ConnectionTable(max_count=2)
    table.priority_addresses.add_address("invited")
    for address in ("candidate-1", "candidate-2", "invited"):
        table.add_stream(mock.Mock(**{"get_client_address.return_value": address}), hold_request)
        await asyncio.sleep(0)
    device_ids = set(table.request_counts)
    await table.close()
    with expect_bug():
        assert "invited" in device_ids
