"""The fits of the devices' weight decay, and the fixed step bounds, of format 5."""

import math

import numpy as np
from numpy.typing import NDArray

from rookfl.core.optimizers.preconditioner import TINY
from rookfl.core.optimizers.whitening import Matrix, compute_row_powers, compute_squared_norm
from rookfl.system.jit import lazy_numba as numba

# At rate 1, a step may also be this many times the RMS of the value's row and of its column.
_MAX_RELATIVE_STEP = 3.0
# Without these bounds, a value has the full weight decay from this fraction of its row's RMS delta.
_MIN_ACTIVE_FRACTION = 0.01

# Local weight decay removes less than this fraction of a parameter in one round.
_MAX_DEVICE_DECAY = 0.05
# The part of a decayed row's squared delta that may be quantization noise. A row of fewer values
# is allowed proportionally less, because it is more often parallel to its gradient by chance.
_MAX_NOISE_SHARE = 0.2
_FULL_NOISE_VALUE_COUNT = 32
# All rows decay alike, so a row that shrinks this much faster than its tensor changes is trained.
_MAX_DECAY_RATIO = 2.0
# Fewer values can be proportional to their deltas by chance.
_MIN_DECAY_VALUE_COUNT = 8
# In a tensor with shorter rows, this share of the shrinking values must agree within the ratio.
_MIN_COMMON_DECAY_SHARE = 0.2
_COMMON_DECAY_RATIO = 1.1
# Quantization spreads the values' decays this far. A gradient would make about as many values grow
# by those fractions, so those must be under this share of the shrinking ones.
_NOISY_DECAY_RATIO = 3.0
_MAX_GROWING_SHARE = 0.1
_MAX_NOISY_SAMPLE_SIZE = 2**16
# The remainder of a fitted decay is amplified by at most this multiple of its ratio to the decay.
# The error of an int8 copy, 0.7%, then adds at most 15% to the decay.
_MAX_REMAINDER_AMPLIFICATION = 3000.0


def estimate_device_decay(delta: Matrix, parameters: Matrix, axis_count: int) -> Matrix:
    """Return the part of the tall matrix `delta` that is the devices' weight decay of `parameters`.

    `axis_count` is that of the tensor. The remainder holds the gradients of rarely used rows.
    """
    proportional: Matrix = -_fit_decays(delta, parameters, axis_count) * parameters
    if axis_count < 2:
        return proportional
    # Adam normalizes an L2 penalty, so that every value shrinks by one amount. A value near 0 is
    # left out of that fit, because it can have another sign on the devices, or cross 0 there.
    rms = math.sqrt(compute_squared_norm(parameters.ravel()) / parameters.size)
    is_fitted = np.abs(parameters) > _MAX_DEVICE_DECAY * rms
    signs = rms * np.sign(parameters) * is_fitted
    factors = _fit_decays(delta, signs, axis_count, is_proportional=False)
    if not factors.any():
        return proportional
    is_small = np.abs(delta) < _COMMON_DECAY_RATIO * rms * factors.max()
    constant: Matrix = np.where(is_fitted, -factors * signs, delta * is_small)
    # The values that `constant` copies from `delta` are no evidence for it.
    fits = proportional, constant
    return min(fits, key=lambda fit: compute_squared_norm((delta - fit)[is_fitted]))


def _fit_decays(
    delta: Matrix, basis: Matrix, axis_count: int, is_proportional: bool = True
) -> Matrix:
    """Return the factors with which `-basis` explains most of `delta`, or 0 where it does not."""
    is_narrow, factors = delta.shape[1] < _MIN_DECAY_VALUE_COUNT, np.zeros(delta.shape)
    if not is_narrow:
        factors = _fit_line_decays(delta, basis)
    elif is_proportional:
        factors = _fit_common_decay(_compute_decays(delta, basis))
    # From 3 axes on, an unused slice may be neither a row nor a column.
    if axis_count > 2 or (axis_count == 2 and is_narrow):
        decays = _compute_decays(delta, basis)
        factors = np.where(factors > 0, factors, _fit_one_sided_decay(decays, _NOISY_DECAY_RATIO))
        # The error of a fit is amplified, so the most precise one is preferred.
        precise = _fit_one_sided_decay(decays, _COMMON_DECAY_RATIO)
        factors = np.where(precise > 0, precise, factors)
    return factors


def _compute_decays(delta: Matrix, parameters: Matrix) -> Matrix:
    return np.divide(-delta, parameters, np.zeros(delta.shape), where=parameters != 0)


def _fit_one_sided_decay(decays: Matrix, ratio: float) -> Matrix:
    stride = 1 + 2 * (decays.size // _MAX_NOISY_SAMPLE_SIZE)
    median = _estimate_common_decay(decays.ravel()[::stride], ratio)
    is_shrinking, is_growing = (_is_near(d, median, ratio) for d in (decays, -decays))
    is_decay = is_growing.sum() < _MAX_GROWING_SHARE * is_shrinking.sum()
    return np.where(is_shrinking & is_decay, median, 0.0)


def _fit_common_decay(decays: Matrix) -> Matrix:
    median = _estimate_common_decay(decays, _COMMON_DECAY_RATIO)
    return np.where(_is_near(decays, median, _COMMON_DECAY_RATIO), median, 0.0)


def _estimate_common_decay(decays: Matrix, ratio: float) -> float:
    """Return the median of the largest set of `decays` within `ratio`, or 0 if it is small."""
    ordered = np.sort(decays[(decays > 0) & (decays < _MAX_DEVICE_DECAY)])
    counts = np.searchsorted(ordered, ratio * ordered) - np.arange(len(ordered))
    if counts.max(initial=0) < _MIN_DECAY_VALUE_COUNT + _MIN_COMMON_DECAY_SHARE * len(ordered):
        return 0.0
    return float(ordered[counts.argmax() + counts.max() // 2])


def _is_near(decays: Matrix, median: float, ratio: float) -> NDArray[np.bool_]:
    return (decays > median / ratio) & (decays < median * ratio)


def _fit_line_decays(delta: Matrix, parameters: Matrix) -> Matrix:
    """Return the decay of each value's row or column, whichever fits better, or 0 if neither."""
    products, delta_squares, squares = _sum_line_products(delta, parameters)
    relative_change = math.sqrt(math.fsum(delta_squares) / (math.fsum(squares) + TINY))
    max_decay = min(_MAX_DEVICE_DECAY, _MAX_DECAY_RATIO * relative_change)
    is_small = (products < 0) & (-products < max_decay * squares)
    value_counts = np.repeat(delta.shape[::-1], delta.shape)
    noise_shares = _MAX_NOISE_SHARE * np.minimum(1.0, value_counts / _FULL_NOISE_VALUE_COUNT)
    explained_shares = products * products / (delta_squares * squares + TINY)
    is_decay = is_small & (explained_shares > 1 - noise_shares)
    rows, columns = np.split(np.where(is_decay, -products / (squares + TINY), 0.0), [len(delta)])
    row_shares, column_shares = np.split(is_decay * explained_shares, [len(delta)])
    return np.where(row_shares[:, None] >= column_shares, rows[:, None], columns)


@numba.njit(nogil=True, cache=True)
def _sum_line_products(delta: Matrix, parameters: Matrix) -> Matrix:
    """Return the three inner products of the arguments, for each row and then each column."""
    sums = np.zeros((3, delta.shape[0] + delta.shape[1]))
    for row in range(delta.shape[0]):
        for column in range(delta.shape[1]):
            change, value = delta[row, column], parameters[row, column]
            for index in (row, delta.shape[0] + column):
                sums[0, index] += change * value
                sums[1, index] += change * change
                sums[2, index] += value * value
    return sums


def compute_max_scale(delta_rms: float, parameter_rms: float, max_amplification: float) -> float:
    """Return the largest RMS of a tensor's step at rate 1, as `compute_step_limits` allows it."""
    return _MAX_RELATIVE_STEP * parameter_rms + max_amplification * delta_rms


def limit_remainder_amplification(
    remainder: Matrix, decay: Matrix, max_amplification: float
) -> Matrix:
    """Return each value's largest amplification, where `remainder` is its delta less `decay`.

    A remainder far below its decay may be the fit's error, which no number of devices averages out.
    """
    # A value near 0 has a small decay, but the same rounding error as the others.
    rms = math.sqrt(compute_squared_norm(decay.ravel()) / np.count_nonzero(decay))
    ratios = np.abs(remainder) / np.maximum(np.abs(decay), rms + TINY)
    limits = np.minimum(max_amplification, _MAX_REMAINDER_AMPLIFICATION * ratios)
    return np.where(decay != 0, limits, max_amplification)


def compute_step_limits(
    delta: Matrix, parameters: Matrix, max_amplification: float | Matrix, rate: float
) -> Matrix:
    """Return the largest step of each value. `rate` includes the tensor's gain."""
    row_rms = np.sqrt(compute_row_powers(parameters))
    column_rms = np.sqrt(compute_row_powers(np.ascontiguousarray(parameters.T))).T
    amplified = max_amplification * np.abs(delta)
    relative = _MAX_RELATIVE_STEP * np.minimum(row_rms, column_rms)
    limits: Matrix = np.minimum(amplified, rate * (relative + amplified))
    return limits


def compute_activities(delta: Matrix) -> Matrix:
    """Return each value's part of its row's weight decay, which is 0 if no device changed it."""
    floors = _MIN_ACTIVE_FRACTION * np.sqrt(compute_row_powers(delta)) + TINY
    activities: Matrix = np.minimum(1.0, np.abs(delta) / floors)
    return activities
