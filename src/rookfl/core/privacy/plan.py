"""The plan of a private round, in which no device can contribute more than a fixed bound."""

import math
import statistics

from msgspec import structs

from rookfl.core.config import JobConfig
from rookfl.core.records.manifest import RoundPlan, StratumPlan

_MAX_CORRECTION_WEIGHT = 256
# The fixed-point norm of a clipped update. It leaves room for the noise in the int64 sum.
_FIXED_POINT_NORM = 2**24
# Covers the floating-point error of an update's norm and of its scaling.
_NORM_TOLERANCE = 1 + 2**-16


def bound_plan(plan: RoundPlan) -> RoundPlan:
    """Cap the correction weights at that of the median invited device.

    The noise is proportional to the largest weight. Without the cap, the few devices of the
    slowest stratum would multiply it for all.
    """
    cap = statistics.median_high(
        stratum.correction_weight
        for stratum in plan.strata.values()
        for _ in range(stratum.invited_count)
    )
    strata = {
        name: StratumPlan(
            stratum.invited_count,
            max(1, round(_MAX_CORRECTION_WEIGHT * min(1, stratum.correction_weight / cap))),
        )
        for name, stratum in plan.strata.items()
    }
    return structs.replace(plan, unit_scale=_FIXED_POINT_NORM / plan.clip_norm, strata=strata)


def get_max_weight(config: JobConfig) -> int:
    return _MAX_CORRECTION_WEIGHT * config.max_example_count


def compute_max_contribution(config: JobConfig, parameter_count: int) -> float:
    """Return a bound on the L2 norm of what one update adds to the fixed-point sum."""
    rounding_norm = math.sqrt(parameter_count) / 2
    return get_max_weight(config) * (_FIXED_POINT_NORM * _NORM_TOLERANCE + rounding_norm)
