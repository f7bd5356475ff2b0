"""Separates a change of a metric from a shift between locales that have no mean of their own.

Only the locales' shares are stored, because a small locale's mean would reveal a few devices.
"""

import math
import zlib
from collections import Counter, defaultdict
from collections.abc import Mapping

import numpy as np

from rookfl.core.records.evaluation import MetricSum

# Among a secure round's histograms: the number of its updates by locale. No metric has this name.
LOCALE_COUNTS_KEY = "/locales"

# A mix has 16 bits per locale: a hash of its name, and its weight relative to the largest.
_HASH_RADIX, _MAX_SHARE = 4096, 15
_MAX_MIX_LOCALE_COUNT = 24
# It starts with 16 more bits of the hash of its largest locales, where a collision moves the mean.
_LONG_HASH_COUNT = 4
_LONG_HASH_RADIX = _HASH_RADIX << 16
_MAX_SHARE_LOCALE_COUNT = 48
# Each factor of a weight is an integer of at least this size, which bounds its rounding error.
_MIN_FACTOR = 1024

# A histogram for each locale. Its app versions with another unit count as another locale.
Cells = Mapping[str, Mapping[str, MetricSum]]


def encode_mix(cells: Cells) -> bytes:
    """Return the relative weights of the largest locales of `cells`."""
    parts = _hash_cells(cells).items()
    weights = Counter({key: sum(bucket.weight for bucket in part) for key, part in parts})
    largest = weights.most_common(_MAX_MIX_LOCALE_COUNT)
    words = [locale_hash // _HASH_RADIX for locale_hash, _ in largest[:_LONG_HASH_COUNT]]
    words += [0] * (_LONG_HASH_COUNT - len(words))
    words += [
        locale_hash % _HASH_RADIX + _HASH_RADIX * math.ceil(_MAX_SHARE * weight / largest[0][1])
        for locale_hash, weight in largest
    ]
    return np.array(words, "<u2").tobytes()


def standardize_buckets(cells: Cells, mix: bytes) -> tuple[list[MetricSum], int]:
    """Return `cells` with the weights of `mix`, and the weight of the locales that they lack."""
    parts = _hash_cells(cells)
    unit_weight = _MIN_FACTOR * sum(item.weight for part in parts.values() for item in part)
    buckets, absent_weight = [], 0
    words = np.frombuffer(mix, "<u2").tolist()
    hashes = defaultdict[int, list[int]](list)
    for long_hash in parts:
        hashes[long_hash % _HASH_RADIX].append(long_hash)
    for index, word in enumerate(words[_LONG_HASH_COUNT:]):
        share, locale_hash = divmod(word, _HASH_RADIX)
        if index < _LONG_HASH_COUNT:
            part = parts.pop(locale_hash + _HASH_RADIX * words[index], [])
        else:
            part = [item for long_hash in hashes[locale_hash] for item in parts[long_hash]]
        weight = share * unit_weight
        if locale_weight := sum(item.weight for item in part):
            buckets += [scale_weights(item, weight // locale_weight) for item in part]
        else:
            absent_weight += weight
    return buckets, absent_weight


def scale_weights(bucket: MetricSum, factor: int) -> MetricSum:
    """The total of a bucket without a weight is a sum of squared weights."""
    total = bucket.total * (factor if bucket.weight else factor**2)
    return MetricSum(bucket.device_count, bucket.weight * factor, total)


def compute_shifted_share(shares: Mapping[str, float], counts: Mapping[str, int]) -> float:
    """Return the total variation distance of `counts` from `shares`, less its sampling bias."""
    if not (shares and (total := sum(counts.values()))):
        return 0.0
    listed = np.array([(share, counts.get(key, 0) / total) for key, share in shares.items()])
    recent, current = np.vstack([listed, np.maximum(0, 1 - listed.sum(axis=0))]).T
    mean = np.minimum(1, (recent + current) / 2)
    bias = np.sqrt(2 / math.pi * mean * (1 - mean) / total)
    # Locales whose devices report in every round have no bias, which must not offset a shift.
    return float(np.maximum(0, np.abs(current - recent) - bias).sum()) / 2


def advance_locale_shares(
    shares: Mapping[str, float], counts: Mapping[str, int], rate: float
) -> dict[str, float]:
    """Return the recent shares of the largest locales. `counts` has the weight `rate`."""
    advanced = {key: (1 - rate) * share for key, share in shares.items()}
    unit = (rate if shares else 1) / max(1, sum(counts.values()))
    for key in sorted(counts):
        advanced[key] = advanced.get(key, 0) + unit * counts[key]
    return dict(sorted(advanced.items(), key=lambda item: -item[1])[:_MAX_SHARE_LOCALE_COUNT])


def _hash_cells(cells: Cells) -> defaultdict[int, list[MetricSum]]:
    parts = defaultdict[int, list[MetricSum]](list)
    for name, histogram in cells.items():
        parts[zlib.crc32(name.encode()) % _LONG_HASH_RADIX] += histogram.values()
    return parts
