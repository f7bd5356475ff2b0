"""Compiled loops over a flat parameter vector.

No loop uses fast-math, so every processor computes the same bits.
"""

import numba
import numpy as np

from rookfl.core.tensors import FloatVector, IntVector

# A prime modulus detects errors in the high bits, which a power of two can cancel. This prime is
# the largest below 2**53, so a checksum is exact in every JSON parser.
CHECKSUM_MODULUS = 2**53 - 111

# 1,024 products of a 32-bit value and a 20-bit coefficient cannot overflow int64.
_BLOCK_SIZE = 1024


@numba.njit(inline="always")
def _get_coefficient(index: int) -> np.int64:
    """Return the checksum's pseudo-random coefficient for `index`, in 1..2**20."""
    mixed = np.uint32(np.uint32(index) * np.uint32(0x9E3779B1))
    mixed = np.uint32(np.uint32(mixed ^ (mixed >> np.uint32(15))) * np.uint32(0x85EBCA6B))
    return np.int64(mixed >> np.uint32(12)) + 1


@numba.njit(nogil=True, cache=True)
def compute_norm(delta: FloatVector) -> float:
    """Return the L2 norm. It is finite exactly when every value is finite."""
    # One partial sum per block position vectorizes without reordering any addition.
    partial_sums = np.zeros(_BLOCK_SIZE)
    for start in range(0, delta.size, _BLOCK_SIZE):
        block = delta[start : start + _BLOCK_SIZE]
        for offset in range(block.size):
            value = np.float64(block[offset])
            partial_sums[offset] += value * value
    return float(np.sqrt(partial_sums.sum()))


@numba.njit(nogil=True, cache=True)
def add_fixed_point(total: IntVector, delta: FloatVector, scale: float, weight: int) -> int:
    """Add `weight * rint(delta * scale)` to `total`, and return the unweighted checksum."""
    checksum = np.int64(0)
    for start in range(0, delta.size, _BLOCK_SIZE):
        delta_block = delta[start : start + _BLOCK_SIZE]
        total_block = total[start : start + _BLOCK_SIZE]
        for offset in range(delta_block.size):
            value = np.int64(np.rint(np.float64(delta_block[offset]) * scale))
            total_block[offset] += weight * value
            checksum += value * _get_coefficient(start + offset)
        checksum %= CHECKSUM_MODULUS
    return int(checksum)


@numba.njit(nogil=True, cache=True)
def _compute_32_bit_checksum(values: IntVector) -> int:
    checksum = np.int64(0)
    for start in range(0, values.size, _BLOCK_SIZE):
        block = values[start : start + _BLOCK_SIZE]
        for offset in range(block.size):
            checksum += block[offset] * _get_coefficient(start + offset)
        checksum %= CHECKSUM_MODULUS
    return int(checksum)


def compute_checksum(total: IntVector) -> int:
    """Return the dot product of `total` and the coefficients, modulo `CHECKSUM_MODULUS`."""
    high = _compute_32_bit_checksum(total >> 32)
    low = _compute_32_bit_checksum(total & 0xFFFFFFFF)
    return ((high << 32) + low) % CHECKSUM_MODULUS


def compile_kernels() -> None:
    """Compile every loop now, so that no request waits for the compiler."""
    total, delta = np.zeros(1, np.int64), np.zeros(1, np.float32)
    add_fixed_point(total, delta, compute_norm(delta), 1)
    compute_checksum(total)
