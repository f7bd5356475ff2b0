"""The secure encoding of flat vectors, for simulations that keep no separate tensors."""

import math
from collections.abc import Mapping, Sequence

import numpy as np

from rookfl.core.secure.encoding import (
    EncodedUpdate,
    TensorSpan,
    encode_parts,
    list_parts,
)
from rookfl.core.secure.parameters import EncodingParameters
from rookfl.core.secure.tail import MAX_METRIC_FACTOR
from rookfl.tensors import FloatVector, Tensors


def flatten_update(parameters: EncodingParameters, tensors: Tensors) -> FloatVector:
    """Return a delta or a base model as one vector, with the round's tensor rules applied."""
    return np.concatenate(list_parts(parameters, tensors))


def encode_vector(
    parameters: EncodingParameters,
    base: FloatVector,
    delta: FloatVector,
    slice_index: int,
    weight: int,
    metrics: Mapping[str, float],
    generator: np.random.Generator,
    metric_factor: int = MAX_METRIC_FACTOR,
    control_span: tuple[int, int] | None = None,
    spans: Sequence[TensorSpan] = (),
) -> EncodedUpdate:
    """`base` and `delta` are from `flatten_update`. Without `spans`, they are one float tensor."""
    spans = spans or [TensorSpan(delta.size, False, math.inf)]
    stops = [span.stop for span in spans[:-1]]
    base_parts, delta_parts = (np.split(vector, stops) for vector in (base, delta))
    arguments = slice_index, weight, metrics, generator, metric_factor, control_span, spans
    return encode_parts(parameters, base_parts, delta_parts, *arguments)
