"""The secure encoding of flat vectors, for simulations that keep no separate tensors."""

import math

import numpy as np

from rookfl.core.secure.encoding import MAX_METRIC_FACTOR, TensorSpan, encode_parts, list_parts


def flatten_update(parameters, tensors):
    """Return a delta or a base model as one vector, with the round's tensor rules applied."""
    return np.concatenate(list_parts(parameters, tensors))


def encode_vector(
    parameters,
    base,
    delta,
    slice_index,
    weight,
    metrics,
    generator,
    metric_factor=MAX_METRIC_FACTOR,
    control_span=None,
    spans=(),
):
    """`base` and `delta` are from `flatten_update`. Without `spans`, they are one float tensor."""
    spans = spans or [TensorSpan(delta.size, False, math.inf)]
    stops = [span.stop for span in spans[:-1]]
    base_parts, delta_parts = (np.split(vector, stops) for vector in (base, delta))
    arguments = slice_index, weight, metrics, generator, metric_factor, control_span, spans
    return encode_parts(parameters, base_parts, delta_parts, *arguments)
