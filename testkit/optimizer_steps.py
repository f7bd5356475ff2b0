"""One step of an optimizer, without a job."""

import math

from rookfl.core.optimizer_interface import StepInput
from rookfl.core.optimizers.dispatch import create_optimizer


def compute_step(
    config, state, model, mean_delta, step_number, effective_update_count=math.inf, update_norm=1.0
):
    """Return the change to `model` and the next state. `StepInput` describes the arguments."""
    inputs = StepInput(model, mean_delta, state, step_number, effective_update_count, update_norm)
    return create_optimizer(config).compute_step(inputs)
