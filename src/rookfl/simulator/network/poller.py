"""One edge-triggered epoll instance for all sockets of an event loop.

The loop's own readers are level-triggered, so a paced download would add and remove one for each
chunk.
"""

import asyncio
import select
from collections.abc import Callable

_EVENTS = select.EPOLLIN | select.EPOLLOUT | select.EPOLLRDHUP | select.EPOLLET
# Timers run between two polls.
_MAX_EVENT_COUNT = 256


class Poller:
    """It has a descriptor only while it has sockets, so it needs no close."""

    _epoll: select.epoll

    def __init__(self) -> None:
        self._handlers: dict[int, Callable[[int], None]] = {}

    def add_socket(self, descriptor: int, handle_events: Callable[[int], None]) -> None:
        if not self._handlers:
            self._epoll = select.epoll()
            asyncio.get_running_loop().add_reader(self._epoll.fileno(), self.dispatch_events)
        self._epoll.register(descriptor, _EVENTS)
        self._handlers[descriptor] = handle_events

    def remove_socket(self, descriptor: int) -> None:
        """The caller must close the socket at once, which unregisters it."""
        if self._handlers.pop(descriptor, None) and not self._handlers:
            asyncio.get_running_loop().remove_reader(self._epoll.fileno())
            self._epoll.close()

    def dispatch_events(self, max_count: int = _MAX_EVENT_COUNT) -> None:
        for descriptor, events in self._epoll.poll(0, max_count):
            # A forked child can keep a closed socket registered.
            if handle_events := self._handlers.get(descriptor):
                handle_events(events)

    def dispatch_all_events(self) -> None:
        self.dispatch_events(len(self._handlers))
