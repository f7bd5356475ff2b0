"""An installed optimizer plugin on a real cluster."""

import json
import os
import subprocess
import sys

import pytest

from rookfl.client import RefusalError
from rookfl.cluster.directory import NODE_FILE
from rookfl.cluster.local import LocalCluster
from rookfl.core.config import PluginConfig

PLUGIN_SOURCE = """
import itertools
import os
import signal
import sys

import numpy as np


class SignMomentum:
    def __init__(self, rate):
        self.rate = float(rate)

    def compute_step(self, inputs):
        print("output of the plugin")
        velocity = inputs.get_moment("velocity") + inputs.mean_delta
        return self.rate * np.sign(velocity), {"velocity": velocity.astype(np.float32)}


class Faulty:
    def __init__(self, fault):
        self.fault = fault
        if fault == "crash_on_load":
            os._exit(7)

    def compute_step(self, inputs):
        if self.fault == "raise":
            raise KeyError("x" * 100_000)
        if self.fault == "exit":
            sys.exit(3)
        if self.fault == "hang":
            sum(itertools.repeat(0))  # This never releases the GIL.
        if self.fault == "crash":
            os.kill(os.getpid(), signal.SIGKILL)
        if self.fault == "write":
            inputs.model["a"][0] = 0
        return {
            "shape": (np.zeros(1), {}),
            "nan": (np.nan * inputs.mean_delta, {}),
            "state": (inputs.mean_delta, {"velocity": object()}),
            "nan_state": (inputs.mean_delta, {"velocity": np.full(3, np.nan, np.float32)}),
            "large_state": (inputs.mean_delta, {"v": np.broadcast_to(np.float32(0), 3 * 2**28)}),
            "none": (inputs.mean_delta, {}),
        }[self.fault]
"""
ENTRY_POINTS = """
[rookfl.optimizers]
sign = example_optimizers:SignMomentum
faulty = example_optimizers:Faulty
missing-module = no_such_module:Optimizer
"""


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    """A cluster whose processes have the plugin's distribution installed, as this process has."""
    site_directory = tmp_path_factory.mktemp("site-packages")
    (site_directory / "example_optimizers.py").write_text(PLUGIN_SOURCE)
    metadata_directory = site_directory / "example_optimizers-1.0.dist-info"
    metadata_directory.mkdir()
    (metadata_directory / "METADATA").write_text("Name: example-optimizers\nVersion: 1.0\n")
    (metadata_directory / "entry_points.txt").write_text(ENTRY_POINTS)
    with pytest.MonkeyPatch.context() as patch:
        patch.syspath_prepend(site_directory)
        patch.setenv("PYTHONPATH", str(site_directory), prepend=os.pathsep)
        plugin_cluster = LocalCluster.create(tmp_path_factory.mktemp("cluster"))
        for name in plugin_cluster.coordinator_names:
            path = plugin_cluster.directory / name / NODE_FILE
            path.write_text("plugin_timeout_seconds = 15\n" + path.read_text())
        with plugin_cluster:
            yield plugin_cluster


def run_verify_command(job, python_path):
    command = [sys.executable, "-m", "rookfl", "verify", job.job_id, "--json"]
    changes = {"ROOKFL_CLUSTER": str(job.cluster.directory), "PYTHONPATH": python_path}
    return subprocess.run(command, env=os.environ | changes, capture_output=True, text=True)


async def test_plugin_keeps_its_state_and_its_versions_verify(create_job):
    job = await create_job(1, 1, {"w": [0, 0]}, optimizer=PluginConfig("sign", {"rate": 0.5}))
    for delta in ([3, -1], [-1, 2]):
        await job.open_round()
        await job.report_updates(({"w": delta}, 1))
    # The velocities are [3, -1] and [2, 1].
    assert await job.wait_for_values(2) == {"w": [0.5 + 0.5, -0.5 + 0.5]}

    process = run_verify_command(job, os.environ["PYTHONPATH"])
    assert json.loads(process.stdout)["rederived_versions"] == [1, 2]
    process = run_verify_command(job, os.environ["PYTHONPATH"].partition(os.pathsep)[2])
    assert process.returncode != 0
    assert "rookfl.optimizers" in process.stdout + process.stderr
    assert "Traceback" not in process.stderr


@pytest.mark.parametrize(
    ("name", "options", "message"),
    [
        ("sing", {}, r"'sing'; the installed entry points .*'sign'"),
        ("example_optimizers:SignMomentum", {"rate": 1}, "the installed entry points"),
        ("sign", {"rat": 1}, "refuses optimizer.options.*'rat'"),
        ("sign", {"rate": "fast"}, "refuses optimizer.options.*'fast'"),
        ("missing-module", {}, "cannot be loaded.*no_such_module"),
        ("faulty", {"fault": "crash_on_load"}, "crashed: the exit status is 7"),
    ],
)
async def test_invalid_plugin_is_refused_at_creation(create_job, name, options, message):
    with pytest.raises(RefusalError, match=message):
        await create_job(1, 1, optimizer=PluginConfig(name, options))


@pytest.mark.parametrize(
    ("fault", "reason"),
    [
        ("raise", "KeyError"),
        ("exit", "SystemExit"),
        ("hang", "exceeded plugin_timeout_seconds (15)"),
        ("crash", "crashed: the exit status is -9"),
        ("write", "read-only"),
        ("shape", "expected (3,)"),
        ("nan", "NaN"),
        ("state", "failed"),
        ("nan_state", "'velocity' holds NaN"),
        ("large_state", "the state has 3221225472 bytes"),
    ],
)
async def test_failing_plugin_only_abandons_the_round(create_job, fault, reason):
    job = await create_job(1, 1, optimizer=PluginConfig("faulty", {"fault": fault}))
    leader = (await job.operator.get_cluster()).leader
    update = {"a": [1, 1], "b": [1]}, 1
    await job.open_round()
    await job.report_updates(update)
    status, ended_round = await job.wait_for_round_end()
    assert status.latest.version == 0
    assert reason in ended_round.abandon_reason
    assert len(ended_round.abandon_reason) < 500
    assert (status.state, status.blocked_reason) == ("blocked", ended_round.abandon_reason)
    assert (await job.operator.get_cluster()).leader == leader

    await job.operator.update_config(job.job_id, {"optimizer": {"options": {"fault": "none"}}})
    await job.open_round()
    await job.report_updates(update)
    assert await job.wait_for_values(1) == {"a": [2, 3], "b": [11]}
