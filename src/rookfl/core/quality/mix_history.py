"""Separates a change of a secure job's mean from a shift between its locales.

If every locale has kept a fraction of its earlier share, that fraction of the reports is a sample
of the earlier mix. The best reports of that fraction therefore bound the level at the earlier mix
from below. Harm to all devices also raises that bound, and does not widen the histogram.
"""

import zlib
from collections.abc import Callable, Mapping
from typing import NamedTuple

import numpy as np
from msgspec import Struct

from rookfl.core.quality.representation import Values

# A stored mix has one byte for each of this many hashes of a locale's name.
_HASH_COUNT, _SHARE_SCALE = 61, 255
# The locales that have shrunk the most are ignored, up to this share of the earlier mix.
_MAX_IGNORED_SHARE = 0.1
_MIN_FRACTION = 0.1
_STANDARD_ERROR_COUNT = 2
# The spread is the level of all reports minus that of this best fraction of them.
_SPREAD_FRACTION = 0.2
# A shift explains at most this multiple of the spread's increase beyond the margin.
_SPREAD_FACTOR, _SPREAD_MARGIN = 3, 0.05
# A round belongs to a `_BestRound` within this total variation distance of its first mix.
_MAX_MIX_DISTANCE = 0.15
_MAX_MIX_COUNT = 8


class _Sample(Struct, frozen=True, array_like=True):
    mix: bytes
    level: float
    spread: float


class _BestRound(Struct, frozen=True, array_like=True):
    first_mix: bytes
    sample: _Sample


class MixHistory(Struct, frozen=True, array_like=True):
    recent: _Sample
    # One for each range of mixes, the most recently seen first.
    best_rounds: tuple[_BestRound, ...]


class SecureRound(NamedTuple):
    locale_counts: Mapping[str, int]
    # Returns the level of the given best fraction of the reports, and its sampling variance.
    compute_level: Callable[[float], tuple[float, float]]

    def compute_spread(self) -> float:
        return self.compute_level(1)[0] - self.compute_level(_SPREAD_FRACTION)[0]

    def count_hashes(self) -> Values:
        counts = np.zeros(_HASH_COUNT)
        for locale, count in self.locale_counts.items():
            counts[zlib.crc32(locale.encode()) % _HASH_COUNT] += count
        return counts


def bound_increases(history: MixHistory, current: SecureRound) -> tuple[float, float, float]:
    """Return the unexplained increases over the recent and best levels, and their variance."""
    recent, recent_variance = _bound_increase(history.recent, current)
    total, variance = max(_bound_increase(item.sample, current) for item in history.best_rounds)
    # A shift explains nothing if the new mix has had a better level.
    return max(recent, total), total, max(recent_variance, variance)


def advance_history(
    history: MixHistory | None,
    current: SecureRound,
    recent_level: float,
    rate: float,
    best_level: float,
) -> MixHistory:
    """`current` has the weight `rate` in `recent_level`, and shows `best_level` for its mix."""
    counts, spread = current.count_hashes(), current.compute_spread()
    shares = counts / counts.sum()
    mix = _encode_mix(shares)
    best = _BestRound(mix, _Sample(mix, best_level, spread))
    if history is None:
        return MixHistory(_Sample(mix, recent_level, spread), (best,))
    recent = _Sample(
        _encode_mix((1 - rate) * _decode_mix(history.recent.mix) + rate * shares),
        recent_level,
        (1 - rate) * history.recent.spread + rate * spread,
    )
    others = list(history.best_rounds)
    distances = [np.abs(_decode_mix(item.first_mix) - shares).sum() / 2 for item in others]
    if min(distances) <= _MAX_MIX_DISTANCE:
        nearest = others.pop(int(np.argmin(distances)))
        is_better = best_level < nearest.sample.level
        best = _BestRound(nearest.first_mix, best.sample) if is_better else nearest
    elif len(others) == _MAX_MIX_COUNT:
        lowest = min(others, key=lambda item: item.sample.level)
        others.pop(-2 if others[-1] is lowest else -1)
    return MixHistory(recent, (best, *others))


def _bound_increase(sample: _Sample, current: SecureRound) -> tuple[float, float]:
    counts, earlier = current.count_hashes(), _decode_mix(sample.mix)
    # Without this margin, a sampling error would be taken for a shift.
    shares = (counts + _STANDARD_ERROR_COUNT * np.sqrt(counts + 1)) / counts.sum()
    ratios = shares[earlier > 0] / earlier[earlier > 0]
    order = np.argsort(ratios)
    index = np.searchsorted(np.cumsum(earlier[earlier > 0][order]), _MAX_IGNORED_SHARE)
    fraction = min(max(float(ratios[order[index]]), _MIN_FRACTION), 1)
    max_discount = _SPREAD_FACTOR * max(
        0, current.compute_spread() - sample.spread - _SPREAD_MARGIN
    )
    level, variance = current.compute_level(1)
    level, variance = max(current.compute_level(fraction), (level - max_discount, variance))
    return level - sample.level, variance


def _encode_mix(shares: Values) -> bytes:
    return bytes(np.rint(_SHARE_SCALE * shares / shares.max()).astype(np.uint8))


def _decode_mix(mix: bytes) -> Values:
    weights = np.frombuffer(mix, np.uint8).astype(np.float64)
    return np.asarray(weights / weights.sum())
