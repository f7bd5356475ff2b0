"""The effect of a wire encoding on values and on transfer sizes."""

import math

import numba
import numpy as np

from rookfl.core import quantization
from rookfl.core.quantization import BLOCK_SIZE
from rookfl.core.tensors import iterate_slices
from rookfl.protocol.encodings import select_quantized_tensors


def count_encoded_bytes(parameter_count, encoding):
    if encoding == "float32":
        return 4 * parameter_count
    return math.prod(quantization.get_blocks_shape(parameter_count, encoding))


def apply_encoding(vector, schema, encoding, generator=None):
    """Replace the values of the flat `vector` by those that the receiver would decode."""
    quantized_names = () if encoding == "float32" else select_quantized_tensors(schema, ())
    for name, span in iterate_slices(schema):
        if name not in quantized_names:
            continue
        values = vector[span]
        if generator is None or encoding == "float16":
            blocks = quantization.quantize_values(values, encoding, generator)
            values[:] = quantization.dequantize_values(blocks, encoding, values.size)
        else:
            max_code = np.float32(2 ** (quantization.CODE_BITS[encoding] - 1) - 1)
            uniforms = generator.random(values.size, np.float32).reshape(-1, BLOCK_SIZE)
            _round_stochastically(values.reshape(-1, BLOCK_SIZE), max_code, uniforms)


@numba.njit(cache=True, error_model="numpy")
def _round_stochastically(blocks, max_code, uniforms):
    """Give the SDK's result without packing the codes, which would triple a run's CPU time."""
    bit_patterns = blocks.view(np.int32)
    for row in range(len(blocks)):
        largest = np.int32(0)
        for index in range(BLOCK_SIZE):
            largest = max(largest, np.int32(bit_patterns[row, index] & 0x7FFFFFFF))
        scale = np.int32(largest).view(np.float32)
        for index in range(BLOCK_SIZE if largest else 0):
            ratio = blocks[row, index] / scale * max_code
            code = np.floor(ratio)
            code += np.float32(uniforms[row, index] < ratio - code)
            blocks[row, index] = code / max_code * scale
