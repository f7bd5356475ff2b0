"""The connections of one phone (journal/simulator-cost.md).

With `HttpTransport`, most of a simulator's CPU time went to a session and a handshake per phone.
This transport has only what simulated phones use: no proxies, and no body of unknown length.
"""

import asyncio
import functools
import ipaddress
import os
import socket
import time
from pathlib import Path
from typing import Any, NamedTuple, Protocol, Self
from urllib.parse import urlsplit

from OpenSSL import SSL

from rookfl.client.http.transport import (
    DEFAULT_CONNECT_TIMEOUT_SECONDS,
    DEFAULT_READ_TIMEOUT_SECONDS,
    KEEPALIVE_SECONDS,
    HandshakeClosedError,
    Request,
    Response,
    create_socket,
)
from rookfl.simulator.network.channel import CHANNEL_ERRORS, Channel, create_client_context
from rookfl.simulator.network.exchange import Exchange, create_transport_error
from rookfl.simulator.network.poller import Poller

# A process ID is below 2^22, so each process has its own loopback address.
_FIRST_SOURCE_ADDRESS = ipaddress.IPv4Address("127.64.0.0")
# With it, `connect` chooses the port, which must then be unique only for its destination.
_IP_BIND_ADDRESS_NO_PORT = 24


class _Origin(NamedTuple):
    has_tls: bool
    authority: str
    host: str
    port: int


# By origin, each with the time at which it became idle. The newest is last.
_IdleChannels = dict[_Origin, list[tuple[Channel, float]]]


class PoolObserver(Protocol):
    def record_connection(self) -> None:
        """The pool opens a connection of its own."""

    def record_handshake(self) -> None:
        """A connection of its own is ready for requests."""

    def record_read_delay(self, seconds: float) -> None:
        """The process was too busy to read a response for `seconds`."""


class Network:
    """What the pools of one process share. The timeouts are those of `HttpTransport`.

    With `shares_connections`, a connection outlives its pool, and none is reported.
    """

    def __init__(
        self,
        ca_file: Path | None = None,
        *,
        shares_connections: bool = False,
        connect_timeout_seconds: float = DEFAULT_CONNECT_TIMEOUT_SECONDS,
        read_timeout_seconds: float = DEFAULT_READ_TIMEOUT_SECONDS,
    ) -> None:
        self.shared_channels: _IdleChannels | None = {} if shares_connections else None
        self.read_timeout_seconds = read_timeout_seconds
        self._connect_timeout_seconds = connect_timeout_seconds
        self._context = create_client_context(ca_file)
        self._poller = Poller()
        # The result of `getaddrinfo` with which the last connection succeeded.
        self._addresses: dict[_Origin, Any] = {}

    def create_pool(self, observer: PoolObserver) -> "Pool":
        return Pool(self, observer)

    async def open_channel(self, origin: _Origin) -> Channel:
        if address_info := self._addresses.get(origin):
            try:
                return await self._connect_address(origin, address_info)
            except OSError:
                # A name may have moved to another address.
                if address_info[4][0] != origin.host:
                    self._addresses.pop(origin, None)
                raise
        *other_infos, last_info = await asyncio.get_running_loop().getaddrinfo(
            origin.host, origin.port, type=socket.SOCK_STREAM
        )
        for address_info in other_infos:
            try:
                return await self._connect_address(origin, address_info)
            except OSError:
                continue
        return await self._connect_address(origin, last_info)

    async def _connect_address(self, origin: _Origin, address_info: Any) -> Channel:
        connection = create_socket(address_info)
        channel = Channel(connection, self._poller)
        try:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            if address_info[4][0].startswith("127."):
                _bind_process_address(connection)
            await channel.connect(address_info[4], self._connect_timeout_seconds)
            self._addresses[origin] = address_info
            if origin.has_tls:
                await channel.start_tls(self._context, origin.host, self._connect_timeout_seconds)
        except BaseException:
            channel.close()
            raise
        return channel


def _bind_process_address(connection: socket.socket) -> None:
    """Linux searches 1.4 ms for a port once a pair of addresses has about 14,000 connections."""
    connection.setsockopt(socket.IPPROTO_IP, _IP_BIND_ADDRESS_NO_PORT, True)
    connection.bind((str(_FIRST_SOURCE_ADDRESS + os.getpid()), 0))


class Pool:
    """One phone's `Transport`. Use it in `async with`."""

    __slots__ = ("_idle_channels", "_is_closed", "_is_shared", "network", "observer")

    def __init__(self, network: Network, observer: PoolObserver) -> None:
        self.network, self.observer = network, observer
        self._is_shared = network.shared_channels is not None
        self._idle_channels = {} if network.shared_channels is None else network.shared_channels
        self._is_closed = False

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self._is_closed = not self._is_shared
        while self._is_closed and self._idle_channels:
            for channel, _idle_since in self._idle_channels.popitem()[1]:
                channel.close()

    def send_request(self, request: Request) -> "_PendingRequest":
        return _PendingRequest(self, request)

    async def acquire_channel(self, origin: _Origin) -> Channel:
        while idle_channels := self._idle_channels.get(origin):
            channel, idle_since = idle_channels.pop()
            if time.monotonic() - idle_since < KEEPALIVE_SECONDS and channel.is_idle():
                return channel
            channel.close()
        if self._is_shared:
            return await self.network.open_channel(origin)
        self.observer.record_connection()
        channel = await self.network.open_channel(origin)
        self.observer.record_handshake()
        return channel

    def release_channel(self, origin: _Origin, channel: Channel, is_reusable: bool) -> None:
        if is_reusable and not self._is_closed:
            channel.clear_input()
            self._idle_channels.setdefault(origin, []).append((channel, time.monotonic()))
        else:
            channel.close()


class _PendingRequest:
    __slots__ = ("_channel", "_exchange", "_origin", "_pool", "_request")

    def __init__(self, pool: Pool, request: Request) -> None:
        self._pool, self._request = pool, request

    async def __aenter__(self) -> Response:
        pool, request = self._pool, self._request
        scheme, _, authority, target = (request.url + "/").split("/", 3)
        self._origin = _parse_origin(scheme, authority)
        try:
            self._channel = await pool.acquire_channel(self._origin)
        except SSL.SysCallError as error:
            raise HandshakeClosedError(f"{request.url}: {error}") from error
        except CHANNEL_ERRORS as error:
            raise create_transport_error(request.url, error) from error
        self._exchange = Exchange(
            self._channel,
            request,
            pool.network.read_timeout_seconds,
            pool.observer.record_read_delay,
        )
        try:
            return await self._exchange.send_request(authority, "/" + target[:-1])
        except BaseException:
            await self.__aexit__()
            raise

    async def __aexit__(self, *_: object) -> None:
        self._pool.release_channel(self._origin, self._channel, self._exchange.finish())


@functools.lru_cache(maxsize=1024)
def _parse_origin(scheme: str, authority: str) -> _Origin:
    parts, has_tls = urlsplit(f"//{authority}"), scheme == "https:"
    return _Origin(has_tls, authority, parts.hostname or "", parts.port or (443 if has_tls else 80))
