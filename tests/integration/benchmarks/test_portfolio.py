"""The parts of `benchmarks.portfolio`. Even a small run of it takes minutes."""

import subprocess
import sys

import pytest
import typer

from benchmarks.portfolio.__main__ import compare_rounds
from benchmarks.portfolio.languages import Language, parse_cohorts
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


def create_language(cohort_size, publication_times):
    return Language("job", JobConfig(cohort_size=cohort_size), None, publication_times)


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


@pytest.mark.parametrize("text", ["", "3", "1x1", "0x5", "1x2x3", "axb"])
def test_invalid_cohorts_are_refused(text):
    with pytest.raises(typer.BadParameter, match="COUNTxSIZE"):
        parse_cohorts(text)
