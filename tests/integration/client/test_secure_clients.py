"""The blocking client and the simulator in jobs with secure aggregation."""

import asyncio
import json
import subprocess
import sys

import numpy as np
import pytest

from rookfl.client import (
    DeviceClient,
    Outcome,
    TrainingResult,
    issue_enrolled_token,
    open_secure_device,
)
from rookfl.core.config import AdaptiveConfig, JobConfig, SecureAggregationConfig
from rookfl.core.settings.optimizer import WhitenedConfig
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.simulator.model import create_model
from rookfl.tensors import encode_tensors
from testkit.fault_proxy import FaultProxy
from testkit.jobs import Job
from testkit.secure_jobs import create_secure_config, wait_for_blocked_reason
from tests.integration.coordinator.leader.job_setup import run_rounds

SECURE = SecureAggregationConfig()
SCENARIO = """
time_scale = 100
ramp_up_seconds = 10
available_count = 150
deltas = "{}"
[[groups]]
faults = {{ cut_upload = 0.2, lost_reply = 0.2, duplicate_upload = 0.2 }}
"""


@pytest.fixture(scope="module")
def cluster(run_cluster):
    with run_cluster(aggregator_count=2, use_key_holders=True) as secure_cluster:
        yield secure_cluster


def run_device(job, urls, directory):
    def add_half(model, settings):
        return TrainingResult({"w": model["w"] + 0.5}, 1)

    secure = open_secure_device(directory, holder_keys=job.cluster.key_holder_public_keys)
    token = issue_enrolled_token(job.cluster.enrollment_key, "device", secure.public_key)
    with DeviceClient(urls, job.job_id, token, secure=secure) as client:
        return client.run_round(add_half)


async def test_cut_upload_resumes_and_counts_once(create_job, tmp_path):
    settings = {"clip_norm": 60, "max_example_count": 1, "download_encoding": "float32"}
    job = await create_job(1, 1, {"w": [0] * 10_000}, secure_aggregation=SECURE, **settings)
    faults = [("upload", "cut_request"), ("upload", "drop_reply")]
    async with FaultProxy(job.cluster, faults) as proxy:
        result = await asyncio.to_thread(run_device, job, proxy.urls, tmp_path)
    first, second = proxy.list_exchanges("upload")
    offset = int(second.request.headers["Rookfl-Upload-Offset"])
    assert offset > 0
    assert second.body == first.body[offset:]
    assert (await job.wait_for_values(1))["w"] == pytest.approx([0.5] * 10_000, abs=1e-4)
    assert await job.get_update_ids(1) == [result.receipt.update_id]


async def test_pinned_device_uploads_nothing_to_a_plain_job(create_job, tmp_path):
    job = await create_job(1, 1, {"w": [0]})
    async with FaultProxy(job.cluster) as proxy:
        result = await asyncio.to_thread(run_device, job, proxy.urls, tmp_path)
    assert (result.outcome, result.error.code) == (Outcome.DECLINED, "unsafe_assignment")
    assert (len(proxy.list_exchanges("upload")), len(proxy.list_exchanges("abort"))) == (0, 1)


@pytest.mark.parametrize("deltas", ["trained", "synthetic"])
async def test_simulated_phones_publish_verified_versions(cluster, transport, tmp_path, deltas):
    job = Job(cluster, transport)
    config = JobConfig(
        cohort_size=100,
        quorum=40,
        max_version=2,
        check_in_period_seconds=0,
        selection_window_seconds=0.1,
        secure_aggregation=SecureAggregationConfig(slice_count=2),
    )
    # Both cases have the same phones, each of which is in only one sum of a model.
    model = create_model("small", 1 if deltas == "trained" else 2)
    await job.operator.create_job(job.job_id, config, encode_tensors(model))
    (scenario_file := tmp_path / "scenario.toml").write_text(SCENARIO.format(deltas))
    command = [sys.executable, "-m", "rookfl", "simulate", scenario_file, "--json", "--processes=2"]
    command += ["--cluster", cluster.directory, "--job-id", job.job_id]
    counters = json.loads(await asyncio.to_thread(subprocess.check_output, command, timeout=240))
    results = [await job.operator.verify_version(job.job_id, version) for version in (1, 2)]
    assert all(result.is_rederived for result in results)
    assert counters["accepted_count"] == sum(result.update_count for result in results)
    assert counters["duplicate_upload_count"] > counters["receipt_mismatch_count"] == 0


async def test_second_simulation_of_a_model_states_why_it_is_blocked(cluster, transport, tmp_path):
    scenario = 'population_size = 12\navailable_count = 12\ndeltas = "synthetic"\n'
    scenario += "time_scale = 100\nramp_up_seconds = 10\n[[groups]]\ndropout = { rate = 0 }"
    (scenario_file := tmp_path / "scenario.toml").write_text(scenario)
    config = create_secure_config(12, 8, max_cohort_size=12, max_version=1, deadline_seconds=20)
    jobs, model = [Job(cluster, transport) for _ in range(2)], create_model("small", 3)

    async def start_simulation(job):
        await job.create(config, encode_tensors(model))
        command = [sys.executable, "-m", "rookfl", "simulate", scenario_file, "--processes=1"]
        command += ["--cluster", cluster.directory, "--job-id", job.job_id, "--duration=120"]
        return await asyncio.create_subprocess_exec(*command, stderr=subprocess.PIPE)

    assert await (await start_simulation(jobs[0])).wait() == 0
    process = await start_simulation(jobs[1])
    try:
        await wait_for_blocked_reason(jobs[1], "too few devices are left")
    finally:
        await jobs[1].operator.stop_job(jobs[1].job_id)
        _, output = await process.communicate()
    assert output.decode().count("in an earlier sum of the same model") == 1


@pytest.mark.parametrize(
    "settings",
    [
        {"secure_aggregation": SECURE, "optimizer": AdaptiveConfig()},
        {
            "privacy": PrivacyConfig(1000, 1e-3, round_count=1),
            "optimizer": WhitenedConfig(fine_tune=False),
            "tied_tensors": (("embedding.weight", "output.weight"),),
        },
    ],
    ids=["secure", "private"],
)
async def test_copies_of_a_tied_embedding_stay_equal(create_job, settings):
    table, delta = np.random.default_rng(0).normal(0, 0.1, (2, 16, 8)).astype(np.float32)

    def train(model, settings):
        return TrainingResult(dict.fromkeys(model, delta), 1, is_delta=True)

    model = encode_tensors({"embedding.weight": table, "output.weight": table})
    job = await create_job(1, 1, model, clip_norm=1.0, max_example_count=1, **settings)
    trained = await run_rounds(job, train, 1)
    np.testing.assert_array_equal(trained["embedding.weight"], trained["output.weight"])
    step, clipped_delta = trained["output.weight"] - table, delta / np.linalg.norm([delta, delta])
    # A shrinking value without evidence of data takes its delta as is (journal/value-evidence.md).
    # The other steps have the optimizer's scale, so one correlation cannot cover both groups.
    is_unscaled = (delta * table < 0) & np.isclose(step, clipped_delta, rtol=0, atol=1e-4)
    assert np.corrcoef(step[~is_unscaled], delta[~is_unscaled])[0, 1] > 0.5
