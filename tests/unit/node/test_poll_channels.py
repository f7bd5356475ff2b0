"""Polls share one WebSocket per peer."""

import asyncio
import contextlib
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import test_utils, web

from rookfl.auth.key_rings import KeyRing
from rookfl.node.peers.polls import POLL_PATH, serve_polls
from rookfl.node.peers.selection import GetCandidates
from rookfl.node.peers.transport import HttpPeerTransport
from rookfl.protocol.errors import UnavailableError


@contextlib.asynccontextmanager
async def start_peer(timeout_seconds=60):
    """The job `stalled` blocks its connection until `peer.may_reply`, and `broken` raises."""
    peer = SimpleNamespace(connection_count=0, is_authorized=True)
    peer.has_stalled, peer.may_reply = asyncio.Event(), asyncio.Event()

    async def handle_request(request):
        if request.job_id == "broken":
            raise KeyError("defect")
        if request.job_id == "stalled":
            peer.has_stalled.set()
            await peer.may_reply.wait()
        return request.job_id.encode() * request.round_id

    async def get_polls(request):
        peer.connection_count += 1
        return await serve_polls(request, lambda: peer.is_authorized, handle_request)

    application = web.Application()
    application.router.add_get(POLL_PATH, get_polls)
    async with test_utils.TestServer(application) as server, aiohttp.ClientSession() as session:
        transport, url = (
            HttpPeerTransport(session, KeyRing("token"), timeout_seconds),
            str(server.make_url("")),
        )
        peer.poll = lambda job_id, count=1: transport.call(url, GetCandidates(job_id, count))
        peer.close = server.close
        yield peer
        peer.may_reply.set()


async def test_each_poll_gets_its_own_reply_beside_a_failed_and_a_cancelled_one():
    async with start_peer() as peer:
        stalled = asyncio.create_task(peer.poll("stalled"))
        await peer.has_stalled.wait()
        stalled.cancel()
        peer.may_reply.set()
        polls = peer.poll("a", 5 * 2**20), peer.poll("broken"), peer.poll("b", 0), peer.poll("c")
        large, error, *others = await asyncio.gather(*polls, return_exceptions=True)
    assert (large, others) == (b"a" * 5 * 2**20, [b"", b"c"])
    assert isinstance(error, UnavailableError)
    assert "defect" in error.message
    assert peer.connection_count == 1


async def test_silent_connection_times_out_and_is_replaced():
    async with start_peer(timeout_seconds=1) as peer:
        with pytest.raises(UnavailableError, match="no reply"):
            await peer.poll("stalled")
        assert await peer.poll("a") == b"a"
    assert peer.connection_count == 2


async def test_retired_token_and_stopped_peer_fail_without_a_timeout():
    async with start_peer() as peer:
        assert await peer.poll("a") == b"a"
        peer.is_authorized = False
        with pytest.raises(UnavailableError, match="closed"):
            await peer.poll("a")
        await peer.close()
        with pytest.raises(UnavailableError, match="ClientConnectorError"):
            await peer.poll("a")
