"""Finds the weight decay that the uploads' rounding has made too noisy for format 5's fits.

Stochastic rounding never flips a sign. An unused slice of a tensor therefore only shrinks, however
coarse its block's scale is, while a gradient also makes some values grow.
"""

from typing import Any

import numpy as np
from numpy.typing import NDArray

from rookfl.core.optimizers.penalties import compute_block_scales
from rookfl.core.optimizers.preconditioner import TINY
from rookfl.core.optimizers.whitening import Matrix, compute_row_powers

# By upload encoding: the RMS rounding error of a mean delta, over its block's largest gradient.
# More devices shrink both.
ERROR_FRACTIONS = {"int8": 1 / 127, "int4": 1 / 7, "int2": 0.7}

# Fewer values often all shrink by chance, so they have at most this error fraction each.
_MIN_VALUE_COUNT = 8
_ERROR_FRACTION_PER_VALUE = 0.07
# Gradients would make about as many slices within the error grow as shrink.
_MAX_GROWING_SHARE = 0.1


def find_rounded_decay(
    delta: NDArray[Any], remainder: NDArray[Any], parameters: NDArray[Any], upload_encoding: str
) -> NDArray[np.bool_]:
    """Return where all of `delta` is decay. `remainder` is `delta` less its fitted decay."""
    is_decay, products = np.zeros(delta.shape, bool), delta * parameters
    signs = products < 0, products > 0
    # One value is always parallel to its delta, so a vector has no such evidence.
    for axis in (axis for axis, length in enumerate(delta.shape) if 1 < length < delta.size):
        other_axes = tuple(index for index in range(delta.ndim) if index != axis)
        shrinking_counts, growing_counts = (item.sum(other_axes) for item in signs)
        indices = np.flatnonzero((shrinking_counts > 0) != (growing_counts > 0))
        if not shrinking_counts[indices].any():
            continue
        remainders, values, scales = (
            np.ascontiguousarray(np.moveaxis(item, axis, 0)[indices], float).reshape(
                len(indices), -1
            )
            for item in (remainder, parameters, compute_block_scales(remainder))
        )
        indices = indices[_is_parallel(remainders, values, scales, upload_encoding)]
        if growing_counts[indices].sum() < _MAX_GROWING_SHARE * shrinking_counts[indices].sum():
            np.moveaxis(is_decay, axis, 0)[indices[growing_counts[indices] == 0]] = True
    return is_decay


def _is_parallel(
    remainders: Matrix, values: Matrix, scales: Matrix, upload_encoding: str
) -> NDArray[np.bool_]:
    """Return which rows of `remainders` are multiples of `values`, within the rounding error."""
    fraction, value_count = ERROR_FRACTIONS[upload_encoding], values.shape[1]
    if value_count < _MIN_VALUE_COUNT:
        fraction = min(fraction, _ERROR_FRACTION_PER_VALUE * value_count)
    # Unlike `sum`, `cumsum` adds in the same order on every machine.
    products = np.cumsum(remainders * values, axis=1)[:, -1:] / value_count
    errors = remainders - products / (compute_row_powers(values) + TINY) * values
    return (compute_row_powers(errors) <= fraction * fraction * compute_row_powers(scales)).ravel()
