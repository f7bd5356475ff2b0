"""Compiled loops over deltas and sums.

No loop uses fast-math, so every processor computes the same bits. A delta is decoded one tile at
a time, so its float32 form is never written to memory (journal/exact-accumulation.md).
"""

import math
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from rookfl.system.jit import lazy_numba as numba
from rookfl.system.jit.vector_width import prefer_wide_vectors
from rookfl.tensors import FloatVector, IntVector
from rookfl.tensors.quantization import BLOCK_SIZE, SCALE_BYTES

ByteVector = NDArray[np.uint8]
# One row per run of values, in the order of the flat vector: the number of values, their byte
# offset in the content, and the bits per value. Fewer than `FLOAT32_BITS` means quantized blocks.
Layout = NDArray[np.int64]

FLOAT32_BITS = 32
# The bits per value of a run that the loops skip, because it is sent as sampled rows.
OMITTED_BITS = 0
# A prime modulus detects errors in the high bits, which a power of two can cancel. This prime is
# the largest below 2**53, so a checksum is exact in every JSON parser.
CHECKSUM_MODULUS = 2**53 - 111
MAX_BATCH_SIZE = 8
# The int64 words of one value of `RoundPlan.exact` in a plain sum, most significant first.
LIMB_COUNT = 3

_GROUP_SIZE = 4
# 1,024 products of a 32-bit value and a 20-bit coefficient cannot overflow int64.
_TILE_SIZE = 1024
# Adding this rounds as `rint` does, and leaves the integer in the low 32 bits of the float64.
_ROUNDING_OFFSET = 1.5 * 2**52
# Numba has no float16 type.
_FLOAT16_VALUES = np.arange(2**16, dtype=np.uint16).view(np.float16).astype(np.float32)


class Norms(NamedTuple):
    """The L1 and L2 norms of the decoded values. The L2 norm is finite exactly when they are."""

    l1_norm: float
    norm: float
    # For a sample: the estimated L2 norm of the whole delta, and at least its largest value.
    estimated_norm: float | None = None


class EncodedDelta(NamedTuple):
    """A delta as it was uploaded. The loops do not check that `layout` stays within `content`."""

    content: ByteVector
    layout: Layout

    @property
    def size(self) -> int:
        return int(self.layout[:, 0].sum())

    @property
    def dense(self) -> "EncodedDelta":
        return self

    @property
    def samples(self) -> tuple[()]:
        return ()

    def compute_norms(self) -> Norms:
        """The L1 norm has the precision and range of float32."""
        magnitudes, tile = np.zeros((2, _TILE_SIZE), np.float32)
        l1_norm, square_sum = _sum_powers(*self, magnitudes, np.zeros(_TILE_SIZE), tile)
        return Norms(l1_norm, math.sqrt(square_sum))

    def compute_dot_product(self, vector: FloatVector) -> float:
        if self.size != vector.size:
            raise ValueError(f"the vector has {vector.size} values; expected {self.size}")
        return _sum_products(*self, vector, np.zeros(_TILE_SIZE), np.empty(_TILE_SIZE, np.float32))


def create_encoded_delta(content: memoryview, layout: Layout) -> EncodedDelta:
    # Numba would compile each loop again for a writable array.
    return EncodedDelta(np.frombuffer(content.toreadonly(), np.uint8), layout)


def wrap_vector(delta: FloatVector) -> EncodedDelta:
    content = np.ascontiguousarray(delta, np.float32).data
    return create_encoded_delta(content, np.array([[delta.size, 0, FLOAT32_BITS]]))


# Without its runtime Numba cannot allocate, but a slice costs no atomic reference count.
compile_loop = numba.njit(nogil=True, cache=True, error_model="numpy", _nrt=False)


@numba.njit(inline="always")
def get_coefficient(index: int) -> np.int64:
    """Return the checksum's pseudo-random coefficient for `index`, in 1..2**20."""
    mixed = np.uint32(np.uint32(index) * np.uint32(0x9E3779B1))
    mixed = np.uint32(np.uint32(mixed ^ (mixed >> np.uint32(15))) * np.uint32(0x85EBCA6B))
    return np.int64(mixed >> np.uint32(12)) + 1


@numba.njit(inline="always")
def _get_block_size(bit_count: int) -> int:
    return SCALE_BYTES + BLOCK_SIZE * bit_count // 8


@numba.njit(inline="always")
def _dequantize_blocks(
    source: ByteVector, block_count: int, bit_count: int, tile: FloatVector
) -> None:
    """Compute what `quantization.dequantize_values` does, for integer codes."""
    # A field is decoded at the top of a signed byte. Numba would shift it back in 64-bit lanes.
    field_mask = 0xFF << (8 - bit_count)
    reciprocal = 1 / (0x7F & field_mask)
    # The first product is exact, and the sum has the bits of the quotient for every code.
    high = np.float32(np.int64(reciprocal * 2**22) / 2**22)
    low = np.float32(reciprocal - high)
    code_size = BLOCK_SIZE * bit_count // 8
    scales = source[: block_count * _get_block_size(bit_count)].view(np.float32)
    for block_index in range(block_count):
        start = block_index * _get_block_size(bit_count)
        scale = scales[start // SCALE_BYTES]
        # Unsigned indices need no check for a negative value, which would prevent vectorization.
        for field_index in range(8 // bit_count):
            shift = 8 - bit_count * (field_index + 1)
            first = block_index * BLOCK_SIZE + field_index * code_size
            for offset in range(code_size):
                byte = source[np.uint64(start + SCALE_BYTES + offset)]
                code = np.float32(np.int8(byte << shift & field_mask))
                tile[np.uint64(first + offset)] = (code * high + code * low) * scale


@compile_loop
def _dequantize_tile(source: ByteVector, count: int, bit_count: int, tile: FloatVector) -> None:
    prefer_wide_vectors()
    block_count = -(-count // BLOCK_SIZE)
    # A constant width lets the compiler unroll the loops.
    if bit_count == 4:
        _dequantize_blocks(source, block_count, 4, tile)
    elif bit_count == 8:
        _dequantize_blocks(source, block_count, 8, tile)
    elif bit_count == 2:
        _dequantize_blocks(source, block_count, 2, tile)
    else:
        for block_index in range(block_count):
            block = source[block_index * _get_block_size(16) :][: _get_block_size(16)]
            scale, codes = block.view(np.float32)[0], block[SCALE_BYTES:].view(np.uint16)
            row = tile[block_index * BLOCK_SIZE :]
            for offset in range(BLOCK_SIZE):
                row[offset] = _FLOAT16_VALUES[codes[offset]] * scale


@numba.njit(inline="always")
def _view_values(content: ByteVector, run: IntVector, start: int, count: int) -> FloatVector:
    return content[run[1] + 4 * start :][: 4 * count].view(np.float32)


@numba.njit(inline="always")
def _read_tile(
    content: ByteVector, run: IntVector, start: int, count: int, tile: FloatVector
) -> FloatVector:
    """Return `count` values of `run` from index `start`, which is a multiple of the block size."""
    if run[2] == FLOAT32_BITS:
        return _view_values(content, run, start, count)
    source = content[run[1] + start // BLOCK_SIZE * _get_block_size(run[2]) :]
    _dequantize_tile(source, count, run[2], tile)
    return tile[:count]


@numba.njit(inline="always")
def _count_present_values(run: IntVector) -> int:
    return 0 if run[2] == OMITTED_BITS else int(run[0])


@numba.njit(inline="always")
def read_segment(
    content: ByteVector, layout: Layout, start: int, count: int, tile: FloatVector
) -> FloatVector:
    """Return values from any index of one quantized run. `tile` has room for two more blocks."""
    skipped_count = start % BLOCK_SIZE
    values = _read_tile(content, layout[0], start - skipped_count, skipped_count + count, tile)
    return values[skipped_count:]


@compile_loop
def find_invalid_scale(content: ByteVector, layout: Layout) -> tuple[int, int, float]:
    """Return the run, block and value of the first negative or non-finite scale, or run -1."""
    for run_index in range(len(layout)):
        value_count, offset, bit_count = layout[run_index]
        if OMITTED_BITS < bit_count < FLOAT32_BITS:
            block_count, block_size = -(-value_count // BLOCK_SIZE), _get_block_size(bit_count)
            words = content[offset : offset + block_count * block_size].view(np.float32)
            for block_index in range(block_count):
                scale = words[block_index * block_size // SCALE_BYTES]
                if not 0 <= scale < np.inf:
                    return run_index, block_index, float(scale)
    return -1, 0, 0.0


@numba.njit(inline="always")
def _add_powers(magnitudes: FloatVector, squares: NDArray[np.float64], values: FloatVector) -> None:
    for offset in range(values.size):
        value = values[offset]
        magnitudes[offset] += abs(value)
        squares[offset] += np.float64(value) * np.float64(value)


@compile_loop
def _sum_powers(
    content: ByteVector,
    layout: Layout,
    magnitudes: FloatVector,
    squares: NDArray[np.float64],
    tile: FloatVector,
) -> tuple[float, float]:
    prefer_wide_vectors()
    # One partial sum per index modulo the tile size vectorizes without reordering any addition,
    # and gives equal values an equal norm in every layout.
    run_start = 0
    for run in layout:
        shift = run_start % _TILE_SIZE
        for start in range(0, _count_present_values(run), _TILE_SIZE):
            values = _read_tile(content, run, start, min(_TILE_SIZE, run[0] - start), tile)
            _add_powers(magnitudes[shift:], squares[shift:], values[: _TILE_SIZE - shift])
            _add_powers(magnitudes, squares, values[_TILE_SIZE - shift :])
        run_start += run[0]
    return float(magnitudes.sum()), float(squares.sum())


def compute_norm(delta: EncodedDelta) -> float:
    """Return the L2 norm. It is finite exactly when every value is finite."""
    return delta.compute_norms().norm


@compile_loop
def _sum_products(
    content: ByteVector,
    layout: Layout,
    vector: FloatVector,
    partial_sums: NDArray[np.float64],
    tile: FloatVector,
) -> float:
    run_start = 0
    for run in layout:
        for start in range(0, _count_present_values(run), _TILE_SIZE):
            values = _read_tile(content, run, start, min(_TILE_SIZE, run[0] - start), tile)
            factors = vector[run_start + start :]
            for offset in range(values.size):
                partial_sums[offset] += np.float64(values[offset]) * factors[offset]
        run_start += run[0]
    return float(partial_sums.sum())


@numba.njit(inline="always")
def round_value(value: np.float32, scale: float) -> np.int64:
    rounded = np.float64(np.float64(value) * scale + _ROUNDING_OFFSET)
    return np.int64(np.int32(rounded.view(np.int64)))


@compile_loop
def _add_tile(
    total: IntVector,
    values: FloatVector,
    coefficients: NDArray[np.int32],
    scale: float,
    weight: np.int32 | np.int64,
) -> np.int64:
    prefer_wide_vectors()
    checksum = np.int64(0)
    for offset in range(values.size):
        value = round_value(values[offset], scale)
        total[offset] += np.int64(weight) * value
        checksum += value * coefficients[offset]
    return checksum


@compile_loop
def add_tile(
    total: IntVector,
    values: FloatVector,
    coefficients: NDArray[np.int32],
    scale: float,
    weight: int,
) -> np.int64:
    """Add `weight * rint(values * scale)`, and return the unweighted checksum."""
    # AVX2 multiplies 32-bit factors in one instruction, and 64-bit ones in six.
    if weight < 2**31:
        return _add_tile(total, values, coefficients, scale, np.int32(weight))
    return _add_tile(total, values, coefficients, scale, np.int64(weight))


@compile_loop
def _add_tile_group(
    total: IntVector,
    tiles: tuple[FloatVector, ...],
    coefficients: NDArray[np.int32],
    scales: NDArray[np.float64],
    weights: IntVector,
) -> tuple[np.int64, ...]:
    """Like `_add_tile` for four deltas with 32-bit weights. Their cache misses overlap."""
    tile_0, tile_1, tile_2, tile_3 = tiles
    scale_0, scale_1, scale_2, scale_3 = scales[0], scales[1], scales[2], scales[3]
    weight_0, weight_1 = np.int32(weights[0]), np.int32(weights[1])
    weight_2, weight_3 = np.int32(weights[2]), np.int32(weights[3])
    checksum_0 = checksum_1 = checksum_2 = checksum_3 = np.int64(0)
    for offset in range(tile_0.size):
        value_0 = round_value(tile_0[offset], scale_0)
        value_1 = round_value(tile_1[offset], scale_1)
        value_2 = round_value(tile_2[offset], scale_2)
        value_3 = round_value(tile_3[offset], scale_3)
        total[offset] += (
            value_0 * weight_0 + value_1 * weight_1 + value_2 * weight_2 + value_3 * weight_3
        )
        coefficient = coefficients[offset]
        checksum_0 += value_0 * coefficient
        checksum_1 += value_1 * coefficient
        checksum_2 += value_2 * coefficient
        checksum_3 += value_3 * coefficient
    return checksum_0, checksum_1, checksum_2, checksum_3


@compile_loop
def _add_batch(
    total: IntVector,
    contents: tuple[ByteVector, ...],
    layout: Layout,
    scales: NDArray[np.float64],
    weights: IntVector,
    checksums: IntVector,
    tile: FloatVector,
    coefficients: NDArray[np.int32],
) -> None:
    prefer_wide_vectors()
    run_start, has_narrow_weights = 0, max(weights) < 2**31
    for run in layout:
        # A quantized run is bound by its decoding and not by memory, so groups gain nothing.
        is_grouped = has_narrow_weights and run[2] == FLOAT32_BITS
        grouped_count = weights.size - weights.size % _GROUP_SIZE if is_grouped else 0
        for start in range(0, _count_present_values(run), _TILE_SIZE):
            count = min(_TILE_SIZE, run[0] - start)
            total_tile = total[run_start + start :]
            for offset in range(count):
                coefficients[offset] = get_coefficient(run_start + start + offset)
            for first in range(0, grouped_count, _GROUP_SIZE):
                tiles = (
                    _view_values(contents[first], run, start, count),
                    _view_values(contents[first + 1], run, start, count),
                    _view_values(contents[first + 2], run, start, count),
                    _view_values(contents[first + 3], run, start, count),
                )
                factors = coefficients, scales[first:], weights[first:]
                for index, part in enumerate(_add_tile_group(total_tile, tiles, *factors), first):
                    checksums[index] = (checksums[index] + part) % CHECKSUM_MODULUS
            for index in range(grouped_count, weights.size):
                values = _read_tile(contents[index], run, start, count, tile)
                checksum = add_tile(total_tile, values, coefficients, scales[index], weights[index])
                checksums[index] = (checksums[index] + checksum) % CHECKSUM_MODULUS
        run_start += run[0]


def add_fixed_point(
    total: IntVector,
    deltas: Sequence[EncodedDelta],
    scales: Sequence[float],
    weights: Sequence[int],
) -> list[int]:
    """Add each `weight * rint(delta * scale)` in one pass, and return the unweighted checksums.

    There are at most `MAX_BATCH_SIZE` deltas, all in one layout. `delta * scale` fits in int32.
    """
    # A tuple of another length would be compiled again.
    contents = tuple(deltas[index % len(deltas)].content for index in range(MAX_BATCH_SIZE))
    arguments = np.array(scales, np.float64), np.array(weights, np.int64)
    checksums = np.zeros(len(deltas), np.int64)
    tiles = np.empty(_TILE_SIZE, np.float32), np.empty(_TILE_SIZE, np.int32)
    _add_batch(total, contents, deltas[0].layout, *arguments, checksums, *tiles)
    return [int(checksum) for checksum in checksums]


@compile_loop
def _add_limbs(
    total: IntVector,
    content: ByteVector,
    layout: Layout,
    indices: IntVector,
    divisor: float,
    radix: float,
    weight: int,
    tile: FloatVector,
) -> int:
    checksum, cursor, run_start = np.int64(0), 0, 0
    target = total.size - LIMB_COUNT * indices.size
    for run in layout:
        for start in range(0, run[0], _TILE_SIZE):
            count, first = min(_TILE_SIZE, run[0] - start), cursor
            while cursor < indices.size and indices[cursor] < run_start + start + count:
                cursor += 1
            if cursor == first or run[2] == OMITTED_BITS:
                continue
            values = _read_tile(content, run, start, count, tile)
            for rank in range(first, cursor):
                remainder = np.float64(values[indices[rank] - run_start - start]) / divisor
                for index in range(target + LIMB_COUNT * rank, target + LIMB_COUNT * (rank + 1)):
                    limb = np.int64(remainder * radix)
                    remainder = remainder * radix - limb
                    total[index] += weight * limb
                    checksum = (checksum + limb * get_coefficient(index)) % CHECKSUM_MODULUS
        run_start += run[0]
    return int(checksum)


def add_exact_values(
    total: IntVector,
    delta: EncodedDelta,
    indices: IntVector,
    divisor: float,
    bit_count: int,
    weight: int,
) -> int:
    """Add `weight * delta[indices] / divisor` to the end of `total`, in limbs of `bit_count` bits.

    `indices` ascend, and no value exceeds `divisor`. Returns the unweighted checksum.
    """
    tile = np.empty(_TILE_SIZE, np.float32)
    return _add_limbs(total, *delta, indices, float(divisor), 2.0**bit_count, weight, tile)


@compile_loop
def _compute_half_checksums(total: IntVector) -> tuple[int, int]:
    high = low = np.int64(0)
    for start in range(0, total.size, _TILE_SIZE):
        tile = total[start : start + _TILE_SIZE]
        for offset in range(tile.size):
            coefficient = get_coefficient(start + offset)
            high += (tile[offset] >> 32) * coefficient
            low += (tile[offset] & 0xFFFFFFFF) * coefficient
        high %= CHECKSUM_MODULUS
        low %= CHECKSUM_MODULUS
    return int(high), int(low)


def compute_checksum(total: IntVector) -> int:
    """Return the dot product of `total` and the coefficients, modulo `CHECKSUM_MODULUS`."""
    high, low = _compute_half_checksums(total)
    return ((high << 32) + low) % CHECKSUM_MODULUS


def compile_kernels() -> None:
    """Compile every loop now, so that no request waits for the compiler."""
    total, delta = np.zeros(1, np.int64), wrap_vector(np.zeros(1, np.float32))
    find_invalid_scale(*delta)
    add_fixed_point(total, [delta], [compute_norm(delta)], [1])
    delta.compute_dot_product(np.zeros(1, np.float32))
    add_exact_values(total, delta, total[:0], 1.0, 1, 1)
    compute_checksum(total)
