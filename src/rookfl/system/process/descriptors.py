"""A node's table of file descriptors."""

import fcntl
import os
from pathlib import Path

from rookfl.system.process.file_limit import raise_file_limit

# An entry takes 8 bytes of kernel memory.
_INITIAL_TABLE_SIZE = 65_536


def prepare_descriptors() -> None:
    file_limit = raise_file_limit()
    # In a process with threads, the `accept` that doubles the table blocks for about 25 ms.
    with Path(os.devnull).open() as file:
        os.close(fcntl.fcntl(file, fcntl.F_DUPFD, min(file_limit, _INITIAL_TABLE_SIZE) - 1))
