"""`whitened` in a private job. journal/private-step-sizes.md has the measurements.

It reads only the noised releases and public settings. Its statistics are in units of the standard
deviation of a round's independent noise, so a new `clip_norm` or `quorum` does not bias them.
"""

import math
from collections.abc import Collection
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from rookfl.core.optimizer_interface import StepInput, Vector
from rookfl.core.optimizers.whitened import (
    compute_depth_factor,
    compute_direction,
    compute_scheduled_rate,
)
from rookfl.core.optimizers.whitening import (
    average_step,
    compute_inner_product,
    compute_squared_norm,
    view_as_tall_matrix,
)
from rookfl.core.privacy import correlation
from rookfl.core.settings.optimizer import WhitenedConfig
from rookfl.tensors import Tensors, get_schema, split_vector

_MIN_RATE_FRACTION = 0.01
# Adapters can lower the loss without gaining accuracy, which the full rate would then reduce.
_MAX_RATE_FRACTION = 0.25
# With faster growth, momentum carries a miscalibrated model or fresh adapters past the minimum.
_MAX_INCREASE_FACTOR = 1.08
_MAX_DECREASE_FACTOR = 1.3
# The limit of the risk, relative to the loss that earlier steps removed.
_MAX_RISK_RATIO = 0.2
_GAIN_DECAY = 0.995
# The standard error of a sum of products of noise, per square root of the number of values.
_STANDARD_ERROR = 1.5
# Sampling error alone makes consecutive releases agree by up to this fraction of their power.
_MIN_AGREEMENT = 0.2
# A job that began with small steps keeps its highest rate for longer.
_SCHEDULE_FACTOR = 1.4

# At the full rate, a version is this fraction a moving average of the iterates, in which their
# noise cancels. The fraction rises between these rounds (journal/private-averaging.md).
_AVERAGE_FRACTION = 0.88
_FIRST_AVERAGED_ROUND, _LAST_RISING_ROUND = 20, 40
_AVERAGE_ORDER = 2.5
_MIN_AVERAGE_WEIGHT = 0.02

_MIN_VECTOR_SCALE = 0.1
_MIN_COLUMN_NORM = 0.5
# Without a limit, noise raises a tensor's RMS and with it the next step, exponentially.
_MAX_SCALE = 1.0


@dataclass(frozen=True)
class PrivateOptimizer:
    config: WhitenedConfig

    def compute_step(self, inputs: StepInput) -> tuple[Vector, Tensors]:
        number, random_names = inputs.release.round_number, inputs.release.random_tensors or ()
        # After a restart, correcting the new momentum would make one noisy release a whole step.
        step, next_state = compute_iterate_step(self.config, inputs, random_names, number)
        weight = max(_MIN_AVERAGE_WEIGHT, _AVERAGE_ORDER / (_AVERAGE_ORDER - 1 + number))
        progress = (number - _FIRST_AVERAGED_ROUND) / (_LAST_RISING_ROUND - _FIRST_AVERAGED_ROUND)
        fraction = _AVERAGE_FRACTION * min(max(progress, 0.0), 1.0)
        for name, tensor in split_vector(step, get_schema(inputs.model)).items():
            if name in random_names:
                values = tensor.reshape(1, -1)
                lag = inputs.state.get(f"lag/{name}", np.zeros(values.shape, np.float32))
                next_state[f"lag/{name}"] = average_step(values, lag, weight, fraction)
        return step, next_state


def compute_iterate_step(
    config: WhitenedConfig, inputs: StepInput, random_names: Collection[str], momentum_age: int
) -> tuple[Vector, Tensors]:
    """Only `random_names` take the full rate, whose bias correction is for `momentum_age` steps."""
    schema = get_schema(inputs.model)
    deltas = {
        name: np.ascontiguousarray(view_as_tall_matrix(delta, delta.shape))
        for name, delta in split_vector(inputs.mean_delta, schema).items()
        if delta.size
    }
    controlled = {name: delta for name, delta in deltas.items() if name not in random_names}
    next_state: Tensors = {}
    rate, controlled_rate = compute_scheduled_rate(config, inputs.release.round_number), 0.0
    if controlled:
        full_rate = min(config.learning_rate, _SCHEDULE_FACTOR * rate)
        controlled_rate = _control_rate(inputs, controlled, full_rate, next_state)
    depth_factor = compute_depth_factor(inputs.model)
    controlled_rate *= depth_factor / inputs.get_bias_correction(config.beta1)
    correction = replace(inputs, step_number=momentum_age).get_bias_correction(config.beta1)
    rate *= depth_factor / correction

    step = np.empty_like(inputs.mean_delta)
    steps = split_vector(step, schema)
    for name, delta in deltas.items():
        direction = compute_direction(config, inputs, name, delta, next_state)
        tensor_rate = controlled_rate if name in controlled else rate
        factor = tensor_rate * _compute_scale(inputs.model[name], delta)
        np.multiply(factor, direction, out=view_as_tall_matrix(steps[name], schema[name]))
    return step, next_state


def _control_rate(
    inputs: StepInput, deltas: dict[str, Vector], full_rate: float, next_state: Tensors
) -> float:
    """Return a rate that risks a part of the loss gained, and add its state to `next_state`."""
    rate, gain, covariance = map(float, inputs.state.get("control", (0, 0, 0)))
    noise = correlation.compute_noise_moments(inputs.release.round_number, covariance)
    power, product = _measure_release(inputs, deltas, next_state)
    size = sum(delta.size for delta in deltas.values())
    error = _STANDARD_ERROR * math.sqrt(size)
    signal_power = max(0.0, power - size * noise.variance - error)
    agreement = product - size * noise.history_covariance
    agreement = max(0.0, agreement - 2 * error - _MIN_AGREEMENT * signal_power)

    # Steps are normalized, so they are `rate / norm` times a moving average of the releases.
    norm = math.sqrt(power + 1)
    gain = _GAIN_DECAY * gain + rate / norm * (1 - correlation.DECAY) * agreement
    # Oscillation, sampling error and the noise that is never cancelled each add loss, which
    # on a parabola is a quarter of this risk.
    risk_per_rate = (signal_power + size * correlation.PERSISTENT_VARIANCE + 1) / norm
    target = _MAX_RISK_RATIO * gain / risk_per_rate
    rate = min(max(target, rate / _MAX_DECREASE_FACTOR), rate * _MAX_INCREASE_FACTOR)
    rate = min(max(rate, _MIN_RATE_FRACTION * full_rate), _MAX_RATE_FRACTION * full_rate)
    next_state["control"] = np.array([rate, gain, noise.next_buffer_covariance], np.float32)
    return rate


def _measure_release(
    inputs: StepInput, deltas: dict[str, Vector], next_state: Tensors
) -> tuple[float, float]:
    """Return the release's squared norm, and its inner product with the history of releases."""
    powers, products = [], []
    for name, delta in deltas.items():
        values = delta / inputs.release.noise_deviation
        history = inputs.state.get(f"history/{name}", np.zeros(delta.shape, np.float32))
        powers.append(compute_squared_norm(values.ravel()))
        products.append(compute_inner_product(values, history))
        values += np.float64(correlation.DECAY) * history
        next_state[f"history/{name}"] = values.astype(np.float32)
    return math.fsum(powers), math.fsum(products)


def _compute_scale(tensor: NDArray[Any], delta: Vector) -> float:
    """Return the RMS of `tensor`, within limits that depend only on its shape."""
    row_count, column_count = delta.shape
    minimum = _MIN_VECTOR_SCALE
    if column_count > 1:
        minimum = min(minimum, _MIN_COLUMN_NORM / math.sqrt(row_count))
    rms = math.sqrt(compute_squared_norm(tensor.ravel()) / tensor.size)
    return min(max(rms, minimum), _MAX_SCALE)
