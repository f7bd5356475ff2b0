"""Deltas with controls and statistics."""

import numpy as np

DEVICE_COUNT, SHAPE, RATE = 64, (128, 64), 0.002
# The controls lie between these tensors in the flat delta.
NAMES = "a", "w"
MODEL = {name: np.random.default_rng(0).normal(size=SHAPE).astype(np.float32) for name in NAMES}


def draw_gradients(seed):
    """They are sparse, and mostly differ between devices."""
    generator = np.random.default_rng(seed)
    values = generator.normal(0.002, 0.01, (DEVICE_COUNT, *SHAPE))
    return np.float32(values * (generator.random(values.shape) < 0.2))


def create_delta(model, gradient, has_controls=True, rate=RATE):
    delta = {name: np.zeros_like(tensor) for name, tensor in model.items()}
    for name in NAMES:
        delta[name] = -rate * gradient
        if has_controls and (key := f"rookfl.control/{name}") in model:
            delta[key] = gradient - model[key]
    return delta
