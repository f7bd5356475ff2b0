"""The weights of a round's plan, and the statistics that they follow from."""

import math
from collections.abc import Mapping, Sequence

import numpy as np
from msgspec import UNSET, UnsetType, structs

from rookfl.core.config import MAX_CORRECTION_WEIGHT, JobConfig
from rookfl.core.records.directions import SketchSums
from rookfl.core.records.manifest import GroupStatistics, LearningState, RoundPlan, UpdateEntry
from rookfl.core.weighting import completion, direction_classes, measured_weights
from rookfl.core.weighting.measured_weights import Cell
from rookfl.core.weighting.weight_limit import (
    compute_weight_quorum,
    find_weight_range,
    normalize_weights,
    quantize_weights,
    raise_cap,
)

# In a smaller round, a higher cap adds more noise than it removes bias.
_MIN_RAISED_CAP_QUORUM = 1000


def add_weights(
    config: JobConfig, state: LearningState, plan: RoundPlan, cell_counts: Mapping[Cell, int]
) -> RoundPlan:
    """Return `plan` with the weight of every cell of the invited devices."""
    cells = sorted(cell_counts)
    if not (config.correct_dropout and cells):
        strata = measured_weights.create_strata(cell_counts, [1] * len(cells))
        return structs.replace(plan, strata=strata)
    rows, counts = completion.create_cell_rows(cells), np.array([cell_counts[c] for c in cells])
    weights = normalize_weights(measured_weights.compute_weights(config, state, cell_counts, rows))
    # An operator's shares apply from the first round.
    is_short = plan.is_short and not config.population_shares
    floor, cap = find_weight_range(weights, counts, config.quorum, is_short)
    # Only a large plain job has updates that are predictable enough, and weights that it can see.
    can_raise_cap = direction_classes.has_direction_classes(config) and not is_short
    can_raise_cap &= config.quorum >= _MIN_RAISED_CAP_QUORUM
    missing = (state.groups or GroupStatistics()).missing
    expected_counts = counts / completion.predict_represented_counts(missing, rows)
    max_weight = None
    if can_raise_cap and (raised := raise_cap(cap, weights, expected_counts)) > cap:
        cap, max_weight = raised, MAX_CORRECTION_WEIGHT
    weights = quantize_weights(weights, floor, cap)
    strata = measured_weights.create_strata(cell_counts, weights.tolist())
    if directions := direction_classes.plan_directions(config, state, strata):
        # This cap holds for any updates, and replaces that of the cells.
        safe_weight, max_weight = directions.max_correction_weight, None
        columns = direction_classes.expand_cells(state, directions, cells, weights, expected_counts)
        if can_raise_cap and (raised := raise_cap(safe_weight, *columns)) >= safe_weight + 1:
            max_weight = math.floor(raised)
            directions = structs.replace(directions, max_correction_weight=max_weight)
    weight_quorum = compute_weight_quorum(max_weight, config.quorum) if max_weight else UNSET
    return structs.replace(plan, strata=strata, directions=directions, weight_quorum=weight_quorum)


def advance_weights(
    config: JobConfig,
    state: LearningState,
    plan: RoundPlan,
    entries: Sequence[UpdateEntry],
    sketch_sums: SketchSums | UnsetType,
) -> LearningState:
    """Return `state`, whose `convergence` already includes the round, with its statistics."""
    rows = completion.create_cell_rows(sorted(plan.cell_counts))
    counts = measured_weights.cap_example_counts(entries)
    state = measured_weights.advance_state(config, state, plan, entries, rows, counts)
    if plan.directions:
        counts = direction_classes.offset_mixed_classes(entries, counts)
    directions = direction_classes.advance_directions(
        config, state, plan, entries, sketch_sums, rows, counts
    )
    if directions and plan.directions:
        class_counts = direction_classes.count_classes(entries)
        directions = structs.replace(directions, class_counts=class_counts)
    return structs.replace(state, directions=directions)
