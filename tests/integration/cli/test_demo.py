import contextlib
import json
import os
import re
import signal
import subprocess
import sys

import psutil
import pytest

from rookfl.system.process.identity import identify_process


@pytest.fixture
def start_demo(tmp_path):
    with contextlib.ExitStack() as stack:

        def start_process(*arguments, temporary_directory=tmp_path):
            process = subprocess.Popen(
                [sys.executable, "-m", "rookfl", "demo", *arguments],
                stdout=subprocess.PIPE,
                stderr=subprocess.PIPE,
                text=True,
                env={**os.environ, "TMPDIR": str(temporary_directory)},
                start_new_session=True,
            )
            stack.enter_context(process)
            stack.callback(process.kill)
            return process

        yield start_process


def test_demo_publishes_verified_versions_that_improve(start_demo, tmp_path):
    # Longer than the path of an AF_UNIX socket may be.
    (directory := tmp_path / ("d" * 110)).mkdir()
    process = start_demo("--rounds", "3", "--json", temporary_directory=directory)
    output, errors = process.communicate()
    assert process.returncode == 0, errors
    result = json.loads(output)
    assert result["published_count"] == result["verified_count"] == 3
    assert result["min_update_count"] >= 3000
    assert result["initial_accuracy"] < 1
    assert result["accuracy"] > 5
    assert "Traceback" not in errors
    assert "/dashboard/" in errors
    assert "\x1b" not in errors
    assert list(directory.iterdir()) == []


# A terminal sends Ctrl-C to the process group, and a supervisor sends SIGTERM to one process.
@pytest.mark.parametrize(
    ("send_signal", "signal_number"), [(os.killpg, signal.SIGINT), (os.kill, signal.SIGTERM)]
)
def test_signal_stops_every_process(start_demo, tmp_path, send_signal, signal_number):
    process = start_demo("--rounds", "1000")
    assert any(line.split()[:1] == ["1"] for line in process.stdout)
    children = psutil.Process(process.pid).children(recursive=True)
    # A busy machine reuses process IDs within seconds.
    descendants = [identity for child in children if (identity := identify_process(child.pid))]
    # 3 coordinators, 3 etcd members, 3 aggregators and 4 simulator processes at least.
    assert len(descendants) >= 13
    send_signal(process.pid, signal_number)
    assert process.wait(timeout=120) == 130
    assert [child for child in descendants if child.is_running] == []
    assert "Traceback" not in process.stderr.read()
    assert list(tmp_path.iterdir()) == []


def test_demo_ends_with_its_distance_from_the_target(start_demo):
    process = start_demo("--rounds", "1")
    output, errors = process.communicate()
    assert process.returncode == 0, errors
    accuracy, target, gap = map(
        float,
        re.search(r"to (\S+)%.\nThe target is (\S+)%.* is (\S+) points below it", output).groups(),
    )
    assert accuracy + gap == pytest.approx(target, abs=0.15)


def test_demo_on_real_text_ends_with_suggestions(start_demo):
    process = start_demo("--rounds", "1", "--corpus", "built-in")
    output, errors = process.communicate()
    assert process.returncode == 0, errors
    assert "Chit-Chat dataset" in output
    assert "1 published and 1 verified" in output
    suggestions = [line.split(" -> ")[1].split(" | ") for line in output.splitlines()[-6:]]
    assert [len(set(words)) for words in suggestions] == [3] * 6
