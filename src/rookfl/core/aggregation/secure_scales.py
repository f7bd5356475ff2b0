"""The scale of a secure round's words (journal/secure-encoding.md).

A larger scale makes rounding less noisy, until the sum wraps around the modulus. The scale
follows from the largest possible sum, so a round's rounding error is known before it opens.
"""

import math
from collections.abc import Collection
from functools import partial

from msgspec import UNSET, UnsetType, structs

from rookfl.core.aggregation.metric_weights import plan_metric_factors
from rookfl.core.aggregation.outliers import digest_training
from rookfl.core.config import JobConfig
from rookfl.core.privacy.plan import list_invited_weights
from rookfl.core.records.manifest import LearningState, RoundPlan, UpdateEntry
from rookfl.core.records.secure import SecurePlan, SecureState
from rookfl.core.secure.parameters import MAX_WORD_RMS, PLANNED_SPAN
from rookfl.core.settings.secure import MAX_BIT_COUNT, MIN_BIT_COUNT

# The least span of a slice's listed weights, which can exceed the planned ones.
MIN_SPAN = 16.0
# The largest rounding error of the mean, over the clip norm, for words of `MIN_BIT_COUNT` bits.
_MAX_NARROW_ERROR_FRACTION = 0.001
# The same over the typical norm, for any words. It limits how far the clip norm exceeds that norm.
_MAX_TYPICAL_ERROR_FRACTION = 0.005
# In standard deviations of the weight that pseudonyms assign to one slice.
_IMBALANCE_MARGIN = 4.0


def plan_encoding(
    config: JobConfig, state: LearningState, plan: RoundPlan
) -> SecurePlan | UnsetType:
    """`plan` has its final weights."""
    if config.secure_aggregation is None:
        return UNSET
    # An adaptive clip norm that has not adapted yet may be far above every norm.
    is_unadapted = config.adaptive_clipping and not has_measured_norms(config, state)
    is_normalized = plan.is_normalized or is_unadapted
    lacks_history = config.correct_dropout and not (state.groups and state.groups.missing)
    rotation_seed = state.secure.rotation_seed if state.secure else 0
    return structs.replace(
        plan_bounded_encoding(config, plan, rotation_seed, is_normalized, state.clip_norm),
        max_summed_norm=config.clip_norm if is_normalized else UNSET,
        metric_factors=plan_metric_factors(config, state, plan),
        lacks_dropout_history=lacks_history or UNSET,
    )


def compute_max_clip_norm(config: JobConfig, state: LearningState, plan: RoundPlan) -> float:
    """Return the largest clip norm that resolves `plan.clip_norm`, which is the typical norm."""
    if config.secure_aggregation is None:
        return math.inf
    if not has_measured_norms(config, state):
        # The round is normalized.
        return plan.clip_norm
    secure = _create_encoding(config, plan, 0, False, MAX_BIT_COUNT)
    ratio = _MAX_TYPICAL_ERROR_FRACTION / estimate_worst_error(config, plan, secure)
    return max(1.0, ratio) * plan.clip_norm


def has_measured_norms(config: JobConfig, state: LearningState) -> bool:
    """Return whether `state.clip_norm` is a quantile of norms under the settings of `config`."""
    return bool(state.secure and state.secure.training_digest == digest_training(config))


def plan_bounded_encoding(
    config: JobConfig,
    plan: RoundPlan,
    rotation_seed: int,
    is_normalized: bool,
    typical_norm: float = math.inf,
) -> SecurePlan:
    create_encoding = partial(_create_encoding, config, plan, rotation_seed, is_normalized)
    narrow = create_encoding(MIN_BIT_COUNT)
    is_adapted = config.adaptive_clipping and plan.clip_norm < config.clip_norm
    max_error = _MAX_NARROW_ERROR_FRACTION
    if is_adapted:
        max_error = min(max_error, _MAX_TYPICAL_ERROR_FRACTION * typical_norm / plan.clip_norm)
    is_precise = (
        # Any other clip norm may be far above the norms.
        (is_normalized or is_adapted or config.privacy is not None)
        # Statistics can account for nearly all of the norm.
        and not any(plan.tensor_scales.values())
        and estimate_worst_error(config, plan, narrow) <= max_error
    )
    return narrow if is_precise else create_encoding(MAX_BIT_COUNT)


def _create_encoding(
    config: JobConfig, plan: RoundPlan, rotation_seed: int, is_normalized: bool, bit_count: int
) -> SecurePlan:
    assert config.secure_aggregation
    is_private = config.privacy is not None
    slice_count = config.secure_aggregation.get_slice_count(config.quorum, is_private)
    max_sum_norm = bound_slice_norm(config, plan, slice_count)
    max_weight = _list_corrections(plan)[-1] * config.max_example_count
    # A device would shorten an update whose words are larger.
    max_scale = MAX_WORD_RMS / (max_weight * plan.clip_norm)
    norm_scale = min(max_scale, (1 << bit_count) / (PLANNED_SPAN * max_sum_norm))
    return SecurePlan(slice_count, bit_count, norm_scale, rotation_seed, is_normalized)


def bound_slice_norm(config: JobConfig, plan: RoundPlan, slice_count: int) -> float:
    """Return the norm of a slice's weighted sum if all invited devices send one largest update."""
    total, square_total = sum_invited_weights(config, plan)
    imbalance = _IMBALANCE_MARGIN * math.sqrt(square_total * (slice_count - 1)) / slice_count
    return max(1.0, min(total, total / slice_count + imbalance)) * plan.clip_norm


def estimate_rounding_error(secure: SecurePlan, update_count: float, weight: float) -> float:
    """Bound the RMS norm of the error in the mean of a slice that has this total `weight`.

    A rounding has a variance of at most 1/4, and a slice has under twice its window's values.
    """
    return math.sqrt(update_count / 2) / (secure.norm_scale * weight)


def estimate_worst_error(config: JobConfig, plan: RoundPlan, secure: SecurePlan) -> float:
    """Return the error over `plan.clip_norm` for the lightest quorum, with one example each."""
    weights, count = _list_corrections(plan)[: config.quorum], secure.slice_count
    error = estimate_rounding_error(secure, len(weights) / count, sum(weights) / count)
    return math.sqrt(count) * error / plan.clip_norm


def _list_corrections(plan: RoundPlan) -> list[int]:
    """Return the correction weight of each invited device, in ascending order."""
    return list_invited_weights(plan) or [1]


def advance_encoding(
    config: JobConfig, plan: RoundPlan, measured: Collection[UpdateEntry]
) -> SecureState | UnsetType:
    """`measured` is from `list_measured_updates`."""
    if not plan.secure:
        return UNSET
    # Devices receive the scale, so in a private job it must not depend on their data.
    has_norms = not config.privacy and any(entry.norm for entry in measured)
    digest = digest_training(config) if has_norms else ""
    return SecureState(plan.secure.rotation_seed + 1, training_digest=digest)


def sum_invited_weights(config: JobConfig, plan: RoundPlan) -> tuple[int, int]:
    """Return the sums of the devices' largest weights, and of their squares."""
    cells = [
        (item.invited_count, item.correction_weight * config.max_example_count)
        for stratum in plan.strata.values()
        for item in stratum.get_classes().values()
    ]
    return sum(n * weight for n, weight in cells), sum(n * weight**2 for n, weight in cells)
