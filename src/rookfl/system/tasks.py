"""Tasks whose result may never be needed."""

import asyncio
import threading
from collections.abc import Callable, Coroutine
from concurrent.futures import Future
from typing import Any, TypeVar

Result = TypeVar("Result")

_detached_tasks: set[asyncio.Task[Any]] = set()


def start_task(coroutine: Coroutine[Any, Any, Result]) -> asyncio.Task[Result]:
    """Only a caller that awaits the task sees its error. The caller must keep a reference."""
    task = asyncio.create_task(coroutine)
    task.add_done_callback(has_failed)
    return task


async def run_to_completion(coroutine: Coroutine[Any, Any, Result]) -> Result:
    """The caller's cancellation does not reach `coroutine`, which needs a timeout of its own."""
    _detached_tasks.add(task := start_task(coroutine))
    task.add_done_callback(_detached_tasks.discard)
    await asyncio.wait([task])
    return task.result()


def start_daemon_thread(function: Callable[[], Result]) -> Future[Result]:
    """Unlike an executor's thread, it does not delay the exit of the process."""
    future = Future[Result]()
    future.set_running_or_notify_cancel()

    def set_result() -> None:
        try:
            future.set_result(function())
        except Exception as error:
            future.set_exception(error)

    threading.Thread(target=set_result, daemon=True).start()
    return future


def has_failed(task: asyncio.Task[Any]) -> bool:
    return task.done() and (task.cancelled() or task.exception() is not None)
