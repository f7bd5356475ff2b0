"""The weights of a round's plan, and the statistics that they follow from."""

from collections.abc import Mapping, Sequence

import numpy as np
from msgspec import UnsetType, structs

from rookfl.core.config import JobConfig
from rookfl.core.records.directions import SketchSums
from rookfl.core.records.manifest import LearningState, RoundPlan, UpdateEntry
from rookfl.core.weighting import completion, direction_classes, measured_weights
from rookfl.core.weighting.measured_weights import Cell
from rookfl.core.weighting.weight_limit import limit_weights


def add_weights(
    config: JobConfig, state: LearningState, plan: RoundPlan, cell_counts: Mapping[Cell, int]
) -> RoundPlan:
    """Return `plan` with the weight of every cell of the invited devices."""
    cells = sorted(cell_counts)
    weights = np.ones(len(cells))
    if config.correct_dropout and cells:
        rows = completion.create_cell_rows(cells)
        weights = measured_weights.compute_weights(config, state, cell_counts, rows)
        weights = limit_weights(weights, np.array([cell_counts[c] for c in cells]), config.quorum)
    strata = measured_weights.create_strata(cell_counts, weights.tolist())
    directions = direction_classes.plan_directions(config, state, strata)
    return structs.replace(plan, strata=strata, directions=directions)


def advance_weights(
    config: JobConfig,
    state: LearningState,
    plan: RoundPlan,
    entries: Sequence[UpdateEntry],
    sketch_sums: SketchSums | UnsetType,
) -> LearningState:
    """Return `state`, whose `convergence` already includes the round, with its statistics."""
    rows = completion.create_cell_rows(sorted(plan.cell_counts))
    inputs = rows, measured_weights.cap_example_counts(entries)
    state = measured_weights.advance_state(config, state, plan, entries, *inputs)
    directions = direction_classes.advance_directions(
        config, state, plan, entries, sketch_sums, *inputs
    )
    return structs.replace(state, directions=directions)
