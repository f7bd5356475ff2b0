"""Server optimizers: the step that a round's mean delta causes.

Only exactly rounded operations are used, so every machine derives the same step.
"""

import math
from fractions import Fraction
from typing import Any

import numpy as np
from numpy.typing import NDArray

from rookfl.core import whitening
from rookfl.core.config import AdamConfig, AverageConfig, OptimizerConfig, WhitenedConfig
from rookfl.core.tensors import Tensors, get_schema, iterate_slices

Vector = NDArray[np.float64]

# Beyond this many steps the bias correction is treated as constant, which bounds its cost.
_MAX_BIAS_CORRECTION_STEPS = 10_000
# A relative step could never move a bias, or any other tensor that starts at 0.
_FALLBACK_SCALE = 0.1
_FULL_RATE_MATRIX_COUNT = 3
_FINE_TUNE_WARMUP_ROUNDS = 10
# Keeps a row of zeros at zero. Every other row is many orders of magnitude larger.
_TINY = 1e-100


def compute_step(
    config: OptimizerConfig,
    state: Tensors,
    model: Tensors,
    mean_delta: Vector,
    step_number: int,
) -> tuple[Vector, Tensors]:
    """Return the change to `model` and the next state. `step_number` starts at 1."""
    if isinstance(config, WhitenedConfig):
        return _compute_whitened_step(config, state, model, mean_delta, step_number)
    if isinstance(config, AdamConfig):
        return _compute_adam_step(config, state, mean_delta, step_number)
    return _compute_average_step(config, state, mean_delta)


def get_adam_learning_rate(config: AdamConfig, step_number: int) -> float:
    warmup = min(1.0, step_number / config.warmup_rounds)
    decay = max(config.min_rate_fraction, 1 - (step_number - 1) / config.decay_rounds)
    return config.learning_rate * warmup * decay


def get_whitened_learning_rate(config: WhitenedConfig, step_number: int, fine_tune: bool) -> float:
    """Decay linearly, then with the inverse square root, which needs no known last round."""
    tail = config.tail_rate_fraction * math.sqrt(min(1.0, config.decay_rounds / step_number))
    if fine_tune:
        # The large early steps would erase what the initial model has learned.
        return config.learning_rate * tail * min(1.0, step_number / _FINE_TUNE_WARMUP_ROUNDS)
    return config.learning_rate * max(tail, 1 - (step_number - 1) / config.decay_rounds)


def is_model_trained(model: Tensors) -> bool:
    """Return whether any matrix has columns that correlate more than random ones would."""
    return any(
        whitening.has_correlated_columns(
            _view_as_tall_matrix(tensor.ravel(), tensor.shape).astype(np.float64, order="C")
        )
        for tensor in model.values()
        if tensor.size
    )


def compile_optimizers() -> None:
    """Compile every loop now, so that no publication waits for the compiler."""
    compute_step(WhitenedConfig(), {}, {"": np.ones(1, np.float32)}, np.ones(1), 1)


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


def _compute_whitened_step(
    config: WhitenedConfig,
    state: Tensors,
    model: Tensors,
    mean_delta: Vector,
    step_number: int,
) -> tuple[Vector, Tensors]:
    """docs/learning.md defines the step, and journal/server-optimizer.md gives the reasons."""
    step = np.empty_like(mean_delta)
    fine_tune = config.fine_tune
    if fine_tune is None:
        fine_tune = bool(state["fine_tune"][0]) if state else is_model_trained(model)
    next_state: Tensors = {"fine_tune": np.array([fine_tune], np.float32)}
    # The relative changes of consecutive layers add up in the model's output.
    matrix_count = sum(tensor.ndim > 1 for tensor in model.values())
    depth_factor = _FULL_RATE_MATRIX_COUNT / max(matrix_count, _FULL_RATE_MATRIX_COUNT)
    rate = depth_factor * get_whitened_learning_rate(config, step_number, fine_tune)

    def update_average(key: str, value: Vector, beta: float) -> Vector:
        average = beta * _get_moment(state, key) + (1 - beta) * value
        next_state[key] = average.astype(np.float32)
        return average

    for name, span in iterate_slices(get_schema(model)):
        tensor = model[name]
        if not tensor.size:
            continue
        delta = np.ascontiguousarray(_view_as_tall_matrix(mean_delta[span], tensor.shape))
        # Without the normalization, the rows of frequent words alone would decide the correlations.
        normalized = delta / np.sqrt(whitening.compute_row_powers(delta) + _TINY)
        gram = whitening.compute_gram_blocks(normalized)
        gram = update_average(f"gram/{name}", gram, config.beta2)
        whitened = whitening.multiply_by_inverse(delta, gram, config.damping)
        powers = whitening.compute_row_powers(whitened)
        second = update_average(f"second/{name}", powers, config.beta2)
        whitened /= np.sqrt(second / _get_bias_correction(config.beta2, step_number) + _TINY)
        first = update_average(f"first/{name}", whitened, config.beta1)

        values = tensor.astype(np.float64).reshape(1, -1)
        scale = math.sqrt(whitening.compute_row_powers(values)[0, 0])
        if scale == 0 or delta.shape[1] == 1:
            scale = max(scale, _FALLBACK_SCALE)
        factor = rate * scale / _get_bias_correction(config.beta1, step_number)
        _view_as_tall_matrix(step[span], tensor.shape)[:] = factor * first
    return step, next_state


def _view_as_tall_matrix(values: NDArray[Any], shape: tuple[int, ...]) -> NDArray[Any]:
    """Split the axes where the two sides are most nearly equal, and put the longer side first."""
    row_counts = (math.prod(shape[:index]) for index in range(len(shape) + 1))
    matrix = values.reshape(min(row_counts, key=lambda count: count + values.size // count), -1)
    return matrix if matrix.shape[0] >= matrix.shape[1] else matrix.T


def _get_moment(state: Tensors, name: str) -> Vector:
    return np.asarray(state.get(name, 0.0), np.float64)


def _get_bias_correction(beta: float, step_number: int) -> float:
    # The C library's pow() may differ between machines in the last bit; a rational power cannot.
    return float(1 - Fraction(beta) ** min(step_number, _MAX_BIAS_CORRECTION_STEPS))
