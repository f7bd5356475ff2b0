"""The smallest sums that a key holder unmasks. Only its own node file sets them.

Operator commands import this module and must not load NumPy, so `combinations` is imported lazily.
"""

import operator
import statistics
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Annotated

from msgspec import Meta, Struct, structs

from rookfl.core.masking.endorsements import ListedUpdate

# Starts every refusal that follows from an earlier list.
OVERLAP_REASON = "the list differs from an earlier one of the same model"

# A device's largest share of a difference's squared weights, times `min_effective_size`.
_MAX_SHARE_FACTOR = 4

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

    def find_overlap_violation(
        self, earlier_weights: Mapping[int, int], weights: Mapping[int, int]
    ) -> str | None:
        """Check the difference of two sums of one model, whose weights are by device.

        A device sends nearly the same delta twice, so that difference is a weighted sum too.
        """
        shared = weights.keys() & earlier_weights.keys()
        if not shared:
            return None
        # Scaling the sums by this pair of weights cancels the typical device.
        _, key = statistics.median_low((weights[k] / earlier_weights[k], k) for k in shared)
        differences = [
            abs(weights.get(k, 0) * earlier_weights[key] - earlier_weights.get(k, 0) * weights[key])
            for k in weights.keys() | earlier_weights.keys()
        ]
        square, square_sum = sum(differences) ** 2, sum(item * item for item in differences)
        if square >= self.min_effective_size * square_sum:
            return self._find_share_violation([earlier_weights, weights])
        return self._format_overlap(f" by an effective size of {square / square_sum:.1f}")

    def find_combination_violation(
        self, earlier_lists: Sequence[Mapping[int, int]], weights: Mapping[int, int]
    ) -> str | None:
        """Check three or more sums of one model, such as that of a fleet and its two halves."""
        from rookfl.core.masking.combinations import estimate_min_effective_size

        if len(earlier_lists) <= 1 or all(map(weights.keys().isdisjoint, earlier_lists)):
            return None
        size = estimate_min_effective_size([*earlier_lists, weights])
        if size >= self.min_effective_size:
            return self._find_share_violation([*earlier_lists, weights])
        return self._format_overlap(
            f", in a combination with others, by an effective size of {size:.1f}"
        )

    def find_clipping_violation(
        self, earlier_weights: Mapping[int, int], weights: Mapping[int, int]
    ) -> str | None:
        """Check two sums whose clipping or training differs, which may change a single update."""
        return self.find_residual_violation([earlier_weights], weights)

    def find_residual_violation(
        self, earlier_lists: Sequence[Mapping[int, int]], weights: Mapping[int, int]
    ) -> str | None:
        """Check that no combination of `earlier_lists` cancels nearly all of `weights`."""
        from rookfl.core.masking.combinations import compute_difference_size

        if all(map(weights.keys().isdisjoint, earlier_lists)):
            return None
        size = compute_difference_size(earlier_lists, weights)
        if self.can_hide_update(size):
            return None
        return self._format_overlap(
            f" in its clip norm or other settings, and in the weight of {size:.1f} devices"
        )

    def can_hide_update(self, other_update_count: float) -> bool:
        return 1 + _MAX_SHARE_FACTOR * other_update_count >= self.min_effective_size

    def _find_share_violation(self, weight_lists: Sequence[Mapping[int, int]]) -> str | None:
        """Many small weights raise an effective size, but they do not hide one large weight."""
        from rookfl.core.masking.combinations import find_excessive_share

        share = find_excessive_share(weight_lists, _MAX_SHARE_FACTOR / self.min_effective_size)
        detail = f", and one device has {share:.0%} of the squared difference"
        return self._format_overlap(detail) if share else None

    def _format_overlap(self, detail: str) -> str:
        return (
            f"{OVERLAP_REASON}{detail}; "
            f"min_effective_size is {self.min_effective_size}, so lower cohort_size and quorum"
        )


def combine_policies(policies: Iterable[HolderPolicy]) -> HolderPolicy:
    """Return the weakest policy that implies all of `policies`."""
    return HolderPolicy(*map(max, zip(*map(structs.astuple, policies), strict=True)))
