"""Keepalives for the responses that a handler holds (journal/held-responses.md)."""

import asyncio
from collections import OrderedDict

from rookfl.http_server.messages import format_chunked_head
from rookfl.http_server.stream import Stream

# A client suspects an outage after 4.25 s without a byte.
INTERVAL_SECONDS = 3.5
# The keepalives that are due within this time share one iteration of the event loop.
_BATCH_SECONDS = 0.25


class KeepaliveSender:
    """Writes the head of a JSON response and then white space, without waking the handler."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        # The interval is constant, so the order of insertion is that of the due times.
        self._due_times: OrderedDict[Stream, float] = OrderedDict()
        self._has_timer = False

    def add_stream(self, stream: Stream) -> None:
        """Its request must be HTTP/1.1, and completely read."""
        self._due_times[stream] = due_time = self._loop.time() + INTERVAL_SECONDS
        if not self._has_timer:
            self._start_timer(due_time)

    def remove_stream(self, stream: Stream) -> None:
        del self._due_times[stream]

    def _start_timer(self, due_time: float) -> None:
        self._has_timer = True
        self._loop.call_at(due_time, self._send_keepalives)

    def _send_keepalives(self) -> None:
        self._has_timer, now, head = False, self._loop.time(), format_chunked_head()
        while self._due_times:
            stream, due_time = next(iter(self._due_times.items()))
            if due_time > now + _BATCH_SECONDS:
                self._start_timer(due_time)
                return
            self._due_times[stream] = now + INTERVAL_SECONDS
            self._due_times.move_to_end(stream)
            stream.send_keepalive(head)
