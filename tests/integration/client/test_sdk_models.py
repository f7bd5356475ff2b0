"""Whole rounds through the SDK: without server dependencies, with any dtype, and with metrics."""

import asyncio
import sys
from pathlib import Path

import ml_dtypes
import numpy as np
import pytest

from rookfl.client import Outcome, TrainingResult
from rookfl.simulator.language import Language
from rookfl.simulator.model import SgdSettings, create_model, train_model
from rookfl.tensors import encode_tensors
from rookfl.tensors.quantization import CODE_BITS


async def complete_round(job, *training_functions):
    devices = await job.open_round()
    results = await asyncio.gather(
        *(
            device.client.complete_assignment(device.assignment, train)
            for device, train in zip(devices, training_functions, strict=True)
        )
    )
    return [result.outcome for result in results]


@pytest.mark.parametrize("encoding", ["float32", *CODE_BITS])
async def test_both_clients_need_no_server_dependency(create_job, encoding):
    encodings = {"upload_encoding": encoding, "download_encoding": encoding}
    job = await create_job(2, 2, model={"w": [2] * 2000}, **encodings)

    async def run_device(form, device):
        script = Path(__file__).with_name("sdk_device.py")
        arguments = script, form, job.job_id, device.token, *job.cluster.device_urls
        process = await asyncio.create_subprocess_exec(
            sys.executable, *arguments, stdout=asyncio.subprocess.PIPE
        )
        return (await process.communicate())[0].decode()

    outputs = await asyncio.gather(*map(run_device, ["blocking", "asyncio"], job.devices))
    assert outputs == [f"accepted {encoding} {encoding != 'float32'}\n"] * 2
    assert await job.wait_for_values(1) == {"w": [2 + 1] * 2000}


async def test_any_dtype_and_shape_is_trained_and_metrics_are_averaged(create_job):
    model = {
        "brain": np.array([1], ml_dtypes.bfloat16),
        "counts": np.full(2000, 2**24 + 1),
        "empty": np.zeros((0, 2), np.float16),
        "mask": np.array([True, False]),
        "scalar": np.array(1, np.float64),
    }
    encodings = {"upload_encoding": "int4", "download_encoding": "int8"}
    job = await create_job(
        2, 2, encode_tensors(model), clip_norm=1000, min_metric_group_size=2, **encodings
    )

    def create_training_function(step, example_count):
        def train(base, settings):
            trained = {
                "scalar": np.float64(base["scalar"]) + step,
                "mask": ~base["mask"],
                "empty": base["empty"].astype(np.float16),
                "counts": base["counts"] + step,
                "brain": (base["brain"] + step).astype(ml_dtypes.bfloat16),
            }
            return TrainingResult(trained, example_count, metrics={"loss": step})

        return train

    await complete_round(job, create_training_function(2, 1), create_training_function(6, 3))

    mean = (2 * 1 + 6 * 3) // 4
    assert await job.wait_for_values(1) == {
        "brain": [1 + mean],
        "counts": [2**24 + 1 + mean] * 2000,
        "empty": [],
        "mask": [False, True],
        "scalar": 1 + mean,
    }
    evaluation = (await job.operator.get_manifest(job.job_id, 1)).evaluation
    assert evaluation["loss"].mean == pytest.approx(mean)


async def test_device_without_examples_declines_and_one_example_gives_a_finite_delta(create_job):
    job = await create_job(2, 1, encode_tensors(create_model("small", seed=1)))

    def create_training_function(example_count):
        def train(model, settings):
            examples = Language(seed=1).generate_examples("user", 0, example_count)
            delta = train_model(model, examples, SgdSettings(batch_size=16), seed=1)
            return TrainingResult(delta, len(examples), is_delta=True)

        return train

    outcomes = await complete_round(job, create_training_function(0), create_training_function(1))

    assert outcomes == [Outcome.DECLINED, Outcome.ACCEPTED]
    bias = np.array((await job.wait_for_values(1))["output.bias"])
    assert np.isfinite(bias).all()
    assert np.count_nonzero(bias > 0) == 1
