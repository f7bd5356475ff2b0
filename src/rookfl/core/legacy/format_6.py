"""The rules of format 6 that live rounds no longer have. Nothing here may change."""

from functools import partial
from typing import Any

from msgspec import UNSET, structs

from rookfl.core.aggregation import planning, secure_rounds
from rookfl.core.config import JobConfig
from rookfl.core.legacy.optimizers.class_priors import estimate_log_priors
from rookfl.core.legacy.secure_sums import NoiseFilter
from rookfl.core.optimizer_interface import ServerOptimizer, StepInput
from rookfl.core.optimizers import adaptive, rate_control
from rookfl.core.optimizers.whitening import Matrix
from rookfl.core.records.manifest import LearningState
from rookfl.core.versions import model_step
from rookfl.core.versions.publication import Derivation
from rookfl.tensors.quantization import is_narrow


class _StepComputation(adaptive.StepComputation):
    def _averages_penalties(self) -> bool:
        return False

    def _is_at_chance_level(self) -> bool:
        inputs = self._inputs
        if inputs.metrics.get("accuracy") != 0:
            return super()._is_at_chance_level()
        # A vocabulary is the longest axis of a model's layers.
        layers = (tensor for tensor in inputs.model.values() if not is_narrow(tensor.shape))
        class_count = max([1, *(length for tensor in layers for length in tensor.shape)])
        return rate_control.is_chance_level({**inputs.metrics, "accuracy": 1 / class_count})

    def _compute_iterate_step(
        self, name: str, direction: adaptive.Direction, rate: float
    ) -> Matrix:
        step = super()._compute_iterate_step(name, direction, rate)
        if not self._is_untrained:
            return step
        priors = estimate_log_priors(self._deltas[name], self._update_count)
        return step if priors is None else priors


class AdaptiveOptimizer(adaptive.AdaptiveOptimizer):
    def create_computation(self, inputs: StepInput) -> adaptive.StepComputation:
        return _StepComputation(self.config, inputs)


def _create_optimizer(config: JobConfig) -> ServerOptimizer:
    optimizer = model_step.create_optimizer(config)
    is_adaptive = isinstance(optimizer, adaptive.AdaptiveOptimizer)
    return AdaptiveOptimizer(**vars(optimizer)) if is_adaptive else optimizer


def advance_learning_state(*arguments: Any, **options: Any) -> LearningState:
    """Without `norm_bounds`, the next plan clips at the typical norm."""
    state = planning.advance_learning_state(*arguments, **options)
    return structs.replace(state, norm_bounds=UNSET)


class Format6Derivation(Derivation):
    advance_learning_state = staticmethod(advance_learning_state)
    decode_sum = staticmethod(partial(secure_rounds.decode_sum, filter_type=NoiseFilter))
    apply_mean_delta = staticmethod(
        partial(model_step.apply_mean_delta, create_optimizer=_create_optimizer)
    )
