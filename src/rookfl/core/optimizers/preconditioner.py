"""Block-diagonal matrices that reshape the default optimizer's steps.

A tall matrix's columns are split into blocks of nearly equal size. One square matrix per block is
stored stacked, and padded with zeros. journal/two-sided-preconditioner.md has the measurements.
"""

import math
from collections.abc import Callable

import numpy as np

from rookfl.core.optimizers.threads import map_in_threads, map_row_ranges, split_range
from rookfl.core.optimizers.whitening import (
    BLOCK_SIZE,
    Matrix,
    compute_inner_product,
    invert_with_identity,
    multiply_contiguous,
    multiply_matrices,
    multiply_transposed,
)
from rookfl.system.jit import lazy_numba as numba

# Keeps 0 / 0 at 0. Every other divisor is many orders of magnitude larger.
TINY = 1e-100

_ROOT_TOLERANCE = 1e-10

# A function of a block takes as long as a pass over this many rows.
_MAPPED_BLOCK_COST = 1024

_GAIN_DECAY = 0.95
# Limits the eigenvalues of a log gain to 1 / (2 * sqrt(this)).
_GAIN_SATURATION = 0.05


def compute_correlations(left: Matrix, right: Matrix) -> Matrix:
    """Return the blocks of `left.T @ right`. A block's mean eigenvalue is its inputs' cosine."""
    blocks = _create_blocks(left.shape[1])

    def compute_block(span: slice, size: int) -> None:
        first = second = np.ascontiguousarray(left[:, span])
        first_square = second_square = compute_inner_product(first, first)
        if right is not left:
            second = np.ascontiguousarray(right[:, span])
            second_square = compute_inner_product(second, second)
        factor = size / (math.sqrt(first_square * second_square) + TINY)
        blocks[span, :size] = multiply_transposed(first, second) * factor

    _run_blocks(compute_block, len(blocks), len(left))
    return blocks


def multiply_blocks(matrix: Matrix, blocks: Matrix) -> Matrix:
    product = np.empty(matrix.shape)

    def multiply_rows(rows: slice) -> None:
        for span, size in _split_columns(len(blocks)):
            product[rows, span] = multiply_matrices(matrix[rows, span], blocks[span, :size])

    map_row_ranges(multiply_rows, matrix.shape)
    return product


def multiply_row_blocks(matrix: Matrix, blocks: Matrix) -> Matrix:
    """Return the bits of `multiply_blocks(matrix.T, blocks).T`, without transposing `matrix`."""
    product = np.empty(matrix.shape)

    def multiply_block(span: slice, size: int) -> None:
        product[span] = multiply_matrices(blocks[span, :size].T, matrix[span])

    _run_blocks(multiply_block, len(blocks), matrix.shape[1])
    return product


def map_blocks(function: Callable[..., Matrix], *arguments: Matrix) -> Matrix:
    result = _create_blocks(len(arguments[0]))

    def map_block(span: slice, size: int) -> None:
        result[span, :size] = function(*(blocks[span, :size].copy() for blocks in arguments))

    _run_blocks(map_block, len(result), _MAPPED_BLOCK_COST)
    return result


@numba.njit(nogil=True, cache=True)
def compute_inverse_root(gram: Matrix, damping: float) -> Matrix:
    """Return `(gram + damping * identity) ** -0.5`, scaled to keep the norm of what it whitens.

    This is the coupled Newton-Schulz iteration, which needs only exactly rounded operations.
    """
    root, identity = np.eye(len(gram)), np.eye(len(gram))
    remainder = gram + damping * identity
    norm = math.sqrt(compute_inner_product(remainder, remainder))
    remainder /= norm
    # The eigenvalues of `root @ remainder` lie between `bound ** 2` and 1.
    bound = math.sqrt(damping / norm / 2)
    while bound < 1 - _ROOT_TOLERANCE:
        square = 3 / (1 + bound + bound * bound)
        scale = math.sqrt(square) / 2
        factor = scale * (3 * identity - square * multiply_contiguous(root, remainder))
        remainder, root = multiply_contiguous(remainder, factor), multiply_contiguous(factor, root)
        bound *= scale * (3 - square * bound * bound)
    return _normalize_multiplier(root, gram)


def compute_inverse(gram: Matrix, damping: float) -> Matrix:
    """Like `compute_inverse_root`, with the exponent -1."""
    return _normalize_multiplier(invert_with_identity(gram / damping), gram)


def advance_log_gain(log_gain: Matrix, correlation: Matrix, rate: float) -> Matrix:
    """Move gain to the directions in which the delta continues the momentum."""
    size = len(correlation)
    mean = math.fsum(correlation.diagonal()) / size
    change = (correlation + correlation.T) / 2 - mean * np.eye(size)
    log_gain = _GAIN_DECAY * log_gain + rate * change
    square = multiply_contiguous(log_gain, log_gain)
    return multiply_contiguous(log_gain, invert_with_identity(_GAIN_SATURATION * square))


def compute_gain(log_gain: Matrix) -> Matrix:
    """Approximate the matrix exponential by `(identity + log_gain / 4) ** 4`."""
    factor = np.eye(len(log_gain)) + log_gain / 4
    square = multiply_contiguous(factor, factor)
    return multiply_contiguous(square, square)


@numba.njit(nogil=True, cache=True)
def _normalize_multiplier(multiplier: Matrix, gram: Matrix) -> Matrix:
    power = compute_inner_product(multiply_contiguous(multiplier, gram), multiplier) / len(gram)
    normalized: Matrix = multiplier / math.sqrt(abs(power) + TINY)
    return normalized


def _run_blocks(function: Callable[[slice, int], None], column_count: int, row_count: int) -> None:
    spans = _split_columns(column_count)
    map_in_threads(lambda item: function(*item), spans, column_count * row_count)


def _create_blocks(column_count: int) -> Matrix:
    return np.zeros((column_count, max(size for _, size in _split_columns(column_count))))


def _split_columns(column_count: int) -> list[tuple[slice, int]]:
    """Return each block's columns and their number."""
    spans = split_range(column_count, -(-column_count // BLOCK_SIZE))
    return [(span, span.stop - span.start) for span in spans]
