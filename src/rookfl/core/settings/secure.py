"""The `[secure_aggregation]` table of a job's configuration."""

from typing import Annotated, Literal

from msgspec import Meta

from rookfl.core.settings.base import Settings

# A slice's sum must hide each update, and its mean must be precise (journal/secure-encoding.md).
_MIN_SLICE_QUORUM = 750
_DEFAULT_SLICE_COUNT = 4
# The noise grows with the root of the slice count.
_PRIVATE_SLICE_COUNT = 2
# A round uses the larger word size if the smaller one cannot guarantee its precision.
MIN_BIT_COUNT, MAX_BIT_COUNT = 24, 32


class SecureAggregationConfig(Settings, frozen=True):
    """A device uploads one of `slice_count` parts of its delta."""

    slice_count: Literal["auto"] | Annotated[int, Meta(ge=1, le=8)] = "auto"
    # Applies only to rounds of format 4.
    bit_count: Literal[12, 16, 20, 24] = 16

    def get_slice_count(self, quorum: int, is_private: bool) -> int:
        if self.slice_count != "auto":
            return self.slice_count
        limit = _PRIVATE_SLICE_COUNT if is_private else _DEFAULT_SLICE_COUNT
        return min(limit, max(1, quorum // _MIN_SLICE_QUORUM))

    def describe_encoding(self, quorum: int, is_private: bool) -> str:
        slice_count = self.get_slice_count(quorum, is_private)
        slices = "1 slice" if slice_count == 1 else f"{slice_count} slices"
        bits = f"at most {MAX_BIT_COUNT}" if is_private else f"{MIN_BIT_COUNT} or {MAX_BIT_COUNT}"
        return f"{slices}, {bits} bits per value"
