"""Block-wise quantization of float32 values (docs/protocol.md, "Encodings").

A block is a float32 scale, which is its largest magnitude, and `BLOCK_SIZE` codes.
"""

import math

import numpy as np
from numpy.typing import NDArray

from rookfl.tensors import FloatVector

# One row of bytes per block.
Blocks = NDArray[np.uint8]

BLOCK_SIZE = 128
SCALE_BYTES = 4
CODE_BITS: dict[str, int] = {"float16": 16, "int8": 8, "int4": 4, "int2": 2}

# Fewer rounded values cannot show whether a row has a gradient or only a penalty.
MIN_SLICE_SIZE = 8

# The temporary arrays of one batch fit in the L2 cache.
_BATCH_BLOCK_COUNT = 512


def is_narrow(shape: tuple[int, ...]) -> bool:
    """Return whether an index of the longest axis selects under `MIN_SLICE_SIZE` values."""
    return math.prod(shape) < MIN_SLICE_SIZE * max(shape, default=1)


def get_blocks_shape(value_count: int, encoding: str) -> tuple[int, int]:
    return -(-value_count // BLOCK_SIZE), SCALE_BYTES + BLOCK_SIZE * CODE_BITS[encoding] // 8


def get_scales(blocks: Blocks) -> NDArray[np.float32]:
    """Return a view of the scales, with one row per block."""
    return blocks[:, :SCALE_BYTES].view("<f4")


def quantize_values(
    values: FloatVector, encoding: str, generator: np.random.Generator | None
) -> Blocks:
    """Round stochastically with `generator`, which is unbiased, or else to the nearest code.

    float16 always rounds to the nearest code. NaN or infinity makes its block's scale non-finite.
    """
    blocks = np.empty(get_blocks_shape(values.size, encoding), np.uint8)
    for start in range(0, len(blocks), _BATCH_BLOCK_COUNT):
        stop = start + _BATCH_BLOCK_COUNT
        batch = values[start * BLOCK_SIZE : stop * BLOCK_SIZE]
        if padding_size := -batch.size % BLOCK_SIZE:
            batch = np.concatenate([batch, np.zeros(padding_size, np.float32)])
        batch = batch.reshape(-1, BLOCK_SIZE)
        # Magnitudes sort like their bit patterns, and the integer maximum is faster.
        scales = np.abs(batch).view(np.int32).max(axis=1, keepdims=True).view(np.float32)
        get_scales(blocks)[start:stop] = scales
        with np.errstate(invalid="ignore", under="ignore"):
            ratios = np.divide(batch, np.where(scales == 0, 1, scales), dtype=np.float32)
            blocks[start:stop, SCALE_BYTES:] = _encode_ratios(ratios, encoding, generator)
    return blocks


def dequantize_values(blocks: Blocks, encoding: str, value_count: int) -> FloatVector:
    codes, bit_count = blocks[:, SCALE_BYTES:], CODE_BITS[encoding]
    if encoding == "float16":
        ratios = codes.view("<f2").astype(np.float32)
    else:
        ratios = unpack_codes(codes, bit_count).astype(np.float32)
        ratios /= _get_max_code(bit_count)
    ratios *= get_scales(blocks)
    return ratios.ravel()[:value_count]


def unpack_codes(packed: NDArray[np.uint8], bit_count: int) -> NDArray[np.int8]:
    # Moving a field to the top of a signed byte and back extends its sign.
    fields = [
        (packed * np.uint8(2**shift)).view(np.int8) >> (8 - bit_count)
        for shift in reversed(range(0, 8, bit_count))
    ]
    return np.hstack(fields)


def _get_max_code(bit_count: int) -> int:
    return (1 << (bit_count - 1)) - 1


def _encode_ratios(
    ratios: NDArray[np.float32], encoding: str, generator: np.random.Generator | None
) -> NDArray[np.uint8]:
    if encoding == "float16":
        return ratios.astype("<f2").view(np.uint8)
    bit_count = CODE_BITS[encoding]
    max_code = _get_max_code(bit_count)
    ratios *= max_code
    if generator is None:
        codes = np.rint(ratios, out=ratios).astype(np.int8)
    else:
        floors = np.floor(ratios)
        ratios -= floors
        # Adding the random number before the floor could round up to max_code + 1.
        codes = floors.astype(np.int8) + (generator.random(ratios.shape, np.float32) < ratios)
    unsigned_codes = codes.view(np.uint8) & np.uint8(2**bit_count - 1)
    packed, *fields = np.hsplit(unsigned_codes, 8 // bit_count)
    for index, field in enumerate(fields, start=1):
        packed = packed | field * np.uint8(2 ** (index * bit_count))
    return np.asarray(packed, np.uint8)
