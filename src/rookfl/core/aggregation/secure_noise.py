"""Restores the zeros and equal tensors of a secure sum, whose every value has a rounding error.

An optimizer that normalizes its input would turn that error into full steps of values that no
device has changed. A plain sum needs no such rule, because it rounds 0 to 0.
"""

import math
from collections.abc import Collection, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from rookfl.core.aggregation.tensor_scales import expand_tensor_scales, get_sum_schema
from rookfl.core.config import JobConfig
from rookfl.core.records.manifest import RoundPlan, UpdateEntry
from rookfl.core.secure.parameters import EncodingParameters
from rookfl.core.secure.rotation import get_window_length
from rookfl.core.secure.slices import get_slice_index, iterate_spans
from rookfl.core.settings.optimizer import AverageConfig
from rookfl.core.tensor_ties import compute_fingerprint
from rookfl.tensors import Tensors, get_schema, iterate_slices

# By Hoeffding's inequality, the error of n roundings exceeds this multiple of the root of n with a
# probability below 4e-8. For uniform fractions, it is 7.3 standard deviations, and 2e-13.
_ROUNDING_BOUND = 3.0
# The random error of a device's float32 rotation, over the RMS of its rotated values.
_ROTATION_ERROR_FRACTION = 2.0**-19
# Over the delta's norm. The float32 errors of a sparse delta can add up in a few values.
_CONCENTRATED_ERROR_FRACTION = 2.0**-24
# The squared norm of k errors with the variance proxy 1 exceeds k + 2 sqrt(k t) + 2 t with a
# probability below exp(-t) (Hsu, Kakade and Zhang, 2012). This is t, for 2e-9.
_ENERGY_TAIL_EXPONENT = 20.0
# The norm of all concentrated errors in a difference of two tensors, over the bound of one value.
_CONCENTRATED_NORM_RATIO = 8.0


def _compute_energy_limit(count: int) -> float:
    return count + 2 * math.sqrt(count * _ENERGY_TAIL_EXPONENT) + 2 * _ENERGY_TAIL_EXPONENT


def _detect_small_deltas(
    values: NDArray[np.float64], bounds: NDArray[np.float64]
) -> NDArray[np.bool_]:
    """Return True where, on every axis, the values within `bounds` have more energy than errors.

    The result is False for an unused row or column, whatever the rest of the tensor holds.
    """
    energies = np.divide(values, bounds, out=np.zeros_like(values), where=np.abs(values) < bounds)
    # One rounding has the variance proxy 1/4.
    energies *= 2 * _ROUNDING_BOUND
    energies *= energies
    has_delta = np.ones(values.shape, np.bool_)
    for axis, length in enumerate(values.shape):
        count, other_axes = values.size // length, tuple(i for i in range(values.ndim) if i != axis)
        has_delta &= energies.sum(other_axes, keepdims=True) > _compute_energy_limit(count)
    return has_delta


class _Candidate(NamedTuple):
    name: str
    span: slice
    # The sums of the tensor's values, each from the same devices for any stride.
    sums: NDArray[np.float64]


class NoiseFilter:
    """Changes a `DecodedSum.total` in place. `model` is the round's base."""

    def __init__(
        self,
        plan: RoundPlan,
        parameters: EncodingParameters,
        model: Tensors,
        entries: Collection[UpdateEntry],
        norm_total: float,
    ) -> None:
        self._plan, self._parameters, self._model = plan, parameters, model
        self._schema = get_sum_schema(plan, get_schema(model))
        self._update_counts = [0] * parameters.slice_count
        for entry in entries:
            self._update_counts[get_slice_index(entry.pseudonym, parameters.slice_count)] += 1
        self._word_unit = plan.unit_scale / parameters.scale
        rms = norm_total / math.sqrt(get_window_length(parameters.body_length))
        self._rotation_error = _ROTATION_ERROR_FRACTION * rms
        self._concentrated_error = _CONCENTRATED_ERROR_FRACTION * norm_total

    def restore_zeros(
        self, config: JobConfig, total: NDArray[np.float64], factors: Mapping[int, Sequence[float]]
    ) -> None:
        """Set the values to 0 that their errors explain. `factors` is by stride and offset."""
        scales = expand_tensor_scales(self._plan.tensor_scales, self._schema)
        bounds = scales * np.float64(self._concentrated_error) + self._rotation_error
        for index in range(self._parameters.slice_count):
            for span, _ in iterate_spans(self._parameters.segments, index):
                if index < span.step:
                    error = self._bound_rounding(sum(self._update_counts[index :: span.step]))
                    bounds[span] += factors[span.step][index] * error
        is_noise = np.abs(total) <= bounds
        if isinstance(config.optimizer, AverageConfig):
            # It amplifies nothing, so its trained tensors keep the unbiased mean.
            is_noise &= scales < 1
        for name, span in iterate_slices(self._schema):
            shape = self._model[name].shape
            if name in self._plan.tensor_scales:
                is_noise[span] |= self._is_constant(total[span], bounds[span])
            elif len(shape) > 1 and is_noise[span].any():
                arrays = total[span].reshape(shape), bounds[span].reshape(shape)
                is_noise[span] &= ~_detect_small_deltas(*arrays).ravel()
        total[is_noise] = 0

    def equalize_copies(
        self, total: NDArray[np.float64], slice_sums: Sequence[NDArray[np.float64]]
    ) -> None:
        """Give equal tensors the mean of their sums, if those differ only by their errors.

        Devices change the copies of a shared weight alike, and layers that only start equal apart.
        `slice_sums` has the unrotated words of each slice.
        """
        error = self._bound_rounding(max(self._update_counts)) + self._rotation_error
        tolerance = 2 * (error + self._concentrated_error) / self._word_unit
        for candidates in self._list_candidates(slice_sums):
            sums, pending = np.array([c.sums for c in candidates]), np.arange(len(candidates))
            # Small deltas can differ within `tolerance` in each value, but not within `max_norm`.
            max_norm = error / _ROUNDING_BOUND * math.sqrt(_compute_energy_limit(sums.shape[1]) / 2)
            max_norm += _CONCENTRATED_NORM_RATIO * self._concentrated_error
            max_norm /= self._word_unit
            while pending.size > 1:
                first, tensor = sums[pending[0]], self._model[candidates[pending[0]].name]
                # One value rules out most pairs, because thousands of tensors can start at 0.
                peak = np.abs(first).argmax()
                indices = [
                    index
                    for index in pending[np.abs(sums[pending, peak] - first[peak]) <= tolerance]
                    if np.abs(sums[index] - first).max() <= tolerance
                    and math.sqrt(np.square(sums[index] - first).sum()) <= max_norm
                    and self._model[candidates[index].name].tobytes() == tensor.tobytes()
                ]
                copies = [total[candidates[index].span] for index in indices]
                # A 0 stays, because an unused tensor can be within the error of a hardly used one.
                mean = np.where(np.all(copies, axis=0), sum(copies) / len(copies), 0)
                for values in copies:
                    values[:] = mean
                pending = pending[~np.isin(pending, indices)]

    def _list_candidates(self, slice_sums: Sequence[NDArray[np.float64]]) -> list[list[_Candidate]]:
        """Return the groups of several tensors that have one fingerprint and one scale."""
        count, segments = self._parameters.slice_count, self._parameters.segments
        spans = [(n, span) for n, span in iterate_slices(self._schema) if self._model[n].size]
        sources = [[source for _, source in iterate_spans(segments, i)] for i in range(count)]
        groups: dict[object, list[int]] = {}
        for index, (name, _) in enumerate(spans):
            key = compute_fingerprint(self._model[name]), self._plan.tensor_scales.get(name)
            groups.setdefault(key, []).append(index)

        def create_candidate(index: int) -> _Candidate:
            # For any stride, slice i holds the values whose offset is i modulo `count`.
            stride = segments[index].stride
            parts = [
                values[sources[i][index]][i // stride :: count // stride]
                for i, values in enumerate(slice_sums)
            ]
            return _Candidate(*spans[index], np.concatenate(parts))

        return [list(map(create_candidate, group)) for group in groups.values() if len(group) > 1]

    def _is_constant(self, values: NDArray[np.float64], bounds: NDArray[np.float64]) -> bool:
        """A scaled tensor has the whole concentrated error, which its `bounds` mostly omit."""
        return bool((np.abs(values) <= bounds + self._concentrated_error).all())

    def _bound_rounding(self, update_count: int) -> float:
        return _ROUNDING_BOUND * math.sqrt(update_count) * self._word_unit
