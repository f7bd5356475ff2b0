"""A small run of the capacity benchmark."""

import json
import subprocess
import sys

import pytest


@pytest.mark.parametrize("options", [[], ["--tls"]])
def test_small_run_verifies_every_round(pytestconfig, options):
    arguments = "--rounds 2 --cohort-size 50 --parameter-count 100000 --aggregator-count 3"
    arguments += " --load-process-count 2"
    result = subprocess.run(
        [sys.executable, "-m", "benchmarks.capacity", *arguments.split(), *options],
        cwd=pytestconfig.rootpath,
        capture_output=True,
        text=True,
    )

    assert result.returncode == 0, result.stdout + result.stderr
    lines = result.stdout.splitlines()
    for line in lines[:2]:
        counts = json.loads(line.partition(": ")[2])
        assert (counts["download_count"], counts["cut_count"]) == (50, 5)
    summary = json.loads(lines[-1])
    assert summary["verified"] is True
    assert summary["update_count"] == 30
    assert summary["round_seconds"] > 0
    assert summary["server_cpu_seconds"] > 0
    assert summary["peak_memory_bytes"] > 0
