"""Turns a secure round's masked sum into the sum that a plain round would have."""

import math
from collections.abc import Callable, Collection, Mapping, Sequence
from functools import partial
from typing import NamedTuple

import numpy as np
from msgspec import UNSET
from numpy.typing import NDArray

from rookfl.core.aggregation.secure_noise import NoiseFilter
from rookfl.core.aggregation.secure_scales import MIN_SPAN
from rookfl.core.aggregation.secure_statistics import is_tail_possible
from rookfl.core.config import JobConfig
from rookfl.core.masking import endorsements
from rookfl.core.masking.descriptor import Attempt, Descriptor, MaskingError
from rookfl.core.masking.noise_plans import NoisePlan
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
    NORM_UNIT,
    TAIL_UNIT,
    TailTotals,
    count_tail_words,
    decode_limbs,
    split_tail,
    suppress_small_metrics,
)
from rookfl.tensors import IntVector, Tensors, get_schema

# Covers the floating-point error of a device's norm and rotation.
_NORM_TOLERANCE = 1.001
# With a smaller mean word of `SecurePlan.max_summed_norm`, the histogram is more precise.
_MIN_NORM_WORD = 8
# The RMS of 64 words of noise exceeds this many standard deviations with a probability of 1e-24.
_MAX_NOISE_RMS = 2.0


class Unmasking(NamedTuple):
    """What the key holders have released. `SecureRecord` describes the fields."""

    descriptor: Descriptor
    header_digest: bytes
    signatures: Mapping[int, bytes]
    mask_sums: MaskSums
    noise: NoisePlan | None = None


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
    message = endorsements.compute_endorsement_message(
        descriptor, updates, endorsed.header_digest, endorsed.noise or None
    )
    endorsements.verify_endorsements(descriptor, message, endorsed.signatures)


def decode_sum(
    config: JobConfig,
    plan: RoundPlan,
    model: Tensors,
    masked_total: IntVector,
    entries: Collection[UpdateEntry],
    unmasking: Unmasking,
    check_deviations: Callable[[Sequence[float]], None] | None = None,
    filter_type: type[NoiseFilter] | None = NoiseFilter,
) -> DecodedSum:
    """`model` is the round's base. Raises `MaskingError`.

    `check_deviations` replaces `check_bounds`, and gets the RMS of each slice's sum.
    """
    schema = get_schema(model)
    descriptor, noise = unmasking.descriptor, unmasking.noise
    parameters = create_encoding_parameters(config, plan, schema, noise)
    if descriptor != create_descriptor(parameters, descriptor.attempt, descriptor.attempt_keys):
        raise MaskingError("the descriptor does not follow from the round's plan")
    if masked_total.size != (length := get_sum_length(descriptor)):
        raise MaskingError(f"the masked sum has {masked_total.size} values; expected {length}")
    bodies, tail = remove_masks(descriptor, masked_total, unmasking.mask_sums)
    tail_count = 0 if noise else len(entries)
    if noise:
        # Its masks are not released, because it would have no noise.
        tail[:] = 0
        check_deviations = partial(
            check_noised_bounds,
            parameters.body_length,
            compute_max_body_norm(parameters),
            noise,
            len(entries),
        )
    tail, norm_words = np.split(tail, [tail.size - bool(parameters.max_summed_norm)])
    norm_word = int(norm_words.sum())
    tail, limbs = np.split(tail, [count_tail_words(len(config.metrics))])
    totals = split_tail(tail.tolist(), config.metrics)
    deviations = [compute_deviation(body) for body in bodies]
    if not (is_tail_possible(totals, tail_count) and 0 <= norm_word <= tail_count * NORM_UNIT):
        raise MaskingError(f"{UNDECODABLE_SUM_REASON}: a device has sent invalid statistics")
    (check_deviations or partial(check_bounds, plan, entries))(deviations)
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
    if filter_type and not config.privacy:
        noise_filter = filter_type(plan, parameters, model, entries, norm_total)
        noise_filter.restore_zeros(config, total, factors)
        noise_filter.equalize_copies(total, slice_sums)
    signatures = dict(sorted(unmasking.signatures.items()))
    listed_tail = suppress_small_metrics(tail.tolist(), config.min_metric_group_size)
    return DecodedSum(
        total,
        norm_total,
        min(1.0, parameters.body_length / parameters.parameter_count),
        SecureRecord(
            unmasking.descriptor,
            unmasking.header_digest,
            signatures,
            max(deviations),
            listed_tail,
            compute_density_scale(plan, get_schema(model)),
            noise or UNSET,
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


def check_bounds(
    plan: RoundPlan, entries: Collection[UpdateEntry], deviations: Sequence[float]
) -> None:
    """Raise `MaskingError` unless each slice is a possible sum of the listed, clipped updates."""
    assert plan.secure
    count = plan.secure.slice_count
    slices = sum_weights_by_slice((get_slice_index(e.pseudonym, count), e.weight) for e in entries)
    for index, item in slices.items():
        max_deviation = item.weight * plan.clip_norm * plan.secure.norm_scale
        if max_deviation * MIN_SPAN > 1 << plan.secure.bit_count:
            raise MaskingError(
                f"slice {index} has a weight of {item.weight:g}, with which its sum can overflow; "
                "lower secure_aggregation.slice_count"
            )
        if deviations[index] > _NORM_TOLERANCE * max_deviation + item.update_count:
            raise MaskingError(
                f"{UNDECODABLE_SUM_REASON}: slice {index} exceeds the sum of its clipped updates, "
                "so a device has sent invalid values"
            )


def check_noised_bounds(
    length: int, max_norm: float, noise: NoisePlan, update_count: int, deviations: Sequence[float]
) -> None:
    noise_count = _MAX_NOISE_RMS * noise.series.total_multiplier
    count = update_count / math.sqrt(length) + noise_count
    if max(deviations) > count * max_norm:
        raise MaskingError(
            f"{UNDECODABLE_SUM_REASON}: it exceeds the clipped updates and the noise, so a device "
            "or a key holder has sent invalid values"
        )


def compute_deviation(words: IntVector) -> float:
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
