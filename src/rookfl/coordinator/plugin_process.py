"""Runs optimizer plugins in a child process, because a thread cannot be killed or crash alone."""

import asyncio
import contextlib
import os
import pickle
import struct
import sys
from collections.abc import Callable
from typing import Any, TypeVar, cast

from rookfl.core.optimizer_interface import OptimizerError
from rookfl.core.settings.optimizer import PluginConfig
from rookfl.system.process.parent_death import bind_to_parent

Result = TypeVar("Result")

_REPLY_SIZE = struct.Struct("<Q")


class PluginProcess:
    """Runs one call at a time. The process is reused, since a plugin's imports may take seconds."""

    def __init__(self, timeout_seconds: float) -> None:
        self._timeout_seconds = timeout_seconds
        self._process: asyncio.subprocess.Process | None = None

    async def run_function(self, optimizer: PluginConfig, function: Callable[[], Result]) -> Result:
        """Call `function`, which uses `optimizer`.

        Raises `OptimizerError` if the process exits or exceeds `timeout_seconds`.
        """
        prefix = f"optimizer plugin {optimizer.name!r}"
        with contextlib.ExitStack() as cleanup:
            cleanup.callback(self.close)
            try:
                async with asyncio.timeout(self._timeout_seconds):
                    result, error = await self._send_call(function)
            except TimeoutError:
                message = f"{prefix} exceeded plugin_timeout_seconds ({self._timeout_seconds:g})"
                raise OptimizerError(message) from None
            except ChildProcessError as exit_error:
                raise OptimizerError(f"{prefix} crashed: {exit_error}") from None
            if error:
                # This ends the process, so that the next call imports a repaired plugin.
                raise error
            cleanup.pop_all()
        return cast(Result, result)

    def close(self) -> None:
        """Kill the process. The next call starts another."""
        if self._process:
            with contextlib.suppress(ProcessLookupError):
                self._process.kill()
            self._process = None

    async def _send_call(self, function: Callable[[], object]) -> Any:
        """Return the result and the exception of `function`, one of which is None."""
        if self._process is None or self._process.returncode is not None:
            self._process = await asyncio.create_subprocess_exec(
                *bind_to_parent([sys.executable, "-P", "-m", __name__]),
                stdin=asyncio.subprocess.PIPE,
                stdout=asyncio.subprocess.PIPE,
            )
        process = self._process
        assert process.stdin and process.stdout
        try:
            request = await asyncio.to_thread(pickle.dumps, function)
            if not process.stdin.is_closing():
                process.stdin.write(request)
            [size] = _REPLY_SIZE.unpack(await process.stdout.readexactly(_REPLY_SIZE.size))
            return await asyncio.to_thread(pickle.loads, await process.stdout.readexactly(size))
        except (asyncio.IncompleteReadError, ConnectionError):
            raise ChildProcessError(f"the exit status is {await process.wait()}") from None


def _serve_calls() -> None:
    replies = os.fdopen(os.dup(sys.stdout.fileno()), "wb")
    # What a plugin prints goes to the node's log, and not into a reply.
    os.dup2(sys.stderr.fileno(), sys.stdout.fileno())
    sys.stdout = sys.stderr
    with contextlib.suppress(EOFError):
        while True:
            function = pickle.load(sys.stdin.buffer)
            try:
                reply = pickle.dumps((function(), None))
            except Exception as error:
                reply = pickle.dumps((None, error))
            replies.writelines([_REPLY_SIZE.pack(len(reply)), reply])
            replies.flush()
            del function, reply


if __name__ == "__main__":
    _serve_calls()
