"""The commands of docs/curl.md, run as written."""

import json
import re
from pathlib import Path

from testkit.guides import run_guide
from tests.programs import require_program

PAGE = Path(__file__).parents[3] / "docs/curl.md"


def test_walkthrough_publishes_the_uploaded_delta(tmp_path):
    require_program("xxd")
    result = run_guide(PAGE, tmp_path)

    receipt = json.loads((tmp_path / "receipt.json").read_text())
    assert receipt["status"] == "accepted"
    assert re.search(rf"OK\n +1\.5 +1\.75\n{receipt['update_id']}\n", result.stdout), result.stdout
