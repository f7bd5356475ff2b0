"""Server optimizers: the step that a round's mean delta causes.

Only exactly rounded operations are used, so every machine derives the same step.
"""

from collections.abc import Collection
from dataclasses import dataclass

import numpy as np

from rookfl.core.optimizer_interface import ServerOptimizer, StepInput
from rookfl.core.optimizer_interface import Vector as Vector
from rookfl.core.optimizers.adaptive import AdaptiveOptimizer
from rookfl.core.optimizers.plugins import PluginOptimizer
from rookfl.core.optimizers.whitened import convert_to_adaptive
from rookfl.core.settings.optimizer import (
    AdamConfig,
    AdaptiveConfig,
    AverageConfig,
    OptimizerConfig,
    PluginConfig,
    WhitenedConfig,
    YogiConfig,
)
from rookfl.core.settings.privacy import resolve_whitened_config
from rookfl.tensors import Tensors


@dataclass(frozen=True)
class AverageOptimizer:
    config: AverageConfig

    def compute_step(self, inputs: StepInput) -> tuple[Vector, Tensors]:
        config = self.config
        if config.momentum == 0:
            return config.learning_rate * inputs.mean_delta, {}
        velocity = config.momentum * inputs.get_moment("velocity") + inputs.mean_delta
        return config.learning_rate * velocity, {"velocity": velocity.astype(np.float32)}


@dataclass(frozen=True)
class AdamOptimizer:
    config: AdamConfig

    def compute_step(self, inputs: StepInput) -> tuple[Vector, Tensors]:
        config, delta = self.config, inputs.mean_delta
        first = config.beta1 * inputs.get_moment("first") + (1 - config.beta1) * delta
        second = self._update_second_moment(inputs.get_moment("second"), delta**2)
        corrected_first = first / inputs.get_bias_correction(config.beta1)
        corrected_second = second / inputs.get_bias_correction(config.beta2)
        direction = corrected_first / (np.sqrt(corrected_second) + config.epsilon)
        next_state = {"first": first.astype(np.float32), "second": second.astype(np.float32)}
        return get_adam_learning_rate(config, inputs.step_number) * direction, next_state

    def _update_second_moment(self, second: Vector, squares: Vector) -> Vector:
        return self.config.beta2 * second + (1 - self.config.beta2) * squares


class YogiOptimizer(AdamOptimizer):
    def _update_second_moment(self, second: Vector, squares: Vector) -> Vector:
        change: Vector = (1 - self.config.beta2) * squares * np.sign(squares - second)
        return second + change


def create_optimizer(
    config: OptimizerConfig,
    download_encoding: str = "float32",
    upload_encoding: str = "float32",
    has_differences: bool = False,
) -> ServerOptimizer:
    """For a job without privacy. Raises `OptimizerError`, as a plugin's `compute_step` does."""
    options = download_encoding, upload_encoding, has_differences
    match config:
        case AdaptiveConfig():
            return AdaptiveOptimizer(config, *options)
        case WhitenedConfig():
            adaptive_config = convert_to_adaptive(resolve_whitened_config(config))
            return AdaptiveOptimizer(adaptive_config, *options)
        case YogiConfig():
            return YogiOptimizer(config)
        case AdamConfig():
            return AdamOptimizer(config)
        case AverageConfig():
            return AverageOptimizer(config)
        case PluginConfig():
            return PluginOptimizer(config)


def compute_effective_update_count(weights: Collection[int], noise_power: float = 0.0) -> float:
    """`noise_power` is the squared norm of noise added to the mean, over the squared clip norm."""
    return 1 / (sum(weight * weight for weight in weights) / sum(weights) ** 2 + noise_power)


def is_state_compatible(config: OptimizerConfig, previous: OptimizerConfig) -> bool:
    """Return whether the optimizer of `config` can continue from a state that `previous` left."""
    if isinstance(config, PluginConfig) and isinstance(previous, PluginConfig):
        return config.name == previous.name
    return type(config) is type(previous)


def get_adam_learning_rate(config: AdamConfig, step_number: int) -> float:
    warmup = min(1.0, step_number / config.warmup_rounds)
    decay = max(config.min_rate_fraction, 1 - (step_number - 1) / config.decay_rounds)
    return config.learning_rate * warmup * decay
