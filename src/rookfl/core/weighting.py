"""Dropout correction and clipping: the weight and scale of each update.

Only exactly rounded operations are used, so every machine derives the same plan from a manifest.
"""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping

from rookfl.core.config import MAX_CORRECTION_WEIGHT, JobConfig
from rookfl.core.manifest import LearningState, RoundPlan, StratumHistory, StratumPlan, UpdateEntry
from rookfl.core.optimizer_config import WhitenedConfig
from rookfl.core.privacy.plan import bound_plan
from rookfl.core.selection import MAX_STRATUM_COUNT, get_link_class, get_locale
from rookfl.core.tensor_roles import resolve_roles
from rookfl.core.tensor_scales import compute_tensor_scales
from rookfl.core.tensors import Tensors
from rookfl.core.whitened_optimizer import is_model_trained

_PROPENSITY_DECAY = 0.7
_SHARE_DECAY = 0.999
_PRIOR_COMPLETION_RATE = 0.6
_PRIOR_INVITATION_COUNT = 2.0
_MIN_PROPENSITY = 0.05
_MAX_SHARE_RATIO = 4.0
_UNIT_WEIGHT = MAX_CORRECTION_WEIGHT * _MIN_PROPENSITY / _MAX_SHARE_RATIO
_CLIP_QUANTILE = 0.9
_MIN_CLIP_NORM = 1e-12


def create_learning_state(config: JobConfig, initial_model: Tensors) -> LearningState:
    """Plan short rounds only if the model has nothing to lose, and full rounds will follow."""
    fine_tune = config.optimizer.fine_tune if isinstance(config.optimizer, WhitenedConfig) else None
    if fine_tune is None:
        fine_tune = is_model_trained(initial_model)
    count = 0 if fine_tune else config.short_round_count
    if config.max_version is not None:
        count = min(count, config.max_version // 2)
    scales = compute_tensor_scales(config, initial_model, resolve_roles(config, initial_model, {}))
    return LearningState(config.clip_norm, remaining_short_round_count=count, tensor_scales=scales)


def create_plan(
    config: JobConfig, state: LearningState, invited_counts: Mapping[str, int]
) -> RoundPlan:
    """Fix a round's clip norm, fixed-point scale and per-stratum weights."""
    clip_norm = config.clip_norm
    if config.adaptive_clipping:
        clip_norm = min(clip_norm, state.clip_norm)
    # The scale is a power of two with clip_norm * unit_scale < 2**fixed_point_bits.
    unit_scale = math.ldexp(1.0, config.fixed_point_bits - math.frexp(clip_norm)[1])
    weights = dict.fromkeys(invited_counts, 1)
    if config.correct_dropout:
        # A private round caps the weights, so a boost would only raise the relative noise.
        max_boost = 1.0 if config.privacy else config.max_locale_boost
        weights = _compute_correction_weights(state.strata, invited_counts, max_boost)
    strata = {name: StratumPlan(invited_counts[name], weights[name]) for name in sorted(weights)}
    if config.privacy:
        # A private job of release 0.2.0 has stored other factors, which its plans do not use.
        scales = {name: scale for name, scale in state.tensor_scales.items() if scale == 0}
        return bound_plan(RoundPlan(clip_norm, unit_scale, strata, tensor_scales=scales))
    is_short = min(state.remaining_short_round_count, config.short_round_count) > 0
    return RoundPlan(clip_norm, unit_scale, strata, is_short, state.tensor_scales)


def compute_weight(config: JobConfig, plan: RoundPlan, stratum: str, example_count: int) -> int:
    return plan.strata[stratum].correction_weight * min(example_count, config.max_example_count)


def compute_scale(plan: RoundPlan, norm: float) -> float:
    return plan.unit_scale * (plan.clip_norm / norm if norm > plan.clip_norm else 1.0)


def advance_learning_state(
    state: LearningState, plan: RoundPlan, entries: Collection[UpdateEntry]
) -> LearningState:
    """Return `state` after a published round with `entries`."""
    completed_counts = Counter(entry.stratum for entry in entries)
    strata = {}
    for name in state.strata.keys() | plan.strata.keys():
        history = state.strata.get(name, StratumHistory())
        invited_count = plan.strata[name].invited_count if name in plan.strata else 0
        strata[name] = StratumHistory(
            invited=_PROPENSITY_DECAY * history.invited + invited_count,
            completed=_PROPENSITY_DECAY * history.completed + completed_counts[name],
            long_run_invited=_SHARE_DECAY * history.long_run_invited + invited_count,
        )
    # Devices declare their locale, so the number of names is otherwise unbounded.
    names = sorted(strata, key=lambda name: (-strata[name].long_run_invited, name))
    norms = sorted(entry.norm for entry in entries)
    quantile = norms[int(_CLIP_QUANTILE * len(norms))]
    return LearningState(
        clip_norm=quantile if quantile >= _MIN_CLIP_NORM else plan.clip_norm,
        strata={name: strata[name] for name in sorted(names[:MAX_STRATUM_COUNT])},
        remaining_short_round_count=max(0, state.remaining_short_round_count - 1),
        tensor_scales=state.tensor_scales,
    )


def _compute_correction_weights(
    histories: Mapping[str, StratumHistory], invited_counts: Mapping[str, int], max_boost: float
) -> dict[str, int]:
    """Scale each stratum's expected completions to its target share."""
    invited_total = sum(invited_counts.values())
    target_shares = _compute_target_shares(histories, invited_counts, max_boost)
    overall_rate = _estimate_completion_rate(histories.values(), _PRIOR_COMPLETION_RATE)
    link_rates = {
        link_class: _estimate_completion_rate(
            [h for name, h in histories.items() if get_link_class(name) == link_class], overall_rate
        )
        for link_class in map(get_link_class, invited_counts)
    }
    weights = {}
    for name, invited_count in invited_counts.items():
        history = histories.get(name, StratumHistory())
        propensity = _estimate_completion_rate([history], link_rates[get_link_class(name)])
        share_ratio = target_shares[name] / (invited_count / invited_total)
        share_ratio = min(max(share_ratio, 1 / _MAX_SHARE_RATIO), _MAX_SHARE_RATIO)
        weights[name] = round(_UNIT_WEIGHT * share_ratio / max(propensity, _MIN_PROPENSITY))
    return weights


def _compute_target_shares(
    histories: Mapping[str, StratumHistory], invited_counts: Mapping[str, int], max_boost: float
) -> dict[str, float]:
    """Raise each locale's long-run share of the invitations toward the largest locale's.

    Devices declare their locale, so without `max_boost` one device could outweigh thousands.
    """
    earlier_counts = {name: history.long_run_invited for name, history in histories.items()}
    locale_counts = defaultdict(list)
    for name, count in [*earlier_counts.items(), *invited_counts.items()]:
        locale_counts[get_locale(name)].append(count)
    totals = {locale: math.fsum(counts) for locale, counts in locale_counts.items()}
    largest = max(totals.values(), default=0)

    def get_boost(name: str) -> float:
        total = totals[get_locale(name)]
        return largest / total if total * max_boost > largest else max_boost

    boosted_total = math.fsum(get_boost(name) * count for name, count in earlier_counts.items())
    boosted_total += math.fsum(get_boost(name) * count for name, count in invited_counts.items())
    return {
        name: get_boost(name) * (earlier_counts.get(name, 0.0) + count) / boosted_total
        for name, count in invited_counts.items()
    }


def _estimate_completion_rate(histories: Collection[StratumHistory], prior_rate: float) -> float:
    completed = math.fsum(history.completed for history in histories)
    invited = math.fsum(history.invited for history in histories)
    return (completed + _PRIOR_INVITATION_COUNT * prior_rate) / (invited + _PRIOR_INVITATION_COUNT)
