"""A child process that keeps long calls off this process's GIL (journal/worker-process.md).

It stores nothing and decides nothing. So this process can repeat any call, and a worker that is
absent, crashes or hangs costs only time.
"""

import asyncio
import contextlib
import itertools
import logging
import socket
import sys
import time
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

import psutil

from rookfl.system.process import worker_main
from rookfl.system.process.object_channel import ObjectChannel
from rookfl.system.process.parent_death import bind_to_parent
from rookfl.system.process.worker_main import Call, Reply
from rookfl.system.tasks import start_task
from rookfl.system.timeouts import limit_wait

logger = logging.getLogger(__name__)

Result = TypeVar("Result")

_START_TIMEOUT_SECONDS = 300.0
_PING_INTERVAL_SECONDS = 0.5
_PING_TIMEOUT_SECONDS = 2.0
_MIN_RESTART_SECONDS, _MAX_RESTART_SECONDS = 1.0, 300.0
_PROGRAM = f"from {worker_main.__name__} import run_worker; run_worker()"


class _WorkerExitError(Exception):
    """The worker has ended before its reply."""


class _WorkerClient:
    def __init__(self, connection: socket.socket) -> None:
        self._channel = ObjectChannel(connection)
        self._call_ids = itertools.count()
        self._has_failed = False
        self._replies: dict[int, asyncio.Future[Reply]] = {}

    async def receive_replies(self) -> None:
        await self._channel.run(self._handle_message)

    async def call_function(self, function: Callable[[], Awaitable[Result]]) -> Result:
        if self._has_failed:
            raise _WorkerExitError
        call_id = next(self._call_ids)
        self._replies[call_id] = asyncio.Future()
        self._channel.send_object(Call(call_id, function))
        try:
            result: Result = (await self._replies[call_id]).get_result()
            return result
        finally:
            del self._replies[call_id]

    def fail_calls(self) -> None:
        self._has_failed = True
        for call_id in self._replies:
            self._handle_message(Reply(call_id, None, _WorkerExitError()))

    def _handle_message(self, message: Reply | logging.LogRecord) -> None:
        if isinstance(message, logging.LogRecord):
            logging.getLogger(message.name).handle(message)
        elif (future := self._replies.get(message.call_id)) and not future.done():
            future.set_result(message)


class WorkerProcess:
    """`initialize` is the first call in each new process."""

    def __init__(self, initialize: Callable[[], Awaitable[Any]]) -> None:
        self._initialize = initialize
        # Of every worker so far.
        self._cpu_seconds = 0.0
        self._client: _WorkerClient | None = None
        self._start_requested = asyncio.Event()

    def request_start(self) -> None:
        self._start_requested.set()

    def read_total_cpu_seconds(self) -> float:
        """Return those of this process and of its workers."""
        return time.process_time() + self._cpu_seconds

    async def call_function(self, function: Callable[[], Awaitable[Result]]) -> Result:
        """Run the picklable `function` in the worker, or here if no worker replies."""
        if self._client:
            with contextlib.suppress(_WorkerExitError):
                return await self._client.call_function(function)
        return await function()

    async def run(self) -> None:
        """Keep a worker running, from `request_start` until this call is cancelled."""
        await self._start_requested.wait()
        get_time, delay_seconds = asyncio.get_running_loop().time, _MIN_RESTART_SECONDS
        while True:
            start_time = get_time()
            try:
                await self._run_process()
            except* Exception as errors:
                message = "the worker process has failed, so its calls run in this process: %r"
                logger.warning(message, errors.exceptions[0])
            if get_time() > start_time + _MAX_RESTART_SECONDS:
                delay_seconds = _MIN_RESTART_SECONDS
            await asyncio.sleep(delay_seconds)
            delay_seconds = min(2 * delay_seconds, _MAX_RESTART_SECONDS)

    async def _run_process(self) -> None:
        connection, child_connection = socket.socketpair()
        command = [sys.executable, "-P", "-c", _PROGRAM, worker_main.INSTALLATION_ID]
        with connection, child_connection:
            process = await asyncio.create_subprocess_exec(
                *bind_to_parent(command), stdin=child_connection.fileno()
            )
            client = _WorkerClient(connection.dup())
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(client.receive_replies())
                async with limit_wait(_START_TIMEOUT_SECONDS):
                    await client.call_function(self._initialize)
                logger.info("the worker process has started, with ID %d", process.pid)
                self._client = client
                await self._ping_worker(client, psutil.Process(process.pid))
        finally:
            self._client = None
            client.fail_calls()
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()

    async def _ping_worker(self, client: _WorkerClient, process: psutil.Process) -> None:
        """A worker that uses the CPU has not hung: a large model can hold its GIL for seconds."""
        earlier_seconds, ping = self._cpu_seconds, None
        while True:
            ping = ping or start_task(client.call_function(worker_main.answer_ping))
            self._cpu_seconds = earlier_seconds + sum(process.cpu_times()[:2])
            try:
                async with limit_wait(_PING_TIMEOUT_SECONDS):
                    await asyncio.wait([ping])
            except TimeoutError:
                if self._cpu_seconds == earlier_seconds + sum(process.cpu_times()[:2]):
                    raise TimeoutError("it neither replies nor uses the CPU") from None
            else:
                ping = None
                await asyncio.sleep(_PING_INTERVAL_SECONDS)
