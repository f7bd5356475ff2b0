"""Decorrelation of the columns of a matrix, with the same bits on every processor.

BLAS and LAPACK choose their summation order by processor and thread count, so `rookfl verify`
could not reproduce their results. These loops use no fast-math.
"""

import math
from typing import Any

import numpy as np
from numpy.typing import NDArray

from rookfl.system.jit import lazy_numba as numba

Matrix = NDArray[np.float64]

# Columns are decorrelated in blocks, so the cost is linear in the number of parameters.
BLOCK_SIZE = 64
_TILE_ROW_COUNT = 32


def count_leading_rows(shape: tuple[int, ...]) -> int:
    """Split the axes where the two sides are most nearly equal, and return the first's size."""
    row_counts = (math.prod(shape[:index]) for index in range(len(shape) + 1))
    return min(row_counts, key=lambda count: count + math.prod(shape) // count)


def view_as_tall_matrix(values: NDArray[Any], shape: tuple[int, ...]) -> NDArray[Any]:
    """Split the axes as `count_leading_rows` does, and put the longer side first."""
    matrix = values.reshape(count_leading_rows(shape), -1)
    return matrix if matrix.shape[0] >= matrix.shape[1] else matrix.T


@numba.njit(nogil=True, cache=True)
def compute_squared_norm(values: NDArray[Any]) -> float:
    total = 0.0
    for value in values:
        total += np.float64(value) * np.float64(value)
    return total


def compute_rms(values: NDArray[Any]) -> float:
    return math.sqrt(compute_squared_norm(values.ravel())) / math.sqrt(values.size)


@numba.njit(nogil=True, cache=True)
def mix_average(
    values: Matrix,
    previous: NDArray[np.float32],
    weight: float,
    kept_fraction: float,
    caution: float,
) -> NDArray[np.float32]:
    """Return the next moving average, and replace all but `kept_fraction` of `values` with it.

    Where a value opposes its replacement, `caution` times the value is added, up to a result of 0.
    """
    average = np.empty(values.shape, np.float32)
    for row in range(values.shape[0]):
        for column in range(values.shape[1]):
            value = values[row, column]
            mean = (1 - weight) * previous[row, column] + weight * value
            average[row, column] = mean
            mean += kept_fraction * (value - mean)
            values[row, column] = min(max(mean + caution * value, min(mean, 0.0)), max(mean, 0.0))
    return average


@numba.njit(nogil=True, cache=True)
def average_step(
    step: Matrix, lag: NDArray[np.float32], weight: float, fraction: float
) -> NDArray[np.float32]:
    """Replace an iterate's `step` with that of a mix that is `fraction` its moving average.

    `lag` is the iterate minus that average, in which the new iterate gets `weight`.
    Returns the next `lag`.
    """
    next_lag = np.empty(step.shape, np.float32)
    for row in range(step.shape[0]):
        for column in range(step.shape[1]):
            distance = lag[row, column] + step[row, column]
            next_lag[row, column] = (1 - weight) * distance
            step[row, column] = (1 - fraction) * step[row, column] + fraction * weight * distance
    return next_lag


@numba.njit(nogil=True, cache=True)
def combine_rows(values: Matrix, factor: float, addend: NDArray[Any], row_factors: Matrix) -> None:
    """Replace `values` with `factor * values + row_factors * addend`."""
    for row in range(values.shape[0]):
        for column in range(values.shape[1]):
            values[row, column] *= factor
            values[row, column] += row_factors[row, 0] * addend[row, column]


@numba.njit(nogil=True, cache=True)
def compute_row_powers(matrix: Matrix | NDArray[np.float32]) -> Matrix:
    """Return the mean square of each row, as a column."""
    powers = np.zeros((matrix.shape[0], 1))
    for row in range(matrix.shape[0]):
        total = 0.0
        for column in range(matrix.shape[1]):
            value = np.float64(matrix[row, column])
            total += value * value
        powers[row, 0] = total / matrix.shape[1]
    return powers


@numba.njit(nogil=True, cache=True)
def compute_column_powers(matrix: Matrix) -> NDArray[np.float64]:
    totals = np.zeros(matrix.shape[1])
    for row in range(matrix.shape[0]):
        for column in range(matrix.shape[1]):
            totals[column] += matrix[row, column] * matrix[row, column]
    return totals / len(matrix)


@numba.njit(nogil=True, cache=True)
def compute_inner_product(left: Matrix, right: NDArray[Any]) -> float:
    total = 0.0
    for row in range(left.shape[0]):
        for column in range(left.shape[1]):
            total += left[row, column] * right[row, column]
    return total


@numba.njit(nogil=True, cache=True)
def update_average(values: Matrix, previous: NDArray[np.float32], beta: float) -> None:
    """Replace `values` with their exponential moving average."""
    for row in range(values.shape[0]):
        for column in range(values.shape[1]):
            values[row, column] = beta * previous[row, column] + (1 - beta) * values[row, column]


@numba.njit(nogil=True, cache=True)
def _add_product(result: Matrix, left: Matrix, right: Matrix) -> None:
    """Add `left @ right` to `result`. Each element receives its terms in ascending order."""
    unrolled_count = len(right) - len(right) % 8
    factors = np.empty(8)
    for row in range(len(result)):
        sums = result[row]
        # Eight terms per load and store of a sum are three times as fast as one.
        for first in range(0, unrolled_count, 8):
            for index in range(8):
                factors[index] = left[row, first + index]
            rows = right[first : first + 8]
            for column in range(sums.size):
                total = sums[column]
                for index in range(8):
                    total += factors[index] * rows[index, column]
                sums[column] = total
        for index in range(unrolled_count, len(right)):
            factor = left[row, index]
            for column in range(sums.size):
                sums[column] += factor * right[index, column]


@numba.njit(nogil=True, cache=True)
def multiply_contiguous(left: Matrix, right: Matrix) -> Matrix:
    product = np.zeros((len(left), right.shape[1]))
    _add_product(product, left, right)
    return product


def multiply_matrices(left: Matrix, right: Matrix) -> Matrix:
    """Each other memory layout would need its own compilation."""
    return multiply_contiguous(np.ascontiguousarray(left), np.ascontiguousarray(right))


@numba.njit(nogil=True, cache=True)
def multiply_transposed(left: Matrix, right: Matrix) -> Matrix:
    """Return `left.T @ right`."""
    product = np.zeros((left.shape[1], right.shape[1]))
    for row in range(0, len(left), _TILE_ROW_COUNT):
        stop = row + _TILE_ROW_COUNT
        _add_product(product, left[row:stop].T, right[row:stop])
    return product


@numba.njit(nogil=True, cache=True)
def _copy_values(target: Matrix, source: Matrix, count: int) -> None:
    """The compiler vectorizes this loop, but not a slice assignment."""
    for index in range(count):
        target[index] = source[index]


@numba.njit(nogil=True, cache=True)
def compute_gram_blocks(matrix: Matrix) -> Matrix:
    """Return the diagonal blocks of `matrix.T @ matrix`, stacked and padded with zeros."""
    column_count = matrix.shape[1]
    blocks = np.zeros((column_count, min(column_count, BLOCK_SIZE)))
    for start in range(0, column_count, BLOCK_SIZE):
        size = min(BLOCK_SIZE, column_count - start)
        block = np.zeros((size, size))
        for row in range(0, len(matrix), _TILE_ROW_COUNT):
            tile = np.empty((min(_TILE_ROW_COUNT, len(matrix) - row), size))
            for index in range(len(tile)):
                _copy_values(tile[index], matrix[row + index, start:], size)
            _add_product(block, tile.T, tile)
        for index in range(size):
            _copy_values(blocks[start + index], block[index], size)
    return blocks


@numba.njit(nogil=True, cache=True)
def has_correlated_columns(matrix: Matrix) -> bool:
    """Apply a chi-squared test of independence to the pairs of columns within each block."""
    blocks = compute_gram_blocks(matrix)
    statistic, pair_count = 0.0, 0
    for first in range(len(blocks)):
        offset = first % BLOCK_SIZE
        for second in range(offset):
            norms = blocks[first, offset] * blocks[first - offset + second, second]
            if norms > 0:
                statistic += len(matrix) * blocks[first, second] * blocks[first, second] / norms
                pair_count += 1
    # For independent values, the statistic has mean pair_count and variance 2 * pair_count, so
    # this bound is at least 5 standard deviations above the mean.
    return statistic > 1.25 * pair_count + 60


@numba.njit(nogil=True, cache=True)
def _invert_damped(block: Matrix, damping: float) -> Matrix:
    """Invert `identity + block / (damping * mean eigenvalue)`."""
    size = block.shape[0]
    trace = 0.0
    for index in range(size):
        trace += block[index, index]
    return invert_with_identity(block * (size / trace / damping if trace > 0 else 0.0))


@numba.njit(nogil=True, cache=True)
def invert_with_identity(block: Matrix) -> Matrix:
    """Invert `identity + block` by Gauss-Jordan elimination."""
    size, inverse = len(block), block.copy()
    for index in range(size):
        inverse[index, index] += 1
    # The matrix is positive definite, so no pivot is 0 and no row exchange is needed.
    for pivot in range(size):
        divisor, inverse[pivot, pivot] = inverse[pivot, pivot], 1.0
        pivot_row = inverse[pivot] / divisor
        for row in range(size):
            factor, inverse[row, pivot] = inverse[row, pivot], 0.0
            for column in range(size):
                inverse[row, column] -= factor * pivot_row[column]
        inverse[pivot] = pivot_row
    return inverse


@numba.njit(nogil=True, cache=True)
def multiply_by_inverse(matrix: Matrix, blocks: Matrix, damping: float, result: Matrix) -> Matrix:
    """Multiply each block of columns by the damped inverse of its block, into `result`."""
    for start in range(0, matrix.shape[1], BLOCK_SIZE):
        size = min(BLOCK_SIZE, matrix.shape[1] - start)
        inverse = _invert_damped(blocks[start : start + size, :size], damping)
        for row in range(0, len(matrix), _TILE_ROW_COUNT):
            tile = matrix[row : row + _TILE_ROW_COUNT, start : start + size]
            product = np.zeros(tile.shape)
            _add_product(product, tile, inverse)
            for index in range(len(tile)):
                _copy_values(result[row + index, start:], product[index], size)
    return result
