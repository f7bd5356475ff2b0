"""How many invited devices one update represents (journal/measured-weights.md).

It represents its own device, and the odds that a device like it is missing. The odds are fitted so
that in every level of every feature, the updates represent as many devices as were invited.
"""

from collections.abc import Hashable, Iterable, Sequence
from functools import lru_cache
from itertools import product, zip_longest

import numpy as np

from rookfl.core.devices.selection import split_stratum
from rookfl.core.weighting import main_effects
from rookfl.core.weighting.device_classes import (
    OLD_CLIENT_CLASS,
    UNREPORTED_CLASS,
    split_device_class,
)
from rookfl.core.weighting.main_effects import Feature, Statistics, Values

# A level needs this many missing devices to move its factor halfway from 1.
_PRIOR_MISSING_COUNT = 5.0
# The odds of a completion rate of 5%.
_MAX_ODDS = 19.0


class Rows:
    """The features of devices, or of cells of devices that have one stratum and one class."""

    def __init__(
        self,
        strata: Sequence[str],
        device_classes: Sequence[int],
        extra_columns: Iterable[Sequence[Hashable]] = (),
        has_interactions: bool = False,
    ) -> None:
        download, upload, training, text, interruptions = zip(
            *map(split_device_class, device_classes), strict=True
        )
        locales, link_classes, *attributes = zip_longest(*map(split_stratum, strata))
        # Without speeds, an old client's stratum must explain more than another client's.
        cells = zip(strata, device_classes, strict=True)
        speeds = [
            Feature("download", download),
            Feature("upload", upload),
            Feature("training", training),
        ]
        declared = [
            Feature("locale", locales),
            Feature("link_class", link_classes),
            *(Feature(f"attribute{index}", column) for index, column in enumerate(attributes)),
        ]
        # Coarse features come first, so that the fit attributes a shared effect to them.
        self.group_features = [
            *speeds,
            *declared,
            *(Feature(f"extra{index}", column) for index, column in enumerate(extra_columns)),
            Feature("stratum", (name + "/old" * (c == OLD_CLIENT_CLASS) for name, c in cells)),
        ]
        self.features = [Feature("text", text), *self.group_features]
        if has_interactions:
            # The link class stands for the link's speeds, so it is not paired with them.
            (locale, link_class, *others), measured = declared, [*speeds, self.features[0]]
            pairs = [*product([locale, *others], measured), *product([link_class], measured[2:])]
            self.features += [main_effects.create_interaction(*pair) for pair in pairs]
        # Where no device reports a rate, the fit is that of format 5.
        if any(interruptions):
            self.features.insert(0, Feature("interruptions", interruptions))
        self.is_unreported = np.array(device_classes) == UNREPORTED_CLASS


def create_cell_rows(cells: Sequence[tuple[str, int]]) -> Rows:
    """Each of `cells` is a stratum and a device class. The result must not be changed."""
    return _create_cached_rows(tuple(cells))


# A round's plan, metrics and learning state need the same rows, which take 30 ms at full size.
@lru_cache(maxsize=16)
def _create_cached_rows(cells: tuple[tuple[str, int], ...]) -> Rows:
    strata, device_classes = zip(*cells, strict=True)
    return Rows(strata, device_classes, has_interactions=True)


def update_missing_odds(
    statistics: Statistics, rows: Rows, invited_counts: Values, completed_counts: Values
) -> dict[str, tuple[float, float]]:
    missing_counts = _impute_missing_counts(rows, invited_counts, completed_counts)
    return main_effects.update_statistics(
        statistics, rows.features, missing_counts, completed_counts, _PRIOR_MISSING_COUNT, _MAX_ODDS
    )


def predict_represented_counts(statistics: Statistics, rows: Rows) -> Values:
    """Return the inverse of each row's completion rate."""
    ratios = main_effects.predict_ratios(statistics, rows.features, _PRIOR_MISSING_COUNT)
    return 1 + np.minimum(main_effects.get_overall_rate(statistics) * ratios, _MAX_ODDS)


def estimate_completion_rates(
    strata: Sequence[str],
    device_classes: Sequence[int],
    completions: Sequence[float],
    extra_columns: Iterable[Sequence[Hashable]] = (),
) -> list[float]:
    """Return each member's completion rate, fitted to one round alone.

    Every argument has one value per invited member. A completion is from 0, if missing, to 1.
    """
    rows, completed = Rows(strata, device_classes, extra_columns), np.array(completions, np.float64)
    statistics = update_missing_odds({}, rows, np.ones(len(strata)), completed)
    return list(map(float, 1 / predict_represented_counts(statistics, rows)))


def _impute_missing_counts(rows: Rows, invited: Values, completed: Values) -> Values:
    """Move the devices that left before their report to the measured rows of their stratum.

    Otherwise the few whose report was merely late would represent them all. They are taken to
    resemble as many measured devices that are missing, and the excess to resemble all of them.
    """
    stratum, missing = rows.group_features[-1], invited - completed

    def sum_by_stratum(values: Values) -> Values:
        return stratum.sum_by_level(values)[stratum.indices]

    def divide(numerator: Values, denominator: Values) -> Values:
        return np.divide(numerator, denominator, np.zeros(len(invited)), where=denominator > 0)

    unreported, measured = rows.is_unreported.astype(np.float64), ~rows.is_unreported * invited
    # The unreported devices that completed keep the odds of their stratum.
    odds = divide(sum_by_stratum(missing), sum_by_stratum(completed))
    kept_total = odds * sum_by_stratum(unreported * completed)
    kept_share = divide(kept_total, sum_by_stratum(unreported * missing))
    moved = unreported * missing * np.maximum(0, 1 - kept_share) * (sum_by_stratum(measured) > 0)
    moved_total, shares = sum_by_stratum(moved), ~rows.is_unreported * missing
    excess = np.maximum(0, moved_total - sum_by_stratum(shares))
    shares += excess * divide(measured, sum_by_stratum(measured))
    missing += moved_total * divide(shares, sum_by_stratum(shares)) - moved
    return missing
