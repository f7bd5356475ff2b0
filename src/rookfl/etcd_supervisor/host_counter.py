"""A copy of the member's counter in the host's memory (journal/etcd-member-proofs.md).

It outlives the process, and the reversal of a volume does not change it. All methods block.
"""

import contextlib
import hashlib
import os
from pathlib import Path

_MEMORY_DIRECTORY = Path("/dev/shm")
_FILE_PREFIX = "rookfl-counter-"
_COUNTER_SIZE = 8


class HostCounter:
    def __init__(self, node_name: str, data_directory: Path) -> None:
        # It follows the counter in the file.
        self._owner_path = os.fsencode(data_directory.resolve() / node_name)
        digest = hashlib.sha256(self._owner_path).hexdigest()
        self.path = _MEMORY_DIRECTORY / f"{_FILE_PREFIX}{digest[:32]}"

    def read_value(self) -> int | None:
        """Return None if this host has no counter, as after a reboot or in a new container."""
        with contextlib.suppress(OSError), open(self.path, "rb", opener=_open_own_file) as file:
            if len(content := file.read(_COUNTER_SIZE)) == _COUNTER_SIZE:
                return int.from_bytes(content)
        return None

    def write_value(self, counter: int) -> None:
        """One write without truncation, so that a crash leaves the previous value or `counter`."""
        with open(_open_own_file(self.path, os.O_WRONLY | os.O_CREAT), "wb") as file:
            file.write(counter.to_bytes(_COUNTER_SIZE) + self._owner_path)


def delete_host_counters(directory: Path) -> None:
    """Delete the counters of the nodes under `directory`. Their next start counts as a reboot."""
    prefix = os.fsencode(directory.resolve()) + b"/"
    for path in _MEMORY_DIRECTORY.glob(f"{_FILE_PREFIX}*"):
        with contextlib.suppress(OSError), open(path, "rb", opener=_open_own_file) as file:
            if file.read().startswith(prefix, _COUNTER_SIZE):
                path.unlink()


def _open_own_file(path: str | Path, flags: int) -> int:
    """Every user can create files in the directory."""
    descriptor = os.open(path, flags | os.O_NOFOLLOW | os.O_NONBLOCK, 0o600)
    if os.fstat(descriptor).st_uid != os.geteuid():
        os.close(descriptor)
        raise PermissionError(f"{path} belongs to another user")
    return descriptor
