"""Connection handling that proxies rely on: pooling, half-close and TLS closure."""

import asyncio
import socket

import pytest
from aiohttp import test_utils, web

from rookfl.http_server import connections, stream
from rookfl.http_server import server as server_module
from rookfl.node import http_protocol
from testkit.http_server import HOST, read_response, start_server
from testkit.waiting import wait_until
from tests.unit.http_server.device_handler import (
    LARGE_CONTENT,
    build_request,
    get_digest,
    handle_request,
)


def exchange_half_closed(server, request):
    """Return all received bytes. With TLS, a close without `close_notify` raises."""
    client = socket.create_connection((HOST, server.port), timeout=60)
    if context := server.client_context:
        client = context.wrap_socket(client, server_hostname=HOST, suppress_ragged_eofs=False)
    with client:
        client.sendall(request)
        socket.socket.shutdown(client, socket.SHUT_WR)
        return b"".join(iter(lambda: client.recv(2**16), b""))


@pytest.mark.parametrize("use_tls", [False, True])
@pytest.mark.parametrize("delay_seconds", [0, 0.1])
@pytest.mark.parametrize(
    ("request_bytes", "expected_body"),
    [
        (b"GET /download HTTP/1.0\r\n\r\n", LARGE_CONTENT * 8),
        (build_request(b"x"), f'"{get_digest(b"x")}"'.encode()),
        (build_request(LARGE_CONTENT), f'"{get_digest(LARGE_CONTENT)}"'.encode()),
    ],
    ids=["download", "short", "upload"],
)
async def test_half_closed_client_gets_its_response(
    use_tls, delay_seconds, request_bytes, expected_body
):
    async def respond_after_delay(request):
        response = await handle_request(request)
        await asyncio.sleep(delay_seconds)
        return response

    async with start_server(respond_after_delay, use_tls) as server:
        received = await asyncio.to_thread(exchange_half_closed, server, request_bytes)
    head, _, body = received.partition(b"\r\n\r\n")
    assert head.startswith(b"HTTP/1.1 200 OK\r\n")
    assert body == expected_body


@pytest.mark.parametrize("use_tls", [False, True])
async def test_closed_client_cancels_its_handler(use_tls):
    is_started = asyncio.Event()

    async def hold_request(request):
        is_started.set()
        await asyncio.Future()

    async with start_server(hold_request, use_tls) as server:
        _, writer = await server.connect()
        writer.write(build_request(b""))
        await is_started.wait()
        writer.transport.abort()
        await wait_until(lambda: not server.table.connections, 60)


@pytest.mark.parametrize("cause", ["timeout", "count", "partial head"])
async def test_pooled_connection_outlasts_the_head_timeout(monkeypatch, cause):
    monkeypatch.setattr(server_module, "_CHECK_INTERVAL_SECONDS", 0.02)
    monkeypatch.setattr(stream, "IDLE_TIMEOUT_SECONDS", 3600)
    async with start_server(handle_request) as server:
        reader, writer = await server.connect()
        writer.write(build_request(b""))
        await read_response(reader)
        monkeypatch.setattr(stream, "HEAD_TIMEOUT_SECONDS", 0.05)
        await asyncio.sleep(0.3)
        assert len(server.table.connections) == 1
        if cause == "timeout":
            monkeypatch.setattr(stream, "IDLE_TIMEOUT_SECONDS", 0.1)
        elif cause == "count":
            monkeypatch.setattr(connections, "MAX_IDLE_COUNT", 0)
        else:
            writer.write(b"GET / HT")
        assert await reader.read() == b""


async def test_stalled_body_closes_an_aiohttp_connection(monkeypatch):
    async def echo_body(request):
        return web.Response(body=await request.read())

    monkeypatch.setattr(http_protocol, "TRANSFER_TIMEOUT_SECONDS", 0.2)
    application = web.Application(middlewares=[http_protocol.limit_body_stall])
    application.router.add_put("/", echo_body)
    async with test_utils.TestServer(application) as server, asyncio.timeout(60):
        reader, writer = await asyncio.open_connection(server.host, server.port)
        writer.write(build_request(bytes(60))[:-60])
        for _ in range(60):
            await asyncio.sleep(0.01)
            writer.write(b"x")
        assert (await read_response(reader))[2] == b"x" * 60
        writer.write(build_request(b"stalled")[:-1])
        assert await reader.read() == b""
        writer.close()
