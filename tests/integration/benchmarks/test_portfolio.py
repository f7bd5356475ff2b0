"""The parts of `benchmarks.portfolio`. Even a small run of it takes minutes."""

import json
import secrets
import subprocess
import sys
import time

import pytest
import typer

from benchmarks.portfolio.__main__ import compare_rounds
from benchmarks.portfolio.languages import Language, parse_cohorts, summarize_loss
from benchmarks.portfolio.verification import verify_languages
from rookfl.core.config import JobConfig
from tests.programs import require_program

_NETWORK_PROGRAM = """
import subprocess, sys
from testkit.network import Network, enter_private_namespaces

enter_private_namespaces()
network = Network(["a", "b"])
network.add_delays({("a", "b"): 0.1, ("b", "a"): 0.2})
connect = '''
import socket, time
started_at = time.monotonic()
try:
    socket.create_connection(("10.0.0.11", 9), TIMEOUT)
except OSError as error:
    print(type(error).__name__, time.monotonic() - started_at)
'''
for is_connected, timeout in ((True, "60"), (False, "1")):
    network.set_connected("b", is_connected)
    command = [sys.executable, "-c", connect.replace("TIMEOUT", timeout)]
    subprocess.run([*network.get_command_prefix("a"), *command], check=True)
"""


def test_links_are_delayed_and_a_disconnected_node_is_silent(pytestconfig):
    require_program("ip")
    command = [sys.executable, "-c", _NETWORK_PROGRAM]
    output = subprocess.check_output(command, cwd=pytestconfig.rootpath, text=True)

    connected_error, seconds, disconnected_error, _ = output.split()
    assert (connected_error, disconnected_error) == ("ConnectionRefusedError", "TimeoutError")
    assert float(seconds) >= 0.3


def create_language(cohort_size, publication_times, job_id="job"):
    return Language(job_id, JobConfig(cohort_size=cohort_size), None, publication_times)


def test_round_ratio_is_the_worst_jobs_at_equal_versions():
    references = [create_language(60, [0, 1, 2, 12, 22]), create_language(20, [0, 9, 9, 14, 19])]
    languages = [
        create_language(60, [0, 50, 100, 111, 122, 900]),
        create_language(20, [0, 1, 2, 7, 12]),
        create_language(20, [0, 1, 2, 7, 17]),
    ]
    assert compare_rounds(references, languages, 2)["round_ratio"] == 1.5
    languages.append(create_language(20, [0, 1, 2, 3]))
    assert compare_rounds(references, languages, 2)["round_ratio"] is None


def test_loss_delay_is_the_longest_of_three_waits_less_the_earlier_median():
    languages = [
        create_language(20, [0, 90, 100, 110, 122, 140, 150, 160, 900], "first"),
        create_language(20, [100, 120, 140, 160, 183], "second"),
    ]
    languages[0].abandonment_times += [50, 130]
    assert summarize_loss(languages, 125, 3) == {
        "region_loss_delays": {"first": 8, "second": 3},
        "region_loss_delay_seconds": 8,
        "region_loss_abandoned_count": 1,
    }


@pytest.mark.parametrize("times", [[], [120, 130, 140, 150], [100, 120, 140, 160]])
def test_job_without_an_earlier_round_or_a_recovery_has_no_loss_delay(times):
    languages = [create_language(20, [100, 120, 140, 160, 180]), create_language(20, times, "late")]
    summary = summarize_loss(languages, 125, 3)
    assert summary["region_loss_delays"] == {"job": 0, "late": None}
    assert summary["region_loss_delay_seconds"] is None


def test_observer_reports_on_jobs_without_phones(cluster, pytestconfig):
    prefix = f"observed-{secrets.token_hex(4)}"
    options = f"--prefix {prefix} --cohorts 2x20 --preset small --loss-seconds 1 --max-seconds 2"
    command = [sys.executable, "-m", "benchmarks.portfolio.hosts", str(cluster.directory)]
    command += [str(time.time()), *options.split()]
    output = subprocess.check_output(command, cwd=pytestconfig.rootpath, text=True)

    summary = json.loads(output.splitlines()[-1])
    assert summary["version_counts"] == {f"{prefix}-1": 0, f"{prefix}-2": 0}
    assert (summary["region_loss_delay_seconds"], summary["unverified_jobs"]) == (None, {})


@pytest.mark.parametrize(("timeout_seconds", "reason"), [(600, "no job"), (0, "no result")])
def test_failed_verification_is_reported(cluster, timeout_seconds, reason):
    languages = [create_language(20, [], "absent")]
    summary = verify_languages(cluster.directory, languages, timeout_seconds)
    assert not summary["verified"]
    assert reason in summary["unverified_jobs"]["absent"]


@pytest.mark.parametrize("text", ["", "3", "1x1", "0x5", "1x2x3", "axb"])
def test_invalid_cohorts_are_refused(text):
    with pytest.raises(typer.BadParameter, match="COUNTxSIZE"):
        parse_cohorts(text)
