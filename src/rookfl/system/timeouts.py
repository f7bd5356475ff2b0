"""A timeout for a peer's reply that does not count this process's own delays."""

import asyncio
import contextlib
from collections.abc import AsyncIterator

_TICK_SECONDS = 0.05
_MAX_COUNTED_SECONDS = 2 * _TICK_SECONDS


class _Countdown:
    """A closure that schedules itself would be a cycle, which keeps the task and its result."""

    def __init__(self, timeout: asyncio.Timeout) -> None:
        self._timeout = timeout
        self._loop = asyncio.get_running_loop()
        self._timer: asyncio.TimerHandle | None = None

    def count_tick(self, remaining_seconds: float, previous_time: float) -> None:
        now = self._loop.time()
        remaining_seconds -= min(now - previous_time, _MAX_COUNTED_SECONDS)
        if remaining_seconds <= _TICK_SECONDS:
            self._timeout.reschedule(now + remaining_seconds)
            return
        self._timer = self._loop.call_later(_TICK_SECONDS, self.count_tick, remaining_seconds, now)

    def close(self) -> None:
        if self._timer:
            self._timer.cancel()
        self._timer = None


@contextlib.asynccontextmanager
async def limit_wait(timeout_seconds: float | None) -> AsyncIterator[None]:
    """Like `asyncio.timeout`, but a slow loop iteration counts only `_MAX_COUNTED_SECONDS`.

    A reply needs about ten iterations to reach its caller. On a busy loop, a wall-clock timeout
    would expire although the peer has answered at once (journal/late-replies.md).
    """
    async with asyncio.timeout(None) as timeout:
        with contextlib.closing(_Countdown(timeout)) as countdown:
            if timeout_seconds is not None:
                countdown.count_tick(timeout_seconds, asyncio.get_running_loop().time())
            yield
