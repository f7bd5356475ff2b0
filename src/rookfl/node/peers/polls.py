"""Carries all polls from one node to another on one WebSocket (journal/poll-channels.md).

Each message starts with a call's number, and a reply then has one byte that marks an error.
"""

import asyncio
import contextlib
import itertools
import logging
import math
import struct
from collections.abc import Awaitable, Callable

import aiohttp
from aiohttp import web

from rookfl.node.peers import PeerRequest
from rookfl.node.peers.decoding import decode_request
from rookfl.protocol.errors import ProtocolError, UnavailableError
from rookfl.system.tasks import start_task
from rookfl.tensors import Buffer

logger = logging.getLogger(__name__)

POLL_PATH = "/v1/polls"

_REQUEST_HEAD, _REPLY_HEAD = struct.Struct("!Q"), struct.Struct("!Q?")
_IDLE_SECONDS = 60.0
# Of the timeout. After a partition, TCP's backoff would keep the old connection silent for longer.
_MAX_SILENCE_FRACTION = 1 / 6


class UpgradeRefusedError(UnavailableError):
    """A node of format 5 or a proxy has answered without a WebSocket. No call was sent."""


class PollChannel:
    """A cancelled call leaves the connection open."""

    def __init__(
        self, session: aiohttp.ClientSession, peer_url: str, token: str, timeout_seconds: float
    ) -> None:
        self._url = peer_url + POLL_PATH
        self._token = token
        self._timeout_seconds = timeout_seconds
        self._loop = asyncio.get_running_loop()
        self._numbers = itertools.count()
        self._replies: dict[int, asyncio.Future[bytes]] = {}
        self._requests = asyncio.Queue[bytes]()
        # The time of the first call since the last reply, or -inf once the connection has ended.
        self._silent_since = math.inf
        self._task = start_task(self._run_connection(session))

    def is_usable(self, token: str) -> bool:
        silent_seconds = self._loop.time() - self._silent_since
        is_silent = silent_seconds > _MAX_SILENCE_FRACTION * self._timeout_seconds
        return not is_silent and self._token == token

    def close_if_failed(self) -> bool:
        """Return whether it is closed. One that was only slow becomes usable with its reply."""
        has_failed = self._loop.time() > self._silent_since + self._timeout_seconds
        if has_failed:
            self._task.cancel()
        return has_failed

    async def call(self, body: bytes) -> bytes:
        number = next(self._numbers)
        self._replies[number] = self._loop.create_future()
        self._silent_since = min(self._silent_since, self._loop.time())
        self._requests.put_nowait(_REQUEST_HEAD.pack(number) + body)
        try:
            async with asyncio.timeout(self._timeout_seconds):
                return await self._replies[number]
        except TimeoutError:
            raise UnavailableError(f"{self._url}: no reply in {self._timeout_seconds} s") from None
        finally:
            del self._replies[number]

    async def _run_connection(self, session: aiohttp.ClientSession) -> None:
        cause, headers = "the connection was closed", {"Authorization": f"Bearer {self._token}"}
        try:
            async with session.ws_connect(self._url, headers=headers, max_msg_size=0) as socket:
                sender = start_task(self._send_requests(socket))
                try:
                    await self._receive_replies(socket)
                finally:
                    sender.cancel()
                    self._fail_calls(cause)
        except aiohttp.WSServerHandshakeError as error:
            self._fail_calls(str(error), UpgradeRefusedError)
        except (aiohttp.ClientError, OSError) as error:
            cause = f"{type(error).__name__} {error}"
        finally:
            self._fail_calls(cause)

    async def _send_requests(self, socket: aiohttp.ClientWebSocketResponse) -> None:
        while True:
            await socket.send_bytes(await self._requests.get())

    async def _receive_replies(self, socket: aiohttp.ClientWebSocketResponse) -> None:
        while (message := await socket.receive(_IDLE_SECONDS)).type is aiohttp.WSMsgType.BINARY:
            self._silent_since = math.inf
            number, is_error = _REPLY_HEAD.unpack_from(message.data)
            content = message.data[_REPLY_HEAD.size :]
            if (reply := self._replies.get(number)) and not reply.done():
                if is_error:
                    reply.set_exception(UnavailableError(f"{self._url}: {content[:200]!r}"))
                else:
                    reply.set_result(content)

    def _fail_calls(
        self, cause: str, error_type: type[UnavailableError] = UnavailableError
    ) -> None:
        self._silent_since = -math.inf
        for reply in self._replies.values():
            if not reply.done():
                reply.set_exception(error_type(f"{self._url}: {cause}"))


async def serve_polls(
    request: web.Request,
    is_authorized: Callable[[], bool],
    handle_request: Callable[[PeerRequest], Awaitable[Buffer]],
) -> web.WebSocketResponse:
    """Answer in order, because no poll's handler waits. A retired token ends the connection."""
    socket = web.WebSocketResponse(receive_timeout=2 * _IDLE_SECONDS, compress=False)
    await socket.prepare(request)
    with contextlib.suppress(OSError):
        async for message in socket:
            if message.type is not aiohttp.WSMsgType.BINARY or not is_authorized():
                break
            [number] = _REQUEST_HEAD.unpack_from(message.data)
            body = message.data[_REQUEST_HEAD.size :]
            try:
                content, is_error = await handle_request(decode_request(body)), False
            except Exception as error:
                # The connection also carries the polls of other jobs.
                if not isinstance(error, ProtocolError):
                    logger.exception("a poll failed")
                content, is_error = repr(error).encode(), True
            await socket.send_bytes(_REPLY_HEAD.pack(number, is_error) + content)
    return socket
