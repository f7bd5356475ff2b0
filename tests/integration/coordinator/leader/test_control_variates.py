"""Drift correction through the SDK on a real cluster."""

import asyncio

import numpy as np
import pytest

from rookfl.client import DriftCorrection, RefusalError, TrainingResult
from rookfl.tensors import encode_tensors

RATE = 1 / 8
# A device's loss is curvature / 2 * (w - optimum) ** 2. The sum of both is lowest at w = 3.
DEVICE_LOSSES = [(1, 0), (3, 4)]


def create_training_function(curvature, optimum, step_count):
    def train(model, settings):
        assert set(model) == {"w", "running_mean"}

        def compute_gradients():
            return {"w": curvature * (model["w"] - optimum)}

        drift = DriftCorrection(model, settings, compute_gradients)
        for _ in range(step_count):
            drift.apply_step(compute_gradients(), RATE)
        return drift.create_result(example_count=1)

    return train


async def run_rounds(job, round_count, functions):
    for _ in range(round_count):
        pairs = zip(job.devices, functions, strict=True)
        await asyncio.gather(*(device.client.run_round(train) for device, train in pairs))
    return await job.wait_for_values(round_count)


async def train_job(create_job, round_count, step_count, **changes):
    job = await create_job(2, 2, {"w": [1], "running_mean": [5]}, **changes)
    functions = [create_training_function(*loss, step_count) for loss in DEVICE_LOSSES]
    return await run_rounds(job, round_count, functions)


async def test_control_is_the_mean_gradient_and_the_proximal_term_applies(create_job):
    values = await train_job(create_job, 1, 2, control_variates=True, training={"proximal_mu": 1})
    # The first steps are -1/8 and 9/8. The second ones are -(7/8 - 1/8)/8 and (45/8 - 9/8)/8.
    assert values == {
        "w": [1 + (-1 / 8 - 6 / 64 + 9 / 8 + 36 / 64) / 2],
        "running_mean": [5],
        "rookfl.control/w": [(1 * (1 - 0) + 3 * (1 - 4)) / 2],
    }


async def test_controls_remove_the_bias_of_many_local_steps(create_job):
    training = {"proximal_mu": 0}
    plain, corrected = await asyncio.gather(
        train_job(create_job, 8, 3, training=training),
        train_job(create_job, 8, 3, training=training, control_variates=True),
    )
    # Each device covers the fraction 1 - (1 - RATE * curvature) ** 3 of the way to its optimum.
    fractions = 1 - (7 / 8) ** 3, 1 - (5 / 8) ** 3
    assert plain["w"] == pytest.approx([4 * fractions[1] / sum(fractions)], abs=0.01)
    assert corrected["w"] == pytest.approx([3], abs=0.05)


async def test_function_that_ignores_controls_still_trains(create_job):
    def train(model, settings):
        return TrainingResult({"w": model.pop("w") + 1, **model}, example_count=1)

    job = await create_job(1, 1, {"w": [1]}, control_variates=True)
    assert await run_rounds(job, 1, [train]) == {"w": [2], "rookfl.control/w": [0]}


async def test_controls_are_quantized_and_double_the_download(create_job):
    sizes = []
    for has_controls in (False, True):
        content = encode_tensors({"w": np.ones(2**17, np.float32)})
        job = await create_job(
            1, 1, content, control_variates=has_controls, download_encoding="int8"
        )
        (device,) = await job.open_round()
        sizes.append(device.assignment.quantized_model.size)
    assert sizes == pytest.approx([2**10 * (128 + 4), 2 * 2**10 * (128 + 4)], abs=400)


async def test_reserved_name_and_later_change_are_refused(create_job):
    with pytest.raises(RefusalError, match="reserved prefix"):
        await create_job(1, 1, {"rookfl.control/w": [1]})
    job = await create_job(1, 1)
    with pytest.raises(RefusalError, match="control_variates is fixed at creation"):
        await job.operator.update_config(job.job_id, {"control_variates": True})
