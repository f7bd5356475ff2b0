"""A node's table of file descriptors."""

import fcntl
import os
import resource
from pathlib import Path

# An entry takes 8 bytes of kernel memory.
_INITIAL_TABLE_SIZE = 65_536


def prepare_descriptors() -> None:
    # Each device holds a connection, and the usual soft limit is 1,024 descriptors.
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    # In a process with threads, the `accept` that doubles the table blocks for about 25 ms.
    with Path(os.devnull).open() as file:
        os.close(fcntl.fcntl(file, fcntl.F_DUPFD, min(hard_limit, _INITIAL_TABLE_SIZE) - 1))
