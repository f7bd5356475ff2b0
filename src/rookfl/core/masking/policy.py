"""The smallest sums that a key holder unmasks. Only its own node file sets them."""

import operator
from collections import defaultdict
from collections.abc import Collection, Iterable
from typing import Annotated

from msgspec import Meta, Struct, structs

from rookfl.core.masking.endorsements import ListedUpdate

_Minimum = Annotated[int, Meta(ge=1, le=2**31)]


class SliceTotals(Struct, frozen=True, array_like=True):
    update_count: int = 0
    # Both can exceed 64 bits.
    weight: float = 0.0
    square_weight: float = 0.0

    def __add__(self, other: "SliceTotals") -> "SliceTotals":
        return SliceTotals(*map(operator.add, structs.astuple(self), structs.astuple(other)))


def sum_weights(weights: Collection[int]) -> SliceTotals:
    return SliceTotals(len(weights), float(sum(weights)), float(sum(w * w for w in weights)))


def sum_weights_by_slice(updates: Iterable[tuple[int, int]]) -> dict[int, SliceTotals]:
    """Each update is its slice index and its weight. The result is by ascending slice index."""
    weights = defaultdict(list)
    for slice_index, weight in updates:
        weights[slice_index].append(weight)
    return {index: sum_weights(items) for index, items in sorted(weights.items())}


class HolderPolicy(Struct, frozen=True, forbid_unknown_fields=True):
    min_update_count: _Minimum = 1000
    # Of each slice that has an update.
    min_slice_update_count: _Minimum = 150
    # The square of a slice's total weight, divided by the sum of its squared weights.
    min_effective_size: _Minimum = 25

    def find_violation(self, updates: Collection[ListedUpdate]) -> str | None:
        if len(updates) < (minimum := self.min_update_count):
            return f"the list has {len(updates)} updates; min_update_count is {minimum}"
        slices = sum_weights_by_slice((update.slice_index, update.weight) for update in updates)
        for slice_index, totals in slices.items():
            if violation := self.find_slice_violation(totals):
                return f"slice {slice_index} has {violation}"
        return None

    def find_slice_violation(self, totals: SliceTotals) -> str | None:
        count, square, square_sum = totals.update_count, totals.weight**2, totals.square_weight
        if count < self.min_slice_update_count:
            return f"{count} updates; min_slice_update_count is {self.min_slice_update_count}"
        if square < self.min_effective_size * square_sum:
            return (
                f"an effective size of {square / square_sum:.1f}; "
                f"min_effective_size is {self.min_effective_size}"
            )
        return None


def combine_policies(policies: Iterable[HolderPolicy]) -> HolderPolicy:
    """Return the weakest policy that implies all of `policies`."""
    return HolderPolicy(*map(max, zip(*map(structs.astuple, policies), strict=True)))
