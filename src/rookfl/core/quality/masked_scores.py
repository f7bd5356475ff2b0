"""The estimates that follow from an evaluation's sums by locale (journal/masked-evaluations.md)."""

import math
from collections import Counter
from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from rookfl.core.config import JobConfig
from rookfl.core.devices.selection import split_stratum
from rookfl.core.masking.descriptor import Descriptor, MaskingError
from rookfl.core.masking.noise_plans import NoisePlan
from rookfl.core.quality import paired_scores
from rookfl.core.quality.paired_scores import ScoreCounts
from rookfl.core.quality.scores import compute_t_quantile
from rookfl.core.records.evaluation import POOLED_STRATUM
from rookfl.core.records.manifest import RoundPlan, UpdateEntry
from rookfl.core.records.quality import (
    ALL_DEVICES,
    LOCALE_DIMENSION,
    Estimate,
    FleetEvaluation,
    GroupCounts,
    GroupScores,
    MetricScores,
    format_group,
)
from rookfl.core.records.secure import UNDECODABLE_SUM_REASON
from rookfl.core.secure.scores import HIGHER, METRIC_LENGTH, MOMENT_FACTORS, decode_score_plan
from rookfl.core.secure.slices import select_slice
from rookfl.tensors import IntVector

Values = NDArray[np.float64]

_MOMENT_COUNT = len(MOMENT_FACTORS)
_FAILURE_SPAN = slice(_MOMENT_COUNT, HIGHER)
# In standard deviations of the noise: a smaller count of failures is 0, and no sum errs by more.
_MIN_COUNT, _MAX_ERROR = 4.0, 10.0
# The candidate's value, the baseline's and their difference, as multiples of 1, d and m.
_COMBINATIONS = (0.5, 0.5, 0.5), (0.5, -0.5, 0.5), (0.0, 1.0, 0.0)


class _Slice(NamedTuple):
    """One metric of one group. Values are in the unit of a device with the largest weight."""

    invited_count: int
    # Of the devices that have reported.
    weights: Values
    words: Values
    # Of each word.
    noise_deviation: float
    rounding_deviation: float

    @property
    def valid_count(self) -> int:
        count = len(self.weights)
        failure_counts = _round_counts(self.words[_FAILURE_SPAN], self.noise_deviation, count)
        return max(0, count - sum(failure_counts))

    @property
    def effective_count(self) -> float:
        weights = self.weights
        return float(weights.sum() ** 2 / (weights @ weights)) * self.valid_count / len(weights)

    def estimate_mean(self, combination: Sequence[float]) -> tuple[float, float]:
        """Return the mean and its variance, from the sample, the noise and the rounding."""
        offset, x, y = combination
        weight, d, m, dd, mm, dm = self.words[:_MOMENT_COUNT] / MOMENT_FACTORS
        if self.noise_deviation or weight <= 0:
            weight = self.weights.sum() * self.valid_count / len(self.weights)
        error = math.hypot(self.noise_deviation, self.rounding_deviation) / weight
        mean, square = (x * d + y * m) / weight, (x * x * dd + y * y * mm + 2 * x * y * dm) / weight
        # The squares have an error too, and an interval that it has narrowed would pass a gate.
        square_error = math.hypot(x * x, y * y, 2 * x * y) * error / MOMENT_FACTORS[-1]
        variance = max(0.0, square - mean * mean) + square_error
        degrees_of_freedom = self.effective_count - 1
        sampling_variance = variance / degrees_of_freedom if degrees_of_freedom > 0 else 1.0
        return offset + mean, min(1.0, sampling_variance) + (x * x + y * y) * error**2


def summarize_masked_scores(
    config: JobConfig,
    plan: RoundPlan,
    descriptor: Descriptor,
    noise: NoisePlan | None,
    bodies: IntVector,
    entries: Collection[UpdateEntry],
) -> dict[str, MetricScores]:
    """`bodies` has the unmasked sum of each slice. Raises `MaskingError`."""
    secure, score_plan = plan.secure, decode_score_plan(descriptor)
    assert secure
    assert secure.slice_locales
    invited_counts, pooled_counts = [0] * secure.slice_count, Counter[str]()
    for name, stratum in plan.strata.items():
        index = select_slice(secure, "", name)
        invited_counts[index] += stratum.invited_count
        if secure.slice_locales[index] == POOLED_STRATUM != (locale := split_stratum(name)[0]):
            pooled_counts[locale] += stratum.invited_count
    # A single pooled locale has the pool's estimates.
    omitted_size = max(pooled_counts.values()) if len(pooled_counts) > 1 else 0
    weights: list[list[float]] = [[] for _ in invited_counts]
    for entry in entries:
        index = select_slice(secure, entry.pseudonym, entry.stratum)
        weights[index].append(entry.weight / score_plan.max_weight)
    unit, has_baseline = score_plan.unit, len(score_plan.subject_digests) > 1
    deviation = noise.series.total_multiplier * score_plan.max_norm / unit if noise else 0.0
    results = {}
    for name, metric_range in config.metrics.items():
        start = sorted(config.metrics).index(name) * METRIC_LENGTH
        rows = bodies[:, start : start + METRIC_LENGTH] / unit
        slices = {
            locale: _Slice(count, np.array(items), words, deviation, len(items) ** 0.5 / 2 / unit)
            for locale, count, items, words in zip(
                secure.slice_locales, invited_counts, weights, rows, strict=True
            )
        }
        for item in slices.values():
            _check_slice(item)
        arguments = metric_range, has_baseline, config.min_metric_group_size, omitted_size
        scores = results[name] = _summarize_metric(slices, *arguments)
        if name in score_plan.ratio_offsets:
            groups = {format_group(LOCALE_DIMENSION, key): [item] for key, item in slices.items()}
            means = scores.list_groups() | {ALL_DEVICES: scores.overall}
            paired_counts = {
                group: tuple(_count_pairs(config, name, parts, means.get(group)))
                for group, parts in (groups | {ALL_DEVICES: [*slices.values()]}).items()
            }
            results[name] = structs.replace(scores, paired_counts=paired_counts)
    return results


def list_paired_counts(evaluation: FleetEvaluation) -> paired_scores.GroupCounts:
    """Return the guard's sums of an ended evaluation. They are empty unless it has completed."""
    sums: paired_scores.GroupCounts = {}
    for name, scores in evaluation.metrics.items():
        for group, (*counts, candidate, baseline) in (scores.paired_counts or {}).items():
            fields = *map(int, counts), candidate, baseline
            sums.setdefault(group, {})[name] = ScoreCounts._make(fields)
    return sums


def _count_pairs(
    config: JobConfig, metric: str, parts: Collection[_Slice], means: GroupScores | None
) -> ScoreCounts:
    """As in `compare_scores`, an invalid value is the worst one."""
    counts, valid_count = _count_devices(parts), sum(part.valid_count for part in parts)
    words = np.rint(np.sum([part.words[HIGHER:] for part in parts], axis=0)).clip(0, valid_count)
    failed = counts.candidate_failure_count, counts.baseline_failure_count
    outcomes = words.reshape(2, 2)[:, :: -config.metric_signs[metric]] + failed
    worst = paired_scores.get_worst_value(config, metric)
    pair = (means.candidate, means.baseline) if means else (None, None)
    totals = (
        (valid_count + other_count) * (estimate.mean if estimate else worst) + own_count * worst
        for estimate, own_count, other_count in zip(pair, failed, reversed(failed), strict=True)
    )
    return ScoreCounts._make((valid_count + sum(failed), 0, *map(int, outcomes.flat), *totals))


def _check_slice(item: _Slice) -> None:
    error = _MAX_ERROR * (item.noise_deviation + item.rounding_deviation)
    moments, counts = np.split(item.words, [_MOMENT_COUNT])
    if (
        (np.abs(moments) > np.multiply(MOMENT_FACTORS, item.weights.sum()) + error).any()
        or counts.min() < -error
        or counts.max() > len(item.weights) + error
    ):
        raise MaskingError(f"{UNDECODABLE_SUM_REASON}: a device has sent invalid scores")


def _summarize_metric(
    slices: dict[str, _Slice],
    metric_range: tuple[float, float],
    has_baseline: bool,
    min_size: int,
    omitted_size: int,
) -> MetricScores:
    def score_group(parts: list[_Slice]) -> GroupScores:
        combinations = _COMBINATIONS[: 3 if has_baseline else 1]
        estimates = (_estimate_group(parts, item, metric_range) for item in combinations)
        return GroupScores(sum(part.valid_count for part in parts), *estimates)

    parts = [item for item in slices.values() if item.valid_count]
    counts = {ALL_DEVICES: _count_devices(slices.values())}
    counts |= {format_group(LOCALE_DIMENSION, k): _count_devices([s]) for k, s in slices.items()}
    overall = counts[ALL_DEVICES]
    unscored_count = overall.invalid_count + overall.absent_count
    return MetricScores(
        score_group(parts) if sum(part.valid_count for part in parts) >= min_size else None,
        {key: score_group([item]) for key, item in slices.items() if item.valid_count >= min_size},
        candidate_invalid_count=unscored_count + overall.candidate_failure_count,
        baseline_invalid_count=has_baseline * (unscored_count + overall.baseline_failure_count),
        counts=counts,
        max_omitted_group_size=omitted_size,
    )


def _count_devices(parts: Collection[_Slice]) -> GroupCounts:
    report_count = sum(len(part.weights) for part in parts)
    words = np.sum([part.words[_FAILURE_SPAN] for part in parts], axis=0)
    deviation = math.hypot(*(part.noise_deviation for part in parts))
    candidate_count, baseline_count, *others = _round_counts(words, deviation, report_count)
    scored_count = max(0, report_count - candidate_count - sum(others))
    invited_count = sum(part.invited_count for part in parts)
    return GroupCounts(invited_count, scored_count, candidate_count, baseline_count, *others)


def _round_counts(words: Values, deviation: float, report_count: int) -> list[int]:
    """A count within the noise of all reports is all, as for a metric that no device has."""
    limit = _MIN_COUNT * deviation
    counts = np.where(words >= report_count - limit, report_count, np.rint(words))
    return [int(count) for count in np.where(words > limit, counts, 0)]


def _estimate_group(
    parts: Sequence[_Slice], combination: Sequence[float], metric_range: tuple[float, float]
) -> Estimate:
    """Each part stands for its invitations, which corrects this round's dropout by locale."""
    shares = np.array([part.invited_count * part.valid_count / len(part.weights) for part in parts])
    shares /= shares.sum()
    means, variances = np.transpose([part.estimate_mean(combination) for part in parts])
    minimum, maximum = metric_range
    mean = float(shares @ means) * (maximum - minimum) + (minimum if combination[0] else 0.0)
    standard_error = math.sqrt(shares**2 @ variances) * (maximum - minimum)
    effective_count = 1 / float(shares**2 @ [1 / part.effective_count for part in parts])
    margin = compute_t_quantile(max(1.0, effective_count - 1)) * standard_error
    return Estimate(mean, mean - margin, mean + margin, standard_error)
