"""Fine-tunes with a penalty on the devices, against format 5 and centralized training.

Prints the accuracy on the new data and on the features that it lacks, and the devices' objective
(journal/penalized-fine-tuning.md). Transfers are exact, and every example is drawn once.

    OMP_NUM_THREADS=1 python -m experiments.penalized_fine_tuning [CASE ...]
"""

import itertools
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import NamedTuple
from unittest import mock

import numpy as np

from rookfl.core.config import JobConfig
from rookfl.core.legacy.optimizers.adaptive import AdaptiveOptimizer as LegacyOptimizer
from rookfl.core.legacy.rules import get_rules
from rookfl.core.optimizers import adaptive
from rookfl.core.optimizers.dispatch import create_optimizer
from rookfl.core.settings.optimizer import AdaptiveConfig, AverageConfig
from testkit.fine_tuning import CrossTask, Devices, WordTask, train_centrally, train_federated

SEEDS = (0, 1, 2)


class BoundedGainComputation(adaptive.StepComputation):
    """As in format 5, a gain above 1 cannot take a tensor's step beyond the amplification bound."""

    def _size_direction(self, name, gain, values, powers):
        _, scale, _ = super()._size_direction(name, 1.0, values, powers)
        rate = float(self._inputs.state.get("rate", [0])[0])
        max_norm = self._max_amplification * adaptive.compute_norm(self._deltas[name])
        max_gain = max(1.0, max_norm / (rate * scale * adaptive.compute_norm(values) + 1e-100))
        return super()._size_direction(name, min(gain, max_gain), values, powers)


class LossLimitComputation(adaptive.StepComputation):
    """The loss above which the rate halves follows the reported loss downward too."""

    def _advance_rate(self, state, measurements):
        decrease = 0.2 * max(0, state.max_loss - self._inputs.metrics["loss"])
        state = state._replace(max_loss=state.max_loss - decrease)
        return super()._advance_rate(state, measurements)


class VariantOptimizer(NamedTuple):
    computation_class: type

    def compute_step(self, inputs):
        with mock.patch.object(adaptive, "StepComputation", self.computation_class):
            return create_optimizer(AdaptiveConfig()).compute_step(inputs)


OPTIMIZERS = {
    "format 5": LegacyOptimizer(AdaptiveConfig(), get_rules(JobConfig(format_version=5))),
    "format 6": create_optimizer(AdaptiveConfig()),
    "average at 10": create_optimizer(AverageConfig(learning_rate=10)),
    "bounded gain": VariantOptimizer(BoundedGainComputation),
    "loss limit": VariantOptimizer(LossLimitComputation),
}
SPARSE_CROSS_TASK = partial(CrossTask, unused_share=0.78)
# The task, the devices, and the number of rounds.
CASES = {
    "adam-20": (WordTask, Devices(20, 1e-3, 4, is_adam=True), 80),
    "adam-200": (WordTask, Devices(200, 1e-3, 4, is_adam=True), 80),
    "long-adam-200": (WordTask, Devices(200, 1e-3, 4, is_adam=True), 240),
    "slow-adam-200": (WordTask, Devices(200, 1e-4, 4, is_adam=True), 80),
    "fast-adam-100": (WordTask, Devices(100, 5e-3, 8, is_adam=True), 80),
    "adam-l1-200": (WordTask, Devices(200, 1e-3, 4, is_adam=True, l1=1e-5), 80),
    "slow-adam-l1-20": (WordTask, Devices(20, 1e-4, 4, is_adam=True, l1=1e-5), 80),
    "slow-adam-l1-200": (WordTask, Devices(200, 1e-4, 4, is_adam=True, l1=1e-5), 80),
    "sgd-200": (WordTask, Devices(200, 0.02, 4), 80),
    "sgd-l1-200": (WordTask, Devices(200, 0.02, 4, l1=1e-5), 80),
    "slow-sgd-200": (WordTask, Devices(200, 0.002, 4), 80),
    "crosses-strong-20": (CrossTask, Devices(20, 0.4, 1, l2=1e-3), 320),
    "crosses-weak-3000": (CrossTask, Devices(3000, 0.4, 1, l2=1e-5), 80),
    "crosses-3000": (CrossTask, Devices(3000, 0.4, 1, l2=1e-4), 80),
    "sparse-crosses-3000": (SPARSE_CROSS_TASK, Devices(3000, 0.4, 1, l2=1e-4), 80),
}


def run_arm(case_name, arm, seed):
    """Return the scores after an eighth, a quarter, a half and all of the rounds."""
    create_task, devices, round_count = CASES[case_name]
    task = create_task(seed)
    if arm == "start":
        models = [task.initial]
    elif arm == "centralized":
        models = [train_centrally(task, devices, task.initial, task.draw_new_examples)]
    else:
        versions = train_federated(task, devices, OPTIMIZERS[arm], round_count)
        models = [versions[round_count // divisor] for divisor in (8, 4, 2, 1)]
    return [task.evaluate_model(model, devices) for model in models]


def main():
    names = sys.argv[1:] or CASES
    with ProcessPoolExecutor(8) as executor:
        futures = {
            key: [executor.submit(run_arm, *key, seed) for seed in SEEDS]
            for key in itertools.product(names, ["start", "centralized", *OPTIMIZERS])
        }
        for (name, arm), items in futures.items():
            results = np.array([future.result() for future in items])
            means = "  ".join("{:.1f}/{:.1f}/{:.3f}".format(*row) for row in results.mean(0))
            print(f"{name:20} {arm:14} {means}  seeds {results[:, -1, 0].round(1)}", flush=True)


if __name__ == "__main__":
    main()
