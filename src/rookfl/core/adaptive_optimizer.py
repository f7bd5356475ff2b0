"""The default optimizer: whitened steps, sized by the devices' updates (docs/optimizers.md)."""

import math
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from rookfl.core import rate_control, whitening
from rookfl.core.optimizer_config import AdaptiveConfig
from rookfl.core.optimizer_interface import StepInput, Vector
from rookfl.core.tensors import Tensors, get_schema, split_vector
from rookfl.core.whitening import Matrix, compute_row_powers, view_as_tall_matrix

# A row is normalized only above this fraction of a typical update's RMS. Below it the step is
# proportional to the mean delta, and so to the weight of the few devices that changed the row.
_UPDATE_EPSILON = 0.003
_TENSOR_EPSILON = 0.04
_MATRIX_SCALE = 0.8
_MIN_MATRIX_RMS = 0.1
_VECTOR_SCALE = 0.15
_NESTEROV_FRACTION = 0.6
_CAUTION = 3.0
_MAX_ROW_AMPLIFICATION = 3.0
_MIN_SLOPE_FRACTION = 0.3
# Keeps 0 / 0 at 0. Every other divisor is many orders of magnitude larger.
_TINY = 1e-100


@dataclass(frozen=True)
class _Direction:
    """One tensor's step at rate 1 is `scale * values`, less the weight decay."""

    values: Matrix
    scale: float
    # Per row, from 0 if no device changed it to 1 if it is far above the epsilons.
    activities: Matrix
    # The inner products of the mean delta with its whitened form, and with the momentum.
    whitened_slope: float
    momentum_slope: float


@dataclass(frozen=True)
class AdaptiveOptimizer:
    config: AdaptiveConfig

    def compute_step(self, inputs: StepInput) -> tuple[Vector, Tensors]:
        config, schema = self.config, get_schema(inputs.model)
        step = np.empty_like(inputs.mean_delta)
        model, deltas, steps = (
            {n: view_as_tall_matrix(t, t.shape) for n, t in sorted(group.items()) if t.size}
            for group in (
                inputs.model,
                *(split_vector(v, schema) for v in (inputs.mean_delta, step)),
            )
        )
        deltas = {name: np.ascontiguousarray(delta) for name, delta in deltas.items()}
        # `update_norm` includes statistics and controls. The trained tensors' part is at most the
        # norm that would leave the whole mean delta as sampling noise.
        update_norm = min(
            inputs.update_norm,
            (_compute_norm(inputs.mean_delta) + _TINY) * math.sqrt(inputs.effective_update_count),
        )
        epsilon = _UPDATE_EPSILON * update_norm / math.sqrt(max(1, step.size))
        rate, age, is_limited = inputs.state.get("control", np.zeros(3)).tolist()
        agreement, gains = _measure_agreement(inputs, deltas, bool(is_limited))

        next_state: Tensors = {}
        row_count = sum(len(matrix) for matrix in model.values() if matrix.shape[1] > 1)
        directions = {}
        for name, delta in deltas.items():
            scale = gains[name] * _compute_scale(inputs.model[name], delta, row_count)
            directions[name] = self._compute_direction(
                inputs, name, delta, scale, epsilon, next_state
            )
        slope = math.fsum(item.scale * item.whitened_slope for item in directions.values())
        norms = [item.scale * _compute_norm(item.values) for item in directions.values()]
        scheduled_rate = rate_control.compute_scheduled_rate(config, age)
        rate = max(
            rate_control.adapt_rate(rate, agreement, inputs.effective_update_count),
            rate_control.compute_safe_rate(config, update_norm, slope + _TINY),
        )
        limit = rate_control.compute_rate_limit(update_norm, _compute_norm(np.array(norms)) + _TINY)
        rate = min(rate, scheduled_rate, limit)
        age += rate_control.compute_age_increment(rate / (scheduled_rate + _TINY), agreement)
        next_state["control"] = np.array([rate, age, rate == scheduled_rate], np.float32)

        for name, item in directions.items():
            decays = np.minimum(rate * config.weight_decay, 1.0) * item.activities
            whitening.combine_rows(item.values, rate * item.scale, model[name], -decays)
            steps[name][...] = item.values
            # Momentum can point uphill, and a slope near 0 would make the agreement arbitrary.
            slope = max(item.momentum_slope, _MIN_SLOPE_FRACTION * item.whitened_slope)
            next_state[f"control/{name}"] = np.array([gains[name], item.scale, slope], np.float32)
        return step, next_state

    def _compute_direction(
        self,
        inputs: StepInput,
        name: str,
        delta: Matrix,
        scale: float,
        epsilon: float,
        next_state: Tensors,
    ) -> _Direction:
        """Also add the moments of tensor `name` to `next_state`."""
        config = self.config

        def update_average(
            key: str, values: Matrix, beta: float, kept_fraction: float = 0.0, caution: float = 0.0
        ) -> None:
            weight = (1 - beta) / inputs.get_bias_correction(beta)
            previous = inputs.state.get(key, np.zeros(values.shape, np.float32))
            next_state[key] = whitening.mix_average(
                values, previous, weight, kept_fraction, caution
            )

        powers = compute_row_powers(delta)
        second = powers.copy()
        update_average(f"second/{name}", second, config.beta2)
        tensor_epsilon = _TENSOR_EPSILON * _compute_rms(np.sqrt(second))
        divisors = second + (epsilon * epsilon + tensor_epsilon * tensor_epsilon + _TINY)
        values = delta / np.sqrt(divisors)
        if delta.shape[1] > 1:
            gram = whitening.compute_gram_blocks(values)
            update_average(f"gram/{name}", gram, config.beta2)
            whitening.multiply_by_inverse(values, gram, config.damping, result=values)
            before, after = np.sqrt(powers / divisors), np.sqrt(compute_row_powers(values) + _TINY)
            # The matrix keeps its norm, but a row that few devices changed must stay small.
            values *= np.minimum(
                _compute_norm(before) / _compute_norm(after),
                _MAX_ROW_AMPLIFICATION * before / after,
            )
        whitened_slope = whitening.compute_inner_product(delta, values)
        key = f"first/{name}"
        update_average(key, values, config.beta1, _NESTEROV_FRACTION * (1 - config.beta1), _CAUTION)
        momentum_slope = whitening.compute_inner_product(delta, next_state[key])
        return _Direction(values, scale, second / divisors, whitened_slope, momentum_slope)


def _measure_agreement(
    inputs: StepInput, deltas: dict[str, Matrix], is_limited: bool
) -> tuple[float, dict[str, float]]:
    """Return the agreement of the previous step, and each tensor's next gain."""
    if not inputs.state:
        return 0.0, dict.fromkeys(deltas, 1.0)
    gains, before, after = {}, {}, {}
    for name, delta in deltas.items():
        gains[name], scale, slope = inputs.state[f"control/{name}"].tolist()
        next_slope = whitening.compute_inner_product(delta, inputs.state[f"first/{name}"])
        before[name] = scale * slope * (1 - inputs.noise_correlation) + _TINY
        after[name] = scale * (next_slope - inputs.noise_correlation * slope)
    agreement = math.fsum(after.values()) / (math.fsum(before.values()) + _TINY)
    return agreement, {
        name: rate_control.adapt_gain(gain, after[name] / before[name], agreement, is_limited)
        for name, gain in gains.items()
    }


def _compute_scale(tensor: NDArray[Any], delta: Matrix, total_row_count: int) -> float:
    """The changes of all matrices add up in the output, so they share a budget by row count."""
    scale = _VECTOR_SCALE
    if delta.shape[1] > 1:
        # With a step proportional to the RMS itself, a tensor could grow exponentially.
        rms = max(_compute_rms(tensor), _MIN_MATRIX_RMS)
        scale = _MATRIX_SCALE * math.sqrt(math.sqrt(rms * rms * rms * len(delta) / total_row_count))
    return max(scale, _compute_rms(delta))


def _compute_rms(values: NDArray[Any]) -> float:
    return _compute_norm(values) / math.sqrt(values.size)


def _compute_norm(values: NDArray[Any]) -> float:
    return math.sqrt(whitening.compute_squared_norm(values.ravel()))
