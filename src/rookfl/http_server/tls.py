"""A stream with TLS, through pyOpenSSL (journal/tls.md).

The `ssl` module uses the system's OpenSSL, whose release 3.0 has no AVX-512 code for AES-GCM, and
it returns to Python after each record that it writes.
"""

import asyncio
import functools
import select
import socket
import ssl
import threading
from typing import Any, NoReturn

from cryptography.hazmat.bindings.openssl.binding import Binding
from OpenSSL import SSL

from rookfl.http_server.handshakes import HandshakeQueue
from rookfl.http_server.scheduler import Scheduler
from rookfl.http_server.stream import Stream
from rookfl.node.config import TlsConfig
from rookfl.system.tls_records import RECORD_SIZE, read_records, send_close_notify, write_records

_MAX_SHORT_RECORDS_PER_READ = 256
# Every TLS 1.3 client has it, and its hash and cipher are the cheapest (journal/server-cpu.md).
_PREFERRED_CIPHER = "TLS_AES_128_GCM_SHA256"
# SSL_MODE_NO_AUTO_CHAIN. The certificate file has the whole chain.
_MODE_NO_AUTO_CHAIN = 8

_LIBRARY: Any = Binding.lib


def create_tls_context(
    tls: TlsConfig, policy: ssl.SSLContext, sends_tickets: bool = True
) -> SSL.Context:
    """Return a server context with the protocol versions and ciphers of `policy`."""
    context = SSL.Context(SSL.TLS_SERVER_METHOD)
    # Debian's Python has `MINIMUM_SUPPORTED`, a negative value that OpenSSL refuses.
    context.set_min_proto_version(max(policy.minimum_version, ssl.TLSVersion.TLSv1_2))
    ciphers = sorted(policy.get_ciphers(), key=lambda item: item["name"] != _PREFERRED_CIPHER)
    for is_tls_13, set_ciphers in (
        (True, context.set_tls13_ciphersuites),
        (False, context.set_cipher_list),
    ):
        names = (item["name"] for item in ciphers if (item["protocol"] == "TLSv1.3") == is_tls_13)
        set_ciphers(":".join(names).encode())
    context.set_options(
        SSL.OP_CIPHER_SERVER_PREFERENCE | SSL.OP_NO_COMPRESSION | SSL.OP_NO_RENEGOTIATION
    )
    # HTTP's framing detects a truncated request, and a half-closed client expects its response.
    context.set_options(SSL.OP_IGNORE_UNEXPECTED_EOF)
    context.set_mode(SSL.MODE_RELEASE_BUFFERS | _MODE_NO_AUTO_CHAIN)
    if not sends_tickets:
        # With the cache on, OpenSSL would send stateful tickets instead.
        context.set_options(SSL.OP_NO_TICKET)
        context.set_session_cache_mode(SSL.SESS_CACHE_OFF)
    context.clear_mode(_LIBRARY.SSL_MODE_ENABLE_PARTIAL_WRITE)
    context.use_certificate_chain_file(tls.certificate_file)
    context.use_privatekey_file(tls.key_file)
    return context


class TlsStream(Stream):
    # A read that ends in an error loses its bytes, which a cut upload must send again.
    fast_batch_size = 256 * 1024
    _turn_size = 2**20
    _withheld_size = RECORD_SIZE
    # A client that sends FIN before the key exchange cannot send a request.
    _disconnect_events = Stream._disconnect_events | select.EPOLLRDHUP
    # OpenSSL's `SSL *`, once the handshake is complete. `_session` owns it.
    _handle: Any = None

    def __init__(
        self,
        connection: socket.socket,
        scheduler: Scheduler,
        context: SSL.Context,
        handshakes: HandshakeQueue,
        has_priority: bool,
    ) -> None:
        super().__init__(connection, scheduler)
        self._context = context
        self._handshakes = handshakes
        self._has_priority = has_priority
        # Held by a handshake thread while it uses the descriptor, and forever after `close`.
        self._descriptor_lock = threading.Lock()

    @functools.cached_property
    def _session(self) -> SSL.Connection:
        # A connection that is shed never allocates it.
        session = SSL.Connection(self._context, self._connection)
        session.set_accept_state()
        return session

    def close(self) -> None:
        if self._descriptor_lock.acquire(blocking=False):
            if self._handle is not None:
                send_close_notify(self._handle)
            super().close()
        else:
            # A new connection could get the same descriptor, and the thread would write to it.
            self._queue.remove_socket(self._descriptor)
            self._loop.call_later(0.01, self.close)

    async def complete_handshake(self) -> None:
        events, is_first = select.EPOLLIN, True
        while events:
            await self._wait_for_events(events)
            try:
                events = await self._handshakes.run_step(
                    self._advance_handshake, is_first, self._has_priority
                )
            except SSL.Error:
                _abort_connection()
            # The key exchange, which is the costly step, follows the complete ClientHello.
            is_first = is_first and not any(self._session.server_random() or b"")
            if is_first:
                self._disconnect_events = TlsStream._disconnect_events
        self._handle = self._session._ssl
        # A read would return only with data, so a stream of key updates would block the loop.
        _LIBRARY.SSL_clear_mode(self._handle, _LIBRARY.SSL_MODE_AUTO_RETRY)

    async def prepare_close(self) -> None:
        """Wait until the socket can take `close_notify`."""
        await self._wait_for_events(select.EPOLLOUT)
        # With the client's alert unread, the close would reset the connection.
        self._read_available(memoryview(bytearray(1)))

    def _advance_handshake(self) -> int:
        """May run on another thread. Return the events to wait for, or 0 if none are needed."""
        if not self._descriptor_lock.acquire(blocking=False):
            return 0
        # The client's request and FIN can arrive before the task resumes.
        self._disconnect_events = Stream._disconnect_events
        try:
            self._session.do_handshake()
        except SSL.WantReadError:
            return select.EPOLLIN
        except SSL.WantWriteError:
            return select.EPOLLOUT
        finally:
            self._descriptor_lock.release()
        return 0

    def _has_buffered_input(self) -> bool:
        return bool(_LIBRARY.SSL_pending(self._handle) or _LIBRARY.SSL_get_shutdown(self._handle))

    def _read_available(self, target: memoryview) -> int:
        max_short_count = 1 if self._is_between_requests else _MAX_SHORT_RECORDS_PER_READ
        try:
            size = read_records(self._handle, target, max_short_count)
        except ConnectionError:
            size = 0
        if size == 0:
            raise asyncio.CancelledError
        return size or 0

    def _write_available(self, content: memoryview) -> int:
        """Return all or 0. After 0, the call must be repeated with the same `content`."""
        self.record_activity()
        try:
            size = write_records(self._handle, content)
        except ConnectionError:
            raise asyncio.CancelledError from None
        self._moved_size += size
        return size

    async def _send_long_response(self, head: bytes, body: bytes | memoryview) -> None:
        # Each record is one system call, and would otherwise pass the network stack alone.
        self._connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, True)
        await self._write_response(head, body)
        self._connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, False)


def _abort_connection() -> NoReturn:
    # OpenSSL would report an error in the thread's queue for every connection that has to wait.
    _LIBRARY.ERR_clear_error()
    raise asyncio.CancelledError from None
