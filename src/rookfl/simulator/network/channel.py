"""One non-blocking client socket, with or without TLS."""

import asyncio
import errno
import functools
import ipaddress
import os
import select
import socket
import time
from pathlib import Path
from typing import Any

from cryptography.hazmat.bindings.openssl.binding import Binding
from OpenSSL import SSL

from rookfl.simulator.network.poller import Poller
from rookfl.system.tcp_info import measure_silence_seconds
from rookfl.system.tls_records import read_records, send_close_notify, write_records

_END_EVENTS = select.EPOLLRDHUP | select.EPOLLHUP | select.EPOLLERR
_INPUT_EVENTS = select.EPOLLIN | _END_EVENTS
_OUTPUT_EVENTS = select.EPOLLOUT | select.EPOLLHUP | select.EPOLLERR
# SSL_MODE_ENABLE_PARTIAL_WRITE, with which each record would return to Python.
_MODE_PARTIAL_WRITE = 1

# What the methods of `Channel` raise.
CHANNEL_ERRORS = (OSError, SSL.Error)


def create_client_context(ca_file: Path | None) -> SSL.Context:
    context = SSL.Context(SSL.TLS_CLIENT_METHOD)
    context.set_min_proto_version(SSL.TLS1_2_VERSION)
    context.set_verify(SSL.VERIFY_PEER)
    context.set_mode(SSL.MODE_RELEASE_BUFFERS)
    context.clear_mode(_MODE_PARTIAL_WRITE)
    if ca_file:
        context.load_verify_locations(ca_file)
    else:
        context.set_default_verify_paths()
    return context


class Channel:
    """Each timeout limits one wait, and data that arrived during a lag of the loop still counts."""

    __slots__ = (
        "_awaited_events",
        "_end_time",
        "_events",
        "_handle",
        "_loop",
        "_poller",
        "_session",
        "_socket",
        "_timeout_seconds",
        "_timer",
        "_timer_time",
        "_waiter",
    )

    def __init__(self, connection: socket.socket, poller: Poller) -> None:
        connection.setblocking(False)
        self._socket, self._poller = connection, poller
        self._session: SSL.Connection | None = None
        # OpenSSL's `SSL *`, once the handshake is complete. `_session` owns it.
        self._handle: Any = None
        self._loop = asyncio.get_running_loop()
        # What the kernel has reported, and no call has exhausted since.
        self._events = self._awaited_events = 0
        self._waiter: asyncio.Future[None] | None = None
        # One timer serves many waits: it is moved to `_end_time` only when it fires.
        self._timer: asyncio.TimerHandle | None = None
        self._timer_time = self._end_time = self._timeout_seconds = 0.0

    @property
    def has_input(self) -> bool:
        """Whether `read_available` may return bytes or the end."""
        return bool(self._events & _INPUT_EVENTS)

    def close(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
        if self._handle is not None:
            send_close_notify(self._handle)
        self._poller.remove_socket(self._socket.fileno())
        self._socket.close()

    async def connect(self, address: tuple[object, ...], timeout_seconds: float) -> None:
        code = self._socket.connect_ex(address)
        # A loopback connection is established at once, which a second call reports.
        if code == errno.EINPROGRESS:
            code = self._socket.connect_ex(address)
        self._poller.add_socket(self._socket.fileno(), self._handle_events)
        if code == errno.EALREADY:
            await self._wait_for_events(_OUTPUT_EVENTS, timeout_seconds)
            code = self._socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
        if code not in (0, errno.EISCONN):
            raise OSError(code, os.strerror(code))

    async def start_tls(self, context: SSL.Context, host: str, timeout_seconds: float) -> None:
        """Complete a handshake with a server whose certificate names `host`."""
        session = self._session = SSL.Connection(context, self._socket)
        _require_host(session, host)
        session.set_connect_state()
        while True:
            try:
                session.do_handshake()
            except SSL.WantReadError:
                events = _INPUT_EVENTS
            except SSL.WantWriteError:
                events = _OUTPUT_EVENTS
            else:
                self._handle = session._ssl
                self.clear_input()
                return
            await self._wait_for_events(events, timeout_seconds)

    def read_available(self, target: memoryview) -> int | None:
        """Return the bytes written to `target`, 0 at the end, or None if none has arrived."""
        size: int | None
        if self._handle is not None:
            size = read_records(self._handle, target, max_short_count=1)
        else:
            try:
                size = self._socket.recv_into(target)
            except BlockingIOError:
                size = None
        if size is None:
            self._events = 0
        return size

    def clear_input(self) -> None:
        """Call it when no bytes are unread, such as at the end of a response."""
        self._events &= ~select.EPOLLIN

    def is_idle(self) -> bool:
        """Return whether the server has neither sent bytes nor closed the connection."""
        try:
            return not self.has_input or self.read_available(memoryview(bytearray(1))) is None
        except CHANNEL_ERRORS:
            return False

    async def write_all(self, content: bytes | memoryview, timeout_seconds: float) -> None:
        while content:
            if size := self._write_available(content):
                content = content[size:]
            else:
                await self._wait_for_events(_OUTPUT_EVENTS, timeout_seconds)

    async def wait_for_input(self, timeout_seconds: float) -> float:
        """Return the part of the wait that followed the input's arrival."""
        started_at = time.monotonic()
        await self._wait_for_events(_INPUT_EVENTS, timeout_seconds)
        return min(measure_silence_seconds(self._socket), time.monotonic() - started_at)

    def _write_available(self, content: bytes | memoryview) -> int:
        if self._handle is not None:
            return write_records(self._handle, content)
        try:
            return self._socket.send(content)
        except BlockingIOError:
            return 0

    def _wait_for_events(self, events: int, timeout_seconds: float) -> asyncio.Future[None]:
        """Call it only after the socket has refused a call, since the next edge ends the wait."""
        self._awaited_events, self._timeout_seconds = events, timeout_seconds
        self._end_time = time.monotonic() + timeout_seconds
        if self._timer is None or self._end_time < self._timer_time:
            self._start_timer()
        self._waiter = self._loop.create_future()
        return self._waiter

    def _handle_events(self, events: int) -> None:
        self._events |= events
        if events & self._awaited_events and self._waiter and not self._waiter.done():
            self._waiter.set_result(None)

    def _start_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer_time = self._end_time
        self._timer = self._loop.call_later(self._end_time - time.monotonic(), self._check_timeout)

    def _check_timeout(self) -> None:
        self._timer = None
        if self._waiter is None or self._waiter.done():
            return
        if self._end_time > self._timer_time:
            self._start_timer()
            return
        # Timers run before sockets.
        self._poller.dispatch_all_events()
        if not self._waiter.done():
            message = f"the server was silent for {self._timeout_seconds:g} s"
            self._waiter.set_exception(TimeoutError(message))


@functools.lru_cache(maxsize=1024)
def _pack_address(host: str) -> bytes | None:
    """Return None if `host` is a name."""
    try:
        return ipaddress.ip_address(host).packed
    except ValueError:
        return None


def _require_host(session: SSL.Connection, host: str) -> None:
    """pyOpenSSL has no public call that checks the certificate's name."""
    parameters = Binding.lib.SSL_get0_param(session._ssl)
    if (address := _pack_address(host)) is None:
        name = host.encode("idna")
        session.set_tlsext_host_name(name)
        is_set = Binding.lib.X509_VERIFY_PARAM_set1_host(parameters, name, len(name))
    else:
        is_set = Binding.lib.X509_VERIFY_PARAM_set1_ip(parameters, address, len(address))
    if not is_set:
        raise OSError(f"OpenSSL cannot check certificates for the host {host!r}")
