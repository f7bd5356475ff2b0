"""What the implementations of `kind = "whitened"` share.

A private job runs `PrivateOptimizer`, and any other runs `AdaptiveOptimizer` with converted
settings. Formats 1 and 2 ran `RelativeStepOptimizer`.
"""

import math

import numpy as np

from rookfl.core.optimizer_interface import StepInput, Vector
from rookfl.core.optimizers import whitening
from rookfl.core.optimizers.preconditioner import TINY
from rookfl.core.optimizers.whitening import view_as_tall_matrix
from rookfl.core.settings.optimizer import AdaptiveConfig, WhitenedConfig
from rookfl.tensors import Tensors

_FULL_RATE_MATRIX_COUNT = 3
MAX_TAIL_FACTOR = 4.0


def compute_direction(
    config: WhitenedConfig, inputs: StepInput, name: str, delta: Vector, next_state: Tensors
) -> Vector:
    """Return the first moment of tensor `name`, and add its moments to `next_state`."""

    def update_average(key: str, value: Vector, beta: float) -> Vector:
        """Overwrite `value`, since page faults make a new array cost more than this pass."""
        previous = inputs.state.get(key, np.zeros(value.shape, np.float32))
        whitening.update_average(value, previous.reshape(value.shape), float(beta))
        next_state[key] = value.astype(np.float32)
        return value

    # Without the normalization, the rows of frequent words alone would decide the correlations.
    normalized = delta / np.sqrt(whitening.compute_row_powers(delta) + TINY)
    gram = whitening.compute_gram_blocks(normalized)
    gram = update_average(f"gram/{name}", gram, config.beta2)
    whitened = whitening.multiply_by_inverse(delta, gram, config.damping, result=normalized)
    powers = whitening.compute_row_powers(whitened)
    second = update_average(f"second/{name}", powers, config.beta2)
    whitened /= np.sqrt(second / inputs.get_bias_correction(config.beta2) + TINY)
    return update_average(f"first/{name}", whitened, config.beta1)


def compute_depth_factor(model: Tensors) -> float:
    """The relative changes of consecutive layers add up in the model's output."""
    matrix_count = sum(tensor.ndim > 1 for tensor in model.values())
    return _FULL_RATE_MATRIX_COUNT / max(matrix_count, _FULL_RATE_MATRIX_COUNT)


def convert_to_adaptive(config: WhitenedConfig) -> AdaptiveConfig:
    """Return the settings with which the rates of `config` are upper limits."""
    tail_factor = MAX_TAIL_FACTOR if config.adaptive_rate else 1.0
    return AdaptiveConfig(
        learning_rate=config.learning_rate,
        beta1=config.beta1,
        beta2=config.beta2,
        damping=config.damping,
        decay_rounds=config.decay_rounds,
        tail_rate_fraction=min(1.0, tail_factor * config.tail_rate_fraction),
    )


def scale_state(state: Tensors, factor: float) -> Tensors:
    """Return the state that would result if every earlier delta were multiplied by `factor`."""
    return {
        key: value * np.float32(factor * factor) if key.startswith("second/") else value
        for key, value in state.items()
    }


def compute_scheduled_rate(config: WhitenedConfig, round_number: int) -> float:
    """Decay linearly, then with the inverse square root, which needs no known last round."""
    tail = config.tail_rate_fraction * math.sqrt(min(1.0, config.decay_rounds / round_number))
    return config.learning_rate * max(tail, 1 - (round_number - 1) / config.decay_rounds)


def is_model_trained(model: Tensors) -> bool:
    """Return whether any matrix has columns that correlate more than random ones would."""
    return any(
        whitening.has_correlated_columns(
            view_as_tall_matrix(tensor.ravel(), tensor.shape).astype(np.float64, order="C")
        )
        for tensor in model.values()
        if tensor.size
    )
