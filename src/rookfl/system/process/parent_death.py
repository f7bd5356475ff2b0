"""Start a command that the kernel kills when the thread that started it exits.

This file is also the launcher script, so it imports only the standard library. A launcher is used
because `preexec_fn` can deadlock in a process that has threads.
"""

import ctypes
import os
import signal
import sys

_PR_SET_PDEATHSIG = 1


def bind_to_parent(command: list[str]) -> list[str]:
    """Return a command that runs `command`, under the same process ID, until its parent exits."""
    return [sys.executable, "-I", "-S", __file__, str(os.getpid()), *command]


def _execute_command(parent_id: int, command: list[str]) -> None:
    if ctypes.CDLL(None, use_errno=True).prctl(_PR_SET_PDEATHSIG, int(signal.SIGKILL), 0, 0, 0):
        sys.exit(f"prctl(PR_SET_PDEATHSIG) failed: {os.strerror(ctypes.get_errno())}")
    # The kernel sends no signal for a parent that exited before the prctl call.
    if os.getppid() == parent_id:
        os.execvp(command[0], command)


if __name__ == "__main__":
    _execute_command(int(sys.argv[1]), sys.argv[2:])
