"""The aggregator's HTTP server, on real sockets and under fuzzing."""

import asyncio
import contextlib
import gzip
import json
import socket
import ssl
from pathlib import Path
from types import SimpleNamespace

import pytest
import uvloop
from hypothesis import given, settings
from hypothesis import strategies as st

from rookfl.client import HttpTransport, Request
from rookfl.client.http import transport as transport_module
from rookfl.http_server import bodies
from rookfl.http_server import server as server_module
from rookfl.http_server import stream as stream_module
from testkit.http_server import HOST, read_response, start_server
from testkit.waiting import wait_until
from tests.unit.http_server.device_handler import (
    LARGE_CONTENT,
    MAX_SIZE,
    build_request,
    get_digest,
    handle_request,
)

TCP_RTO_MAX_MS = 44


@contextlib.asynccontextmanager
async def connect_to_server(use_tls=False):
    async with start_server(handle_request, use_tls) as server:
        yield await server.connect()


def exchange_request(request):
    async def run_exchange():
        async with connect_to_server() as (reader, writer):
            writer.write(request)
            await writer.drain()
            return await read_response(reader)

    return uvloop.run(run_exchange())


REQUESTS = st.tuples(
    st.binary(max_size=300) | st.integers(0, MAX_SIZE).map(lambda size: LARGE_CONTENT[:size]),
    st.none() | st.integers(100, 200_000),
    st.booleans(),
)


@given(st.lists(REQUESTS, min_size=1, max_size=3), st.randoms(use_true_random=False), st.booleans())
def test_bodies_arrive_intact_in_any_framing_and_segmentation(requests, rng, use_tls):
    async def run_exchange():
        async with connect_to_server(use_tls) as (reader, writer):
            for arguments in requests:
                request = build_request(*arguments)
                cuts = sorted(rng.randrange(rng.choice([60, len(request)])) for _ in range(5))
                for start, stop in zip([0, *cuts], [*cuts, None], strict=True):
                    writer.write(request[start:stop])
                    await asyncio.sleep(0.001)
                _, _, body = await read_response(reader)
                assert json.loads(body) == get_digest(arguments[0])

    uvloop.run(run_exchange())


@settings(max_examples=500)
@given(st.sampled_from([None, 7]), st.booleans(), st.data())
def test_mutated_request_causes_no_internal_error(chunk_size, is_compressed, data):
    request = bytearray(build_request(b"0123456789" * 3, chunk_size, is_compressed))
    tokens = st.sampled_from([b"\r\n", b"\n", b"\0", b" ", b":", b"-1", b"f" * 17, b"0\r\n\r\n"])
    for _ in range(data.draw(st.integers(1, 3))):
        start = data.draw(st.integers(0, len(request)))
        replacement = data.draw(tokens | st.binary(max_size=3))
        request[start : start + data.draw(st.integers(0, 4))] = replacement

    async def run_exchange():
        async with connect_to_server() as (reader, writer):
            writer.write(request)
            await asyncio.sleep(0.002)
            writer.write_eof()
            with contextlib.suppress(ConnectionResetError):
                assert b"HTTP/1.1 5" not in await reader.read()

    uvloop.run(run_exchange())


@given(st.sampled_from([ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3]), st.data())
def test_corrupted_tls_byte_ends_only_its_own_connection(version, data):
    """The position lies in the handshake, in the head, in the body, or beyond the last byte."""
    position = data.draw(st.integers(0, 1000) | st.integers(0, 120_000))
    content, mask = LARGE_CONTENT[:100_000], data.draw(st.integers(1, 255))

    async def run_exchange():
        async with start_server(handle_request, use_tls=True) as server:
            reader, writer = await server.connect(use_tls=False)
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.load_verify_locations(cadata=server.client_context.get_ca_certs(True)[0])
            context.maximum_version = version
            incoming, outgoing, sent_size = ssl.MemoryBIO(), ssl.MemoryBIO(), 0
            session = context.wrap_bio(incoming, outgoing, server_hostname=HOST)

            async def call_session(call):
                nonlocal sent_size
                while True:
                    with contextlib.suppress(ssl.SSLWantReadError):
                        return call()
                    flight = bytearray(outgoing.read())
                    if 0 <= position - sent_size < len(flight):
                        flight[position - sent_size] ^= mask
                    sent_size += len(flight)
                    writer.write(flight)
                    # A corrupted length can leave the server waiting for more bytes.
                    async with asyncio.timeout(0.2 if position < sent_size else None):
                        received = await reader.read(2**16)
                    incoming.write(received) if received else incoming.write_eof()

            try:
                await call_session(session.do_handshake)
                session.write(build_request(content))
                assert get_digest(content).encode() in await call_session(session.read)
            except OSError:
                assert position < sent_size
            tasks = [connection.stream.task for connection in server.table.connections]
            reader, writer = await server.connect()
            writer.write(build_request(b""))
            assert (await read_response(reader))[0] == 200
        assert all(task.cancelled() for task in tasks)

    uvloop.run(run_exchange())


@pytest.mark.parametrize(
    ("request_bytes", "message_part"),
    [
        (b"GET / HTTP/1.1\r\nCookie: " + b"x" * 100_000, "head exceeds 16384"),
        (b"\x16\x03\x01 not HTTP\r\n\r\n", "not valid HTTP"),
        (b"PUT / HTTP/1.1\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\nxx", "not valid HTTP"),
        (b"PUT / HTTP/1.1\r\nContent-Length: -1\r\n\r\n", "not valid HTTP"),
        (b"PUT / HTTP/1.1\r\nContent-Length: 1\r\nTransfer-Encoding: chunked\r\n\r\n", "not valid"),
        (b"PUT / HTTP/1.1\r\nTransfer-Encoding: gzip, chunked\r\n\r\n", "Transfer-Encoding"),
        (b"PUT / HTTP/1.1\r\nContent-Encoding: br\r\n\r\n", "Content-Encoding"),
        (b"PUT / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n", "chunked encoding"),
        (build_request(b"x", 1)[:-2] + b"Trailer: " + b"x" * 300_000, "trailers exceed"),
        (build_request(bytes(64 * MAX_SIZE), is_compressed=True), "body exceeds"),
        (build_request(bytes(8 * MAX_SIZE)), "body exceeds"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_invalid_request_is_refused_with_its_cause(request_bytes, message_part):
    status, _, body = exchange_request(request_bytes)
    assert status in (400, 413)
    assert message_part in json.loads(body)["message"]


def test_content_length_may_have_thousands_of_leading_zeros():
    assert (
        exchange_request(b"PUT / HTTP/1.1\r\nContent-Length: " + b"0" * 5000 + b"1\r\n\r\nx")[0]
        == 200
    )


def test_client_that_writes_its_whole_body_first_gets_an_early_response():
    status, headers, _ = exchange_request(build_request(bytes(32 * MAX_SIZE), path="/unread"))
    assert (status, headers["Connection"]) == (200, "close")


def test_refusal_comes_in_place_of_100_continue():
    request = b"PUT / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 9999999\r\n\r\n"
    assert exchange_request(request)[0] == 413


@pytest.mark.parametrize("use_tls", [False, True])
async def test_pipelined_head_and_upgrade_requests_keep_their_order(use_tls):
    async with connect_to_server(use_tls) as (reader, writer):
        upgrade = b"Connection: Upgrade\r\nUpgrade: h2c\r\nHost:"
        writer.write(
            b"HEAD /download HTTP/1.1\r\n\r\n"
            + build_request(b"first").replace(b"Host:", upgrade)
            + b"\r\nGET /download HTTP/1.0\r\n\r\n"
        )
        assert (await read_response(reader, has_body=False))[1]["Content-Length"] == str(2**23)
        assert json.loads((await read_response(reader))[2]) == get_digest(b"first")
        assert (await read_response(reader))[2] == LARGE_CONTENT * 8
        assert await reader.read() == b""


@pytest.mark.parametrize(
    "sent", [b"", b"GET / HT", build_request(LARGE_CONTENT)[:500_000]], ids=["idle", "head", "body"]
)
@pytest.mark.parametrize("use_tls", [False, True])
async def test_silent_connection_is_closed(monkeypatch, sent, use_tls):
    monkeypatch.setattr(server_module, "_CHECK_INTERVAL_SECONDS", 0.05)
    monkeypatch.setattr(stream_module, "HEAD_TIMEOUT_SECONDS", 0.2)
    monkeypatch.setattr(stream_module, "TRANSFER_TIMEOUT_SECONDS", 0.4)
    async with connect_to_server(use_tls) as (reader, writer):
        writer.write(sent)
        with contextlib.suppress(ConnectionResetError):
            assert await reader.read() == b""


async def test_unread_short_body_is_not_parsed_as_the_next_request():
    async with connect_to_server() as (reader, writer):
        unread_request = build_request(b"GET /download HTTP/1.1\r\n\r\n", path="/unread")
        writer.write(unread_request + build_request(b"second"))
        assert json.loads((await read_response(reader))[2]) == "unread"
        assert json.loads((await read_response(reader))[2]) == get_digest(b"second")


@pytest.mark.skipif(
    not Path("/proc/sys/net/ipv4/tcp_rto_max_ms").exists(), reason="needs Linux 6.15"
)
async def test_both_ends_limit_the_retransmission_timeout_until_the_close(monkeypatch):
    sockets, create_socket = [], transport_module.create_socket

    def record_socket(*arguments, **options):
        sockets.append(create_socket(*arguments, **options))
        return sockets[-1]

    monkeypatch.setattr(transport_module, "create_socket", record_socket)
    async with start_server(handle_request) as server, HttpTransport() as transport:
        request = Request("GET", f"http://{HOST}:{server.port}/")
        async with transport.send_request(request) as response:
            await response.read_body()
        [connection] = server.table.connections
        with connection.stream._connection.dup() as server_socket:
            for item in (sockets[0], server_socket):
                assert item.getsockopt(socket.IPPROTO_TCP, TCP_RTO_MAX_MS) == 2000
                assert item.getsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT) == 120_000
            connection.stream.task.cancel()
            await wait_until(lambda: not server.table.connections, 60)
            assert server_socket.getsockopt(socket.IPPROTO_TCP, TCP_RTO_MAX_MS) == 120_000


async def test_kernel_may_lack_the_retransmission_limit(monkeypatch):
    monkeypatch.setattr("rookfl.system.retransmission._TCP_RTO_MAX_MS", 9999)
    async with (
        start_server(handle_request) as server,
        HttpTransport() as transport,
        transport.send_request(Request("GET", f"http://{HOST}:{server.port}/")) as response,
    ):
        assert response.status == 200


async def test_batches_are_long_only_while_the_client_is_fast(monkeypatch):
    now, batch_sizes = 0.0, []

    async def receive_into(target, batch_size):
        nonlocal now
        batch_sizes.append(batch_size)
        now += batch_size / (100e6 if len(batch_sizes) <= 5 else 1e6)
        return batch_size

    monkeypatch.setattr(bodies, "time", SimpleNamespace(monotonic=lambda: now))
    stream = SimpleNamespace(
        receive_into=receive_into, start_transfer=lambda: None, fast_batch_size=2**21
    )
    body = bodies.SizedBody(stream, False, 8 * 2**20)
    while await body.read_into(memoryview(bytes(body.size))):
        pass
    assert batch_sizes == 4 * [2**18] + 2 * [2**21] + 12 * [2**18]


async def test_cut_upload_delivers_its_partial_batch():
    sizes = []

    async def read_all(request):
        while size := await request.body.read_into(memoryview(bytearray(2**23))):
            sizes.append(size)

    async with start_server(read_all) as server:
        _, writer = await server.connect()
        writer.write(b"PUT / HTTP/1.1\r\nContent-Length: 8000000\r\n\r\nx")
        await wait_until(lambda: sizes, 60)
        writer.write(bytes(20_000))
        writer.write_eof()
        await wait_until(lambda: not server.table.connections, 60)
    assert sum(sizes) == 20_001


@pytest.mark.parametrize(("suffix", "expected_status"), [(b"", 200), (b"excess", 400), (b"x", 400)])
def test_gzip_body_may_have_several_members(suffix, expected_status):
    parts = [LARGE_CONTENT[:100_000], b"", b"last"]
    request = build_request(b"".join(map(gzip.compress, parts)) + suffix)
    request = request.replace(b"\r\n", b"\r\nContent-Encoding: gzip\r\n", 1)
    status, _, body = exchange_request(request)
    assert status == expected_status
    assert suffix or json.loads(body) == get_digest(b"".join(parts))
