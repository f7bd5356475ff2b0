"""Trains PyTorch models with the defaults and with tuned controls, at several cohort sizes.

python -m experiments.torch_models      # needs torch and mlxtend; about 10 CPU-hours
"""

import itertools
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from experiments.torch_tasks import TASKS, TorchTask
from rookfl import tensors
from rookfl.core.config import AdamConfig, AdaptiveConfig, AverageConfig, JobConfig, WhitenedConfig
from rookfl.simulator.population import Population
from rookfl.simulator.scenario import DropoutConfig, Group, Scenario
from testkit.cache import cache_on_disk
from testkit.virtual_job import LocalUpdate, VirtualJob

ROUND_COUNT = 60
UPDATE_COUNTS = (3, 30, 300)
PRETRAINING_STEP_COUNTS = (0, 150, 2000)
# The table shows each family's best setting, chosen per row on the reported accuracy itself.
FAMILIES = {
    "default": [AdaptiveConfig()],
    "whitened": [WhitenedConfig()],
    "fixed rate": [WhitenedConfig(adaptive_rate=False)],
    "FedAvg": [AverageConfig(*pair) for pair in [(0.3, 0), (1, 0), (1, 0.8), (3, 0.8)]],
    "FedAdam": [AdamConfig(rate) for rate in (0.001, 0.003, 0.01, 0.03, 0.1)],
}


@cache_on_disk
def pretrain_model(task_name, step_count):
    task = TorchTask(task_name, seed=0)
    return task.train_centrally(step_count) if step_count else task.get_model()


class UniformPhones:
    """A population and a task: equally fast phones that never drop out, each with new data."""

    def __init__(self, task_name):
        self._task, self._generator = TorchTask(task_name, seed=0), np.random.default_rng(0)
        population = Population(Scenario(groups=(Group(dropout=DropoutConfig(rate=0)),)))
        phone = population.derive_phone(0)
        self._invitation = phone, population.draw_behavior(phone, 1), None

    def draw_invitations(self, round_id, count):
        return [self._invitation] * count

    def train_phones(self, base, training, invitations, round_id):
        for index in range(len(invitations)):
            delta = self._task.compute_delta(base, self._generator, training)
            yield LocalUpdate(index, tensors.flatten_tensors(delta), example_count=1)

    def compute_accuracies(self, model):
        return [self._task.compute_accuracy(model)]


@cache_on_disk
def train_federated(task_name, pretraining_step_count, update_count, optimizer):
    """Return the initial test accuracy, then that of each attempt, or 0 if it was abandoned."""
    phones, model = UniformPhones(task_name), pretrain_model(task_name, pretraining_step_count)
    format_version = 2 if isinstance(optimizer, WhitenedConfig) else 3
    config = JobConfig(
        cohort_size=update_count,
        quorum=update_count,
        optimizer=optimizer,
        format_version=format_version,
    )
    attempts = VirtualJob(config, model, phones, phones, seed=0).run_attempts(ROUND_COUNT)
    return np.ravel([phones.compute_accuracies(model), *(a.accuracies or [0] for a in attempts)])


def run_experiment():
    rows = list(itertools.product(TASKS, PRETRAINING_STEP_COUNTS, UPDATE_COUNTS))
    with ProcessPoolExecutor() as executor:
        futures = {
            (row, family): [executor.submit(train_federated, *row, config) for config in configs]
            for row in rows
            for family, configs in FAMILIES.items()
        }
        print("task, pretraining steps, updates; version 0; last 5 versions (lowest):", *FAMILIES)
        for row in rows:
            curves = [
                max((future.result() for future in futures[row, family]), key=lambda c: sum(c[-5:]))
                for family in FAMILIES
            ]
            cells = (f"{curve[-5:].mean():.1f} ({curve[1:].min():.1f})" for curve in curves)
            print(*row, f"{curves[0][0]:.1f}", *cells, sep=" | ")


if __name__ == "__main__":
    run_experiment()
