"""One non-blocking socket, as a byte stream that takes turns with the others."""

import asyncio
import os
import select
import socket

from rookfl.http_server.memory_files import load_memory_file
from rookfl.http_server.scheduler import ReadyQueue, Scheduler
from rookfl.node.http_protocol import IDLE_TIMEOUT_SECONDS, TRANSFER_TIMEOUT_SECONDS
from rookfl.node.listener import limit_unsent_bytes
from rookfl.system.retransmission import (
    discard_unsent_bytes,
    limit_retransmission_timeout,
    set_acknowledgment_timeout,
)
from rookfl.system.tcp_info import measure_silence_seconds

# For the handshake and each request's head.
HEAD_TIMEOUT_SECONDS = 10.0

# A body up to this size shares a write with its head.
_SHORT_BODY_SIZE = 16 * 1024
# A client that moves this many bytes in this time, such as a proxy, gets longer socket queues.
FAST_CLIENT_SIZE, FAST_CLIENT_SECONDS = 2**20, 0.2
# After this long without a packet, a read stops waiting for its whole batch.
_SILENCE_SECONDS = 0.5
_DEFAULT_MAX_RETRANSMISSION_SECONDS = 120
# Every response starts with this byte.
_RESPONSE_PREFIX = memoryview(b"H")
_KEEPALIVE_CHUNK = b"1\r\n \r\n"
# A client that has not acknowledged a keepalive for this long has had a read timeout, or has left.
_KEEPALIVE_TIMEOUT_SECONDS = 12
# Filled and copied without an await in between, so all streams share it.
_SCRATCH = memoryview(bytearray(_SHORT_BODY_SIZE))


def move_prefix(source: bytearray, target: memoryview) -> int:
    """Move as many bytes as fit from the start of `source` to `target`, and return their number."""
    size = min(len(source), len(target))
    target[:size] = source[:size]
    del source[:size]
    return size


class Stream:
    """A disconnection or a timeout cancels the task that uses the stream."""

    task: asyncio.Task[None]
    # The bytes for which a read waits while the client is fast.
    fast_batch_size = 2 * 2**20
    # A transfer moves about this many bytes, or 1 ms of work, before it waits for its next turn.
    _turn_size = 4 * 2**20
    # The most bytes that can have left the kernel without being readable yet.
    _withheld_size = 0
    _disconnect_events = select.EPOLLHUP | select.EPOLLERR

    def __init__(self, connection: socket.socket, scheduler: Scheduler) -> None:
        # Received bytes that the task has not consumed.
        self.pending = bytearray()
        # Whether a response has been sent, and no byte of the next request has arrived.
        self.is_idle = False
        # Whether the head of a chunked response has been sent, which `send_last_chunk` must end.
        self.has_sent_keepalive = False
        self._sent_prefix_size = 0
        self._is_last_response_long = False
        self._connection = connection
        self._descriptor = connection.fileno()
        self._scheduler = scheduler
        self._queue = scheduler.requests
        self._loop = asyncio.get_running_loop()
        self._is_between_requests = True
        self._moved_size = 0
        self._events = select.EPOLLIN
        self._waiter: asyncio.Future[None] | None = None
        self._low_watermark = 1
        # Whether the last read of a body emptied the socket.
        self._is_drained = False
        self._active_at = self._loop.time()
        self._register_socket()

    def get_client_address(self) -> str:
        """Raises `OSError` if the connection has been reset."""
        return str(self._connection.getpeername()[0])

    def close(self) -> None:
        self._queue.remove_socket(self._descriptor)
        # Linux resets a closed socket with unsent bytes once its window probes reach the limit.
        limit_retransmission_timeout(self._connection, _DEFAULT_MAX_RETRANSMISSION_SECONDS)
        self._connection.close()

    def reset(self) -> None:
        """End the connection without sending the bytes that the kernel still holds."""
        discard_unsent_bytes(self._connection)
        self.task.cancel()

    def check_timeout(self, now: float, keeps_idle: bool) -> None:
        limit = HEAD_TIMEOUT_SECONDS if self._is_between_requests else TRANSFER_TIMEOUT_SECONDS
        if self.is_idle and keeps_idle:
            limit = IDLE_TIMEOUT_SECONDS
        is_waiting = self._waiter is not None or self._is_between_requests
        if is_waiting and now - self._active_at > limit:
            if self._low_watermark == 1:
                self.task.cancel()
            # A very slow client has sent less than a batch. Those bytes now end the wait.
            self._set_low_watermark(1)
        elif self._low_watermark > 1 and self._is_client_silent(now):
            # A TLS client may cut its upload with `close_notify` alone, and wait for the reply.
            self._set_low_watermark(1)

    def record_activity(self) -> None:
        """Restart the timeout. Bytes in `pending` do not, so a head cannot trickle forever."""
        self._active_at = self._loop.time()

    def measure_silence_seconds(self) -> float:
        """Return the time since the kernel received the client's last bytes."""
        return measure_silence_seconds(self._connection)

    async def complete_handshake(self) -> None:
        """A plain connection has none."""

    async def prepare_close(self) -> None:
        """A plain connection sends nothing after its last response."""

    async def wait_for_request(self) -> None:
        """Wait for a turn, so that a client that pipelines requests gets no more than others."""
        self.is_idle = not self._is_between_requests
        self._is_between_requests = True
        self._active_at = self._loop.time()
        if not self._is_urgent():
            self._select_queue(self._scheduler.requests)
        self._set_low_watermark(1)
        has_input = self.pending or self._has_buffered_input()
        await self._wait_for_events(select.EPOLLOUT if has_input else select.EPOLLIN)
        if self.is_idle:
            self.is_idle = False
            self.record_activity()

    def start_request(self) -> None:
        self._is_between_requests = self._is_drained = False
        self._active_at = self._loop.time()

    def start_transfer(self) -> None:
        """Take turns with the long bodies, until the next request."""
        if self._queue is self._scheduler.requests:
            self._select_queue(self._scheduler.transfers)
            # The current turn is charged to the other queue, so it ends here.
            self._moved_size = self._turn_size

    def set_urgency(self, is_urgent: bool) -> None:
        """Enter or leave the urgent queue, for this request and the following ones."""
        if is_urgent != self._is_urgent():
            self._select_queue(self._scheduler.urgent if is_urgent else self._scheduler.requests)

    async def receive_pending(self) -> None:
        """Append at least one byte to `pending`."""
        self._set_low_watermark(1)
        if self._moved_size >= self._turn_size:
            await self._wait_for_next_turn()
        while not (size := self._read_available(_SCRATCH)):
            await self._wait_for_events(select.EPOLLIN)
        self.pending += _SCRATCH[:size]
        if size == len(_SCRATCH):
            self.start_transfer()
        # Small reads are followed by parsing, which costs more than the copy.
        self._moved_size += self._turn_size // 16

    async def receive_into(self, target: memoryview, batch_size: int) -> int:
        """Return the number of bytes written to `target`, at least 1. No await follows the write.

        The client must still owe `batch_size` bytes. The kernel reports data only once that many
        have arrived; a slow link would otherwise cost one wake-up per packet.
        """
        if self.pending and (size := move_prefix(self.pending, target)):
            return size
        self.record_activity()
        self._set_low_watermark(max(1, batch_size - self._withheld_size))
        if self._is_drained or self._moved_size >= self._turn_size:
            await self._wait_for_next_turn()
        target = target[: self._turn_size]
        while not (size := self._read_available(target)):
            await self._wait_for_events(select.EPOLLIN)
        self._moved_size += size
        self._is_drained = size < len(target)
        return size

    async def send(self, head: bytes, body: bytes | memoryview = b"") -> None:
        head, self._sent_prefix_size = head[self._sent_prefix_size :], 0
        is_repeated = self._is_last_response_long
        self._is_last_response_long = len(body) > _SHORT_BODY_SIZE
        if not self._is_last_response_long:
            await self._write_all(memoryview(head + body))
            return
        if is_repeated and self._scheduler.requests.backlogged_at is not None:
            # The first turns of consecutive downloads could fill the request queue.
            self.start_transfer()
        await self._send_long_response(head, body)

    def send_keepalive(self, head: bytes = b"") -> None:
        """Write a chunk of white space, after `head` if it is the first. The task is waiting."""
        content = _KEEPALIVE_CHUNK
        if not self.has_sent_keepalive:
            content, self._sent_prefix_size = head[self._sent_prefix_size :] + content, 0
            self.has_sent_keepalive = True
            set_acknowledgment_timeout(self._connection, _KEEPALIVE_TIMEOUT_SECONDS)
        try:
            if self._write_available(memoryview(content)) < len(content):
                self.reset()
        except asyncio.CancelledError:
            self.task.cancel()

    async def send_last_chunk(self, body: bytes | memoryview) -> None:
        self.has_sent_keepalive = False
        set_acknowledgment_timeout(self._connection)
        await self.send(b"%x\r\n%b\r\n0\r\n\r\n" % (len(body), bytes(body)))

    def _is_urgent(self) -> bool:
        return self._queue is self._scheduler.urgent

    def _is_client_silent(self, now: float) -> bool:
        """Ask the kernel, because a slow client also takes seconds to complete a batch."""
        if now - self._active_at < _SILENCE_SECONDS:
            return False
        return self.measure_silence_seconds() >= _SILENCE_SECONDS

    def _has_buffered_input(self) -> bool:
        """Return whether a read could succeed although the kernel reports no data."""
        return False

    def _read_available(self, target: memoryview) -> int:
        """Return the number of bytes that could be read without waiting."""
        try:
            size = self._connection.recv_into(target)
        except BlockingIOError:
            return 0
        except OSError:
            raise asyncio.CancelledError from None
        if size == 0:
            raise asyncio.CancelledError
        return size

    async def _send_long_response(self, head: bytes, body: bytes | memoryview) -> None:
        if not isinstance(body, bytes) or len(body) < FAST_CLIENT_SIZE:
            await self._write_response(head, body)
            return
        # A device times a download from its head, so the wait for a turn must precede it.
        self.start_transfer()
        await self._write_all(memoryview(head))
        file, started_at = await load_memory_file(body), self._loop.time()
        await self._send_file(file.descriptor, 0, FAST_CLIENT_SIZE)
        if self._loop.time() - started_at < FAST_CLIENT_SECONDS:
            limit_unsent_bytes(self._connection, self._turn_size)
        await self._send_file(file.descriptor, FAST_CLIENT_SIZE, len(body))
        limit_unsent_bytes(self._connection)

    async def _send_file(self, descriptor: int, offset: int, end: int) -> None:
        while size := min(end - offset, self._turn_size):
            await self._wait_for_events(select.EPOLLOUT)
            try:
                offset += os.sendfile(self._descriptor, descriptor, offset, size)
            except BlockingIOError:
                continue
            except OSError:
                raise asyncio.CancelledError from None
            self.record_activity()

    async def _write_response(self, head: bytes, body: bytes | memoryview) -> None:
        """The request's turn fills the socket, so only the rest waits behind other transfers."""
        await self._write_all(memoryview(head))
        await self._write_all(memoryview(body), is_transfer=True)

    async def _write_all(self, content: memoryview, is_transfer: bool = False) -> None:
        is_blocked = False
        while content:
            if is_blocked or self._moved_size >= self._turn_size:
                if is_transfer:
                    self.start_transfer()
                await self._wait_for_events(select.EPOLLOUT)
            part = content[: self._turn_size]
            size = self._write_available(part)
            content, is_blocked = content[size:], size < len(part)

    def _write_available(self, content: memoryview) -> int:
        """Return the number of bytes that could be written without waiting."""
        try:
            size = self._connection.send(content)
        except BlockingIOError:
            return 0
        except OSError:
            raise asyncio.CancelledError from None
        self._active_at = self._loop.time()
        self._moved_size += size
        return size

    async def _wait_for_next_turn(self) -> None:
        await self._wait_for_events(
            select.EPOLLOUT if self._has_buffered_input() else select.EPOLLIN
        )

    async def _wait_for_events(self, events: int) -> None:
        self._select_events(events)
        self._waiter = self._loop.create_future()
        try:
            await self._waiter
        finally:
            self._waiter, self._moved_size = None, 0

    def _handle_events(self, events: int) -> None:
        # The partial batch of a cut upload is read first, so that the device can resume after it.
        has_batch = self._waiter is not None and self._low_watermark > 1 and events & select.EPOLLIN
        if events & self._disconnect_events and not has_batch:
            self.task.cancel()
            # A handler that is slow to finish would be cancelled again in every iteration.
            self._queue.remove_socket(self._descriptor)
        elif self._waiter is not None:
            if not self._waiter.done():
                self._waiter.set_result(None)
        elif events & select.EPOLLRDHUP:
            self._select_events(0)
            self._probe_client()
        else:
            self._select_events(select.EPOLLRDHUP)

    def _probe_client(self) -> None:
        """Send the first byte of the response early, after a FIN from the client.

        A half-closed client still expects the response (RFC 9112, section 9.6). A closed one
        answers the byte with a reset, which cancels the handler.
        """
        if self.has_sent_keepalive:
            self.send_keepalive()
        elif not (self._is_between_requests or self._sent_prefix_size):
            try:
                self._sent_prefix_size = self._write_available(_RESPONSE_PREFIX)
            except asyncio.CancelledError:
                self.task.cancel()

    def _select_events(self, events: int) -> None:
        if events != self._events:
            self._events = events
            self._queue.epoll.modify(self._descriptor, events | self._disconnect_events)

    def _select_queue(self, queue: ReadyQueue) -> None:
        if queue is not self._queue:
            self._queue.remove_socket(self._descriptor)
            self._queue = queue
            self._register_socket()

    def _register_socket(self) -> None:
        events = self._events | self._disconnect_events
        self._queue.add_socket(self._descriptor, events, self._handle_events)

    def _set_low_watermark(self, size: int) -> None:
        if size != self._low_watermark:
            self._low_watermark = size
            self._connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, size)
