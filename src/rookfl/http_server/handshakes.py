"""Runs TLS handshakes outside the event loop, and decides which connection gets the next one."""

import asyncio
import os
import time
from collections import OrderedDict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

# OpenSSL releases the interpreter lock, but the loop cannot serve what more threads would admit.
_THREAD_COUNT = 3
# Without idle cores, the loop gets about as much time as all threads together. A higher value
# starves the handshakes, those of uploads included, on a machine that other processes saturate.
_THREAD_NICENESS = 4
# Enough to keep the threads busy during one iteration of the loop.
MAX_RUNNING_COUNT = 16
MAX_WAITING_COUNT = 2048


class HandshakeQueue:
    """Starts the newest handshake first.

    In order of arrival, a burst beyond the capacity makes every client wait until just before or
    after its timeout, and all the work is wasted. A client that disconnects while it waits costs
    no handshake.
    """

    def __init__(self) -> None:
        # The time since which connections have been waiting without a break.
        self.backlogged_at: float | None = None
        self._waiters: OrderedDict[asyncio.Future[None], None] = OrderedDict()
        self._running_count = 0
        self._loop = asyncio.get_running_loop()
        # On Linux, niceness belongs to the calling thread.
        self._executor = ThreadPoolExecutor(
            _THREAD_COUNT, "handshake", os.nice, (_THREAD_NICENESS,)
        )

    @property
    def is_full(self) -> bool:
        return len(self._waiters) >= MAX_WAITING_COUNT

    def close(self) -> None:
        self._executor.shutdown(cancel_futures=True)

    async def run_step(self, step: Callable[[], int], is_first: bool) -> int:
        """Return `step()`. Later steps do not wait, since most of their cost is already paid."""
        if is_first and self._running_count >= MAX_RUNNING_COUNT:
            await self._wait_for_slot()
        else:
            self._running_count += 1
        try:
            return await self._loop.run_in_executor(self._executor, step)
        finally:
            self._release_slot()

    async def _wait_for_slot(self) -> None:
        if self.backlogged_at is None:
            self.backlogged_at = time.monotonic()
        waiter = self._loop.create_future()
        self._waiters[waiter] = None
        try:
            await waiter
        except asyncio.CancelledError:
            self._waiters.pop(waiter, None)
            if not waiter.cancelled():
                self._release_slot()
            raise

    def _release_slot(self) -> None:
        self._running_count -= 1
        while self._waiters and self._running_count < MAX_RUNNING_COUNT:
            waiter, _ = self._waiters.popitem()
            if not waiter.cancelled():
                self._running_count += 1
                waiter.set_result(None)
        if not self._waiters:
            self.backlogged_at = None
