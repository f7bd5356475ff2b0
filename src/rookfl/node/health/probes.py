"""Requests that measure the path between two nodes."""

import asyncio
import contextlib
import itertools
import socket
from collections.abc import AsyncGenerator, Sequence
from http.client import HTTP_PORT, HTTPS_PORT
from typing import Literal
from urllib.parse import urlsplit

import aiohttp
from aiohttp import web
from aiohttp.connector import Connection

from rookfl.auth.key_rings import KeyRing
from rookfl.core.placement.pings import Ping, SegmentCounts, sum_counts
from rookfl.core.rounds.nodes import Node
from rookfl.node.config import PeerTlsConfig
from rookfl.node.peers.transport import BUFFER_SIZE
from rookfl.node.sessions import create_session
from rookfl.system.host_counters import read_socket_segment_counts
from rookfl.system.retransmission import discard_unsent_bytes
from rookfl.system.tcp_info import read_round_trip_seconds

_PATH = "/peer/probe/"
_BLOCK = bytes(2**20)
_BLOCK_CONNECTION_COUNT = 4
_PING_CONNECTION_COUNT = 12
_PING_SECONDS = 1.5
_PING_TIMEOUT_SECONDS = 5.0
_PING_INTERVAL_SECONDS = 0.05
_MIN_PING_COUNT = 16
_HANDSHAKE_TIMEOUT_SECONDS = 15.0

Direction = Literal["send", "receive"]


def create_probe_routes() -> list[web.RouteDef]:
    async def discard_body(request: web.Request) -> web.Response:
        await request.release()
        return web.Response()

    async def get_block(_: web.Request) -> web.Response:
        return web.Response(body=_BLOCK)

    async def get_segment_counts(request: web.Request) -> web.Response:
        connection = request.get_extra_info("socket")
        return web.json_response(read_socket_segment_counts(connection) if connection else (0, 0))

    return [
        web.post(_PATH + "send", discard_body),
        web.get(_PATH + "receive", get_block),
        web.get(_PATH + "ping", get_segment_counts),
    ]


async def measure_round_trip_seconds(peer: Node) -> float | None:
    """Return the duration of a TCP handshake with `peer`, or None if it fails.

    The kernels perform and time it, so it includes the event loop delay of neither node.
    """
    url = urlsplit(peer.peer_url)
    port = url.port or (HTTPS_PORT if url.scheme == "https" else HTTP_PORT)
    with contextlib.suppress(OSError):
        async with asyncio.timeout(_HANDSHAKE_TIMEOUT_SECONDS):
            _, writer = await asyncio.open_connection(url.hostname, port)
        with contextlib.closing(writer):
            return read_round_trip_seconds(writer.get_extra_info("socket"))
    return None


class _ProbeResponse(aiohttp.ClientResponse):
    """aiohttp releases the connection of a short response before it returns the response."""

    segment_counts = 0, 0

    async def start(self, connection: Connection) -> aiohttp.ClientResponse:
        transport = connection.transport
        stream: socket.socket | None = transport.get_extra_info("socket") if transport else None
        if transport is None or stream is None:
            return await super().start(connection)
        try:
            await super().start(connection)
        except asyncio.CancelledError:
            # The buffered blocks would otherwise fill a slow link for seconds after the test.
            discard_unsent_bytes(stream)
            transport.abort()
            raise
        self.segment_counts = read_socket_segment_counts(stream)
        return self


class LinkProber:
    """A test has connections of its own, whose counters cover no other traffic."""

    def __init__(self, tls: PeerTlsConfig | None, peer_token: KeyRing) -> None:
        self._tls = tls
        self._peer_token = peer_token

    def create_session(self) -> aiohttp.ClientSession:
        return create_session(self._tls, _ProbeResponse)

    async def send_ping(self, session: aiohttp.ClientSession, peer: Node) -> list[tuple[int, int]]:
        """Return `read_socket_segment_counts` of both ends of the connection."""
        async with self._send_request(session, peer, "ping") as response:
            segment_count, retransmission_count = await response.json()
            assert isinstance(response, _ProbeResponse)
            return [response.segment_counts, (segment_count, retransmission_count)]

    async def fill_link(self, peers: Sequence[Node], direction: Direction, rate: float) -> None:
        """Move up to `rate` bytes per second until cancelled, or until every connection fails."""
        loop = asyncio.get_running_loop()
        start_times = itertools.count(loop.time(), len(_BLOCK) / rate)

        async def move_blocks(peer: Node) -> None:
            with contextlib.suppress(aiohttp.ClientError, OSError):
                for start_time in start_times:
                    await asyncio.sleep(start_time - loop.time())
                    async with self._send_request(session, peer, direction) as response:
                        await response.read()

        async with self.create_session() as session:
            await asyncio.gather(*map(move_blocks, list(peers) * _BLOCK_CONNECTION_COUNT))

    async def stream_pings(self, peer: Node, interval_seconds: float) -> AsyncGenerator[Ping, None]:
        """Ping `peer` on one connection until a request fails.

        Each request and reply is one packet at any MTU, so pings fill no queue.
        """
        loop, previous = asyncio.get_running_loop(), None
        with contextlib.suppress(aiohttp.ClientError, OSError):
            async with self.create_session() as session:
                while True:
                    start_time = loop.time()
                    async with asyncio.timeout(_PING_TIMEOUT_SECONDS):
                        counts = await self.send_ping(session, peer)
                    differences = [
                        SegmentCounts(max(0, new[0] - old[0]), max(0, new[1] - old[1]))
                        for new, old in zip(counts, previous or counts, strict=True)
                    ]
                    yield Ping(loop.time() - start_time, differences)
                    previous = counts
                    await asyncio.sleep(start_time + interval_seconds - loop.time())

    async def measure_loss(self, peer: Node) -> float | None:
        """Return the retransmitted fraction in the worse direction, or None with few replies."""
        replies = []

        async def collect_replies() -> None:
            async with contextlib.aclosing(
                self.stream_pings(peer, _PING_INTERVAL_SECONDS)
            ) as pings:
                async for ping in pings:
                    replies.append(ping.counts)

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_PING_SECONDS):
                await asyncio.gather(*(collect_replies() for _ in range(_PING_CONNECTION_COUNT)))
        totals = [sum_counts(reply[index] for reply in replies) for index in range(2)]
        if any(total.sent_count < _MIN_PING_COUNT for total in totals):
            return None
        return max(total.retransmission_count / total.sent_count for total in totals)

    def _send_request(
        self, session: aiohttp.ClientSession, peer: Node, action: str
    ) -> contextlib.AbstractAsyncContextManager[aiohttp.ClientResponse]:
        return session.request(
            "POST" if action == "send" else "GET",
            peer.peer_url + _PATH + action,
            data=_BLOCK if action == "send" else None,
            headers={"Authorization": f"Bearer {self._peer_token.get_active_key()}"},
            raise_for_status=True,
            read_bufsize=BUFFER_SIZE,
        )
