"""Processes that are identified safely across runs of the controlling program."""

import contextlib
import os
import subprocess
import threading
from concurrent.futures import Future
from pathlib import Path
from typing import Literal

from msgspec import Struct

from rookfl.system.process.parent_death import bind_to_parent


class ProcessIdentity(Struct, frozen=True):
    """A process ID alone is not enough: the kernel reuses it after an exit or a reboot."""

    process_id: int
    start_ticks: int
    boot_id: str
    format_version: Literal[1] = 1

    @property
    def is_running(self) -> bool:
        return identify_process(self.process_id) == self

    def send_signal(self, signal_number: int, *, to_group: bool) -> None:
        if self.is_running:
            with contextlib.suppress(ProcessLookupError):
                (os.killpg if to_group else os.kill)(self.process_id, signal_number)


def identify_process(process_id: int) -> ProcessIdentity | None:
    """Return None if the process has exited."""
    try:
        status = Path(f"/proc/{process_id}/stat").read_bytes()
    except (FileNotFoundError, ProcessLookupError):
        return None
    # Fields 3, 20 and 22 of proc_pid_stat(5). The command name before them can contain spaces.
    fields = status.rpartition(b")")[2].split()
    state, thread_count, start_ticks = fields[0], int(fields[17]), int(fields[19])
    # A zombie keeps its sockets and file locks until its last thread has exited.
    if state in (b"Z", b"X") and thread_count <= 1:
        return None
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    return ProcessIdentity(process_id, start_ticks, boot_id)


def start_process(command: list[str], log_file: Path, *, exit_with_parent: bool) -> int:
    """Start `command` as the leader of a new process group, and return its process ID."""
    process_id: Future[int] = Future()
    # At NumPy's import, a thread on every other core would spin for 2^28 cycles, and not 2^20.
    environment = {"OPENBLAS_THREAD_TIMEOUT": "20", **os.environ}

    def run_process() -> None:
        try:
            with log_file.open("ab") as log:
                process = subprocess.Popen(
                    bind_to_parent(command) if exit_with_parent else command,
                    stdin=subprocess.DEVNULL,
                    stdout=log,
                    stderr=log,
                    env=environment,
                    start_new_session=True,
                )
        except Exception as error:
            process_id.set_exception(error)
            return
        process_id.set_result(process.pid)
        process.wait()

    # The parent-death signal follows the parent thread, and the caller's thread may exit first.
    threading.Thread(target=run_process, daemon=True).start()
    return process_id.result()
