"""The mean of the averaged values that a round sums separately (`RoundPlan.exact`)."""

from collections.abc import Collection

import numpy as np
from numpy.typing import NDArray

from rookfl.core.aggregation.kernels import LIMB_COUNT
from rookfl.core.aggregation.outliers import compute_outlier_limits
from rookfl.core.config import JobConfig
from rookfl.core.records.manifest import ExactValues, RoundPlan, UpdateEntry
from rookfl.tensors import IntVector


def split_exact_sum(
    config: JobConfig, exact: ExactValues, total: IntVector
) -> tuple[IntVector, NDArray[np.float64]]:
    """Return a plain sum without its limbs, and their value in units of `exact.clip_norm`."""
    values, limbs = np.split(total, [total.size - LIMB_COUNT * exact.value_count])
    exact_total = np.zeros(exact.value_count)
    for limb in limbs.reshape(-1, LIMB_COUNT).T[::-1]:
        exact_total = np.ldexp(exact_total + limb, -config.fixed_point_bits)
    return values, exact_total


def has_unchecked_outlier(
    config: JobConfig, plan: RoundPlan, measured: Collection[UpdateEntry]
) -> bool:
    """Return whether a normalized round has counted an update that its own norm limit rejects.

    Normalization bounds that update's effect on all values except the exact ones.
    """
    if not plan.is_normalized:
        return False
    limits = compute_outlier_limits(config, plan.outlier_rule, measured, ())
    return limits is not None and any(entry.norm > limits.max_norm for entry in measured)
