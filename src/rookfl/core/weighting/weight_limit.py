"""The limit that keeps a few devices from holding most of a round's weight.

No update has more than 12 / `quorum` of the total. Either a cap ensures that for any updates, or
the round waits for a quorum of weight too. If its deadline comes first, the limit is 24 times the
mean weight (journal/weight-quorum.md).
"""

import math
from collections.abc import Iterable

import numpy as np
from numpy.typing import NDArray

from rookfl.core.config import MAX_CORRECTION_WEIGHT
from rookfl.core.records.manifest import UpdateEntry
from rookfl.core.weighting.main_effects import Values

_MAX_RELATIVE_WEIGHT = 12.0
# A short budget leaves the heaviest devices with the noisiest updates (journal/shorter-rounds.md).
_MAX_SHORT_RELATIVE_WEIGHT = 6.0
# In multiples of the expected mean. It is lower, so that a round reaches its weight quorum.
_MAX_EXPECTED_RELATIVE_WEIGHT = 10.0
# A round risks missing a weight quorum only if a lower cap would remove this share of its weight.
_MIN_CAPPED_SHARE = 0.05
# In multiples of the cap that holds for any updates. It bounds a round without its weight quorum.
_MAX_CAP_RATIO = 2


def find_weight_range(
    weights: Values, invited_counts: NDArray[np.int64], quorum: int, is_short: bool = False
) -> tuple[float, float]:
    """Return bounds within which no weight exceeds 12 times the mean of the lightest `quorum`.

    So the limit holds for whichever updates arrive. A small or short round has a lower one.
    `weights` is a result of `normalize_weights`.
    """
    invited_total = int(invited_counts.sum())
    limit = _MAX_SHORT_RELATIVE_WEIGHT if is_short else _MAX_RELATIVE_WEIGHT
    limit = min(limit, math.sqrt(invited_total))
    ordered = np.sort(np.repeat(weights, invited_counts))
    # With a low quorum, a few light devices would set the cap. They are raised instead.
    cap = min(1.0, _solve_cap(ordered[: max(quorum, (invited_total + 1) // 2)], limit))
    return cap / limit if _solve_cap(ordered[:quorum], limit) < cap else 0.0, cap


def normalize_weights(weights: Values) -> Values:
    return np.maximum(weights / float(weights.max()), 1 / MAX_CORRECTION_WEIGHT)


def quantize_weights(weights: Values, floor: float, cap: float) -> Values:
    relative: Values = np.clip(weights, floor, cap) / cap
    return np.ceil(MAX_CORRECTION_WEIGHT * relative)


def compute_max_weight(min_weights: Values, invited_counts: NDArray[np.int64], quorum: int) -> int:
    """Return a cap that keeps the limit for any weights of at least `min_weights`."""
    ordered = np.sort(np.repeat(min_weights, invited_counts))
    return max(1, math.floor(_solve_cap(ordered[:quorum], _MAX_RELATIVE_WEIGHT)))


def raise_cap(cap: float, weights: Values, expected_counts: Values) -> float:
    """Return a cap for the expected updates, or `cap` if that is higher or removes little."""
    removed_total = math.fsum(expected_counts * np.maximum(weights - cap, 0))
    if removed_total < _MIN_CAPPED_SHARE * math.fsum(expected_counts * weights):
        return cap
    order = np.argsort(weights, kind="stable")
    weights, counts = weights[order], expected_counts[order]
    cumulative_counts, limit = np.cumsum(counts), _MAX_EXPECTED_RELATIVE_WEIGHT
    denominators = cumulative_counts[-1] - limit * (cumulative_counts[-1] - cumulative_counts)
    is_valid = denominators > 0
    caps = limit * np.cumsum(counts * weights)[is_valid] / denominators[is_valid]
    return max(cap, min(_MAX_CAP_RATIO * cap, float(weights[-1]), float(caps.min())))


def compute_weight_quorum(max_weight: int, quorum: int) -> int:
    return math.ceil(max_weight * quorum / _MAX_RELATIVE_WEIGHT)


def sum_correction_weights(entries: Iterable[UpdateEntry]) -> int:
    return sum(entry.weight // entry.example_count for entry in entries)


def _solve_cap(ordered: Values, limit: float) -> float:
    """Return the cap that is `limit` times the mean of the ascending `ordered` after capping."""
    denominators = len(ordered) - limit * np.arange(len(ordered))[::-1]
    is_valid = denominators > 0
    return float(np.min(limit * np.cumsum(ordered)[is_valid] / denominators[is_valid]))
