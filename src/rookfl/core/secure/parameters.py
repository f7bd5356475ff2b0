"""The parameters of a secure round's encoding, which are the `plan` of its descriptor."""

import math
from collections.abc import Sequence
from typing import Annotated

import msgspec
from msgspec import UNSET, Meta, Struct, UnsetType, structs

from rookfl.core.config import JobConfig, PositiveInt, TrainingSettings
from rookfl.core.masking.descriptor import (
    Attempt,
    AttemptKey,
    Descriptor,
    MaskingError,
)
from rookfl.core.masking.noise_plans import NoisePlan
from rookfl.core.outlier_verdicts import can_hide_noise
from rookfl.core.records.manifest import ExactValues, RoundPlan
from rookfl.core.records.outliers import OutlierRule
from rookfl.core.secure.rotation import get_window_length
from rookfl.core.secure.slices import Segment, get_body_length, plan_segments
from rookfl.core.secure.tail import count_tail_words
from rookfl.core.settings.secure import MIN_BIT_COUNT
from rookfl.tensors import Schema
from rookfl.tensors.control_variates import is_control

PositiveFloat = Annotated[float, Meta(gt=0)]

# The low bits of larger float32 values are 0, so a sum would show the device with the least weight.
MAX_WORD_RMS = 2**22
# A span is the modulus over the RMS of a slice's sum. This one is for equal updates from all
# invited devices, with which a word wraps around with a probability below 1e-21.
PLANNED_SPAN = 20.0

_TAIL_WORD_SIZE = 8
_NOISED_BIT_COUNTS = (16, 20, 24, 32)
# Rounding lengthens words of this RMS, and with them the noise, by at most 1.6%.
_MIN_NOISED_RMS = 4.0
# Of the noise to the sum's rounding error, which then adds 1.6% of the variance.
_MIN_NOISE_RATIO = 8.0


class EncodingParameters(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    """Equal for all devices of an attempt. `SecurePlan` and `RoundPlan` describe the fields."""

    # One per tensor that is neither empty nor in `frozen_tensors`, in the order of their names.
    segments: Annotated[tuple[Segment, ...], Meta(min_length=1)]
    slice_count: PositiveInt
    bit_count: PositiveInt
    # A device multiplies its clipped delta by its weight and by this, and then rounds.
    scale: PositiveFloat
    rotation_seed: Annotated[int, Meta(ge=0, le=2**53)]
    clip_norm: PositiveFloat
    is_normalized: bool
    # The device clips its slice instead of its delta, and bounds the norm of the rounded values.
    is_private: bool
    max_example_count: PositiveInt
    # The largest weight of any invited device.
    max_weight: Annotated[int, Meta(ge=1, le=2**53)]
    outlier_rule: OutlierRule | None
    tensor_scales: dict[str, float]
    frozen_tensors: tuple[str, ...]
    # The tail has the metrics in the order of their names.
    metric_ranges: dict[str, tuple[float, float]]
    # A device refuses an assignment with other settings, so that no server can single it out.
    training: TrainingSettings
    exact: ExactValues | UnsetType = UNSET
    max_summed_norm: PositiveFloat | UnsetType = UNSET
    # Devices apply their assignment's `metric_factor`.
    has_metric_factors: bool | UnsetType = UNSET
    # The density is that of the tensors outside `tensor_scales`.
    has_trained_density: bool | UnsetType = UNSET

    @property
    def parameter_count(self) -> int:
        return sum(segment.length for segment in self.segments)

    @property
    def body_length(self) -> int:
        return get_body_length(self.segments)

    @property
    def tail_length(self) -> int:
        limb_count = 2 * self.exact.value_count if self.exact else 0
        return count_tail_words(len(self.metric_ranges)) + limb_count + bool(self.max_summed_norm)


def _has_trained_density(plan: RoundPlan, schema: Schema) -> bool:
    if not (plan.secure and plan.exact) or plan.secure.allows_exact:
        return False
    sizes = {n: math.prod(schema[n]) for n in schema.keys() - set(plan.frozen_tensors or ())}
    averaged_count = sum(sizes[n] for n in sizes if n in plan.tensor_scales and not is_control(n))
    trained_count = sum(sizes[n] for n in sizes if n not in plan.tensor_scales)
    return can_hide_noise(averaged_count, trained_count)


def compute_density_scale(plan: RoundPlan, schema: Schema) -> float | UnsetType:
    """Return a device's density over that without the scaled controls, which it counts as zeros."""
    if _has_trained_density(plan, schema):
        return UNSET
    sizes = {n: math.prod(schema[n]) for n in schema.keys() - set(plan.frozen_tensors or ())}
    control_count = sum(sizes[n] for n in sizes if is_control(n) and n in plan.tensor_scales)
    return math.sqrt(1 - control_count / sum(sizes.values())) if control_count else UNSET


def create_encoding_parameters(
    config: JobConfig, plan: RoundPlan, schema: Schema, noise: NoisePlan | None = None
) -> EncodingParameters:
    """`plan` must have its tensor rules, and `schema` is that of the base model."""
    assert plan.secure
    frozen_tensors = plan.frozen_tensors or ()
    lengths = [math.prod(schema[name]) for name in sorted(schema.keys() - set(frozen_tensors))]
    segments = plan_segments(lengths, plan.secure.slice_count, config.privacy is not None)
    window_length = get_window_length(get_body_length(segments))
    weights = [c.correction_weight for s in plan.strata.values() for c in s.get_classes().values()]
    rule = plan.outlier_rule
    if rule and rule.limits and (density_scale := compute_density_scale(plan, schema)):
        limits = structs.replace(rule.limits, max_density=density_scale * rule.limits.max_density)
        rule = structs.replace(rule, limits=limits)
    parameters = EncodingParameters(
        segments=tuple(segments),
        slice_count=plan.secure.slice_count,
        bit_count=plan.secure.bit_count,
        scale=plan.secure.norm_scale * math.sqrt(window_length),
        rotation_seed=plan.secure.rotation_seed,
        clip_norm=plan.clip_norm,
        is_normalized=plan.is_normalized,
        is_private=config.privacy is not None,
        max_example_count=config.max_example_count,
        max_weight=max(weights) * config.max_example_count,
        outlier_rule=rule,
        tensor_scales=plan.tensor_scales,
        frozen_tensors=frozen_tensors,
        metric_ranges=config.metrics,
        training=config.assigned_training,
        exact=plan.exact,
        max_summed_norm=plan.secure.max_summed_norm,
        has_metric_factors=bool(plan.secure.metric_factors) or UNSET,
        has_trained_density=_has_trained_density(plan, schema) or UNSET,
    )
    if noise is None:
        return parameters
    return _fit_noise(parameters, sum(plan.cell_counts.values()), noise)


def _fit_noise(
    parameters: EncodingParameters, invited_count: int, noise: NoisePlan
) -> EncodingParameters:
    """Return the narrowest words that hold the sum and its noise, and round far below the noise.

    The rotation is the same in every round, or later noise would not cancel earlier noise.
    """
    root_length = math.sqrt(get_window_length(parameters.body_length))
    noise_ratio = noise.series.total_multiplier * root_length
    for bit_count in _NOISED_BIT_COUNTS:
        # Of the words of one device with the largest weight.
        rms = (1 << bit_count) / (PLANNED_SPAN * (invited_count + noise_ratio))
        rounding_error = math.sqrt(invited_count) / 2
        if rms >= _MIN_NOISED_RMS and rms * noise_ratio >= _MIN_NOISE_RATIO * rounding_error:
            break
    scale = min(rms, MAX_WORD_RMS) * root_length / (parameters.max_weight * parameters.clip_norm)
    return structs.replace(parameters, bit_count=bit_count, scale=scale, rotation_seed=0)


def create_descriptor(
    parameters: EncodingParameters, attempt: Attempt, attempt_keys: Sequence[AttemptKey]
) -> Descriptor:
    return Descriptor(
        attempt,
        tuple(attempt_keys),
        slice_count=parameters.slice_count,
        value_count=parameters.body_length,
        bits=parameters.bit_count,
        tail_count=parameters.tail_length,
        plan=msgspec.json.encode(parameters, order="deterministic").decode(),
    )


def decode_parameters(descriptor: Descriptor) -> EncodingParameters:
    """Raises `MaskingError` unless `descriptor` is that of a training round."""
    try:
        parameters = msgspec.json.decode(descriptor.plan, type=EncodingParameters)
    except msgspec.DecodeError as error:
        raise MaskingError(f"the descriptor's plan is invalid: {error}") from error
    sizes = descriptor.slice_count, descriptor.value_count, descriptor.bits, descriptor.tail_count
    expected = (
        parameters.slice_count,
        parameters.body_length,
        parameters.bit_count,
        parameters.tail_length,
    )
    if sizes != expected:
        raise MaskingError(
            f"the descriptor's slice_count, value_count, bits and tail_count are {sizes}; "
            f"its plan implies {expected}"
        )
    return parameters


def estimate_upload_size(config: JobConfig, lengths: Sequence[int]) -> int:
    """Return a usual report's bytes for these tensor lengths, without envelopes and limbs."""
    assert config.secure_aggregation
    settings, is_private = config.secure_aggregation, config.privacy is not None
    segments = plan_segments(
        lengths, settings.get_slice_count(config.quorum, is_private), is_private
    )
    tail_size = _TAIL_WORD_SIZE * count_tail_words(len(config.metrics))
    return get_body_length(segments) * MIN_BIT_COUNT // 8 + tail_size
