"""Detects a clear and sustained worsening of reported metrics (journal/regression-guard.md).

A group is a locale in one app version. It is compared with its own past, so neither a shift between
locales nor an app with another unit changes anything. The changes are tested together, and each
large locale's alone. A level is the logarithm of a trimmed mean, signed so that higher is worse.
"""

import math
from collections.abc import Mapping
from typing import NamedTuple

from msgspec import Struct, structs

from rookfl.core.config import JobConfig
from rookfl.core.devices.selection import get_locale
from rookfl.core.quality.histograms import TrimmedMean, compute_group_means, compute_trimmed_mean
from rookfl.core.records.evaluation import POOLED_STRATUM, MetricSums
from rookfl.core.records.quality import Regression

_SUSTAINED_ROUND_COUNT = 3
_STANDARD_ERROR_COUNT = 2
# Of the reports. A few false reports can control a smaller locale.
_MIN_LOCALE_SHARE = 0.03
# The weight of a round in the recent level, if it is better than that level and if it is worse.
_IMPROVEMENT_RATE = 0.5
_WORSENING_RATE = 0.2
# By sign: the fraction of the range that is added to a mean, since ratios near 0 are noise.
_OFFSETS = {1: 0.02, -1: 1e-4}
# Up to this fraction of its range, an untrained model's accuracy can halve by chance.
_MAX_CHANCE_FRACTION = 0.1
# Every transition of a round writes the trends.
_MAX_GROUP_COUNT = 32


class _Limits(NamedTuple):
    """The largest increases of a level, to which a test adds the sampling error."""

    recent_increase: float
    # Over the best level. It catches a slow decline, and leaves room for a daily cycle.
    total_increase: float
    good_increase: float
    # The number of standard errors that is added to each of the three.
    recent_error_count: float
    total_error_count: float
    good_error_count: float


# The tests are repeated in every round, so an alarm needs a wide margin.
_OVERALL_LIMITS = _Limits(math.log(1.25), math.log(2), math.log(1.02), 3, 2, 2)
# There are many locales, and a dozen reports give a poor estimate of the standard error.
_LOCALE_LIMITS = _Limits(math.log(1.5), math.log(2), math.log(1.1), 6, 6, 3)


class _Change(NamedTuple):
    """A level minus the last, recent and best ones, and the variances of it and the recent one."""

    last_increase: float
    recent_increase: float
    total_increase: float
    variance: float
    recent_variance: float


class _Verdict(NamedTuple):
    is_sudden: bool
    is_worse: bool
    is_steady: bool
    is_best: bool


class _Measurement(Struct, frozen=True, array_like=True):
    version: int
    value: float


class _Reference(Struct, frozen=True, array_like=True):
    recent_level: float
    # The lowest upper confidence bound. The lowest level would be partly a sampling error.
    best_level: float
    last_level: float
    # The sampling variance of `recent_level`.
    recent_variance: float = 0.0


class MetricTrend(Struct, frozen=True):
    # The sign, minimum and maximum. The trend starts afresh if one of them changes.
    definition: tuple[int, float, float]
    # By group, the most recently measured first.
    references: dict[str, _Reference]
    # The last versions that were as good as the recent levels, and as the best ones.
    last_steady: _Measurement
    last_best: _Measurement
    worse_round_count: int = 0


def advance_trends(
    config: JobConfig, trends: Mapping[str, MetricTrend], version: int, histograms: MetricSums
) -> tuple[dict[str, MetricTrend], Regression | None]:
    """Return the trends after a round whose devices measured `version`, and any regression."""
    if config.regression_guard == "off":
        return {}, None
    advanced: dict[str, MetricTrend] = {}
    regressions: list[Regression] = []
    for name, sign in config.metric_signs.items():
        minimum, maximum = config.metrics[name]
        definition = sign, minimum, maximum
        if name in trends and trends[name].definition == definition:
            advanced[name] = trends[name]
        if means := compute_group_means(config, sign, histograms.get(name, {})):
            fraction = compute_trimmed_mean(config, sign, histograms[name].values()).fraction
            current = _Measurement(version, minimum + fraction * (maximum - minimum))
            trend = advanced.get(name, MetricTrend(definition, {}, current, current))
            advanced[name], found = _advance_trend(trend, name, means, current)
            regressions += filter(None, [found])
    for item in [item for item in regressions if _is_chance_variation(item, advanced)]:
        regressions.remove(item)
        del advanced[item.metric]
    if any(trend.worse_round_count for trend in advanced.values()):
        # A version that is worse by one metric must not become the last good one of another.
        for name in advanced.keys() & trends.keys():
            if (old := trends[name]).definition == advanced[name].definition:
                advanced[name] = structs.replace(
                    advanced[name], last_steady=old.last_steady, last_best=old.last_best
                )
    return advanced, min(reversed(regressions), key=get_last_good_version, default=None)


def get_last_good_version(regression: Regression) -> int:
    return regression.last_good_version


def list_reference_versions(
    trends: Mapping[str, MetricTrend], regression: Regression | None
) -> set[int]:
    """Return the versions that this or a later regression may name as the last good one."""
    versions = {item.version for t in trends.values() for item in (t.last_steady, t.last_best)}
    return versions | {regression.last_good_version} if regression else versions


def _is_chance_variation(regression: Regression, trends: Mapping[str, MetricTrend]) -> bool:
    """Return whether a low accuracy has fallen although the loss is at its best level."""
    if regression.metric != "accuracy" or "loss" not in trends:
        return False
    sign, minimum, maximum = trends["accuracy"].definition
    is_low = regression.last_good_value - minimum < _MAX_CHANCE_FRACTION * (maximum - minimum)
    return sign > 0 and is_low and trends["loss"].last_best.version == regression.version


def _advance_trend(
    trend: MetricTrend, metric: str, means: Mapping[str, TrimmedMean], current: _Measurement
) -> tuple[MetricTrend, Regression | None]:
    """Return the next trend, and the regression if the worsening is sustained."""
    sign = trend.definition[0]
    keys = sorted(means, key=lambda key: -means[key].device_count)[:_MAX_GROUP_COUNT]
    counts = {key: means[key].device_count for key in keys}
    levels = {key: _compute_level(sign, means[key]) for key in keys}
    known = _find_references(trend, metric, {key: means[key] for key in keys})
    changes = {key: _compute_change(reference, *levels[key]) for key, reference in known.items()}
    overall = _average_changes(changes, counts)
    references = {}
    for key, (level, variance) in levels.items():
        if key in known:
            references[key] = _advance_reference(known[key], level, variance)
        else:
            # Otherwise each new app version would discard the slow decline so far.
            best_level = level + _compute_noise(variance) - max(0.0, overall.total_increase)
            references[key] = _Reference(level, best_level, level, variance)

    # By locale. None stands for all of them.
    verdicts: dict[str | None, _Verdict] = {None: _test_change(overall, _OVERALL_LIMITS)}
    for locale in dict.fromkeys(map(get_locale, changes)):
        own_changes = {key: item for key, item in changes.items() if get_locale(key) == locale}
        share = sum(counts[key] for key in own_changes) / sum(counts.values())
        # The members of the pool change between rounds.
        if share >= _MIN_LOCALE_SHARE and locale != POOLED_STRATUM:
            verdicts[locale] = _test_change(_average_changes(own_changes, counts), _LOCALE_LIMITS)
    worse_groups = [group for group, verdict in verdicts.items() if verdict.is_worse]
    references |= {key: item for key, item in trend.references.items() if key not in references}
    trend = MetricTrend(
        trend.definition,
        # A worse round must not become the reference of the next one.
        trend.references if worse_groups else dict(list(references.items())[:_MAX_GROUP_COUNT]),
        current if all(verdict.is_steady for verdict in verdicts.values()) else trend.last_steady,
        current if all(verdict.is_best for verdict in verdicts.values()) else trend.last_best,
        trend.worse_round_count + 1 if worse_groups else 0,
    )
    if trend.worse_round_count < _SUSTAINED_ROUND_COUNT:
        return trend, None
    group = worse_groups[0]
    return trend, _describe_regression(trend, metric, current, group, verdicts[group], means, known)


def _find_references(
    trend: MetricTrend, metric: str, means: Mapping[str, TrimmedMean]
) -> dict[str, _Reference]:
    """Return the reference of each group that has one.

    If every group is new, that of another app version applies to an accuracy, which has no unit,
    and to the worst value of the range, which can never get worse.
    """
    if known := {key: trend.references[key] for key in means if key in trend.references}:
        return known
    by_locale = {get_locale(key): item for key, item in reversed(trend.references.items())}
    worst_fraction = float(trend.definition[0] < 0)
    return {
        key: by_locale[get_locale(key)]
        for key, mean in means.items()
        if get_locale(key) in by_locale
        and (metric == "accuracy" or math.isclose(mean.fraction, worst_fraction))
    }


def _compute_level(sign: int, mean: TrimmedMean) -> tuple[float, float]:
    """Return the level and its sampling variance."""
    shifted = mean.fraction + _OFFSETS[sign]
    return -sign * math.log(shifted), (mean.standard_error / shifted) ** 2


def _compute_change(reference: _Reference, level: float, variance: float) -> _Change:
    past_levels = reference.last_level, reference.recent_level, reference.best_level
    last, recent, total = (level - past_level for past_level in past_levels)
    return _Change(last, recent, total, variance, reference.recent_variance)


def _average_changes(changes: Mapping[str, _Change], device_counts: Mapping[str, int]) -> _Change:
    total_count = sum(device_counts[key] for key in changes)
    shares = {key: device_counts[key] / total_count for key in changes}
    return _Change(
        sum(shares[key] * change.last_increase for key, change in changes.items()),
        sum(shares[key] * change.recent_increase for key, change in changes.items()),
        sum(shares[key] * change.total_increase for key, change in changes.items()),
        sum(shares[key] ** 2 * change.variance for key, change in changes.items()),
        sum(shares[key] ** 2 * change.recent_variance for key, change in changes.items()),
    )


def _test_change(change: _Change, limits: _Limits) -> _Verdict:
    error = math.sqrt(change.variance)
    margin = limits.recent_error_count * math.sqrt(change.variance + change.recent_variance)
    is_sudden = change.recent_increase > limits.recent_increase + margin
    total_limit = limits.total_increase + limits.total_error_count * error
    is_worse = is_sudden or change.total_increase > total_limit
    # The recent levels lag behind a fast improvement, and would accept the first worse version.
    good_limit = limits.good_increase + limits.good_error_count * error
    is_steady = max(change.last_increase, change.recent_increase) <= good_limit
    is_best = is_steady and change.total_increase <= limits.good_increase
    return _Verdict(is_sudden, is_worse, is_steady, is_best)


def _describe_regression(
    trend: MetricTrend,
    metric: str,
    current: _Measurement,
    locale: str | None,
    verdict: _Verdict,
    means: Mapping[str, TrimmedMean],
    references: Mapping[str, _Reference],
) -> Regression:
    last_good = trend.last_steady if verdict.is_sudden else trend.last_best
    if locale is None:
        return Regression(
            metric, last_good.version, last_good.value, current.version, current.value
        )
    sign, minimum, maximum = trend.definition
    keys = [key for key in references if get_locale(key) == locale]
    key = max(keys, key=lambda key: means[key].device_count)
    reference = references[key]
    good_level = reference.recent_level if verdict.is_sudden else reference.best_level
    good_value, value = (
        minimum + fraction * (maximum - minimum)
        for fraction in (math.exp(-sign * good_level) - _OFFSETS[sign], means[key].fraction)
    )
    return Regression(metric, last_good.version, good_value, current.version, value, locale)


def _compute_noise(variance: float) -> float:
    return _STANDARD_ERROR_COUNT * math.sqrt(variance)


def _advance_reference(reference: _Reference, level: float, variance: float) -> _Reference:
    change = level - reference.recent_level
    rate = _WORSENING_RATE if change > 0 else _IMPROVEMENT_RATE
    recent_level = reference.recent_level + rate * change
    recent_variance = (1 - rate) ** 2 * reference.recent_variance + rate**2 * variance
    best_level = min(reference.best_level, recent_level + _compute_noise(recent_variance))
    return _Reference(recent_level, best_level, level, recent_variance)
