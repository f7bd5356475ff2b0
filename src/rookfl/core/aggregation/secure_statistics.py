"""What the sum of a secure round's tails shows, in the forms that a plain round has."""

import math
from collections.abc import Callable, Collection, Sequence
from statistics import fmean

from msgspec import UnsetType, structs

from rookfl.core.aggregation.clipping import select_ordinary_updates
from rookfl.core.config import JobConfig
from rookfl.core.records.evaluation import (
    INVALID_KEY,
    POOLED_STRATUM,
    Evaluation,
    MetricSum,
    MetricSums,
    add_metric_sums,
    summarize_metrics,
)
from rookfl.core.records.manifest import RoundPlan, UpdateEntry
from rookfl.core.records.secure import SecureRecord
from rookfl.core.secure.tail import (
    DENSITY_BIN_COUNT,
    NORM_BINS,
    TAIL_UNIT,
    TailTotals,
    split_tail,
)


def is_tail_possible(totals: TailTotals, update_count: int) -> bool:
    """Return whether `update_count` correct tails can add up to `totals`."""

    def is_histogram(counts: Sequence[int], count: int) -> bool:
        return min(counts) >= 0 and sum(counts) == count

    return (
        0 <= totals.clipped_norm_total <= update_count * TAIL_UNIT
        and 0 <= totals.weights_count <= update_count
        and is_histogram(totals.norm_counts, update_count)
        and is_histogram(totals.density_counts, update_count)
        and all(
            0 <= metric.invalid_count <= update_count - metric.valid_count
            and metric.valid_count <= metric.weight <= metric.valid_count * TAIL_UNIT
            and 0 <= metric.total <= metric.weight
            and is_histogram(metric.bin_counts, metric.valid_count)
            for metric in totals.metrics.values()
        )
    )


def list_measured_updates(
    config: JobConfig, entries: Collection[UpdateEntry], record: SecureRecord | UnsetType
) -> Collection[UpdateEntry]:
    """Return entries with a round's norms and densities. In a secure round they are anonymous."""
    if not record:
        return entries
    totals = split_tail(record.tail, config.metrics)
    zero_count, *counts = totals.norm_counts
    norms = [0.0] * zero_count + _expand_bins(counts, lambda i: NORM_BINS.get_lower_bound(i + 1))
    unit = DENSITY_BIN_COUNT * (record.density_scale or 1)
    densities = _expand_bins(totals.density_counts, lambda index: index / unit)
    # The updates that contain the model are taken to be the largest.
    projections = [None] * (len(norms) - totals.weights_count) + [1.0] * totals.weights_count
    return [
        UpdateEntry("", "", "", 1, 1, norm, 0.0, 0, density=density, base_projection=projection)
        for norm, density, projection in zip(norms, densities, projections, strict=True)
    ]


def compute_norm_correction(
    config: JobConfig,
    plan: RoundPlan,
    weights: Sequence[int],
    measured: Collection[UpdateEntry],
    mean_norm: float,
) -> float:
    """Return the ordinary updates' weighted mean norm over its estimate from `measured`.

    `mean_norm` is `DecodedSum.mean_norm`. It includes the updates that are not ordinary, whose
    weights are unknown, so it only bounds the ordinary mean. The estimate is clamped to those
    bounds, which hold for every assignment of `weights`.
    """
    norms = sorted(entry.norm for entry in measured if entry.norm)
    if not norms:
        return 1.0
    count, limit = len(select_ordinary_updates(config, plan, measured)), config.clip_norm
    outlier_bins = [NORM_BINS.find_bin(norm) for norm in reversed(norms[count:])]

    def compute_bound(ordered_weights: list[int], bin_offset: int) -> float:
        """The outliers get the first of `ordered_weights`, and the ordinary updates the last."""
        excess = math.fsum(
            weight * max(0.0, min(NORM_BINS.get_lower_bound(index + bin_offset), limit) - mean_norm)
            for weight, index in zip(ordered_weights, outlier_bins, strict=False)
        )
        return mean_norm - excess / sum(ordered_weights[-count:])

    ascending = sorted(weights)
    lower_bound, upper_bound = compute_bound(ascending[::-1], 1), compute_bound(ascending, 0)
    estimate = fmean(min(norm, limit) for norm in norms[:count])
    return min(max(estimate, lower_bound), upper_bound) / estimate


def summarize_masked_metrics(
    config: JobConfig, plan: RoundPlan, record: SecureRecord
) -> Evaluation:
    assert plan.secure
    summaries = summarize_metrics(config, get_metric_sums(config, record))
    mark = plan.secure.lacks_dropout_history
    return {name: structs.replace(item, is_uncorrected=mark) for name, item in summaries.items()}


def get_metric_sums(config: JobConfig, record: SecureRecord) -> MetricSums:
    """A sum per stratum could hold a single device, so all devices are pooled."""
    sums: MetricSums = {}
    for name, metric in split_tail(record.tail, config.metrics).metrics.items():
        if metric.valid_count:
            total = metric.total << config.fixed_point_bits
            sums[name] = {POOLED_STRATUM: MetricSum(metric.valid_count, metric.weight, total)}
        if metric.invalid_count:
            add_metric_sums(sums, {name: {INVALID_KEY: MetricSum(metric.invalid_count, 0, 0)}})
    return sums


def _expand_bins(counts: Sequence[int], get_lower_bound: Callable[[int], float]) -> list[float]:
    """Return ascending values that are spread evenly within each bin."""
    values = []
    for index, count in enumerate(counts):
        lower, upper = get_lower_bound(index), get_lower_bound(index + 1)
        values += [lower + (upper - lower) * (rank + 0.5) / count for rank in range(count)]
    return values
