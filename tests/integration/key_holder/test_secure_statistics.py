"""Counters and statistics in a secure job, through the SDK and a real cluster."""

import asyncio

import numpy as np
import pytest

from rookfl.client import TrainingResult
from rookfl.tensors import encode_tensors
from testkit.jobs import Job
from testkit.secure_jobs import SIZE, create_secure_config


@pytest.fixture(scope="module")
def cluster(run_cluster):
    with run_cluster(use_key_holders=True) as shared_cluster:
        yield shared_cluster


async def test_large_counter_is_exact_and_large_statistics_hide_no_noise(cluster, transport):
    job, generator = Job(cluster, transport), np.random.default_rng(0)
    model = dict.fromkeys(["w", "bn.running_mean"], np.zeros(SIZE, np.float32))
    config = create_secure_config(20, 19, reject_outliers=True)
    await job.create(config, encode_tensors(model | {"count": np.full(8, 10**9)}))

    async def run_round(exponents):
        deltas = [{"w": 0.1 * generator.normal(size=SIZE) ** x} for x in exponents]
        results = [TrainingResult(model | x | {"count": np.full(8, 5)}, 8, True) for x in deltas]
        pairs = zip(job.devices, results, strict=True)
        rounds = (device.client.run_round(lambda *_, x=result: x) for device, result in pairs)
        await asyncio.gather(*rounds, return_exceptions=True)

    await run_round([3] * 20)
    await run_round([1] + [3] * 19)
    assert (await job.wait_for_values(2))["count"] == [10**9 + 10] * 8
    manifest = await job.operator.get_manifest(job.job_id, 2)
    assert [entry.cause for entry in manifest.outliers] == ["density"]
