"""FedAdam with an embedding rate and a running average. journal/real-text.md has its tuning."""

import itertools
from unittest import mock

import numpy as np

from rookfl.core.config import AdamConfig, JobConfig
from rookfl.core.optimizers.dispatch import AdamOptimizer
from rookfl.simulator.virtual.job import VirtualJob
from rookfl.tensors import flatten_tensors

# Epochs, learning rate and weight decay. The run that is best on validation authors counts.
BASELINE_SETTINGS = [(24, 0.02, 0.03), (48, 0.01, 0.01)]
# Each key's value for the LSTM, then for the transformer.
_FEDADAM_VALUES = {
    "local_rate": (0.533, 0.376),
    "max_step_count": (7, 6),
    "max_example_count": (25, 18),
    "learning_rate": (0.0226, 0.0305),
    "embedding_factor": (12.8, 31.9),
    "vector_factor": (6.02, 2.04),
    "beta1": (0.634, 0.606),
    "beta2": (0.823, 0.831),
    "warmup_rounds": (1, 1),
    "decay_rounds": (122, 124),
    "min_rate_fraction": (0.0928, 0.0869),
    "average_power": (12.9, 14.5),
}
FEDADAM_SETTINGS = {
    preset: {key: values[index] for key, values in _FEDADAM_VALUES.items()}
    for index, preset in enumerate(["lstm-small", "transformer-small"])
}


def create_fedadam_job(task, settings):
    """Devices do their full work and upload all rows, with dropout correction and clipping."""
    settings = dict(settings)
    embedding_factor, vector_factor = (
        settings.pop("embedding_factor"),
        settings.pop("vector_factor"),
    )
    task.compute_accuracies = _create_average_scorer(task, settings.pop("average_power"))
    training = {"max_step_count": settings.pop("max_step_count"), "proximal_mu": 0.1}
    config = JobConfig(
        short_round_count=0,
        min_row_fraction=1.0,
        download_differences=False,
        reject_outliers=False,
        training=training | {"learning_rate": settings.pop("local_rate")},
        max_example_count=settings.pop("max_example_count"),
        optimizer=AdamConfig(**settings),
    )
    factors = {
        name: np.full(shape, vector_factor if len(shape) == 1 else 1.0)
        for name, shape in task.architecture.schema.items()
    }
    factors["embedding.weight"] *= embedding_factor

    def compute_scaled_step(optimizer, inputs, compute_step=AdamOptimizer.compute_step):
        step, state = compute_step(optimizer, inputs)
        return flatten_tensors(factors) * step, state

    class FedAdamJob(VirtualJob):
        @mock.patch.object(AdamOptimizer, "compute_step", compute_scaled_step)
        def run_attempt(self, round_id):
            return super().run_attempt(round_id)

    return task.create_job(config, FedAdamJob)


def _create_average_scorer(task, power):
    """Score the mean of the versions so far, in which version t has a weight of about t^power."""
    compute_accuracies, average, versions = task.compute_accuracies, {}, itertools.count()

    def score_average(model):
        weight = min(1, (power + 1) / (power + next(versions)))
        for name, tensor in model.items():
            average[name] = (1 - weight) * average.get(name, tensor) + weight * tensor
        return compute_accuracies(average)

    return score_average
