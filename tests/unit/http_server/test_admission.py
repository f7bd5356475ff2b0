"""What the aggregator's HTTP server serves first under load, and what it refuses."""

import asyncio
import contextlib
import json
import resource
import select
import socket
import ssl
import subprocess
import threading
import time
from http import HTTPStatus
from unittest import mock

import pytest

from rookfl.client.http.transport import HandshakeClosedError, HttpTransport, Request
from rookfl.http_server import acceptor, handshakes
from rookfl.http_server import server as server_module
from rookfl.http_server.connections import MAX_COUNT_PER_DEVICE
from rookfl.http_server.messages import Response
from rookfl.http_server.scheduler import Scheduler
from rookfl.http_server.tls import TlsStream
from rookfl.node.config import TlsConfig
from rookfl.simulator.network.pool import Network
from testkit.http_server import HOST, start_server
from testkit.known_bugs import expect_bug, mark_known_bug
from testkit.waiting import wait_until
from tests.unit.http_server.admission_handler import handle_request, send_request


class BlockedHandshakes:
    """Records the client port of each handshake at `port`, and blocks it until `release`."""

    def __init__(self, monkeypatch, port):
        self.release = threading.Event()
        self.queued_count = 0
        self.started_ports = []
        run_step, advance = handshakes.HandshakeQueue.run_step, TlsStream._advance_handshake

        def count_step(queue, *arguments):
            self.queued_count += 1
            return run_step(queue, *arguments)

        def advance_after_release(stream):
            if stream._connection.getsockname()[1] == port:
                self.started_ports.append(stream._connection.getpeername()[1])
                self.release.wait(120)
            return advance(stream)

        monkeypatch.setattr(handshakes, "MAX_RUNNING_COUNT", 1)
        monkeypatch.setattr(handshakes, "MAX_WAIT_SECONDS", 120)
        monkeypatch.setattr(handshakes, "MAX_INLINE_SECONDS", 0)
        monkeypatch.setattr(handshakes.HandshakeQueue, "run_step", count_step)
        monkeypatch.setattr(TlsStream, "_advance_handshake", advance_after_release)

    async def send_client_hello(self, server, client_host=HOST):
        outgoing = ssl.MemoryBIO()
        session = server.client_context.wrap_bio(ssl.MemoryBIO(), outgoing, False, HOST)
        with contextlib.suppress(ssl.SSLWantReadError):
            session.do_handshake()
        expected_count = min(self.queued_count + 1, 1 + handshakes.MAX_WAITING_COUNT)
        reader, writer = await server.connect(use_tls=False, local_addr=(client_host, 0))
        writer.write(outgoing.read())
        await wait_until(lambda: self.queued_count >= expected_count)
        return reader, writer


async def test_storm_runs_only_the_newest_handshakes_and_blocks_no_request(monkeypatch):
    monkeypatch.setattr(handshakes, "MAX_WAITING_COUNT", 4)
    monkeypatch.setattr(server_module, "OVERLOAD_SECONDS", 0)
    async with start_server(handle_request, use_tls=True) as server:
        established = await server.connect()
        await send_request(established, "/")
        blocked = BlockedHandshakes(monkeypatch, server.port)
        try:
            storm = [await blocked.send_client_hello(server) for _ in range(6)]
            ports = [writer.get_extra_info("sockname")[1] for _, writer in storm]
            await server.overload_reported.wait()
            assert (await send_request(established, "/"))[0] == 200
            # One handshake is running, 4 wait, and the last client is left to the kernel.
            assert len(server.table.connections) == 1 + 1 + 4
            storm[2][1].close()
            await wait_until(lambda: blocked.queued_count == 6)
        finally:
            blocked.release.set()
        assert await storm[1][0].read(1)
        assert blocked.started_ports == [ports[index] for index in (0, 5, 4, 3, 1)]


async def test_invited_address_bypasses_a_storm_whose_excess_is_closed_late(monkeypatch):
    monkeypatch.setattr(handshakes, "MAX_WAITING_COUNT", 4)
    monkeypatch.setattr(acceptor, "_SHED_DELAY_SECONDS", 0.1)
    async with start_server(handle_request, use_tls=True) as server:
        await send_request(await server.connect(local_addr=(HOST, 0)), "/invite")
        blocked = BlockedHandshakes(monkeypatch, server.port)
        try:
            storm = [await blocked.send_client_hello(server, "127.0.0.2") for _ in range(6)]
            with pytest.raises(ConnectionResetError):
                await storm[5][0].read()
            reader, writer = await blocked.send_client_hello(server)
            await wait_until(lambda: blocked.queued_count == 6)
            # A later connection of the storm would otherwise be the first.
            storm[2][1].close()
            await wait_until(lambda: len(server.table.connections) == 6)
            storm.append(await blocked.send_client_hello(server, "127.0.0.2"))
            await wait_until(lambda: blocked.queued_count == 7)
        finally:
            blocked.release.set()
        assert await reader.read(1)
        assert blocked.started_ports[1] == writer.get_extra_info("sockname")[1]


async def test_selector_refuses_late_with_the_descriptors_that_it_does_not_serve(monkeypatch):
    monkeypatch.setattr(handshakes, "MAX_WAITING_COUNT", 4)
    monkeypatch.setattr(acceptor, "_SHED_DELAY_SECONDS", 120)
    monkeypatch.setattr(resource, "getrlimit", lambda _: (50, 50))
    async with start_server(handle_request, True, serves_first_contacts=True) as server:
        blocked = BlockedHandshakes(monkeypatch, server.port)
        try:
            storm = [await blocked.send_client_hello(server) for _ in range(46)]
            # Of 45 descriptors, the served connections have 5. The next one displaces the oldest.
            with pytest.raises(ConnectionResetError):
                await storm[5][0].read()
            is_closed = [writer.is_closing() for _, writer in storm]
            assert is_closed == [index == 5 for index in range(46)]
        finally:
            blocked.release.set()


@mark_known_bug("storm-delays-invited-devices")
async def test_invited_device_bypasses_a_storm_from_its_own_address(monkeypatch):
    async with start_server(handle_request, use_tls=True) as server:
        await send_request(await server.connect(local_addr=(HOST, 0)), "/invite")
        blocked = BlockedHandshakes(monkeypatch, server.port)
        try:
            connections = [await blocked.send_client_hello(server) for _ in range(5)]
        finally:
            blocked.release.set()
        # The first handshake is running, and the invited device is in the middle of the queue.
        reader, writer = connections[2]
        assert await reader.read(1)
        with expect_bug():
            assert blocked.started_ports[1] == writer.get_extra_info("sockname")[1]


@pytest.mark.parametrize(
    "create_transport",
    [HttpTransport, lambda file: Network(file, shares_connections=False).create_pool(mock.Mock())],
)
async def test_handshake_that_waits_too_long_is_closed(monkeypatch, create_transport):
    async with start_server(handle_request, use_tls=True) as server:
        blocked = BlockedHandshakes(monkeypatch, server.port)
        monkeypatch.setattr(handshakes, "MAX_WAIT_SECONDS", 0.1)
        try:
            await blocked.send_client_hello(server)
            async with create_transport(None) as transport:
                with pytest.raises(HandshakeClosedError):
                    async with transport.send_request(
                        Request("GET", f"https://{HOST}:{server.port}/")
                    ):
                        pass
        finally:
            blocked.release.set()


async def test_storm_at_one_listener_does_not_delay_the_handshakes_of_another(monkeypatch):
    monkeypatch.setattr(handshakes, "MAX_WAITING_COUNT", 4)
    async with start_server(handle_request, use_tls=True) as server:
        blocked = BlockedHandshakes(monkeypatch, server.port)
        try:
            for _ in range(10):
                await blocked.send_client_hello(server)
            assert (await send_request(await server.connect(port=server.second_port), "/"))[
                0
            ] == 200
        finally:
            blocked.release.set()


async def test_handshakes_leave_the_loop_once_they_exceed_their_share():
    def compute_slowly():
        time.sleep(50 * handshakes.MAX_INLINE_SECONDS)
        return threading.get_ident()

    with contextlib.closing(handshakes.HandshakeQueue()) as queue:
        assert await queue.run_step(compute_slowly, True) == threading.get_ident()
        assert await queue.run_step(threading.get_ident, True) != threading.get_ident()


async def test_tls_session_is_resumed():
    def connect_twice(server):
        session, reuse_flags = None, []
        for _ in range(2):
            with server.client_context.wrap_socket(
                socket.create_connection((HOST, server.port)), server_hostname=HOST, session=session
            ) as connection:
                connection.sendall(b"GET / HTTP/1.1\r\n\r\n")
                assert connection.recv(12) == b"HTTP/1.1 200"
                session = connection.session
                reuse_flags.append(connection.session_reused)
        return reuse_flags

    async with start_server(handle_request, use_tls=True) as server:
        assert await asyncio.to_thread(connect_twice, server) == [False, True]


async def test_descriptor_stays_open_while_a_handshake_thread_uses_it(monkeypatch):
    is_started, release = threading.Event(), threading.Event()

    def block_handshake(session):
        is_started.set()
        release.wait(120)

    monkeypatch.setattr(handshakes, "MAX_INLINE_SECONDS", 0)
    monkeypatch.setattr("OpenSSL.SSL.Connection.do_handshake", block_handshake)
    async with start_server(handle_request, use_tls=True) as server:
        try:
            _, writer = await server.connect(use_tls=False)
            writer.write(b"\x16")
            await wait_until(is_started.is_set)
            [connection] = server.table.connections
            writer.close()
            await wait_until(lambda: not server.table.connections)
            assert connection.stream._connection.fileno() >= 0
        finally:
            release.set()
        await wait_until(lambda: connection.stream._connection.fileno() == -1)


async def test_each_key_update_takes_its_own_turn(monkeypatch):
    update_count, read_sizes, read_available = 200, [], TlsStream._read_available

    def record_read(stream, target):
        read_sizes.append(read_available(stream, target))
        return read_sizes[-1]

    monkeypatch.setattr(TlsStream, "_read_available", record_read)
    async with start_server(handle_request, use_tls=True) as server:
        command = ["openssl", "s_client", "-connect", f"{HOST}:{server.port}"]
        pipes = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.PIPE)
        with subprocess.Popen(command, bufsize=0, **pipes) as client:  # noqa: ASYNC220
            await wait_until(lambda: any(item.stream._handle for item in server.table.connections))
            # These calls block the server's loop, so all updates are in its socket at once.
            for _ in range(update_count):
                client.stdin.write(b"k\n")
                assert any(b"KEYUPDATE" in line for line in client.stderr)
            client.stdin.write(b"GET / HTTP/1.1\r\nConnection: close\r\n\r\n")
            assert b"served" in await asyncio.to_thread(client.stdout.read)
    assert read_sizes.count(0) >= update_count


async def test_tls_13_prefers_aes_128():
    async with start_server(handle_request, use_tls=True) as server:
        _, writer = await server.connect()
        assert writer.get_extra_info("cipher")[0] == "TLS_AES_128_GCM_SHA256"


@pytest.mark.parametrize(
    ("cipher", "is_accepted"),
    [("ECDHE-ECDSA-AES128-GCM-SHA256", True), ("ECDHE-ECDSA-AES128-SHA", False)],
)
async def test_tls_12_has_the_ciphers_of_the_ssl_module(cipher, is_accepted, monkeypatch):
    # The default differs between builds of Python, and Debian's includes both ciphers.
    policy = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    policy.set_ciphers("ECDHE+AESGCM")
    monkeypatch.setattr(TlsConfig, "create_server_context", lambda _: policy)
    async with start_server(handle_request, use_tls=True) as server:
        context = ssl.create_default_context(cadata=server.client_context.get_ca_certs(True)[0])
        context.maximum_version = ssl.TLSVersion.TLSv1_2
        context.set_ciphers(cipher)
        server.client_context = context
        with contextlib.nullcontext() if is_accepted else pytest.raises(ssl.SSLError):
            assert (await send_request(await server.connect(), "/"))[0] == 200


async def test_device_beyond_its_request_limit_is_refused_until_one_ends():
    async with start_server(handle_request) as server:
        held = [await server.connect() for _ in range(MAX_COUNT_PER_DEVICE)]
        for _, writer in held:
            writer.write(b"GET /hold?greedy HTTP/1.1\r\n\r\n")
        await wait_until(lambda: server.table.request_counts == {"greedy": len(held)})
        connection = await server.connect()
        status, _, body = await send_request(connection, "/?greedy")
        assert (status, json.loads(body)["retryable"]) == (503, True)
        assert "8 requests in progress" in json.loads(body)["message"]
        assert (await send_request(connection, "/?other"))[0] == 200
        held[0][1].close()
        await wait_until(lambda: server.table.request_counts["greedy"] < len(held))
        assert (await send_request(connection, "/?greedy"))[0] == 200
    assert server.table.request_counts == server.table.idle_counts == {}


async def test_device_beyond_its_idle_connection_limit_gets_no_keep_alive():
    async with start_server(handle_request) as server:
        connections = [await server.connect() for _ in range(MAX_COUNT_PER_DEVICE + 1)]
        replies = [await send_request(connection, "/?greedy") for connection in connections]
        assert [headers.get("Connection") for _, headers, _ in replies] == [None] * 8 + ["close"]
        assert await connections[-1][0].read() == b""
        # A proxy's connection carries the requests of any number of devices.
        for index in range(3 * MAX_COUNT_PER_DEVICE):
            assert "Connection" not in (await send_request(connections[0], f"/?{index}"))[1]


async def test_anonymous_connections_are_closed_first_at_the_descriptor_limit(monkeypatch):
    monkeypatch.setattr("resource.getrlimit", lambda resource: (5, 5))
    async with start_server(handle_request) as server:
        anonymous = await server.connect()
        await send_request(anonymous, "/")
        devices = []
        for index in range(4):
            devices.append(await server.connect())
            await send_request(devices[-1], f"/?{index}")
        assert await anonymous[0].read() == b""
        assert await (await server.connect())[0].read() == b""
        for index, connection in enumerate(devices):
            assert (await send_request(connection, f"/?{index}"))[0] == 200


@pytest.mark.parametrize(("request_cost", "transfer_cost"), [(1e-4, 1e-3), (1e-3, 1e-5)])
async def test_busy_queues_share_time_in_bounded_batches(monkeypatch, request_cost, transfer_cost):
    """Every socket is always ready, and the clock advances only by the cost of a turn."""
    seconds, turn_counts = {"requests": 0.0, "transfers": 0.0}, [0]
    monkeypatch.setattr(time, "perf_counter", lambda: sum(seconds.values()))

    def take_turn(name, cost_seconds):
        seconds[name] += cost_seconds
        turn_counts[-1] += 1

    with contextlib.ExitStack() as stack:
        scheduler = stack.enter_context(contextlib.closing(Scheduler()))
        for turn in [("requests", request_cost), ("transfers", transfer_cost)] * 100:
            connection, _ = map(stack.enter_context, socket.socketpair())
            queue = getattr(scheduler, turn[0])
            queue.add_socket(connection.fileno(), select.EPOLLOUT, lambda _, t=turn: take_turn(*t))
        while sum(seconds.values()) < 1:
            turn_counts.append(0)
            await asyncio.sleep(0)
    assert max(turn_counts) == 16
    assert seconds["transfers"] / seconds["requests"] == pytest.approx(2, rel=0.1)


@pytest.mark.parametrize(("step_seconds", "expected_step_count"), [(0.001, 16), (0, 8)])
async def test_other_tasks_get_as_long_as_a_batch_while_they_have_work(
    monkeypatch, step_seconds, expected_step_count
):
    turns, step_count = [], 0
    monkeypatch.setattr(time, "perf_counter", lambda: len(turns) / 1000 + step_count * step_seconds)

    with contextlib.ExitStack() as stack:
        scheduler = stack.enter_context(contextlib.closing(Scheduler()))
        for _ in range(16):
            connection, _ = map(stack.enter_context, socket.socketpair())
            scheduler.requests.add_socket(connection.fileno(), select.EPOLLOUT, turns.append)
        while len(turns) < 16 * 100:
            step_count += 1
            await asyncio.sleep(0)
    assert expected_step_count <= step_count / 100 <= expected_step_count + 5


async def test_requests_go_first_for_half_a_second_after_transfers_were_idle(monkeypatch):
    turns = []
    monkeypatch.setattr(time, "perf_counter", lambda: len(turns) / 1000)

    with contextlib.ExitStack() as stack:
        scheduler = stack.enter_context(contextlib.closing(Scheduler()))
        for name, turn_count in [("requests", 10), ("transfers", 2000)]:
            connection, _ = map(stack.enter_context, socket.socketpair())
            queue = getattr(scheduler, name)
            queue.add_socket(
                connection.fileno(), select.EPOLLOUT, lambda _, n=name: turns.append(n)
            )
            while len(turns) < turn_count:  # noqa: ASYNC110 (each iteration gives one turn)
                await asyncio.sleep(0)
    assert turns.index("transfers") == pytest.approx(500, abs=5)
    assert turns[500:].count("transfers") == pytest.approx(1000, abs=5)


async def test_urgent_queue_goes_first_and_leaves_the_others_a_seventh(monkeypatch):
    turns = []
    monkeypatch.setattr(time, "perf_counter", lambda: len(turns) / 1000)

    with contextlib.ExitStack() as stack:
        scheduler = stack.enter_context(contextlib.closing(Scheduler()))
        for names, turn_count in [(["requests", "transfers"], 100), (["urgent"], 2500)]:
            for name in names:
                connection, _ = map(stack.enter_context, socket.socketpair())
                getattr(scheduler, name).add_socket(
                    connection.fileno(), select.EPOLLOUT, lambda _, n=name: turns.append(n)
                )
            while len(turns) < turn_count:  # noqa: ASYNC110 (each iteration gives one turn)
                await asyncio.sleep(0)
    assert set(turns[102:340]) == {"urgent"}
    counts = [turns[400:].count(name) for name in ("urgent", "transfers", "requests")]
    assert counts == pytest.approx([1800, 200, 100], abs=5)


@pytest.mark.parametrize("use_tls", [False, True])
async def test_urgent_connection_overtakes_the_others_until_it_leaves_that_queue(use_tls):
    paths = []

    async def record_request(request):
        paths.append(request.path)
        request.connection.stream.set_urgency(request.path == "/assign")
        return Response(HTTPStatus.OK, {}, bytes(2**20 if request.path == "/assign" else 0))

    async with start_server(record_request, use_tls) as server:
        *others, member = [await server.connect() for _ in range(60)]
        await asyncio.gather(*(send_request(client, "/other") for client in others))
        await send_request(member, "/assign")
        for is_urgent in (True, False):
            paths.clear()
            requests = [send_request(client, "/other") for client in others]
            await asyncio.gather(*requests, send_request(member, "/member"))
            assert (paths.index("/member") < 20) == is_urgent


@pytest.mark.parametrize("has_backlog", [False, True])
async def test_only_consecutive_downloads_leave_a_backlogged_request_queue(has_backlog):
    transfer_flags = []

    async def send_body(request):
        stream = request.connection.stream
        stream._scheduler.requests.backlogged_at = time.monotonic() if has_backlog else None

        def record_queue():
            transfer_flags.append(stream._queue is stream._scheduler.transfers)

        return Response(HTTPStatus.OK, {}, bytes(int(request.path[1:])), record_queue)

    async with start_server(send_body) as server:
        client = await server.connect()
        for size in (20_000, 20_000, 100, 20_000):
            assert (await send_request(client, f"/{size}"))[2] == bytes(size)
    assert transfer_flags == [False, has_backlog, False, False]


async def test_busy_server_polls_on_a_timer_and_stops_when_it_is_idle(monkeypatch):
    monkeypatch.setattr("rookfl.http_server.scheduler.MIN_POLLED_SOCKET_COUNT", 20)
    monkeypatch.setattr("rookfl.http_server.scheduler.POLL_INTERVAL_SECONDS", 0.5)
    async with start_server(handle_request) as server:
        clients = [await server.connect() for _ in range(20)]
        await wait_until(lambda: len(server.table.connections) == 20)
        scheduler = next(iter(server.table.connections)).stream._scheduler
        for _ in range(3):
            responses = await asyncio.gather(*(send_request(client, "/") for client in clients))
            assert {response[0] for response in responses} == {200}
        assert scheduler._poll_handle is not None
        await wait_until(lambda: scheduler._poll_handle is None)
        assert (await send_request(clients[0], "/"))[0] == 200


async def test_first_contacts_that_arrive_during_a_pause_are_served(monkeypatch):
    monkeypatch.setattr(acceptor, "_MAX_QUEUED_COUNT", 3)
    async with start_server(handle_request, serves_first_contacts=True) as server:
        for pause_seconds in (0, 1.1):
            sockets = [socket.create_connection((HOST, server.port)) for _ in range(8)]
            time.sleep(pause_seconds)  # noqa: ASYNC251
            clients = [await asyncio.open_connection(sock=item) for item in sockets]
            server.writers += [writer for _, writer in clients]
            assert [(await send_request(client, "/"))[0] for client in clients] == [200] * 8


async def test_long_accept_queue_of_first_contacts_is_refused(monkeypatch):
    monkeypatch.setattr(acceptor, "_MAX_QUEUED_COUNT", 3)
    monkeypatch.setattr(acceptor, "_DRAIN_SECONDS", 0)
    monkeypatch.setattr(acceptor, "_SHED_DELAY_SECONDS", 0)
    async with start_server(handle_request, serves_first_contacts=True) as server:
        # The server's loop does not run between these calls.
        sockets = [socket.create_connection((HOST, server.port)) for _ in range(8)]
        clients = [await asyncio.open_connection(sock=item) for item in sockets]
        server.writers += [writer for _, writer in clients]
        assert [await reader.read() for reader, _ in clients[:5]] == [b""] * 5
        assert [(await send_request(client, "/"))[0] for client in clients[5:]] == [200] * 3
