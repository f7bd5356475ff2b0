"""Corrects a training round's metrics for that round's own dropout.

The weights of the updates do not suit metrics. They favor small locales and follow the amount of
training, and in a job's first round they correct no dropout.
"""

from collections import Counter
from collections.abc import Collection, Mapping

import numpy as np

from rookfl.core.config import JobConfig
from rookfl.core.quality.histograms import scale_histograms
from rookfl.core.records.evaluation import (
    INVALID_KEY,
    Evaluation,
    MetricSum,
    MetricSums,
    add_metric_sums,
    summarize_metrics,
)
from rookfl.core.records.manifest import RoundPlan, UpdateEntry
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
    rows = completion.create_cell_rows(config.rules, cells)
    invited, completed = (
        np.array([counts[cell] for cell in cells], np.float64)
        for counts in (invited_counts, completed_counts)
    )
    statistics = completion.update_missing_odds({}, rows, invited, completed)
    represented = completion.predict_represented_counts(statistics, rows).tolist()
    return {cell: round(_UNIT_FACTOR * n) for cell, n in zip(cells, represented, strict=True)}


def correct_metrics(
    config: JobConfig,
    plan: RoundPlan,
    entries: Collection[UpdateEntry],
    sums: MetricSums,
    histograms: MetricSums,
) -> tuple[Evaluation, MetricSums]:
    """Return the means and the guard's histograms, from those of the round's accumulator."""
    if not (config.rules.corrects_metrics_at_close and (sums or histograms)):
        return summarize_metrics(config, sums), histograms
    factors = compute_cell_factors(config, plan, entries)
    cells = {format_cell(*cell): cell for cell in factors}
    corrected: MetricSums = {}
    for name, cell_sums in sums.items():
        for key in sorted(cell_sums.keys() - {INVALID_KEY}):
            item, factor = cell_sums[key], factors[cells[key]]
            scaled = MetricSum(item.device_count, factor * item.weight, factor * item.total)
            add_metric_sums(corrected, {name: {cells[key][0]: scaled}})
    stratum_factors = _average_by_stratum(factors, entries)
    return summarize_metrics(config, corrected), scale_histograms(histograms, stratum_factors)


def _average_by_stratum(
    factors: Mapping[Cell, int], entries: Collection[UpdateEntry]
) -> dict[str, int]:
    totals, counts = Counter[str](), Counter(entry.stratum for entry in entries)
    for entry in entries:
        totals[entry.stratum] += factors[entry.stratum, entry.device_class]
    return {stratum: total // counts[stratum] for stratum, total in totals.items()}
