"""Controls do not hide noise from a secure job's density test."""

import numpy as np
import pytest

from rookfl.core.versions.publication import InvalidRoundError
from tests.unit.test_delta_parts import DEVICE_COUNT, MODEL, SHAPE, create_delta, draw_gradients
from tests.unit.test_sum_precision import SECURE, InProcessJob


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
