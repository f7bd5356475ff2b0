"""What the blocking clients share: an event loop and a connection pool."""

import asyncio
import contextlib
import threading
from collections.abc import Callable, Coroutine, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import SimpleQueue
from typing import Any, Self, TypeVar

from rookfl.client.http.transport import HttpTransport

T = TypeVar("T")
# Functions for the calling thread to run. None follows the last one of an operation.
CallQueue = SimpleQueue[Callable[[], None] | None]


class BlockingClient:
    """The event loop runs while any call is in progress, and concurrent calls share it."""

    def __init__(self, ca_file: Path | None) -> None:
        self._runner = asyncio.Runner(loop_factory=asyncio.new_event_loop)
        self._transport = HttpTransport(ca_file)
        # Guards the three fields below.
        self._lock = threading.Lock()
        self._call_count = 0
        self._thread: threading.Thread
        self._stop_event: asyncio.Event

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        if self._call_count:
            raise RuntimeError("cannot close the client while one of its calls is in progress")
        self._run_coroutine(self._transport.close())
        with ThreadPoolExecutor(1) as executor:
            executor.submit(self._runner.close).result()

    def _run_coroutine(
        self, coroutine: Coroutine[Any, Any, T], calls: CallQueue | None = None
    ) -> T:
        calls, done_event = calls or CallQueue(), threading.Event()

        def notify_caller(_: object) -> None:
            done_event.set()
            calls.put(None)

        async def create_task() -> asyncio.Task[T]:
            task = asyncio.create_task(coroutine)
            task.add_done_callback(notify_caller)
            return task

        with self._use_loop(coroutine) as loop:
            task = asyncio.run_coroutine_threadsafe(create_task(), loop).result()
            try:
                while call := calls.get():
                    call()
                    # It holds a copy of the model.
                    del call
            except BaseException:
                loop.call_soon_threadsafe(task.cancel)
                done_event.wait()
                raise
        return task.result()

    @contextlib.contextmanager
    def _use_loop(
        self, coroutine: Coroutine[Any, Any, object]
    ) -> Iterator[asyncio.AbstractEventLoop]:
        """Run the event loop on another thread, because the calling one may have a running loop."""
        with self._lock:
            loop = self._runner.get_loop()
            if not self._call_count:
                self._stop_event = asyncio.Event()
                self._thread = threading.Thread(target=_run_loop, args=(loop, self._stop_event))
                self._thread.start()
            elif self._thread is threading.current_thread() or not self._thread.is_alive():
                coroutine.close()
                raise RuntimeError(
                    "an asynchronous training function or a process that was forked during a call "
                    "cannot use that call's blocking client"
                )
            self._call_count += 1
        try:
            yield loop
        finally:
            with self._lock:
                self._call_count -= 1
                if not self._call_count:
                    loop.call_soon_threadsafe(self._stop_event.set)
                    self._thread.join()


def _run_loop(loop: asyncio.AbstractEventLoop, stop_event: asyncio.Event) -> None:
    task = loop.create_task(stop_event.wait())
    while not task.done():
        # These stop the loop. The task that raised one also stores it for its caller.
        with contextlib.suppress(KeyboardInterrupt, SystemExit):
            loop.run_until_complete(task)
