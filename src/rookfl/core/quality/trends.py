"""Finds a rise in the rounds' means. It compares different devices, so it only starts a check."""

import math
from collections import defaultdict
from collections.abc import Mapping

from msgspec import structs

from rookfl.core.config import JobConfig
from rookfl.core.devices.selection import get_locale
from rookfl.core.quality.paired_scores import MIN_GROUP_SHARE, compute_level, get_worst_value
from rookfl.core.records.evaluation import Evaluation, MetricMean
from rookfl.core.records.guard import Rise, Trend
from rookfl.core.records.quality import ALL_DEVICES, LOCALE_DIMENSION, format_group

_SUSTAINED_ROUND_COUNT = 3
# A round is worse beyond either. The second finds a slow decline in a job without checks.
_MAX_RECENT_INCREASE, _MAX_TOTAL_INCREASE = math.log(1.25), math.log(2)
# A steady version exceeds its predecessor by at most this, and at most this many mean changes.
_MAX_STEADY_INCREASE, _MAX_STEADY_CHANGE_COUNT = math.log(1.1), 4
# The weight of a round in `Trend.mean_change`.
_CHANGE_RATE = 0.15
# The weight of a round in the recent level, if it is better than that level and if it is worse.
_IMPROVEMENT_RATE, _WORSENING_RATE = 0.5, 0.2
# Every transition of a round writes the trends.
_MAX_LOCALE_COUNT = 8

# By metric, then by group.
RoundLevels = dict[str, dict[str, float]]
Trends = dict[str, dict[str, Trend]]


def compute_levels(
    config: JobConfig, evaluation: Evaluation, invalid_counts: Mapping[str, int]
) -> RoundLevels:
    """Return the levels of all devices and of the largest locales, from a manifest's fields."""
    levels: RoundLevels = {}
    for metric in config.metric_signs:
        groups: dict[str, list[MetricMean]] = defaultdict(list)
        # A model that has diverged gives NaN, which counts as the worst value.
        worst = MetricMean(get_worst_value(config, metric), invalid_counts.get(metric, 0))
        groups[ALL_DEVICES].append(worst)
        if summary := evaluation.get(metric):
            groups[ALL_DEVICES].append(summary)
            for stratum, mean in summary.strata.items():
                if (locale := get_locale(stratum)) != stratum:
                    groups[format_group(LOCALE_DIMENSION, locale)].append(mean)
        sizes = {key: sum(mean.device_count for mean in means) for key, means in groups.items()}
        min_size = max(config.min_metric_group_size, MIN_GROUP_SHARE * sizes[ALL_DEVICES])
        for key in sorted(sizes, key=sizes.__getitem__, reverse=True)[: _MAX_LOCALE_COUNT + 1]:
            if sizes[key] >= min_size:
                value = sum(mean.mean * mean.device_count for mean in groups[key]) / sizes[key]
                levels.setdefault(metric, {})[key] = compute_level(config, metric, value)
    return levels


def advance_trends(trends: Trends, version: int, levels: RoundLevels) -> Trends:
    """`levels` were measured on `version`. A group without a level loses its trend."""
    return {
        metric: {
            group: _advance_trend(trends.get(metric, {}).get(group), version, level)
            for group, level in groups.items()
        }
        for metric, groups in levels.items()
    }


def find_rise(trends: Trends, version: int) -> Rise | None:
    """Return the sustained series of worse rounds that began first."""
    rises = (
        Rise(metric, group, trend.steady_version, version)
        for metric, groups in trends.items()
        for group, trend in groups.items()
        if trend.worse_round_count >= _SUSTAINED_ROUND_COUNT
    )
    return min(rises, key=lambda rise: rise.previous_version, default=None)


def _advance_trend(trend: Trend | None, version: int, level: float) -> Trend:
    if trend is None:
        return Trend(level, level, level, version)
    recent, best = trend.recent_level, trend.best_level
    if level > min(recent + _MAX_RECENT_INCREASE, best + _MAX_TOTAL_INCREASE):
        worse_count = trend.worse_round_count + 1
        return structs.replace(trend, last_level=level, worse_round_count=worse_count)
    recent += (_IMPROVEMENT_RATE if level < recent else _WORSENING_RATE) * (level - recent)
    # After a fast improvement, the recent level is still worse than the first harmed version.
    change, mean_change = level - trend.last_level, trend.mean_change
    if mean_change is None:
        mean_change = _MAX_STEADY_INCREASE / _MAX_STEADY_CHANGE_COUNT
    is_steady = change <= min(_MAX_STEADY_INCREASE, _MAX_STEADY_CHANGE_COUNT * mean_change)
    mean_change += _CHANGE_RATE * (min(abs(change), _MAX_STEADY_INCREASE) - mean_change)
    trough_version = trend.trough_version
    if change <= 0 or trough_version is None:
        trough_version = version if change <= 0 else trend.steady_version
    steady_version = version if is_steady else min(trend.steady_version, trough_version)
    return Trend(recent, min(best, recent), level, steady_version, 0, mean_change, trough_version)
