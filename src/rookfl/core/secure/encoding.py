"""A device's delta as small integers, whose sum over devices decodes to the weighted sum."""

import math
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from rookfl.core import outlier_verdicts
from rookfl.core.masking.descriptor import Descriptor, MaskingError
from rookfl.core.outlier_verdicts import Measurement
from rookfl.core.records.outliers import OutlierCause
from rookfl.core.secure.parameters import MAX_WORD_RMS, EncodingParameters, decode_parameters
from rookfl.core.secure.rotation import rotate_values
from rookfl.core.secure.slices import iterate_spans
from rookfl.core.secure.tail import MAX_METRIC_FACTOR, NORM_UNIT, create_tail, encode_limbs
from rookfl.tensors import (
    FloatVector,
    IntVector,
    Tensors,
    get_schema,
    is_float_tensor,
    iterate_slices,
)
from rookfl.tensors.control_variates import is_control

_CHUNK_LENGTH = 4096
# Limits the size of temporary arrays (journal/device-memory.md).
_BATCH_LENGTH = 2**16
# Within these bounds of a sum of squares, float32 has neither overflowed nor lost small values.
_MIN_FLOAT32_SQUARE, _MAX_FLOAT32_SQUARE = 1e-20, 1e30
# Covers the floating-point error of the norm and of the rotation.
_NORM_TOLERANCE = 1 + 2**-12
# A delta is a multiple of its base value's precision. Without noise of that size, servers could
# choose weights with which the low bits of an exact sum are those of one device.
_DITHER_FRACTION = 2.0**-23
# An integer of any size has a precision of 1, which the dither of this magnitude covers.
_MAX_INTEGER_MAGNITUDE = 2.0**23
# A weight that is smaller by more would put its device below the last bit of the others' noise.
MAX_EXACT_WEIGHT = 2**32
# Controls may have this fraction of the other tensors' norm even if the delta is then clipped,
# which shortens those tensors by at most another 3%.
_MIN_CONTROL_FRACTION = 0.25
# Their limit in a normalized round, with which the other tensors keep at least 89% of the norm.
_NORMALIZED_CONTROL_FRACTION = 0.5


class UnusableUpdateError(ValueError):
    """The device must abort. It may send `cause`, which is None if the delta is not finite."""

    def __init__(self, message: str, cause: OutlierCause | None = None) -> None:
        super().__init__(message)
        self.cause = cause


class EncodedUpdate(NamedTuple):
    """The arguments of a masked report."""

    weight: int
    # Modulo 2^32, which every word size divides.
    body: NDArray[np.int32]
    tail: IntVector


class TensorSpan(NamedTuple):
    """A tensor in the flat vector."""

    stop: int
    is_scaled: bool
    # The dither uses no larger magnitude of a scaled base value.
    max_magnitude: float


def encode_update(
    descriptor: Descriptor,
    base: Tensors,
    delta: Tensors,
    *,
    slice_index: int,
    correction: int,
    example_count: int,
    metrics: Mapping[str, float],
    generator: np.random.Generator,
    metric_factor: int = MAX_METRIC_FACTOR,
    can_clear_tensors: bool = False,
) -> EncodedUpdate:
    """Raises `UnusableUpdateError`, or `MaskingError` if the assignment is inconsistent.

    With `can_clear_tensors`, `base` and `delta` are emptied, which releases their memory early.
    """
    parameters = decode_parameters(descriptor)
    weight = correction * min(example_count, parameters.max_example_count)
    base_parts, parts = list_parts(parameters, base), list_parts(parameters, delta)
    spans = list_tensor_spans(parameters, base)
    options = metric_factor, find_control_span(parameters, delta), spans
    if can_clear_tensors:
        base.clear()
        delta.clear()
    return encode_parts(
        parameters, base_parts, parts, slice_index, weight, metrics, generator, *options
    )


def find_control_span(parameters: EncodingParameters, tensors: Tensors) -> tuple[int, int] | None:
    """Return the controls' range in the flat vector, or None if they count in the norm.

    Unscaled controls would not fit a clip norm that follows only the other tensors.
    """
    if parameters.is_normalized and not parameters.max_summed_norm:
        # The cohort has an app of release 0.5.0, which normalizes its whole delta. One mean norm
        # restores all updates, so every device must measure the same tensors.
        return None
    schema = {n: x for n, x in get_schema(tensors).items() if n not in parameters.frozen_tensors}
    names = set(filter(is_control, parameters.tensor_scales))
    spans = [span for name, span in iterate_slices(schema) if name in names]
    return (spans[0].start, spans[-1].stop) if spans else None


def list_tensor_spans(parameters: EncodingParameters, base: Tensors) -> list[TensorSpan]:
    """Return one item for each part of `list_parts`."""
    spans, stop, scales = [], 0, parameters.tensor_scales
    for name in sorted(base.keys() - set(parameters.frozen_tensors)):
        if (tensor := base[name]).size:
            stop += tensor.size
            limit = _MAX_INTEGER_MAGNITUDE * scales.get(name, 1.0)
            limit = math.inf if is_float_tensor(tensor) else abs(limit)
            spans.append(TensorSpan(stop, name in scales, limit))
    return spans


def list_parts(parameters: EncodingParameters, tensors: Tensors) -> list[FloatVector]:
    """Return the tensors in the flat vector's order, scaled, and as views if possible."""
    scales = parameters.tensor_scales
    parts = [
        tensors[name] * np.float32(scales[name]) if name in scales else tensors[name]
        for name in sorted(tensors.keys() - set(parameters.frozen_tensors))
    ]
    return [np.asarray(part, np.float32).ravel() for part in parts if part.size]


def encode_parts(
    parameters: EncodingParameters,
    base: list[FloatVector],
    delta: list[FloatVector],
    slice_index: int,
    weight: int,
    metrics: Mapping[str, float],
    generator: np.random.Generator,
    metric_factor: int,
    control_span: tuple[int, int] | None,
    spans: Sequence[TensorSpan],
) -> EncodedUpdate:
    """Empties `base` and `delta` as soon as it has read them."""
    _check_arguments(parameters, sum(part.size for part in delta), slice_index, weight)
    controls = _remove_controls(delta, control_span) if control_span else {}
    measurement = _measure_delta(delta, base)
    if parameters.has_trained_density:
        trained = (part for part, span in zip(delta, spans, strict=True) if not span.is_scaled)
        measurement = measurement._replace(density=_measure_delta([*trained], []).density)
    delta_norm = _restore_controls(parameters, delta, controls, measurement.norm)
    limbs = _encode_exact_values(parameters, base, delta, spans, delta_norm, weight, generator)
    base.clear()
    if cause := outlier_verdicts.find_outlier_cause(parameters.outlier_rule, measurement):
        message = outlier_verdicts.format_outlier(parameters.outlier_rule, cause, measurement)
        raise UnusableUpdateError(message, cause)
    values = _select_slice(parameters, delta, slice_index)
    delta.clear()

    norm, clip_norm = delta_norm, parameters.clip_norm
    if parameters.is_private:
        norm = _compute_norm(values)
    clipped_norm = clip_norm if parameters.is_normalized and norm else min(norm, clip_norm)
    if norm:
        max_norm = MAX_WORD_RMS * math.sqrt(values.size)
        factor = min(weight * parameters.scale * clipped_norm, max_norm) / norm
        np.multiply(values, factor, out=values, dtype=np.float64, casting="same_kind")
    rotate_values(values, parameters.rotation_seed)
    tail = create_tail(
        measurement,
        clipped_norm / clip_norm,
        weight / parameters.max_weight,
        metrics,
        parameters.metric_ranges,
        generator,
        metric_factor if parameters.has_metric_factors else None,
    )
    tail = np.concatenate([tail, limbs])
    if limit := parameters.max_summed_norm:
        fraction = weight / parameters.max_weight * min(1.0, delta_norm / limit)
        tail = np.append(tail, round(NORM_UNIT * fraction))
    return EncodedUpdate(weight, _round_values(parameters, values, generator), tail)


def compute_max_body_norm(parameters: EncodingParameters) -> float:
    """Return the bound of conditional rounding (Kairouz, Liu and Steinke, 2021)."""
    norm = _NORM_TOLERANCE * parameters.max_weight * parameters.scale * parameters.clip_norm
    length = parameters.body_length
    return math.sqrt(norm * norm + length / 4 + norm + math.sqrt(length) / 2)


def _check_arguments(
    parameters: EncodingParameters, value_count: int, slice_index: int, weight: int
) -> None:
    if value_count != parameters.parameter_count:
        raise MaskingError(
            f"the delta has {value_count} values; expected {parameters.parameter_count}"
        )
    if not 0 <= slice_index < parameters.slice_count:
        raise MaskingError(f"slice_index is {slice_index}; expected below {parameters.slice_count}")
    if not 1 <= weight <= parameters.max_weight:
        raise MaskingError(f"weight is {weight}; expected 1 to {parameters.max_weight}")


def _remove_controls(delta: list[FloatVector], span: tuple[int, int]) -> dict[int, FloatVector]:
    """Replace the parts within `span` by zeros, and return them by index."""
    controls, start = {}, 0
    for index, part in enumerate(delta):
        if span[0] <= start < span[1]:
            controls[index], delta[index] = part, np.zeros(part.size, np.float32)
        start += part.size
    return controls


def _restore_controls(
    parameters: EncodingParameters,
    delta: list[FloatVector],
    controls: dict[int, FloatVector],
    norm: float,
) -> float:
    """Move `controls` into `delta`, clipped to what its `norm` leaves. Return the new norm."""
    control_norm = _compute_finite_norm(controls.values())
    limit = _NORMALIZED_CONTROL_FRACTION * norm
    if not parameters.is_normalized:
        remainder = math.sqrt(max(0.0, parameters.clip_norm * parameters.clip_norm - norm * norm))
        limit = max(remainder, _MIN_CONTROL_FRACTION * norm)
    while controls:
        index, part = controls.popitem()
        delta[index] = part * np.float32(limit / control_norm) if control_norm > limit else part
    return math.hypot(norm, min(control_norm, limit))


def _compute_finite_norm(parts: Iterable[FloatVector]) -> float:
    if not math.isfinite(norm := math.hypot(*map(_compute_norm, parts))):
        raise UnusableUpdateError("the update holds NaN or infinity")
    return norm


def _select_slice(
    parameters: EncodingParameters, delta: list[FloatVector], slice_index: int
) -> FloatVector:
    """A segment may span several parts of `delta`."""
    values = np.zeros(parameters.body_length, np.float32)
    part_index = part_start = 0
    for source, target in iterate_spans(parameters.segments, slice_index):
        index, offset = source.start, target.start
        while offset < target.stop:
            while index >= part_start + delta[part_index].size:
                part_index, part_start = part_index + 1, part_start + delta[part_index].size
            part = delta[part_index][index - part_start : source.stop - part_start : source.step]
            values[offset : offset + part.size] = part
            index, offset = index + part.size * source.step, offset + part.size
    return values


def _encode_exact_values(
    parameters: EncodingParameters,
    base: list[FloatVector],
    delta: list[FloatVector],
    spans: Sequence[TensorSpan],
    norm: float,
    weight: int,
    generator: np.random.Generator,
) -> IntVector:
    if not (exact := parameters.exact):
        return np.zeros(0, np.int64)
    if parameters.max_weight > MAX_EXACT_WEIGHT:
        raise MaskingError(f"max_weight is {parameters.max_weight}; the limit with exact is 2^32")
    indices = np.concatenate([np.arange(*span) for span in exact.spans])
    values = _select_values(delta, indices)
    stops, _, limits = np.transpose(spans)
    limits = limits[stops.searchsorted(indices, "right")]
    magnitudes = np.minimum(np.abs(_select_values(base, indices)), limits)
    magnitudes = np.where(values, magnitudes + np.abs(values), 0)
    values += (generator.random(values.size) - 0.5) * _DITHER_FRACTION * magnitudes
    return encode_limbs(values * (weight / parameters.max_weight / max(norm, exact.clip_norm)))


def _select_values(parts: list[FloatVector], indices: IntVector) -> NDArray[np.float64]:
    """`indices` ascend, and refer to the joined `parts`."""
    starts = np.cumsum([0, *(part.size for part in parts[:-1])])
    groups = zip(parts, starts, np.split(indices, indices.searchsorted(starts[1:])), strict=True)
    return np.concatenate([part[group - start] for part, start, group in groups], dtype=float)


def _measure_delta(delta: list[FloatVector], base: list[FloatVector]) -> Measurement:
    norm = _compute_finite_norm(delta)
    with np.errstate(over="ignore"):
        l1_norm = sum(float(np.abs(p[span]).sum()) for p in delta for span in _list_batches(p))
    density = outlier_verdicts.compute_density(l1_norm, norm, sum(part.size for part in delta))
    projection, base_norm = None, math.hypot(*map(_compute_norm, base))
    can_contain_base = outlier_verdicts.can_contain_base(norm, base_norm)
    if can_contain_base and outlier_verdicts.is_distinctive(np.concatenate(base)):
        projection = round(float(sum(map(np.dot, delta, base))) / base_norm**2, 3)
    return Measurement(norm, density, projection)


def _list_batches(values: FloatVector) -> list[slice]:
    return [slice(start, start + _BATCH_LENGTH) for start in range(0, values.size, _BATCH_LENGTH)]


def _compute_norm(values: FloatVector) -> float:
    """Float32 is precise enough within a chunk, and several times faster than a conversion."""
    chunks, remainder = np.split(values, [values.size - values.size % _CHUNK_LENGTH])
    rows = chunks.reshape(-1, _CHUNK_LENGTH)
    with np.errstate(over="ignore", invalid="ignore"):
        square = np.vecdot(rows, rows).sum(dtype=np.float64) + np.dot(remainder, remainder)
        if _MIN_FLOAT32_SQUARE < square < _MAX_FLOAT32_SQUARE:
            return math.sqrt(square)
        return float(np.linalg.norm(values.astype(np.float64)))


def _round_values(
    parameters: EncodingParameters, values: FloatVector, generator: np.random.Generator
) -> NDArray[np.int32]:
    """Round stochastically. In a private round, at least 39% of the draws meet the bound."""
    words = np.empty(values.size, np.int32)
    while True:
        square = 0
        for span in _list_batches(values):
            rounded = generator.random(values[span].size, np.float32)
            rounded += values[span]
            words[span] = batch = np.floor(rounded, out=rounded).astype(np.int64)
            square += int(batch @ batch) if parameters.is_private else 0
        if not parameters.is_private or square <= compute_max_body_norm(parameters) ** 2:
            return words
