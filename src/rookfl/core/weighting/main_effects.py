"""A rate as a product of one factor per feature, fitted by iterative proportional fitting.

`np.bincount` adds in the order of its input, so every machine derives the same bits.
"""

import math
from collections.abc import Iterable, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

Values = NDArray[np.float64]
# By level, such as "locale=en-US": the observed total, and the total expected without its factor.
Statistics = Mapping[str, tuple[float, float]]

# Holds the total and the exposure of all rows.
_OVERALL_LEVEL = ""
_ITERATION_COUNT = 10
# Of the statistics, per update.
DECAY = 0.8
# Devices declare their locale and attributes, so the number of levels is otherwise unbounded.
_MAX_LEVEL_COUNT = 768
_INTERACTION_PREFIX = "&"


class Feature:
    """One categorical value per row."""

    def __init__(self, name: str, values: Iterable[object]) -> None:
        indices: dict[object, int] = {}
        self.indices = np.array([indices.setdefault(v, len(indices)) for v in values], np.intp)
        self.levels = [f"{name}={value}" for value in indices]

    def sum_by_level(self, values: Values) -> Values:
        return np.asarray(np.bincount(self.indices, values, len(self.levels)), np.float64)

    def get_statistics(self, statistics: Statistics) -> Values:
        """Return two arrays, with the observed and the expected total of each level."""
        return np.array([statistics.get(level, (0.0, 0.0)) for level in self.levels]).T


def create_interaction(first: Feature, second: Feature) -> Feature:
    """Return the feature whose levels are the pairs of a level of `first` and one of `second`."""
    codes = first.indices * len(second.levels) + second.indices
    _, first_rows, inverse = np.unique(codes, return_index=True, return_inverse=True)
    # Only each pair's first row is formatted. The levels keep the order of those rows.
    rows = np.sort(first_rows)
    pairs = zip(first.indices[rows].tolist(), second.indices[rows].tolist(), strict=True)
    names = (f"{first.levels[i]}/{second.levels[j]}" for i, j in pairs)
    feature = Feature(_INTERACTION_PREFIX, names)
    feature.indices = feature.indices[np.searchsorted(rows, first_rows)][inverse]
    return feature


def update_statistics(
    statistics: Statistics,
    features: Sequence[Feature],
    totals: Values,
    exposures: Values,
    prior_total: float,
    max_rate: float = math.inf,
) -> dict[str, tuple[float, float]]:
    """Add rows, and fit rates with which `exposures * rates` sums to `totals` in every level.

    `prior_total` is added to both totals of each level, which shrinks a small level's factor to 1.
    No row has a rate above `max_rate`, so a few rows cannot account for a level's whole total.
    """
    result = {level: (DECAY * a, DECAY * b) for level, (a, b) in statistics.items()}
    total, exposure = result.get(_OVERALL_LEVEL, (0.0, 0.0))
    result[_OVERALL_LEVEL] = total + math.fsum(totals), exposure + math.fsum(exposures)
    rates = get_overall_rate(result) * predict_ratios(result, features, prior_total)
    earlier = [feature.get_statistics(result) for feature in features]
    factors = [
        (observed + prior_total) / (expected + prior_total) for observed, expected in earlier
    ]
    current = [sums.copy() for sums in earlier]
    for index, feature in list(enumerate(features)) * _ITERATION_COUNT:
        row_factors = factors[index][feature.indices]
        observed, expected = current[index] = earlier[index] + [
            feature.sum_by_level(totals),
            feature.sum_by_level(exposures * np.minimum(rates, max_rate) / row_factors),
        ]
        factors[index] = (observed + prior_total) / (expected + prior_total)
        rates *= factors[index][feature.indices] / row_factors
    for feature, sums in zip(features, current, strict=True):
        result.update(zip(feature.levels, map(tuple, sums.T.tolist()), strict=True))
    levels = sorted(result, key=lambda level: (level != _OVERALL_LEVEL, -sum(result[level]), level))
    # An interaction only refines the other levels, so it must not evict one.
    levels.sort(key=lambda level: level.startswith(_INTERACTION_PREFIX))
    return {level: result[level] for level in sorted(levels[:_MAX_LEVEL_COUNT])}


def get_overall_rate(statistics: Statistics) -> float:
    total, exposure = statistics.get(_OVERALL_LEVEL, (0.0, 0.0))
    return total / exposure if exposure else 0.0


def predict_ratios(
    statistics: Statistics, features: Sequence[Feature], prior_total: float
) -> Values:
    """Return each row's rate over the overall rate. An unknown level has the factor 1."""
    ratios = np.ones(len(features[0].indices))
    for feature in features:
        observed, expected = feature.get_statistics(statistics) + prior_total
        ratios *= (observed / expected)[feature.indices]
    return ratios
