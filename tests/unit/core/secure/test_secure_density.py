"""Controls and averaged tensors do not hide noise from the density test."""

import numpy as np
import pytest

from rookfl.core.versions.publication import InvalidRoundError
from tests.unit.core.aggregation.delta_parts import (
    DEVICE_COUNT,
    MODEL,
    SHAPE,
    create_delta,
    draw_gradients,
)
from tests.unit.core.aggregation.in_process_job import SECURE, InProcessJob


@pytest.mark.parametrize("has_controls", [False, True])
def test_secure_job_with_controls_rejects_noise(has_controls):
    job = InProcessJob(MODEL, DEVICE_COUNT, control_variates=True, quorum=DEVICE_COUNT, **SECURE)

    def draw_deltas(seed):
        return [create_delta(job.model, gradient, rate=0.2) for gradient in draw_gradients(seed)]

    job.publish_round(draw_deltas(0), [1] * DEVICE_COUNT)
    noise = np.random.default_rng(0).normal(0, 0.01, SHAPE).astype(np.float32)
    deltas = [create_delta(job.model, noise, has_controls, 0.2), *draw_deltas(1)[1:]]
    with pytest.raises(InvalidRoundError, match="63 updates arrived"):
        job.publish_round(deltas, [1] * DEVICE_COUNT)


@pytest.mark.parametrize("settings", [{}, SECURE], ids=["plain", "secure"])
@pytest.mark.parametrize("has_controls", [False, True])
@pytest.mark.parametrize("averaged_count", [40, 512, 8192])
@pytest.mark.parametrize("deviation", [0, 0.1])
def test_averaged_tensors_do_not_hide_noise(settings, has_controls, averaged_count, deviation):
    generator = np.random.default_rng(0)
    model = dict.fromkeys(["a.running_mean", "z.running_mean"], np.ones(averaged_count, "f4"))
    model["w"] = np.zeros(1024, "f4")
    job = InProcessJob(model, 24, quorum=24, control_variates=has_controls, **settings)

    def publish_round(noisy_count):
        deltas = [{name: 0 * tensor for name, tensor in job.model.items()} for _ in range(24)]
        for index, delta in enumerate(deltas):
            values = generator.normal(size=1024)
            delta["w"] += 0.01 * values ** (1 if index < noisy_count else 3)
            delta["a.running_mean"] += generator.normal(0, deviation * index / 24, averaged_count)
        job.publish_round(deltas, [1] * 24)

    publish_round(0)
    publish_round(0)
    with pytest.raises(InvalidRoundError, match="21 updates arrived"):
        publish_round(3)
