"""Which values of a delta each slice holds (journal/secure-encoding.md).

A tensor with the stride 4 is averaged over a quarter of the devices. A small tensor gets a smaller
stride, because it gains as much precision as a large one for fewer bytes.
"""

import heapq
import math
from collections.abc import Iterator, Sequence
from typing import NamedTuple

from rookfl.core.config import PositiveInt
from rookfl.core.devices.selection import split_stratum
from rookfl.core.masking.descriptor import CHECKSUM_LENGTH
from rookfl.core.records.secure import SecurePlan

# A slice has at most twice its even share of the values, and at most half of them.
_MAX_SHARE_RATIO = 2
_MAX_FRACTION = 0.5
_POSITION_COUNT = 2**16


class Segment(NamedTuple):
    """Slice `i` holds the values of this tensor whose offset is `i` modulo `stride`."""

    length: PositiveInt
    stride: PositiveInt

    @property
    def max_selected_count(self) -> int:
        return math.ceil(self.length / self.stride)


def get_slice_index(pseudonym: str, slice_count: int) -> int:
    """Return the slice of the member with this hexadecimal pseudonym."""
    return int(pseudonym, 16) % slice_count


def select_slice(secure: SecurePlan, pseudonym: str, stratum: str) -> int:
    """Like `get_slice_index`, for a round of any task."""
    if not (locales := secure.slice_locales):
        return get_slice_index(pseudonym, secure.slice_count)
    locale = split_stratum(stratum)[0]
    pool_index, fractions = len(locales) - 1, secure.pooled_fractions or ()
    index = locales.index(locale) if locale in locales else pool_index
    if index >= len(fractions):
        return index
    position = get_slice_index(pseudonym, _POSITION_COUNT) / _POSITION_COUNT
    return pool_index if position < fractions[index] else index


def plan_segments(lengths: Sequence[int], slice_count: int, is_private: bool) -> list[Segment]:
    """Every stride divides `slice_count`. The noise of a private job assumes equal strides."""
    segments = [Segment(length, slice_count) for length in lengths if length]
    fraction = 0 if is_private else min(_MAX_FRACTION, _MAX_SHARE_RATIO / slice_count)
    spare_count = fraction * sum(lengths) - sum(item.max_selected_count for item in segments)
    # A lower stride adds about length / stride values, and removes a variance of about stride.
    queue = [(item.length / slice_count**2, index) for index, item in enumerate(segments)]
    heapq.heapify(queue)
    while queue:
        _, index = heapq.heappop(queue)
        segment = segments[index]
        if strides := [n for n in range(1, segment.stride) if slice_count % n == 0]:
            denser = Segment(segment.length, strides[-1])
            added_count = denser.max_selected_count - segment.max_selected_count
            if added_count <= spare_count:
                segments[index], spare_count = denser, spare_count - added_count
                heapq.heappush(queue, (denser.length / denser.stride**2, index))
    return segments


def get_body_length(segments: Sequence[Segment]) -> int:
    """Return the values of a slice, which ends with zeros."""
    count = sum(segment.max_selected_count for segment in segments)
    return CHECKSUM_LENGTH * math.ceil(count / CHECKSUM_LENGTH)


def iterate_spans(segments: Sequence[Segment], slice_index: int) -> Iterator[tuple[slice, slice]]:
    """Yield each segment's selected values in the flat delta, and their indices in the slice."""
    start = offset = 0
    for length, stride in segments:
        first, stop = start + slice_index % stride, start + length
        count = len(range(first, stop, stride))
        yield slice(first, stop, stride), slice(offset, offset + count)
        start, offset = stop, offset + count
