"""The effect of a wire encoding on values and on transfer sizes."""

import math

import numba
import numpy as np

from rookfl.protocol.encodings import select_quantized_tensors
from rookfl.tensors import iterate_slices, quantization
from rookfl.tensors.quantization import BLOCK_SIZE

_OFFSET_COUNT = 2**16


def count_encoded_bytes(parameter_count, encoding):
    if encoding == "float32":
        return 4 * parameter_count
    return math.prod(quantization.get_blocks_shape(parameter_count, encoding))


class Codec:
    """Rounds a model to the nearest codes or, with a `generator`, deltas stochastically."""

    def __init__(self, schema, encoding, generator=None, exact_tensors=()):
        names = () if encoding == "float32" else select_quantized_tensors(schema, exact_tensors)
        spans = [(span.start, span.stop) for name, span in iterate_slices(schema) if name in names]
        self._spans, self._encoding, self._uniforms = np.array(spans), encoding, None
        if spans and generator and encoding != "float16":
            # Each delta reads from a random offset. New numbers would cost more than its training.
            self._uniforms = generator.random(_OFFSET_COUNT + spans[-1][1], np.float32)
            self._generator, self._offset = generator, 0
            self._max_code = np.float32(2 ** (quantization.CODE_BITS[encoding] - 1) - 1)

    def apply_encoding(self, vector):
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


@numba.njit(cache=True, error_model="numpy")
def _round_stochastically(vector, spans, max_code, uniforms):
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
