"""The interface of a server optimizer, built in or from a plugin (docs/optimizers.md).

`mean_delta` points in the direction of lower loss, and a step is added to the model.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field
from decimal import Context, Decimal
from typing import Protocol

import numpy as np
from numpy.typing import NDArray

from rookfl.tensors import Tensors

Vector = NDArray[np.float64]

# Stored versions were derived with a bias correction that is constant beyond this many steps.
_MAX_BIAS_CORRECTION_STEPS = 10_000
# With this many digits a power rounds to the same float as the exact one, in constant time.
_POWER_DIGIT_COUNT = 120


@dataclass(frozen=True)
class ReleaseInfo:
    """The public properties of a private round."""

    # Of the round's independent noise, per value of the mean delta.
    noise_deviation: float = 0.0
    # Starts at 1, and continues after a rollback.
    round_number: int = 1
    # Whether the devices trained the model of version 0.
    is_initial_model: bool = False
    # `Manifest.random_tensors`, or None before format 5.
    random_tensors: tuple[str, ...] | None = None


@dataclass(frozen=True)
class StepInput:
    """What one published round gives the optimizer."""

    model: Tensors
    # The tensors of `model`, flattened and concatenated in ascending order of name.
    mean_delta: Vector
    # The state that the previous step returned. It is empty if `step_number` is 1.
    state: Tensors
    step_number: int
    # The number of equally weighted, noiseless updates whose mean would have the same variance.
    effective_update_count: float
    # The weighted mean norm of the clipped updates. In a private job, the clip norm.
    update_norm: float = 1.0
    # The means of the metrics that devices reported for `model`. A private job has none here.
    metrics: Mapping[str, float] = field(default_factory=dict)
    # A job without privacy has the default.
    release: ReleaseInfo = field(default_factory=ReleaseInfo)
    # `RoundPlan.publishes_average`, which only the default optimizer's jobs have.
    publishes_average: bool = False

    def get_moment(self, name: str) -> Vector:
        """Return a tensor of `state` in float64, or 0 if there is none."""
        return np.asarray(self.state.get(name, 0.0), np.float64)

    def get_bias_correction(self, beta: float) -> float:
        """Return `1 - beta ** step_number`."""
        # The C library's pow() may differ between machines in the last bit; a decimal one cannot.
        context = Context(_POWER_DIGIT_COUNT)
        power = context.power(Decimal(beta), min(self.step_number, _MAX_BIAS_CORRECTION_STEPS))
        return float(context.subtract(1, power))


class ServerOptimizer(Protocol):
    def compute_step(self, inputs: StepInput) -> tuple[Vector, Tensors]:
        """Return the change to the model, shaped like `mean_delta`, and the next state.

        Equal inputs must give equal bits on every machine, or verification fails.
        """


class OptimizerError(ValueError):
    """A plugin is not installed, refuses its options, raises or returns an invalid result."""
