"""Accepts connections no faster than they can be served."""

import asyncio
import errno
import math
import resource
import select
import socket
import time
from collections import deque
from collections.abc import Callable

from rookfl.http_server.connections import ConnectionTable
from rookfl.http_server.handshakes import HandshakeQueue
from rookfl.http_server.scheduler import Scheduler
from rookfl.http_server.stream import Stream
from rookfl.http_server.tls import TlsStream, create_tls_context
from rookfl.node.certificate_reload import watch_tls_files
from rookfl.node.config import ListenerConfig, TlsConfig
from rookfl.node.listener import BACKLOG, open_listener
from rookfl.system.retransmission import limit_retransmission_timeout
from rookfl.system.tcp_info import count_queued_connections

_ACCEPTS_PER_TURN = 32
# The accept queue is first in, first out. In a longer one every client would time out in a burst.
_TLS_BACKLOG = 512
# A listener for first contacts refuses the connections beyond this length of its accept queue.
_MAX_QUEUED_COUNT = _TLS_BACKLOG // 2
# It first tries for this long to empty the queue, which a pause of its own loop also fills.
_DRAIN_SECONDS = 1.0
_PAUSE_SECONDS = 0.01
# After these errors the connection stays in the accept queue, so the listener stays readable.
_EXHAUSTION_ERRORS = (errno.EMFILE, errno.ENFILE, errno.ENOBUFS, errno.ENOMEM)
# A client retries at once after an immediate reset, but backs off after one that comes this late.
_SHED_DELAY_SECONDS = 2.5
# Of the descriptor limit, for the shed and the served connections together. Each shed one holds its
# descriptor for the whole delay, so this bounds the rate of refusals (journal/selectors.md).
_DESCRIPTOR_SHARE = 0.9


class Acceptor:
    """Passes each connection at `address` to `add_stream`."""

    def __init__(
        self,
        address: ListenerConfig,
        tls: TlsConfig | None,
        scheduler: Scheduler,
        add_stream: Callable[[Stream], None],
        table: ConnectionTable,
        serves_first_contacts: bool = False,
    ) -> None:
        listener, policy = open_listener(address, tls)
        self._listener = listener
        self._serves_first_contacts = serves_first_contacts
        # The time since which the accept queue has not been empty.
        self._queued_since = math.inf
        self._context = None
        if tls and policy:
            self._context = create_tls_context(tls, policy, not serves_first_contacts)
        if tls:
            watch_tls_files(tls, self, lambda acceptor: acceptor._load_certificate(tls))
        self._scheduler = scheduler
        self._add_stream = add_stream
        self._handshakes = HandshakeQueue(serves_first_contacts)
        self._table = table
        self._priority_addresses = table.priority_addresses
        # Accepted and never served, each with the time at which it is closed.
        self._shed_connections: deque[tuple[float, socket.socket]] = deque()
        descriptor_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[0]
        self._max_open_count = int(_DESCRIPTOR_SHARE * descriptor_limit)
        self._loop = asyncio.get_running_loop()
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
        limit_retransmission_timeout(listener)
        listener.setblocking(False)
        listener.listen(_TLS_BACKLOG if tls and not serves_first_contacts else BACKLOG)
        self._start_handle = self._loop.call_soon(self._start_accepting)

    def close(self) -> None:
        self._start_handle.cancel()
        self._scheduler.requests.remove_socket(self._listener.fileno())
        self._listener.close()
        self._handshakes.close()
        self.close_shed_connections(math.inf)

    def measure_backlog_seconds(self) -> float:
        """Return for how long handshakes or requests have been waiting without a break."""
        # A poll ends the backlog of a queue that became idle right after a full batch.
        self._scheduler.requests.poll_events()
        now = time.monotonic()
        start_times = (self._handshakes.backlogged_at, self._scheduler.requests.backlogged_at)
        return now - min(start_time or now for start_time in start_times)

    def _load_certificate(self, tls: TlsConfig) -> None:
        policy = tls.create_server_context()
        self._context = create_tls_context(tls, policy, not self._serves_first_contacts)

    def _start_accepting(self) -> None:
        # The listener takes turns with the requests, so that it cannot outpace them.
        descriptor = self._listener.fileno()
        self._scheduler.requests.add_socket(descriptor, select.EPOLLIN, self._accept_connections)

    def _pause_accepting(self) -> None:
        self._scheduler.requests.remove_socket(self._listener.fileno())
        self._start_handle = self._loop.call_later(_PAUSE_SECONDS, self._start_accepting)

    def _accept_connections(self, events: int) -> None:
        self.close_shed_connections(time.monotonic())
        is_full = self._handshakes.is_full(has_priority=False)
        if self._handshakes.is_full(has_priority=True) or (
            is_full and not self._serves_first_contacts and self._priority_addresses.is_empty()
        ):
            # The kernel ignores the excess at no cost.
            self._pause_accepting()
            return
        # The event loop's own server accepts one connection per iteration, too few under load.
        try:
            if self._serves_first_contacts:
                self._shed_queued_connections()
            for _ in range(_TLS_BACKLOG if is_full else _ACCEPTS_PER_TURN):
                if self._table.must_defer_stream():
                    # The connection waits in the kernel's queue, where it needs no descriptor.
                    self._pause_accepting()
                    return
                connection, (address, *_) = self._listener.accept()
                if self._shed_connections and self._count_free_descriptors() <= 0:
                    self._shed_connections.popleft()[1].close()
                has_priority = address in self._priority_addresses
                if is_full and not has_priority:
                    self._shed_connection(connection)
                    continue
                connection.setblocking(False)
                if self._context is None:
                    self._add_stream(Stream(connection, self._scheduler))
                else:
                    arguments = connection, self._scheduler, self._context, self._handshakes
                    self._add_stream(TlsStream(*arguments, has_priority))
        except OSError as error:
            if error.errno in _EXHAUSTION_ERRORS:
                self._pause_accepting()
        finally:
            if self._serves_first_contacts and not count_queued_connections(self._listener):
                self._queued_since = math.inf

    def _shed_queued_connections(self) -> None:
        """A loop that lacks CPU time accepts too slowly to fill the handshake queue."""
        now = time.monotonic()
        self._queued_since = min(self._queued_since, now)
        if now < self._queued_since + _DRAIN_SECONDS:
            return
        excess_count = count_queued_connections(self._listener) - _MAX_QUEUED_COUNT
        # An early close would make a client retry at once, so the kernel drops the rest.
        for _ in range(min(excess_count, self._count_free_descriptors())):
            self._shed_connection(self._listener.accept()[0])

    def _count_free_descriptors(self) -> int:
        return self._max_open_count - len(self._table.connections) - len(self._shed_connections)

    def _shed_connection(self, connection: socket.socket) -> None:
        """The kernel would drop the excess without regard to priority."""
        self._shed_connections.append((time.monotonic() + _SHED_DELAY_SECONDS, connection))

    def close_shed_connections(self, now: float) -> None:
        while self._shed_connections and self._shed_connections[0][0] <= now:
            self._shed_connections.popleft()[1].close()
