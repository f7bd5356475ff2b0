"""`HttpTransport` against TCP servers that stall, cut or redirect."""

import asyncio
import contextlib
import subprocess
import sys
import time

import pytest

from rookfl.client import HttpTransport, Request, TransportError

OK_RESPONSE = b"HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"


@contextlib.asynccontextmanager
async def serve_tcp(handle_connection):
    tasks = []

    async def run_handler(reader, writer):
        with contextlib.closing(writer):
            await handle_connection(reader, writer)

    def start_handler(reader, writer):
        tasks.append(asyncio.create_task(run_handler(reader, writer)))

    server = await asyncio.start_server(start_handler, "127.0.0.1", 0, backlog=1024)
    try:
        yield f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}/"
    finally:
        server.close()
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)


async def fetch_response(transport, request):
    async with transport.send_request(request) as response:
        return response.status, await response.read_body()


@pytest.mark.parametrize(
    "body", [None, b"small", bytes(64 * 2**20)], ids=["none", "small", "large"]
)
async def test_silent_server_times_out(body):
    async with (
        serve_tcp(lambda reader, writer: asyncio.Future()) as url,
        HttpTransport(read_timeout_seconds=0.2) as transport,
    ):
        with pytest.raises(TransportError):
            await fetch_response(transport, Request("PUT", url, body=body))


@pytest.mark.parametrize("is_closed", [False, True])
async def test_incomplete_response_body_is_an_error(is_closed):
    async def send_partial_response(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(OK_RESPONSE[:-1])
        if not is_closed:
            await asyncio.Future()

    async with (
        serve_tcp(send_partial_response) as url,
        HttpTransport(read_timeout_seconds=0.2) as transport,
    ):
        with pytest.raises(TransportError):
            await fetch_response(transport, Request("GET", url))


@pytest.mark.timeout(60)
async def test_every_response_without_a_body_ends():
    async def send_empty_response(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n")

    async with serve_tcp(send_empty_response) as url, HttpTransport() as transport:
        for _ in range(3):
            assert await fetch_response(transport, Request("GET", url)) == (204, b"")


async def test_paced_upload_may_take_longer_than_the_timeout():
    async def iterate_slowly():
        yield b"a"
        await asyncio.sleep(2.5)
        yield b"z"

    async def reply_after_body(reader, writer):
        await reader.readuntil(b"\r\n\r\naz")
        writer.write(OK_RESPONSE)

    async with serve_tcp(reply_after_body) as url, HttpTransport(read_timeout_seconds=2) as client:
        request = Request("PUT", url, {"Content-Length": "2"}, iterate_slowly())
        assert await fetch_response(client, request) == (200, b"ok")


async def test_upload_to_a_slow_reader_may_take_longer_than_the_timeout():
    block_size, block_count = 64 * 2**10, 64

    async def read_slowly(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        for _ in range(block_count):
            await reader.readexactly(block_size)
            await asyncio.sleep(0.06)
        writer.write(OK_RESPONSE)

    async with serve_tcp(read_slowly) as url, HttpTransport(read_timeout_seconds=3) as transport:
        request = Request("PUT", url, body=bytes(block_size * block_count))
        assert await fetch_response(transport, request) == (200, b"ok")


async def test_unanswered_tls_handshake_times_out():
    async with (
        serve_tcp(lambda reader, writer: asyncio.Future()) as url,
        HttpTransport(connect_timeout_seconds=0.2) as transport,
    ):
        with pytest.raises(TransportError, match="Connection timeout"):
            await fetch_response(transport, Request("GET", url.replace("http", "https")))


async def test_overloaded_event_loop_does_not_cause_a_connect_timeout():
    async def send_response(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(OK_RESPONSE)

    async with (
        serve_tcp(send_response) as url,
        HttpTransport(connect_timeout_seconds=0.1) as client,
    ):
        task = asyncio.create_task(fetch_response(client, Request("GET", url)))
        while not task.done():
            time.sleep(0.1)  # noqa: ASYNC251
            await asyncio.sleep(0)
        assert task.result() == (200, b"ok")


async def test_iterator_exception_cuts_the_upload_at_its_offset():
    received = asyncio.Future()

    async def iterate_until_cut():
        yield b"12345"
        raise InterruptedError

    async def record_request(reader, writer):
        received.set_result(await reader.read())

    async with serve_tcp(record_request) as url, HttpTransport() as transport:
        request = Request("PUT", url, {"Content-Length": "9"}, iterate_until_cut())
        with pytest.raises(InterruptedError):
            await fetch_response(transport, request)
        assert (await received).endswith(b"\r\n\r\n12345")


async def test_request_is_sent_once_without_redirects_or_cookies():
    requests = []

    async def redirect_then_disconnect(reader, writer):
        requests.append(await reader.readuntil(b"\r\n\r\n"))
        writer.write(
            b"HTTP/1.1 307 Moved\r\nLocation: /b\r\nSet-Cookie: a=1\r\nContent-Length: 0\r\n\r\n"
        )
        requests.append(await reader.readuntil(b"\r\n\r\n"))

    async with serve_tcp(redirect_then_disconnect) as url, HttpTransport() as transport:
        assert await fetch_response(transport, Request("GET", url)) == (307, b"")
        with pytest.raises(TransportError):
            await fetch_response(transport, Request("GET", url))
    assert len(requests) == 2
    assert b"Cookie" not in requests[1]


async def test_connection_count_is_not_limited():
    barrier = asyncio.Barrier(300)

    async def reply_when_all_are_connected(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        await barrier.wait()
        writer.write(OK_RESPONSE)

    async with serve_tcp(reply_when_all_are_connected) as url, HttpTransport() as transport:
        requests = [fetch_response(transport, Request("GET", url)) for _ in range(barrier.parties)]
        assert set(await asyncio.gather(*requests)) == {(200, b"ok")}


def test_import_loads_no_server_code():
    code = "import sys; from rookfl.client import *; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert "rookfl.client.device" in modules
    assert not {"numba", "rookfl.server", "rookfl.storage", "rookfl.cluster"} & set(modules)


def test_operator_commands_do_not_load_numpy():
    code = "import sys, rookfl.cli.main, rookfl.client, rookfl.cluster.local; print(*sys.modules)"
    assert "numpy" not in subprocess.check_output([sys.executable, "-c", code], text=True).split()
