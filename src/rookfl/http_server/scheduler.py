"""Gives a bounded number of ready sockets a turn per loop iteration, from one of three queues.

The event loop would serve every ready socket before anything else. With thousands of transfers
that delays heartbeats and commits by seconds, and the node is declared dead. With a single queue,
a check-in would wait behind every transfer, and a burst of check-ins would stall the transfers.
The sockets for which an open round waits go before both (journal/opening-order.md).

A server with frequent events polls on a timer, since a wake-up for one event costs about as much
as serving it (journal/event-batching.md).
"""

import asyncio
import select
import time
from collections.abc import Callable

# While both queues are busy, transfers get this many times the time of requests.
_TRANSFER_WEIGHT = 2
# While it is busy, the urgent queue gets this many times the time of the other two together.
_URGENT_WEIGHT = 6
# A pause of the process is charged to one queue, which must not lose its turns for long.
_MAX_BALANCE_SECONDS = 0.05
# Requests go first during a short peak of transfers, which the sockets' buffers absorb.
_REQUEST_CREDIT_SECONDS = 1.0
_URGENT_CREDIT_SECONDS = 0.25
_MIN_LONG_BATCH_SECONDS = 0.002
_MAX_IDLE_ITERATION_SECONDS = 0.00006
# A task that passes a result on needs a few short iterations.
_MAX_IDLE_ITERATION_COUNT = 8
# The pause after the queues have become empty. A phone's round trip takes about 80 ms.
POLL_INTERVAL_SECONDS = 0.01
# With fewer sockets, the next event probably waits for the reply to this one.
MIN_POLLED_SOCKET_COUNT = 128
# No round waits for a first contact, and larger batches are cheaper (journal/event-batching.md).
_FIRST_CONTACT_POLL_SECONDS = 0.05
_MIN_FIRST_CONTACT_SOCKET_COUNT = 16
# A change between polls and wake-ups costs as much as a few empty polls.
_MAX_EMPTY_POLL_COUNT = 4


class ReadyQueue:
    """A level-triggered epoll instance, which reports its ready sockets in round-robin order."""

    def __init__(self, turn_count: int, cost_factor: float) -> None:
        self.epoll = select.epoll()
        self.handlers: dict[int, Callable[[int], None]] = {}
        self.cost_factor = cost_factor
        # The time since which every poll has left sockets waiting.
        self.backlogged_at: float | None = None
        self._turn_count = turn_count

    def add_socket(self, descriptor: int, events: int, handler: Callable[[int], None]) -> None:
        self.epoll.register(descriptor, events)
        self.handlers[descriptor] = handler

    def remove_socket(self, descriptor: int) -> None:
        if self.handlers.pop(descriptor, None):
            self.epoll.unregister(descriptor)

    def poll_events(self) -> list[tuple[int, int]]:
        ready = self.epoll.poll(0, self._turn_count)
        if len(ready) < self._turn_count:
            self.backlogged_at = None
        elif self.backlogged_at is None:
            self.backlogged_at = time.monotonic()
        return ready


class Scheduler:
    """Of the sockets outside `urgent`, `transfers` has those that move a long body."""

    def __init__(self, serves_first_contacts: bool = False) -> None:
        self._serves_first_contacts = serves_first_contacts
        self.requests = ReadyQueue(16, _TRANSFER_WEIGHT)
        self.transfers = ReadyQueue(4, -1)
        self.urgent = ReadyQueue(8, 0)
        self._queues = self.requests, self.transfers, self.urgent
        # Positive if requests have had more than their share of the time.
        self._balance_seconds = 0.0
        # The same for the urgent queue, against the other two.
        self._urgent_balance_seconds = 0.0
        self._is_serving = False
        self._started_at = 0.0
        # The next poll, or None while the event loop watches the queues.
        self._poll_handle: asyncio.Handle | None = None
        self._is_closed = False
        self._loop = asyncio.get_running_loop()
        self._add_readers()

    def close(self) -> None:
        self._is_closed = True
        if self._poll_handle:
            self._poll_handle.cancel()
        self._remove_readers()
        for queue in self._queues:
            queue.epoll.close()

    def _add_readers(self) -> None:
        self._poll_handle = None
        for queue in self._queues:
            self._loop.add_reader(queue.epoll, self._handle_readable_queue)

    def _remove_readers(self) -> None:
        for queue in self._queues:
            self._loop.remove_reader(queue.epoll)

    def _has_many_sockets(self) -> bool:
        count = sum(len(queue.handlers) for queue in self._queues)
        if self._has_only_first_contacts():
            return count >= _MIN_FIRST_CONTACT_SOCKET_COUNT
        return count >= MIN_POLLED_SOCKET_COUNT

    def _has_only_first_contacts(self) -> bool:
        return self._serves_first_contacts and not self.transfers.handlers

    def _handle_readable_queue(self) -> None:
        if self._is_serving:
            return
        is_frequent = time.perf_counter() - self._started_at < POLL_INTERVAL_SECONDS
        if is_frequent and self._has_many_sockets():
            self._remove_readers()
            self._poll_handle = self._loop.call_soon(self._poll_queues, 0)
        else:
            self._dispatch_events()

    def _poll_queues(self, empty_count: int) -> None:
        if self._dispatch_events():
            return
        if empty_count == _MAX_EMPTY_POLL_COUNT or not self._has_many_sockets():
            self._add_readers()
        else:
            is_slow = self._has_only_first_contacts()
            delay = _FIRST_CONTACT_POLL_SECONDS if is_slow else POLL_INTERVAL_SECONDS
            self._poll_handle = self._loop.call_later(delay, self._poll_queues, empty_count + 1)

    def _dispatch_events(self) -> bool:
        """Start a batch, and return whether any socket was ready."""
        queues = [self.requests, self.transfers]
        if self._balance_seconds > 0:
            queues.reverse()
        queues.insert(len(queues) if self._urgent_balance_seconds > 0 else 0, self.urgent)
        for queue in queues:
            if ready := queue.poll_events():
                break
            if queue is self.transfers and self._balance_seconds > 0:
                self._balance_seconds = -_REQUEST_CREDIT_SECONDS
        else:
            return False
        self._is_serving, self._started_at = True, time.perf_counter()
        for descriptor, events in ready:
            if handler := queue.handlers.get(descriptor):
                handler(events)
        # The handlers have only scheduled their tasks, which run before this callback.
        self._loop.call_soon(self._charge_queue, queue)
        return True

    def _charge_queue(self, queue: ReadyQueue) -> None:
        now = time.perf_counter()
        elapsed_seconds = now - self._started_at
        cost_seconds = queue.cost_factor * elapsed_seconds
        balance_seconds = min(self._balance_seconds + cost_seconds, _MAX_BALANCE_SECONDS)
        self._balance_seconds = max(balance_seconds, -_REQUEST_CREDIT_SECONDS)
        cost_seconds = elapsed_seconds * (1 if queue is self.urgent else -_URGENT_WEIGHT)
        balance_seconds = min(self._urgent_balance_seconds + cost_seconds, _MAX_BALANCE_SECONDS)
        self._urgent_balance_seconds = max(balance_seconds, -_URGENT_CREDIT_SECONDS)
        if elapsed_seconds > _MIN_LONG_BATCH_SECONDS:
            self._loop.call_soon(self._yield_to_tasks, now, now + elapsed_seconds, 0)
        else:
            self._finish_batch()

    def _yield_to_tasks(self, previous_time: float, end_time: float, idle_count: int) -> None:
        """Start no batch until `end_time`, or until the loop's other tasks have nothing to do.

        A request to a peer takes dozens of iterations, and each would wait for a whole batch.
        """
        now = time.perf_counter()
        idle_count = idle_count + 1 if now - previous_time < _MAX_IDLE_ITERATION_SECONDS else 0
        if now < end_time and idle_count < _MAX_IDLE_ITERATION_COUNT:
            self._loop.call_soon(self._yield_to_tasks, now, end_time, idle_count)
        else:
            self._finish_batch()

    def _finish_batch(self) -> None:
        self._is_serving = False
        if self._poll_handle and not self._is_closed:
            self._poll_handle = self._loop.call_soon(self._poll_queues, 0)
