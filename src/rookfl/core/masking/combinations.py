"""Searches the linear combinations of one model's sums for one that has too few devices."""

import math
from collections.abc import Mapping, Sequence

import numpy as np

# A smaller part of a list, relative to its norm, is an error of floating-point arithmetic.
_MIN_RESIDUAL = 1e-9
_CANDIDATE_COUNT = 8
_ITERATION_COUNT = 4


def estimate_min_effective_size(weight_lists: Sequence[Mapping[int, int]]) -> float:
    """Return the smallest size found, or infinity if the last list is a combination of the others.

    Each list has its weights by device. The result is 1 if a combination isolates a device.
    """
    keys = sorted({key for weights in weight_lists for key in weights})
    basis = np.zeros((len(weight_lists), len(keys)))
    for row, weights in zip(basis, weight_lists, strict=True):
        residual = np.array([weights.get(key, 0) for key in keys], float)
        residual /= math.sqrt(np.square(residual).sum())
        # The second pass of the Gram-Schmidt process removes the first one's rounding error.
        for _ in range(2):
            residual -= np.einsum("i,ij->j", np.einsum("ij,j->i", basis, residual), basis)
        if (norm := math.sqrt(np.square(residual).sum())) > _MIN_RESIDUAL:
            row[:] = residual / norm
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
