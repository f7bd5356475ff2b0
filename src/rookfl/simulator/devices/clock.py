"""A phone's own time, without the delays of the process that it shares with other phones."""

import asyncio
import math
import time
from collections.abc import Awaitable

from rookfl.simulator.network.poller import POLL_INTERVAL_SECONDS

# The phones that wake up within this time share a timer. Their clocks omit the delay.
_TICK_SECONDS = 0.004
# With this many timers, the phones wake up only together with the polls of their sockets.
_MIN_BUSY_TIMER_COUNT = 48
_TICKS_PER_POLL = round(POLL_INTERVAL_SECONDS / _TICK_SECONDS)

_waiters: dict[tuple[asyncio.AbstractEventLoop, int], list[asyncio.Future[None]]] = {}


def _wait_for_tick(end_time: float) -> asyncio.Future[None]:
    step = _TICKS_PER_POLL if len(_waiters) >= _MIN_BUSY_TIMER_COUNT else 1
    loop, tick = key = asyncio.get_running_loop(), step * math.ceil(end_time / _TICK_SECONDS / step)
    if (waiters := _waiters.get(key)) is None:
        waiters = _waiters[key] = []
        loop.call_later(tick * _TICK_SECONDS - time.monotonic(), _end_tick, key)
    waiters.append(waiter := loop.create_future())
    return waiter


def _end_tick(key: tuple[asyncio.AbstractEventLoop, int]) -> None:
    for waiter in _waiters.pop(key):
        if not waiter.done():
            waiter.set_result(None)


class PhoneClock:
    """Runs behind the monotonic clock by the time that the phone has waited for its process.

    That lag shortens the next sleep, so it does not accumulate over a round, and does not lower a
    measured speed. Waits for the server count in full.
    """

    __slots__ = ("_lag_seconds", "own_seconds")

    def __init__(self) -> None:
        self._lag_seconds = 0.0
        # The sum of its sleeps.
        self.own_seconds = 0.0

    def get_time(self) -> float:
        return time.monotonic() - self._lag_seconds

    def add_lag(self, seconds: float) -> None:
        """Record that bytes were read `seconds` after they had arrived."""
        self._lag_seconds += seconds

    def reset_lag(self) -> None:
        """Call this after a wait that would have ended at the same time without the lag."""
        self._lag_seconds = 0.0

    def sleep(self, seconds: float) -> Awaitable[None]:
        return self.sleep_until(self.get_time() + seconds)

    async def sleep_until(self, end_time: float) -> None:
        if (seconds := end_time - self.get_time()) <= 0:
            return
        self.own_seconds += seconds
        if end_time > time.monotonic():
            await _wait_for_tick(end_time)
        self._lag_seconds = time.monotonic() - end_time
