"""The norms up to which the next round counts an update in full (journal/minority-clipping.md).

Once a model fits most devices, their deltas shrink, and those of the devices with a rare class do
not. At the optimum the two groups' sums cancel, so a share p of the devices has about 1 / p times
the others' norm. A bound that follows a quantile of the norms therefore erases the rare class.
"""

import itertools
import math
from collections.abc import Collection, Iterable

from msgspec import UNSET, UnsetType

from rookfl.core.aggregation.clipping import compute_max_ordinary_norm, compute_quantiles
from rookfl.core.records.manifest import LearningState, NormBounds, UpdateEntry
from rookfl.core.records.outliers import OutlierLimits

# A job's norm limit stays above this multiple of its first round's third quartile.
_INITIAL_NORM_RATIO = 16.0
# Per round. A small minority is absent from some rounds.
_MARGIN_DECAY = 0.9
# Of the clip norm over the largest ordinary norm. The sum loses at most 10 bits of precision.
_MAX_CLIP_RATIO = 256.0
# Of the norm limit. The smallest updates of a broken build are just below that limit.
_BROKEN_BUILD_FRACTION = 0.25


def advance_norm_bounds(
    state: LearningState, references: Collection[UpdateEntry], exceeded_limit: float | None
) -> NormBounds | UnsetType:
    """`state` has the typical norms of `references`, and the previous round's bounds.

    The other arguments are from `select_reference_updates` and `find_exceeded_limit`.
    """
    norms = [entry.norm for entry in references if entry.norm]
    if not (norms or state.norm_bounds):
        return UNSET
    bounds = state.norm_bounds or NormBounds(_compute_min_norm_limit(norms))
    # Beside a broken build, `references` can omit an honest minority.
    decay = 1.0 if exceeded_limit else _MARGIN_DECAY
    max_norm = _BROKEN_BUILD_FRACTION * (exceeded_limit or math.inf)
    control_norms = (entry.control_norm for entry in references)
    control_norm = state.control_clip_norm or 0.0
    return NormBounds(
        bounds.min_norm_limit,
        _compute_margin(norms, state.clip_norm, decay * bounds.clip_margin, max_norm),
        _compute_margin(control_norms, control_norm, decay * bounds.control_margin, math.inf),
    )


def _compute_min_norm_limit(norms: Iterable[float]) -> float:
    """A fault in up to three quarters of the first round's updates must not set it for good."""
    low_norm, median, high_norm = compute_quantiles(norms, 0.25, 0.5, 0.75)
    # The gap between faulty and correct updates widens only one half of the quartiles' range.
    ratio = min(median / low_norm, high_norm / median)
    spread = ratio * ratio
    return low_norm * spread * max(_INITIAL_NORM_RATIO, spread * spread * spread)


def rescale_norm_bounds(
    state: LearningState, limits: OutlierLimits | None
) -> NormBounds | UnsetType:
    """New `training` settings scale every norm, as the third quartile behind `limits` shows."""
    bounds, previous = state.norm_bounds, state.outlier_limits
    if not (bounds and previous and limits) or limits.training_digest == previous.training_digest:
        return bounds
    return NormBounds(bounds.min_norm_limit * limits.min_weights_norm / previous.min_weights_norm)


def _compute_margin(
    norms: Iterable[float], typical_norm: float, recent_margin: float, max_norm: float
) -> float:
    """Return the margin that covers the largest recent norm, if the mean norm stays ordinary."""
    if not (ordered := sorted(filter(None, norms))):
        # `typical_norm` is then the round's whole clip norm.
        return 0.0
    count, ordinary_norm = len(ordered), compute_max_ordinary_norm(ordered)
    # With this clip norm, the norms from `index` on share what the smaller ones leave of the total.
    balanced_norm = max(
        (count * ordinary_norm - total) / (count - index)
        for index, total in enumerate(itertools.accumulate([0.0, *ordered[:-1]]))
    )
    max_margin = min(max_norm, balanced_norm, _MAX_CLIP_RATIO * ordinary_norm) - typical_norm
    return max(0.0, min(max(ordered[-1] - typical_norm, recent_margin), max_margin))
