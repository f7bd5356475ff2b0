"""The aggregator's HTTP server, on real sockets and under fuzzing."""

import asyncio
import contextlib
import gzip
import hashlib
import json
import random
import socket
from http import HTTPStatus

import pytest
import uvloop
from hypothesis import given, settings
from hypothesis import strategies as st

from rookfl.aggregator.http import stream as stream_module
from rookfl.aggregator.http.bodies import read_body
from rookfl.aggregator.http.messages import Response, create_json_response
from rookfl.aggregator.http.scheduler import Scheduler
from rookfl.aggregator.http.server import serve_connection, serve_requests
from rookfl.cluster.config import ListenerConfig

MAX_SIZE = 2**20
LARGE_CONTENT = random.Random(0).randbytes(MAX_SIZE)


async def handle_request(request):
    if request.path == "/download":
        return Response(HTTPStatus.OK, {}, LARGE_CONTENT * 8)
    if request.path == "/unread":
        return create_json_response("unread")
    return create_json_response(get_digest(await read_body(request.body, MAX_SIZE)))


def get_digest(content):
    return hashlib.sha256(content).hexdigest()


@contextlib.asynccontextmanager
async def connect():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        reader, writer = await asyncio.open_connection(*listener.getsockname())
        connection, _ = listener.accept()
    connection.setblocking(False)
    scheduler = Scheduler()
    scheduler.add_connection(connection, lambda stream: serve_connection(stream, handle_request))
    try:
        async with asyncio.timeout(60):
            yield reader, writer
    finally:
        writer.close()
        await scheduler.close()


async def read_response(reader, has_body=True):
    status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().split("\r\n")[:-2]
    headers = dict(line.split(": ", 1) for line in lines)
    body = await reader.readexactly(int(headers["Content-Length"]) if has_body else 0)
    return int(status_line.split()[1]), headers, body


def build_request(content, chunk_size=None, is_compressed=False, path="/"):
    head = f"PUT {path} HTTP/1.1\r\nHost: test\r\n"
    if is_compressed:
        head, content = head + "Content-Encoding: gzip\r\n", gzip.compress(content)
    if chunk_size is None:
        return f"{head}Content-Length: {len(content)}\r\n\r\n".encode() + content
    chunks = [content[start : start + chunk_size] for start in range(0, len(content), chunk_size)]
    framed = b"".join(b"%x\r\n%b\r\n" % (len(chunk), chunk) for chunk in [*chunks, b""])
    return f"{head}Transfer-Encoding: chunked\r\n\r\n".encode() + framed


def exchange(request):
    async def run():
        async with connect() as (reader, writer):
            writer.write(request)
            await writer.drain()
            return await read_response(reader)

    return uvloop.run(run())


REQUESTS = st.tuples(
    st.binary(max_size=300) | st.integers(0, MAX_SIZE).map(lambda size: LARGE_CONTENT[:size]),
    st.none() | st.integers(100, 200_000),
    st.booleans(),
)


@given(st.lists(REQUESTS, min_size=1, max_size=3), st.randoms(use_true_random=False))
def test_bodies_arrive_intact_in_any_framing_and_segmentation(requests, rng):
    async def run():
        async with connect() as (reader, writer):
            for arguments in requests:
                request = build_request(*arguments)
                cuts = sorted(rng.randrange(rng.choice([60, len(request)])) for _ in range(5))
                for start, stop in zip([0, *cuts], [*cuts, None], strict=True):
                    writer.write(request[start:stop])
                    await asyncio.sleep(0.001)
                _, _, body = await read_response(reader)
                assert json.loads(body) == get_digest(arguments[0])

    uvloop.run(run())


@settings(max_examples=500)
@given(st.sampled_from([None, 7]), st.booleans(), st.data())
def test_mutated_request_causes_no_internal_error(chunk_size, is_compressed, data):
    request = bytearray(build_request(b"0123456789" * 3, chunk_size, is_compressed))
    tokens = st.sampled_from([b"\r\n", b"\n", b"\0", b" ", b":", b"-1", b"f" * 17, b"0\r\n\r\n"])
    for _ in range(data.draw(st.integers(1, 3))):
        start = data.draw(st.integers(0, len(request)))
        replacement = data.draw(tokens | st.binary(max_size=3))
        request[start : start + data.draw(st.integers(0, 4))] = replacement

    async def run():
        async with connect() as (reader, writer):
            writer.write(request)
            await asyncio.sleep(0.002)
            writer.write_eof()
            with contextlib.suppress(ConnectionResetError):
                assert b"HTTP/1.1 5" not in await reader.read()

    uvloop.run(run())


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
    status, _, body = exchange(request_bytes)
    assert status in (400, 413)
    assert message_part in json.loads(body)["message"]


def test_client_that_writes_its_whole_body_first_gets_an_early_response():
    status, headers, _ = exchange(build_request(bytes(32 * MAX_SIZE), path="/unread"))
    assert (status, headers["Connection"]) == (200, "close")


def test_refusal_comes_in_place_of_100_continue():
    request = b"PUT / HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 9999999\r\n\r\n"
    assert exchange(request)[0] == 413


async def test_pipelined_head_and_upgrade_requests_keep_their_order():
    async with connect() as (reader, writer):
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
async def test_silent_connection_is_closed(monkeypatch, sent):
    monkeypatch.setattr(stream_module, "HEAD_TIMEOUT_SECONDS", 0.2)
    monkeypatch.setattr(stream_module, "TRANSFER_TIMEOUT_SECONDS", 0.4)
    async with connect() as (reader, writer):
        writer.write(sent)
        with contextlib.suppress(ConnectionResetError):
            assert await reader.read() == b""


async def test_connections_beyond_the_descriptor_limit_are_closed(monkeypatch):
    monkeypatch.setattr("resource.getrlimit", lambda resource: (5, 5))
    with socket.create_server(("127.77.0.1", 0)) as probe:
        host, port = probe.getsockname()
    async with serve_requests(ListenerConfig(port, "http://test", host), None, handle_request):
        connections = [await asyncio.open_connection(host, port) for _ in range(5)]
        assert await connections[4][0].read() == b""
        for reader, writer in connections[:4]:
            writer.write(build_request(b"x"))
            assert (await read_response(reader))[0] == 200


async def test_loop_iteration_serves_a_bounded_number_of_ready_connections():
    served_counts = [0]

    async def serve(stream):
        await stream.receive_pending()
        served_counts[-1] += 1

    scheduler, pairs = Scheduler(), [socket.socketpair() for _ in range(200)]
    for _, connection in pairs:
        connection.setblocking(False)
        scheduler.add_connection(connection, serve)
    await asyncio.sleep(0)
    for client, _ in pairs:
        client.send(b"x")
    while sum(served_counts) < len(pairs):
        served_counts.append(0)
        await asyncio.sleep(0)
    assert max(served_counts) <= 16
    await scheduler.close()
    for client, _ in pairs:
        client.close()


async def test_listener_waits_for_its_turn_behind_ready_streams():
    served_count, served_counts_at_accept = 0, []

    async def serve(stream):
        nonlocal served_count
        await stream.receive_pending()
        served_count += 1

    def accept():
        listener.accept()[0].close()
        served_counts_at_accept.append(served_count)

    scheduler, pairs = Scheduler(), [socket.socketpair() for _ in range(200)]
    with contextlib.ExitStack() as stack:
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
        scheduler.add_listener(listener, accept)
        for _, connection in pairs:
            connection.setblocking(False)
            scheduler.add_connection(connection, serve)
        await asyncio.sleep(0)
        for client, _ in pairs:
            stack.enter_context(client).send(b"x")
        stack.enter_context(socket.create_connection(listener.getsockname()))
        while not served_counts_at_accept:  # noqa: ASYNC110 (counts loop iterations)
            await asyncio.sleep(0)
        await scheduler.close()
    assert served_counts_at_accept[0] >= len(pairs) - 32
