"""The guard tests every large group of generated fleets."""

import numpy as np
import pytest

from rookfl.core.config import JobConfig
from rookfl.core.quality.histograms import MIN_TESTED_SHARE
from tests.unit.test_guard import find_regression

CONFIG = JobConfig(stratum_attributes=("a", "b", "c"))
VALUE_COUNTS = {
    "locale": [2, 6, 17, 30, 60],
    "app_version": [1, 2, 5, 12, 30],
    "link_class": [1, 4],
    "a": [2, 8, 25],
    "b": [1, 8],
    "c": [1, 8],
}


def draw_fleet(generator):
    """Return each device's value by dimension. A quarter of the dimensions follow the locale."""
    size, columns = generator.choice([350, 600, 1500]), {}
    for name, counts in VALUE_COUNTS.items():
        weights = np.arange(1, generator.choice(counts) + 1) ** generator.choice([0, -1.0])
        columns[name] = generator.choice(len(weights), size, p=weights / weights.sum())
        if name != "locale" and generator.random() < 0.25:
            columns[name] = columns["locale"] % len(weights)
    return columns


def draw_rounds(generator, columns, factors_by_round):
    """Locales have different levels, and in a third of the fleets app versions have two units."""
    units = generator.choice([1, generator.choice([1, 1, 5])], 30)
    levels = 0.2 * generator.lognormal(0, 0.2, 60)[columns["locale"]]
    levels *= units[columns["app_version"]]
    rows = list(zip(*(column.tolist() for column in columns.values()), strict=True))
    for factors in factors_by_round:
        losses = (factors * levels * generator.lognormal(0, 0.1, len(rows))).tolist()
        yield [
            ("/".join([f"l{locale}", *map(str, values)]), loss, 1, str(app_version))
            for (locale, app_version, *values), loss in zip(rows, losses, strict=True)
        ]


@pytest.mark.parametrize("seed", range(40))
def test_harm_to_the_smallest_tested_group_of_a_dimension_is_found(seed):
    generator = np.random.default_rng(seed)
    columns = draw_fleet(generator)
    masks = []
    for column in columns.values():
        min_size = max(MIN_TESTED_SHARE * len(column), CONFIG.min_metric_group_size)
        sizes = [
            (size, value) for value, size in enumerate(np.bincount(column)) if size >= min_size
        ]
        masks += [column == min(sizes)[1]] if len(sizes) > 1 else []
    factors = np.where(masks[seed % len(masks)], 10, 1)
    regression = find_regression(draw_rounds(generator, columns, [1] * 3 + [factors] * 3), CONFIG)
    assert regression
    assert regression.version == 5
    assert regression.last_good_version <= 2
