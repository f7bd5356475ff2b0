"""Corrects a training round's metrics for that round's own dropout.

The weights of the updates do not suit metrics. They favor small locales and follow the amount of
training, and in a job's first round they correct no dropout.
"""

import math
from collections import Counter
from collections.abc import Collection

import numpy as np
from msgspec import UNSET, UnsetType

from rookfl.core.config import JobConfig
from rookfl.core.records.evaluation import (
    INVALID_KEY,
    Evaluation,
    MetricSum,
    MetricSums,
    add_metric_sums,
    summarize_metrics,
)
from rookfl.core.records.manifest import LearningState, RoundPlan, UpdateEntry
from rookfl.core.secure.tail import MAX_METRIC_FACTOR, MIN_METRIC_FACTOR
from rookfl.core.weighting import completion
from rookfl.core.weighting.measured_weights import Cell

# The factor of an update that represents only its own device.
_UNIT_FACTOR = 1024


def format_cell(stratum: str, device_class: int) -> str:
    """Return the key of a cell's metric sums."""
    return f"{stratum}:{device_class}"


def compute_cell_factors(
    config: JobConfig, plan: RoundPlan, entries: Collection[UpdateEntry]
) -> dict[Cell, int]:
    """Return a multiple of the number of invited devices that an update of each cell represents."""
    completed_counts = Counter((entry.stratum, entry.device_class) for entry in entries)
    if not (config.correct_dropout and entries):
        return dict.fromkeys(completed_counts, _UNIT_FACTOR)
    invited_counts = Counter(plan.cell_counts) | completed_counts
    cells = sorted(invited_counts)
    rows = completion.create_cell_rows(cells)
    invited, completed = (
        np.array([counts[cell] for cell in cells], np.float64)
        for counts in (invited_counts, completed_counts)
    )
    statistics = completion.update_missing_odds({}, rows, invited, completed)
    represented = completion.predict_represented_counts(statistics, rows).tolist()
    return {cell: round(_UNIT_FACTOR * n) for cell, n in zip(cells, represented, strict=True)}


def correct_metrics(
    config: JobConfig, plan: RoundPlan, entries: Collection[UpdateEntry], sums: MetricSums
) -> Evaluation:
    """Return the means, from the sums of the round's accumulator."""
    if not sums:
        return summarize_metrics(config, sums)
    factors = compute_cell_factors(config, plan, entries)
    cells = {format_cell(*cell): cell for cell in factors}
    corrected: MetricSums = {}
    for name, cell_sums in sums.items():
        for key in sorted(cell_sums.keys() - {INVALID_KEY}):
            item, factor = cell_sums[key], factors[cells[key]]
            scaled = MetricSum(item.device_count, factor * item.weight, factor * item.total)
            add_metric_sums(corrected, {name: {cells[key][0]: scaled}})
    return summarize_metrics(config, corrected)


def plan_metric_factors(
    config: JobConfig, state: LearningState, plan: RoundPlan
) -> tuple[int, ...] | UnsetType:
    """Return `SecurePlan.metric_factors`, or UNSET if the updates' weights suit the metrics.

    A device masks its metrics before the round closes, so the dropout is that of earlier rounds.
    """
    cell_counts = plan.cell_counts
    cells = sorted(cell_counts)
    if not (config.correct_dropout and config.metrics and cells):
        return UNSET
    rows = completion.create_cell_rows(cells)
    statistics = state.groups.missing if state.groups else {}
    weights = [plan.strata[name].get_classes()[index].correction_weight for name, index in cells]
    ratios = completion.predict_represented_counts(statistics, rows) / weights
    # If the ratios exceed the range of the factors, that range stays around the median device.
    span = MAX_METRIC_FACTOR / MIN_METRIC_FACTOR
    median = np.median(np.repeat(ratios, [cell_counts[cell] for cell in cells]))
    max_ratio = min(ratios.max(), max(math.sqrt(span) * median, span * ratios.min()))
    scaled = np.rint(MAX_METRIC_FACTOR * ratios / max_ratio)
    factors = tuple(map(int, np.clip(scaled, MIN_METRIC_FACTOR, MAX_METRIC_FACTOR)))
    return factors if len(set(factors)) > 1 else UNSET


def get_metric_factors(plan: RoundPlan) -> dict[Cell, int]:
    if not (plan.secure and plan.secure.metric_factors):
        return {}
    return dict(zip(sorted(plan.cell_counts), plan.secure.metric_factors, strict=True))
