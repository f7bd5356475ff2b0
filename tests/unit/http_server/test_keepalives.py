"""Held responses between the aggregator's HTTP server and the SDK, on real sockets."""

import asyncio

import pytest

from rookfl.client import HttpTransport, JobFinishedError, Request, RetryableError
from rookfl.client.http.failover import FailoverClient
from rookfl.http_server import keepalives
from rookfl.http_server.messages import create_json_response
from rookfl.protocol.device import CheckInReply, Pending
from rookfl.protocol.errors import ErrorCode
from testkit.http_server import HOST, create_certificate, start_server
from testkit.waiting import wait_until

pytestmark = pytest.mark.parametrize("use_tls", [False, True])


@pytest.fixture(autouse=True)
def shorten_interval(monkeypatch):
    monkeypatch.setattr(keepalives, "INTERVAL_SECONDS", 0.05)
    monkeypatch.setattr(keepalives, "_BATCH_SECONDS", 0.01)


class HoldingHandler:
    """Answers each request with the next item of `outcomes`, which may be an error."""

    def __init__(self):
        self.outcomes = asyncio.Queue()
        self.held_count = 0
        self._sender = keepalives.KeepaliveSender()

    async def __call__(self, request):
        self._sender.add_stream(request.connection.stream)
        self.held_count += 1
        try:
            if isinstance(outcome := await self.outcomes.get(), Exception):
                raise outcome
            return create_json_response(outcome)
        finally:
            self.held_count -= 1
            self._sender.remove_stream(request.connection.stream)


def format_url(server):
    return f"{'https' if server.client_context else 'http'}://{HOST}:{server.port}"


@pytest.fixture
async def transport():
    async with HttpTransport() as transport:
        transport._ssl_context = create_certificate()[1]
        yield transport


async def test_reply_follows_white_space_and_the_connection_is_reused(transport, use_tls):
    handler = HoldingHandler()
    async with start_server(handler, use_tls) as server:
        connections = set()
        for _ in range(2):
            request = Request("POST", format_url(server), body=b"{}")
            async with transport.send_request(request) as response:
                chunks = aiter(response.chunks)
                assert [await anext(chunks) for _ in range(3)] == [b" "] * 3
                handler.outcomes.put_nowait(Pending())
                assert (await response.read_body()).strip() == b'{"status":"pending"}'
            connections |= server.table.connections
        handler.outcomes.put_nowait(Pending())
        async with transport.send_request(request) as response:
            assert await response.read_body() == b'{"status":"pending"}'
        assert len(connections | server.table.connections) == 1


@pytest.mark.parametrize(
    "error",
    [RetryableError(ErrorCode.WRONG_NODE, "moved", "http://other"), JobFinishedError("done", 70)],
)
async def test_error_after_the_head_reaches_the_client(transport, use_tls, error):
    handler = HoldingHandler()
    async with start_server(handler, use_tls) as server:
        client = FailoverClient([format_url(server)], "token", transport)
        with pytest.raises(type(error)) as raised:
            await client.send_message(
                "POST",
                format_url(server),
                CheckInReply,
                body=b"{}",
                on_head=lambda: handler.outcomes.put_nowait(error),
            )
        assert vars(raised.value) == vars(error)


async def test_closed_connection_ends_the_hold_before_the_next_keepalive(use_tls, monkeypatch):
    handler = HoldingHandler()
    async with start_server(handler, use_tls) as server:
        reader, writer = await server.connect()
        writer.write(b"POST / HTTP/1.1\r\nContent-Length: 0\r\n\r\n")
        await wait_until(lambda: handler.held_count == 1)
        monkeypatch.setattr(keepalives, "INTERVAL_SECONDS", 3600)
        await reader.readuntil(b"1\r\n \r\n")
        writer.close()
        await wait_until(lambda: handler.held_count == 0)
