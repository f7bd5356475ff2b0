"""Replaces the default optimizer's whitening with Shampoo, SOAP or Muon, on the synthetic language.

These use LAPACK, so their bits are not reproducible (journal/preconditioner-choice.md).

    python -m experiments.preconditioners
"""

from concurrent.futures import ProcessPoolExecutor
from unittest import mock

import numpy as np

from benchmarks.accuracy.cases import CASES
from benchmarks.accuracy.in_process import InProcessJob
from benchmarks.accuracy.recipes import create_default_recipe
from rookfl.core.optimizers import adaptive

FAMILIES = ("default", "rows only", "shampoo", "soap", "muon")
# A longer side is a vocabulary, whose rows are only normalized.
MAX_SIDE = 400


class Computation(adaptive.StepComputation):
    family = "default"

    def _whiten_delta(self, name, powers):
        values, activities = super()._whiten_delta(name, powers)
        if self.family == "default" or values.shape[1] == 1:
            return values, activities
        second = self.next_state[f"second/{name}"].astype(np.float64)
        rows = self._deltas[name] * np.sqrt(activities / (second + 1e-100))
        result = np.ascontiguousarray(self._precondition_rows(name, rows))
        return result * np.linalg.norm(rows) / (np.linalg.norm(result) + 1e-100), activities

    def _precondition_rows(self, name, rows):
        if self.family == "rows only":
            return rows
        if self.family == "muon":
            left, _, right = np.linalg.svd(rows, full_matrices=False)
            return left @ right
        left_values, left = self._decompose_gram("left", name, rows.T)
        right_values, right = self._decompose_gram("right", name, rows)
        rotated = left.T @ rows @ right
        variances = np.outer(left_values, right_values)
        if self.family == "soap":
            variances = rotated**2
            self._update_average("rotated", name, variances, 0.85)
            variances += 0.003 * variances.mean() + 1e-100
        return left @ (rotated / np.sqrt(variances)) @ right.T

    def _decompose_gram(self, side, name, matrix):
        """Return the damped eigenvalues, relative to their mean, and the eigenvectors."""
        if (size := matrix.shape[1]) > MAX_SIDE:
            return np.ones(size), np.eye(size)
        gram = matrix.T @ matrix
        self._update_average(side, name, gram, 0.65)
        values, vectors = np.linalg.eigh(gram)
        return values / (values.mean() + 1e-100) + 0.03, vectors


def run_family(family):
    Computation.family = family
    job = InProcessJob(
        CASES["default"].replace_seed(101), create_default_recipe(2000), "validation"
    )
    with mock.patch.object(adaptive, "StepComputation", Computation):
        return [np.mean(attempt.accuracies or np.nan) for attempt in job.run_attempts(40)]


if __name__ == "__main__":
    print("Accuracy at rounds 10, 20, 30 and 40")
    with ProcessPoolExecutor(2) as executor:
        for family, curve in zip(FAMILIES, executor.map(run_family, FAMILIES), strict=True):
            print(f"{family:10}", *(f"{value:.1f}" for value in curve[9::10]), flush=True)
