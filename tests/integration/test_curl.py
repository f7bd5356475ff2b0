"""The commands of docs/curl.md, run as written."""

import json
import os
import re
import subprocess
import sys
from pathlib import Path

from tests.programs import require_program

PAGE = Path(__file__).parents[2] / "docs/curl.md"


def test_walkthrough_publishes_the_uploaded_delta(tmp_path):
    require_program("xxd")
    script = "".join(re.findall(r"^```sh\n(.*?)^```", PAGE.read_text(), re.DOTALL | re.MULTILINE))
    environment = os.environ | {"PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"}
    options = {"cwd": tmp_path, "env": environment, "capture_output": True, "text": True}
    try:
        result = subprocess.run(["bash", "-euo", "pipefail", "-c", script], timeout=300, **options)
    finally:
        subprocess.run(["rookfl", "cluster", "down"], **options)

    assert result.returncode == 0, result.stderr
    receipt = json.loads((tmp_path / "receipt.json").read_text())
    assert receipt["status"] == "accepted"
    assert re.search(rf"OK\n +1\.5 +1\.75\n{receipt['update_id']}\n", result.stdout), result.stdout
