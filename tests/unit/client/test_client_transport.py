"""`HttpTransport` and the simulator's `Pool` against TCP servers that stall, cut or redirect."""

import asyncio
import contextlib
import subprocess
import sys
import time
from unittest.mock import Mock

import pytest
from cryptography.hazmat.bindings.openssl.binding import Binding

from rookfl.auth.certificates import CertificateAuthority
from rookfl.client import HttpTransport, Request, TransportError
from rookfl.http_server.messages import create_json_response
from rookfl.simulator.network.pool import Network
from testkit import http_server
from testkit.http_server import HOST, start_server
from tests.unit.client.inputs import fetch_response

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


@pytest.fixture(params=["sdk", "simulator"])
def create_transport(request):
    if request.param == "sdk":
        return HttpTransport
    return lambda *arguments, **options: Network(*arguments, **options).create_pool(Mock())


@pytest.mark.parametrize(
    "body", [None, b"small", bytes(64 * 2**20)], ids=["none", "small", "large"]
)
async def test_silent_server_times_out(create_transport, body):
    async with (
        serve_tcp(lambda reader, writer: asyncio.Future()) as url,
        create_transport(read_timeout_seconds=0.2) as transport,
    ):
        with pytest.raises(TransportError):
            await fetch_response(transport, Request("PUT", url, body=body))


@pytest.mark.parametrize("is_closed", [False, True])
async def test_incomplete_response_body_is_an_error(create_transport, is_closed):
    async def send_partial_response(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(OK_RESPONSE[:-1])
        if not is_closed:
            await asyncio.Future()

    async with (
        serve_tcp(send_partial_response) as url,
        create_transport(read_timeout_seconds=0.2) as transport,
    ):
        with pytest.raises(TransportError):
            await fetch_response(transport, Request("GET", url))


@pytest.mark.timeout(60)
async def test_every_response_without_a_body_ends(create_transport):
    async def send_empty_response(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 204 No Content\r\nConnection: close\r\n\r\n")

    async with serve_tcp(send_empty_response) as url, create_transport() as transport:
        for _ in range(3):
            assert await fetch_response(transport, Request("GET", url)) == (204, b"")


async def test_paced_upload_may_take_longer_than_the_timeout(create_transport):
    async def iterate_slowly():
        yield b"a"
        await asyncio.sleep(2.5)
        yield b"z"

    async def reply_after_body(reader, writer):
        await reader.readuntil(b"\r\n\r\naz")
        writer.write(OK_RESPONSE)

    async with (
        serve_tcp(reply_after_body) as url,
        create_transport(read_timeout_seconds=2) as client,
    ):
        request = Request("PUT", url, {"Content-Length": "2"}, iterate_slowly())
        assert await fetch_response(client, request) == (200, b"ok")


async def test_upload_to_a_slow_reader_may_take_longer_than_the_timeout(create_transport):
    block_size, block_count = 64 * 2**10, 64

    async def read_slowly(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        for _ in range(block_count):
            await reader.readexactly(block_size)
            await asyncio.sleep(0.06)
        writer.write(OK_RESPONSE)

    async with serve_tcp(read_slowly) as url, create_transport(read_timeout_seconds=3) as transport:
        request = Request("PUT", url, body=bytes(block_size * block_count))
        assert await fetch_response(transport, request) == (200, b"ok")


async def test_unanswered_tls_handshake_times_out(create_transport):
    async with (
        serve_tcp(lambda reader, writer: asyncio.Future()) as url,
        create_transport(connect_timeout_seconds=0.2) as transport,
    ):
        with pytest.raises(TransportError, match=r"Connection timeout|silent for"):
            await fetch_response(transport, Request("GET", url.replace("http", "https")))


async def test_overloaded_event_loop_does_not_cause_a_connect_timeout(create_transport):
    async def send_response(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(OK_RESPONSE)

    async with (
        serve_tcp(send_response) as url,
        create_transport(connect_timeout_seconds=0.1) as client,
    ):
        task = asyncio.create_task(fetch_response(client, Request("GET", url)))
        while not task.done():
            time.sleep(0.1)  # noqa: ASYNC251
            await asyncio.sleep(0)
        assert task.result() == (200, b"ok")


async def test_iterator_exception_cuts_the_upload_at_its_offset(create_transport):
    received = asyncio.Future()

    async def iterate_until_cut():
        yield b"12345"
        raise InterruptedError

    async def record_request(reader, writer):
        received.set_result(await reader.read())

    async with serve_tcp(record_request) as url, create_transport() as transport:
        request = Request("PUT", url, {"Content-Length": "9"}, iterate_until_cut())
        with pytest.raises(InterruptedError):
            await fetch_response(transport, request)
        assert (await received).endswith(b"\r\n\r\n12345")


async def test_request_is_sent_once_without_redirects_or_cookies(create_transport):
    requests = []

    async def redirect_then_disconnect(reader, writer):
        requests.append(await reader.readuntil(b"\r\n\r\n"))
        writer.write(
            b"HTTP/1.1 307 Moved\r\nLocation: /b\r\nSet-Cookie: a=1\r\nContent-Length: 0\r\n\r\n"
        )
        requests.append(await reader.readuntil(b"\r\n\r\n"))

    async with serve_tcp(redirect_then_disconnect) as url, create_transport() as transport:
        assert await fetch_response(transport, Request("GET", url)) == (307, b"")
        with pytest.raises(TransportError):
            await fetch_response(transport, Request("GET", url))
    assert len(requests) == 2
    assert b"Cookie" not in requests[1]


async def test_connection_count_is_not_limited(create_transport):
    barrier = asyncio.Barrier(300)

    async def reply_when_all_are_connected(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        await barrier.wait()
        writer.write(OK_RESPONSE)

    async with serve_tcp(reply_when_all_are_connected) as url, create_transport() as transport:
        requests = [fetch_response(transport, Request("GET", url)) for _ in range(barrier.parties)]
        assert set(await asyncio.gather(*requests)) == {(200, b"ok")}


async def test_response_may_precede_the_end_of_the_body(create_transport):
    async def iterate_forever():
        while True:
            yield b"a"
            await asyncio.sleep(0.01)

    async def reply_to_head(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(OK_RESPONSE)
        await reader.read()

    async with serve_tcp(reply_to_head) as url, create_transport() as transport:
        request = Request("PUT", url, {"Content-Length": "99999"}, iterate_forever())
        for _ in range(2):
            assert await fetch_response(transport, request) == (200, b"ok")


async def test_connection_is_reused_until_the_server_closes_it(create_transport):
    writers = []

    async def reply_twice(reader, writer):
        writers.append(writer)
        for _ in range(2):
            await reader.readuntil(b"\r\n\r\n")
            writer.write(OK_RESPONSE)

    async with serve_tcp(reply_twice) as url, create_transport() as transport:
        for _ in range(4):
            assert await fetch_response(transport, Request("GET", url)) == (200, b"ok")
            await asyncio.sleep(0.05)
    assert len(writers) == 2


@pytest.mark.parametrize(
    ("is_trusted", "certified_host"),
    [(True, HOST), (False, HOST), (True, "127.77.0.2")],
    ids=["valid", "untrusted", "other host"],
)
async def test_certificate_must_be_trusted_and_name_the_host(
    create_transport, is_trusted, certified_host, tmp_path, monkeypatch
):
    async def send_text(request):
        return create_json_response("ok")

    authority = CertificateAuthority.create()
    trusted = authority if is_trusted else CertificateAuthority.create()
    (tmp_path / "ca.pem").write_text(trusted.issue_own_certificate())
    with (tmp_path / "node.pem").open("w") as file:
        file.writelines(authority.issue_certificate("test", [certified_host]))
    monkeypatch.setattr(http_server, "create_certificate", lambda: (file, None))
    async with (
        start_server(send_text, use_tls=True) as server,
        create_transport(tmp_path / "ca.pem") as transport,
    ):
        request = Request("GET", f"https://{HOST}:{server.port}/")
        if is_trusted and certified_host == HOST:
            assert await fetch_response(transport, request) == (200, b'"ok"')
        else:
            with pytest.raises(TransportError, match="certificate verify failed"):
                await fetch_response(transport, request)


async def test_sdk_resumes_its_tls_session(tmp_path, monkeypatch):
    async def report_resumption(request):
        session = request.connection.stream._session
        return create_json_response(Binding.lib.SSL_session_reused(session._ssl))

    authority = CertificateAuthority.create()
    (tmp_path / "ca.pem").write_text(authority.issue_own_certificate())
    with (tmp_path / "node.pem").open("w") as file:
        file.writelines(authority.issue_certificate("test", [HOST]))
    monkeypatch.setattr(http_server, "create_certificate", lambda: (file, None))
    async with (
        start_server(report_resumption, use_tls=True) as server,
        start_server(report_resumption, use_tls=True) as other_server,
        HttpTransport(tmp_path / "ca.pem") as transport,
    ):
        replies = []
        for port in (server.port, server.port, server.port, other_server.port):
            request = Request("GET", f"https://{HOST}:{port}/", {"Connection": "close"})
            replies.append(await fetch_response(transport, request))
    assert replies == [(200, b"0"), (200, b"1"), (200, b"1"), (200, b"0")]


async def test_simulated_phone_learns_how_long_its_process_delayed_a_response():
    async def reply_and_block_loop(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        await asyncio.sleep(0.3)
        writer.write(OK_RESPONSE)
        time.sleep(0.2)  # noqa: ASYNC251

    observer = Mock()
    async with serve_tcp(reply_and_block_loop) as url, Network().create_pool(observer) as pool:
        started_at = time.monotonic()
        await fetch_response(pool, Request("GET", url))
        elapsed_seconds = time.monotonic() - started_at
    [delay_seconds] = observer.record_read_delay.call_args.args
    # A kernel tick has at most 10 ms.
    assert 0.18 <= delay_seconds <= elapsed_seconds - 0.28


def test_import_loads_no_server_code():
    code = "import sys; from rookfl.client import *; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", code], text=True).split()
    assert "rookfl.client.device" in modules
    assert not {"numba", "rookfl.server", "rookfl.storage", "rookfl.cluster"} & set(modules)


def test_operator_commands_do_not_load_numpy():
    code = "import sys, rookfl.cli.main, rookfl.client, rookfl.cluster.local; print(*sys.modules)"
    assert "numpy" not in subprocess.check_output([sys.executable, "-c", code], text=True).split()


async def test_simulated_phones_get_responses_before_during_and_after_timed_polls():
    arrivals = asyncio.Queue()

    async def hold_response(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        arrivals.put_nowait(release := asyncio.Event())
        await release.wait()
        writer.write(b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 2\r\n\r\nok")

    # A read timeout polls too, so it must be longer than the test.
    transport = Network(read_timeout_seconds=600).create_pool(Mock())
    async with asyncio.timeout(60), serve_tcp(hold_response) as url, transport:
        for count, batch_size in [(300, 300), (150, 10), (1, 1)]:
            request = Request("GET", url)
            tasks = [asyncio.create_task(fetch_response(transport, request)) for _ in range(count)]
            releases, completions = (
                [await arrivals.get() for _ in tasks],
                asyncio.as_completed(tasks),
            )
            while releases:
                for _ in range(batch_size):
                    releases.pop().set()
                for _ in range(batch_size):
                    assert await next(completions) == (200, b"ok")
