"""The weights of formats 4 and 5. Stored versions depend on every bit of them."""

from collections.abc import Mapping, Sequence
from functools import partial

import numpy as np
from msgspec import UnsetType, structs

from rookfl.core.config import JobConfig
from rookfl.core.legacy.rules import get_rules
from rookfl.core.legacy.weighting.format_3 import find_share_key
from rookfl.core.records.directions import SketchSums
from rookfl.core.records.manifest import LearningState, RoundPlan, UpdateEntry
from rookfl.core.weighting import completion, direction_classes, measured_weights, target_shares
from rookfl.core.weighting.measured_weights import Cell, Shares
from rookfl.core.weighting.weight_limit import (
    find_weight_range,
    normalize_weights,
    quantize_weights,
)

# Of a direction class.
_PRIOR_DEVICE_COUNT = 50.0


def add_weights(
    config: JobConfig, state: LearningState, plan: RoundPlan, cell_counts: Mapping[Cell, int]
) -> RoundPlan:
    cells, rules = sorted(cell_counts), get_rules(config)
    weights = np.ones(len(cells))
    if config.correct_dropout and cells:
        rows = create_cell_rows(config, cells)
        weights = measured_weights.compute_weights(
            config, state, cell_counts, rows, rules.max_text_ratio, _apply_known_shares
        )
        weights, counts = normalize_weights(weights), np.array([cell_counts[c] for c in cells])
        weights = quantize_weights(weights, *find_weight_range(weights, counts, config.quorum))
    strata = measured_weights.create_strata(cell_counts, weights.tolist())
    directions = direction_classes.plan_directions(
        config, state, strata, rules.max_direction_ratio, _PRIOR_DEVICE_COUNT
    )
    return structs.replace(plan, strata=strata, directions=directions)


def advance_weights(
    config: JobConfig,
    state: LearningState,
    plan: RoundPlan,
    entries: Sequence[UpdateEntry],
    sketch_sums: SketchSums | UnsetType,
) -> LearningState:
    if get_rules(config).counts_small_groups:
        example_counts = measured_weights.cap_example_counts(entries)
    else:
        example_counts = measured_weights.cap_values([1 << entry.text_class for entry in entries])
    inputs = create_cell_rows(config, sorted(plan.cell_counts)), example_counts
    state = measured_weights.advance_state(config, state, plan, entries, *inputs)
    directions = direction_classes.advance_directions(
        config, state, plan, entries, sketch_sums, *inputs, _PRIOR_DEVICE_COUNT
    )
    return structs.replace(state, directions=directions)


def create_cell_rows(config: JobConfig, cells: Sequence[Cell]) -> completion.Rows:
    strata, device_classes = zip(*cells, strict=True)
    # The digits above the fourth held only the step count.
    device_classes = tuple(device_class & 0xFFFF for device_class in device_classes)
    has_interactions = get_rules(config).fits_completion_interactions
    return completion.Rows(strata, device_classes, has_interactions=has_interactions)


def _apply_known_shares(config: JobConfig, counts: Shares) -> Shares:
    if get_rules(config).has_distinct_strata:
        return target_shares.apply_known_shares(config, counts)
    return target_shares.apply_known_shares(
        config, counts, lambda shares, index: partial(find_share_key, shares, attribute_index=index)
    )
