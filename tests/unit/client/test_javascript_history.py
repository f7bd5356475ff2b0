"""The report history of the JavaScript example, which two processes open."""

import json
import subprocess
from pathlib import Path

import pytest

from tests.programs import require_program

PROGRAM = """
import assert from "node:assert";
import { openHistory } from "./stored_history.mjs";
const [directory, saveCount] = process.argv.slice(1);
const [first, second] = [openHistory(directory), openHistory(directory)];
for (let count = 1; count <= saveCount; count++) first.saveHistory({ ...first.history, count });
for (const _ of [1, 2, 3]) assert.throws(() => second.saveHistory({}), /another process/);
console.log(JSON.stringify(openHistory(directory).history));
"""


@pytest.mark.parametrize("save_count", [1, 2])
def test_outdated_history_cannot_replace_a_later_one(tmp_path, save_count):
    (tmp_path / "reports.json").write_text('{"job": 1}')
    command = [require_program("node"), "--input-type=module", "--eval", PROGRAM, tmp_path]
    directory = Path(__file__).parents[3] / "examples/javascript"
    output = subprocess.check_output([*command, str(save_count)], cwd=directory)
    assert json.loads(output) == {"job": 1, "count": save_count}
