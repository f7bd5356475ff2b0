"""Compares drift corrections under the default server recipe, with light and heavy training.

    python -m experiments.drift_correction

journal/drift.md has the results.
"""

import itertools
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor

import numpy as np
from msgspec import structs

from benchmarks.accuracy.cases import CASES
from benchmarks.accuracy.in_process import InProcessJob
from benchmarks.accuracy.local_training import apply_sgd_step
from benchmarks.accuracy.recipes import create_default_recipe
from rookfl.client.drift import DriftCorrection
from rookfl.client.training import AssignedTraining
from rookfl.simulator.model import PRESET_SIZES, compute_gradients, iterate_batches
from rookfl.tensors import flatten_tensors, get_schema, split_vector
from rookfl.tensors.control_variates import CONTROL_PREFIX, split_controls
from testkit.cache import cache_on_disk

SIZES = PRESET_SIZES["small"]
COHORT_SIZE = 1500
REPORTED_ROUNDS = (20, 30, 40)
SEEDS = (101, 102, 103)
WORKLOADS = {
    "light": {},
    "heavy": {"epoch_count": 4, "max_step_count": 16},
    "very heavy": {"epoch_count": 16, "max_step_count": 48},
}


class StratumScaffoldJob(InProcessJob):
    """Adds the population's minus the stratum's mean negative gradient to every step.

    Both terms come from the previous round. It costs one more download, and a sum per stratum.
    """

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.global_term, self.stratum_terms = None, {}

    def sum_updates(self, round_id, plan, *arguments):
        self.sums, self.counts = defaultdict(float), Counter()
        accumulator = super().sum_updates(round_id, plan, *arguments)
        self.stratum_terms |= {name: self.sums[name] / self.counts[name] for name in self.counts}
        self.global_term = sum(
            stratum.invited_count / COHORT_SIZE * self.stratum_terms.get(name, 0)
            for name, stratum in plan.strata.items()
        )
        return accumulator

    def compute_delta(self, base, examples, seed, stratum):
        correction = 0
        if stratum in self.stratum_terms:
            correction = self.global_term - self.stratum_terms[stratum]
        rate, parameters = self.settings.learning_rate, base.copy()
        batches = list(iterate_batches(len(examples), self.settings, seed))
        for indices in batches:
            apply_sgd_step(parameters, base, SIZES, examples[indices], rate, 0.0)
            parameters += rate * correction
        delta = parameters - base
        self.sums[stratum] += delta / (len(batches) * rate) - correction
        self.counts[stratum] += 1
        return delta


class ControlTensorJob(InProcessJob):
    """`control_variates = true` with the SDK's `DriftCorrection`, clipping and encodings."""

    def __init__(self, case, config, split):
        super().__init__(case, structs.replace(config, control_variates=True), split)

    def compute_delta(self, base, examples, seed, stratum):
        training = AssignedTraining(self.config.assigned_training)
        model, training.controls = split_controls(split_vector(base.copy(), get_schema(self.model)))
        drift = DriftCorrection(model, training, lambda: compute_gradients(model, examples))
        for indices in iterate_batches(len(examples), self.settings, seed):
            gradients = compute_gradients(model, examples[indices])
            drift.apply_step(gradients, self.settings.learning_rate)
        result = drift.create_result(len(examples))
        controls = {CONTROL_PREFIX + name: tensor for name, tensor in result.gradients.items()}
        return flatten_tensors(self.select_model(model, result) | controls) - base

    def select_model(self, model, result):
        return result.tensors


class KeptControlJob(ControlTensorJob):
    """The correction stays in the delta, as in Mime."""

    def select_model(self, model, result):
        return model


ARMS = {
    "none": (InProcessJob, 0),
    "proximal 0.1": (InProcessJob, 0.1),
    "proximal 1": (InProcessJob, 1),
    "stratum SCAFFOLD": (StratumScaffoldJob, 0),
    "control_variates": (ControlTensorJob, 0.1),
    "controls kept in the delta": (KeptControlJob, 0.1),
}


@cache_on_disk
def run_arm(workload, arm, seed):
    job_type, proximal_mu = ARMS[arm]
    recipe = create_default_recipe(
        COHORT_SIZE,
        max_cohort_size=COHORT_SIZE,
        close_tail_fraction=0,
        deadline_seconds=600,
        upload_encoding="int4",
        training=WORKLOADS[workload] | {"proximal_mu": proximal_mu},
    )
    job = job_type(CASES["default"].replace_seed(seed), recipe, "validation")
    attempts = [job.run_attempt(round_id) for round_id in range(1, REPORTED_ROUNDS[-1] + 1)]
    return [np.mean([a.accuracies for a in attempts[end - 3 : end]]) for end in REPORTED_ROUNDS]


if __name__ == "__main__":
    with ProcessPoolExecutor() as executor:
        futures = {
            key: [executor.submit(run_arm, *key, seed) for seed in SEEDS]
            for key in itertools.product(WORKLOADS, ARMS)
        }
        for key, results in futures.items():
            print(*key, np.mean([future.result() for future in results], axis=0).round(2))
