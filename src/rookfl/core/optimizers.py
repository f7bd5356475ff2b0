"""Server optimizers: the step that a round's mean delta causes.

Only exactly rounded operations are used, so every machine derives the same step.
"""

from fractions import Fraction

import numpy as np
from numpy.typing import NDArray

from rookfl.core.config import AdamConfig, AverageConfig, OptimizerConfig
from rookfl.core.tensors import Tensors

Vector = NDArray[np.float64]

# Beyond this many steps the bias correction is treated as constant, which bounds its cost.
_MAX_BIAS_CORRECTION_STEPS = 10_000


def compute_step(
    config: OptimizerConfig, state: Tensors, mean_delta: Vector, step_number: int
) -> tuple[Vector, Tensors]:
    """Return the change to the model and the next state. `step_number` starts at 1."""
    if isinstance(config, AdamConfig):
        return _compute_adam_step(config, state, mean_delta, step_number)
    return _compute_average_step(config, state, mean_delta)


def get_adam_learning_rate(config: AdamConfig, step_number: int) -> float:
    warmup = min(1.0, step_number / config.warmup_rounds)
    decay = max(config.min_rate_fraction, 1 - (step_number - 1) / config.decay_rounds)
    return config.learning_rate * warmup * decay


def _compute_average_step(
    config: AverageConfig, state: Tensors, mean_delta: Vector
) -> tuple[Vector, Tensors]:
    if config.momentum == 0:
        return config.learning_rate * mean_delta, {}
    velocity = config.momentum * _get_moment(state, "velocity") + mean_delta
    return config.learning_rate * velocity, {"velocity": velocity.astype(np.float32)}


def _compute_adam_step(
    config: AdamConfig, state: Tensors, mean_delta: Vector, step_number: int
) -> tuple[Vector, Tensors]:
    first = config.beta1 * _get_moment(state, "first") + (1 - config.beta1) * mean_delta
    second = config.beta2 * _get_moment(state, "second") + (1 - config.beta2) * mean_delta**2
    corrected_first = first / _get_bias_correction(config.beta1, step_number)
    corrected_second = second / _get_bias_correction(config.beta2, step_number)
    direction = corrected_first / (np.sqrt(corrected_second) + config.epsilon)
    next_state = {"first": first.astype(np.float32), "second": second.astype(np.float32)}
    return get_adam_learning_rate(config, step_number) * direction, next_state


def _get_moment(state: Tensors, name: str) -> Vector:
    return np.asarray(state.get(name, 0.0), np.float64)


def _get_bias_correction(beta: float, step_number: int) -> float:
    # The C library's pow() may differ between machines in the last bit; a rational power cannot.
    return float(1 - Fraction(beta) ** min(step_number, _MAX_BIAS_CORRECTION_STEPS))
