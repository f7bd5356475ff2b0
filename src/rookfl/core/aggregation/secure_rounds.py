"""Turns a secure round's masked sum into the sum that a plain round would have."""

import math
from collections.abc import Collection, Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from rookfl.core.aggregation.secure_noise import NoiseFilter
from rookfl.core.aggregation.secure_scales import (
    MIN_SPAN,
    WORST_CASE_SPAN,
    can_limit_fixed_clip_norm,
    compute_norm_headroom,
    compute_retry_clip_norm,
    compute_scale_norm,
    estimate_rounding_error,
    is_clip_norm_typical,
)
from rookfl.core.aggregation.secure_statistics import is_tail_possible
from rookfl.core.config import JobConfig
from rookfl.core.masking import endorsements
from rookfl.core.masking.descriptor import Attempt, Descriptor, MaskingError
from rookfl.core.masking.policy import sum_weights_by_slice
from rookfl.core.records.manifest import RoundPlan, UpdateEntry
from rookfl.core.records.secure import UNDECODABLE_SUM_REASON, SecureRecord
from rookfl.core.secure.encoding import compute_max_body_norm
from rookfl.core.secure.parameters import (
    EncodingParameters,
    compute_density_scale,
    create_descriptor,
    create_encoding_parameters,
)
from rookfl.core.secure.rotation import unrotate_words
from rookfl.core.secure.slices import get_slice_index, iterate_spans
from rookfl.core.secure.sums import MaskSums, get_sum_length, remove_masks
from rookfl.core.secure.tail import (
    NORM_BINS,
    NORM_UNIT,
    TAIL_UNIT,
    TailTotals,
    count_tail_words,
    decode_limbs,
    split_tail,
    suppress_small_metrics,
)
from rookfl.tensors import IntVector, Tensors, get_schema

# The largest expected norm of the mean delta's rounding error, over the updates' typical norm.
_MAX_ERROR_FRACTION = 0.01
# Covers the floating-point error of a device's norm and rotation.
_NORM_TOLERANCE = 1.001
# With a smaller mean word of `SecurePlan.max_summed_norm`, the histogram is more precise.
_MIN_NORM_WORD = 8
# A retry's cohort may lack the norms above this quantile.
_TRIMMED_MEAN_QUANTILE = 0.95
# This part of `compute_norm_headroom` is left for a retry's larger norms and weights.
_RESERVED_HEADROOM = 4.0


class ImpreciseSumError(MaskingError):
    """The round's clip norm does not fit its norms. `InvalidRoundError` describes `max_norm`."""

    def __init__(self, message: str, max_norm: float) -> None:
        super().__init__(message)
        self.max_norm = max_norm


class Unmasking(NamedTuple):
    """What the key holders have released. `SecureRecord` describes the fields."""

    descriptor: Descriptor
    header_digest: bytes
    signatures: Mapping[int, bytes]
    mask_sums: MaskSums


class DecodedSum(NamedTuple):
    # Both are weighted sums in the plan's fixed-point unit: of the deltas, and of their norms.
    total: NDArray[np.float64]
    norm_total: float
    # The share of the updates that a value of `total` has, on average.
    update_fraction: float
    record: SecureRecord
    # The weighted sum of `RoundPlan.exact`, in units of its clip norm.
    exact_total: NDArray[np.float64]
    # The weighted mean of the nonzero norms, each limited to `max_summed_norm`, or 0 if unknown.
    mean_norm: float


def list_updates(
    descriptor: Descriptor, entries: Collection[UpdateEntry]
) -> list[endorsements.ListedUpdate]:
    return [
        endorsements.ListedUpdate(
            entry.update_id, get_slice_index(entry.pseudonym, descriptor.slice_count), entry.weight
        )
        for entry in entries
    ]


def check_endorsements(
    attempt: Attempt, entries: Collection[UpdateEntry], endorsed: Unmasking | SecureRecord
) -> None:
    """Raises `MaskingError` unless the descriptor's key holders have signed exactly `entries`."""
    descriptor = endorsed.descriptor
    if descriptor.attempt != attempt:
        raise MaskingError(f"the descriptor is for {descriptor.attempt}; expected {attempt}")
    descriptor.verify_keys(None)
    updates = list_updates(descriptor, entries)
    message = endorsements.compute_endorsement_message(descriptor, updates, endorsed.header_digest)
    endorsements.verify_endorsements(descriptor, message, endorsed.signatures)


def decode_sum(
    config: JobConfig,
    plan: RoundPlan,
    model: Tensors,
    masked_total: IntVector,
    entries: Collection[UpdateEntry],
    unmasking: Unmasking,
) -> DecodedSum:
    """`model` is the round's base. Raises `MaskingError`."""
    schema = get_schema(model)
    descriptor, parameters = unmasking.descriptor, create_encoding_parameters(config, plan, schema)
    if descriptor != create_descriptor(parameters, descriptor.attempt, descriptor.attempt_keys):
        raise MaskingError("the descriptor does not follow from the round's plan")
    if masked_total.size != (length := get_sum_length(descriptor)):
        raise MaskingError(f"the masked sum has {masked_total.size} values; expected {length}")
    bodies, tail = remove_masks(descriptor, masked_total, unmasking.mask_sums)
    tail, norm_words = np.split(tail, [tail.size - bool(parameters.max_summed_norm)])
    norm_word = int(norm_words.sum())
    tail, limbs = np.split(tail, [count_tail_words(len(config.metrics))])
    deviations = [_compute_deviation(body) for body in bodies]
    deviation, modulus = max(deviations), 1 << parameters.bit_count
    # With a raised clip norm, `_check_bounds` tells invalid values from an overflow.
    if deviation * MIN_SPAN > modulus and compute_scale_norm(config, plan) == plan.clip_norm:
        raise MaskingError(
            f"{UNDECODABLE_SUM_REASON}: its RMS exceeds 1/{MIN_SPAN:g} of the modulus, so a "
            "device has sent invalid values, or the updates exceed a scale of format 4"
        )
    totals = split_tail(tail.tolist(), config.metrics)
    if not (is_tail_possible(totals, len(entries)) and 0 <= norm_word <= len(entries) * NORM_UNIT):
        raise MaskingError(f"{UNDECODABLE_SUM_REASON}: a device has sent invalid statistics")
    if config.rules.bounds_secure_sums:
        _check_bounds(config, plan, parameters, entries, deviations, totals)

    total, factors = np.zeros(parameters.parameter_count), _compute_factors(parameters, entries)
    slice_sums = [unrotate_words(body, parameters.rotation_seed) for body in bodies]
    for index, values in enumerate(slice_sums):
        for span, source in iterate_spans(parameters.segments, index):
            factor = factors[span.step][index % span.step] * plan.unit_scale / parameters.scale
            total[span] += factor * values[source]
    if plan.is_normalized and not any(totals.norm_counts[1:]):
        # The norms are too small for any bin, so nothing would undo their scaling.
        total[:] = 0
    norm_unit = parameters.max_weight * plan.clip_norm * plan.unit_scale / TAIL_UNIT
    norm_total = totals.clipped_norm_total * norm_unit
    if config.rules.removes_secure_noise and not parameters.is_private:
        noise_filter = NoiseFilter(plan, parameters, model, entries, norm_total)
        noise_filter.restore_zeros(config, total, factors)
        noise_filter.equalize_copies(total, slice_sums)
    signatures = dict(sorted(unmasking.signatures.items()))
    listed_tail = suppress_small_metrics(tail.tolist(), config.min_metric_group_size)
    return DecodedSum(
        total,
        norm_total,
        min(1.0, parameters.body_length / parameters.parameter_count),
        SecureRecord(
            descriptor,
            unmasking.header_digest,
            signatures,
            deviation,
            listed_tail,
            compute_density_scale(config, plan, schema),
        ),
        decode_limbs(limbs) * parameters.max_weight,
        _decode_mean_norm(parameters, norm_word, totals),
    )


def _decode_mean_norm(parameters: EncodingParameters, norm_word: int, totals: TailTotals) -> float:
    # In a normalized round, each nonzero update adds its whole weight.
    weight, limit = totals.clipped_norm_total / TAIL_UNIT, parameters.max_summed_norm
    if not (limit and weight) or norm_word < _MIN_NORM_WORD * sum(totals.norm_counts[1:]):
        return 0.0
    return limit * min(1.0, norm_word / NORM_UNIT / weight)


def _check_bounds(
    config: JobConfig,
    plan: RoundPlan,
    parameters: EncodingParameters,
    entries: Collection[UpdateEntry],
    deviations: list[float],
    totals: TailTotals,
) -> None:
    """Raise `MaskingError` unless the listed weights rule out overflow and excessive rounding."""
    assert plan.secure
    count, errors = parameters.slice_count, []
    slices = sum_weights_by_slice((get_slice_index(e.pseudonym, count), e.weight) for e in entries)
    max_weights = max(e.weight for e in entries), max(item.weight for item in slices.values())
    headroom = compute_norm_headroom(config, plan, *max_weights)
    norm_limit, clipped_count = min(plan.clip_norm, headroom * compute_scale_norm(config, plan)), 0
    if can_limit_fixed_clip_norm(config) and norm_limit < config.clip_norm:
        # One clipped update can hold most of the mean, so none is tolerated.
        clipped_count = sum(totals.norm_counts[NORM_BINS.find_bin(norm_limit) :])
    tolerance = _NORM_TOLERANCE * (plan.clip_norm / norm_limit if clipped_count else 1)
    for index, item in slices.items():
        max_deviation = item.weight * norm_limit * plan.secure.norm_scale
        if max_deviation * WORST_CASE_SPAN > 1 << parameters.bit_count:
            raise MaskingError(
                f"slice {index} has a weight of {item.weight:g}, with which its sum can overflow; "
                "lower secure_aggregation.slice_count"
            )
        if deviations[index] > tolerance * max_deviation + item.update_count:
            raise MaskingError(
                f"{UNDECODABLE_SUM_REASON}: slice {index} exceeds the sum of its clipped updates, "
                "so a device has sent invalid values"
            )
        errors.append(estimate_rounding_error(plan.secure, item.update_count, item.weight))
    error, norm = math.sqrt(math.fsum(x * x for x in errors)), plan.clip_norm
    # A zero delta is encoded without rounding.
    if not is_clip_norm_typical(config, plan) and any(totals.norm_counts[1:]):
        weight_ratio = parameters.max_weight / sum(entry.weight for entry in entries)
        norm *= totals.clipped_norm_total / TAIL_UNIT * weight_ratio
    if error <= _MAX_ERROR_FRACTION * norm and not clipped_count:
        return
    max_norm = _find_resolving_norm(config, plan, totals, error, headroom) or 0.0
    message = (
        f"the sum's rounding error of {error:.2g} exceeds {_MAX_ERROR_FRACTION:.0%} of the "
        f"updates' norm of {norm:.2g}; lower clip_norm ({config.clip_norm:g}) or "
        f"max_example_count ({config.max_example_count})"
    )
    if clipped_count:
        message = (
            f"{clipped_count} updates exceed the round's clip norm of {norm_limit:.2g}, which "
            f"was lowered from clip_norm ({config.clip_norm:g}) for earlier, smaller updates"
        )
        message += "" if max_norm else "; lower clip_norm or max_example_count"
    raise ImpreciseSumError(message, max_norm)


def _find_resolving_norm(
    config: JobConfig, plan: RoundPlan, totals: TailTotals, error: float, headroom: float
) -> float | None:
    """Return `ImpreciseSumError.max_norm`, or None if no lower clip norm shrinks `error` enough."""
    if is_clip_norm_typical(config, plan):
        return None
    # `clipped_norm_total` rounds norms far below the clip norm to 0, and the histogram does not.
    indices = np.repeat(np.arange(NORM_BINS.bin_count), totals.norm_counts).tolist()
    mean_norm = math.fsum(map(NORM_BINS.get_lower_bound, indices)) / len(indices)
    trimmed = indices[: max(1, int(_TRIMMED_MEAN_QUANTILE * len(indices)))]
    trimmed_mean_norm = math.fsum(map(NORM_BINS.get_lower_bound, trimmed)) / len(trimmed)
    max_norm = NORM_BINS.get_lower_bound(indices[-1] + 1)
    scale_norm = compute_scale_norm(config, plan)
    min_limit = min(max_norm, config.clip_norm) / max(1.0, headroom / _RESERVED_HEADROOM)
    # If possible, the retry also resolves a smaller cohort that lacks the few large updates.
    for expected_norm in (trimmed_mean_norm / 2, trimmed_mean_norm, mean_norm):
        norm = max_norm
        # The retry may lose its margin, but it would fail if it clipped one update.
        while (limit := compute_retry_clip_norm(config, norm)) >= min_limit:
            if error * limit / scale_norm <= _MAX_ERROR_FRACTION * expected_norm:
                return norm
            norm /= 2
    return None


def _compute_deviation(words: IntVector) -> float:
    """The sum of squares is exact, because each half of a word has at most 16 bits."""
    square = 0
    for chunk in np.array_split(words, 1 + words.size // 2**16):
        high, low = chunk >> 16, chunk & 0xFFFF
        square += (int(high @ high) << 32) + (int(high @ low) << 17) + int(low @ low)
    return math.sqrt(square / words.size)


def _compute_factors(
    parameters: EncodingParameters, entries: Collection[UpdateEntry]
) -> dict[int, list[float]]:
    """Return what makes a value's sum stand for all devices, by stride and offset."""
    count = parameters.slice_count
    if parameters.is_private:
        # Rounding lengthens a contribution, which must stay within what the noise covers.
        norm = parameters.max_weight * parameters.scale * parameters.clip_norm
        return {count: [norm / compute_max_body_norm(parameters)] * count}
    weights = [0] * count
    for entry in entries:
        weights[get_slice_index(entry.pseudonym, count)] += entry.weight
    if 0 in weights:
        raise MaskingError(
            f"slice {weights.index(0)} has no update; lower secure_aggregation.slice_count"
        )
    return {
        stride: [sum(weights) / sum(weights[offset::stride]) for offset in range(stride)]
        for stride in {segment.stride for segment in parameters.segments}
    }
