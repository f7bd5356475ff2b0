"""An aggregator's compiled form of `quantization.dequantize_values`, with no temporary array.

It is a separate module so that a device does not import Numba.
"""

import numba
import numpy as np
from numba import types

from rookfl.core.quantization import (
    BLOCK_SIZE,
    CODE_BITS,
    SCALE_BYTES,
    Blocks,
    dequantize_values,
    get_scales,
)
from rookfl.core.tensors import FloatVector

# Numba has no float16 type.
_FLOAT16_VALUES = np.arange(2**16, dtype=np.uint16).view(np.float16).astype(np.float32)
# An explicit signature compiles on import, so that no request waits for the compiler.
_SIGNATURE = types.void(
    types.Array(types.uint8, 2, "C", readonly=True),
    types.float32[::1],
    types.int64,
    types.float32[::1],
    types.float32[:, ::1],
)


def dequantize_into(blocks: Blocks, encoding: str, values: FloatVector) -> None:
    """Fill `values`. `blocks` must have the shape that `get_blocks_shape` gives for its size."""
    full_count, remainder = divmod(values.size, BLOCK_SIZE)
    rows = values[: values.size - remainder].reshape(full_count, BLOCK_SIZE)
    scales = get_scales(blocks).flatten()
    _dequantize_rows(blocks, scales, CODE_BITS[encoding], _FLOAT16_VALUES, rows)
    if remainder:
        with np.errstate(invalid="ignore", over="ignore"):
            values[-remainder:] = dequantize_values(blocks[full_count:], encoding, remainder)


@numba.njit(inline="always")
def _dequantize_row(codes: Blocks, scale: np.float32, bit_count: int, row: FloatVector) -> None:
    max_code = np.float32((1 << (bit_count - 1)) - 1)
    for field_index in range(8 // bit_count):
        field = row[field_index * codes.size : (field_index + 1) * codes.size]
        left_shift = 32 - bit_count * (field_index + 1)
        for offset in range(codes.size):
            code = np.int32(np.int32(np.int32(codes[offset]) << left_shift) >> (32 - bit_count))
            field[offset] = np.float32(code) / max_code * scale


@numba.njit(_SIGNATURE, nogil=True, cache=True, error_model="numpy")
def _dequantize_rows(
    blocks: Blocks,
    scales: FloatVector,
    bit_count: int,
    float16_values: FloatVector,
    rows: FloatVector,
) -> None:
    for index in range(rows.shape[0]):
        codes, scale, row = blocks[index, SCALE_BYTES:], scales[index], rows[index]
        if bit_count == 16:
            for offset in range(BLOCK_SIZE):
                row[offset] = (
                    float16_values[codes[2 * offset] + 256 * codes[2 * offset + 1]] * scale
                )
        else:
            _dequantize_row(codes, scale, bit_count, row)
