"""Timeouts that many requests share (journal/request-cost.md)."""

import asyncio
from collections import OrderedDict
from collections.abc import Callable

from rookfl.protocol.device import MAX_HOLD_SECONDS
from rookfl.protocol.errors import UnavailableError


class SharedTimeout:
    """Like `asyncio.timeout`, with one timer for all tasks. A task must not nest one instance."""

    def __init__(
        self, timeout_seconds: float, create_error: Callable[[], Exception] = TimeoutError
    ) -> None:
        self._timeout_seconds = timeout_seconds
        self._create_error = create_error
        self._loop = asyncio.get_running_loop()
        # The timeout is constant, so the order of insertion is the order of expiry.
        self._deadlines: OrderedDict[asyncio.Task[object] | None, float] = OrderedDict()
        self._has_timer = False

    def __enter__(self) -> None:
        deadline = self._loop.time() + self._timeout_seconds
        self._deadlines[asyncio.current_task(self._loop)] = deadline
        if not self._has_timer:
            self._start_timer(deadline)

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        # The garbage collector closes an abandoned coroutine from within any other task.
        if error_type is GeneratorExit:
            return
        task = asyncio.current_task(self._loop)
        if self._deadlines.pop(task, None) is None and task:
            has_other_cancellation = task.uncancel() > 0
            if error_type is asyncio.CancelledError and not has_other_cancellation:
                raise self._create_error() from None

    def expire_all(self) -> None:
        """End the timeout of every task now."""
        while self._deadlines:
            task, _ = self._deadlines.popitem(last=False)
            assert task is not None
            task.cancel()

    def _start_timer(self, deadline: float) -> None:
        self._has_timer = True
        self._loop.call_at(deadline, self._cancel_expired_tasks, deadline)

    def _cancel_expired_tasks(self, timer_deadline: float) -> None:
        self._has_timer = False
        # The event loop rounds a timer's deadline to a millisecond.
        now = max(timer_deadline, self._loop.time())
        while self._deadlines:
            task, deadline = next(iter(self._deadlines.items()))
            if deadline > now:
                self._start_timer(deadline)
                return
            del self._deadlines[task]
            assert task is not None
            task.cancel()


def create_hold_limit() -> SharedTimeout:
    """Return a timeout that raises a retryable error before a device's read timeout expires."""
    message = f"no definite answer within {MAX_HOLD_SECONDS} s"
    return SharedTimeout(MAX_HOLD_SECONDS, lambda: UnavailableError(message))
