"""Detects random weights so small that the step bounds would stall training, in format 5.

Several such layers are near a saddle point, where only the output bias has a gradient. A trained
matrix can be small and uncorrelated too, so each condition here only excludes trained models.
"""

import math
from collections.abc import Mapping
from decimal import Context, Decimal

from rookfl.core.optimizers.whitening import Matrix, compute_rms, has_correlated_columns

# The RMS of a stalled matrix's mean delta is under this fraction of the output bias's.
_MAX_STALLED_RATIO = 0.03
# A small matrix has an RMS under this fraction of 1 / sqrt(column count), which preserves norms.
_MAX_RELATIVE_RMS = 0.2
_MIN_MATRIX_COUNT = 2
# With fewer columns, `has_correlated_columns` misses most trained matrices.
_MIN_COLUMN_COUNT = 8
# An untrained vector is constant, up to this multiple of the largest RMS of a small matrix.
_MAX_VECTOR_RMS_RATIO = 2.0
# An untrained output bias is also within this multiple of its mean delta.
_MAX_BIAS_DELTA_RATIO = 10.0
# Beyond these, the reported metrics are not those of a uniform guess.
_MAX_ACCURACY_EXCESS = 0.1
_MAX_LOSS_DEVIATION = 0.02


def find_untrained_tensors(
    parameters: Mapping[str, Matrix], deltas: Mapping[str, Matrix], metrics: Mapping[str, float]
) -> set[str]:
    """Return the names of the untrained tensors of a stalled model, or none for any other model.

    `parameters` and the mean `deltas` are tall matrices.
    """
    changes = {name: compute_rms(delta) for name, delta in deltas.items()}
    vectors = [name for name, delta in deltas.items() if delta.shape[1] == 1]
    if not vectors:
        return set()
    bias_name, matrices = max(vectors, key=changes.__getitem__), deltas.keys() - vectors
    stalled = {name for name in matrices if changes[name] < _MAX_STALLED_RATIO * changes[bias_name]}
    class_count = max(2, len(parameters[bias_name]))
    if 2 * len(stalled) <= len(matrices) or not _is_uniform_guess(metrics, class_count):
        return set()
    small = {name for name in stalled if _is_small_and_random(parameters[name])}
    if sum(deltas[name].shape[1] >= _MIN_COLUMN_COUNT for name in small) < _MIN_MATRIX_COUNT:
        return set()
    max_rms = _MAX_VECTOR_RMS_RATIO * max(compute_rms(parameters[name]) for name in small)
    # Any earlier training would have changed the vector with the largest delta.
    max_bias_rms = min(max_rms, _MAX_BIAS_DELTA_RATIO * changes[bias_name])
    if "accuracy" not in metrics and compute_rms(parameters[bias_name]) > max_bias_rms:
        return set()
    return small | {name for name in vectors if _is_nearly_constant(parameters[name], max_rms)}


def _is_uniform_guess(metrics: Mapping[str, float], class_count: int) -> bool:
    # The C library's log() may differ between machines; a decimal one cannot.
    expected_loss = float(Context().ln(Decimal(class_count)))
    is_near = abs(metrics.get("loss", 0.0) - expected_loss) < _MAX_LOSS_DEVIATION * expected_loss
    return is_near and metrics.get("accuracy", 0.0) <= 1 / class_count + _MAX_ACCURACY_EXCESS


def _is_small_and_random(matrix: Matrix) -> bool:
    is_small = compute_rms(matrix) * math.sqrt(matrix.shape[1]) < _MAX_RELATIVE_RMS
    return is_small and not has_correlated_columns(matrix.astype(float, order="C"))


def _is_nearly_constant(vector: Matrix, max_rms: float) -> bool:
    """A bias starts near 0, and a normalization's gain near 1."""
    return min(compute_rms(vector), compute_rms(vector - 1)) <= max_rms
