"""Sends requests to peers over HTTP."""

import time
from collections import defaultdict
from collections.abc import AsyncIterator, Sequence
from contextlib import AbstractAsyncContextManager, nullcontext
from typing import Protocol

import aiohttp
import msgspec
from aiohttp import web

from rookfl.auth.key_rings import KeyRing
from rookfl.node.peers import ContentRequest, FileRequest, PeerRequest, PollRequest, TransferRequest
from rookfl.node.peers.polls import PollChannel, UpgradeRefusedError
from rookfl.node.send_progress import MonitoredBody
from rookfl.protocol.errors import UnavailableError
from rookfl.system.serialization.messagepack import encode_parts
from rookfl.system.tasks import run_to_completion
from rookfl.system.timeouts import limit_wait
from rookfl.tensors import Buffer

PEER_PATH = "/v1/peer"
# A connection moves one buffer per loop iteration. With aiohttp's default size, a checkpoint takes
# seconds on an aggregator that is busy with uploads.
BUFFER_SIZE = 4 * 2**20

_REPLY_BLOCK_SIZE = 2 * 2**20
_MIN_BYTES_PER_SECOND = 2**20
_UPGRADE_RETRY_SECONDS = 60.0


class PeerTransport(Protocol):
    async def call(self, peer_url: str, request: PeerRequest) -> bytes:
        """Return the reply, or raise `UnavailableError`."""


class HttpPeerTransport:
    """A pool uses its connections in turn, and one that has carried no large reply is slow.

    So each `TransferRequest` uses `transfer_session` (journal/peer-transfers.md).
    """

    def __init__(
        self,
        session: aiohttp.ClientSession,
        peer_token: KeyRing,
        timeout_seconds: float,
        transfer_session: aiohttp.ClientSession | None = None,
    ) -> None:
        # By peer URL: the local time until which its polls are ordinary requests.
        self._refused_until = defaultdict[str, float](float)
        self._channels = defaultdict[str, list[PollChannel]](list)
        self._session = session
        self._transfer_session = transfer_session or session
        self._peer_token = peer_token
        self._timeout_seconds = timeout_seconds

    async def call(self, peer_url: str, request: PeerRequest) -> bytes:
        if isinstance(request, PollRequest) and time.monotonic() >= self._refused_until[peer_url]:
            try:
                return await self._get_channel(peer_url).call(msgspec.msgpack.encode(request))
            except UpgradeRefusedError:
                self._refused_until[peer_url] = time.monotonic() + _UPGRADE_RETRY_SECONDS
        parts = _encode_request(request)
        size = sum(map(len, parts))
        timeout_seconds = self._timeout_seconds + size / _MIN_BYTES_PER_SECOND
        # `sock_read` starts once the kernel has the body, which may leave slowly.
        has_content = isinstance(request, ContentRequest)
        exchange = send_peer_request(
            self._transfer_session if isinstance(request, TransferRequest) else self._session,
            self._peer_token,
            peer_url + PEER_PATH,
            parts,
            aiohttp.ClientTimeout(sock_read=None if has_content else self._timeout_seconds),
            head_timeout_seconds=None if has_content else timeout_seconds,
            stall_timeout_seconds=timeout_seconds if has_content else None,
        )
        if has_content or isinstance(request, FileRequest):
            return await exchange
        # HTTP/1.1 cancels a request by closing its connection.
        return await run_to_completion(exchange)

    def _get_channel(self, peer_url: str) -> PollChannel:
        token, channels = self._peer_token.get_active_key(), self._channels[peer_url]
        channels[:] = [channel for channel in channels if not channel.close_if_failed()]
        for channel in channels:
            if channel.is_usable(token):
                return channel
        channels.append(PollChannel(self._session, peer_url, token, self._timeout_seconds))
        return channels[-1]


async def send_peer_request(
    session: aiohttp.ClientSession,
    peer_token: KeyRing,
    url: str,
    body_parts: Sequence[memoryview],
    client_timeout: aiohttp.ClientTimeout,
    head_timeout_seconds: float | None = None,
    stall_timeout_seconds: float | None = None,
) -> bytes:
    """POST `body_parts`, or GET if there are none. Raise `UnavailableError` without a 200 reply.

    `head_timeout_seconds` limits the time until the head of the reply has arrived.
    `stall_timeout_seconds` limits the time from the body's last progress until the reply's end.
    """
    headers = {"Authorization": f"Bearer {peer_token.get_active_key()}"}
    method = "GET"
    body: bytes | MonitoredBody | None = None
    stall_limit: AbstractAsyncContextManager[None] = nullcontext()
    if stall_timeout_seconds is not None:
        blocks = _iterate_blocks(body_parts, BUFFER_SIZE)
        method, body = "POST", MonitoredBody(blocks)  # type: ignore[arg-type]
        headers["Content-Length"] = str(sum(map(len, body_parts)))
        stall_limit = body.limit_stall(stall_timeout_seconds)
    elif body_parts:
        # aiohttp sends bytes in one packet with the head.
        method, body = "POST", b"".join(body_parts)
    try:
        async with stall_limit:
            async with limit_wait(head_timeout_seconds):
                response = await session.request(
                    method,
                    url,
                    data=body,
                    headers=headers,
                    read_bufsize=BUFFER_SIZE,
                    timeout=client_timeout,
                )
            async with response:
                content = await response.read()
    except (aiohttp.ClientError, OSError) as error:
        raise UnavailableError(f"{url}: {type(error).__name__} {error}") from error
    if response.status != 200:
        raise UnavailableError(f"{url}: {content[:200]!r}")
    return content


def create_reply(content: Buffer) -> web.Response:
    """A TLS connection keeps a buffer of the size of its largest write, so each one is short."""
    if (view := memoryview(content).cast("B")).nbytes <= _REPLY_BLOCK_SIZE:
        return web.Response(body=content)
    blocks = _iterate_blocks([view], _REPLY_BLOCK_SIZE)
    return web.Response(body=blocks, headers={"Content-Length": str(view.nbytes)})


def _encode_request(request: PeerRequest) -> list[memoryview]:
    if isinstance(request, ContentRequest):
        return encode_parts(request)
    return [memoryview(msgspec.msgpack.encode(request))]


async def _iterate_blocks(parts: Sequence[memoryview], size: int) -> AsyncIterator[memoryview]:
    for part in parts:
        for start in range(0, len(part), size):
            yield part[start : start + size]
