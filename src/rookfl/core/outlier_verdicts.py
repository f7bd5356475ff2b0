"""The verdict on one update. An aggregator gives it, or with secure aggregation the device."""

from typing import NamedTuple

import numpy as np

from rookfl.core.records.manifest import UpdateEntry
from rookfl.core.records.outliers import OutlierCause, OutlierEntry, OutlierRule
from rookfl.tensors import FloatVector

# With fewer values, an honest delta can resemble the model or noise by chance.
_MIN_VALUE_COUNT = 256
# Averaged values up to this fraction of the trained ones lower the density of noise by under 5%.
_MAX_AVERAGED_FRACTION = 0.1
_PROJECTION_TOLERANCE = 0.25
# Relative to the norm of the base model. A larger delta can have a projection of 1 by chance.
_MAX_WEIGHTS_NORM_RATIO = 3.0


class Measurement(NamedTuple):
    """`UpdateEntry` defines the fields."""

    norm: float
    density: float
    base_projection: float | None
    sample_norm: float = 0.0


def is_distinctive(base: FloatVector) -> bool:
    """Return False if an honest delta could equal the flat model `base` by chance."""
    return bool(np.count_nonzero(base != 0) >= _MIN_VALUE_COUNT and base.min() != base.max())


def compute_density(l1_norm: float, norm: float, value_count: int) -> float:
    if norm > 0 and value_count >= _MIN_VALUE_COUNT:
        return round(min(1.0, l1_norm / (norm * float(value_count**0.5))), 3)
    return 0.0


def can_hide_noise(averaged_count: int, trained_count: int) -> bool:
    """Return whether the density must omit the averaged values, which are scaled to about zero."""
    is_measurable = trained_count >= _MIN_VALUE_COUNT
    return is_measurable and averaged_count > _MAX_AVERAGED_FRACTION * trained_count


def can_contain_base(norm: float, base_norm: float) -> bool:
    """A smaller norm rules out a projection near 1, so most updates need no pass over the base."""
    return base_norm > 0 and 1 - _PROJECTION_TOLERANCE < norm / base_norm < _MAX_WEIGHTS_NORM_RATIO


def contains_base(update: Measurement | UpdateEntry | OutlierEntry) -> bool:
    projection = update.base_projection
    return projection is not None and abs(projection - 1) < _PROJECTION_TOLERANCE


def find_outlier_cause(
    rule: OutlierRule | None, update: Measurement | UpdateEntry | OutlierEntry
) -> OutlierCause | None:
    if rule is None or rule.relaxation == "all":
        return None
    limits = rule.limits
    if contains_base(update) and update.norm >= rule.min_weights_norm:
        return "weights"
    if limits and update.density > limits.max_density:
        return "density"
    return "norm" if limits and update.norm > limits.max_norm else None


def format_outlier(
    rule: OutlierRule | None, cause: OutlierCause, entry: Measurement | OutlierEntry
) -> str:
    """Return the message of the refusal."""
    if cause == "weights":
        return (
            f"the update contains {entry.base_projection:.0%} of the base model, so it holds "
            "trained weights; expected a delta (trained minus downloaded values)"
        )
    assert rule is not None
    assert rule.limits is not None
    if cause == "density":
        return (
            f"the update resembles noise: its density (mean magnitude over RMS) is "
            f"{entry.density:.3g}; the limit of this round is {rule.limits.max_density:.3g}"
        )
    return (
        f"the update has norm {entry.norm:.4g}, far above those of other devices; "
        f"the limit of this round is {rule.limits.max_norm:.4g}"
    )
