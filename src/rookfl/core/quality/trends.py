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
_MAX_STEADY_INCREASE = math.log(1.1)
# Harm that grows with each round began this many rounds, at most, before a mean showed it.
_HIDDEN_ROUND_COUNT = 3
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
        Rise(metric, group, _get_version_before_rise(trend), version)
        for metric, groups in trends.items()
        for group, trend in groups.items()
        if trend.worse_round_count >= _SUSTAINED_ROUND_COUNT
    )
    return min(rises, key=lambda rise: rise.previous_version, default=None)


def _get_version_before_rise(trend: Trend) -> int:
    is_growing = trend.increase_count > 1
    return trend.steady_levels[0][0] if is_growing and trend.steady_levels else trend.steady_version


def _advance_trend(trend: Trend | None, version: int, level: float) -> Trend:
    if trend is None:
        return Trend(level, level, level, version)
    recent, best = trend.recent_level, trend.best_level
    # After a fast improvement, the recent level is still worse than the first harmed version.
    has_increased = level > trend.last_level + _MAX_STEADY_INCREASE
    trend = structs.replace(
        trend, last_level=level, increase_count=trend.increase_count + has_increased
    )
    if level > min(recent + _MAX_RECENT_INCREASE, best + _MAX_TOTAL_INCREASE):
        return structs.replace(trend, worse_round_count=trend.worse_round_count + 1)
    recent += (_IMPROVEMENT_RATE if level < recent else _WORSENING_RATE) * (level - recent)
    if has_increased:
        return structs.replace(
            trend, recent_level=recent, best_level=min(best, recent), worse_round_count=0
        )
    # A version that is clearly worse would hide the harm from a check.
    earlier = (x for x in trend.steady_levels if x[1] <= level + _MAX_STEADY_INCREASE)
    steady_levels = (*earlier, (version, level))[-1 - _HIDDEN_ROUND_COUNT :]
    return Trend(recent, min(best, recent), level, version, 0, steady_levels)
