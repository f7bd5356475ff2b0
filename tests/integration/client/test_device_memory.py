"""The peak memory of a Python device, including the model that its training function modifies."""

import sys
from pathlib import Path

import numpy as np
import pytest

from rookfl.client import issue_enrolled_token, open_secure_device
from rookfl.core.config import SecureAggregationConfig
from rookfl.tensors import encode_tensors
from testkit.device_process import read_events, start_device_process

COMMAND = [sys.executable, Path(__file__).with_name("memory_device.py")]
ROUND_COUNT = 3
SETTINGS = {
    "float32": {"download_encoding": "float32", "upload_encoding": "float32"},
    "float16": {"download_encoding": "float16", "upload_encoding": "float16"},
    "int8": {"download_encoding": "int8", "upload_encoding": "int4"},
    "secure": {"download_encoding": "int8", "secure_aggregation": SecureAggregationConfig()},
}


@pytest.fixture(scope="module")
def cluster(run_cluster):
    with run_cluster(aggregator_count=2, use_key_holders=True) as secure_cluster:
        yield secure_cluster


@pytest.mark.parametrize("is_persistent", [False, True])
@pytest.mark.parametrize("name", SETTINGS)
async def test_rounds_allocate_under_four_models(create_job, tmp_path, name, is_persistent):
    # One tensor is the worst case, because no step can work on a part of the model.
    model = encode_tensors({"w": np.random.default_rng(0).standard_normal((2048, 1024), "f")})
    job = await create_job(1, 1, model, max_version=ROUND_COUNT, **SETTINGS[name])
    public_key = open_secure_device(tmp_path, holder_keys=None).public_key
    token = issue_enrolled_token(job.cluster.enrollment_key, job.job_id, public_key)
    arguments = job.job_id, job.cluster.device_urls, token, tmp_path
    options = {"is_persistent": is_persistent, "round_count": ROUND_COUNT}
    async with start_device_process(COMMAND, *arguments, **options) as process:
        events = await read_events(process)
    assert [event["event"] for event in events] == ["accepted"] * ROUND_COUNT
    assert events[-1]["peak_size"] < 4 * len(model)
