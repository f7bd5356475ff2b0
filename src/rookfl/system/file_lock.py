"""Mutual exclusion between processes."""

import fcntl
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path


@contextmanager
def lock_file(path: Path, *, should_wait: bool = True, is_shared: bool = False) -> Iterator[None]:
    """Unless `should_wait`, raise `BlockingIOError` if another process has the lock."""
    operation = fcntl.LOCK_SH if is_shared else fcntl.LOCK_EX
    # On NFS, a shared lock needs read access.
    with path.open("a+") as file:
        fcntl.flock(file, operation if should_wait else operation | fcntl.LOCK_NB)
        yield
