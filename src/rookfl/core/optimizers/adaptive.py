"""The default optimizer: whitened steps, sized by the devices' updates (docs/optimizers.md).

Each tensor's mean delta is viewed as a tall matrix, whose rows are normalized and whose columns and
rows are decorrelated in blocks. A row far below a typical update's RMS is not normalized, so a
device's effect on it stays proportional to its weight. A version mixes the latest iterate with a
moving average of the iterates. `step_bounds` protects what the model has already learned.
"""

import math
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from rookfl.core.formats import FormatRules
from rookfl.core.optimizer_interface import StepInput, Vector
from rookfl.core.optimizers import (
    preconditioner,
    rate_control,
    rounded_decay,
    small_initialization,
    step_bounds,
    whitening,
)
from rookfl.core.optimizers.preconditioner import (
    TINY,
    compute_correlations,
    map_blocks,
    multiply_blocks,
)
from rookfl.core.optimizers.rate_control import Measurements, RateState
from rookfl.core.optimizers.whitening import Matrix, compute_inner_product, compute_row_powers
from rookfl.core.settings.optimizer import AdaptiveConfig
from rookfl.tensors import Tensors, get_schema, split_vector
from rookfl.tensors.quantization import dequantize_values, quantize_values

# A row is normalized only above this fraction of a typical update's RMS. Below it the step is
# proportional to the mean delta, and so to the weight of the few devices that changed the row.
_UPDATE_EPSILON = 0.003
_TENSOR_EPSILON = 0.04
_ROW_POWER_DECAY = 0.25
_MAX_ROW_AMPLIFICATION = 1.7
# The rows of a taller matrix are usually words, whose correlations are not worth their cost.
_MAX_ASPECT_RATIO = 24
_MAX_NORM_GAIN = 1.5

_MATRIX_SCALE = 0.85
_REFERENCE_WIDTH = 32
_REFERENCE_ROW_COUNT = 128
_MIN_ROW_FACTOR = 0.3
_MIN_MATRIX_RMS = 0.12
_VECTOR_SCALE = 0.38

_NESTEROV_FRACTION = 0.6
_CAUTION = 3.0
_MIN_SLOPE_FRACTION = 0.35

# The model is mostly a moving average of the iterates, so it is accurate even at a high rate.
_AVERAGE_FRACTION = 0.65
# Between these steps the fraction moves to the format's late one, which damps the swings between
# versions. Earlier it would delay them (journal/heavy-writers.md).
_FIRST_LATE_STEP, _LAST_LATE_STEP = 30, 50
_AVERAGE_ORDER = 6
_MIN_AVERAGE_WEIGHT = 0.08

# Keeps the step bounds finite if the update count is infinite.
_MAX_UPDATE_COUNT = 1e12


@dataclass(frozen=True)
class AdaptiveOptimizer:
    config: AdaptiveConfig
    rules: FormatRules
    download_encoding: str = "float32"
    upload_encoding: str = "float32"

    def compute_step(self, inputs: StepInput) -> tuple[Vector, Tensors]:
        computation = _StepComputation(
            self.config, self.rules, inputs, self.download_encoding, self.upload_encoding
        )
        return computation.compute_step(), computation.next_state


@dataclass(frozen=True)
class _Direction:
    """One tensor's step at rate 1 is `scale * values`, less the weight decay."""

    values: Matrix
    scale: float
    # Per row, at most 1. It is 0 if no device changed the row.
    decay_factors: Matrix
    # The inner product of the mean delta with its whitened form.
    slope: float
    gain: float


class _StepComputation:
    def __init__(
        self,
        config: AdaptiveConfig,
        rules: FormatRules,
        inputs: StepInput,
        download_encoding: str,
        upload_encoding: str,
    ) -> None:
        self._config, self._rules, self._inputs = config, rules, inputs
        self._deltas = {
            name: np.ascontiguousarray(delta)
            for name, delta in self._split_matrices(inputs.mean_delta).items()
        }
        self._row_count = sum(len(delta) for delta in self._deltas.values() if delta.shape[1] > 1)
        self._update_count, self._update_norm = _describe_updates(inputs)
        self.next_state: Tensors = {}
        self._exempt_tensors = self._find_exempt_tensors()
        self._is_untrained = self._detect_untrained_start()
        self._is_bounded = rules.bounds_adaptive_steps and not self._is_untrained
        self._max_amplification = step_bounds.compute_max_amplification(
            min(self._update_count, _MAX_UPDATE_COUNT)
        )
        # The parts of the mean delta that are applied as they are.
        self._device_decays: dict[str, Matrix] = {}
        if rules.bounds_adaptive_steps:
            self.next_state["is_untrained"] = np.array([self._is_untrained], np.float32)
            self._separate_device_decays(download_encoding, upload_encoding)

    def compute_step(self) -> Vector:
        inputs = self._inputs
        rate_state = RateState(*map(float, inputs.state.get("rate", ())))
        agreement, gains = self._measure_agreement(rate_state)
        directions = {
            name: self._compute_direction(name, gain, rate_state.rate)
            for name, gain in gains.items()
        }
        norms = [item.scale * _compute_norm(item.values) for item in directions.values()]
        measurements = Measurements(
            agreement,
            self._update_count,
            self._update_norm,
            slope=math.fsum(item.scale * item.slope for item in directions.values()),
            step_norm=_compute_norm(np.array(norms)),
            max_step_norm=self._compute_max_norm(inputs.mean_delta),
            is_untrained=self._is_untrained and rate_control.is_chance_level(inputs.metrics),
        )
        rate_state = rate_control.advance_rate(
            self._config, self._rules, rate_state, inputs, measurements
        )
        self.next_state["rate"] = np.array(rate_state, np.float32)

        step = np.empty_like(inputs.mean_delta)
        for name, matrix in self._split_matrices(step).items():
            matrix[...] = self._compute_tensor_step(name, directions[name], rate_state.rate)
            if name in self._device_decays:
                matrix += self._device_decays[name]
        return step

    def _find_exempt_tensors(self) -> set[str]:
        """Return the tensors that have no step bounds even if the others are pretrained."""
        inputs = self._inputs
        if not self._rules.bounds_adaptive_steps:
            return set()
        if inputs.step_number > 1:
            return {name for name in self._deltas if any(inputs.state.get(f"gain/{name}", ())[3:])}
        parameters = {
            name: whitening.view_as_tall_matrix(inputs.model[name], inputs.model[name].shape)
            for name in self._deltas
        }
        return small_initialization.find_untrained_tensors(parameters, self._deltas, inputs.metrics)

    def _has_bounds(self, name: str) -> bool:
        return self._is_bounded and name not in self._exempt_tensors

    def _detect_untrained_start(self) -> bool:
        if self._inputs.get_moment("is_untrained").any():
            return True
        if self._inputs.step_number > 1:
            return False
        if self._exempt_tensors and self._exempt_tensors == self._deltas.keys():
            return True
        if not rate_control.is_chance_level(self._inputs.metrics):
            return False
        # A pretrained model with a new output layer is at chance level too.
        return not self._rules.bounds_adaptive_steps or not any(
            whitening.has_correlated_columns(self._copy_parameters(name)) for name in self._deltas
        )

    def _separate_device_decays(self, download_encoding: str, upload_encoding: str) -> None:
        """Weight decay is all that changes an unused row, and normalized it would erase the row."""
        for name, delta in self._deltas.items():
            parameters, axis_count = self._copy_parameters(name), self._inputs.model[name].ndim
            decay = step_bounds.estimate_device_decay(delta, parameters, axis_count)
            if download_encoding in step_bounds.COARSE_ENCODINGS:
                # Devices decay their quantized copy, unless they accept only float32.
                parameters = self._quantize_parameters(name, download_encoding)
                coarse_decay = step_bounds.estimate_device_decay(delta, parameters, axis_count)
                if _compute_norm(delta - coarse_decay) < _compute_norm(delta - decay):
                    decay = coarse_decay
            if upload_encoding in rounded_decay.ERROR_FRACTIONS:
                decay = np.where(
                    self._find_rounded_decay(name, decay, upload_encoding), delta, decay
                )
            if decay.any():
                self._device_decays[name], self._deltas[name] = decay, delta - decay

    def _find_rounded_decay(self, name: str, fitted_decay: Matrix, encoding: str) -> NDArray[Any]:
        tensor = self._inputs.model[name]
        # Blocks and slices follow the tensor's own layout.
        delta, remainder = np.empty(tensor.shape), np.empty(tensor.shape)
        view_matrix = partial(whitening.view_as_tall_matrix, shape=tensor.shape)
        view_matrix(delta)[...] = self._deltas[name]
        np.subtract(self._deltas[name], fitted_decay, out=view_matrix(remainder))
        return view_matrix(rounded_decay.find_rounded_decay(delta, remainder, tensor, encoding))

    def _compute_max_norm(self, delta: NDArray[Any]) -> float:
        return self._max_amplification * _compute_norm(delta) if self._is_bounded else math.inf

    def _copy_parameters(self, name: str) -> Matrix:
        tensor = self._inputs.model[name]
        return np.array(whitening.view_as_tall_matrix(tensor, tensor.shape), float, order="C")

    def _quantize_parameters(self, name: str, encoding: str) -> Matrix:
        tensor = self._inputs.model[name]
        blocks = quantize_values(tensor.ravel(), encoding, None)
        values = dequantize_values(blocks, encoding, tensor.size)
        return np.array(whitening.view_as_tall_matrix(values, tensor.shape), float, order="C")

    def _measure_agreement(self, rate_state: RateState) -> tuple[float, dict[str, float]]:
        """Return the agreement of the previous step, and each tensor's next gain."""
        gains, before, after = {}, {}, {}
        for name, delta in self._deltas.items():
            gains[name], scale, slope = map(
                float, self._inputs.state.get(f"gain/{name}", (1, 0, 0))[:3]
            )
            next_slope = compute_inner_product(delta, self._get_state("first", name, delta))
            before[name], after[name] = scale * slope + TINY, scale * next_slope
        agreement = math.fsum(after.values()) / (math.fsum(before.values()) + TINY)
        return agreement, {
            name: rate_control.adapt_gain(gain, after[name] / before[name], agreement, rate_state)
            for name, gain in gains.items()
        }

    def _compute_direction(self, name: str, gain: float, previous_rate: float) -> _Direction:
        delta, beta = self._deltas[name], self._config.beta1
        powers = compute_row_powers(delta)
        values, activities = self._whiten_delta(name, powers)
        slope = max(0.0, compute_inner_product(delta, values))
        column_gain = self._adapt_column_gain(name, values) if delta.shape[1] > 1 else None
        self._update_average("first", name, values, beta, _NESTEROV_FRACTION * (1 - beta), _CAUTION)
        if column_gain is not None:
            max_norm = _MAX_NORM_GAIN * _compute_norm(values)
            values = multiply_blocks(values, column_gain)
            values *= min(1.0, max_norm / (_compute_norm(values) + TINY))
        # Momentum can point uphill, and a slope near 0 would make the agreement arbitrary.
        momentum_slope = compute_inner_product(delta, self.next_state[f"first/{name}"])
        momentum_slope = max(momentum_slope, _MIN_SLOPE_FRACTION * slope)
        row_factor = _compute_row_factor(powers) if self._rules.scales_by_row_count else 1.0
        rms = whitening.compute_rms(self._inputs.model[name])
        if self._rules.bounds_adaptive_steps and rms > step_bounds.MAX_ORDINARY_RMS:
            parameters = self._copy_parameters(name)
            rms = min(rms, step_bounds.compute_max_parameter_rms(delta, parameters))
        scale = _compute_scale(rms, delta, self._row_count)
        if self._has_bounds(name):
            sizes = whitening.compute_rms(delta), rms
            scale = min(scale, step_bounds.compute_max_scale(*sizes, self._max_amplification))
            # A gain that grew while the bounds held the step would overshoot without them.
            step_norm = previous_rate * scale * row_factor * _compute_norm(values)
            gain = min(gain, max(1.0, self._compute_max_norm(delta) / (step_norm + TINY)))
        scale = gain * scale * row_factor
        # A fourth value marks an exempt tensor. A key of its own would enlarge the state's header.
        gain_state = [gain, scale, momentum_slope] + [1.0] * (name in self._exempt_tensors)
        self.next_state[f"gain/{name}"] = np.array(gain_state, np.float32)
        # Small steps could not restore what the full weight decay removes.
        decay = min(1.0, gain * gain) * _compute_width_factor(delta) * row_factor
        # A normalization's gain must stay near 1 (journal/fewer-rounds.md).
        if delta.shape[1] == 1 and not self._rules.decays_vectors:
            decay = 0.0
        return _Direction(values, scale, activities * decay, slope, gain)

    def _whiten_delta(self, name: str, powers: Matrix) -> tuple[Matrix, Matrix]:
        """Return the whitened delta, and per row how far it is above the epsilons, from 0 to 1."""
        delta, second = self._deltas[name], powers.copy()
        self._update_average("second", name, second, _ROW_POWER_DECAY)
        epsilon = _UPDATE_EPSILON * self._update_norm / math.sqrt(self._inputs.mean_delta.size)
        tensor_epsilon = _TENSOR_EPSILON * whitening.compute_rms(np.sqrt(second))
        divisors = second + (epsilon * epsilon + tensor_epsilon * tensor_epsilon + TINY)
        values = delta / np.sqrt(divisors)
        if delta.shape[1] > 1:
            values = self._decorrelate_matrix(name, values)
            before, after = np.sqrt(powers / divisors), np.sqrt(compute_row_powers(values) + TINY)
            # The matrix keeps its norm, but a row that few devices changed must stay small.
            factor = _compute_norm(before) / _compute_norm(after)
            values *= np.minimum(factor, _MAX_ROW_AMPLIFICATION * before / after)
        return values, second / divisors

    def _decorrelate_matrix(self, name: str, values: Matrix) -> Matrix:
        """Apply Shampoo's inverse roots to both sides, or the whole inverse to the columns."""
        is_two_sided = len(values) <= _MAX_ASPECT_RATIO * values.shape[1]
        invert = (
            preconditioner.compute_inverse_root if is_two_sided else preconditioner.compute_inverse
        )

        def compute_multiplier(kind: str, matrix: Matrix) -> Matrix:
            gram = compute_correlations(matrix, matrix)
            self._update_average(kind, name, gram, self._config.beta2)
            return map_blocks(partial(invert, damping=self._config.damping), gram)

        column_multiplier = compute_multiplier("column_gram", values)
        if is_two_sided:
            row_multiplier = compute_multiplier("row_gram", values.T)
            values = preconditioner.multiply_row_blocks(values, row_multiplier)
        return multiply_blocks(values, column_multiplier)

    def _adapt_column_gain(self, name: str, values: Matrix) -> Matrix:
        momentum = self._get_state("first", name, values).astype(float)
        correlations = compute_correlations(values, momentum)
        log_gain = self._get_state("column_gain", name, correlations).astype(float)
        rate = rate_control.compute_column_gain_rate(self._inputs.step_number, self._update_count)
        advance = partial(preconditioner.advance_log_gain, rate=rate)
        log_gain = map_blocks(advance, log_gain, correlations)
        self.next_state[f"column_gain/{name}"] = log_gain.astype(np.float32)
        return map_blocks(preconditioner.compute_gain, log_gain)

    def _compute_tensor_step(self, name: str, direction: _Direction, rate: float) -> Matrix:
        """Overwrites `direction.values`."""
        step, delta, size = direction.values, self._deltas[name], rate * direction.scale
        # Noise adds to the squared norm in proportion to the squared rate.
        decay = self._config.weight_decay * rate * rate
        decays = min(decay, 1.0) * direction.decay_factors
        parameters = self._copy_parameters(name)
        if self._has_bounds(name):
            amplification: float | Matrix = self._max_amplification
            if name in self._device_decays:
                amplification = step_bounds.limit_remainder_amplification(
                    delta, self._device_decays[name], self._max_amplification
                )
            limits = step_bounds.compute_step_limits(
                delta, parameters, amplification, rate * direction.gain
            )
            parameters *= step_bounds.compute_decay_factors(limits, size)
        elif self._rules.bounds_adaptive_steps:
            parameters *= step_bounds.compute_activities(delta)
        whitening.combine_rows(step, size, parameters, -decays)
        if self._has_bounds(name):
            np.clip(step, -limits, limits, out=step)
        weight = _AVERAGE_ORDER / (_AVERAGE_ORDER - 1 + self._inputs.step_number)
        progress = (self._inputs.step_number - _FIRST_LATE_STEP) / (
            _LAST_LATE_STEP - _FIRST_LATE_STEP
        )
        increase = (self._rules.late_average_fraction - _AVERAGE_FRACTION) * min(
            max(progress, 0), 1
        )
        lag = self._get_state("lag", name, step)
        self.next_state[f"lag/{name}"] = whitening.average_step(
            step, lag, max(weight, _MIN_AVERAGE_WEIGHT), _AVERAGE_FRACTION + increase
        )
        return step

    def _update_average(
        self,
        kind: str,
        name: str,
        values: Matrix,
        beta: float,
        kept_fraction: float = 0.0,
        caution: float = 0.0,
    ) -> None:
        weight = (1 - beta) / self._inputs.get_bias_correction(beta)
        self.next_state[f"{kind}/{name}"] = whitening.mix_average(
            values, self._get_state(kind, name, values), weight, kept_fraction, caution
        )

    def _get_state(self, kind: str, name: str, template: Matrix) -> NDArray[np.float32]:
        stored = self._inputs.state.get(f"{kind}/{name}")
        return np.zeros(template.shape, np.float32) if stored is None else stored

    def _split_matrices(self, vector: Vector) -> dict[str, Matrix]:
        return {
            name: whitening.view_as_tall_matrix(tensor, tensor.shape)
            for name, tensor in sorted(split_vector(vector, get_schema(self._inputs.model)).items())
            if tensor.size
        }


def _describe_updates(inputs: StepInput) -> tuple[float, float]:
    """Return the number of uncorrelated updates that would be as noisy, and their typical norm."""
    count, mean_norm = inputs.effective_update_count, _compute_norm(inputs.mean_delta) + TINY
    # `update_norm` includes statistics and controls. The trained tensors' part is at most the norm
    # that would leave the whole mean delta as sampling noise.
    norm = min(inputs.update_norm, mean_norm * math.sqrt(count))
    coherence = mean_norm / max(norm, mean_norm)
    return max(count, (count - 1) / (1 - coherence * coherence + 1e-6)), norm


def _compute_scale(parameter_rms: float, delta: Matrix, total_row_count: int) -> float:
    # The changes of all tensors add up in the model's output.
    root_share = math.sqrt(len(delta) / max(len(delta), total_row_count))
    scale = _VECTOR_SCALE * root_share
    if delta.shape[1] > 1:
        # With a step proportional to the RMS itself, a tensor could grow exponentially.
        rms = max(parameter_rms, _MIN_MATRIX_RMS)
        scale = _MATRIX_SCALE * math.sqrt(rms * root_share * math.sqrt(root_share))
    return max(scale * _compute_width_factor(delta), whitening.compute_rms(delta))


def _compute_width_factor(delta: Matrix) -> float:
    """An output sums over a matrix's width, so a wide matrix needs a smaller step per value."""
    return math.sqrt(min(1.0, _REFERENCE_WIDTH / delta.shape[1]))


def _compute_row_factor(powers: Matrix) -> float:
    """The changes of many units add up too. Few words hold most of a vocabulary's power."""
    total = math.fsum(powers.ravel().tolist()) + TINY
    # The inverse of the effective number of rows.
    concentration = whitening.compute_squared_norm(powers.ravel() / total)
    return max(_MIN_ROW_FACTOR, math.sqrt(min(1.0, _REFERENCE_ROW_COUNT * concentration or 1.0)))


def _compute_norm(values: NDArray[Any]) -> float:
    return math.sqrt(whitening.compute_squared_norm(values.ravel()))
