"""The scale and clip norm of a secure round in formats 4 and 5 (journal/secure-encoding.md).

Format 4 predicts a sum from the previous round's. Format 5 lowers a fixed clip norm for small
updates, and retries a round whose clip norm did not fit with the `retry_norm` of its plan.
"""

import math
import sys
from collections.abc import Collection

from msgspec import UNSET, UnsetType, structs

from rookfl.core.aggregation.clipping import compute_next_clip_norm
from rookfl.core.aggregation.outliers import digest_training
from rookfl.core.aggregation.secure_scales import (
    MIN_SPAN,
    bound_slice_norm,
    estimate_rounding_error,
    plan_bounded_encoding,
    sum_invited_weights,
)
from rookfl.core.config import JobConfig
from rookfl.core.legacy.rules import get_rules
from rookfl.core.records.manifest import LearningState, RoundPlan, UpdateEntry
from rookfl.core.records.outliers import Relaxation
from rookfl.core.records.secure import SecurePlan, SecureRecord, SecureState
from rookfl.core.secure.parameters import PLANNED_SPAN
from rookfl.core.secure.tail import NORM_BINS

# The largest predicted rounding error of a sum, over its norm, that keeps a fixed clip norm.
_MAX_PREDICTED_ERROR_FRACTION = 0.0025
# The same after a change of the training settings, which may have lowered the local rate.
_MAX_UNCERTAIN_ERROR_FRACTION = _MAX_PREDICTED_ERROR_FRACTION / 16
# The smallest ratio of a lowered fixed clip norm to the previous round's 90th percentile of norms.
_MIN_CLIP_NORM_RATIO = 32.0
# The same for its largest norm. A device with large updates would otherwise fail every round.
_MIN_LARGEST_NORM_RATIO = 2.0
# A retry's clip norm over the norm that its scale allows if all devices have the largest weight.
_RETRY_CLIP_NORM_RATIO = 32.0

# Over the expected RMS, the span is the largest at which rounding adds about this fraction of it.
_ROUNDING_ERROR_FRACTION = 0.012
_MIN_EXPECTED_SPAN = 24.0
_ROUNDING_VARIANCE = 1 / 6


def get_plan_inputs(plan: RoundPlan) -> tuple[bool, float | UnsetType]:
    """Return the `supports_masked_exact` and `retry_norm` with which `plan` was derived."""
    if not (secure := plan.secure):
        return False, UNSET
    return bool(
        secure.max_summed_norm or secure.metric_factors or secure.allows_exact
    ), secure.retry_norm


def plan_encoding(
    config: JobConfig, state: SecureState | UnsetType, plan: RoundPlan, relaxation: Relaxation
) -> SecurePlan | UnsetType:
    """`plan` has its final weights."""
    if (settings := config.secure_aggregation) is None:
        return UNSET
    state, is_private = state or SecureState(), config.privacy is not None
    if get_rules(config).bounds_secure_sums:
        return plan_bounded_encoding(config, plan, state.rotation_seed, plan.is_normalized)
    slice_count, bit_count = settings.get_slice_count(config.quorum, is_private), settings.bit_count
    worst_span = PLANNED_SPAN if is_private else MIN_SPAN
    modulus_norm = worst_span * bound_slice_norm(config, plan, slice_count)
    total = sum_invited_weights(config, plan)[0]
    is_predictable = (
        state.sum_norm > 0
        and state.training_digest == digest_training(config)
        and relaxation == "none"
        and not plan.is_normalized
    )
    if is_predictable:
        device_count = max(1, sum(plan.invited_counts.values())) / slice_count
        rounding_error = math.sqrt(_ROUNDING_VARIANCE * device_count)
        span = max(_MIN_EXPECTED_SPAN, (1 << bit_count) * _ROUNDING_ERROR_FRACTION / rounding_error)
        modulus_norm = min(modulus_norm, span * state.sum_norm * max(1, total) / slice_count)
    is_normalized = not (is_predictable or is_private)
    norm_scale = (1 << bit_count) / modulus_norm
    return SecurePlan(slice_count, bit_count, norm_scale, state.rotation_seed, is_normalized)


def _can_limit_fixed_clip_norm(config: JobConfig) -> bool:
    """Return True if plans need the previous sum's norm to choose a clip norm that resolves it."""
    is_bounded = config.secure_aggregation is not None and get_rules(config).bounds_secure_sums
    return is_bounded and not (config.adaptive_clipping or config.privacy)


def limit_fixed_clip_norm(config: JobConfig, state: LearningState, plan: RoundPlan) -> float:
    """Return `plan.clip_norm`, or less if its scale cannot resolve a sum like the previous one."""
    sum_norm = state.secure.sum_norm if state.secure else 0.0
    if plan.is_normalized or not (plan.secure and sum_norm and _can_limit_fixed_clip_norm(config)):
        return plan.clip_norm
    slice_count = plan.secure.slice_count
    update_count = max(1, sum(plan.invited_counts.values())) / slice_count
    weight = max(1, sum_invited_weights(config, plan)[0]) / slice_count
    error = estimate_rounding_error(plan.secure, update_count, weight)
    is_unchanged = state.secure and state.secure.training_digest == digest_training(config)
    fraction = _MAX_PREDICTED_ERROR_FRACTION if is_unchanged else _MAX_UNCERTAIN_ERROR_FRACTION
    # The error is proportional to the clip norm.
    max_clip_norm = plan.clip_norm * fraction * sum_norm / error
    min_clip_norm = (state.secure or SecureState()).min_clip_norm or 0.0
    lower_bounds = _MIN_CLIP_NORM_RATIO * state.clip_norm, min_clip_norm
    return min(plan.clip_norm, _round_up_to_bin_bound(max(max_clip_norm, *lower_bounds)))


def _round_up_to_bin_bound(norm: float) -> float:
    """With such a clip norm, the histogram of norms counts exactly the clipped updates."""
    index = NORM_BINS.find_bin(math.nextafter(norm, 0))
    return max(norm, NORM_BINS.get_lower_bound(index + 1))


def _compute_retry_clip_norm(config: JobConfig, max_norm: float) -> float:
    """Return the clip norm that follows `limit_expected_norms`. It clips none of those updates."""
    return min(
        config.clip_norm, max_norm * (1 if config.adaptive_clipping else _MIN_CLIP_NORM_RATIO)
    )


def _get_retry_ratio(config: JobConfig) -> float:
    # The histogram of norms omits the controls, so it would not bound their words.
    can_raise = _can_limit_fixed_clip_norm(config) and not config.control_variates
    return _RETRY_CLIP_NORM_RATIO if can_raise else 1.0


def derive_retry_norm(
    config: JobConfig, state: LearningState, clip_norm: float
) -> float | UnsetType:
    """Return the `retry_norm` with the scale of `clip_norm`, if the previous norms need a raise.

    `clip_norm` is from `limit_fixed_clip_norm`, which returns it for that `retry_norm` too.
    """
    required_norm = (state.secure or SecureState()).min_raised_clip_norm or 0.0
    if _get_retry_ratio(config) == 1 or clip_norm >= min(config.clip_norm, required_norm):
        return UNSET
    return clip_norm / _MIN_CLIP_NORM_RATIO


def raise_retry_clip_norm(config: JobConfig, plan: RoundPlan) -> float:
    """Return the clip norm of `plan`, whose scale is final.

    A retry must clip no update, and weights below the largest leave room for larger norms.
    """
    if not (plan.secure and plan.secure.retry_norm):
        return plan.clip_norm
    return min(config.clip_norm, _get_retry_ratio(config) * plan.clip_norm)


def compute_scale_norm(config: JobConfig, plan: RoundPlan) -> float:
    """Return the clip norm before `raise_retry_clip_norm`, from which the scale follows."""
    if not (plan.secure and plan.secure.retry_norm) or _get_retry_ratio(config) == 1:
        return plan.clip_norm
    norm = _compute_retry_clip_norm(config, plan.secure.retry_norm)
    return min(plan.clip_norm, _round_up_to_bin_bound(norm))


def limit_expected_norms(config: JobConfig, state: LearningState, max_norm: float) -> LearningState:
    """Return `state` after an attempt whose clip norm did not fit norms of at most `max_norm`."""
    secure = state.secure
    if _can_limit_fixed_clip_norm(config):
        # The sum's norm is unknown, so the plan must resolve the smallest one that it can.
        secure = structs.replace(
            secure or SecureState(), sum_norm=sys.float_info.min, min_clip_norm=UNSET
        )
    return structs.replace(state, clip_norm=max_norm, secure=secure)


def advance_encoding(
    config: JobConfig,
    plan: RoundPlan,
    measured: Collection[UpdateEntry],
    record: SecureRecord | UnsetType,
) -> SecureState | UnsetType:
    """`measured` is from `list_measured_updates`."""
    if not (plan.secure and record):
        return UNSET
    # Devices receive the scale, so in a private job it must not depend on their data.
    if config.privacy:
        return SecureState(plan.secure.rotation_seed + 1)
    # The next round may clip less, and a normalized round has changed the norms.
    clip_norm = config.clip_norm
    if config.adaptive_clipping:
        clip_norm = min(clip_norm, compute_next_clip_norm(plan, measured))
    norms = [entry.norm for entry in measured if entry.norm]
    summed = [plan.clip_norm if plan.is_normalized else min(x, plan.clip_norm) for x in norms]
    growth = math.fsum(min(x, clip_norm) for x in norms) / math.fsum(summed) if norms else 0.0
    slice_weight = sum_invited_weights(config, plan)[0] / plan.secure.slice_count
    sum_norm = growth * record.deviation / (plan.secure.norm_scale * slice_weight)
    state = SecureState(plan.secure.rotation_seed + 1, sum_norm, digest_training(config))
    if not (norms and _can_limit_fixed_clip_norm(config)):
        return state
    required_norm = min(plan.clip_norm, _MIN_LARGEST_NORM_RATIO * max(norms))
    # A scale below this round's might not resolve the same updates.
    min_clip_norm = min(compute_scale_norm(config, plan), required_norm)
    raised_norm = required_norm if required_norm > min_clip_norm else UNSET
    return structs.replace(state, min_clip_norm=min_clip_norm, min_raised_clip_norm=raised_norm)
