"""Evaluation metrics that devices report for a round's base model.

Only sums per stratum and device class are kept. They are integers, so they do not depend on the
order of arrival.
"""

from collections.abc import Iterable, Mapping
from fractions import Fraction
from typing import Any

import msgspec
from msgspec import UNSET, Struct, UnsetType

from rookfl.core.config import JobConfig

# The name under which strata with too few devices are reported together.
POOLED_STRATUM = "other"
# In place of a stratum: counts the values that are out of range or not finite.
INVALID_KEY = "invalid"
# The widest range, 2e12, then has steps below 1e-16.
_WIDE_FRACTION_BITS = 96
# A secure job's devices round to steps of 0.001 in such a range.
_MAX_SECURE_RANGE_WIDTH = 1e6
# It bounds the influence of a false count on a mean.
_MAX_METRIC_EXAMPLE_COUNT = 10_000


class MetricSum(Struct, frozen=True, array_like=True):
    device_count: int
    weight: int
    # The weighted sum of the values, each in fixed point relative to the metric's range.
    total: int


# By metric name, then by stratum.
MetricSums = dict[str, dict[str, MetricSum]]


class MetricMean(Struct, frozen=True):
    mean: float
    device_count: int


class MetricSummary(MetricMean, frozen=True):
    strata: dict[str, MetricMean]
    # The part of each of `strata` in `mean`, from format 5 on. Unset with secure aggregation.
    weight_shares: dict[str, float] | UnsetType = UNSET
    # A secure round had no earlier round's dropout by which to correct `mean`.
    is_uncorrected: bool | UnsetType = UNSET


# By metric name.
Evaluation = dict[str, MetricSummary]


def find_unresolved_range(config: JobConfig) -> str | None:
    """Return why a secure job would round a metric too coarsely."""
    for name, (minimum, maximum) in config.metrics.items():
        if config.secure_aggregation and maximum - minimum > _MAX_SECURE_RANGE_WIDTH:
            return (
                f"metrics.{name} is [{minimum:g}, {maximum:g}]; with secure_aggregation, expected "
                f"a width of at most {_MAX_SECURE_RANGE_WIDTH:g}, because devices round each value "
                "to a billionth of its range"
            )
    return None


def has_wide_sums(config: JobConfig) -> bool:
    """The devices of a secure job round their own values."""
    return not config.secure_aggregation


def get_fraction_bits(config: JobConfig) -> int:
    """Return the fixed-point bits of a value's position within its range."""
    return _WIDE_FRACTION_BITS if has_wide_sums(config) else config.fixed_point_bits


def export_metric_sums(sums: MetricSums) -> MetricSums | bytes:
    """Return JSON if an integer is too large for MessagePack."""
    is_wide = any(item.total >= 2**64 for groups in sums.values() for item in groups.values())
    return msgspec.json.encode(sums) if is_wide else sums


def import_metric_sums(exported: MetricSums | bytes) -> MetricSums:
    if isinstance(exported, bytes):
        return msgspec.json.decode(exported, type=MetricSums)
    return exported


def compute_metric_weight(config: JobConfig, example_count: int) -> int:
    return min(example_count, max(_MAX_METRIC_EXAMPLE_COUNT, config.max_example_count))


def create_metric_sums(
    config: JobConfig, stratum: str, weight: int, values: Mapping[str, float]
) -> MetricSums:
    """Return one device's sums. The range of a metric bounds that device's influence."""
    sums = {}
    for name in values.keys() & config.metrics.keys():
        value, (minimum, maximum) = values[name], config.metrics[name]
        if not minimum <= value <= maximum:
            sums[name] = {INVALID_KEY: MetricSum(1, 0, 0)}
        else:
            number: Any = Fraction if has_wide_sums(config) else float
            fraction = (number(value) - number(minimum)) / (number(maximum) - number(minimum))
            total = weight * round(fraction * 2 ** get_fraction_bits(config))
            sums[name] = {stratum: MetricSum(1, weight, total)}
    return sums


def count_invalid_values(sums: MetricSums) -> dict[str, int]:
    """Return how many devices reported a value that the means omit, by metric."""
    return {name: s[INVALID_KEY].device_count for name, s in sums.items() if INVALID_KEY in s}


def format_invalid_values(config: JobConfig, name: str, device_count: int) -> str:
    minimum, maximum = config.metrics[name]
    return (
        f"metric {name} of {device_count} devices is not finite or is outside metrics.{name} = "
        f"[{minimum:g}, {maximum:g}], and the mean omits those values"
    )


def add_metric_sums(target: MetricSums, source: MetricSums) -> None:
    for name, strata in source.items():
        target_strata = target.setdefault(name, {})
        for stratum, addend in strata.items():
            target_strata[stratum] = _combine_sums([addend, target_strata.get(stratum)])


def summarize_metrics(config: JobConfig, sums: MetricSums) -> Evaluation:
    """Return the weighted means of all devices, and of the groups of `select_listed_groups`."""
    evaluation = {}
    for name, all_sums in sums.items():
        strata = {key: group for key, group in all_sums.items() if key != INVALID_KEY}
        overall = _combine_sums(strata.values())
        if overall.device_count < config.min_metric_group_size:
            continue
        counts = {key: group.device_count for key, group in strata.items()}
        listed = select_listed_groups(counts, config.min_metric_group_size)
        groups = {key: group for key, group in strata.items() if key in listed}
        if pooled := [group for key, group in strata.items() if key not in listed]:
            groups[POOLED_STRATUM] = _combine_sums(pooled)
        means = {key: _compute_mean(config, name, group) for key, group in groups.items()}
        mean = _compute_mean(config, name, overall).mean
        shares = {key: group.weight / overall.weight for key, group in groups.items()}
        evaluation[name] = MetricSummary(
            mean, overall.device_count, means, shares if has_wide_sums(config) else UNSET
        )
    return evaluation


def select_listed_groups(device_counts: Mapping[str, int], min_size: int) -> set[str]:
    """Return the groups that are reported by name. The others form `POOLED_STRATUM`.

    Subtraction from the overall mean would reveal a pool below `min_size`, so the smallest group
    joins such a pool (complementary suppression).
    """
    listed = {name for name, n in device_counts.items() if n >= min_size} - {POOLED_STRATUM}
    pooled_counts = [count for name, count in device_counts.items() if name not in listed]
    if listed and pooled_counts and sum(pooled_counts) < min_size:
        listed.remove(min(listed, key=lambda name: (device_counts[name], name)))
    return listed


def _combine_sums(sums: Iterable[MetricSum | None]) -> MetricSum:
    present = [group for group in sums if group is not None]
    return MetricSum(
        device_count=sum(group.device_count for group in present),
        weight=sum(group.weight for group in present),
        total=sum(group.total for group in present),
    )


def _compute_mean(config: JobConfig, name: str, group: MetricSum) -> MetricMean:
    minimum, maximum = config.metrics[name]
    if has_wide_sums(config):
        width = Fraction(maximum) - Fraction(minimum)
        offset = width * Fraction(group.total, group.weight << _WIDE_FRACTION_BITS)
        return MetricMean(float(Fraction(minimum) + offset), group.device_count)
    fraction = group.total / (group.weight << config.fixed_point_bits)
    return MetricMean(minimum + fraction * (maximum - minimum), group.device_count)


class _ManifestMetrics(Struct):
    evaluation: Evaluation = msgspec.field(default_factory=dict)


def decode_evaluation(manifest: bytes) -> Evaluation:
    """Skip the rest of the manifest, which has an entry per update."""
    return msgspec.json.decode(manifest, type=_ManifestMetrics).evaluation
