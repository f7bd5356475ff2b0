"""Restores the zeros of a secure sum, over which the rotation spreads its rounding error.

An optimizer that normalizes its input would turn that error into full steps of values that no
device has changed. A plain sum needs no such rule, because it rounds 0 to 0.
"""

import math
from collections.abc import Collection, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from rookfl.core.aggregation.tensor_scales import expand_tensor_scales, get_sum_schema
from rookfl.core.config import JobConfig
from rookfl.core.records.manifest import RoundPlan, UpdateEntry
from rookfl.core.secure.parameters import EncodingParameters
from rookfl.core.secure.rotation import get_window_length
from rookfl.core.secure.slices import get_slice_index, iterate_spans
from rookfl.core.settings.optimizer import AverageConfig
from rookfl.tensors import Schema

# By Hoeffding's inequality, the error of n roundings exceeds this multiple of the root of n with a
# probability below 4e-8. For uniform fractions, it is 7.3 standard deviations, and 2e-13.
_ROUNDING_BOUND = 3.0
# The random error of a device's float32 rotation, over the RMS of its rotated values.
_ROTATION_ERROR_FRACTION = 2.0**-19
# Over the delta's norm. The float32 errors of a sparse delta can add up in a few values.
_CONCENTRATED_ERROR_FRACTION = 2.0**-24


def remove_rounding_noise(
    config: JobConfig,
    plan: RoundPlan,
    schema: Schema,
    total: NDArray[np.float64],
    bounds: NDArray[np.float64],
    norm_total: float,
) -> None:
    """Set each value of `total` to 0 that is within its error. `DecodedSum` has the units."""
    scales = expand_tensor_scales(plan.tensor_scales, get_sum_schema(plan, schema))
    is_noise = np.abs(total) <= bounds + scales * np.float64(
        _CONCENTRATED_ERROR_FRACTION * norm_total
    )
    if isinstance(config.optimizer, AverageConfig):
        # It amplifies nothing, so its trained tensors keep the unbiased mean.
        is_noise &= scales < 1
    total[is_noise] = 0


def compute_noise_bounds(
    plan: RoundPlan,
    parameters: EncodingParameters,
    entries: Collection[UpdateEntry],
    factors: Mapping[int, Sequence[float]],
    norm_total: float,
) -> NDArray[np.float64]:
    """Bound each value's random error. `factors` has multiplied it, by stride and offset."""
    counts = [0] * parameters.slice_count
    for entry in entries:
        counts[get_slice_index(entry.pseudonym, len(counts))] += 1
    bounds, unit = np.empty(parameters.parameter_count), plan.unit_scale / parameters.scale
    rms = norm_total / math.sqrt(get_window_length(parameters.body_length))
    for index in range(len(counts)):
        for span, _ in iterate_spans(parameters.segments, index):
            offset = index % span.step
            error = _ROUNDING_BOUND * math.sqrt(sum(counts[offset :: span.step])) * unit
            bounds[span] = factors[span.step][offset] * error + _ROTATION_ERROR_FRACTION * rms
    return bounds
