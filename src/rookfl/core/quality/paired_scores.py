"""The guard's verdict on devices that have scored two models (journal/paired-guard.md).

It needs only `ScoreCounts`, which are sums over devices.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping
from statistics import NormalDist
from typing import NamedTuple

from msgspec import Struct

from rookfl.core.config import JobConfig
from rookfl.core.devices.selection import split_stratum
from rookfl.core.quality.scores import DeviceScores
from rookfl.core.records.evaluation import POOLED_STRATUM
from rookfl.core.records.outliers import UNKNOWN_APP_VERSION
from rookfl.core.records.quality import ALL_DEVICES, LOCALE_DIMENSION, format_group

# A device's score is much worse or much better beyond this factor. 1.25 gave false alarms.
MIN_RATIO = 1.5
# A group is harmed if its much worse devices exceed its much better ones by this share of it.
_MIN_NET_SHARE = 0.1
# Of all the groups and metrics of a check together.
_ALARM_SIGNIFICANCE = 1e-4
_HOLD_SIGNIFICANCE = 0.01
# In standard deviations of the noise. A smaller count of scores may come from no device at all.
_MIN_REPORTED_COUNT = 4
# This many devices are too few for the sign test, but suffice if every one is much worse.
_MIN_UNANIMOUS_COUNT = 10
# Of all devices. A few false reports could control a smaller group, so such groups are pooled.
MIN_GROUP_SHARE = 0.03
# By sign: the fraction of the range that is added to a value, since ratios near 0 are noise.
_OFFSETS = {1: 0.02, -1: 1e-4}
# A loss with a wider range gets the offset of this one. A larger one would hide its changes.
_MAX_OFFSET_RANGE = 100


class ScoreCounts(NamedTuple):
    """Of one metric in one group. Worse and better describe the candidate."""

    # The devices that have compared the models, and those that are still scoring.
    scored_count: int = 0
    pending_count: int = 0
    worse_count: int = 0
    better_count: int = 0
    much_worse_count: int = 0
    much_better_count: int = 0
    # An invalid value adds the worse end of the metric's range.
    candidate_total: float = 0.0
    reference_total: float = 0.0
    # Of the key holders' noise in a difference of a worse and a better count.
    noise_variance: float = 0.0

    @property
    def sampled_count(self) -> int:
        return self.scored_count + self.pending_count

    @property
    def net_share(self) -> float:
        return (self.much_worse_count - self.much_better_count) / self.scored_count

    def compute_noise_margin(self, significance: float) -> int:
        """Return the count that the noise exceeds only with the probability `significance`."""
        return math.ceil(-NormalDist().inv_cdf(significance) * math.sqrt(self.noise_variance))

    def discount_noise(self, significance: float) -> "ScoreCounts":
        """Lower the worse counts by `compute_noise_margin(significance)`."""
        margin = self.compute_noise_margin(significance)
        return self._replace(
            worse_count=max(0, self.worse_count - margin),
            much_worse_count=max(0, self.much_worse_count - margin),
        )


# The fields of `ScoreCounts` but the noise. A leader of release 0.6.0 decodes no further one.
_ReportedCounts = tuple[int, int, int, int, int, int, float, float]


class DeviceReport(Struct, frozen=True, array_like=True):
    # From `list_device_groups`.
    groups: tuple[str, ...]
    # By metric. None while the device is scoring, and empty if it has given up.
    counts: dict[str, _ReportedCounts] | None = None


# By group, then by metric.
GroupCounts = dict[str, dict[str, ScoreCounts]]


def compute_level(config: JobConfig, metric: str, value: float) -> float:
    """Return the logarithm of `value` above the metric's minimum, signed so higher is worse."""
    height = max(0.0, value - config.metrics[metric][0])
    return -config.metric_signs[metric] * math.log(height + get_level_offset(config, metric))


def get_level_offset(config: JobConfig, metric: str) -> float:
    sign, (minimum, maximum) = config.metric_signs[metric], config.metrics[metric]
    width = maximum - minimum if sign > 0 else min(maximum - minimum, _MAX_OFFSET_RANGE)
    return _OFFSETS[sign] * width


def get_worst_value(config: JobConfig, metric: str) -> float:
    return config.metrics[metric][config.metric_signs[metric] < 0]


def list_device_groups(config: JobConfig, stratum: str, app_version: str) -> tuple[str, ...]:
    attributes = (f"attributes.{name}" for name in config.stratum_attributes)
    dimensions = "app_version", LOCALE_DIMENSION, "link_class", *attributes
    values = app_version or UNKNOWN_APP_VERSION, *split_stratum(stratum)
    return ALL_DEVICES, *map(format_group, dimensions, values)


def format_pool(group: str) -> str:
    """Return the group in which `group` counts while it is too small."""
    return format_group(group.partition("=")[0], POOLED_STRATUM)


def compare_scores(config: JobConfig, scores: DeviceScores) -> dict[str, ScoreCounts]:
    """Return one device's counts. `scores` has the candidate's metrics, then the reference's.

    The reference is scored last, so a device that lacks its value may have been interrupted.
    """
    counts = {}
    for metric in config.metric_signs.keys() & scores[1].keys():
        (minimum, maximum), worst = config.metrics[metric], get_worst_value(config, metric)
        values = [metrics.get(metric) for metrics in scores]
        values = [x if x is not None and math.isfinite(x) else None for x in values]
        if values == [None, None]:
            continue
        new, old = (math.inf if x is None else compute_level(config, metric, x) for x in values)
        change, limit = new - old, math.log(MIN_RATIO)
        outcomes = change > 0, change < 0, change > limit, change < -limit
        totals = (worst if x is None else min(max(x, minimum), maximum) for x in values)
        counts[metric] = ScoreCounts._make((1, 0, *map(int, outcomes), *totals, 0.0))
    return counts


def create_report(config: JobConfig, groups: tuple[str, ...], scores: DeviceScores) -> DeviceReport:
    counts = compare_scores(config, scores)
    return DeviceReport(groups, {name: item[:-1] for name, item in counts.items()})


def sum_reports(config: JobConfig, reports: Iterable[DeviceReport]) -> GroupCounts:
    pending = dict.fromkeys(config.metric_signs, ScoreCounts(pending_count=1))
    sums: GroupCounts = defaultdict(dict)
    for report in reports:
        counts = {name: ScoreCounts(*fields) for name, fields in (report.counts or {}).items()}
        for group in report.groups:
            _add_counts(sums[group], pending if report.counts is None else counts)
    return dict(sums)


def select_measured_groups(config: JobConfig, sums: GroupCounts) -> GroupCounts:
    """Pool the small groups of each dimension, and omit what has too few scores for a verdict."""
    measured: GroupCounts = defaultdict(dict)
    # One report alone must not pause a job.
    min_size = max(2, config.min_metric_group_size)
    for metric in sums.get(ALL_DEVICES, {}).keys() & config.metric_signs.keys():
        # False reports need no download, so they would be a large share of the first scores.
        min_count = max(min_size, MIN_GROUP_SHARE * sums[ALL_DEVICES][metric].sampled_count)
        pooled: dict[str, ScoreCounts] = {}
        for group, metrics in sums.items():
            if counts := metrics.get(metric):
                key = group if counts.scored_count >= min_count else format_pool(group)
                _add_counts(pooled, {key: counts})
        for group, counts in pooled.items():
            if counts.scored_count >= min_count:
                measured[group][metric] = counts
    return dict(measured)


def select_pooled_groups(
    sums: GroupCounts, measured: GroupCounts, groups: Iterable[str]
) -> GroupCounts:
    """Return those of `groups` whose scores count only in a measured pool."""
    return {
        group: metrics
        for group in sorted(groups)
        if group not in measured
        and format_pool(group) in measured
        and (metrics := {name: c for name, c in sums.get(group, {}).items() if c.scored_count})
    }


def find_harmed_groups(config: JobConfig, measured: GroupCounts) -> dict[str, str]:
    """Return the most harmed metric by group. A device that is still scoring counts as equal."""
    significance = _ALARM_SIGNIFICANCE / max(1, sum(map(len, measured.values())))
    unanimous_count = min(_MIN_UNANIMOUS_COUNT, config.quorum)

    def is_harmed(counts: ScoreCounts) -> bool:
        counts = counts.discount_noise(significance)
        size, worse, better = (
            counts.sampled_count,
            counts.much_worse_count,
            counts.much_better_count,
        )
        # The null hypothesis of the first test is a net share of `_MIN_NET_SHARE`.
        share_probability = _compute_tail(worse, size, _MIN_NET_SHARE + better / size)
        sign_probability = _compute_tail(worse, worse + better, 0.5)
        is_unanimous = worse == size >= unanimous_count
        return is_unanimous or max(share_probability, sign_probability) < significance

    harmed = {}
    for group, metrics in measured.items():
        if shares := [(c.net_share, name) for name, c in metrics.items() if is_harmed(c)]:
            harmed[group] = max(shares)[1]
    return harmed


def is_confirmed(metrics: Mapping[str, ScoreCounts]) -> bool:
    """Return whether the candidate replaces the reference of a group that is not undecided.

    Any consistent worsening keeps the reference, so that a slow decline accumulates against it.
    """
    return not any(map(_has_worsened, metrics.values()))


def find_undecided_groups(sums: GroupCounts, groups: GroupCounts) -> dict[str, tuple[float, str]]:
    """Return the `groups` whose harm the noise could hide, with the largest net share and metric.

    `ALL_DEVICES` is omitted, because each device of a noised check is in a locale's group too.
    """
    overall = sums.get(ALL_DEVICES, {})
    # If the noise could explain the scores of every metric, it could also hide those of any.
    reported = {
        name
        for name, counts in overall.items()
        if counts.scored_count > _MIN_REPORTED_COUNT * math.sqrt(counts.noise_variance)
    } or overall.keys()
    undecided = {}
    for group in sorted(groups.keys() - {ALL_DEVICES}):
        bounds = [
            (item.net_share + margin / item.scored_count, name)
            for name, item in groups[group].items()
            if name in reported and (margin := item.compute_noise_margin(_HOLD_SIGNIFICANCE))
        ]
        if bounds and max(bounds)[0] > _MIN_NET_SHARE:
            undecided[group] = max(bounds)
    return undecided


def has_improved(metrics: Mapping[str, ScoreCounts]) -> bool:
    """Return whether the reference is consistently worse in some metric, and would hide harm."""
    return any(
        _is_mostly_worse(
            item._replace(worse_count=item.better_count, better_count=item.worse_count)
        )
        and not _has_worsened(item)
        for item in metrics.values()
    )


def suggests_harm(counts: ScoreCounts) -> bool:
    """Return whether the scores have the net share of a harmed group, even if they are too few."""
    return counts.discount_noise(_HOLD_SIGNIFICANCE).net_share > _MIN_NET_SHARE


def _has_worsened(counts: ScoreCounts) -> bool:
    return suggests_harm(counts) or _is_mostly_worse(counts)


def _is_mostly_worse(counts: ScoreCounts) -> bool:
    worse_count = counts.discount_noise(_HOLD_SIGNIFICANCE).worse_count
    return _compute_tail(worse_count, worse_count + counts.better_count, 0.5) <= _HOLD_SIGNIFICANCE


def _add_counts(target: dict[str, ScoreCounts], source: Mapping[str, ScoreCounts]) -> None:
    for key, addend in source.items():
        pairs = zip(target.get(key, ScoreCounts()), addend, strict=True)
        target[key] = ScoreCounts._make(map(sum, pairs))


def _compute_tail(count: int, size: int, probability: float) -> float:
    """Return the probability that a binomial variable of `size` trials is at least `count`."""
    if count == 0 or probability >= 1:
        return 1.0
    return sum(
        math.exp(
            math.lgamma(size + 1)
            - math.lgamma(index + 1)
            - math.lgamma(size - index + 1)
            + index * math.log(probability)
            + (size - index) * math.log1p(-probability)
        )
        for index in range(count, size + 1)
    )
