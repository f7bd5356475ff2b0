"""The size of a tensor's step at rate 1, from its shape and its parameters' RMS."""

import math

from rookfl.core.optimizers import whitening
from rookfl.core.optimizers.preconditioner import TINY
from rookfl.core.optimizers.whitening import Matrix

_MATRIX_SCALE = 0.85
_REFERENCE_WIDTH = 32
_REFERENCE_ROW_COUNT = 128
_MIN_ROW_FACTOR = 0.3
_MIN_MATRIX_RMS = 0.12
_VECTOR_SCALE = 0.38


def compute_scale(parameter_rms: float, delta: Matrix, total_row_count: int) -> float:
    # The changes of all tensors add up in the model's output.
    root_share = math.sqrt(len(delta) / max(len(delta), total_row_count))
    scale = _VECTOR_SCALE * root_share
    if delta.shape[1] > 1:
        # With a step proportional to the RMS itself, a tensor could grow exponentially.
        rms = max(parameter_rms, _MIN_MATRIX_RMS)
        scale = _MATRIX_SCALE * math.sqrt(rms * root_share * math.sqrt(root_share))
    return max(scale * compute_width_factor(delta), whitening.compute_rms(delta))


def compute_width_factor(delta: Matrix) -> float:
    """An output sums over a matrix's width, so a wide matrix needs a smaller step per value."""
    return math.sqrt(min(1.0, _REFERENCE_WIDTH / delta.shape[1]))


def compute_row_factor(powers: Matrix) -> float:
    """The changes of many units add up too. Few words hold most of a vocabulary's power."""
    total = math.fsum(powers.ravel().tolist()) + TINY
    # The inverse of the effective number of rows.
    concentration = whitening.compute_squared_norm(powers.ravel() / total)
    return max(_MIN_ROW_FACTOR, math.sqrt(min(1.0, _REFERENCE_ROW_COUNT * concentration or 1.0)))
