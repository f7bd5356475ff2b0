"""Runs the commands of a page of the manual."""

import os
import re
import subprocess
import sys
from pathlib import Path
from typing import Any


def run_guide(page: Path, directory: Path) -> subprocess.CompletedProcess[str]:
    """Run the page's `sh` blocks as one script, which must succeed, and stop its cluster."""
    script = "".join(re.findall(r"^```sh\n(.*?)^```", page.read_text(), re.DOTALL | re.MULTILINE))
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    options: dict[str, Any] = {
        "cwd": directory,
        "env": environment,
        "capture_output": True,
        "text": True,
    }
    # A background process would keep the pipes open after a failure.
    script = f"trap 'kill $(jobs -p) 2> /dev/null || true' EXIT\n{script}"
    command = ["timeout", "300", "bash", "-euo", "pipefail", "-c", script]
    try:
        result = subprocess.run(command, **options)
    finally:
        subprocess.run(["rookfl", "cluster", "down"], **options)

    assert result.returncode == 0, result.stderr
    return result
