"""What a run's attempts say about accuracy, time and bytes."""

import math

import numpy as np
from msgspec import Struct, structs

TARGET_GAP = 3.0
_LAST_VERSION_COUNT = 5


class Summary(Struct, frozen=True):
    """A cost to target is infinite unless the last 5 versions are all within the target."""

    accuracy: float
    worst_dialect_gap: float
    rounds_to_target: float
    seconds_to_target: float
    phone_bytes_to_target: float


def summarize_run(attempts, baseline_accuracies, target_gap=TARGET_GAP):
    """The target is reached by the first version that no later version falls short of it."""
    published = [index for index, attempt in enumerate(attempts) if attempt.accuracies]
    if not published:
        return Summary(0.0, max(baseline_accuracies), math.inf, math.inf, math.inf)
    accuracies = np.array([attempts[index].accuracies for index in published])
    final = accuracies[-_LAST_VERSION_COUNT:].mean(axis=0)
    misses = np.flatnonzero(accuracies.mean(axis=1) < np.mean(baseline_accuracies) - target_gap)
    first_index = misses[-1] + 1 if misses.size else 0
    costs = [math.inf] * 3
    if first_index <= len(published) - _LAST_VERSION_COUNT:
        needed = attempts[: published[first_index] + 1]
        costs = [len(needed), sum(a.seconds for a in needed), sum(a.phone_bytes for a in needed)]
    return Summary(float(final.mean()), float(np.max(baseline_accuracies - final)), *costs)


def summarize_seeds(runs, baseline_accuracies):
    """Return the mean of the accuracy figures and the median of the costs."""
    values = np.array([structs.astuple(summarize_run(run, baseline_accuracies)) for run in runs])
    return Summary(*values[:, :2].mean(axis=0).tolist(), *np.median(values[:, 2:], axis=0).tolist())
