"""A node at its descriptor limit."""

import asyncio
import contextlib
import errno
import socket
from unittest import mock

import psutil
import pytest

from rookfl.aggregator.uploads.buffers import UploadBuffers
from rookfl.aggregator.uploads.transfers import Transfer
from rookfl.http_server.acceptor import Acceptor
from rookfl.node.health.monitor import HealthMonitor
from testkit.http_server import start_server
from testkit.waiting import wait_until
from tests.unit.aggregator.upload_bodies import (
    CAPACITY,
    CONTENT,
    SourceBody,
    cut_upload,
    list_open_files,
    receive_body,
    start_silent_upload,
    wait_for_disk,
    wait_until_closed,
)
from tests.unit.http_server import admission_handler
from tests.unit.http_server.admission_handler import send_request


async def test_health_sampling_continues_after_descriptor_exhaustion():
    monitor = HealthMonitor(mock.Mock(timeout_seconds=2.0), mock.Mock())
    error = OSError(errno.EMFILE, "Too many open files")
    with mock.patch.object(psutil, "net_io_counters", side_effect=error) as read_counters:
        task = asyncio.create_task(monitor._sample_counters())
        await wait_until(lambda: task.done() or read_counters.call_count > 1)
        assert not task.done()
        task.cancel()


async def handle_request(request):
    if request.path != "/check-in":
        return await admission_handler.handle_request(request)
    request.connection.admit_request(request.query)
    request.connection.allow_eviction()
    return await asyncio.Event().wait()


async def hold_requests(server, path, count):
    readers = []
    for index in range(count):
        reader, writer = await server.connect()
        writer.write(f"GET {path}?{path}{index} HTTP/1.1\r\n\r\n".encode())
        await wait_until(lambda index=index: f"{path}{index}" in server.table.request_counts)
        readers.append(reader)
    return readers


async def test_full_connection_table_admits_a_burst_and_cuts_only_old_check_ins(monkeypatch):
    monkeypatch.setattr("resource.getrlimit", lambda _: (50, 50))
    async with start_server(handle_request) as server:
        await hold_requests(server, "/hold", 20)
        check_ins = await hold_requests(server, "/check-in", 20)
        burst = [await server.connect() for _ in range(4)]
        for index, connection in enumerate(burst):
            assert (await send_request(connection, f"/?invited{index}"))[0] == 200
        assert [await reader.read() for reader in check_ins[:4]] == [b""] * 4
        assert len(server.table.request_counts) == 36

        # Clients without a token replace each other once they have a tenth of the table.
        anonymous = [await server.connect() for _ in range(10)]
        assert await anonymous[5][0].read() == b""
        assert len(server.table.request_counts) == 32


async def test_reconnecting_devices_do_not_evict_the_new_connection_of_an_upload(monkeypatch):
    monkeypatch.setattr("resource.getrlimit", lambda _: (50, 50))
    async with start_server(handle_request) as server:
        await hold_requests(server, "/check-in", 40)
        upload_connection = await server.connect()
        await wait_until(lambda: server.table.anonymous)
        (upload,) = server.table.anonymous
        # Their requests arrive after their connections, as on any link with a delay.
        connections = [await server.connect() for _ in range(8)]
        assert (await send_request(connections[-1], "/?waiting"))[0] == 200
        assert server.table.evictable
        assert upload in server.table.connections
        assert (await send_request(upload_connection, "/?invited"))[0] == 200


@pytest.mark.parametrize("use_tls", [False, True])
async def test_no_upload_is_cut_while_evicted_devices_keep_reconnecting(monkeypatch, use_tls):
    monkeypatch.setattr("resource.getrlimit", lambda _: (50, 50))
    evicted_indices = []

    async def check_in_repeatedly(index):
        while True:
            with contextlib.suppress(OSError):
                reader, writer = await server.connect()
                with contextlib.closing(writer):
                    await asyncio.sleep(0.02)
                    writer.write(f"GET /check-in?{index} HTTP/1.1\r\n\r\n".encode())
                    await reader.read()
            evicted_indices.append(index)

    async def send_delayed_request(index):
        connection = await server.connect()
        # The delay of a slow link.
        await asyncio.sleep(0.2)
        return (await send_request(connection, f"/?invited{index}"))[0]

    async with start_server(handle_request, use_tls) as server, asyncio.TaskGroup() as group:
        tasks = [group.create_task(check_in_repeatedly(index)) for index in range(120)]
        await wait_until(lambda: len(evicted_indices) > 120)
        assert await asyncio.gather(*map(send_delayed_request, range(5))) == [200] * 5
        for task in tasks:
            task.cancel()


async def test_acceptor_pauses_without_descriptors_and_then_resumes():
    call_times, loop = [], asyncio.get_running_loop()
    accept_connections = Acceptor._accept_connections

    def record_call(acceptor, events):
        call_times.append(loop.time())
        accept_connections(acceptor, events)

    error = OSError(errno.EMFILE, "Too many open files")
    with mock.patch.object(Acceptor, "_accept_connections", record_call):
        async with start_server(handle_request) as server:
            with mock.patch.object(socket.socket, "accept", side_effect=error):
                connection = await server.connect()
                await wait_until(lambda: len(call_times) > 20)
            assert (await send_request(connection, "/"))[0] == 200
    assert call_times[20] - call_times[0] > 0.15


async def test_spilled_uploads_share_descriptors_and_release_their_disk_blocks(tmp_path):
    buffers, size = UploadBuffers(0, tmp_path), 200_000
    transfers = [Transfer(buffers) for _ in range(100)]
    contents = [CONTENT[index:][: 2 * size] for index in range(len(transfers))]
    for transfer, content in zip(transfers, contents, strict=True):
        await start_silent_upload(transfer, content[:size])
    await wait_for_disk(buffers)
    assert len(list_open_files(tmp_path)) <= 4

    for index in reversed(range(len(transfers))):
        if index == 9:
            await wait_for_disk(buffers)
            used_bytes = sum(512 * link.stat().st_blocks for link in list_open_files(tmp_path))
            assert used_bytes < 20 * size
        body = SourceBody(contents[index][size:])
        assert await receive_body(transfers[index], body, size) == contents[index]
    await wait_until_closed(tmp_path)


async def test_cut_upload_yields_its_disk_reservation_to_a_new_one(tmp_path):
    buffers = UploadBuffers(0, tmp_path, disk_limit=2 * CAPACITY)
    older, newer = Transfer(buffers), Transfer(buffers)
    await cut_upload(older)
    await cut_upload(newer)
    assert await receive_body(Transfer(buffers), SourceBody(CONTENT)) == CONTENT
    assert (older.received_size, newer.received_size) == (0, 2_500_000)
    assert await receive_body(newer, SourceBody(CONTENT[2_500_000:]), 2_500_000) == CONTENT
    assert await receive_body(older, SourceBody(CONTENT)) == CONTENT
    assert buffers.spill_space.reserved_bytes == 0
    await wait_until_closed(tmp_path)
