"""`whitened` in formats 1 and 2, and in a job without privacy that was created in them."""

import math
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from rookfl.core.optimizer_interface import StepInput, Vector
from rookfl.core.optimizers import whitening
from rookfl.core.optimizers.whitened import (
    MAX_TAIL_FACTOR,
    compute_depth_factor,
    compute_direction,
    is_model_trained,
)
from rookfl.core.optimizers.whitening import view_as_tall_matrix
from rookfl.core.settings.optimizer import WhitenedConfig
from rookfl.tensors import Tensors, get_schema, iterate_slices

# A relative step could never move a bias, or any other tensor that starts at 0.
_FALLBACK_SCALE = 0.1
_FINE_TUNE_WARMUP_ROUNDS = 10
_FULL_RATE_UPDATE_COUNT = 1000
# The gain falls twice as fast as it rises, so that it stays near 1 if the deltas are only noise.
_GAIN_INCREASE = 1.2
_GAIN_DECREASE = 1.44
_INITIAL_AVERAGING_RATE = 0.4
_MIN_AVERAGING_RATE = 0.01


@dataclass(frozen=True)
class RelativeStepOptimizer:
    config: WhitenedConfig

    def compute_step(self, inputs: StepInput) -> tuple[Vector, Tensors]:
        config, model = self.config, inputs.model
        fine_tune = config.fine_tune
        if fine_tune is None:
            stored = inputs.state.get("fine_tune")
            fine_tune = is_model_trained(model) if stored is None else bool(stored[0])
        next_state: Tensors = {"fine_tune": np.array([fine_tune], np.float32)}
        spans = {name: span for name, span in iterate_slices(get_schema(model)) if model[name].size}
        deltas = {
            name: np.ascontiguousarray(
                view_as_tall_matrix(inputs.mean_delta[span], model[name].shape)
            )
            for name, span in spans.items()
        }
        scales = {name: _compute_scale(model[name], deltas[name]) for name in spans}

        tail_factor, averaging_rate = 1.0, 0.0
        if config.adaptive_rate:
            # The loss that noise adds to a trained model is proportional to rate / sqrt(count).
            count = min(inputs.effective_update_count, _FULL_RATE_UPDATE_COUNT)
            noise_factor = math.sqrt(count / _FULL_RATE_UPDATE_COUNT) if fine_tune else 1.0
            agrees = _compute_agreement(inputs, deltas, scales) > 0

            def adapt_value(key: str, value: float, minimum: float, maximum: float) -> float:
                if key in inputs.state:
                    value = float(inputs.state[key][0])
                    value = value * _GAIN_INCREASE if agrees else value / _GAIN_DECREASE
                value = min(max(value, minimum), maximum)
                next_state[key] = np.array([value], np.float32)
                return value

            gain = adapt_value("gain", 1.0, 1.0, MAX_TAIL_FACTOR / noise_factor)
            tail_factor = noise_factor * gain
            if fine_tune:
                # The relative step alone barely moves a deep model that has a new task to learn.
                averaging_rate = adapt_value(
                    "averaging_rate", _INITIAL_AVERAGING_RATE, _MIN_AVERAGING_RATE, 1.0
                )
        depth_factor = compute_depth_factor(model)
        rate = depth_factor * get_learning_rate(config, inputs.step_number, fine_tune, tail_factor)

        step = np.empty_like(inputs.mean_delta)
        for name, span in spans.items():
            direction = compute_direction(config, inputs, name, deltas[name], next_state)
            factor = rate * scales[name] / inputs.get_bias_correction(config.beta1)
            np.multiply(factor, direction, out=view_as_tall_matrix(step[span], model[name].shape))
        if averaging_rate:
            step += averaging_rate * inputs.mean_delta
        return step, next_state


def get_learning_rate(
    config: WhitenedConfig, step_number: int, fine_tune: bool, tail_factor: float
) -> float:
    """Decay linearly, then with the inverse square root, which needs no known last round."""
    tail = config.tail_rate_fraction * math.sqrt(min(1.0, config.decay_rounds / step_number))
    tail = min(1.0, tail * tail_factor)
    if fine_tune:
        # The large early steps would erase what the initial model has learned.
        return config.learning_rate * tail * min(1.0, step_number / _FINE_TUNE_WARMUP_ROUNDS)
    return config.learning_rate * max(tail, 1 - (step_number - 1) / config.decay_rounds)


def _compute_agreement(
    inputs: StepInput, deltas: dict[str, Vector], scales: dict[str, float]
) -> float:
    """Return a positive value if this round's devices continue the previous whitened step."""
    return math.fsum(
        scales[name] * whitening.compute_inner_product(delta, inputs.state[f"first/{name}"])
        for name, delta in deltas.items()
        if f"first/{name}" in inputs.state
    )


def _compute_scale(tensor: NDArray[Any], delta: Vector) -> float:
    scale = math.sqrt(whitening.compute_row_powers(tensor.reshape(1, -1))[0, 0])
    return max(scale, _FALLBACK_SCALE) if scale == 0 or delta.shape[1] == 1 else scale
