"""Runs a task per connection, and gives a bounded number of them a turn per loop iteration.

The event loop would serve every ready socket before anything else. With thousands of transfers
that delays heartbeats and commits by seconds, and the node is declared dead.
"""

import asyncio
import select
import socket
from collections.abc import Callable, Coroutine
from typing import Any

from rookfl.aggregator.http import stream as stream_module
from rookfl.aggregator.http.stream import Stream

_TURNS_PER_ITERATION = 16


class Scheduler:
    """A level-triggered epoll instance reports its ready sockets in round-robin order."""

    def __init__(self) -> None:
        self.streams: dict[int, Stream] = {}
        self._listeners: dict[int, Callable[[], None]] = {}
        self._epoll = select.epoll()
        self._loop = asyncio.get_running_loop()
        self._loop.add_reader(self._epoll, self._dispatch_events)
        self._check_timeouts()

    def add_listener(self, listener: socket.socket, accept: Callable[[], None]) -> None:
        """Call `accept` in turn with the streams, so that it cannot outpace them under overload."""
        self._listeners[listener.fileno()] = accept
        self._epoll.register(listener, select.EPOLLIN)

    def add_connection(
        self, connection: socket.socket, serve: Callable[[Stream], Coroutine[Any, Any, None]]
    ) -> None:
        """Run `serve`, then close the non-blocking `connection`."""

        def close_connection(task: asyncio.Task[None]) -> None:
            del self.streams[connection.fileno()]
            connection.close()

        stream = self.streams[connection.fileno()] = Stream(connection, self._epoll)
        stream.task = asyncio.create_task(serve(stream))
        stream.task.add_done_callback(close_connection)

    async def close(self) -> None:
        self._timer.cancel()
        self._loop.remove_reader(self._epoll)
        tasks = [stream.task for stream in self.streams.values()]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
        self._epoll.close()

    def _dispatch_events(self) -> None:
        for descriptor, events in self._epoll.poll(0, _TURNS_PER_ITERATION):
            if accept := self._listeners.get(descriptor):
                accept()
            else:
                self.streams[descriptor].handle_events(events)

    def _check_timeouts(self) -> None:
        now = self._loop.time()
        for stream in self.streams.values():
            stream.check_timeout(now)
        interval_seconds = stream_module.HEAD_TIMEOUT_SECONDS / 4
        self._timer: asyncio.TimerHandle = self._loop.call_later(
            interval_seconds, self._check_timeouts
        )
