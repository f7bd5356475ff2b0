"""A log file of bounded size, for a node that no service manager runs."""

import contextlib
import os
import sys
import threading
import time
from pathlib import Path

MAX_LOG_BYTES = 16 * 2**20

_CHECK_INTERVAL_SECONDS = 1.0


def redirect_stderr(path: Path) -> None:
    """Append stderr to `path`, which replaces `<path>.1` whenever it exceeds `MAX_LOG_BYTES`.

    A logging handler would miss the traceback of a crash.
    """

    def open_file() -> None:
        with path.open("ab") as file:
            os.dup2(file.fileno(), sys.stderr.fileno())

    def rotate_periodically() -> None:
        while True:
            with contextlib.suppress(OSError):
                if path.exists() and path.stat().st_size > MAX_LOG_BYTES:
                    path.replace(f"{path}.1")
                if not path.exists():
                    open_file()
            time.sleep(_CHECK_INTERVAL_SECONDS)

    open_file()
    threading.Thread(target=rotate_periodically, daemon=True).start()
