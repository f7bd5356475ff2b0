"""The layout of a secure round's int64 sum, and the removal of its masks.

The sum has the body of each slice, then the low 32 bits of the tail words, then their high bits.
"""

from typing import NamedTuple

import numpy as np

from rookfl.core.masking.descriptor import Descriptor
from rookfl.tensors import IntVector
from rookfl.tensors.keystream import Words

_HALF_BIT_COUNT = 32


class MaskSums(NamedTuple):
    """The sums of both masks of every listed update. Each has one row per slice."""

    words: Words
    tails: Words


def get_sum_length(descriptor: Descriptor) -> int:
    return descriptor.slice_count * descriptor.value_count + 2 * descriptor.tail_count


def split_tail_words(tail: Words) -> Words:
    """Return the last values that an update adds to the sum, which cannot overflow it."""
    return np.concatenate([tail, tail >> _HALF_BIT_COUNT]).astype(np.uint32)


def remove_masks(
    descriptor: Descriptor, total: IntVector, mask_sums: MaskSums
) -> tuple[IntVector, IntVector]:
    """Return the signed sums of the bodies, one row per slice, and the sum of all tails."""
    body_count = descriptor.slice_count * descriptor.value_count
    half = 1 << (descriptor.bits - 1)
    bodies = total[:body_count].reshape(mask_sums.words.shape) + half
    np.subtract(bodies, mask_sums.words, out=bodies, dtype=np.int64)
    bodies &= 2 * half - 1
    bodies -= half
    return bodies, unmask_tail(descriptor, total, mask_sums)


def unmask_tail(descriptor: Descriptor, total: IntVector, mask_sums: MaskSums) -> IntVector:
    body_count = descriptor.slice_count * descriptor.value_count
    low, high = total[body_count:].view(np.uint64).reshape(2, -1)
    tail: Words = low + (high << _HALF_BIT_COUNT) - mask_sums.tails.sum(axis=0, dtype=np.uint64)
    return tail.view(np.int64)
