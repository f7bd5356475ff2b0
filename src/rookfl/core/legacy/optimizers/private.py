"""`whitened` in a private job of formats 3 to 5, which published its iterates."""

import numpy as np

from rookfl.core.optimizer_interface import StepInput, Vector
from rookfl.core.privacy import optimizer
from rookfl.tensors import Tensors


class PrivateOptimizer(optimizer.PrivateOptimizer):
    def compute_step(self, inputs: StepInput) -> tuple[Vector, Tensors]:
        random_names, momentum_age = inputs.release.random_tensors, inputs.release.round_number
        is_controlled = False
        if random_names is None:
            is_controlled, momentum_age = self._is_rate_controlled(inputs), inputs.step_number
            random_names = () if is_controlled else tuple(inputs.model)
        step, state = optimizer.compute_iterate_step(
            self.config, inputs, random_names, momentum_age
        )
        is_controlled = is_controlled or "control" in state
        return step, {"fine_tune": np.array([is_controlled], np.float32)} | state

    def _is_rate_controlled(self, inputs: StepInput) -> bool:
        """Return False if the rate is that of the schedule, before format 5."""
        if "fine_tune" in inputs.state:
            # Format 2 stores this too, so an upgraded job continues its schedule.
            return bool(self.config.fine_tune or inputs.state["fine_tune"][0])
        # `fine_tune = false` describes version 0, and not the model that a rollback restores.
        return not (self.config.fine_tune is False and inputs.release.is_initial_model)
