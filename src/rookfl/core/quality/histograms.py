"""Histograms of a training round's metrics, from which the guard takes trimmed means.

A few false reports can move an ordinary mean by any factor. Histograms exist only in checkpoints.
"""

import itertools
import math
import operator
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import NamedTuple

from msgspec.structs import astuple

from rookfl.core.config import JobConfig
from rookfl.core.devices.selection import get_locale, split_stratum
from rookfl.core.quality.locale_mix import scale_weights
from rookfl.core.records.evaluation import POOLED_STRATUM, MetricSum, MetricSums, get_fraction_bits
from rookfl.core.records.outliers import POOLED_APP_VERSION, UNKNOWN_APP_VERSION

# The share of the weight that a trimmed mean keeps. It omits the worst values.
_RETAINED_SHARE = 0.75
# Over the square of the mean, for values that are uniform within an octave.
_BUCKET_VARIANCE = 1 / 27
# A smaller share of a bucket is a rounding error.
_MIN_CUTOFF_SHARE = 1e-9
# App versions whose means are within this factor, plus two standard errors, have the same unit.
_MAX_UNIT_RATIO = 1.25
# Of the reports. A few false reports can control a smaller group.
MIN_TESTED_SHARE = 0.03
# An attribute value is pooled over its locales if their own means cover less of its reports.
_MIN_COVERED_SHARE = 0.75
# The attribute values share this many groups, but each gets at least one.
_ATTRIBUTE_GROUP_COUNT = 48
# Of the app versions whose unit is stored with a metric's trend.
_MAX_UNIT_MEMBER_COUNT = 48
# An app version with this many reports, surely within this factor of its unit, is confirmed in it.
_MIN_CONFIRMED_COUNT, _MAX_CONFIRMED_RATIO = 3, 1.7
# Any other keeps a unit that this many consecutive rounds measured, until it grows by this factor.
_STABLE_ROUND_COUNT, _MAX_GROWTH_FACTOR = 3, 2
# Such a round must exclude a larger factor between the version and the rest of its unit.
_MAX_SIMILAR_RATIO = 3
LOCALE_PREFIX, _APP_VERSION_PREFIX = "locale=", "app_version="

Histogram = Mapping[str, MetricSum]
# By app version: its name or that of the pool of small ones, and the name of its unit.
Units = Mapping[str, tuple[str, str]]
# By the name of a unit: the checksums of its app versions' names, inverted unless confirmed.
# Each has its last number of reports, and the number of consecutive rounds that measured this unit.
UnitMembers = dict[str, list[tuple[int, int, int]]]


class TrimmedMean(NamedTuple):
    """`fraction` and `standard_error` are relative to the metric's range."""

    fraction: float
    standard_error: float
    device_count: int
    # Those that the mean omits are included.
    buckets: Sequence[MetricSum]


class PoolMeans(NamedTuple):
    mean: TrimmedMean
    # The mean of each value's ratio to the rest of its locale, or for a locale to that of its unit.
    # It is None if most values have no such rest, or with `AttributeMeans.is_covered`.
    ratio: TrimmedMean | None
    # By locale and unit.
    cells: Mapping[str, Histogram]


class AttributeMeans(NamedTuple):
    """The means of one locale, app version, link class or attribute value, by group."""

    by_locale: dict[str, TrimmedMean]
    # Over all locales and units.
    pool: PoolMeans | None
    # If set, `by_locale` suffices, and `pool` provides a reference for a round with fewer reports.
    is_covered: bool = False


def create_histograms(
    config: JobConfig,
    stratum: str,
    weight: int,
    values: Mapping[str, float],
    app_version: str = UNKNOWN_APP_VERSION,
) -> MetricSums:
    """Return one device's sums by metric, then by stratum, octave and app version.

    One further entry per group has no weight, and its total is the sum of the squared weights.
    """
    histograms = {}
    for name, sign in config.metric_signs.items():
        if name in values and config.regression_guard != "off":
            minimum, maximum = config.metrics[name]
            fraction = (values[name] - minimum) / (maximum - minimum)
            # A model that has diverged gives NaN, which counts as the worst value.
            fraction = float(sign < 0) if math.isnan(fraction) else min(max(fraction, 0), 1)
            value = round(fraction * 2 ** get_fraction_bits(config))
            locale, *attributes = split_stratum(stratum)
            octave, suffix = value.bit_length(), ":".join(["", *attributes]) + f"/{app_version}"
            # This scale gives it the bound of the other totals, which fit in 64 bits.
            square = (weight**2 << get_fraction_bits(config)) // config.max_weight
            histograms[name] = {
                f"{locale}/{octave}{suffix}": MetricSum(1, weight, weight * value),
                f"{locale}/squares{suffix}": MetricSum(0, 0, square),
            }
    return histograms


def scale_histograms(histograms: MetricSums, factors: Mapping[str, int]) -> MetricSums:
    """Multiply each device's weight by the factor of its stratum."""

    def scale_bucket(key: str, bucket: MetricSum) -> MetricSum:
        factor = factors["/".join([get_locale(key), *_get_attributes(key)])]
        return scale_weights(bucket, factor)

    return {
        name: {key: scale_bucket(key, bucket) for key, bucket in histogram.items()}
        for name, histogram in histograms.items()
    }


def identify_units(
    config: JobConfig, sign: int, histogram: Histogram, members: UnitMembers
) -> tuple[Units, UnitMembers, UnitMembers]:
    """Return this round's units, their members, and the members that its means imply.

    An app version has its earlier unit in this round, so that harm is not taken for another unit.
    An unconfirmed one may have joined it by chance, and loses it by growing, which would move the
    unit's means. A unit keeps the earlier name of its largest app version, a confirmed one first.
    """
    histogram = _merge_attributes(histogram)
    units, sizes = _find_units(config, sign, histogram), Counter[str]()
    for key in sorted(histogram):
        sizes[_get_app_version(key)] += histogram[key].device_count
    # A small version has the unit of its pool, which must not apply once it has a mean of its own.
    checksums = {key: zlib.crc32(f"{name}/{key}".encode()) for key, (name, _) in units.items()}
    current = {checksums[version]: units[version][1] for version, _ in sizes.most_common()}
    stored = {item: name for name, items in members.items() for item, *_ in items}
    records = {max(m[0], ~m[0]): m[1:] for items in members.values() for m in items}
    current_sizes = {checksums[version]: size for version, size in sizes.items()}
    previous = {max(item, ~item): name for item, name in stored.items()}
    stable = {
        item: (size, round_count)
        for item, (size, round_count) in records.items()
        if item in stored
        or (
            round_count >= _STABLE_ROUND_COUNT
            and current_sizes.get(item, 0)
            <= max(_MAX_GROWTH_FACTOR * size, config.min_metric_group_size)
        )
    }
    names: dict[str, str] = {}
    for checksum, unit in sorted(
        current.items(), key=lambda x: (x[0] not in stored, x[0] not in stable)
    ):
        if checksum in previous and previous[checksum] not in names.values():
            names.setdefault(unit, previous[checksum])
    for checksum, unit in current.items():
        options = (f"~{number:x}" for number in itertools.count(checksum))
        names.setdefault(unit, next(name for name in options if name not in names.values()))
    named = {checksum: names[unit] for checksum, unit in current.items()}
    named |= {checksum: name for checksum, name in previous.items() if checksum not in named}
    retained = named | {checksum: previous[checksum] for checksum in stable}
    close = {checksums[version] for version in _list_close_versions(config, sign, histogram, units)}

    measured_records, similar = dict(records), _list_similar_names(config, sign, histogram, units)
    for version, size in sizes.items():
        item = checksums[version]
        round_count = records[item][1] if previous.get(item) == named[item] else 0
        measured_records[item] = size, round_count + 1 if units[version][0] in similar else 0

    def create_members(
        unit_names: Mapping[int, str], counts: Mapping[int, tuple[int, int]]
    ) -> UnitMembers:
        result: UnitMembers = {}
        for item, name in itertools.islice(unit_names.items(), _MAX_UNIT_MEMBER_COUNT):
            is_confirmed = stored.get(item) == name or (item in close and named[item] == name)
            size, round_count = counts[item]
            member = item if is_confirmed else ~item, size, min(round_count, _STABLE_ROUND_COUNT)
            result.setdefault(name, []).append(member)
        return result

    units = {key: (name, retained[checksums[key]]) for key, (name, _) in units.items()}
    retained_members = create_members(retained, measured_records | stable)
    return units, retained_members, create_members(named, measured_records)


def _list_close_versions(
    config: JobConfig, sign: int, histogram: Histogram, units: Units
) -> list[str]:
    """Return the app versions whose mean is near that of their unit's largest, beyond chance."""
    parts = _list_large_groups(histogram, _get_app_version, 1)
    means = {key: compute_trimmed_mean(config, sign, part.values()) for key, part in parts.items()}
    largest, versions = dict[str, TrimmedMean](), []
    for version, mean in _select_largest(means, len(means)).items():
        other = largest.setdefault(units[version][1], mean)
        if mean.device_count >= _MIN_CONFIRMED_COUNT and _is_surely_within(
            mean, other, _MAX_CONFIRMED_RATIO
        ):
            versions.append(version)
    return versions


def _list_similar_names(
    config: JobConfig, sign: int, histogram: Histogram, units: Units
) -> list[str]:
    """Return the names in `units` whose mean is similar to that of the rest of their unit."""
    names = []
    for unit in _list_large_groups(histogram, lambda k: units[_get_app_version(k)][1], 1).values():
        for name, part in _list_large_groups(
            unit, lambda k: units[_get_app_version(k)][0], 1
        ).items():
            rest = [bucket for key, bucket in unit.items() if key not in part]
            own = compute_trimmed_mean(config, sign, part.values())
            other = compute_trimmed_mean(config, sign, rest) if rest else own
            if _is_surely_within(own, other, _MAX_SIMILAR_RATIO):
                names.append(name)
    return names


def _is_surely_within(first: TrimmedMean, second: TrimmedMean, ratio: float) -> bool:
    low, high = sorted([first.fraction, second.fraction])
    return high + 2 * math.hypot(first.standard_error, second.standard_error) <= ratio * low


def compute_group_means(
    config: JobConfig, sign: int, histogram: Histogram, max_group_count: int, units: Units
) -> dict[str, TrimmedMean]:
    """Return the trimmed means of a partition of the devices.

    A key is `locale/app_version`, or only the locale if the app version is unknown. Groups that are
    too small, or too many, are pooled: first over the app versions of one unit, whose name starts
    with `~`, and then over locales.
    """
    histogram = _merge_attributes(histogram)
    min_size = config.min_metric_group_size
    namers: list[Callable[[str], str]] = [
        lambda key: _format_group(get_locale(key), units[_get_app_version(key)][0]),
        lambda key: _format_group(get_locale(key), units[_get_app_version(key)][1]),
        lambda key: _format_group(POOLED_STRATUM, units[_get_app_version(key)][0]),
        lambda key: _format_group(POOLED_STRATUM, units[_get_app_version(key)][1]),
    ]
    partitions = [{key: get_group(key) for key in sorted(histogram)} for get_group in namers]
    while True:
        groups, remaining = defaultdict[str, list[MetricSum]](list), dict(histogram)
        for names in partitions:
            # Only the last pool can have fewer than `min_size` devices.
            size = config.min_metric_group_size if names is partitions[-1] else min_size
            for name, part in _list_large_groups(remaining, names.__getitem__, size).items():
                groups[name] += [remaining.pop(key) for key in part]
        if len(groups) <= max_group_count or min_size > _count_devices(histogram):
            break
        min_size *= 2
    means = {name: compute_trimmed_mean(config, sign, part) for name, part in groups.items()}
    return _select_largest(means, max_group_count)


def compute_attribute_means(
    config: JobConfig,
    sign: int,
    histogram: Histogram,
    max_group_count: int,
    offset: float,
    units: Units,
    group_means: Mapping[str, TrimmedMean],
) -> dict[str, AttributeMeans]:
    """Return the means of each large link class or attribute value, by its largest locales.

    A mean over several locales follows their time zones, so it comes with a mean of ratios, which
    does not. `offset` is added to both terms of a ratio. An app version that is spread over
    locales gets these two means as well. A large locale is treated like an attribute value, because
    `group_means` may have pooled it.
    """
    merged = _merge_attributes(histogram)
    device_count = _count_devices(histogram)
    dimensions = ["link_class", *(f"attributes.{name}" for name in config.stratum_attributes)]
    parts = defaultdict[str, dict[str, MetricSum]](dict)
    for key, bucket in histogram.items():
        for dimension, value in zip(dimensions, _get_attributes(key), strict=False):
            parts[f"{dimension}={value}"][key] = bucket
    locales = _list_large_groups(merged, get_locale, 1)
    parts |= {LOCALE_PREFIX + name: part for name, part in locales.items()}
    parts |= _list_spread_versions(config, merged, group_means)
    sizes = {name: _count_devices(parts[name]) for name in sorted(parts)}
    names = [
        n for n, size in sizes.items() if MIN_TESTED_SHARE * device_count <= size < device_count
    ]
    names = sorted(names, key=lambda name: -sizes[name])[:max_group_count]

    def get_unit(key: str) -> str:
        return units[_get_app_version(key)][1]

    def get_group(key: str) -> str:
        return _format_group(get_locale(key), get_unit(key))

    def divide_bucket(fraction: float, bucket: MetricSum) -> MetricSum:
        if not bucket.weight:
            return bucket
        total = bucket.total + offset * (bucket.weight << get_fraction_bits(config))
        return MetricSum(bucket.device_count, bucket.weight, math.ceil(total / (fraction + offset)))

    def compute_pool_means(pool: Histogram, get_name: Callable[[str], str]) -> PoolMeans:
        # A pool that dominates a locale would move that locale's mean along with its own.
        others = dict(merged)
        for key, bucket in _merge_attributes(pool).items():
            others[key] = MetricSum(*map(operator.sub, astuple(merged[key]), astuple(bucket)))
        fractions = {
            group: compute_trimmed_mean(config, sign, part.values()).fraction
            for group, part in _list_large_groups(others, get_name, 1).items()
        }
        ratios = {
            key: divide_bucket(fractions[get_name(key)], bucket)
            for key, bucket in pool.items()
            if get_name(key) in fractions
        }
        has_ratio = 2 * _count_devices(ratios) >= _count_devices(pool)
        return PoolMeans(
            compute_trimmed_mean(config, sign, pool.values()),
            compute_trimmed_mean(config, sign, ratios.values()) if has_ratio else None,
            _list_large_groups(pool, get_name, 1),
        )

    # Each name gets a pool, then a mean for its largest locale and unit, and then for further ones.
    has_room = 2 * len(names) <= max_group_count
    values = [name for name in names if not name.startswith((LOCALE_PREFIX, _APP_VERSION_PREFIX))]
    free_count = min(max_group_count - 2 * (len(names) - len(values)), _ATTRIBUTE_GROUP_COUNT)
    means = {}
    for name in names:
        if name.startswith(_APP_VERSION_PREFIX):
            means[name] = AttributeMeans({}, compute_pool_means(parts[name], get_locale))
            continue
        groups = _list_large_groups(parts[name], get_group, config.min_metric_group_size)
        group_count = max(2, free_count // len(values)) if name in values else 2
        keys = sorted(groups, key=lambda key: -_count_devices(groups[key]))[
            : has_room * group_count
        ]
        pool = None
        is_covered = _is_covered(config, parts[name], (groups[key] for key in keys))
        if not is_covered or len(keys) < group_count:
            pool = compute_pool_means(parts[name], get_group if name in values else get_unit)
            if is_covered:
                # A new unit raises the mean, and a shift between other locales raises the ratio.
                pool = pool._replace(ratio=None)
            keys = keys[: group_count - 1]
        by_locale = {key: compute_trimmed_mean(config, sign, groups[key].values()) for key in keys}
        means[name] = AttributeMeans(by_locale, pool, is_covered)
    return means


def _is_covered(config: JobConfig, histogram: Histogram, groups: Iterable[Histogram]) -> bool:
    """Only the `groups` count that are large enough to have had a mean in earlier rounds too."""
    sizes = (n for n in map(_count_devices, groups) if n >= 2 * config.min_metric_group_size)
    return sum(sizes) >= _MIN_COVERED_SHARE * _count_devices(histogram)


def compute_trimmed_mean(config: JobConfig, sign: int, buckets: Iterable[MetricSum]) -> TrimmedMean:
    buckets = list(buckets)
    ordered = sorted((b for b in buckets if b.weight), key=lambda b: -sign * b.total / b.weight)
    total_weight = sum(bucket.weight for bucket in ordered)
    retained_weight = _RETAINED_SHARE * total_weight
    remaining_share, mean, mean_square, cutoff = 1.0, 0.0, 0.0, 0.0
    for bucket in ordered:
        share = min(remaining_share, bucket.weight / retained_weight)
        fraction = bucket.total / (bucket.weight << get_fraction_bits(config))
        remaining_share -= share
        mean += share * fraction
        mean_square += share * fraction**2 * (1 + _BUCKET_VARIANCE)
        if share > _MIN_CUTOFF_SHARE:
            cutoff = fraction
    device_count = sum(bucket.device_count for bucket in ordered)
    scaled_squares = sum(bucket.total for bucket in buckets if not bucket.weight)
    square_sum = scaled_squares * config.max_weight / 2 ** get_fraction_bits(config)
    # Unequal weights are worth fewer devices.
    effective_count = 1 / max(square_sum / total_weight**2, 1 / device_count)
    # The second term is the sampling error of the cutoff, as in the Winsorized variance.
    spread = mean_square - mean**2 + (1 - _RETAINED_SHARE) * (cutoff - mean) ** 2
    variance = spread / (_RETAINED_SHARE * effective_count)
    return TrimmedMean(mean, math.sqrt(variance), device_count, ordered)


def _merge_attributes(histogram: Histogram) -> Histogram:
    """Return the sums by locale, octave and app version, which are far fewer."""
    parts = defaultdict[str, list[MetricSum]](list)
    for key, bucket in histogram.items():
        locale, octave, *app_version = key.split("/", 2)
        parts["/".join([locale, octave.partition(":")[0], *app_version])].append(bucket)
    return {
        key: MetricSum(*map(sum, zip(*map(astuple, p), strict=True))) for key, p in parts.items()
    }


def _find_units(config: JobConfig, sign: int, histogram: Histogram) -> dict[str, tuple[str, str]]:
    """Return each app version's name, or that of the pool of small ones, and that of its unit."""
    large = _list_large_groups(histogram, _get_app_version, config.min_metric_group_size)
    names = {v: v if v in large else POOLED_APP_VERSION for v in map(_get_app_version, histogram)}
    parts = _list_large_groups(histogram, lambda key: names[_get_app_version(key)], 1)
    means = {name: compute_trimmed_mean(config, sign, p.values()) for name, p in parts.items()}
    units: dict[str, str] = {}
    for name in sorted(means):
        matches = (first for first in units.values() if _has_same_unit(means[first], means[name]))
        units[name] = next(matches, name)
    return {version: (name, f"~{units[name]}") for version, name in names.items()}


def _list_spread_versions(
    config: JobConfig, histogram: Histogram, group_means: Mapping[str, TrimmedMean]
) -> dict[str, dict[str, MetricSum]]:
    """Return the app versions that lack a mean in `group_means` for many of their locales."""
    min_size, versions = config.min_metric_group_size, {}
    for version, part in _list_large_groups(histogram, _get_app_version, 1).items():
        locales = _list_large_groups(part, get_locale, min_size)
        covered = (
            item for key, item in locales.items() if _format_group(key, version) in group_means
        )
        if not _is_covered(config, part, covered):
            versions[_APP_VERSION_PREFIX + version] = part
    return versions


def _has_same_unit(first: TrimmedMean, second: TrimmedMean) -> bool:
    low, high = sorted([first.fraction, second.fraction])
    margin = 2 * math.hypot(first.standard_error, second.standard_error)
    return high <= _MAX_UNIT_RATIO * low + margin


def _list_large_groups(
    histogram: Histogram, get_group: Callable[[str], str], min_size: int
) -> dict[str, dict[str, MetricSum]]:
    parts = defaultdict[str, dict[str, MetricSum]](dict)
    for key in sorted(histogram):
        parts[get_group(key)][key] = histogram[key]
    return {name: part for name, part in parts.items() if _count_devices(part) >= min_size}


def _select_largest(means: Mapping[str, TrimmedMean], count: int) -> dict[str, TrimmedMean]:
    return dict(sorted(means.items(), key=lambda item: -item[1].device_count)[:count])


def _count_devices(histogram: Histogram) -> int:
    return sum(bucket.device_count for bucket in histogram.values())


def _format_group(locale: str, app_version: str) -> str:
    return locale if app_version == UNKNOWN_APP_VERSION else f"{locale}/{app_version}"


def _get_attributes(key: str) -> list[str]:
    """Return the link class and the other attributes. The keys of release 0.5.0 have none."""
    return key.split("/")[1].split(":")[1:]


def _get_app_version(key: str) -> str:
    """The keys of release 0.4.0 have no app version."""
    return "".join(key.split("/", 2)[2:]) or UNKNOWN_APP_VERSION
