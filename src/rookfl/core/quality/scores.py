"""The estimates that follow from the reports of an evaluation round.

A report's weight is known only at the close, so checkpoints hold each device's values. They are in
memory until the round ends, and are processed in the cohort's order, not in that of arrival.
"""

import math
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np
from msgspec import UNSET, structs

from rookfl.core.config import JobConfig
from rookfl.core.quality.gate import run_hidden_group_tests
from rookfl.core.quality.groups import Dimension, Mask
from rookfl.core.quality.representation import Participation, Values, Weights, compute_weights
from rookfl.core.records.evaluation import POOLED_STRATUM, select_listed_groups
from rookfl.core.records.quality import (
    ALL_DEVICES,
    LOCALE_DIMENSION,
    Estimate,
    GroupCounts,
    GroupScores,
    HiddenGroupTest,
    MetricScores,
    format_group,
)

# One device's metrics for the candidate, then for the baseline if there is one.
DeviceScores = Sequence[Mapping[str, float | None]]

# Of all metrics together. A result is one etcd value of at most 256 KiB.
_MAX_GROUP_COUNT = 512
# The Cornish-Fisher series of Student's 97.5% quantile, in powers of 1 / degrees of freedom.
_T_QUANTILE_COEFFICIENTS = (1.959964, 2.372271, 2.822499, 2.555850, 1.589534)
# The variance of fewer devices could reveal their values.
_MIN_BORROWED_COUNT = 10
# Release 0.5.0 reads both as NaN, and writes only the first.
_ABSENT_VALUE = math.copysign(math.nan, 1)
_INVALID_VALUE = math.copysign(math.nan, -1)


class _Sample(NamedTuple):
    """One metric's values, by invited device and model. NaN is invalid or not reported."""

    values: Values
    weights: Weights
    range_width: float
    has_report: Mask

    @property
    def is_valid(self) -> Mask:
        return np.asarray(~np.isnan(self.values).any(axis=1))


def encode_scores(config: JobConfig, scores: DeviceScores) -> bytes:
    """Return the values by metric and model, with NaN for one that is missing or out of range."""
    rows = [_encode_metric(config, name, scores) for name in sorted(config.metrics)]
    return np.array(rows, "<f8").tobytes()


def summarize_scores(
    config: JobConfig, participation: Participation, reports: Sequence[bytes | None]
) -> dict[str, MetricScores]:
    """`reports` has the result of `encode_scores` for each invited device that has reported."""
    has_report = np.array([report is not None for report in reports])
    reported = np.frombuffer(b"".join(filter(None, reports)), "<f8")
    reported = reported.reshape(np.count_nonzero(has_report), len(config.metrics), -1)
    values = np.full((len(reports), *reported.shape[1:]), math.nan)
    values[has_report] = reported
    weights = compute_weights(_omit_interrupted_reports(participation, values))
    min_size = config.min_metric_group_size
    groups = _list_groups(participation.dimensions)
    max_group_count = _MAX_GROUP_COUNT // len(config.metrics)
    # The pool of locales needs an entry too.
    listed = {k: m for k, m in list(groups.items())[: max_group_count - 1] if m.sum() >= min_size}
    omitted_size = max((int(m.sum()) for key, m in groups.items() if key not in listed), default=0)
    results = {}
    for name, (minimum, maximum) in config.metrics.items():
        index = sorted(config.metrics).index(name)
        sample = _Sample(values[:, index], weights, maximum - minimum, has_report)
        run_tests = partial(run_hidden_group_tests, config, name, len(listed))
        invalid_counts = np.isnan(sample.values[has_report]).sum(axis=0).tolist()
        results[name] = structs.replace(
            _summarize_metric(sample, listed, min_size, run_tests),
            candidate_invalid_count=invalid_counts[0],
            baseline_invalid_count=sum(invalid_counts[1:]),
            max_omitted_group_size=omitted_size,
        )
    return results


def widen_range(minimum: float, maximum: float) -> tuple[float, float]:
    """Return the bounds within which a value outside a metric's range can still be compared."""
    extension = max(maximum - minimum, abs(minimum), abs(maximum))
    return minimum - extension, maximum + extension


def compute_t_quantile(degrees_of_freedom: float) -> float:
    return sum(c / degrees_of_freedom**power for power, c in enumerate(_T_QUANTILE_COEFFICIENTS))


def _omit_interrupted_reports(participation: Participation, values: Values) -> Participation:
    """A device that has reported nothing for the last model is represented like a dropout."""
    is_empty = np.all(np.isnan(values) & ~np.signbit(values), axis=1)
    is_interrupted = is_empty[:, -1] & ~is_empty[:, 0]
    fractions = np.where(is_interrupted, math.nan, participation.arrival_fractions)
    if np.isnan(fractions).all():
        return participation
    return participation._replace(arrival_fractions=fractions)


def _encode_metric(config: JobConfig, name: str, scores: DeviceScores) -> list[float]:
    low, high = config.metrics[name]
    row = [_encode_value(x[name], low, high) if name in x else _ABSENT_VALUE for x in scores]
    baseline, sign = scores[-1].get(name), config.metric_signs.get(name)
    if sign and baseline is not None and not math.isnan(row[0]):
        # A baseline that is better than the range has not failed, and its omission would hide harm.
        wide_low, wide_high = widen_range(low, high)
        row[-1] = _encode_value(baseline, *((low, wide_high) if sign > 0 else (wide_low, high)))
    return row


def _encode_value(value: float | None, low: float, high: float) -> float:
    return value if value is not None and low <= value <= high else _INVALID_VALUE


def _list_groups(dimensions: Mapping[str, Dimension]) -> dict[tuple[str, str], Mask]:
    """Return the distinct groups, largest first."""
    groups: dict[tuple[str, str], Mask] = {}
    contents = set()
    for name, dimension in dimensions.items():
        for value, mask in dimension.create_masks().items():
            is_duplicate = name != LOCALE_DIMENSION and (mask.all() or mask.tobytes() in contents)
            if not is_duplicate:
                groups[name, value] = mask
                contents.add(mask.tobytes())
    return dict(sorted(groups.items(), key=lambda item: -item[1].sum()))


def _summarize_metric(
    sample: _Sample,
    groups: Mapping[tuple[str, str], Mask],
    min_size: int,
    run_tests: Callable[[GroupScores], list[HiddenGroupTest]],
) -> MetricScores:
    is_valid = sample.is_valid
    everyone = np.ones_like(is_valid)
    locales = _pool_locales(groups, is_valid, min_size)
    masks = {ALL_DEVICES: everyone} | {format_group(*key): mask for key, mask in groups.items()}
    masks |= {format_group(LOCALE_DIMENSION, value): mask for value, mask in locales.items()}
    counts = {name: _count_devices(sample, mask) for name, mask in masks.items()}
    if is_valid.sum() < min_size:
        return MetricScores(None, {}, counts=counts)
    published, others = [is_valid, *(mask & is_valid for mask in locales.values())], {}
    for (dimension, value), invited in groups.items():
        mask = invited & is_valid
        # The difference of two nearly equal groups would reveal the few devices in only one.
        if dimension != LOCALE_DIMENSION and all(
            np.count_nonzero(mask ^ other) >= min_size for other in [~everyone, *published]
        ):
            others[format_group(dimension, value)] = _round_scores(_score_group(sample, mask))
            published.append(mask)
    scores = MetricScores(
        _score_group(sample, is_valid),
        {value: _score_group(sample, mask & is_valid) for value, mask in locales.items()},
        groups=others,
        counts=counts,
    )
    published_names = {ALL_DEVICES, *scores.list_groups()}
    hidden_groups = {
        name: run_tests(_score_group(sample, mask & is_valid))
        for name, mask in masks.items()
        if name not in published_names and np.count_nonzero(mask & is_valid) >= min_size
    }
    return structs.replace(scores, hidden_groups=hidden_groups)


def _pool_locales(
    groups: Mapping[tuple[str, str], Mask], is_valid: Mask, min_size: int
) -> dict[str, Mask]:
    """Return a partition of the devices whose parts have `min_size` valid values, if all do."""
    masks = {value: mask for (name, value), mask in groups.items() if name == LOCALE_DIMENSION}
    masks.pop(POOLED_STRATUM, None)
    masks[POOLED_STRATUM] = ~np.any([np.zeros_like(is_valid), *masks.values()], axis=0)
    counts = {value: count for value, m in masks.items() if (count := int((m & is_valid).sum()))}
    listed = select_listed_groups(counts, min_size)
    pool = np.any([mask for value, mask in masks.items() if value not in listed], axis=0)
    pools = {POOLED_STRATUM: pool} if (pool & is_valid).sum() >= min_size else {}
    return {value: mask for value, mask in masks.items() if value in listed} | pools


def _count_devices(sample: _Sample, mask: Mask) -> GroupCounts:
    has_candidate, has_baseline = ~np.isnan(sample.values[mask].T[[0, -1]])
    has_no_value = sample.has_report[mask] & ~has_candidate & ~has_baseline
    is_invalid = np.signbit(sample.values[mask]).any(axis=1)
    is_measured_failure = has_candidate & ~has_baseline & np.signbit(sample.values[mask, -1])
    return GroupCounts(
        invited_count=len(has_candidate),
        scored_count=int(has_candidate.sum()),
        candidate_failure_count=int((has_baseline & ~has_candidate).sum()),
        baseline_failure_count=int((has_candidate & ~has_baseline).sum()),
        invalid_count=int((has_no_value & is_invalid).sum()),
        absent_count=int((has_no_value & ~is_invalid).sum()),
        measured_failure_count=int(is_measured_failure.sum()) or UNSET,
    )


def _score_group(sample: _Sample, mask: Mask) -> GroupScores:
    indices, others = np.flatnonzero(mask), sample.is_valid & ~mask
    series = list(sample.values.T)
    if len(series) == 2:
        series.append(series[0] - series[1])
    weights = Weights(sample.weights.values[indices], sample.weights.errors[indices])
    estimates = (
        _estimate_mean(values[indices], weights, sample.range_width, values[others])
        for values in series
    )
    return GroupScores(len(indices), *estimates)


def _estimate_mean(
    values: Values, weights: Weights, range_width: float, other_values: Values
) -> Estimate:
    """Return Student's interval, with the variance sum(w² (x - mean)²) / sum(w)².

    `other_values` are those of the devices outside the group.
    """
    total_weight = float(weights.values.sum())
    # Equal values then have exactly their own mean, and no variance.
    mean = float(values[0] + weights.values @ (values - values[0]) / total_weight)
    if len(values) == 1:
        return Estimate(mean, mean - range_width, mean + range_width, range_width)
    shares, residuals = weights.values / total_weight, values - mean
    # The effective number of devices, minus 1.
    degrees_of_freedom = 1 / float(shares @ shares) - 1
    variance = float(shares**2 @ residuals**2) * (1 + 1 / degrees_of_freedom)
    if not residuals.any() and len(other_values) >= _MIN_BORROWED_COUNT:
        # A few values can be equal by chance, so they get the variance of the other devices.
        variance = float(shares @ shares) * float(np.var(other_values - other_values[0]))
    censoring_error = float(weights.errors @ residuals) / total_weight
    standard_error = math.sqrt(variance + censoring_error**2)
    margin = compute_t_quantile(max(1.0, degrees_of_freedom)) * standard_error
    return Estimate(mean, mean - margin, mean + margin, standard_error)


def _round_scores(scores: GroupScores) -> GroupScores:
    """Groups overlap, so a combination of exact means could reveal a device's value."""

    def round_estimate(estimate: Estimate) -> Estimate:
        if not estimate.standard_error:
            return estimate
        # From a quarter to a half of the standard error.
        step = 2.0 ** math.floor(math.log2(estimate.standard_error) - 1)
        shift = step * round(estimate.mean / step) - estimate.mean
        mean, low, high = (x + shift for x in (estimate.mean, estimate.low, estimate.high))
        return Estimate(mean, low, high, estimate.standard_error)

    estimates = filter(None, (scores.candidate, scores.baseline, scores.difference))
    return GroupScores(scores.device_count, *map(round_estimate, estimates))
