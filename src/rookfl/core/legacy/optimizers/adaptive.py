"""`adaptive` in formats 3 to 5, where format 5 has fixed bounds for a model that seems trained."""

import math
from dataclasses import dataclass
from functools import cached_property, partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from rookfl.core.legacy.optimizers import rounded_decay, small_initialization, step_bounds
from rookfl.core.legacy.rules import FormatRules
from rookfl.core.optimizer_interface import StepInput, Vector
from rookfl.core.optimizers import rate_control, whitening
from rookfl.core.optimizers.adaptive import (
    COARSE_ENCODINGS,
    Direction,
    StepComputation,
    compute_norm,
    quantize_tensor,
)
from rookfl.core.optimizers.averaging import Averaging
from rookfl.core.optimizers.preconditioner import TINY
from rookfl.core.optimizers.rate_control import Measurements, RateState
from rookfl.core.optimizers.step_bounds import compute_decay_factors
from rookfl.core.optimizers.step_scales import (
    compute_row_factor,
    compute_scale,
    compute_width_factor,
)
from rookfl.core.optimizers.whitened import is_model_trained
from rookfl.core.optimizers.whitening import Matrix
from rookfl.core.settings.optimizer import AdaptiveConfig
from rookfl.tensors import Tensors


@dataclass(frozen=True)
class AdaptiveOptimizer:
    config: AdaptiveConfig
    rules: FormatRules
    download_encoding: str = "float32"
    upload_encoding: str = "float32"

    def compute_step(self, inputs: StepInput) -> tuple[Vector, Tensors]:
        computation = _StepComputation(self, inputs)
        return computation.compute_step(), computation.next_state


class _StepComputation(StepComputation):
    def __init__(self, optimizer: AdaptiveOptimizer, inputs: StepInput) -> None:
        self._rules = rules = optimizer.rules
        self._averaging = Averaging(0.65, rules.late_average_fraction, 6)
        super().__init__(optimizer.config, inputs)
        self._is_bounded = rules.bounds_adaptive_steps and not self._is_untrained
        if rules.bounds_adaptive_steps:
            self.next_state["is_untrained"] = np.array([self._is_untrained], np.float32)
            self._separate_device_decays(optimizer.download_encoding, optimizer.upload_encoding)

    @cached_property
    def _exempt_tensors(self) -> set[str]:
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

    def _is_accelerated(self, name: str) -> bool:
        return False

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
        return not (self._rules.bounds_adaptive_steps and is_model_trained(self._inputs.model))

    def _separate_device_decays(self, download_encoding: str, upload_encoding: str) -> None:
        """Weight decay is all that changes an unused row, and normalized it would erase the row."""
        for name, delta in self._deltas.items():
            parameters, axis_count = self._copy_parameters(name), self._inputs.model[name].ndim
            decay = step_bounds.estimate_device_decay(delta, parameters, axis_count)
            if download_encoding in COARSE_ENCODINGS:
                # Devices decay their quantized copy, unless they accept only float32.
                parameters = whitening.view_as_tall_matrix(
                    quantize_tensor(self._inputs.model[name], download_encoding),
                    self._inputs.model[name].shape,
                ).astype(float, order="C")
                coarse_decay = step_bounds.estimate_device_decay(delta, parameters, axis_count)
                if compute_norm(delta - coarse_decay) < compute_norm(delta - decay):
                    decay = coarse_decay
            if upload_encoding in rounded_decay.ERROR_FRACTIONS:
                decay = np.where(
                    self._find_rounded_decay(name, decay, upload_encoding), delta, decay
                )
            if decay.any():
                self._penalties[name], self._deltas[name] = decay, delta - decay

    def _find_rounded_decay(self, name: str, fitted_decay: Matrix, encoding: str) -> NDArray[Any]:
        tensor = self._inputs.model[name]
        # Blocks and slices follow the tensor's own layout.
        delta, remainder = np.empty(tensor.shape), np.empty(tensor.shape)
        view_matrix = partial(whitening.view_as_tall_matrix, shape=tensor.shape)
        view_matrix(delta)[...] = self._deltas[name]
        np.subtract(self._deltas[name], fitted_decay, out=view_matrix(remainder))
        return view_matrix(rounded_decay.find_rounded_decay(delta, remainder, tensor, encoding))

    def _compute_max_norm(self, delta: NDArray[Any]) -> float:
        return self._max_amplification * compute_norm(delta) if self._is_bounded else math.inf

    def _advance_rate(self, state: RateState, measurements: Measurements) -> RateState:
        inputs = self._inputs
        starts_fast = self._rules.starts_fast and rate_control.is_chance_level(inputs.metrics)
        starts_fast &= inputs.metrics.get("accuracy") != 0
        measured = measurements._replace(is_untrained=self._is_untrained and starts_fast)
        max_rate = self._compute_max_norm(inputs.mean_delta) / (measured.step_norm + TINY)
        return rate_control.advance_rate(self._config, state, inputs, measured, max_rate)

    def _size_direction(
        self, name: str, gain: float, values: Matrix, powers: Matrix
    ) -> tuple[float, float, float]:
        rules, delta = self._rules, self._deltas[name]
        row_factor = compute_row_factor(powers) if rules.scales_by_row_count else 1.0
        if rules.bounds_adaptive_steps:
            rms = self._measure_rms(name)
        else:
            rms = whitening.compute_rms(self._inputs.model[name])
        scale = compute_scale(rms, delta, self._row_count)
        if self._has_bounds(name):
            sizes = whitening.compute_rms(delta), rms
            scale = min(scale, step_bounds.compute_max_scale(*sizes, self._max_amplification))
            previous_rate = float(self._inputs.state.get("rate", (0,))[0])
            step_norm = previous_rate * scale * row_factor * compute_norm(values)
            gain = min(gain, max(1.0, self._compute_max_norm(delta) / (step_norm + TINY)))
        decay = min(1.0, gain * gain) * compute_width_factor(delta) * row_factor
        has_decay = delta.shape[1] > 1 or rules.decays_vectors
        return gain, gain * scale * row_factor, decay if has_decay else 0.0

    def _compute_iterate_step(self, name: str, direction: Direction, rate: float) -> Matrix:
        delta, parameters = self._deltas[name], self._copy_parameters(name)
        if name in self._exempt_tensors:
            key = f"gain/{name}"
            self.next_state[key] = np.append(self.next_state[key], np.float32(1))
        if not self._has_bounds(name):
            if self._rules.bounds_adaptive_steps:
                parameters *= step_bounds.compute_activities(delta)
            return self._add_weight_decay(direction, rate, parameters)
        amplification: float | Matrix = self._max_amplification
        if name in self._penalties:
            amplification = step_bounds.limit_remainder_amplification(
                delta, self._penalties[name], self._max_amplification
            )
        limits = step_bounds.compute_step_limits(
            delta, parameters, amplification, rate * direction.gain
        )
        parameters *= compute_decay_factors(limits, rate * direction.scale)
        step = self._add_weight_decay(direction, rate, parameters)
        return np.clip(step, -limits, limits, out=step)
