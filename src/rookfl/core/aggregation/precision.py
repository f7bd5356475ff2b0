"""Finds the settings with which a round's sum cannot have its documented precision."""

from msgspec import UNSET

from rookfl.core.aggregation.secure_scales import (
    MAX_CLIP_ERROR_FRACTION,
    estimate_worst_error,
    plan_encoding,
)
from rookfl.core.config import MAX_FIXED_POINT_BITS, JobConfig
from rookfl.core.records.manifest import RoundPlan, StratumPlan

# An adaptive clip norm is near the norms of the updates, and a fixed one may be far above them.
_MIN_ADAPTIVE_BIT_COUNT = 24


def find_precision_violation(config: JobConfig) -> str | None:
    """`JobConfig` does not apply this check, because stored configurations must still decode."""
    prefix = (
        f"max_example_count ({config.max_example_count}) and "
        f"max_cohort_size ({config.invitation_limit})"
    )
    if config.secure_aggregation is None:
        expected = _MIN_ADAPTIVE_BIT_COUNT if config.adaptive_clipping else MAX_FIXED_POINT_BITS
        if config.privacy or config.fixed_point_bits >= expected:
            return None
        return (
            f"{prefix} leave {config.fixed_point_bits} fixed-point bits in the int64 sum, and "
            f"{expected} are required to keep small deltas; lower one of them"
        )
    plan = RoundPlan(config.clip_norm, 1.0, {"": StratumPlan(config.invitation_limit, 1)})
    secure = plan_encoding(config, UNSET, plan, "none")
    if not (secure and config.rules.bounds_secure_sums):
        return None
    if (error := estimate_worst_error(config, plan, secure)) <= MAX_CLIP_ERROR_FRACTION:
        return None
    return (
        f"{prefix} allow a secure sum a rounding error of {error:.2g} times the clip norm, and "
        f"the limit is {MAX_CLIP_ERROR_FRACTION}; lower one of them, or raise quorum"
    )
