"""Mutual exclusion between processes."""

import fcntl
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path


@contextmanager
def lock_file(path: Path, *, should_wait: bool = True) -> Iterator[None]:
    """Unless `should_wait`, raise `BlockingIOError` if another process has the lock."""
    with path.open("a") as file:
        fcntl.flock(file, fcntl.LOCK_EX if should_wait else fcntl.LOCK_EX | fcntl.LOCK_NB)
        yield
