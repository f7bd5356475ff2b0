"""Finds the part of a mean delta that is the devices' penalty (journal/device-penalties.md).

L1, L2, their sum and decoupled weight decay all shrink a parameter w by `amount + factor * |w|`,
and so does an L2 penalty that Adam normalizes. Normalized like a gradient, that would erase every
value that no data changes.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from rookfl.core.optimizers.preconditioner import TINY
from rookfl.core.optimizers.threads import map_row_ranges
from rookfl.core.optimizers.whitening import (
    Matrix,
    compute_rms,
    compute_row_powers,
    count_leading_rows,
)
from rookfl.system.jit import lazy_numba as numba
from rookfl.tensors.quantization import BLOCK_SIZE, MIN_SLICE_SIZE, is_narrow

Array = NDArray[np.float64]

# By upload encoding: the RMS rounding error of a mean delta, over its block's largest gradient.
# More devices shrink both.
_ROUNDING_ERRORS = {"float32": 0.0, "float16": 0.0, "int8": 1 / 127, "int4": 1 / 7, "int2": 0.7}
# Devices penalize a rounded copy, whose error is under this fraction of the tensor's RMS, plus the
# `grid_error` of a difference download. The fraction also covers the error of sampled rows.
_COPY_ERROR = 0.12

# A penalty removes less than this fraction of a slice in one round. Below this fraction of the
# slice's RMS, a value can therefore have another sign on the devices, or cross 0 there.
_MAX_PENALTY = 0.05
# A penalty applies to all slices, so one that shrinks this much faster than its tensor is trained.
_MAX_PENALTY_RATIO = 2.0
# The part of a slice's squared delta that a fit may leave. A slice of fewer values is allowed
# proportionally less, because its gradient more often resembles a penalty by chance.
_MAX_RESIDUAL_SHARE = 0.2
_FULL_RESIDUAL_SLICE_SIZE = 32
# Gradients would make about as many values grow as shrink.
_MAX_GROWING_SHARE = 0.3
# The copy can flip the sign of a value near 0. That causes less growth than this, per shrinkage.
_MAX_FLIPPED_SHARE = 0.02
# A value near 0 can exceed the fitted amount by this fraction.
_AMOUNT_TOLERANCE = 0.1
# The values that share a tensor's penalty are searched within each of these in turn.
_CLUSTER_TOLERANCES = (0.02, 0.1, 0.3)
# A cluster must exceed the density of the values within this factor of it.
_NEIGHBORHOOD = 3.0
# Adam applies almost no L2 penalty to a value whose gradient is larger than this part of it.
_MAX_REMAINDER_RATIO = 0.5
# The searched ratios of a penalty's amount to its factor, in units of the median magnitude.
_MIXTURE_OFFSETS = np.outer(np.ldexp(1.0, np.arange(-11, 8)), [1.0, 1.4]).ravel()
_MAX_SAMPLE_SIZE = 2048


def estimate_penalty(
    delta: Array, parameters: Array, upload_encoding: str, count: float, grid_error: float
) -> Array:
    """Return the part of a tensor's `delta`, the mean of `count` updates, that is a penalty."""
    if is_narrow(delta.shape):
        penalty = fit_common_penalty(delta.ravel(), parameters.ravel(), grid_error, MIN_SLICE_SIZE)
        return penalty.reshape(delta.shape)
    layouts = _list_layouts(delta.shape)
    penalty, best_shares, statistics = np.zeros(delta.shape), np.zeros(delta.shape), []
    rms = compute_rms(parameters)
    max_amount = _MAX_PENALTY_RATIO * compute_rms(delta)
    limits = max_amount, max_amount / (rms + TINY), rms, grid_error
    for layout in layouts:
        fits, shares, *results = _fit_layout(delta, parameters, layout, limits)
        statistics.append(results)
        if shares.any():
            best, shares = _view_slices(best_shares, layout), shares[:, None, None]
            fitted = np.concatenate(fits).reshape(best.shape)
            np.copyto(_view_slices(penalty, layout), fitted, where=shares > best)
            np.maximum(best, shares, out=best)

    # Neither rounding nor sampling flips a sign, so an unused slice only shrinks.
    scales = None
    for layout, (excesses, shrinking_counts, growing_counts) in zip(
        layouts, statistics, strict=True
    ):
        indices = np.flatnonzero((shrinking_counts > 0) != (growing_counts > 0))
        if not shrinking_counts[indices].any():
            continue
        if scales is None:
            scales = compute_block_scales(delta - penalty)
            scales += compute_block_scales(delta) / math.sqrt(count)
        errors = np.sqrt(compute_row_powers(_copy_slices(scales, layout, indices))).ravel()
        indices = indices[excesses[indices] <= _ROUNDING_ERRORS[upload_encoding] * errors]
        shrinking, growing = shrinking_counts[indices], growing_counts[indices]
        # Fewer values often all shrink by chance, but then about as many slices only grow.
        is_sparse = shrinking + growing < MIN_SLICE_SIZE
        max_count = MIN_SLICE_SIZE + _MAX_GROWING_SHARE * np.count_nonzero(shrinking[is_sparse])
        is_one_sided = np.count_nonzero(growing[is_sparse]) < max_count
        indices = indices[shrinking >= (1 if is_one_sided else MIN_SLICE_SIZE)]
        _view_slices(penalty, layout)[indices] = _view_slices(delta, layout)[indices]
    return penalty


def _fit_layout(
    delta: Array, parameters: Array, layout: tuple[int, int, int], limits: tuple[float, ...]
) -> tuple[Any, ...]:
    """Like `_fit_slices`, but the fits are in several parts, since they are rarely used."""

    def fit_rows(rows: slice) -> tuple[Array, ...]:
        changes, values = (_copy_slices(tensor, layout, rows) for tensor in (delta, parameters))
        return _fit_slices(changes, values, *limits)

    parts = map_row_ranges(fit_rows, (layout[1], layout[0] * layout[2]))
    fits, *results = zip(*parts, strict=True)
    return fits, *map(np.concatenate, results)


def _list_layouts(shape: tuple[int, ...]) -> list[tuple[int, int, int]]:
    """Return shapes whose middle axis indexes the slices of an axis, or of the tall matrix."""
    size, row_count = math.prod(shape), count_leading_rows(shape)
    layouts = {(math.prod(shape[:axis]), length) for axis, length in enumerate(shape)}
    layouts |= {(1, row_count), (row_count, size // row_count)}
    return [
        (outer_count, length, size // (outer_count * length))
        for outer_count, length in sorted(layouts)
        if 1 < length <= size // MIN_SLICE_SIZE
    ]


def _view_slices(tensor: Array, layout: tuple[int, int, int]) -> Array:
    return tensor.reshape(layout).swapaxes(0, 1)


def _copy_slices(tensor: Array, layout: tuple[int, int, int], indices: Any = ...) -> Matrix:
    slices = np.ascontiguousarray(_view_slices(tensor, layout)[indices])
    return slices.reshape(len(slices), -1)


def compute_block_scales(tensor: Array) -> Array:
    """Return the largest magnitude in each value's quantization block."""
    scales = np.maximum.reduceat(np.abs(tensor).ravel(), np.arange(0, tensor.size, BLOCK_SIZE))
    return np.repeat(scales, BLOCK_SIZE)[: tensor.size].reshape(tensor.shape)


@numba.njit(nogil=True, cache=True)
def _fit_slices(
    deltas: Matrix,
    parameters: Matrix,
    max_amount: float,
    max_factor: float,
    tensor_rms: float,
    grid_error: float,
) -> tuple[Matrix, Array, Array, Array, Array]:
    """Fit a penalty to each row.

    Returns the fits, and per row: the share of its squared delta that the fit explains, or 0 if the
    fit is rejected; the residual's RMS less the error of the devices' copy; and the numbers of
    shrinking and growing values.
    """
    row_count, size = deltas.shape
    fits, results = np.empty(deltas.shape), np.zeros((4, row_count))
    min_share = 1 - _MAX_RESIDUAL_SHARE * min(1.0, size / _FULL_RESIDUAL_SLICE_SIZE)
    row_powers = compute_row_powers(parameters)
    for row in range(row_count):
        delta, values, rms = deltas[row], parameters[row], math.sqrt(row_powers[row, 0])
        amount, factor = _fit_penalty(delta, values, _MAX_PENALTY * rms)
        power = residual = shrinkage = growth = 0.0
        shrinking_count = growing_count = 0
        copy_error, is_flipped = _COPY_ERROR * max(rms, tensor_rms) + grid_error, True
        for index in range(size):
            change, value = delta[index], values[index]
            fit = _compute_penalty(change, value, amount, factor, _MAX_PENALTY * rms)
            fits[row, index] = fit
            power += change * change
            residual += (change - fit) * (change - fit)
            product = change * value
            shrinkage, growth = shrinkage - min(product, 0.0), growth + max(product, 0.0)
            shrinking_count += product < 0
            growing_count += product > 0
            is_flipped &= product <= 0 or abs(value) < copy_error
        if is_flipped and growth < _MAX_FLIPPED_SHARE * shrinkage:
            growing_count = 0
        is_small = amount + factor * rms < _MAX_PENALTY * max(rms, tensor_rms)
        share = 1 - residual / power if power else 0.0
        if is_small and amount < max_amount and factor < max_factor and share > min_share:
            results[0, row] = share
        max_error = copy_error / (rms + TINY) * math.sqrt(power / size)
        results[1, row] = math.sqrt(residual / size) - max_error
        results[2, row], results[3, row] = shrinking_count, growing_count
    return fits, results[0], results[1], results[2], results[3]


@numba.njit(nogil=True, cache=True)
def _fit_penalty(delta: Array, values: Array, min_magnitude: float) -> tuple[float, float]:
    """Return the least-squares amount and factor, both at least 0, of the larger `values`."""
    count = magnitude_sum = square_sum = shrinkage_sum = product_sum = 0.0
    for index in range(len(values)):
        value = values[index]
        if abs(value) > min_magnitude:
            count += 1
            magnitude_sum += abs(value)
            square_sum += value * value
            shrinkage_sum -= delta[index] if value > 0 else -delta[index]
            product_sum -= delta[index] * value
    determinant = count * square_sum - magnitude_sum * magnitude_sum
    amount = square_sum * shrinkage_sum - magnitude_sum * product_sum
    factor = count * product_sum - magnitude_sum * shrinkage_sum
    # Equal magnitudes cannot tell an amount from a factor.
    if determinant <= 1e-9 * count * square_sum or amount <= 0:
        return 0.0, max(0.0, product_sum / (square_sum + TINY))
    if factor <= 0:
        return max(0.0, shrinkage_sum / count), 0.0
    return amount / determinant, factor / determinant


@numba.njit(nogil=True, cache=True)
def _compute_penalty(
    change: float, value: float, amount: float, factor: float, min_magnitude: float
) -> float:
    """Up to `min_magnitude` the sign is uncertain, so any `change` within `amount` is penalty."""
    if abs(value) > min_magnitude:
        return -math.copysign(amount, value) - factor * value
    limit = (1 + _AMOUNT_TOLERANCE) * amount
    return min(max(change + factor * value, -limit), limit) - factor * value


@numba.njit(nogil=True, cache=True)
def fit_common_penalty(delta: Array, values: Array, grid_error: float, min_count: int) -> Array:
    """Return the one penalty that at least `min_count` values' deltas match, for those values."""
    penalty, stride = np.zeros(len(delta)), 1 + 2 * (len(delta) // (2 * _MAX_SAMPLE_SIZE))
    changes, sample = delta[::stride].copy(), values[::stride].copy()
    is_changed = changes * sample != 0
    if not is_changed.any():
        return penalty
    changes, sample = changes[is_changed], sample[is_changed]
    median = np.median(np.abs(sample))
    is_member = _find_cluster(-changes * np.sign(sample), np.abs(sample), median, min_count)
    if not is_member.any():
        return penalty
    amount, factor = _fit_penalty(changes[is_member], sample[is_member], 0.0)
    for index in range(len(delta)):
        change, value = delta[index], values[index]
        fit = _compute_penalty(change, value, amount, factor, _MAX_PENALTY * median + grid_error)
        fit += min(max(change - fit, -factor * grid_error), factor * grid_error)
        if abs(change - fit) <= _MAX_REMAINDER_RATIO * (amount + factor * max(abs(value), median)):
            penalty[index] = fit
    return penalty


@numba.njit(nogil=True, cache=True)
def _find_cluster(
    shrinkages: Array, magnitudes: Array, median: float, min_count: int
) -> NDArray[np.bool_]:
    """Return the most values that one mixture of L1 and L2 shrinks alike, if gradients cannot."""
    is_member = np.zeros(len(shrinkages), np.bool_)
    for tolerance in _CLUSTER_TOLERANCES:
        best_count = 0
        for offset in _MIXTURE_OFFSETS * median:
            ratios = shrinkages / (offset + magnitudes) * (offset + median) / median
            count, lower = _find_dense_range(ratios, tolerance, min_count)
            if count > best_count:
                is_near = (np.abs(ratios) >= lower) & (np.abs(ratios) < (1 + tolerance) * lower)
                if np.sum(is_near) - count < _MAX_GROWING_SHARE * count:
                    best_count, is_member = count, is_near & (ratios > 0)
        if best_count:
            break
    return is_member


@numba.njit(nogil=True, cache=True)
def _find_dense_range(ratios: Array, tolerance: float, min_count: int) -> tuple[int, float]:
    """Return the size and the least of the largest cluster of `ratios`, or 0 if there is none."""
    ordered = np.sort(ratios[ratios > 0])
    max_count, lower, first, stop, last = 0, 0.0, 0, 0, 0
    for start, ratio in enumerate(ordered[ordered < _MAX_PENALTY]):
        while ordered[first] < ratio / _NEIGHBORHOOD:
            first += 1
        while stop < len(ordered) and ordered[stop] < (1 + tolerance) * ratio:
            stop += 1
        while last < len(ordered) and ordered[last] < _NEIGHBORHOOD * ratio:
            last += 1
        # Gradients put about a third of this number within the tolerance.
        if stop - start >= max(max_count + 1, min_count + 2 * tolerance * (last - first)):
            max_count, lower = stop - start, ratio
    return max_count, lower
