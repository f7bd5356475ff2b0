"""Weights with which the updates represent the invited devices (journal/measured-weights.md).

    weight = stratum's scale * devices represented * text ratio / step ratio

The two ratios are those of the device's group in earlier rounds, so the device's own example count
does not enter them. A delta grows with its step count, so the division keeps a group's share the
same under any time budget.
"""

import math
from collections import Counter
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence

import numpy as np
from msgspec import structs

from rookfl.core.config import JobConfig
from rookfl.core.records.manifest import (
    ClassPlan,
    GroupStatistics,
    LearningState,
    RoundPlan,
    StratumPlan,
    UpdateEntry,
)
from rookfl.core.weighting import completion, main_effects, target_shares
from rookfl.core.weighting.main_effects import Values

# A stratum and a device class.
Cell = tuple[str, int]
# By stratum.
Shares = dict[str, float]

# A group's step ratio is within this factor of 1, and its text ratio is at least the inverse.
_MAX_RATIO = 4.0
_MAX_TEXT_RATIO = 8
# Example and step counts are capped at this multiple of their 90th percentile.
_MAX_VALUE_RATIO = 8
# Up to this multiple, an example count that a whole level's worth of devices reach is not capped.
_MAX_SHARED_VALUE_RATIO = 64
# A level with fewer updates has no text or step factor, because a few devices would control it.
_MIN_LEVEL_SIZE = 30
# A level needs this many devices to move its text or step factor halfway from 1.
_PRIOR_DEVICE_COUNT = 50.0


def create_strata(
    cell_counts: Mapping[Cell, int], weights: Sequence[float]
) -> dict[str, StratumPlan]:
    """`weights` has one integer per cell, in the cells' sorted order."""
    classes: dict[str, dict[int, ClassPlan]] = {}
    for (name, device_class), weight in zip(sorted(cell_counts), weights, strict=True):
        planned = ClassPlan(cell_counts[name, device_class], int(weight))
        classes.setdefault(name, {})[device_class] = planned
    return {name: StratumPlan.from_classes(plans) for name, plans in classes.items()}


def compute_weights(
    config: JobConfig,
    state: LearningState,
    cell_counts: Mapping[Cell, int],
    rows: completion.Rows,
    max_text_ratio: float = _MAX_TEXT_RATIO,
    apply_shares: Callable[[JobConfig, Shares], Shares] = target_shares.apply_known_shares,
) -> Values:
    """Return the unlimited weight of each of `rows`, which are the sorted cells."""
    cells = sorted(cell_counts)
    counts = np.array([cell_counts[cell] for cell in cells])
    groups = state.groups or GroupStatistics()
    text_ratios, step_ratios = (
        main_effects.predict_ratios(statistics, rows.group_features, _PRIOR_DEVICE_COUNT)
        for statistics in (groups.text, groups.steps)
    )
    # The exponent 9/8 offsets that heavy writers within a group count only as their steps.
    text_ratios = text_ratios * np.sqrt(np.sqrt(np.sqrt(text_ratios)))
    text_ratios = np.clip(text_ratios, 1 / _MAX_RATIO, max_text_ratio)
    step_ratios = np.clip(step_ratios, 1 / _MAX_RATIO, _MAX_RATIO)
    stratum = main_effects.Feature("stratum", (name for name, _ in cells))
    names = list(dict.fromkeys(name for name, _ in cells))
    invited, text = stratum.sum_by_level(counts), stratum.sum_by_level(counts * text_ratios)
    invited_counts = dict(zip(names, map(int, invited), strict=True))
    targets = target_shares.compute_target_counts(config, state.strata, invited_counts)
    targets = {n: targets[n] * r for n, r in zip(names, (text / invited).tolist(), strict=True)}
    targets = apply_shares(config, targets)
    scales = np.array([targets[name] for name in names]) / text
    weights = completion.predict_represented_counts(groups.missing, rows)
    weights *= scales[stratum.indices] * text_ratios / step_ratios
    return weights


def advance_state(
    config: JobConfig,
    state: LearningState,
    plan: RoundPlan,
    entries: Collection[UpdateEntry],
    rows: completion.Rows,
    example_counts: Values,
) -> LearningState:
    """Return `state` with the participation in a published round.

    `rows` are the sorted cells of `plan`, and `example_counts` the capped counts of `entries`.
    """
    earlier, invited_counts = state.groups or GroupStatistics(), plan.cell_counts
    completed_counts = Counter((entry.stratum, entry.device_class) for entry in entries)
    cells = sorted(invited_counts)
    invited, completed = (
        np.array([counts[cell] for cell in cells], np.float64)
        for counts in (invited_counts, completed_counts)
    )
    missing = completion.update_missing_odds(earlier.missing, rows, invited, completed)
    groups = GroupStatistics(missing)
    # Example counts are private data, so the weights of a private job must not reveal them.
    if not config.privacy:
        represented = completion.predict_represented_counts(missing, rows)
        indices = {cell: index for index, cell in enumerate(cells)}
        entry_indices = [indices[entry.stratum, entry.device_class] for entry in entries]

        text, steps = (
            _update_ratios(statistics, rows, represented, entry_indices, values)
            for statistics, values in (
                (earlier.text, example_counts),
                (earlier.steps, cap_values([max(1, entry.step_count) for entry in entries])),
            )
        )
        groups = GroupStatistics(missing, text, steps)
    strata = target_shares.advance_long_run_counts(state.strata, plan.invited_counts)
    return structs.replace(state, strata=strata, groups=groups)


def _update_ratios(
    statistics: main_effects.Statistics,
    rows: completion.Rows,
    represented: Values,
    entry_indices: list[int],
    values: Values,
) -> dict[str, tuple[float, float]]:
    """Fit the groups' mean of `values` over the round's. Each update has a row and a value."""
    totals, exposures = (
        represented * np.bincount(entry_indices, column, len(represented))
        for column in (values, None)
    )
    totals *= math.fsum(exposures) / math.fsum(totals)
    result = main_effects.update_statistics(
        statistics, rows.group_features, totals, exposures, _PRIOR_DEVICE_COUNT
    )
    return remove_small_levels(result, rows.group_features, entry_indices)


def cap_values(values: Sequence[int]) -> Values:
    max_value = _MAX_VALUE_RATIO * sorted(values)[9 * (len(values) - 1) // 10]
    return np.minimum(np.array(values, np.float64), max_value)


def cap_example_counts(entries: Collection[UpdateEntry]) -> Values:
    """A small group of heavy writers keeps its counts. A few false or absurd ones are capped."""
    counts = [1 << entry.text_class for entry in entries]
    capped, values = cap_values(counts), np.array(counts, np.float64)
    is_plausible = values * _MAX_VALUE_RATIO <= capped * _MAX_SHARED_VALUE_RATIO
    if is_plausible.sum() < _MIN_LEVEL_SIZE:
        return capped
    shared_count = np.sort(values[is_plausible])[-_MIN_LEVEL_SIZE]
    return np.where(is_plausible, np.clip(shared_count, capped, values), capped)


def remove_small_levels(
    statistics: main_effects.Statistics,
    features: Iterable[main_effects.Feature],
    entry_indices: Sequence[int],
) -> dict[str, tuple[float, float]]:
    """`entry_indices` has the row of each update."""
    result = dict(statistics)
    for feature in features:
        sizes = np.bincount(feature.indices[entry_indices], None, len(feature.levels))
        for index in np.flatnonzero(sizes < _MIN_LEVEL_SIZE):
            result.pop(feature.levels[index], None)
    return result
