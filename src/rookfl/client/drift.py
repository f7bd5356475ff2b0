"""Local SGD steps with the job's drift correction (docs/learning.md, "Drift correction")."""

from collections.abc import Callable, Mapping

import numpy as np
from numpy.typing import ArrayLike

from rookfl.client.training import AssignedTraining, Metrics, TrainingResult
from rookfl.core.config import TrainingSettings
from rookfl.tensors import Tensors

Gradients = Mapping[str, ArrayLike]


class DriftCorrection:
    """Trains `model` in place with the proximal term and, if the job has them, the controls.

    `compute_gradients` returns the gradient of the unchanged `model` over the device's data. It is
    called once, here, and only in a job with `control_variates`.
    """

    def __init__(
        self, model: Tensors, settings: TrainingSettings, compute_gradients: Callable[[], Gradients]
    ) -> None:
        self._model = model
        self._base = {name: tensor.copy() for name, tensor in model.items()}
        self._proximal_mu = float(settings.get("proximal_mu", 0))
        self._rate_sums: dict[str, float] = {}
        self._gradients: Tensors = {}
        controls = settings.controls if isinstance(settings, AssignedTraining) else {}
        if controls:
            # These are copies, because a framework reuses its gradient buffers in each step.
            self._gradients = {
                name: np.asarray(gradient, np.float32).copy()
                for name, gradient in compute_gradients().items()
            }
        self._corrections = {
            name: controls[name] - gradient
            for name, gradient in self._gradients.items()
            # A control of zeros, as in version 0, is no estimate of the mean gradient.
            if name in controls and controls[name].any()
        }

    def apply_step(self, gradients: Gradients, learning_rate: float) -> None:
        """Take one SGD step. A tensor that `gradients` omits does not move."""
        for name, gradient in gradients.items():
            tensor = self._model[name]
            direction = np.asarray(gradient) + self._proximal_mu * (tensor - self._base[name])
            if name in self._corrections:
                direction += self._corrections[name]
                self._rate_sums[name] = self._rate_sums.get(name, 0.0) + learning_rate
            tensor -= learning_rate * direction

    def create_result(self, example_count: int, metrics: Metrics | None = None) -> TrainingResult:
        # The controls are one round old. They choose where the gradients are taken, and are then
        # removed, or the mean delta would repeat the previous round's.
        trained = self._model | {
            name: self._model[name] + rate_sum * self._corrections[name]
            for name, rate_sum in self._rate_sums.items()
        }
        return TrainingResult(
            trained, example_count, metrics=metrics or {}, gradients=self._gradients
        )
