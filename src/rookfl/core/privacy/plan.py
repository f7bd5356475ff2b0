"""The plan of a private round, in which no device can contribute more than a fixed bound."""

import bisect
import itertools
import math

from msgspec import structs

from rookfl.core.config import JobConfig
from rookfl.core.records.manifest import ClassPlan, RoundPlan, StratumPlan

_MAX_CORRECTION_WEIGHT = 256
# A lower one gains on average, and loses more on the slowest dialect (journal/private-accuracy.md).
_CAP_QUANTILE = 0.9
# The fixed-point norm of a clipped update. It leaves room for the noise in the int64 sum.
_FIXED_POINT_NORM = 2**24
# Covers the floating-point error of an update's norm and of its scaling.
_NORM_TOLERANCE = 1 + 2**-16


def list_invited_weights(plan: RoundPlan) -> list[int]:
    """Return the correction weight of each invited device, in ascending order."""
    return sorted(
        item.correction_weight
        for stratum in plan.strata.values()
        for item in stratum.get_classes().values()
        for _ in range(item.invited_count)
    )


def choose_weight_cap(plan: RoundPlan) -> int:
    """Return a quantile of the weights of the updates that are expected to arrive.

    A weight is about the inverse of a completion rate. Where the slowest tenth of the invited
    devices rarely finish, their weight as the cap would multiply the noise for all.
    """
    weights = list_invited_weights(plan)
    counts = list(itertools.accumulate(1 / weight for weight in weights))
    return weights[bisect.bisect_left(counts, _CAP_QUANTILE * counts[-1])]


def bound_plan(plan: RoundPlan, cap: int) -> RoundPlan:
    """Limit the correction weights to `cap`, to which the noise is proportional."""

    def bound_weight(weight: int) -> int:
        return max(1, round(_MAX_CORRECTION_WEIGHT * min(1, weight / cap)))

    def bound_stratum(stratum: StratumPlan) -> StratumPlan:
        if not stratum.classes:
            return StratumPlan(stratum.invited_count, bound_weight(stratum.correction_weight))
        return StratumPlan.from_classes(
            {
                device_class: ClassPlan(item.invited_count, bound_weight(item.correction_weight))
                for device_class, item in stratum.classes.items()
            }
        )

    strata = {name: bound_stratum(stratum) for name, stratum in plan.strata.items()}
    return structs.replace(plan, unit_scale=_FIXED_POINT_NORM / plan.clip_norm, strata=strata)


def get_max_weight(config: JobConfig) -> int:
    return _MAX_CORRECTION_WEIGHT * config.max_example_count


def compute_max_contribution(config: JobConfig, parameter_count: int) -> float:
    """Return a bound on the L2 norm of what one update adds to the fixed-point sum."""
    rounding_norm = math.sqrt(parameter_count) / 2
    return get_max_weight(config) * (_FIXED_POINT_NORM * _NORM_TOLERANCE + rounding_norm)
