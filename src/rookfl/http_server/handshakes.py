"""Decides where a TLS handshake runs, and which connection gets the next one."""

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
# A close before the SDK's timeout of 5 s tells a device that the server is overloaded, not dead.
MAX_WAIT_SECONDS = 3.0
# Two thread switches cost half as much as a handshake, so the loop runs handshakes itself for up to
# this share of its time, and for this long at once (journal/production-path.md).
_INLINE_SHARE = 0.4
MAX_INLINE_SECONDS = 0.02

_Waiters = OrderedDict[asyncio.Future[None], None]


class HandshakeQueue:
    """Passes a burst to threads, and starts its newest handshake first.

    In order of arrival, a burst beyond the capacity makes every client wait until just before or
    after its timeout, and all the work is wasted. A client that disconnects while it waits costs
    no handshake.
    """

    def __init__(self, serves_first_contacts: bool = False) -> None:
        # A loop that serves only first contacts has no other work to protect.
        self._inline_share = 1.0 if serves_first_contacts else _INLINE_SHARE
        # The time since which connections have been waiting without a break.
        self.backlogged_at: float | None = None
        # Indexed by whether the connection has priority.
        self._waiters: tuple[_Waiters, _Waiters] = OrderedDict(), OrderedDict()
        self._running_count = 0
        # It grows by `_inline_share` of the time since `_credited_at`.
        self._credit_seconds, self._credited_at = 0.0, 0.0
        self._loop = asyncio.get_running_loop()
        # On Linux, niceness belongs to the calling thread.
        self._executor = ThreadPoolExecutor(
            _THREAD_COUNT, "handshake", os.nice, (_THREAD_NICENESS,)
        )

    def is_full(self, has_priority: bool) -> bool:
        return len(self._waiters[has_priority]) >= MAX_WAITING_COUNT

    def close(self) -> None:
        self._executor.shutdown(cancel_futures=True)

    async def run_step(
        self, step: Callable[[], int], is_first: bool, has_priority: bool = False
    ) -> int:
        """Return `step()`. Later steps do not wait, since most of their cost is already paid."""
        started_at = time.monotonic()
        if not any(self._waiters) and self._refill_credit(started_at) > 0:
            try:
                return step()
            finally:
                self._credit_seconds -= time.monotonic() - started_at
        if is_first and self._running_count >= MAX_RUNNING_COUNT:
            await self._wait_for_slot(self._waiters[has_priority])
        else:
            self._running_count += 1
        try:
            return await self._loop.run_in_executor(self._executor, step)
        finally:
            self._release_slot()

    def _refill_credit(self, now: float) -> float:
        credit_seconds = self._credit_seconds + self._inline_share * (now - self._credited_at)
        self._credit_seconds, self._credited_at = min(credit_seconds, MAX_INLINE_SECONDS), now
        return self._credit_seconds

    async def _wait_for_slot(self, waiters: _Waiters) -> None:
        if self.backlogged_at is None:
            self.backlogged_at = time.monotonic()
        waiter = self._loop.create_future()
        waiters[waiter] = None
        timer = self._loop.call_later(MAX_WAIT_SECONDS, waiter.cancel)
        try:
            await waiter
        except asyncio.CancelledError:
            waiters.pop(waiter, None)
            if not waiter.cancelled():
                self._release_slot()
            raise
        finally:
            timer.cancel()

    def _release_slot(self) -> None:
        self._running_count -= 1
        while any(self._waiters) and self._running_count < MAX_RUNNING_COUNT:
            waiter, _ = (self._waiters[True] or self._waiters[False]).popitem()
            if not waiter.cancelled():
                self._running_count += 1
                waiter.set_result(None)
        if not any(self._waiters):
            self.backlogged_at = None
