"""Detects a shift between the small locales of a pool, whose mean then needs another reference.

Only numbers of reports are stored, because a small locale's mean would reveal a few devices.
"""

import math
import zlib
from collections import defaultdict

import numpy as np
from msgspec import Struct

from rookfl.core.devices.selection import get_locale
from rookfl.core.quality.histograms import Histogram
from rookfl.core.quality.locale_mix import scale_weights
from rookfl.core.records.evaluation import MetricSum

# A mix has one byte for each hash of a locale's name: its number of reports, scaled to fit.
_HASH_COUNT, _MAX_COUNT = 127, 255
# A shift exceeds this total variation distance, and this many standard errors of chi-squared.
_MIN_DISTANCE, _STANDARD_ERROR_COUNT = 0.1, 1.5
# Each factor of a weight is an integer multiple of the inverse, which bounds its rounding error.
_FACTOR_SCALE = 1 << 20


class PoolMix(Struct, frozen=True, array_like=True):
    """The round that last lowered a pool's best level."""

    mix: bytes
    level: float


def encode_counts(histogram: Histogram) -> bytes:
    counts = np.zeros(_HASH_COUNT)
    for index, buckets in _hash_locales(histogram).items():
        counts[index] = sum(bucket.device_count for bucket in buckets)
    scale = min(1.0, _MAX_COUNT / float(counts.max()))
    return np.rint(scale * counts).astype(np.uint8).tobytes()


def is_shifted(first_mix: bytes, second_mix: bytes) -> bool:
    counts = np.array([list(first_mix), list(second_mix)], np.float64)
    counts = counts[:, counts.any(axis=0)]
    totals = counts.sum(axis=1, keepdims=True)
    distance = np.abs(np.diff(counts / totals, axis=0)).sum() / 2
    expected = totals * counts.sum(axis=0) / totals.sum()
    degree_count = counts.shape[1] - 1
    limit = degree_count + _STANDARD_ERROR_COUNT * math.sqrt(2 * degree_count)
    return bool(distance > _MIN_DISTANCE and ((counts - expected) ** 2 / expected).sum() > limit)


def reweight_buckets(histogram: Histogram, mix: bytes, absent_value: int) -> list[MetricSum]:
    """Return `histogram` at `mix`.

    The locales that have lost half of their share stand in for those without a report.
    If there are none, those count as `absent_value`.
    """
    parts = _hash_locales(histogram)
    counts = {index: sum(item.device_count for item in part) for index, part in parts.items()}
    total_count = sum(counts.values())
    factors = {index: mix[index] / count for index, count in counts.items() if mix[index]}
    absent_count = sum(mix) - sum(mix[index] for index in counts)
    shrunk = [index for index, factor in factors.items() if factor * total_count >= 2 * sum(mix)]
    for index in shrunk:
        factors[index] += absent_count / sum(counts[item] for item in shrunk)
    buckets = [
        scale_weights(bucket, math.ceil(_FACTOR_SCALE * factor))
        for index, factor in factors.items()
        for bucket in parts[index]
    ]
    if absent_count and not shrunk:
        total_weight = sum(bucket.weight for bucket in histogram.values())
        weight = _FACTOR_SCALE * absent_count * total_weight // total_count
        buckets.append(MetricSum(absent_count, weight, weight * absent_value))
    return buckets


def _hash_locales(histogram: Histogram) -> defaultdict[int, list[MetricSum]]:
    parts = defaultdict[int, list[MetricSum]](list)
    for key, bucket in histogram.items():
        parts[zlib.crc32(get_locale(key).encode()) % _HASH_COUNT].append(bucket)
    return parts
