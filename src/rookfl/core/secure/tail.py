"""The tail: the words after a device's slice, whose sums describe the round's updates.

    the clipped norm over the clip norm, weighted
    1 if the update contains the base model, which only a relaxed round accepts
    a one-hot bin of the norm, and one of the density
    per metric: 1 if it is valid, 1 if it is invalid, the weight, the weighted value, a one-hot bin
    per value of `RoundPlan.exact`: its high and its low limb, weighted
    with `SecurePlan.max_summed_norm`: the limited norm over that limit, weighted

Servers know each device's weight, so a weighted bin would name the devices in it. Bins only count.
"""

import math
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from rookfl.core.outlier_verdicts import Measurement, contains_base
from rookfl.tensors import IntVector

# The word for 1 at the largest weight.
TAIL_UNIT = 2**30
# The limbs of 2**16 devices add up to at most 2**62.
_LIMB_RADIX = 2.0**46
# The word of `SecurePlan.max_summed_norm` at the largest weight.
NORM_UNIT = 2**46
# Key holders check only the updates' weights, so a device bounds how far its metrics' differ.
MIN_METRIC_FACTOR, MAX_METRIC_FACTOR = 256, 4096
# A device lowers that factor at random by up to this fraction. Otherwise the other devices could
# cancel in the difference of two sums of one model, which the key holders would not notice.
_METRIC_JITTER = 0.2

_BINS_PER_OCTAVE = 4


class OctaveBins(NamedTuple):
    """Bin 0 starts at 0. The others divide each octave, from 2**min_exponent on, evenly."""

    min_exponent: int
    max_exponent: int

    @property
    def bin_count(self) -> int:
        return 2 + _BINS_PER_OCTAVE * (self.max_exponent - self.min_exponent)

    def find_bin(self, value: float) -> int:
        if value < math.ldexp(1.0, self.min_exponent):
            return 0
        mantissa, exponent = math.frexp(value)
        index = _BINS_PER_OCTAVE * (exponent - 1 - self.min_exponent)
        return min(1 + index + int(_BINS_PER_OCTAVE * (2 * mantissa - 1)), self.bin_count - 1)

    def get_lower_bound(self, index: int) -> float:
        octave, step = divmod(index - 1, _BINS_PER_OCTAVE)
        return math.ldexp(1 + step / _BINS_PER_OCTAVE, self.min_exponent + octave) if index else 0.0


NORM_BINS = OctaveBins(-40, 40)
# For a value as a fraction of its metric's range.
METRIC_BINS = OctaveBins(-16, 0)
DENSITY_BIN_COUNT = 32

_METRIC_SCALAR_COUNT = 4
_METRIC_LENGTH = _METRIC_SCALAR_COUNT + METRIC_BINS.bin_count
_NORM_OFFSET = 2
_DENSITY_OFFSET = _NORM_OFFSET + NORM_BINS.bin_count
_METRIC_OFFSET = _DENSITY_OFFSET + DENSITY_BIN_COUNT


class MetricTotals(NamedTuple):
    valid_count: int
    invalid_count: int
    # In `TAIL_UNIT` per largest weight. `total / weight` is the mean fraction of the range.
    weight: int
    total: int
    # A device rounds stochastically to a lower bound of `METRIC_BINS`, so means are unbiased.
    bin_counts: list[int]


class TailTotals(NamedTuple):
    clipped_norm_total: int
    weights_count: int
    norm_counts: list[int]
    density_counts: list[int]
    metrics: dict[str, MetricTotals]


def count_tail_words(metric_count: int) -> int:
    return _METRIC_OFFSET + metric_count * _METRIC_LENGTH


def create_tail(
    measurement: Measurement,
    clipped_fraction: float,
    weight_fraction: float,
    metrics: Mapping[str, float],
    metric_ranges: Mapping[str, tuple[float, float]],
    generator: np.random.Generator,
    metric_factor: int | None,
) -> IntVector:
    """The fractions are the clipped norm over the clip norm, and the weight over the largest.

    With a `metric_factor` of None, the metrics have the update's weight.
    """
    words = np.zeros(count_tail_words(len(metric_ranges)), np.int64)
    weight = max(1, round(TAIL_UNIT * weight_fraction))
    words[:_NORM_OFFSET] = round(weight * clipped_fraction), contains_base(measurement)
    words[_NORM_OFFSET + NORM_BINS.find_bin(measurement.norm)] = 1
    density_bin = min(int(measurement.density * DENSITY_BIN_COUNT), DENSITY_BIN_COUNT - 1)
    words[_DENSITY_OFFSET + density_bin] = 1
    if metric_factor is not None:
        factor = min(max(metric_factor, MIN_METRIC_FACTOR), MAX_METRIC_FACTOR) / MAX_METRIC_FACTOR
        weight = max(1, round(weight * factor * (1 - _METRIC_JITTER * generator.random())))
    rows = words[_METRIC_OFFSET:].reshape(-1, _METRIC_LENGTH)
    for row, (name, (minimum, maximum)) in zip(rows, sorted(metric_ranges.items()), strict=True):
        if name not in metrics:
            continue
        if not minimum <= metrics[name] <= maximum:
            row[1] = 1
            continue
        fraction = (metrics[name] - minimum) / (maximum - minimum)
        row[:_METRIC_SCALAR_COUNT] = 1, 0, weight, round(weight * fraction)
        index = METRIC_BINS.find_bin(fraction)
        lower, upper = map(METRIC_BINS.get_lower_bound, (index, index + 1))
        index += generator.random() * (upper - lower) < fraction - lower
        row[_METRIC_SCALAR_COUNT + index] = 1
    return words


def encode_limbs(fractions: NDArray[np.float64]) -> IntVector:
    """Return two words for each value of `fractions`, which are between -1 and 1."""
    remainders, high = np.modf(fractions * _LIMB_RADIX)
    return np.stack([high, remainders * _LIMB_RADIX], axis=1).astype(np.int64).ravel()


def decode_limbs(words: IntVector) -> NDArray[np.float64]:
    return (words[::2] + words[1::2] / _LIMB_RADIX) / _LIMB_RADIX


def suppress_small_metrics(words: list[int], min_count: int) -> list[int]:
    """Return a sum of tails without the valid values of each metric that has below `min_count`.

    Their weights would identify the devices among a manifest's updates.
    """
    words = list(words)
    for offset in range(_METRIC_OFFSET, len(words), _METRIC_LENGTH):
        valid_count, invalid_count = words[offset : offset + 2]
        if valid_count < min_count:
            words[offset : offset + _METRIC_LENGTH] = [0, invalid_count] + [0] * (
                _METRIC_LENGTH - 2
            )
    return words


def split_tail(words: list[int], metric_ranges: Mapping[str, object]) -> TailTotals:
    """`words` is an unmasked sum of tails."""
    metrics = {}
    for index, name in enumerate(sorted(metric_ranges)):
        offset = _METRIC_OFFSET + index * _METRIC_LENGTH
        valid_count, invalid_count, weight, total, *counts = words[offset : offset + _METRIC_LENGTH]
        metrics[name] = MetricTotals(valid_count, invalid_count, weight, total, counts)
    histograms = words[_NORM_OFFSET:_DENSITY_OFFSET], words[_DENSITY_OFFSET:_METRIC_OFFSET]
    return TailTotals(words[0], words[1], *histograms, metrics)
