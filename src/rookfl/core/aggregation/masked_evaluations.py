"""The plan and the descriptor of a secure job's evaluation (journal/masked-evaluations.md).

Each large locale is a slice, so the key holders enforce its minimum size like any slice's.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Mapping, Sequence
from itertools import accumulate

import msgspec
import numpy as np
from msgspec import UNSET, UnsetType, structs

from rookfl.core.config import JobConfig
from rookfl.core.devices.selection import split_stratum
from rookfl.core.masking.descriptor import Attempt, AttemptKey, Descriptor
from rookfl.core.masking.noise_plans import NoisePlan
from rookfl.core.masking.policy import HolderPolicy
from rookfl.core.quality.masked_scores import MIN_POOL_SHARE
from rookfl.core.quality.paired_scores import MIN_RATIO, get_level_offset
from rookfl.core.quality.scores import widen_range
from rookfl.core.records.evaluation import POOLED_STRATUM
from rookfl.core.records.manifest import ClassPlan, LearningState, RoundPlan, StratumPlan
from rookfl.core.records.quality import EvaluatedModel, FleetEvaluation
from rookfl.core.records.secure import MAX_LOCALE_SLICE_COUNT, SecurePlan
from rookfl.core.secure import scores
from rookfl.core.weighting import completion
from rookfl.core.weighting.measured_weights import Cell

# The weight of a device that represents only itself.
_UNIT_WEIGHT = 64
# Over the mean weight. Noise is proportional to the largest weight, so a private job caps it lower.
_MAX_RELATIVE_WEIGHT, _MAX_PRIVATE_RELATIVE_WEIGHT = 12.0, 2.0
# For a job that has measured no dropout.
_ASSUMED_COMPLETION_RATE = 0.5
# In standard deviations of a slice's number of reports, and of a word's noise.
_COUNT_MARGIN, _NOISE_MARGIN = 3.0, 10.0
# Each node derives the descriptor, also that of a round which an earlier release has opened.
_FIRST_WIDENED_FORMAT = 7
# An earlier release ignores `SecurePlan.pooled_fractions`.
_FIRST_SPLIT_FORMAT = 7


def create_weighted_plan(
    config: JobConfig,
    state: LearningState,
    cell_counts: Mapping[Cell, int],
    max_relative_weight: float | None = None,
) -> RoundPlan:
    """A device masks its scores before the close, so its weight follows the training's dropout."""
    cells = sorted(cell_counts)
    represented = np.full(len(cells), 1 / _ASSUMED_COMPLETION_RATE)
    if state.groups and state.groups.missing:
        rows = completion.create_cell_rows(cells)
        represented = completion.predict_represented_counts(state.groups.missing, rows)
    invited = np.array([cell_counts[cell] for cell in cells])
    mean = invited.sum() / (invited / represented).sum()
    default = _MAX_PRIVATE_RELATIVE_WEIGHT if config.privacy else _MAX_RELATIVE_WEIGHT
    limit = mean * (max_relative_weight or default)
    strata: dict[str, dict[int, ClassPlan]] = defaultdict(dict)
    for cell, count in zip(cells, np.minimum(represented, limit), strict=True):
        strata[cell[0]][cell[1]] = ClassPlan(cell_counts[cell], round(_UNIT_WEIGHT * float(count)))
    plans = {name: StratumPlan.from_classes(classes) for name, classes in strata.items()}
    return RoundPlan(config.clip_norm, 1.0, plans, is_probe=True)


def add_locale_slices(
    config: JobConfig, plan: RoundPlan, policy: HolderPolicy, abandoned_count: int
) -> RoundPlan:
    """One slice below `policy` loses the whole round, so each retry pools more locales."""
    expected_counts: dict[str, float] = defaultdict(float)
    invited_counts = Counter[str]()
    for name, stratum in plan.strata.items():
        invited_counts[split_stratum(name)[0]] += stratum.invited_count
        for item in stratum.get_classes().values():
            rate = _UNIT_WEIGHT / item.correction_weight
            expected_counts[split_stratum(name)[0]] += item.invited_count * rate
    count = max(
        policy.min_slice_update_count, policy.min_effective_size, config.min_metric_group_size
    )
    min_count = (count + _COUNT_MARGIN * math.sqrt(count - 1)) * 4**abandoned_count
    ranked = sorted(expected_counts, key=lambda name: (-expected_counts[name], name))
    listed = [n for n in ranked if expected_counts[n] >= min_count and n != POOLED_STRATUM]
    del listed[MAX_LOCALE_SLICE_COUNT - 1 :]
    pooled = [name for name in ranked if name not in listed]
    missing_count = min_count - sum(expected_counts[name] for name in pooled)
    fractions: tuple[float, ...] | UnsetType = UNSET
    if listed and pooled and missing_count > 0:
        # The pool takes a locale that it then represents, or else parts of the largest ones.
        min_size = sum(invited_counts[n] for n in pooled) * MIN_POOL_SHARE / (1 - MIN_POOL_SHARE)
        represented = next((n for n in listed[::-1] if invited_counts[n] > min_size), None)
        counts = [expected_counts[name] for name in listed]
        # The largest locales shrink to one size, which maximizes the smallest slice.
        kept_count = max((x - missing_count) / n for n, x in enumerate(accumulate(counts), 1))
        can_split = kept_count >= min_count
        if represented is None and can_split and config.format_version >= _FIRST_SPLIT_FORMAT:
            fractions = tuple(1 - kept_count / x for x in counts if x > kept_count)
        else:
            listed.remove(listed[-1] if represented is None else represented)
    locales = *listed, *[POOLED_STRATUM] * (len(listed) < len(ranked))
    secure = SecurePlan(len(locales), scores.SCORE_BIT_COUNT, 1.0, 0, slice_locales=locales)
    return structs.replace(plan, secure=structs.replace(secure, pooled_fractions=fractions))


def list_subject_digests(models: Sequence[EvaluatedModel]) -> tuple[str, ...]:
    """The first is the attempt's `base_digest`."""
    return tuple(scores.hash_scored_model(model.model_digest) for model in models)


def compute_unit(plan: RoundPlan, bit_count: int, noise_deviation: float) -> int:
    """Return the word for 1, with which the sum fits if every invited device sends it."""
    max_sum = sum(plan.cell_counts.values()) + 1 + _NOISE_MARGIN * noise_deviation
    return int(2 ** (bit_count - 1) / max_sum)


def get_largest_weight(plan: RoundPlan) -> int:
    return max(c.correction_weight for s in plan.strata.values() for c in s.get_classes().values())


def compute_scored_ranges(
    config: JobConfig, evaluation: FleetEvaluation
) -> dict[str, tuple[float, float]]:
    """A check widens them, because a device masks any value outside as a failure."""
    ranges = dict(config.metrics)
    if evaluation.is_check and config.format_version >= _FIRST_WIDENED_FORMAT:
        for name in config.metric_signs:
            ranges[name] = widen_range(*ranges[name])
    return ranges


def create_score_descriptor(
    config: JobConfig,
    plan: RoundPlan,
    evaluation: FleetEvaluation,
    attempt: Attempt,
    attempt_keys: Sequence[AttemptKey],
    noise: NoisePlan | None,
) -> Descriptor:
    assert plan.secure
    metric_count, bit_count = len(config.metrics), scores.SCORE_BIT_COUNT
    ranges = compute_scored_ranges(config, evaluation)
    offsets = {
        name: (get_level_offset(config, name) - (config.metrics[name][0] - low)) / (high - low)
        for name, (low, high) in ranges.items()
        if evaluation.is_check and name in config.metric_signs
    }
    max_norm = scores.compute_max_score_norm(metric_count, len(offsets), 1.0)
    unit = compute_unit(plan, bit_count, noise.series.total_multiplier * max_norm if noise else 0)
    score_plan = scores.ScorePlan(
        task="scores",
        # Other languages compute the bound with other rounding errors.
        max_norm=math.ceil(scores.compute_max_score_norm(metric_count, len(offsets), unit)) + 1,
        subject_digests=list_subject_digests(evaluation.models),
        unit=unit,
        max_weight=get_largest_weight(plan),
        metric_ranges=ranges,
        training=config.assigned_training,
        ratio_offsets=offsets,
        min_ratio=MIN_RATIO,
    )
    content = msgspec.json.encode(score_plan, order="deterministic").decode()
    sizes = plan.secure.slice_count, scores.count_score_words(metric_count), bit_count, 0
    return Descriptor(attempt, tuple(attempt_keys), *sizes, content)
