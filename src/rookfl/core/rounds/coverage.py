"""The time within which nearly all devices finish, without stragglers and false reports."""

import math
from bisect import bisect_right
from collections.abc import Iterable
from itertools import chain
from typing import NamedTuple

# From this many times on, the largest is never the base of the outlier limit.
_MIN_OUTLIER_SAMPLE_SIZE = 10
# A time above this multiple of a high quantile is a straggler's or a false report, and is ignored.
_OUTLIER_FACTOR = 2.5
# A smaller stratum has no quantile of its own, so that a few devices cannot set the budget.
_MIN_STRATUM_SIZE = 30
_MIN_STRATUM_SHARE = 0.01
# At full work a round waits for all but these slowest devices, however far behind the others the
# rest are. So a slow group is counted, and a few stragglers or false reports set no time.
_STRAGGLER_COUNT = 8
_STRAGGLER_SHARE = 0.005


class Coverage(NamedTuple):
    """The `level` quantile of the times up to `_OUTLIER_FACTOR` times the `base_level` quantile."""

    level: float
    base_level: float = 0.95
    # The level is lowered by this many standard errors, so that chance does not raise the time.
    error_count: float = 0.0


def count_stragglers(device_count: int) -> int:
    return max(_STRAGGLER_COUNT, int(_STRAGGLER_SHARE * device_count))


def cover_slow_groups(times: Iterable[float], device_count: int) -> float:
    """Return the largest of `times` but for the stragglers."""
    return max(sorted(times)[: -count_stragglers(device_count)], default=0.0)


def interpolate_seconds(shortest: float, longest: float, work_level: float) -> float:
    return (
        shortest * math.pow(longest / shortest, work_level) if longest > shortest > 0 else shortest
    )


def get_min_stratum_size(device_count: float) -> float:
    return max(_MIN_STRATUM_SIZE, _MIN_STRATUM_SHARE * device_count)


def cover_strata(strata: Iterable[list[float]], overall: Coverage, per_stratum: Coverage) -> float:
    """Return a time that has one coverage of all devices, and another of each large stratum."""
    strata = list(strata)
    all_times = list(chain(*strata))
    min_size = get_min_stratum_size(len(all_times))
    limits = [cover_times(times, per_stratum) for times in strata if len(times) >= min_size]
    return max([cover_times(all_times, overall), *limits])


def cover_times(times: Iterable[float], coverage: Coverage) -> float:
    ordered = sorted(times)
    base_index = int(coverage.base_level * len(ordered))
    if len(ordered) >= _MIN_OUTLIER_SAMPLE_SIZE:
        base_index = min(base_index, len(ordered) - 2)
    limit = _OUTLIER_FACTOR * ordered[base_index]
    count, level = bisect_right(ordered, limit), coverage.level
    error = math.sqrt(count * level * (1 - level))
    return ordered[int(level * count - coverage.error_count * error)]
