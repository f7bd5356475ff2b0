"""What a run's attempts say about accuracy, time and bytes."""

import math

import numpy as np
from msgspec import Struct, structs

from rookfl.simulator.workloads import TARGET_GAP

KEPT_VERSION_COUNT = 5


class Summary(Struct, frozen=True):
    """A cost to target is infinite unless the last 5 versions are all within the target."""

    accuracy: float
    worst_dialect_gap: float
    rounds_to_target: float
    seconds_to_target: float
    phone_bytes_to_target: float


def find_target_index(accuracies, target_accuracy):
    """Return the first index from which all reach the target, or None if too few of them do."""
    index = max((i + 1 for i, item in enumerate(accuracies) if item < target_accuracy), default=0)
    return index if len(accuracies) - index >= KEPT_VERSION_COUNT else None


def summarize_run(attempts, baseline_accuracies, target_gap=TARGET_GAP):
    published = [index for index, attempt in enumerate(attempts) if attempt.accuracies]
    if not published:
        return Summary(0.0, max(baseline_accuracies), math.inf, math.inf, math.inf)
    accuracies = np.array([attempts[index].accuracies for index in published])
    final = accuracies[-KEPT_VERSION_COUNT:].mean(axis=0)
    target_accuracy = np.mean(baseline_accuracies) - target_gap
    first_index = find_target_index(accuracies.mean(axis=1), target_accuracy)
    costs = [math.inf] * 3
    if first_index is not None:
        needed = attempts[: published[first_index] + 1]
        costs = [len(needed), sum(a.seconds for a in needed), sum(a.phone_bytes for a in needed)]
    return Summary(float(final.mean()), float(np.max(baseline_accuracies - final)), *costs)


def interpolate_costs(attempts, target_accuracy):
    """Return the rounds, seconds and bytes until the mean of three versions reaches the target."""
    published = [index for index, attempt in enumerate(attempts) if attempt.accuracies]
    accuracies = [np.mean(attempts[index].accuracies) for index in published]
    means = np.convolve(np.pad(accuracies, 1, "edge"), [1 / 3] * 3, "valid")
    if not (end := int(np.argmax(means >= target_accuracy))):
        return np.full(3, math.inf)
    costs = np.cumsum([(1, item.seconds, item.phone_bytes) for item in attempts], axis=0)
    before, after = costs[published[end - 1 : end + 1]]
    fraction = (target_accuracy - means[end - 1]) / (means[end] - means[end - 1])
    return before + fraction * (after - before)


def summarize_seeds(runs, baseline_accuracies):
    """Return the mean of the accuracy figures and the median of the costs."""
    values = np.array([structs.astuple(summarize_run(run, baseline_accuracies)) for run in runs])
    return Summary(*values[:, :2].mean(axis=0).tolist(), *np.median(values[:, 2:], axis=0).tolist())
