"""Detects a clear and sustained worsening of reported metrics (journal/regression-guard.md).

A group is a locale in one app version. It is compared with its own past, so neither a shift between
locales nor an app with another unit changes anything. The changes are tested together, and each
large locale's and app version's alone. A large link class or attribute value has groups of its own,
which enter only its test. A level is the logarithm of a trimmed mean, signed so that higher is
worse.
"""

import itertools
import math
import statistics
import struct
import zlib
from collections import Counter, defaultdict
from collections.abc import Container, Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec import Struct, structs

from rookfl.core.config import JobConfig
from rookfl.core.devices.selection import get_locale
from rookfl.core.quality import locale_mix
from rookfl.core.quality.histograms import (
    LOCALE_PREFIX,
    MIN_TESTED_SHARE,
    PoolMeans,
    TrimmedMean,
    UnitMembers,
    Units,
    compute_attribute_means,
    compute_group_means,
    compute_trimmed_mean,
    identify_units,
)
from rookfl.core.quality.tails import Distribution, TailHistory, advance_tail_shares, compare_tails
from rookfl.core.records.evaluation import (
    POOLED_STRATUM,
    MetricSum,
    MetricSums,
    get_fraction_bits,
    has_wide_sums,
)
from rookfl.core.records.outliers import POOLED_APP_VERSION
from rookfl.core.records.quality import Regression

_SUSTAINED_ROUND_COUNT = 3
_STANDARD_ERROR_COUNT = 2
# The weight of a round in the recent level, if it is better than that level and if it is worse.
_IMPROVEMENT_RATE = 0.5
_WORSENING_RATE = 0.2
# By sign: the fraction of the range that is added to a mean, since ratios near 0 are noise.
_OFFSETS = {1: 0.02, -1: 1e-4}
# A loss with a wider range gets the offset of this one. A larger one would hide its changes.
_MAX_OFFSET_RANGE = 100
# Up to this fraction of its range, an untrained model's accuracy can halve by chance.
_MAX_CHANCE_FRACTION = 0.1
# Every transition of a round writes the trends, so the references of each metric and of all are
# limited. One round uses only a part, since its groups differ from those of the next.
_MIN_REFERENCE_COUNT, _MAX_REFERENCE_COUNT, _TOTAL_REFERENCE_COUNT = 32, 128, 512
_MAX_GROUP_COUNT = 32
_MAX_SERIES_COUNT = 8
# A group that is absent for this many versions is retired. It exceeds a day of 20-second rounds.
_MAX_SUSPENDED_VERSION_COUNT = 5000
# A regression names a group if the values of all devices show less of the groups' mean increase.
_MIN_SHOWN_INCREASE_SHARE = 0.5
# Of the name of an attribute value's test over all locales.
_POOLED_SUFFIX = "|pooled"
# A pool's mean only confirms another test, and its error includes the differences between units.
_POOL_MEAN_ERROR_FACTOR = 0.5
# The four numbers of a `_Reference`.
_PACKED_REFERENCE = struct.Struct("<4f")
# By sign: an absent locale counts as this multiple of its pool's best mean, which is optimistic.
_ABSENT_FACTORS = {1: 2, -1: 0}
# A mix is replaced if its absent locales have this multiple of the others' weight.
_MAX_ABSENT_ODDS = 1.25
# After a larger shift between a secure job's locales, the tails of earlier rounds are discarded.
_MAX_SMOOTHED_SHIFT = 0.03
# The name of the test of all groups' tails.
_TAIL_GROUP = "the worst devices"
_SMALL_GROUP_SUFFIX = " (too small to show; the values are of all devices)"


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
    # Over the best level, for a good version. Small steps that each seem steady can exceed it.
    good_total_increase: float


# The tests are repeated in every round, so an alarm needs a wide margin.
_OVERALL_LIMITS = _Limits(math.log(1.25), math.log(2), math.log(1.02), 3, 2, 2, math.log(1.1))
# There are many locales, and a dozen reports give a poor estimate of the standard error.
_LOCALE_LIMITS = _Limits(math.log(1.25), math.log(2), math.log(1.1), 4, 6, 3, math.log(1.25))
# Divided by a group's reports, this is added to its `recent_error_count`.
_SMALL_GROUP_ERROR_COUNT = 30
# Fewer reports often underestimate their own variance by far, and a single one has none.
_MIN_VARIANCE_SAMPLE_SIZE = 10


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


class _Measurement(Struct, frozen=True, array_like=True, order=True):
    version: int
    value: float


class _Reference(Struct, frozen=True, array_like=True):
    recent_level: float
    # The lowest upper confidence bound. The lowest level would be partly a sampling error.
    best_level: float
    last_level: float
    # The sampling variance of `recent_level`.
    recent_variance: float = 0.0
    # From `advance_tail_shares`. The groups of a link class or attribute value have none.
    tail_shares: tuple[int, ...] = ()
    # Of a pool: the packed references of its ratio and its standardized mean, and the latter's mix.
    pool_state: bytes = b""


class _SuspendedSeries(Struct, frozen=True, array_like=True):
    """The series of a group that was worse, and that later rounds could not test."""

    length: int
    # Those of the trend in the group's last worse round.
    last_steady: _Measurement
    last_best: _Measurement
    expiry_version: int


class MetricTrend(Struct, frozen=True):
    # The sign, minimum and maximum. The trend starts afresh if one of them changes.
    definition: tuple[int, float, float]
    # By group, the most recently measured first.
    references: dict[str, _Reference]
    # The last versions that were as good as the recent levels, and as the best ones.
    last_steady: _Measurement
    last_best: _Measurement
    worse_round_count: int = 0
    unit_members: UnitMembers = msgspec.field(default_factory=dict, name="unit_records")
    # Of a secure job, whose histograms have no locales: those of the rounds in `tail_shares`.
    locale_shares: dict[str, float] = msgspec.field(default_factory=dict)
    # By the checksum of each group that was worse in the last round: the length of its series.
    series_lengths: dict[str, int] = msgspec.field(default_factory=dict)
    # By the same checksums.
    suspended_series: dict[str, _SuspendedSeries] = msgspec.field(default_factory=dict)
    # Those whose own groups were worse in the last round. A pool can seem worse in another unit.
    worse_locales: tuple[str, ...] = ()


def advance_trends(
    config: JobConfig, trends: Mapping[str, MetricTrend], version: int, histograms: MetricSums
) -> tuple[dict[str, MetricTrend], Regression | None]:
    """Return the trends after a round whose devices measured `version`, and any regression."""
    if config.regression_guard == "off":
        return {}, None
    advanced: dict[str, MetricTrend] = {}
    regressions: list[Regression] = []
    locale_sums = histograms.get(locale_mix.LOCALE_COUNTS_KEY, {})
    locale_counts = {locale: item.device_count for locale, item in locale_sums.items()}
    for name, sign in config.metric_signs.items():
        minimum, maximum = config.metrics[name]
        definition = sign, minimum, maximum
        if name in trends and trends[name].definition == definition:
            advanced[name] = trends[name]
        histogram = histograms.get(name, {})
        members = advanced[name].unit_members if name in advanced else {}
        units, members, measured_members = identify_units(config, sign, histogram, members)
        if means := compute_group_means(config, sign, histogram, _MAX_GROUP_COUNT, units):
            fraction = compute_trimmed_mean(config, sign, histograms[name].values()).fraction
            current = _Measurement(version, minimum + fraction * (maximum - minimum))
            trend = advanced.get(name, MetricTrend(definition, {}, current, current))
            trend, found = _advance_trend(
                config, trend, name, means, histogram, units, current, locale_counts
            )
            members = measured_members if trend.last_steady == current else members
            advanced[name] = structs.replace(trend, unit_members=members)
            regressions += filter(None, [found])
    for item in [item for item in regressions if _is_chance_variation(item, advanced)]:
        regressions.remove(item)
        del advanced[item.metric]
    if any(trend.worse_round_count for trend in advanced.values()):
        # A version that is worse by one metric must not become the last good one of another.
        for name in advanced.keys() & trends.keys():
            if (old := trends[name]).definition == advanced[name].definition:
                advanced[name] = _restore_good_versions(advanced[name], old)
    return advanced, min(reversed(regressions), key=get_last_good_version, default=None)


def get_last_good_version(regression: Regression) -> int:
    return regression.last_good_version


def list_reference_versions(
    trends: Mapping[str, MetricTrend], regression: Regression | None
) -> set[int]:
    """Return the versions that this or a later regression may name as the last good one."""
    records: list[MetricTrend | _SuspendedSeries] = [
        *trends.values(),
        *_list_suspended_series(trends),
    ]
    versions = {item.version for r in records for item in (r.last_steady, r.last_best)}
    return versions | {regression.last_good_version} if regression else versions


def has_suspended_regression(trends: Mapping[str, MetricTrend]) -> bool:
    """Return whether a group with a sustained worsening has not been tested since."""
    return any(series.length >= _SUSTAINED_ROUND_COUNT for series in _list_suspended_series(trends))


def _list_suspended_series(trends: Mapping[str, MetricTrend]) -> list[_SuspendedSeries]:
    return [series for trend in trends.values() for series in trend.suspended_series.values()]


def _restore_good_versions(
    trend: MetricTrend, earlier: MetricTrend | _SuspendedSeries
) -> MetricTrend:
    return structs.replace(
        trend,
        last_steady=min(trend.last_steady, earlier.last_steady),
        last_best=min(trend.last_best, earlier.last_best),
    )


def _is_chance_variation(regression: Regression, trends: Mapping[str, MetricTrend]) -> bool:
    """Return whether a low accuracy has fallen although the loss is at its best level."""
    if regression.metric != "accuracy" or "loss" not in trends:
        return False
    sign, minimum, maximum = trends["accuracy"].definition
    is_low = regression.last_good_value - minimum < _MAX_CHANCE_FRACTION * (maximum - minimum)
    return sign > 0 and is_low and trends["loss"].last_best.version == regression.version


def _advance_trend(
    config: JobConfig,
    trend: MetricTrend,
    metric: str,
    means: Mapping[str, TrimmedMean],
    histogram: Mapping[str, MetricSum],
    units: Units,
    current: _Measurement,
    locale_counts: Mapping[str, int],
) -> tuple[MetricTrend, Regression | None]:
    """Return the next trend, and the regression if the worsening is sustained."""
    sign, minimum, maximum = trend.definition
    offset = _OFFSETS[sign]
    if sign < 0 and has_wide_sums(config):
        offset *= min(1, _MAX_OFFSET_RANGE / (maximum - minimum))
    reference_count = _TOTAL_REFERENCE_COUNT // len(config.metric_signs)
    reference_count = min(max(reference_count, _MIN_REFERENCE_COUNT), _MAX_REFERENCE_COUNT)
    known = _find_references(trend, metric, means)
    partition_keys, tested_groups = list(known), _list_tested_groups(means, known)
    attribute_group_count = reference_count - len(means)
    distributions = {key: _create_distribution(config, sign, offset, m) for key, m in means.items()}
    tails = {
        k: TailHistory(r.recent_level, r.tail_shares) for k, r in known.items() if r.tail_shares
    }
    means, pools = dict(means), {}
    for group, attribute_means in compute_attribute_means(
        config, sign, histogram, attribute_group_count, offset, units, means
    ).items():
        # The names of an attribute and its value would lengthen each key by up to 70 bytes.
        prefix = f"{zlib.crc32(group.encode()):x}|"
        own = {prefix + key: mean for key, mean in attribute_means.by_locale.items()}
        means |= own
        if keys := [key for key in own if key in trend.references]:
            known |= {key: trend.references[key] for key in keys}
            tested_groups[group] = keys
        if pool := attribute_means.pool:
            key = prefix
            means[key], pools[key] = pool.mean, pool
            if key in trend.references and trend.references[key].pool_state:
                known[key] = trend.references[key]
                # The references before a pool's were measured in its last round, or later.
                current_keys = itertools.takewhile(key.__ne__, trend.references)
                if not attribute_means.is_covered or own.keys() - current_keys:
                    tested_groups[group + _POOLED_SUFFIX] = [key]
    counts = {key: mean.device_count for key, mean in means.items()}
    levels = {key: _compute_level(sign, offset, mean) for key, mean in means.items()}
    # The median ignores a group whose variance has grown because a part of it is harmed.
    report_variance = statistics.median_low(levels[key][1] * counts[key] for key in distributions)
    for key in pools:
        if counts[key] < _MIN_VARIANCE_SAMPLE_SIZE:
            level, variance = levels[key]
            levels[key] = level, max(variance, report_variance / counts[key])
    changes = {key: _compute_change(reference, *levels[key]) for key, reference in known.items()}
    overall = _average_changes({key: changes[key] for key in partition_keys}, counts)
    references = {}
    for key, (level, variance) in levels.items():
        if key in known:
            references[key] = _advance_reference(known[key], level, variance)
        else:
            references[key] = _create_reference(level, variance, overall.total_increase)
    pool_changes = {}
    for key, pool in pools.items():
        state = known[key].pool_state if key in known else b""
        state, pool_changes[key] = _advance_pool(config, sign, offset, pool, state, overall)
        references[key] = structs.replace(references[key], pool_state=state)
    shifted_share = locale_mix.compute_shifted_share(trend.locale_shares, locale_counts)
    tail_rate = 1.0 if shifted_share > _MAX_SMOOTHED_SHIFT else _WORSENING_RATE
    for key, distribution in distributions.items():
        level = references[key].recent_level
        shares = advance_tail_shares(distribution, level, tails.get(key), tail_rate)
        references[key] = structs.replace(references[key], tail_shares=shares)

    # By tested group. None stands for all of them.
    verdicts: dict[str | None, _Verdict] = {None: _test_change(overall, _OVERALL_LIMITS)}
    small_pools, inconclusive_pools = set(), set()
    for group, keys in tested_groups.items():
        own_changes = {key: changes[key] for key in keys}
        change = _average_changes(own_changes, counts)
        limits = _compute_group_limits(sum(counts[key] for key in keys))
        if keys[0] in pools:
            verdicts[group] = _test_pool_changes(change, pool_changes[keys[0]], limits)
            if change.recent_increase > limits.recent_increase:
                # Its reports may be too few to be worse, but they show no recovery.
                inconclusive_pools.add(group)
            if verdicts[group].is_worse and counts[keys[0]] < _MIN_VARIANCE_SAMPLE_SIZE:
                small_pools.add(group)
                reports = _create_distribution(config, sign, offset, means[keys[0]])
                # The trimmed mean of so few reports omits less than one of them.
                if _count_worse_reports(reports, known[keys[0]], limits) < 2:
                    verdicts[group] = verdicts[group]._replace(is_sudden=False, is_worse=False)
        else:
            verdicts[group] = _test_change(change, limits)
    is_worse, is_steady = compare_tails(
        ((distributions[key], history) for key, history in tails.items()),
        sum(bucket.device_count for bucket in histogram.values()),
        # No shift explained the first worse round, so a later one must not end the series.
        0.0 if trend.worse_round_count else shifted_share,
    )
    verdicts[_TAIL_GROUP] = _Verdict(is_worse, is_worse, is_steady, is_steady)
    worse_groups = [group for group, verdict in verdicts.items() if verdict.is_worse]
    references |= {key: item for key, item in trend.references.items() if key not in references}
    locale_shares = locale_mix.advance_locale_shares(trend.locale_shares, locale_counts, tail_rate)
    series_lengths = _advance_series(trend, worse_groups, small_pools)
    for key in (_hash_group(group) for group, verdict in verdicts.items() if not verdict.is_steady):
        if series := trend.suspended_series.get(key):
            # The later versions seemed good only because this group was absent.
            trend = _restore_good_versions(trend, series)
    conclusive_groups = {*worse_groups, *(verdicts.keys() - inconclusive_pools)}
    worse_locales = sorted({*map(get_locale, partition_keys)}.intersection(worse_groups))
    if worse_locales or verdicts[None].is_worse:
        # The harm has outlasted any absent app version, so these tests will show its end.
        conclusive_groups |= {f"app_version={key.partition('/')[2]}" for key in trend.references}
    trend = MetricTrend(
        trend.definition,
        # A worse round must not become the reference of the next one.
        trend.references if worse_groups else dict(list(references.items())[:reference_count]),
        current if all(verdict.is_steady for verdict in verdicts.values()) else trend.last_steady,
        current if all(verdict.is_best for verdict in verdicts.values()) else trend.last_best,
        max(series_lengths.values(), default=0),
        trend.unit_members,
        trend.locale_shares if worse_groups else locale_shares,
        series_lengths,
        _suspend_series(trend, conclusive_groups, current.version),
        tuple(worse_locales),
    )
    if trend.worse_round_count < _SUSTAINED_ROUND_COUNT:
        return trend, None
    worse_groups.sort(key=lambda group: -series_lengths.get(_hash_group(group), 0))
    worse_group = worse_groups[0]
    is_sudden = verdicts[worse_group].is_sudden
    last_good = trend.last_steady if is_sudden else trend.last_best
    regression = Regression(
        metric, last_good.version, last_good.value, current.version, current.value
    )
    if worse_group is None:
        old, new = ((m.value - minimum) / (maximum - minimum) for m in (last_good, current))
        shown_increase = -sign * math.log((new + offset) / (old + offset))
        increase = overall.recent_increase if is_sudden else overall.total_increase
        if shown_increase < _MIN_SHOWN_INCREASE_SHARE * increase:
            # The trimmed mean of all reports omits a harmed group with up to a quarter of them.
            worse_group = _select_shown_group(tested_groups, verdicts, changes, counts)
    if worse_group is None:
        return trend, regression
    if worse_group == _TAIL_GROUP:
        harms = {key: distributions[key].compute_harm(tails[key].recent_level) for key in tails}
        key = max(harms, key=harms.__getitem__)
        # The rounding keeps a value of 0 exact.
        worse_fraction = offset * round(math.exp(-sign * harms[key][1]) / offset - 1, 9)
    else:
        key = max(tested_groups[worse_group], key=lambda k: counts[k] * changes[k].total_increase)
        worse_fraction = means[key].fraction
    good_level = known[key].recent_level if is_sudden else known[key].best_level
    good_value, value = (
        minimum + fraction * (maximum - minimum)
        for fraction in (math.exp(-sign * good_level) - offset, worse_fraction)
    )
    name = _get_group_name(worse_group)
    if key in pools and counts[key] < config.min_metric_group_size:
        # The group's own values would reveal those of a few devices.
        return trend, structs.replace(regression, locale=name + _SMALL_GROUP_SUFFIX)
    return trend, structs.replace(regression, last_good_value=good_value, value=value, locale=name)


def _select_shown_group(
    tested_groups: Mapping[str, Sequence[str]],
    verdicts: Mapping[str | None, _Verdict],
    changes: Mapping[str, _Change],
    device_counts: Mapping[str, int],
) -> str | None:
    """Return the group that adds most to the overall increase, preferring one that is worse."""

    def rank_group(group: str) -> tuple[bool, float]:
        keys = tested_groups[group]
        increase = sum(device_counts[key] * changes[key].total_increase for key in keys)
        # The divisor ranks a harmed group above a larger one that contains it.
        return verdicts[group].is_worse, increase / math.sqrt(sum(device_counts[k] for k in keys))

    candidates = [group for group in tested_groups if not verdicts[group].is_steady]
    if not (verdicts[_TAIL_GROUP].is_steady or any(verdicts[g].is_worse for g in candidates)):
        return _TAIL_GROUP
    return max(candidates, key=rank_group, default=None)


def _count_worse_reports(reports: Distribution, reference: _Reference, limits: _Limits) -> int:
    max_level = min(
        reference.recent_level + limits.recent_increase,
        reference.best_level + limits.total_increase,
    )
    return round(reports.device_count * float(reports.shares[0] @ (reports.levels > max_level)))


def _advance_series(
    trend: MetricTrend, worse_groups: Sequence[str | None], small_pools: Container[object]
) -> dict[str, int]:
    """Return the next `series_lengths`. A small pool continues only its own series.

    With many small pools, one of them is often worse by chance.
    """
    lengths = Counter[str]()
    for group in worse_groups:
        key = _hash_group(group)
        own_length = trend.series_lengths.get(key, 0)
        length = 1 + (own_length if group in small_pools else trend.worse_round_count)
        if suspended := trend.suspended_series.get(key):
            length = max(length, 1 + suspended.length)
        lengths[key] = max(lengths[key], length)
    return dict(lengths.most_common(_MAX_SERIES_COUNT))


def _suspend_series(
    trend: MetricTrend, conclusive_groups: Iterable[str | None], version: int
) -> dict[str, _SuspendedSeries]:
    """Return the next `suspended_series`. Only a conclusive test of a group ends its series."""
    expiry_version = version + _MAX_SUSPENDED_VERSION_COUNT
    suspended = {
        key: _SuspendedSeries(length, trend.last_steady, trend.last_best, expiry_version)
        for key, length in trend.series_lengths.items()
    } | {key: item for key, item in trend.suspended_series.items() if version < item.expiry_version}
    for group in conclusive_groups:
        suspended.pop(_hash_group(group), None)
    return dict(sorted(suspended.items(), key=lambda item: -item[1].length)[:_MAX_SERIES_COUNT])


def _get_group_name(test_name: str) -> str:
    """Return one name for all tests of the same devices, whose number decides which tests run."""
    return test_name.removesuffix(_POOLED_SUFFIX).removeprefix(LOCALE_PREFIX)


def _hash_group(group: str | None) -> str:
    return f"{zlib.crc32(_get_group_name(group or '').encode()):x}"


def _list_tested_groups(
    means: Mapping[str, TrimmedMean], known: Iterable[str]
) -> dict[str, list[str]]:
    """Return the keys in `known` of each large locale, and then of each large app version."""
    locales, versions = defaultdict(list), defaultdict(list)
    for key in known:
        locale, _, version = key.partition("/")
        # The members of a pool change between rounds.
        if locale != POOLED_STRATUM:
            locales[locale].append(key)
            if version not in ("", POOLED_APP_VERSION) and not version.startswith("~"):
                versions[f"app_version={version}"].append(key)
    min_count = MIN_TESTED_SHARE * sum(mean.device_count for mean in means.values())
    return {
        group: keys
        for group, keys in (locales | versions).items()
        if sum(means[key].device_count for key in keys) >= min_count
    }


def _find_references(
    trend: MetricTrend, metric: str, means: Mapping[str, TrimmedMean]
) -> dict[str, _Reference]:
    """Return the reference of each group that has one.

    If every group is new, that of another app version applies to an accuracy, which has no unit,
    and to the worst value of the range, which can never get worse. It also applies if every group
    of a locale that was worse is new, because an app update would otherwise end its series.
    """
    known = {key: trend.references[key] for key in means if key in trend.references}
    by_locale = {get_locale(key): item for key, item in reversed(trend.references.items())}
    updated_locales = by_locale.keys() - map(get_locale, known)
    worst_fraction = float(trend.definition[0] < 0)

    def is_comparable(key: str) -> bool:
        if get_locale(key) in trend.worse_locales:
            return True
        return not known and (
            metric == "accuracy" or math.isclose(means[key].fraction, worst_fraction)
        )

    return known | {
        key: by_locale[get_locale(key)]
        for key in means
        if get_locale(key) in updated_locales and is_comparable(key)
    }


def _compute_level(sign: int, offset: float, mean: TrimmedMean) -> tuple[float, float]:
    """Return the level and its sampling variance."""
    shifted = mean.fraction + offset
    return -sign * math.log(shifted), (mean.standard_error / shifted) ** 2


def _create_distribution(
    config: JobConfig, sign: int, offset: float, mean: TrimmedMean
) -> Distribution:
    bits = get_fraction_bits(config)
    fractions = np.array([bucket.total / (bucket.weight << bits) for bucket in mean.buckets])
    sizes = np.array([(bucket.device_count, bucket.weight) for bucket in mean.buckets], np.float64)
    shares = (sizes / sizes.sum(axis=0)).T
    return Distribution(-sign * np.log(fractions + offset), shares, mean.device_count)


def _compute_change(reference: _Reference, level: float, variance: float) -> _Change:
    past_levels = reference.last_level, reference.recent_level, reference.best_level
    last, recent, total = (level - past_level for past_level in past_levels)
    return _Change(last, recent, total, variance, reference.recent_variance)


def _advance_pool(
    config: JobConfig, sign: int, offset: float, pool: PoolMeans, state: bytes, overall: _Change
) -> tuple[bytes, list[_Change]]:
    """Return the next `pool_state`, and the changes that no shift between locales can cause.

    One is that of the ratio, which needs other devices in the pool's locales. The other is that of
    the mean at a fixed mix of locales, which needs the same locales in both rounds.
    """
    # NaN marks a pool that has not had a ratio yet.
    ratio_level = _compute_level(sign, 0, pool.ratio) if pool.ratio else (math.nan, 0.0)
    changes = []
    ratio = _create_reference(*ratio_level, overall.total_increase)

    def measure_buckets(buckets: Iterable[MetricSum]) -> tuple[float, float]:
        return _compute_level(sign, offset, compute_trimmed_mean(config, sign, buckets))

    mix = locale_mix.encode_mix(pool.cells)
    buckets, _ = locale_mix.standardize_buckets(pool.cells, mix)
    standardized = _create_reference(*measure_buckets(buckets))
    if state:
        packed, old_mix = state[: 2 * _PACKED_REFERENCE.size], state[2 * _PACKED_REFERENCE.size :]
        old_ratio, old = (_Reference(*item) for item in _PACKED_REFERENCE.iter_unpack(packed))
        if pool.ratio is None:
            ratio = old_ratio
        elif not math.isnan(old_ratio.recent_level):
            changes.append(_compute_change(old_ratio, *ratio_level))
            ratio = _advance_reference(old_ratio, *ratio_level)
        buckets, absent_weight = locale_mix.standardize_buckets(pool.cells, old_mix)
        if absent_weight < _MAX_ABSENT_ODDS * sum(bucket.weight for bucket in buckets):
            fraction = _ABSENT_FACTORS[sign] * (math.exp(-sign * old.best_level) - offset)
            value = round(min(max(fraction, 0), 1) * 2 ** get_fraction_bits(config))
            level, variance = measure_buckets(buckets)
            bound, _ = measure_buckets(
                [*buckets, MetricSum(0, absent_weight, absent_weight * value)]
            )
            changes.append(_compute_change(old, bound, variance))
            # A round below this level is the best so far, and sets the mix.
            min_level = old.best_level - _compute_noise(variance)
            if level > min_level:
                standardized = (
                    _advance_reference(old, bound, variance) if bound > min_level else old
                )
                mix = old_mix
    references = (structs.astuple(item)[:4] for item in (ratio, standardized))
    return b"".join(_PACKED_REFERENCE.pack(*item) for item in references) + mix, changes


def _test_pool_changes(mean: _Change, others: Iterable[_Change], limits: _Limits) -> _Verdict:
    """A pool is worse if `mean` and one of `others` show it."""
    verdicts = [_test_change(_combine_pool_changes(mean, item), limits) for item in others]
    sudden, worse, steady, best = zip(_Verdict(False, False, True, True), *verdicts, strict=True)
    return _Verdict(any(sudden), any(worse), all(steady), all(best))


def _combine_pool_changes(mean: _Change, ratio: _Change) -> _Change:
    """Return the increases that both show.

    A shift between locales raises only the mean, and an improvement of the other devices only the
    ratio.
    """
    return _Change(
        min(mean.last_increase, ratio.last_increase),
        min(mean.recent_increase, ratio.recent_increase),
        min(mean.total_increase, ratio.total_increase),
        max(_POOL_MEAN_ERROR_FACTOR**2 * mean.variance, ratio.variance),
        max(_POOL_MEAN_ERROR_FACTOR**2 * mean.recent_variance, ratio.recent_variance),
    )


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


def _compute_group_limits(device_count: int) -> _Limits:
    error_count = _LOCALE_LIMITS.recent_error_count + _SMALL_GROUP_ERROR_COUNT / device_count
    return _LOCALE_LIMITS._replace(recent_error_count=error_count)


def _test_change(change: _Change, limits: _Limits) -> _Verdict:
    error = math.sqrt(change.variance)
    margin = limits.recent_error_count * math.sqrt(change.variance + change.recent_variance)
    is_sudden = change.recent_increase > limits.recent_increase + margin
    total_limit = limits.total_increase + limits.total_error_count * error
    is_worse = is_sudden or change.total_increase > total_limit
    # The recent levels lag behind a fast improvement, and would accept the first worse version.
    good_limit = limits.good_increase + limits.good_error_count * error
    good_total_limit = limits.good_total_increase + limits.good_error_count * error
    is_steady = (
        max(change.last_increase, change.recent_increase) <= good_limit
        and change.total_increase <= good_total_limit
    )
    is_best = is_steady and change.total_increase <= limits.good_increase
    return _Verdict(is_sudden, is_worse, is_steady, is_best)


def _compute_noise(variance: float) -> float:
    return _STANDARD_ERROR_COUNT * math.sqrt(variance)


def _create_reference(level: float, variance: float, total_increase: float = 0.0) -> _Reference:
    """Without the fleet's `total_increase`, each new app version would discard a slow decline."""
    best_level = level + _compute_noise(variance) - max(0.0, total_increase)
    return _Reference(level, best_level, level, variance)


def _advance_reference(reference: _Reference, level: float, variance: float) -> _Reference:
    change = level - reference.recent_level
    rate = _WORSENING_RATE if change > 0 else _IMPROVEMENT_RATE
    recent_level = reference.recent_level + rate * change
    recent_variance = (1 - rate) ** 2 * reference.recent_variance + rate**2 * variance
    best_level = min(reference.best_level, recent_level + _compute_noise(recent_variance))
    return _Reference(recent_level, best_level, level, recent_variance)
