"""The scale of each update, which bounds one device's effect on the mean (journal/outliers.md).

A round with no norms from an earlier round cannot tell a large update from an ordinary one. It
scales every update to one norm, and its publication restores the ordinary magnitude.
"""

import math
from collections.abc import Collection, Iterable

from rookfl.core.config import JobConfig
from rookfl.core.records.manifest import RoundPlan, UpdateEntry
from rookfl.core.records.outliers import OutlierRule

# `OutlierRule.min_weights_norm` over the third quartile of the previous round's norms.
MIN_WEIGHTS_NORM_RATIO = 1.5
# Of a round's updates. A smaller group is no reference for the others.
MIN_GROUP_SHARE = 0.1

_CLIP_QUANTILE = 0.9
_MIN_CLIP_NORM = 1e-12
# An ordinary norm is at most this multiple of the third quartile.
_MAX_ORDINARY_RATIO = 3.0
# A sample of a fraction f of equal rows has 1 / sqrt(f) times their norm. A large tensor gets less.
_AMPLIFICATION_MARGIN = 1.25


def compute_quantiles(values: Iterable[float], *levels: float) -> list[float]:
    """Return one of `values` per level, so that no rounding occurs."""
    ordered = sorted(values)
    return [ordered[int(level * len(ordered))] for level in levels]


def get_max_amplification(config: JobConfig) -> float:
    """Return the largest ratio of a sample's norm to the norm by which it is clipped."""
    return _AMPLIFICATION_MARGIN / math.sqrt(config.row_fraction_limit)


def compute_scale(plan: RoundPlan, norm: float) -> float:
    threshold = 0.0 if plan.is_normalized else plan.clip_norm
    return plan.unit_scale * (plan.clip_norm / norm if norm > threshold else 1.0)


def select_unchanged_updates(
    rule: OutlierRule, entries: Iterable[UpdateEntry]
) -> list[UpdateEntry]:
    """Return the updates whose norms would have been ordinary in the previous round."""
    max_norm = _MAX_ORDINARY_RATIO * rule.min_weights_norm / MIN_WEIGHTS_NORM_RATIO
    return [entry for entry in entries if 0 < entry.norm <= max_norm]


def compute_unit_scale(
    config: JobConfig, plan: RoundPlan, entries: Collection[UpdateEntry]
) -> float:
    """Return the fixed-point value that stands for 1 in the round's mean delta."""
    ordinary = select_ordinary_updates(config, plan, entries) if plan.is_normalized else []
    if not ordinary:
        return plan.unit_scale
    total = math.fsum(entry.weight * min(entry.norm, config.clip_norm) for entry in ordinary)
    return plan.unit_scale * plan.clip_norm * sum(entry.weight for entry in ordinary) / total


def select_ordinary_updates(
    config: JobConfig, plan: RoundPlan, entries: Collection[UpdateEntry]
) -> list[UpdateEntry]:
    """Return the updates whose mean norm a normalized round restores. Others are larger or 0."""
    nonzero = [entry for entry in entries if entry.norm > 0]
    if not nonzero:
        return []
    rule = plan.outlier_rule
    if rule and rule.relaxation == "limits":
        unchanged = select_unchanged_updates(rule, nonzero)
        nonzero = unchanged if len(unchanged) >= MIN_GROUP_SHARE * len(nonzero) else nonzero
    max_norm = compute_max_ordinary_norm(entry.norm for entry in nonzero)
    return [entry for entry in nonzero if entry.norm <= max_norm]


def compute_next_clip_norm(plan: RoundPlan, entries: Collection[UpdateEntry]) -> float:
    """Return `LearningState.clip_norm`."""
    norms = [entry.norm for entry in entries]
    # A sum with the key holders' noise shows no norm.
    [clip_norm] = compute_quantiles(norms or [0.0], _CLIP_QUANTILE)
    if plan.outlier_rule and (nonzero := [norm for norm in norms if norm > 0]):
        [clip_norm] = compute_quantiles(nonzero, _CLIP_QUANTILE)
        clip_norm = min(clip_norm, compute_max_ordinary_norm(nonzero))
    return clip_norm if clip_norm >= _MIN_CLIP_NORM else plan.clip_norm


def compute_max_ordinary_norm(norms: Iterable[float]) -> float:
    return _MAX_ORDINARY_RATIO * compute_quantiles(norms, 0.75)[0]
