"""Tasks whose result may never be needed."""

import asyncio
from collections.abc import Coroutine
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


def has_failed(task: asyncio.Task[Any]) -> bool:
    return task.done() and (task.cancelled() or task.exception() is not None)
