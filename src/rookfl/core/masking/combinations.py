"""Searches the linear combinations of one model's sums for one that has too few devices."""

import itertools
import math
from collections.abc import Collection, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

# A smaller part of a list, relative to its norm, is an error of floating-point arithmetic.
_MIN_RESIDUAL = 1e-9
_CANDIDATE_COUNT = 8
_ITERATION_COUNT = 4
_MULTIPLE_INTERVAL_COUNT = 128
# A heavy device has a large share of a single sum too. A combination may raise it by this factor.
_MAX_SHARE_GROWTH = 2.0


def estimate_min_effective_size(weight_lists: Sequence[Mapping[int, int]]) -> float:
    """Return the smallest size found, or infinity if the last list is a combination of the others.

    Each list has its weights by device. The result is 1 if a combination isolates a device.
    """
    _, basis = _orthonormalize_lists(weight_lists)
    # A device's leverage is its largest share of a combination's squared weights.
    leverages = np.einsum("ij,ij->j", basis, basis)
    indices = np.flatnonzero(np.abs(basis[-1]) > _MIN_RESIDUAL)
    sizes = [math.inf]
    for index in indices[np.argsort(-leverages[indices], kind="stable")[:_CANDIDATE_COUNT]]:
        coefficients = basis[:, index]
        for _ in range(_ITERATION_COUNT):
            combination = np.einsum("i,ij->j", coefficients / math.hypot(*coefficients), basis)
            sizes.append(round(float(np.abs(combination).sum()) ** 2, 3))
            # The projection of the cubes concentrates the combination on its largest weights.
            coefficients = np.einsum("ij,j->i", basis, combination * np.square(combination))
    return min(sizes)


def find_excessive_share(weight_lists: Sequence[Mapping[int, int]], max_share: float) -> float:
    """Return a device's share of a combination's squared weights, or 0 if none is excessive.

    Only a share counts that the last list raises above `max_share`.
    """
    lists, basis = _orthonormalize_lists(weight_lists)
    limits = np.maximum(max_share, _MAX_SHARE_GROWTH * np.square(lists.max(axis=0))) + _MIN_RESIDUAL
    earlier_leverages = np.einsum("ij,ij->j", basis[:-1], basis[:-1])
    leverages = earlier_leverages + np.square(basis[-1])
    return float(leverages[(earlier_leverages <= limits) & (leverages > limits)].max(initial=0))


def compute_difference_size(
    earlier_lists: Sequence[Mapping[int, int]], weights: Mapping[int, int]
) -> float:
    """Return the squared `weights` that no combination of `earlier_lists` cancels, in devices."""
    lists, basis = _orthonormalize_lists([*earlier_lists, weights])
    return len(weights) * float((lists[-1] * basis[-1]).sum()) ** 2


def bound_spread_size(
    ratios: NDArray[np.float64], weights: Collection[int], has_same_deltas: bool
) -> float:
    """Return a lower bound on the others' squared coefficients over that of any one device.

    It holds for one sum minus any multiple of another, and for every assignment of `weights`. A row
    of `ratios` has the bounds of a device's coefficient in the first sum over that in the second.
    """
    lower, upper = ratios.T
    if (minimum := lower.min()) == (maximum := upper.max()):
        return 0.0
    squares = np.square(np.sort(np.fromiter(weights, float)) / max(weights))[: len(ratios) - 1]
    # A multiple outside these intervals leaves the coefficients more even.
    edges, sizes = np.linspace(minimum, maximum, _MULTIPLE_INTERVAL_COUNT + 1), []
    for start, stop in itertools.pairwise(edges):
        distances = np.maximum(0, np.maximum(lower - stop, start - upper))
        # No multiple cancels a delta that has changed.
        max_distance = max(stop - minimum, maximum - start) if has_same_deltas else maximum
        # The exposed device has the largest distance, and the lightest ones have the next largest.
        sizes.append(float((squares * np.square(np.sort(distances)[-2::-1] / max_distance)).sum()))
    return min(sizes)


def _orthonormalize_lists(
    weight_lists: Sequence[Mapping[int, int]],
) -> tuple[NDArray[np.float64], NDArray[np.float64]]:
    """Return the lists as rows of norm 1, and a basis whose row for a dependent list is 0."""
    keys = sorted({key for weights in weight_lists for key in weights})
    lists, basis = np.zeros((2, len(weight_lists), len(keys)))
    for values, row, weights in zip(lists, basis, weight_lists, strict=True):
        residual = np.array([weights.get(key, 0) for key in keys], float)
        residual /= math.sqrt(np.square(residual).sum())
        values[:] = residual
        # The second pass of the Gram-Schmidt process removes the first one's rounding error.
        for _ in range(2):
            residual -= np.einsum("i,ij->j", np.einsum("ij,j->i", basis, residual), basis)
        if (norm := math.sqrt(np.square(residual).sum())) > _MIN_RESIDUAL:
            row[:] = residual / norm
    return lists, basis
