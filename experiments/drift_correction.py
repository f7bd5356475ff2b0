"""Compares drift corrections under the default server recipe, with light and heavy training.

    python -m experiments.drift_correction

journal/drift.md has the results. Control variates lost, so the protocol does not carry them.
"""

import itertools
from collections import Counter, defaultdict
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from benchmarks.accuracy.cases import CASES
from benchmarks.accuracy.in_process import InProcessJob
from benchmarks.accuracy.local_training import apply_sgd_step
from benchmarks.accuracy.recipes import create_default_recipe
from rookfl.simulator.model import PRESET_SIZES, iterate_batches

SIZES = PRESET_SIZES["small"]
COHORT_SIZE = 1500
REPORTED_ROUNDS = (20, 30, 40)
SEEDS = (101, 102)
WORKLOADS = {"light": {}, "heavy": {"epoch_count": 4, "max_step_count": 16}}


class ControlVariateJob(InProcessJob):
    """Adds `global - local` to every step, where both terms are negative gradients.

    The global term is the previous round's weighted mean. Subclasses define the local term.
    """

    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.global_term, self.stratum_terms = None, {}

    def sum_updates(self, plan, reports):
        self.sums, self.counts = defaultdict(float), Counter()
        accumulator = super().sum_updates(plan, reports)
        self.stratum_terms |= {name: self.sums[name] / self.counts[name] for name in self.counts}
        self.global_term = sum(
            stratum.invited_count / COHORT_SIZE * self.stratum_terms.get(name, 0)
            for name, stratum in plan.strata.items()
        )
        return accumulator

    def record_term(self, stratum, term):
        self.sums[stratum] += term
        self.counts[stratum] += 1

    def train(self, base, examples, seed, correction):
        """Return the delta and the number of steps."""
        rate, parameters = self.settings.learning_rate, base.copy()
        batches = list(iterate_batches(len(examples), self.settings, seed))
        for indices in batches:
            apply_sgd_step(parameters, base, SIZES, examples[indices], rate, 0.0)
            parameters += rate * correction
        return parameters - base, len(batches)


class StratumScaffoldJob(ControlVariateJob):
    """The local term is the stratum's mean. It costs one more download, and a sum per stratum."""

    def compute_delta(self, base, examples, seed, stratum):
        correction = 0
        if stratum in self.stratum_terms:
            correction = self.global_term - self.stratum_terms[stratum]
        delta, step_count = self.train(base, examples, seed, correction)
        self.record_term(stratum, delta / (step_count * self.settings.learning_rate) - correction)
        return delta


class MimeJob(ControlVariateJob):
    """The local term is the phone's own gradient. It costs one more download and upload.

    The correction steers the local steps and is then subtracted, so that the delta is not stale.
    """

    def compute_delta(self, base, examples, seed, stratum):
        parameters = base.copy()
        apply_sgd_step(parameters, base, SIZES, examples[:64], 1.0, 0.0)
        self.record_term(stratum, local_term := parameters - base)
        correction = 0 if self.global_term is None else self.global_term - local_term
        delta, step_count = self.train(base, examples, seed, correction)
        return delta - step_count * self.settings.learning_rate * correction


ARMS = {
    "none": (InProcessJob, 0),
    "proximal 0.1": (InProcessJob, 0.1),
    "proximal 1": (InProcessJob, 1),
    "stratum SCAFFOLD": (StratumScaffoldJob, 0),
    "Mime-style": (MimeJob, 0),
}


def run_arm(workload, arm, seed):
    job_type, proximal_mu = ARMS[arm]
    recipe = create_default_recipe(
        COHORT_SIZE,
        max_cohort_size=COHORT_SIZE,
        close_tail_fraction=0,
        training=WORKLOADS[workload] | {"proximal_mu": proximal_mu},
    )
    job = job_type(CASES["default"].replace_seed(seed), recipe, "validation")
    attempts = [job.run_attempt(round_id) for round_id in range(1, REPORTED_ROUNDS[-1] + 1)]
    return [np.mean([a.accuracies for a in attempts[end - 3 : end]]) for end in REPORTED_ROUNDS]


if __name__ == "__main__":
    with ProcessPoolExecutor(16) as executor:
        futures = {
            key: [executor.submit(run_arm, *key, seed) for seed in SEEDS]
            for key in itertools.product(WORKLOADS, ARMS)
        }
        for key, results in futures.items():
            print(*key, np.mean([future.result() for future in results], axis=0).round(2))
