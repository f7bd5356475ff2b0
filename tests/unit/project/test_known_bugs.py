"""How CI treats the tests of open bugs, and skipped tests."""

import os
import re
import subprocess
import sys

from testkit.known_bugs import ROOT_DIRECTORY

SAMPLE_TESTS = """
import pathlib, pytest
from testkit import known_bugs

known_bugs.ROOT_DIRECTORY = pathlib.Path.cwd()

@known_bugs.mark_known_bug("sample")
@pytest.mark.parametrize("state", ["open", "fixed", "broken_setup"])
def test_bug(state):
    assert state != "broken_setup"
    with known_bugs.expect_bug():
        assert state == "fixed"

def test_skip():
    pytest.skip()
"""


def test_ci_accepts_only_the_failure_of_the_bugs_own_assertion(tmp_path):
    (tmp_path / "journal/bugs").mkdir(parents=True)
    (tmp_path / "journal/bugs/sample.md").touch()
    (tmp_path / "test_sample.py").write_text(SAMPLE_TESTS)
    result = subprocess.run(
        [sys.executable, "-m", "pytest", "-v", "-p", "tests.conftest"],
        cwd=tmp_path,
        env=os.environ | {"CI": "true", "PYTHONPATH": str(ROOT_DIRECTORY)},
        capture_output=True,
        text=True,
    )
    assert dict(re.findall(r"^test_sample.py::(\S+) (\w+)", result.stdout, re.MULTILINE)) == {
        "test_bug[open]": "XFAIL",
        "test_bug[fixed]": "FAILED",
        "test_bug[broken_setup]": "FAILED",
        "test_skip": "FAILED",
    }


def test_every_unfixed_bug_has_an_expected_failure_and_a_known_issue():
    unfixed_names = {
        path.stem
        for path in (ROOT_DIRECTORY / "journal/bugs").glob("*.md")
        if re.search(r"^Status: (\w+)$", path.read_text(), re.MULTILINE)[1] != "fixed"
    }
    marked_names = {
        name
        for path in (ROOT_DIRECTORY / "tests").rglob("*.py")
        for name in re.findall(r'mark_known_bug\(\s*"([\w-]+)"', path.read_text())
    }
    section = (
        (ROOT_DIRECTORY / "README.md").read_text().split("## Known issues")[1].split("\n## ")[0]
    )
    assert marked_names - {"sample"} == unfixed_names
    assert set(re.findall(r"journal/bugs/([\w-]+)\.md", section)) == unfixed_names
