"""Finds the settings with which a round's sum cannot have its documented precision.

A released secure sum cannot be repeated, so none is discarded (journal/secure-rules.md).
"""

import math

from rookfl.core.aggregation.secure_scales import (
    estimate_rounding_error,
    estimate_worst_error,
    has_measured_norms,
    plan_bounded_encoding,
)
from rookfl.core.aggregation.secure_statistics import list_measured_updates
from rookfl.core.config import MAX_FIXED_POINT_BITS, JobConfig
from rookfl.core.masking.policy import sum_weights_by_slice
from rookfl.core.records.manifest import LearningState, Manifest, RoundPlan, StratumPlan
from rookfl.core.secure.slices import get_slice_index

# An adaptive clip norm is near the norms of the updates, and a fixed one may be far above them.
_MIN_ADAPTIVE_BIT_COUNT = 24
# The largest expected norm of a secure mean's rounding error, over the updates' norm.
_MAX_ERROR_FRACTION = 0.01
# Settings must resolve this part of the clip norm, which leaves room for unequal weights.
_MIN_NORM_FRACTION = 0.1
# With a fixed clip norm they must also resolve this norm, until a round has measured the real one.
_UNMEASURED_NORM = 0.1
# The quantile of a published round's norms that its error is compared with.
_NORM_QUANTILE = 0.9


def find_precision_violation(config: JobConfig) -> str | None:
    """`JobConfig` does not apply this check, because stored configurations must still decode."""
    if config.secure_aggregation is None:
        expected = _MIN_ADAPTIVE_BIT_COUNT if config.adaptive_clipping else MAX_FIXED_POINT_BITS
        if config.privacy or config.fixed_point_bits >= expected:
            return None
        return (
            f"{_format_limits(config)} leave {config.fixed_point_bits} fixed-point bits in the "
            f"int64 sum, and {expected} are required to keep small deltas; lower one of them"
        )
    plan = RoundPlan(config.clip_norm, 1.0, {"": StratumPlan(config.invitation_limit, 1)})
    error = estimate_worst_error(config, plan, plan_bounded_encoding(config, plan, 0, False))
    return _find_weight_violation(config, error, _MIN_NORM_FRACTION) or _find_clip_violation(
        config, error, min(config.clip_norm, _UNMEASURED_NORM)
    )


def find_imprecise_plan(config: JobConfig, state: LearningState, plan: RoundPlan) -> str | None:
    """Return which setting must change before a secure round with `plan` may open."""
    if config.query or not plan.secure:
        return None
    error = estimate_worst_error(config, plan, plan.secure)
    norm = state.clip_norm if has_measured_norms(config, state) else _UNMEASURED_NORM
    return _find_weight_violation(config, error, 1.0) or _find_clip_violation(
        config, error, min(config.clip_norm, norm)
    )


def list_precision_warnings(manifest: Manifest) -> list[str]:
    """A plan cannot foresee norms far below the previous round's, or a first round's."""
    config, plan = manifest.config, manifest.plan
    if not (plan and plan.secure) or plan.is_normalized or config.privacy:
        return []
    measured = list_measured_updates(config, manifest.updates, manifest.secure)
    norms = sorted(entry.norm for entry in measured)
    norm = min(plan.clip_norm, norms[int(_NORM_QUANTILE * len(norms))])
    slices = sum_weights_by_slice(
        (get_slice_index(entry.pseudonym, plan.secure.slice_count), entry.weight)
        for entry in manifest.updates
    )
    error = math.hypot(
        *(estimate_rounding_error(plan.secure, s.update_count, s.weight) for s in slices.values())
    )
    if not 0 < _MAX_ERROR_FRACTION * norm < error:
        return []
    return [
        f"the secure sum of version {manifest.version} has a rounding error of up to "
        f"{error / norm:.1%} of the updates' norm, which was far below its clip norm of "
        f"{plan.clip_norm:.2g}"
    ]


def _find_weight_violation(config: JobConfig, error: float, norm: float) -> str | None:
    """`error` and `norm` are fractions of the clip norm."""
    if error <= (limit := _MAX_ERROR_FRACTION * norm):
        return None
    return (
        f"{_format_limits(config)} allow a secure sum a rounding error of {error:.2g} times the "
        f"clip norm, and the limit is {limit:g}; lower one of them, or raise quorum"
    )


def _find_clip_violation(config: JobConfig, error: float, norm: float) -> str | None:
    """`error` is a fraction of the clip norm."""
    max_clip_norm = _MAX_ERROR_FRACTION * norm / error
    if config.adaptive_clipping or config.privacy or config.clip_norm <= max_clip_norm:
        return None
    advised_norm = float(f"{max_clip_norm / 2:.1g}")
    return (
        f"a fixed clip_norm of {config.clip_norm:g} allows a secure sum a rounding error of "
        f"{error * config.clip_norm:.2g}, which exceeds {_MAX_ERROR_FRACTION:.0%} of a norm of "
        f"{norm:.2g}; set adaptive_clipping = true, lower max_example_count "
        f"({config.max_example_count}), or lower clip_norm to {advised_norm:g}"
    )


def _format_limits(config: JobConfig) -> str:
    return (
        f"max_example_count ({config.max_example_count}) and "
        f"max_cohort_size ({config.invitation_limit})"
    )
