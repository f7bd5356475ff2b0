import numpy as np
from hypothesis import given, settings
from hypothesis import strategies as st

from rookfl.core.optimizers import preconditioner


@settings(derandomize=True, deadline=None, max_examples=30)
@given(st.integers(1, 80), st.integers(1, 64), st.sampled_from([1e-4, 0.01, 1e6]))
def test_inverse_root_whitens_a_matrix_of_any_rank_and_keeps_its_norm(row_count, size, damping):
    matrix = np.random.default_rng(size).normal(1, 1, (row_count, size))
    gram = preconditioner.compute_correlations(matrix, matrix)
    root = preconditioner.compute_inverse_root(gram, damping)
    product = root @ (gram + damping * np.eye(size)) @ root
    np.testing.assert_allclose(product / product[0, 0], np.eye(size), atol=1e-7)
    np.testing.assert_allclose(np.linalg.norm(matrix @ root), np.linalg.norm(matrix))


def test_gain_follows_a_persistent_correlation_and_stays_bounded():
    log_gain, correlation = np.zeros((3, 3)), np.diag([3.0, 0.0, -3.0])
    for _ in range(1000):
        log_gain = preconditioner.advance_log_gain(log_gain, correlation, rate=0.45)
    continued, neutral, opposed = np.diag(preconditioner.compute_gain(log_gain))
    assert 0.03 < opposed < 0.2
    assert neutral == 1
    assert 3 < continued < 6
