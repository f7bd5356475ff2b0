"""Groups by the direction of an update (journal/direction-classes.md).

Heavy writers may have their own dialects although no declaration or speed shows it. Their deltas
do. Earlier rounds give the direction that goes with more text than the stratum's, and an update's
class is its alignment with that direction. A class then counts as its text in earlier rounds, so
the device's own example count does not enter its weight.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec import UNSET, UnsetType

from rookfl.core.config import JobConfig
from rookfl.core.records.directions import (
    TEXT_CLASS_UNIT,
    DirectionPlan,
    DirectionState,
    SketchSums,
)
from rookfl.core.records.manifest import LearningState, RoundPlan, StratumPlan, UpdateEntry
from rookfl.core.weighting import completion, main_effects, measured_weights
from rookfl.core.weighting.main_effects import Feature, Values
from rookfl.core.weighting.weight_limit import compute_max_weight

# With fewer updates, a class is too small for a factor (journal/small-languages.md).
_MIN_QUORUM, _FORMAT_5_MIN_QUORUM = 250, 1000
# The octiles of the standard normal distribution.
_STANDARD_BOUNDS = (-1.15, -0.67, -0.32, 0.0, 0.32, 0.67, 1.15)
_CLASS_COUNT = len(_STANDARD_BOUNDS) + 1
_MAX_RATIO = 8
# A class needs this many devices to move its factor halfway from 1. The top one may be small.
_PRIOR_DEVICE_COUNT = 10.0
# The stored factor of a class with the highest ratio.
_FACTOR_UNIT = 256
# Without a weight quorum the cap is a multiple of the lowest factor, so that must not be too low.
_MIN_RATIO = 0.25
_MAX_DIRECTION_VALUE = 127
# This fraction of the sketches' mean square is added to each index's, so that noise is not raised.
_SQUARE_OFFSET = 0.25


def plan_directions(
    config: JobConfig,
    state: LearningState,
    strata: Mapping[str, StratumPlan],
    max_ratio: int = _MAX_RATIO,
    prior_count: float = _PRIOR_DEVICE_COUNT,
) -> DirectionPlan | UnsetType:
    if not (state.directions and strata and has_direction_classes(config)):
        return UNSET
    directions, names = state.directions, sorted(strata)
    rows = [(name, index) for name in names for index in range(_CLASS_COUNT)]
    ratios = main_effects.predict_ratios(directions.statistics, _create_features(rows), prior_count)
    ratios = np.clip(ratios, max(1 / max_ratio, _MIN_RATIO), max_ratio) / max_ratio
    table = np.rint(_FACTOR_UNIT * ratios).astype(np.int64).reshape(-1, _CLASS_COUNT).tolist()
    factors = dict(zip(names, map(tuple, table), strict=True))
    # The limit must hold even if every update has its stratum's lowest factor.
    cells = [
        (_multiply_weight(item.correction_weight, min(factors[name])), item.invited_count)
        for name in names
        for item in strata[name].get_classes().values()
    ]
    weights, counts = np.array(cells).T
    return DirectionPlan(
        directions.mean_text_classes,
        _compute_direction(directions),
        directions.bounds,
        factors,
        compute_max_weight(weights.astype(np.float64), counts, config.quorum),
    )


def expand_cells(
    state: LearningState,
    plan: DirectionPlan,
    cells: Sequence[measured_weights.Cell],
    weights: Values,
    update_counts: Values,
) -> tuple[Values, Values]:
    """Return the uncapped weight and the expected update count of every cell and class."""
    assert state.directions
    earlier = state.directions.class_counts or {}
    # A stratum without updates in the last round is expected in the first class.
    counts = np.array([earlier.get(name, [1] + [0] * (_CLASS_COUNT - 1)) for name, _ in cells])
    factors = np.array([plan.factors[name] for name, _ in cells])
    return (
        np.ceil(weights[:, None] * factors / _FACTOR_UNIT).ravel(),
        (update_counts[:, None] * counts / counts.sum(1, keepdims=True)).ravel(),
    )


def count_classes(entries: Sequence[UpdateEntry]) -> dict[str, tuple[int, ...]]:
    counts = Counter((entry.stratum, entry.direction_class) for entry in entries)
    names = sorted({name for name, _ in counts})
    return {name: tuple(counts[name, index] for index in range(_CLASS_COUNT)) for name in names}


def apply_factor(plan: DirectionPlan, weight: int, stratum: str, direction_class: int) -> int:
    """Return the correction `weight` of a device's group, times the factor of its class."""
    factor = plan.factors[stratum][direction_class]
    return min(_multiply_weight(weight, factor), plan.max_correction_weight)


def offset_mixed_classes(entries: Sequence[UpdateEntry], example_counts: Values) -> Values:
    """Return the text by which to fit the classes (journal/mixed-direction-classes.md).

    A light writer in a class of heavy ones takes a part of their weight. So the counts move toward
    their power 5/4, until the writers of more than the mean count would have their text's share.
    """
    classes = Feature("class", (entry.direction_class for entry in entries))
    steps = np.array([entry.weight * max(1, entry.step_count) for entry in entries], np.float64)
    total = math.fsum(example_counts)
    is_heavy = example_counts > total / len(entries)
    heavy_shares = classes.sum_by_level(steps * is_heavy) / classes.sum_by_level(steps)
    powers = example_counts * np.sqrt(np.sqrt(example_counts))
    differences = powers * (total / math.fsum(powers)) - example_counts
    shortfall = math.fsum(example_counts * (is_heavy - heavy_shares[classes.indices]))
    max_gain = math.fsum(differences * heavy_shares[classes.indices])
    if shortfall <= 0 or max_gain <= 0:
        return example_counts
    counts: Values = example_counts + min(1.0, shortfall / max_gain) * differences
    return counts


def advance_directions(
    config: JobConfig,
    state: LearningState,
    plan: RoundPlan,
    entries: Sequence[UpdateEntry],
    sums: SketchSums | UnsetType,
    rows: completion.Rows,
    example_counts: Values,
    prior_count: float = _PRIOR_DEVICE_COUNT,
) -> DirectionState | UnsetType:
    """`state` is the result of `measured_weights.advance_state` for the same round."""
    # Later rounds erase the bias of those in which the model still improves quickly.
    has_started = state.directions or not state.convergence or state.convergence.level > 0
    if not (has_started and has_direction_classes(config)):
        return UNSET
    text_classes = defaultdict(list)
    for entry in entries:
        text_classes[entry.stratum].append(TEXT_CLASS_UNIT * entry.text_class)
    means = {name: round(sum(v) / len(v)) for name, v in sorted(text_classes.items())}
    if not (state.directions and plan.directions and sums):
        return DirectionState(means)
    earlier, statistics = state.directions, {}
    if earlier.bounds:
        statistics = _update_statistics(
            earlier, state, plan, entries, rows, example_counts, prior_count
        )
    return DirectionState(
        means,
        _add_decayed(earlier.products, sums.products),
        _add_decayed(earlier.squares, sums.squares),
        _compute_bounds(sums, len(entries)),
        statistics,
    )


def has_direction_classes(config: JobConfig) -> bool:
    """In a private job, one device's data must not change the weights of others.

    In a secure job, no server has an update to classify.
    """
    is_hidden = config.privacy or config.secure_aggregation
    min_quorum = _FORMAT_5_MIN_QUORUM if config.format_version <= 5 else _MIN_QUORUM
    return config.correct_dropout and not is_hidden and config.quorum >= min_quorum


def _multiply_weight(weight: int, factor: int) -> int:
    return -(-weight * factor // _FACTOR_UNIT)


def _create_features(rows: Sequence[tuple[str, int]]) -> list[Feature]:
    strata, classes = zip(*rows, strict=True)
    return [Feature("class", classes), Feature("stratum", strata)]


def _add_decayed(earlier: Sequence[int], values: Sequence[int]) -> tuple[int, ...]:
    pairs = zip(earlier or [0] * len(values), values, strict=True)
    return tuple(round(main_effects.DECAY * a) + b for a, b in pairs)


def _compute_direction(state: DirectionState) -> tuple[int, ...]:
    """Return each index's regression coefficient, so that rare words count as much as others."""
    if not any(state.products):
        return ()
    squares = np.array(state.squares, np.float64)
    offset = _SQUARE_OFFSET * sum(state.squares) / sum(map(bool, state.squares))
    values = np.array(state.products, np.float64) / (squares + offset)
    values *= _MAX_DIRECTION_VALUE / np.abs(values).max()
    return tuple(np.rint(values).astype(np.int64).tolist())


def _compute_bounds(sums: SketchSums, update_count: int) -> tuple[int, ...]:
    spread = update_count * sums.alignment_square_sum - sums.alignment_sum**2
    if spread <= 0:
        return ()
    bounds = (sums.alignment_sum + bound * math.sqrt(spread) for bound in _STANDARD_BOUNDS)
    return tuple(round(bound / update_count) for bound in bounds)


def _update_statistics(
    earlier: DirectionState,
    state: LearningState,
    plan: RoundPlan,
    entries: Sequence[UpdateEntry],
    rows: completion.Rows,
    example_counts: Values,
    prior_count: float,
) -> dict[str, tuple[float, float]]:
    """Fit factors that give each class its share of the text, and leave each stratum's share."""
    assert state.groups
    cells = sorted(plan.cell_counts)
    counts = completion.predict_represented_counts(state.groups.missing, rows).tolist()
    represented = dict(zip(cells, counts, strict=True))
    text = example_counts * [represented[entry.stratum, entry.device_class] for entry in entries]
    steps = np.array(
        [
            plan.strata[e.stratum].get_classes()[e.device_class].correction_weight
            * e.example_count
            * max(1, e.step_count)
            for e in entries
        ],
        np.float64,
    )
    steps *= len(entries) / math.fsum(steps)
    features = _create_features([(entry.stratum, entry.direction_class) for entry in entries])
    stratum = features[-1]
    text *= (stratum.sum_by_level(steps) / stratum.sum_by_level(text))[stratum.indices]
    statistics = main_effects.update_statistics(
        earlier.statistics, features, text, steps, prior_count
    )
    return measured_weights.remove_small_levels(statistics, features, range(len(entries)))
