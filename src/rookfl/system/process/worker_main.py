"""The program of a worker process: it runs the calls that arrive on its standard input."""

import asyncio
import contextlib
import hashlib
import logging
import signal
import socket
import sys
import time
import traceback
from collections.abc import Awaitable, Callable
from logging.handlers import QueueHandler
from pathlib import Path
from typing import Any, NamedTuple

import uvloop

from rookfl.system.process.memory import collect_garbage, release_idle_memory, retain_freed_memory
from rookfl.system.process.object_channel import ObjectChannel


def _compute_installation_id() -> str:
    """An editable installation's update replaces only some of the package's modules."""
    statuses = (path.lstat() for path in sorted(Path(__file__).parents[2].rglob("*.py")))
    text = str([(status.st_ino, status.st_mtime_ns) for status in statuses])
    return hashlib.sha256(text.encode()).hexdigest()


# It differs in a process that starts after the package was installed again.
INSTALLATION_ID = _compute_installation_id()

_IDLE_SECONDS = 30.0


class Call(NamedTuple):
    call_id: int
    function: Callable[[], Awaitable[object]]


class Reply(NamedTuple):
    call_id: int
    result: Any
    error: Exception | None

    def get_result(self) -> Any:
        if self.error:
            raise self.error
        return self.result


async def answer_ping() -> None:
    """This call does not count as work."""


class _LogForwarder(QueueHandler):
    queue: Any

    def enqueue(self, record: logging.LogRecord) -> None:
        self.queue.send_object(record)


async def _serve_calls(channel: ObjectChannel) -> None:
    tasks: set[asyncio.Task[None]] = set()
    last_call_time = time.monotonic()

    async def run_call(call_id: int, function: Callable[[], Awaitable[object]]) -> None:
        try:
            channel.send_object(Reply(call_id, await function(), None))
        except Exception as error:
            error.add_note(f"In a worker process:\n{traceback.format_exc()}")
            channel.send_object(Reply(call_id, None, error.with_traceback(None)))

    def handle_call(call: Call) -> None:
        nonlocal last_call_time
        tasks.add(task := asyncio.create_task(run_call(*call)))
        task.add_done_callback(tasks.discard)
        if call.function is not answer_ping:
            last_call_time = time.monotonic()

    def is_idle() -> bool:
        return time.monotonic() > last_call_time + _IDLE_SECONDS

    with contextlib.suppress(EOFError, ConnectionError):
        await asyncio.gather(
            channel.run(handle_call), collect_garbage(), release_idle_memory(is_idle)
        )


def run_worker() -> None:
    if sys.argv[1] != INSTALLATION_ID:
        sys.exit("rookfl was installed again after this node's start; restart the node")
    # A terminal or a service manager signals every process. The parent ends this one.
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.SIG_IGN)
    retain_freed_memory()
    channel = ObjectChannel(socket.socket(fileno=sys.stdin.fileno()))
    logging.basicConfig(
        handlers=[_LogForwarder(channel)],  # type: ignore[arg-type]
        format="%(message)s",
        level=logging.INFO,
    )
    uvloop.run(_serve_calls(channel))
