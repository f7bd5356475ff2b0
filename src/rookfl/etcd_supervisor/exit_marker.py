"""A file that shows whether a disk's state is from after etcd's exit (journal/etcd-exit-marker.md).

A holder process keeps a robust mutex in the file locked until etcd has exited. The kernel unlocks
it at the holder's exit, even by SIGKILL. It stays locked only after a power loss, and in a copy or
a snapshot that was taken while etcd ran.
"""

import asyncio
import contextlib
import os
import sys
from collections.abc import AsyncIterator
from pathlib import Path
from typing import NamedTuple

from rookfl.etcd_supervisor import marker_holder


class MarkerLock(NamedTuple):
    holder: asyncio.subprocess.Process
    # The holder exits once every process has closed this descriptor, so etcd must inherit it.
    descriptor: int


def is_marker_locked(path: Path) -> bool:
    """Blocks. Releases up to 0.6.0 create no such file, and a full disk leaves it empty."""
    try:
        content = path.read_bytes()
    except FileNotFoundError:
        return False
    mutex, locked_mutex = content[: marker_holder.MUTEX_SIZE], content[marker_holder.MUTEX_SIZE :]
    return bool(mutex) and mutex == locked_mutex


@contextlib.asynccontextmanager
async def lock_marker(path: Path) -> AsyncIterator[MarkerLock]:
    """Enter once the lock is on the disk. Raises `OSError`."""
    read_descriptor, write_descriptor = os.pipe()
    with os.fdopen(read_descriptor) as reader, os.fdopen(write_descriptor, "w") as writer:
        holder = await asyncio.create_subprocess_exec(
            *(sys.executable, "-I", "-S", marker_holder.__file__, path),
            stdin=reader,
            stdout=asyncio.subprocess.PIPE,
        )
        assert holder.stdout is not None
        try:
            if (reply := await holder.stdout.readline()) != b"\n":
                raise OSError(f"cannot lock {path}: {reply.decode().strip() or 'no reply'}")
            yield MarkerLock(holder, write_descriptor)
        finally:
            writer.close()
            await holder.wait()
