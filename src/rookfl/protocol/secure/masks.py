"""Vectors of words modulo a power of two: masks, their linear checksum and their wire layout."""

from collections.abc import Iterable
from functools import lru_cache
from typing import NamedTuple

import numpy as np

from rookfl.core.masking.descriptor import CHECKSUM_LENGTH, Descriptor, MaskingError
from rookfl.system.serialization.hashing import hash_parts
from rookfl.tensors.keystream import Words, expand_key

TAIL_DTYPE = np.dtype("<u8")


class Vector(NamedTuple):
    """Only the low `bits` of `words` count. Sums wrap around in each array's dtype."""

    words: Words
    tail: Words


class CheckedVector(NamedTuple):
    """`checksum` has `CHECKSUM_LENGTH` words and one tail word."""

    values: Vector
    checksum: Vector


def get_word_dtype(bits: int) -> np.dtype[np.uint16 | np.uint32]:
    return np.dtype("<u2" if bits <= 16 else "<u4")


def get_sums_size(descriptor: Descriptor) -> int:
    """Return the bytes of a key holder's mask sums, which have one `Vector` per slice."""
    word_size = descriptor.value_count * get_word_dtype(descriptor.bits).itemsize
    return descriptor.slice_count * (word_size + descriptor.tail_count * TAIL_DTYPE.itemsize)


def expand_mask(descriptor: Descriptor, seed: bytes) -> CheckedVector:
    return _split_checksum(*_expand_vector(descriptor, "mask", seed))


def mask_values(descriptor: Descriptor, values: Vector, seeds: Iterable[bytes]) -> CheckedVector:
    """Return `values` and their checksum, plus the mask of each seed."""
    checksum = _compute_checksum(_create_coefficients(descriptor), values)
    words, tail = map(np.concatenate, zip(values, checksum, strict=True))
    for seed in seeds:
        mask = _expand_vector(descriptor, "mask", seed)
        words += mask.words
        tail += mask.tail
        del mask
    return _split_checksum(words, tail)


def compute_residual(descriptor: Descriptor, vector: CheckedVector) -> bytes:
    """Return the checksum of `vector.values` minus `vector.checksum`, which is linear.

    A mask's residual is uniform, because its `checksum` words are used for nothing else.
    """
    expected = _compute_checksum(_get_server_coefficients(descriptor), vector.values)
    actual = vector.checksum
    return _encode_residual(descriptor, expected.words - actual.words, expected.tail - actual.tail)


def add_residuals(descriptor: Descriptor, residuals: Iterable[bytes]) -> bytes:
    """For the residuals of a report's two masks, return that of the correctly masked report."""
    words = np.zeros(CHECKSUM_LENGTH, get_word_dtype(descriptor.bits))
    tail = np.zeros(1, TAIL_DTYPE)
    for residual in residuals:
        if len(residual) != words.nbytes + tail.nbytes:
            raise MaskingError(f"a residual has {len(residual)} bytes")
        words += np.frombuffer(residual, words.dtype, CHECKSUM_LENGTH)
        tail += np.frombuffer(residual, TAIL_DTYPE, 1, words.nbytes)
    return _encode_residual(descriptor, words, tail)


def get_packed_size(descriptor: Descriptor) -> int:
    word_size = (descriptor.value_count + CHECKSUM_LENGTH) * descriptor.bits // 8
    return word_size + (descriptor.tail_count + 1) * TAIL_DTYPE.itemsize


def pack_vector(descriptor: Descriptor, vector: CheckedVector) -> list[memoryview]:
    """Return the tail, then byte 0 of every word, byte 1 and so on, then the remaining bits."""
    columns = [part.words.view(np.uint8).reshape(len(part.words), -1).T for part in vector]
    byte_count, width = divmod(descriptor.bits, 8)
    indices = range(byte_count + bool(width))
    planes = [np.concatenate([part[index] for part in columns]) for index in indices]
    if width:
        rows = planes.pop().reshape(8 // width, -1)
        rows &= 2**width - 1
        for index in range(1, len(rows)):
            rows[0] |= rows[index] * 2 ** (width * index)
        planes.append(rows[0])
    return [part.data for part in (vector.values.tail, vector.checksum.tail, *planes)]


def unpack_vector(descriptor: Descriptor, content: bytes | memoryview) -> CheckedVector:
    """`content` has `get_packed_size` bytes. Every word of the result is below 2^`bits`."""
    tail = np.frombuffer(content, TAIL_DTYPE, descriptor.tail_count + 1).copy()
    packed = np.frombuffer(content, np.uint8, offset=tail.nbytes)
    count = descriptor.value_count + CHECKSUM_LENGTH
    byte_count, width = divmod(descriptor.bits, 8)
    planes = list(packed[: byte_count * count].reshape(byte_count, count))
    if width:
        rest = packed[byte_count * count :]
        planes.append(
            np.concatenate([rest >> shift & 2**width - 1 for shift in range(0, 8, width)])
        )
    words = planes.pop().astype(get_word_dtype(descriptor.bits))
    for plane in reversed(planes):
        words <<= 8
        words |= plane
    return _split_checksum(words, tail)


def _split_checksum(words: Words, tail: Words) -> CheckedVector:
    values = Vector(words[:-CHECKSUM_LENGTH], tail[:-1])
    return CheckedVector(values, Vector(words[-CHECKSUM_LENGTH:], tail[-1:]))


def _expand_vector(descriptor: Descriptor, label: str, seed: bytes) -> Vector:
    dtype = get_word_dtype(descriptor.bits)
    tail_size = (descriptor.tail_count + 1) * TAIL_DTYPE.itemsize
    size = tail_size + (descriptor.value_count + CHECKSUM_LENGTH) * dtype.itemsize
    stream = expand_key(hash_parts(label, descriptor.digest, seed), size, np.uint8)
    return Vector(stream[tail_size:].view(dtype), stream[:tail_size].view(TAIL_DTYPE))


def _create_coefficients(descriptor: Descriptor) -> Vector:
    """They are odd, so a change of any one word changes the checksum."""
    words, tail = _split_checksum(*_expand_vector(descriptor, "checksum", b"")).values
    words |= 1
    return Vector(words.reshape(-1, CHECKSUM_LENGTH), np.bitwise_or(tail, 1))


# An entry is up to the size of the model, so a device keeps none.
_get_server_coefficients = lru_cache(maxsize=4)(_create_coefficients)


def _compute_checksum(coefficients: Vector, values: Vector) -> Vector:
    words = np.einsum("ij,ij->j", values.words.reshape(-1, CHECKSUM_LENGTH), coefficients.words)
    return Vector(words, (values.tail * coefficients.tail).sum(keepdims=True))


def _encode_residual(descriptor: Descriptor, words: Words, tail: Words) -> bytes:
    return bytes((words & 2**descriptor.bits - 1).tobytes() + tail.tobytes())
