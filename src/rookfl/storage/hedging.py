"""Hedged requests: an unresponsive server costs a short delay and not a full timeout."""

import asyncio
import contextlib
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, TypeVar

from rookfl.protocol.errors import UnavailableError
from rookfl.system.timeouts import limit_wait

Target = TypeVar("Target")
Result = TypeVar("Result")


async def call_hedged(
    call: Callable[[Target], Coroutine[Any, Any, Result]],
    targets: Sequence[Target],
    *,
    hedge_seconds: float,
    success_count: int = 1,
) -> list[Result]:
    """Return the first `success_count` results of `call` over `targets`, tried in order.

    A further target is started after each `UnavailableError`, and whenever `hedge_seconds` pass
    without a result. Calls that are still running at the end are cancelled.
    """
    tasks: list[asyncio.Task[Result]] = []
    running: list[asyncio.Task[Result]] = []
    results: list[Result] = []
    errors: list[str] = []
    hedge_count = 0
    try:
        while len(results) < success_count:
            if len(targets) - len(errors) < success_count:
                raise UnavailableError(
                    f"fewer than {success_count} of {len(targets)} internal requests succeeded",
                    detail="; ".join(dict.fromkeys(errors)),
                )
            for target in targets[len(tasks) : success_count + len(errors) + hedge_count]:
                tasks.append(asyncio.create_task(call(target)))
                running.append(tasks[-1])
            with contextlib.suppress(TimeoutError):
                async with limit_wait(hedge_seconds if len(tasks) < len(targets) else None):
                    await asyncio.wait(running, return_when="FIRST_COMPLETED")
            done = [task for task in running if task.done()]
            hedge_count += not done
            for task in done:
                running.remove(task)
                # Raised here, the error would form a cycle with `tasks`, and keep the call's data.
                if isinstance(error := task.exception(), UnavailableError):
                    errors.append(error.detail or error.message)
                else:
                    results.append(task.result())
        return results
    finally:
        for task in running:
            if not task.cancel() and not task.cancelled():
                task.exception()  # Marks the exception as retrieved, so asyncio does not log it.


async def call_all(
    call: Callable[[Target], Coroutine[Any, Any, Result]], targets: Sequence[Target]
) -> list[Result]:
    """Return the results of concurrent calls, in any order. The first error cancels the rest."""
    return await call_hedged(call, targets, hedge_seconds=0, success_count=len(targets))
