"""The estimates that follow from an evaluation's sums by locale (journal/masked-evaluations.md)."""

import math
from collections import Counter
from collections.abc import Collection, Sequence
from typing import NamedTuple

import numpy as np
from msgspec import UNSET, UnsetType, structs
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
from rookfl.core.secure.scores import (
    BASELINE_FAILED,
    HIGHER,
    METRIC_LENGTH,
    MOMENT_FACTORS,
    MUCH_HIGHER,
    MUCH_LOWER,
    decode_score_plan,
)
from rookfl.core.secure.slices import select_slice
from rookfl.tensors import IntVector

Values = NDArray[np.float64]

# A locale with this share of the pool's invitations has the pool's estimates.
MIN_POOL_SHARE = 0.9

_MOMENT_COUNT = len(MOMENT_FACTORS)
_FAILURE_SPAN = slice(_MOMENT_COUNT, HIGHER)
# In standard deviations of the noise: a smaller weight gives no mean, and no sum errs by more.
_MIN_WEIGHT, _MAX_ERROR = 3.0, 10.0
# A difference of a worse and a better count has the noise of this many words.
_NET_COUNT_WORD_COUNT = 3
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
    # The invitations that `pooled_fractions` adds. They count in their own locale's size.
    moved_count: float

    @property
    def represented_count(self) -> float:
        return self.invited_count + self.moved_count

    @property
    def completed_count(self) -> float:
        """The reports that were not interrupted before the baseline. It is a divisor."""
        count = len(self.weights) - max(0.0, float(self.words[BASELINE_FAILED]))
        return min(len(self.weights), max(count, 1.0, _MIN_WEIGHT * self.noise_deviation))

    @property
    def completed_weight(self) -> float:
        """The weight of those reports. The word that counts interruptions is not weighted."""
        total_weight = float(self.weights.sum())
        if self.noise_deviation:
            # The weight word has four times the noise of a count.
            return total_weight * self.completed_count / len(self.weights)
        failed_weight = total_weight - self.words[0] / MOMENT_FACTORS[0]
        share = self.words[BASELINE_FAILED] / max(1.0, self.words[_FAILURE_SPAN].sum())
        return float(max(total_weight - share * failed_weight, self.weights.min()))

    @property
    def scale(self) -> float:
        """With this factor the reports stand for the invitations, which corrects the dropout."""
        return self.represented_count / self.completed_weight

    @property
    def word_deviation(self) -> float:
        return math.hypot(self.noise_deviation, self.rounding_deviation)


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
        index = select_slice(structs.replace(secure, pooled_fractions=UNSET), "", name)
        invited_counts[index] += stratum.invited_count
        if secure.slice_locales[index] == POOLED_STRATUM != (locale := split_stratum(name)[0]):
            pooled_counts[locale] += stratum.invited_count
    moved_counts = np.zeros(secure.slice_count)
    for index, fraction in enumerate(secure.pooled_fractions or ()):
        moved_counts[[index, -1]] += np.multiply((-1, 1), fraction * invited_counts[index])
    max_size = MIN_POOL_SHARE * (pooled_counts.total() + moved_counts[-1])
    omitted_size = max((count for count in pooled_counts.values() if count < max_size), default=0)
    weights: list[list[float]] = [[] for _ in invited_counts]
    for entry in entries:
        index = select_slice(secure, entry.pseudonym, entry.stratum)
        weights[index].append(entry.weight / score_plan.max_weight)
    unit, has_baseline = score_plan.unit, len(score_plan.subject_digests) > 1
    deviation = noise.series.total_multiplier * score_plan.max_norm / unit if noise else 0.0
    results = {}
    for name in config.metrics:
        start = sorted(config.metrics).index(name) * METRIC_LENGTH
        rows = bodies[:, start : start + METRIC_LENGTH] / unit
        slices = {
            locale: _Slice(
                count, np.array(items), words, deviation, len(items) ** 0.5 / 2 / unit, moved
            )
            for locale, count, items, words, moved in zip(
                secure.slice_locales,
                invited_counts,
                weights,
                rows,
                moved_counts.tolist(),
                strict=True,
            )
        }
        for item in slices.values():
            _check_slice(item)
        arguments = score_plan.metric_ranges[name], has_baseline, omitted_size
        scores = results[name] = _summarize_metric(config, slices, *arguments)
        if (offset := score_plan.ratio_offsets.get(name)) is not None:
            slices = {key: _limit_large_changes(item, offset) for key, item in slices.items()}
            groups = {format_group(LOCALE_DIMENSION, key): [item] for key, item in slices.items()}
            means = scores.list_groups() | {ALL_DEVICES: scores.overall}
            paired_counts = {
                group: _count_pairs(config, name, parts, means.get(group))
                for group, parts in (groups | {ALL_DEVICES: [*slices.values()]}).items()
            }
            results[name] = structs.replace(scores, paired_counts=paired_counts)
    return results


def list_paired_counts(evaluation: FleetEvaluation) -> paired_scores.GroupCounts:
    """Return the guard's sums of an ended evaluation. They are empty unless it has completed."""
    sums: paired_scores.GroupCounts = {}
    for name, scores in evaluation.metrics.items():
        for group, (*counts, candidate, baseline) in (scores.paired_counts or {}).items():
            deviation = scores.counts[group].noise_deviation
            # Release 0.6.0 did not store the noise.
            if not (evaluation.is_private and deviation is UNSET):
                variance = _NET_COUNT_WORD_COUNT * (deviation or 0.0) ** 2
                fields = *map(int, counts), candidate, baseline, variance
                sums.setdefault(group, {})[name] = ScoreCounts._make(fields)
    return sums


def _limit_large_changes(part: _Slice, ratio_offset: float) -> _Slice:
    """Apps of release 0.6.0 count any change between two fractions below -`ratio_offset` as large.

    Chebyshev's inequality bounds the devices above it, so no change that is large is removed.
    """
    words = part.words.copy()
    weight, d, m = words[:3] / MOMENT_FACTORS[:3]
    for index, (base, x, y) in zip((MUCH_HIGHER, MUCH_LOWER), _COMBINATIONS, strict=False):
        mean = (x * d + y * m) / weight if weight > 0 else math.inf
        if ratio_offset < 0 and len(part.weights) and (distance := -ratio_offset - base - mean) > 0:
            # Of the words in the weighted sum of (x d + y m - mean)².
            terms = mean * mean, -2 * mean * x, -2 * mean * y, x * x, y * y, 2 * x * y
            factors = np.divide(terms, MOMENT_FACTORS)
            error = _MAX_ERROR * math.hypot(*factors) * part.word_deviation
            square_sum = max(0.0, factors @ words[:_MOMENT_COUNT] + error)
            words[index] = min(words[index], square_sum / part.weights.min() / distance**2)
    return part._replace(words=words)


def _count_pairs(
    config: JobConfig, metric: str, parts: Collection[_Slice], means: GroupScores | None
) -> tuple[float, ...]:
    """Return the fields of `ScoreCounts` but the last.

    The words do not tell a baseline's invalid value from an interruption, so neither counts.
    """
    words = np.sum([part.words for part in parts], axis=0)
    failure_word, *other_words = words[_FAILURE_SPAN]
    count = _round_count(sum(len(part.weights) for part in parts) - sum(other_words), parts)
    outcomes = words[HIGHER:].reshape(2, 2)[:, :: -config.metric_signs[metric]] + (failure_word, 0)
    worst = paired_scores.get_worst_value(config, metric)
    candidate, baseline = (
        float(np.clip(estimate.mean, *config.metrics[metric])) if estimate else worst
        for estimate in ((means.candidate, means.baseline) if means else (None, None))
    )
    failure_count = min(count, _round_count(failure_word, parts))
    totals = (count - failure_count) * candidate + failure_count * worst, count * baseline
    return count, 0, *(min(count, _round_count(x, parts)) for x in outcomes.flat), *totals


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
    config: JobConfig,
    slices: dict[str, _Slice],
    metric_range: tuple[float, float],
    has_baseline: bool,
    omitted_size: int,
) -> MetricScores:
    def score_group(parts: list[_Slice]) -> GroupScores | None:
        parts = [part for part in parts if len(part.weights)]
        count = _count_valid_devices(parts)
        if count < config.min_metric_group_size:
            return None
        combinations = _COMBINATIONS[: 3 if has_baseline else 1]
        candidate, *others = (_estimate_group(parts, item, metric_range) for item in combinations)
        return GroupScores(count, candidate, *others) if candidate else None

    groups = {ALL_DEVICES: list(slices.values())}
    groups |= {format_group(LOCALE_DIMENSION, key): [item] for key, item in slices.items()}
    counts = {name: _count_devices(config, parts) for name, parts in groups.items()}
    candidate_word, baseline_word, *other_words = _sum_failure_words(slices.values())
    return MetricScores(
        score_group(groups[ALL_DEVICES]),
        {key: scores for key, item in slices.items() if (scores := score_group([item]))},
        candidate_invalid_count=_round_count(candidate_word + sum(other_words), slices.values()),
        baseline_invalid_count=has_baseline
        * _round_count(baseline_word + sum(other_words), slices.values()),
        counts=counts,
        max_omitted_group_size=omitted_size,
    )


def _sum_failure_words(parts: Collection[_Slice]) -> Values:
    return sum((part.words[_FAILURE_SPAN] for part in parts), np.zeros(HIGHER - _MOMENT_COUNT))


def _round_count(value: float, parts: Collection[_Slice]) -> int:
    return min(max(0, round(value)), sum(len(part.weights) for part in parts))


def _count_valid_devices(parts: Collection[_Slice]) -> int:
    report_count = sum(len(part.weights) for part in parts)
    return _round_count(report_count - _sum_failure_words(parts).sum(), parts)


def _count_devices(config: JobConfig, parts: Collection[_Slice]) -> GroupCounts:
    report_count, words = sum(len(part.weights) for part in parts), _sum_failure_words(parts)
    candidate_count, baseline_count, invalid_count, absent_count = (
        _round_count(word, parts) for word in words
    )
    deviation: float | UnsetType = math.hypot(*(part.noise_deviation for part in parts))
    return GroupCounts(
        sum(part.invited_count for part in parts),
        _round_count(report_count - words.sum() + words[1], parts),
        candidate_count,
        baseline_count,
        invalid_count,
        absent_count,
        noise_deviation=deviation if config.privacy else UNSET,
    )


def _estimate_group(
    parts: Sequence[_Slice], combination: Sequence[float], metric_range: tuple[float, float]
) -> Estimate | None:
    """Divide by the summed weight of the valid values. Return None if the noise can explain it.

    The sums of all parts are added first, because each quotient of noised sums has a bias.
    """
    offset, x, y = combination
    scales = np.array([part.scale for part in parts])
    weight, d, m = (scales @ [part.words[:3] for part in parts]) / MOMENT_FACTORS[:3]
    error = math.hypot(*(part.scale * part.word_deviation for part in parts))
    weight_error = error / MOMENT_FACTORS[0]
    if weight <= _MIN_WEIGHT * weight_error:
        return None
    weight = min(weight, scales @ [part.weights.sum() for part in parts])
    mean = (x * d + y * m) / weight
    deviations, counts = np.transpose([_estimate_spread(part, x, y) for part in parts])
    sampling_variance = (scales * deviations) @ (scales * deviations)
    # The noise of the divisor is in proportion to the mean.
    noise_variance = (x * x + y * y) * error**2 + (mean * weight_error) ** 2
    for part in parts:
        # The noise of a part's scale is in proportion to its sum's distance from the mean.
        residual = (part.words[:3] / MOMENT_FACTORS[:3]) @ (-mean, x, y)
        noise_variance += (part.scale * residual * part.noise_deviation / part.completed_count) ** 2
    minimum, maximum = metric_range
    standard_error = math.sqrt(sampling_variance + noise_variance) / weight * (maximum - minimum)
    shares = np.array(
        [part.represented_count * bool(n) for part, n in zip(parts, counts, strict=True)]
    )
    effective_count = shares.sum() ** 2 / (shares**2 @ (1 / np.maximum(counts, 1)) or 1)
    margin = compute_t_quantile(max(1.0, effective_count - 1)) * standard_error
    mean = float(mean) * (maximum - minimum) + (minimum + offset * (maximum - minimum)) * bool(
        offset
    )
    return Estimate(mean, mean - float(margin), mean + float(margin), float(standard_error))


def _estimate_spread(part: _Slice, x: float, y: float) -> tuple[float, float]:
    """Return the sampling error of the part's sum of x d + y m, and its effective device count."""
    weights, valid_count = part.weights, _count_valid_devices([part])
    if not valid_count:
        return 0.0, 0.0
    count = float(weights.sum() ** 2 / (weights @ weights)) * valid_count / len(weights)
    weight, d, m, dd, mm, dm = part.words[:_MOMENT_COUNT] / MOMENT_FACTORS
    weight = min(max(weight, weights.min()), weights.sum())
    mean, square = (x * d + y * m) / weight, (x * x * dd + y * y * mm + 2 * x * y * dm) / weight
    # The squares have an error too, and an interval that it has narrowed would pass a gate.
    square_error = math.hypot(x * x, y * y, 2 * x * y) * part.word_deviation / MOMENT_FACTORS[-1]
    variance = max(0.0, square - mean * mean) + square_error / weight
    return weight * math.sqrt(min(1.0, variance / (count - 1)) if count > 1 else 1.0), count
