"""The unrolled loops must round like the plain ones that derived the stored versions."""

import numpy as np
import pytest

from rookfl.core.optimizers import whitening


def multiply_in_order(left, right):
    return sum(np.outer(column, row) for column, row in zip(left.T, right, strict=True))


@pytest.mark.parametrize("shape", [(1, 1), (7, 3), (32, 8), (41, 9), (100, 64), (150, 141)])
def test_products_add_their_terms_in_ascending_order(shape):
    matrix = np.random.default_rng(0).standard_normal(shape)
    blocks = whitening.compute_gram_blocks(matrix)
    whitened = whitening.multiply_by_inverse(matrix, blocks, 0.1, np.empty(shape))
    for start in range(0, shape[1], whitening.BLOCK_SIZE):
        span = slice(start, start + whitening.BLOCK_SIZE)
        columns = matrix[:, span]
        block = blocks[span, : columns.shape[1]]
        assert np.array_equal(block, multiply_in_order(columns.T, columns))
        inverse = whitening._invert_damped(block, 0.1)
        assert np.array_equal(whitened[:, span], multiply_in_order(columns, inverse))
