"""The open connections, and the limits on them in total and per device."""

import asyncio
import contextlib
import time
from collections import OrderedDict
from collections.abc import Callable, Coroutine
from typing import Any

from rookfl.http_server.priorities import PriorityAddresses
from rookfl.http_server.stream import Stream
from rookfl.protocol.errors import UnavailableError

# Requests in progress, and separately idle connections. A device needs one of each, but a phone
# whose address changes leaves the old ones open until they time out.
MAX_COUNT_PER_DEVICE = 8
# Enough for the connection pools of load balancers. Phones that connect directly exceed it.
MAX_IDLE_COUNT = 4096
# A connection is anonymous until its first request is read. In a full table, this share is left to
# such connections, or each new one would replace the previous one.
_ANONYMOUS_SHARE = 0.1
# If it is more, they get this share of the connections that are anonymous or hold a check-in.
_REPLACEABLE_SHARE = 0.25
# A new connection has this long for its handshake and first request before it can be replaced.
_GRACE_SECONDS = 2.0


class Connection:
    """Belongs to the device of its latest request, since a proxy reuses it for many."""

    def __init__(self, table: "ConnectionTable", stream: Stream) -> None:
        self.stream = stream
        self.accepted_at = time.monotonic()
        self._table = table
        self._device_id = ""
        # The counts that include this connection.
        self._counts: dict[str, int] | None = None

    def admit_request(self, device_id: str) -> None:
        """Count the current request against the limit of the authenticated `device_id`."""
        self.release_device()
        self.forbid_eviction()
        if not self._join_counts(self._table.request_counts, device_id):
            raise UnavailableError(
                f"the device already has {MAX_COUNT_PER_DEVICE} requests in progress, the limit"
            )

    def allow_eviction(self) -> None:
        """Let a new connection replace this one in a full table, until the next `admit_request`."""
        self._table.evictable[self] = None

    def forbid_eviction(self) -> None:
        self._table.evictable.pop(self, None)

    def prioritize_client(self) -> None:
        """Let further connections from the client's address bypass a storm."""
        with contextlib.suppress(OSError):
            self._table.priority_addresses.add_address(self.stream.get_client_address())

    def is_reusable(self) -> bool:
        return self._table.idle_counts.get(self._device_id, 0) < MAX_COUNT_PER_DEVICE

    def finish_request(self) -> None:
        if self._counts is self._table.request_counts:
            self.release_device()
            self._join_counts(self._table.idle_counts, self._device_id)

    def release_device(self) -> None:
        if (counts := self._counts) is not None:
            self._counts = None
            if (count := counts.pop(self._device_id)) > 1:
                counts[self._device_id] = count - 1
            self._table.anonymous[self] = None

    def _join_counts(self, counts: dict[str, int], device_id: str) -> bool:
        count = counts.get(device_id, 0)
        if count >= MAX_COUNT_PER_DEVICE:
            return False
        counts[device_id] = count + 1
        self._counts, self._device_id = counts, device_id
        self._table.anonymous.pop(self, None)
        return True


class ConnectionTable:
    def __init__(self, max_count: int) -> None:
        self.connections: set[Connection] = set()
        # The connections that count against no device, oldest first.
        self.anonymous: OrderedDict[Connection, None] = OrderedDict()
        # The connections whose latest request loses no work if it is cut, oldest first.
        self.evictable: OrderedDict[Connection, None] = OrderedDict()
        self.request_counts: dict[str, int] = {}
        self.idle_counts: dict[str, int] = {}
        self.priority_addresses = PriorityAddresses()
        self._max_count = max_count
        self._idle_count = 0

    def add_stream(
        self, stream: Stream, serve: Callable[[Connection], Coroutine[Any, Any, None]]
    ) -> None:
        """Run `serve` as a task, then close `stream`."""
        if len(self.connections) >= self._max_count and not self._evict_connection():
            stream.close()
            return

        def close_connection(task: asyncio.Task[None]) -> None:
            connection.release_device()
            self.anonymous.pop(connection, None)
            self.evictable.pop(connection, None)
            self.connections.remove(connection)
            stream.close()
            # A task keeps its `CancelledError` until it is retrieved. The traceback refers to the
            # task, and that cycle would keep a shard or a model until a garbage collection.
            if task.cancelled():
                with contextlib.suppress(asyncio.CancelledError):
                    task.result()

        connection = Connection(self, stream)
        self.connections.add(connection)
        self.anonymous[connection] = None
        stream.task = asyncio.create_task(serve(connection))
        stream.task.add_done_callback(close_connection)

    def must_defer_stream(self) -> bool:
        """Return whether `add_stream` would replace a connection that is in its grace period."""
        if len(self.connections) < self._max_count or not (connection := self._select_victim()):
            return False
        is_new = time.monotonic() < connection.accepted_at + _GRACE_SECONDS
        return is_new and connection in self.anonymous

    def _select_victim(self) -> Connection | None:
        """Neither clients without a token nor waiting devices may lock out those that have work."""
        count = len(self.anonymous)
        max_count = max(
            _ANONYMOUS_SHARE * self._max_count, _REPLACEABLE_SHARE * (count + len(self.evictable))
        )
        candidates = self.evictable if self.evictable and count < max_count else self.anonymous
        return next(iter(candidates), None)

    def _evict_connection(self) -> bool:
        if (connection := self._select_victim()) is None:
            return False
        self.anonymous.pop(connection, None)
        self.evictable.pop(connection, None)
        connection.stream.task.cancel()
        return True

    def check_timeouts(self, now: float) -> None:
        """Idle connections get their long timeout only while they are few and descriptors free."""
        # A second pass over thousands of objects would cost as much, so the count is the last one.
        has_descriptors = len(self.connections) <= self._max_count // 2
        keeps_idle, self._idle_count = self._idle_count <= MAX_IDLE_COUNT and has_descriptors, 0
        for connection in self.connections:
            self._idle_count += connection.stream.is_idle
            connection.stream.check_timeout(now, keeps_idle)

    def reset_connections(self) -> None:
        for connection in self.connections:
            connection.stream.reset()

    async def close(self) -> None:
        tasks = [connection.stream.task for connection in self.connections]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)
