"""Histograms of a training round's metrics, from which the guard takes trimmed means.

A few false reports can move an ordinary mean by any factor. Histograms exist only in checkpoints.
"""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from rookfl.core.config import JobConfig
from rookfl.core.devices.selection import get_locale
from rookfl.core.records.evaluation import POOLED_STRATUM, MetricSum, MetricSums

# The share of the weight that a trimmed mean keeps. It omits the worst values.
_RETAINED_SHARE = 0.75
# Over the square of the mean, for values that are uniform within an octave.
_BUCKET_VARIANCE = 1 / 27


class TrimmedMean(NamedTuple):
    """`fraction` and `standard_error` are relative to the metric's range."""

    fraction: float
    standard_error: float
    device_count: int


def create_histograms(
    config: JobConfig, stratum: str, weight: int, values: Mapping[str, float]
) -> MetricSums:
    """Return one device's sums by metric, then by locale and octave."""
    histograms = {}
    for name, sign in config.metric_signs.items():
        if name in values and config.regression_guard != "off":
            minimum, maximum = config.metrics[name]
            fraction = (values[name] - minimum) / (maximum - minimum)
            # A model that has diverged gives NaN, which counts as the worst value.
            fraction = float(sign < 0) if math.isnan(fraction) else min(max(fraction, 0), 1)
            value = round(fraction * 2**config.fixed_point_bits)
            key = f"{get_locale(stratum)}/{value.bit_length()}"
            histograms[name] = {key: MetricSum(1, weight, weight * value)}
    return histograms


def compute_locale_means(
    config: JobConfig, sign: int, histogram: Mapping[str, MetricSum]
) -> dict[str, TrimmedMean]:
    """Return the trimmed mean of each locale, or pool, with `min_metric_group_size` devices."""

    def is_large(buckets: list[MetricSum]) -> bool:
        return sum(bucket.device_count for bucket in buckets) >= config.min_metric_group_size

    locales, groups = defaultdict(list), defaultdict(list)
    for key in sorted(histogram):
        locales[get_locale(key)].append(histogram[key])
    for locale, buckets in locales.items():
        groups[locale if is_large(buckets) else POOLED_STRATUM].extend(buckets)
    return {
        locale: compute_trimmed_mean(config, sign, buckets)
        for locale, buckets in groups.items()
        if is_large(buckets)
    }


def compute_trimmed_mean(config: JobConfig, sign: int, buckets: Iterable[MetricSum]) -> TrimmedMean:
    ordered = sorted(buckets, key=lambda bucket: -sign * bucket.total / bucket.weight)
    retained_weight = _RETAINED_SHARE * sum(bucket.weight for bucket in ordered)
    remaining_share, mean, mean_square = 1.0, 0.0, 0.0
    for bucket in ordered:
        share = min(remaining_share, bucket.weight / retained_weight)
        fraction = bucket.total / (bucket.weight << config.fixed_point_bits)
        remaining_share -= share
        mean += share * fraction
        mean_square += share * fraction**2 * (1 + _BUCKET_VARIANCE)
    device_count = sum(bucket.device_count for bucket in ordered)
    variance = (mean_square - mean**2) / (_RETAINED_SHARE * device_count)
    return TrimmedMean(mean, math.sqrt(variance), device_count)
