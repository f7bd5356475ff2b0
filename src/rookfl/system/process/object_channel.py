"""Pickled objects over a Unix socket, between the event loops of two processes.

A thread moves each large `bytes` or array with one system call, so it takes the GIL a few times
per object and not once per socket buffer.
"""

import asyncio
import contextlib
import pickle
import queue
import socket
from collections.abc import Callable
from typing import Any

from rookfl.system.serialization.pickling import StructPickler
from rookfl.system.tasks import start_daemon_thread

_BUFFER_SIZE = 4 * 2**20


class _SocketFile:
    """The methods that `pickle` calls. It reads and writes a large value in place."""

    def __init__(self, connection: socket.socket) -> None:
        self._connection = connection

    def write(self, content: bytes | pickle.PickleBuffer) -> None:
        is_array = isinstance(content, pickle.PickleBuffer)
        self._connection.sendall(content.raw() if is_array else content)  # type: ignore[union-attr]

    def readinto(self, target: bytearray | memoryview) -> int:
        view = memoryview(target)
        # A signal, such as SIGSTOP, ends the wait for all bytes.
        while view:
            if not (size := self._connection.recv_into(view, 0, socket.MSG_WAITALL)):
                raise EOFError("the other process has closed the channel")
            view = view[size:]
        return len(target)

    def read(self, size: int) -> bytes:
        self.readinto(content := bytearray(size))
        return bytes(content)

    def readline(self) -> bytes:
        raise pickle.UnpicklingError("a binary pickle has no lines")


class ObjectChannel:
    def __init__(self, connection: socket.socket) -> None:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _BUFFER_SIZE)
        self._connection = connection
        self._file = _SocketFile(connection)
        self._outbox = queue.SimpleQueue[object]()

    def send_object(self, message: object) -> None:
        """Any thread may call this. `message` must not be None, and must not change afterward."""
        self._outbox.put(message)

    async def run(self, handle_object: Callable[[Any], None]) -> None:
        """Raises `EOFError` or `OSError` at the peer's exit, or the error of a failed pickle."""
        loop = asyncio.get_running_loop()

        def read_objects() -> None:
            while True:
                loop.call_soon_threadsafe(handle_object, pickle.load(self._file))

        def write_objects() -> None:
            while (message := self._outbox.get()) is not None:
                StructPickler(self._file, pickle.HIGHEST_PROTOCOL).dump(message)
                del message

        threads = map(start_daemon_thread, (read_objects, write_objects))
        try:
            await asyncio.gather(*map(asyncio.wrap_future, threads))
        finally:
            self._outbox.put(None)
            # A close would let another file take the descriptor while a thread still uses it.
            with contextlib.suppress(OSError):
                self._connection.shutdown(socket.SHUT_RDWR)
