"""The effect of a wire encoding on values and on transfer sizes."""

import functools
import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from rookfl.core.aggregation.kernels import EncodedDelta, Norms
from rookfl.core.config import Encoding
from rookfl.protocol.encodings import select_quantized_tensors
from rookfl.system.jit.lazy_numba import njit
from rookfl.tensors import FloatVector, IntVector, Schema, iterate_slices, quantization, sampling
from rookfl.tensors.quantization import BLOCK_SIZE

_OFFSET_COUNT = 2**16


def count_encoded_bytes(parameter_count: int, encoding: Encoding) -> int:
    if encoding == "float32":
        return 4 * parameter_count
    return math.prod(quantization.get_blocks_shape(parameter_count, encoding))


class DecodedSample(NamedTuple):
    """A `Delta` that is measured like a `SampledDelta`, although its omitted rows are zeros."""

    dense: EncodedDelta
    added_square_sum: float
    samples: tuple[()] = ()

    def compute_norms(self) -> Norms:
        norms = self.dense.compute_norms()
        square_sum = max(0.0, norms.norm * norms.norm - self.added_square_sum)
        return norms._replace(estimated_norm=math.sqrt(square_sum))

    def compute_dot_product(self, vector: FloatVector) -> float:
        return self.dense.compute_dot_product(vector)


class Codec:
    """Rounds a model to the nearest codes or, with a `generator`, deltas stochastically."""

    def __init__(
        self,
        schema: Schema,
        encoding: Encoding,
        generator: np.random.Generator | None = None,
        exact_tensors: Sequence[str] = (),
    ) -> None:
        names = () if encoding == "float32" else select_quantized_tensors(schema, exact_tensors)
        spans = [(span.start, span.stop) for name, span in iterate_slices(schema) if name in names]
        self._spans, self._encoding, self._uniforms = np.array(spans), encoding, None
        self._generator = generator or np.random.default_rng(0)
        self._shapes = {name: schema[name] for name in names}
        self._get_headers = functools.cache(self._plan_samples)
        if spans and generator and encoding != "float16":
            # Each delta reads from a random offset. New numbers would cost more than its training.
            self._uniforms = generator.random(_OFFSET_COUNT + spans[-1][1], np.float32)
            self._offset = 0
            self._max_code = np.float32(2 ** (quantization.CODE_BITS[encoding] - 1) - 1)

    def set_generator(self, generator: np.random.Generator) -> None:
        """Make the next delta's encoding independent of the earlier deltas."""
        self._generator, self._offset = generator, int(_OFFSET_COUNT * generator.random())

    def apply_encoding(self, vector: FloatVector) -> None:
        """Replace the values of the flat `vector` by those that the receiver would decode."""
        if self._uniforms is not None:
            uniforms = self._uniforms[self._offset :]
            _round_stochastically(vector, self._spans, self._max_code, uniforms)
            self._offset = int(_OFFSET_COUNT * self._generator.random())
            return
        for start, stop in self._spans:
            blocks = quantization.quantize_values(vector[start:stop], self._encoding, None)
            vector[start:stop] = quantization.dequantize_values(
                blocks, self._encoding, stop - start
            )

    def apply_sampling(self, vector: FloatVector, row_fraction: float) -> float | None:
        """Like `apply_encoding`. Return `DecodedSample.added_square_sum`, or None for no sample."""
        if row_fraction >= 1 or self._uniforms is None or not np.isfinite(vector.sum()):
            self.apply_encoding(vector)
            return None
        arguments = self._max_code, self._uniforms[self._offset :], sampling.NORM_OFFSET
        self._offset = int(_OFFSET_COUNT * self._generator.random())
        offsets = self._generator.random(len(self._spans))
        headers = self._get_headers(row_fraction)
        return _sample_tensors(vector, self._spans, headers, offsets, *arguments)

    def _plan_samples(self, row_fraction: float) -> IntVector:
        """Return two `SampleHeader` per tensor. One with a kept count of 0 is not a choice."""
        sizes = sampling.allocate_sample_sizes(self._shapes, self._encoding, row_fraction)
        headers = np.zeros((len(self._shapes), 2, 3), np.int64)
        for index, (name, shape) in enumerate(self._shapes.items()):
            if name in sizes:
                choices = sampling.list_headers(shape, self._encoding, sizes[name])
                headers[index, : len(choices)] = choices
        return headers


@njit(cache=True, error_model="numpy")
def _sample_tensors(
    vector: FloatVector,
    spans: IntVector,
    headers: IntVector,
    offsets: NDArray[np.float64],
    max_code: np.float32,
    uniforms: FloatVector,
    norm_offset: float,
) -> float:
    """Give the result of `sampling.encode_sample`, in a tenth of its time for a small model."""
    added_square_sum = 0.0
    for index in range(len(spans)):
        values, best, best_cost, norms = (
            vector[spans[index, 0] : spans[index, 1]],
            -1,
            0.0,
            np.zeros(0),
        )
        for choice in range(2):
            if headers[index, choice, 2]:
                candidate = _compute_norms(
                    values, headers[index, choice, 0], headers[index, choice, 1]
                )
                cost = candidate.sum() ** 2 / headers[index, choice, 2]
                if best < 0 or cost < best_cost:
                    best, best_cost, norms = choice, cost, candidate
        if best < 0:
            _round_stochastically(
                values, np.array([[0, values.size]]), max_code, uniforms[spans[index, 0] :]
            )
            continue
        row_length, is_strided, kept_count = headers[index, best]
        row_stride, stride = (1, len(norms)) if is_strided else (row_length, 1)
        weights = norms + (norm_offset * norms.mean() or 1.0)
        factor, previous = kept_count / weights.sum(), 0.0
        while factor > previous:
            certain_count, rest = 0, 0.0
            for weight in weights:
                certain_count += weight * factor >= 1
                rest += weight * (weight * factor < 1)
            previous, factor = factor, max(factor, (kept_count - certain_count) / rest)
        rows = np.empty((kept_count + 1, row_length), np.float32)
        indices, count, position = np.empty(kept_count + 1, np.int64), 0, offsets[index]
        for row in range(len(norms)):
            probability = min(1.0, weights[row] * factor)
            position += probability
            if position >= count + 1 and count < kept_count:
                for offset in range(row_length):
                    rows[count, offset] = values[row * row_stride + offset * stride] / probability
                indices[count], count = row, count + 1
        kept = rows[:count].ravel()
        _round_stochastically(
            kept, np.array([[0, kept.size]]), max_code, uniforms[spans[index, 0] :]
        )
        values[:] = 0
        for kept_index in range(count):
            row, square_sum = indices[kept_index], 0.0
            for offset in range(row_length):
                value = kept[kept_index * row_length + offset]
                values[row * row_stride + offset * stride] = value
                square_sum += value * value
            added_square_sum += (1 - min(1.0, weights[row] * factor)) * square_sum
    return added_square_sum


@njit(cache=True, fastmath=True)
def _compute_norms(values: FloatVector, row_length: int, is_strided: bool) -> NDArray[np.float64]:
    squares = np.zeros(values.size // row_length, np.float32)
    if is_strided:
        for line in values.reshape(row_length, -1):
            for row in range(line.size):
                squares[row] += line[row] * line[row]
    else:
        for row, line in enumerate(values.reshape(-1, row_length)):
            total = np.float32(0)
            for offset in range(line.size):
                total += line[offset] * line[offset]
            squares[row] = total
    return np.sqrt(squares).astype(np.float64)


@njit(cache=True, error_model="numpy")
def _round_stochastically(
    vector: FloatVector, spans: IntVector, max_code: np.float32, uniforms: FloatVector
) -> None:
    """Give the SDK's result without packing the codes, which would triple a run's CPU time."""
    bit_patterns = vector.view(np.int32)
    value_count = 0
    for span_start, span_stop in spans:
        skipped_count = np.uint64(span_start - value_count)
        value_count += span_stop - span_start
        for block_start in range(span_start, span_stop, BLOCK_SIZE):
            # Unsigned indices need no check for a negative value, so the loops vectorize.
            start, stop = (
                np.uint64(block_start),
                np.uint64(min(block_start + BLOCK_SIZE, span_stop)),
            )
            largest = np.int32(0)
            for index in range(start, stop):
                largest = max(largest, np.int32(bit_patterns[index] & 0x7FFFFFFF))
            scale = np.int32(largest).view(np.float32)
            for index in range(start, stop if largest else start):
                ratio = vector[index] / scale * max_code
                code = np.floor(ratio)
                code += np.float32(uniforms[index - skipped_count] < ratio - code)
                vector[index] = code / max_code * scale
