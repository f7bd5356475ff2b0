"""Writes the difference between two int8 files (docs/protocol.md, "Differences").

Blocks are ordered by the size of their residuals, so that each DEFLATE block has a Huffman table
that fits its symbols. One kernel does all but the compression, because a thread must wait for the
GIL after every call, and a busy event loop makes each wait long (journal/difference-downloads.md).
"""

import math
import zlib

import numpy as np
from numpy.typing import NDArray

from rookfl.protocol.differences import FACTOR_BITS, MAX_FACTOR, ROW_SIZE, Bytes, Codes
from rookfl.protocol.encodings import parse_quantization
from rookfl.system.jit.lazy_numba import njit
from rookfl.tensors import LENGTH_SIZE, encode_tensors, get_header, get_tensor_entries
from rookfl.tensors.quantization import BLOCK_SIZE, SCALE_BYTES

# Modulo 256, a multiplication by this divides by 3.
_INVERSE_OF_THREE = 171
# Fewer blocks do not pay for a Huffman table of their own.
_MIN_GROUP_SIZE = 128
# Fewer residual bytes than this share one Huffman table.
_MIN_SPLIT_SIZE = 2**16
# DEFLATE with a window of 32 KiB (RFC 1950).
_ZLIB_HEADER = b"\x78\x01"


def has_same_layout(content: bytes, base: bytes) -> bool:
    """Return whether the file `base` is a useful base of a difference to the file `content`."""
    return len(content) == len(base) and get_header(content) == get_header(base)


def encode_difference(content: bytes, base: bytes | None = None) -> bytes:
    """Return the difference from `base`, which has the same size, to the valid file `content`."""
    base = bytes(len(content)) if base is None else base
    if len(base) != len(content):
        raise ValueError(f"base has {len(base)} bytes; content has {len(content)}")
    ranges = _find_int8_ranges(content)
    head, residuals, offsets, plain_bytes = _encode_sections(
        np.frombuffer(content, np.uint8), np.frombuffer(base, np.uint8), ranges
    )
    layout = np.array([len(ranges), *ranges.flat], "<u4").view(np.uint8)
    if residuals.size < _MIN_SPLIT_SIZE:
        sections = [[np.concatenate([layout, head]), residuals, plain_bytes], [], []]
    else:
        planes = np.split(head, SCALE_BYTES + 1)
        sections = [[layout, *planes], np.split(residuals, np.unique(offsets)), [plain_bytes]]
    parts, checksum = [_ZLIB_HEADER], zlib.adler32(b"")
    # Z_RLE finds only runs, such as an unchanged tensor's. Many residuals have no repeated strings.
    for spans, strategy in zip(
        sections, (zlib.Z_RLE, zlib.Z_HUFFMAN_ONLY, zlib.Z_RLE), strict=True
    ):
        compressor = zlib.compressobj(wbits=-zlib.MAX_WBITS, memLevel=9, strategy=strategy)
        for span in filter(len, spans):
            parts += compressor.compress(span.data), compressor.flush(zlib.Z_BLOCK)
            checksum = zlib.adler32(span.data, checksum)
        # The next compressor starts at a byte boundary.
        parts += [compressor.flush(zlib.Z_SYNC_FLUSH)] if spans else []
    return b"".join([*parts, compressor.flush(), checksum.to_bytes(4)])


def compile_encoder_kernels() -> None:
    encode_difference(encode_tensors({}))


def _find_int8_ranges(content: bytes) -> NDArray[np.int64]:
    """Return one row per int8 tensor: its offset in the file, and its number of blocks."""
    header = get_header(content)
    quantization = parse_quantization(header)
    names = quantization.shapes if quantization and quantization.encoding == "int8" else ()
    entries = get_tensor_entries(content)
    offsets = sorted(entries[name].data_offsets for name in names)
    data_offset = LENGTH_SIZE + len(header)
    ranges = [(data_offset + start, (stop - start) // ROW_SIZE) for start, stop in offsets]
    return np.array(ranges, np.int64).reshape(-1, 2)


@njit(cache=True, nogil=True, error_model="numpy")
def _encode_sections(
    content: Bytes, base: Bytes, ranges: NDArray[np.int64]
) -> tuple[Bytes, Bytes, NDArray[np.int64], Bytes]:
    """Return the scales and classes, the residuals, each class's offset, and the other bytes."""
    block_count = 0
    for index in range(len(ranges)):
        block_count += ranges[index, 1]
    head = np.empty((SCALE_BYTES + 1) * block_count, np.uint8)
    classes = head[SCALE_BYTES * block_count :]
    residuals = np.empty((block_count, BLOCK_SIZE), np.int8)
    plain_bytes = np.empty(content.size - ROW_SIZE * block_count, np.uint8)
    offset = block = 0
    for index in range(len(ranges) + 1):
        start = ranges[index, 0] if index < len(ranges) else content.size
        for position in range(offset, start):
            plain_bytes[position - ROW_SIZE * block] = content[position] ^ base[position]
        offset = start
        for _ in range(ranges[index, 1] if index < len(ranges) else 0):
            row, base_row = content[offset : offset + ROW_SIZE], base[offset : offset + ROW_SIZE]
            change = _read_scale_bits(row) - _read_scale_bits(base_row)
            for plane in range(SCALE_BYTES):
                head[plane * block_count + block] = change >> 8 * plane & 255
            classes[block] = _compute_residuals(row, base_row, residuals[block])
            offset, block = offset + ROW_SIZE, block + 1
    packed, offsets = _pack_residuals(residuals, classes)
    return head, packed, offsets, plain_bytes


@njit(inline="always")
def _read_scale_bits(row: Bytes) -> int:
    return int(np.int64(row[0]) | row[1] << 8 | row[2] << 16 | row[3] << 24)


@njit(inline="always", error_model="numpy")
def _compute_residuals(row: Bytes, base_row: Bytes, residuals: Codes) -> int:
    """Return the row's class, whose high half is the bit length of the residuals' magnitudes."""
    codes, base_codes = row[SCALE_BYTES:], base_row[SCALE_BYTES:]
    phase, lowest, highest = int(np.int8(codes[0])) % 3, np.int8(127), np.int8(-128)
    for index in range(BLOCK_SIZE):
        quotient = np.int8((codes[index] - phase) * _INVERSE_OF_THREE)
        lowest, highest = min(lowest, quotient), max(highest, quotient)
    # Only a multiple of 3 has such a small quotient. A block of one value needs no stride.
    lattice, stride, inverse = phase + 1, 3, _INVERSE_OF_THREE
    if not -43 <= lowest < highest <= 42:
        lattice, stride, inverse, phase = 0, 1, 1, 0
    scale = np.float64(np.uint32(_read_scale_bits(row)).view(np.float32))
    base_scale = np.float64(np.uint32(_read_scale_bits(base_row)).view(np.float32))
    ratio = np.floor(base_scale / scale * (1 << FACTOR_BITS) / stride)
    factor = np.int32(ratio if 0 < ratio < MAX_FACTOR else 0)
    offset = np.int32((1 << FACTOR_BITS - 1) - phase * ((1 << FACTOR_BITS) // 3))
    combined, total = np.uint8(0), np.int32(0)
    for index in range(BLOCK_SIZE):
        prediction = np.int32(np.int8(base_codes[index]) * factor + offset)
        error = (codes[index] - phase) * inverse - (prediction >> FACTOR_BITS)
        residual = np.int8(-error if prediction & 1 << FACTOR_BITS - 1 else error)
        residuals[index] = residual
        # Zigzag coding: 0, -1, 1, -2 become 0, 1, 2, 3.
        magnitude = np.uint8(residual + residual ^ residual >> 7)
        combined, total = np.uint8(combined | magnitude), np.int32(total + magnitude)
    width_index = int(combined > 0) + int(combined > 3) + int(combined > 15)
    return math.frexp(float(total))[1] << 4 | lattice << 2 | width_index


@njit(inline="always")
def _pack_residuals(residuals: Codes, classes: Bytes) -> tuple[Bytes, NDArray[np.int64]]:
    """Merge the rare `classes` in place. Return the residuals by class, and each class's offset."""
    counts, offsets = np.zeros(256, np.int64), np.zeros(257, np.int64)
    for block_class in classes:
        counts[block_class] += 1
    for block in range(len(classes)):
        if counts[classes[block]] < _MIN_GROUP_SIZE:
            classes[block] &= 15
        offsets[classes[block] + 1] += BLOCK_SIZE * _get_width(classes[block]) // 8
    for block_class in range(256):
        offsets[block_class + 1] += offsets[block_class]
    packed, class_offsets = np.zeros(offsets[256], np.uint8), offsets.copy()
    for block in range(len(classes)):
        width, start = _get_width(classes[block]), offsets[classes[block]]
        size = BLOCK_SIZE * width // 8
        output = packed[start : start + size]
        for field in range(8 // width if width else 0):
            values = residuals[block, field * size :]
            for index in range(size):
                output[index] |= (values[index] & (1 << width) - 1) << width * field
        offsets[classes[block]] += size
    return packed, class_offsets


@njit(inline="always")
def _get_width(block_class: int) -> int:
    return 1 << (block_class & 3) & ~1
