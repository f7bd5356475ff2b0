"""A masked update as an addend of the exact sum. `core/secure/sums.py` has the sum's layout."""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from msgspec import UNSET, Struct, UnsetType

from rookfl.core.aggregation.kernels import CHECKSUM_MODULUS, compile_loop, get_coefficient
from rookfl.core.aggregation.planning import estimate_work
from rookfl.core.config import JobConfig
from rookfl.core.masking.endorsements import ListedUpdate
from rookfl.core.masking.policy import SliceTotals, sum_weights_by_slice
from rookfl.core.records.manifest import RoundPlan, UpdateEntry
from rookfl.core.secure.slices import select_slice
from rookfl.core.secure.sums import split_tail_words
from rookfl.tensors import IntVector
from rookfl.tensors.keystream import Words

# 1,024 products of a 32-bit word and a 20-bit coefficient cannot overflow int64.
_TILE_SIZE = 1024


class SealedSeeds(Struct, frozen=True, array_like=True):
    """What a key holder needs to unmask an update that it has missed."""

    header: bytes
    # By holder index.
    envelopes: dict[int, bytes]


class MaskedUpdate(NamedTuple):
    """The device has already multiplied `words` by its weight."""

    listed: ListedUpdate
    seeds: SealedSeeds
    words: Words
    tail: Words

    def create_entry(
        self,
        config: JobConfig,
        pseudonym: str,
        stratum: str,
        example_count: int,
        arrival_seconds: float,
        device_class: int,
    ) -> UpdateEntry:
        step_count, text_class = estimate_work(config, example_count, device_class)
        return UpdateEntry(
            pseudonym,
            self.listed.update_id,
            stratum,
            min(example_count, config.max_example_count),
            self.listed.weight,
            norm=0.0,
            scale=0.0,
            checksum=0,
            arrival_seconds=arrival_seconds,
            step_count=step_count,
            device_class=device_class,
            text_class=text_class,
        )

    def add_words(self, total: IntVector) -> int:
        """Return the entry's checksum: that of the words over the weight, as for a plain update."""
        halves = split_tail_words(self.tail)
        start, tail_start = self.listed.slice_index * self.words.size, total.size - halves.size
        # The compiled loop does not check bounds.
        if start + self.words.size > tail_start:
            raise ValueError(
                f"the slice ends at {start + self.words.size}; the limit is {tail_start}"
            )
        checksum = _add_words(total, self.words, start) + _add_words(total, halves, tail_start)
        return checksum * pow(self.listed.weight, -1, CHECKSUM_MODULUS) % CHECKSUM_MODULUS


def sum_slice_weights(
    plan: RoundPlan, entries: Iterable[UpdateEntry]
) -> dict[int, SliceTotals] | UnsetType:
    if not plan.secure:
        return UNSET
    return sum_weights_by_slice(
        (select_slice(plan.secure, entry.pseudonym, entry.stratum), entry.weight)
        for entry in entries
    )


@compile_loop
def _add_words(total: IntVector, words: Words, start: int) -> int:
    checksum = np.int64(0)
    for offset in range(0, words.size, _TILE_SIZE):
        tile = words[offset : offset + _TILE_SIZE]
        target = total[start + offset : start + offset + tile.size]
        for index in range(tile.size):
            word = np.int64(tile[index])
            target[index] += word
            checksum += word * get_coefficient(start + offset + index)
        checksum %= CHECKSUM_MODULUS
    return int(checksum)


def compile_masked_kernels() -> None:
    for dtype in (np.uint16, np.uint32):
        _add_words(np.zeros(1, np.int64), np.zeros(1, dtype), 0)
