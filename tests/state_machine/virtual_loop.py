"""An event loop with a virtual clock, on which processes can be paused and killed."""

import asyncio
import collections
import contextvars
import types

current_process = contextvars.ContextVar("current_process", default=None)


class Process:
    """The tasks and callbacks that descend from `context`."""

    def __init__(self, name):
        self.name = name
        self.is_running = True
        self.is_killed = False
        self.deferred = []
        self.context = contextvars.Context()
        self.context.run(current_process.set, self)

    def spawn(self, coroutine):
        return asyncio.get_running_loop().create_task(coroutine, context=self.context.copy())

    def pause(self):
        self.is_running = False

    def kill(self):
        self.is_running, self.is_killed = False, True

    def resume(self):
        self.is_running = True
        asyncio.get_running_loop()._ready.extend(self.deferred)
        self.deferred.clear()


class _ReadyQueue(collections.deque):
    """Withholds the callbacks of stopped processes from the loop."""

    def popleft(self):
        handle = super().popleft()
        process = handle._context.get(current_process)
        if process is None or process.is_running:
            return handle
        process.deferred.append(handle)
        return types.SimpleNamespace(_cancelled=True)


class VirtualLoop(asyncio.BaseEventLoop):
    def __init__(self, rng):
        super().__init__()
        self._rng = rng
        self._now = 1000.0
        self._selector = self
        self._ready = _ReadyQueue()

    def time(self):
        return self._now

    def select(self, timeout):
        assert timeout is not None, "every task waits forever"
        self._now += timeout
        return []

    def _process_events(self, events):
        pass

    def _write_to_self(self):
        pass

    def run_in_executor(self, executor, function, *arguments):
        async def run_later():
            await asyncio.sleep(self._rng.uniform(0, 0.01))
            return function(*arguments)

        return self.create_task(run_later())
