"""One edge-triggered epoll instance for all sockets of an event loop.

The loop's own readers are level-triggered, so a paced download would add and remove one for each
chunk. A process with many sockets polls on a timer, so that its caches are warm for most events.
"""

import asyncio
import select
import time
from collections.abc import Callable

_EVENTS = select.EPOLLIN | select.EPOLLOUT | select.EPOLLRDHUP | select.EPOLLET
# Timers run between two polls.
_MAX_EVENT_COUNT = 256
# The polls are at multiples of this. A phone's clock omits the delay (journal/member-cost.md).
POLL_INTERVAL_SECONDS = 0.012
_MIN_POLLED_SOCKET_COUNT = 128


class Poller:
    """It has a descriptor only while it has sockets, so it needs no close."""

    _epoll: select.epoll

    def __init__(self) -> None:
        self._handlers: dict[int, Callable[[int], None]] = {}
        # None while the event loop watches `_epoll`.
        self._poll_handle: asyncio.Handle | None = None

    def add_socket(self, descriptor: int, handle_events: Callable[[int], None]) -> None:
        if not self._handlers:
            self._epoll = select.epoll()
            asyncio.get_running_loop().add_reader(self._epoll.fileno(), self._poll_sockets)
        self._epoll.register(descriptor, _EVENTS)
        self._handlers[descriptor] = handle_events

    def remove_socket(self, descriptor: int) -> None:
        """The caller must close the socket at once, which unregisters it."""
        if self._handlers.pop(descriptor, None) and not self._handlers:
            asyncio.get_running_loop().remove_reader(self._epoll.fileno())
            self._epoll.close()
            if self._poll_handle:
                self._poll_handle.cancel()
                self._poll_handle = None

    def dispatch_all_events(self) -> None:
        self._dispatch_events(len(self._handlers))

    def _poll_sockets(self) -> None:
        loop, was_polled = asyncio.get_running_loop(), self._poll_handle is not None
        has_backlog = self._dispatch_events(_MAX_EVENT_COUNT) == _MAX_EVENT_COUNT
        if len(self._handlers) >= _MIN_POLLED_SOCKET_COUNT:
            delay = 0 if has_backlog else -time.monotonic() % POLL_INTERVAL_SECONDS
            self._poll_handle = loop.call_later(delay, self._poll_sockets)
            if not was_polled:
                loop.remove_reader(self._epoll.fileno())
        elif was_polled:
            self._poll_handle = None
            loop.add_reader(self._epoll.fileno(), self._poll_sockets)

    def _dispatch_events(self, max_count: int) -> int:
        ready = self._epoll.poll(0, max_count)
        for descriptor, events in ready:
            # A forked child can keep a closed socket registered.
            if handle_events := self._handlers.get(descriptor):
                handle_events(events)
        return len(ready)
