"""The noise that key holders add to a sum, and its budget (journal/holder-noise.md)."""

import math
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from rookfl.core.masking.descriptor import SEED_COUNT
from rookfl.system.serialization.hashing import hash_parts

TRAINING_SERIES, EVALUATION_SERIES = "training", "evaluation"
MAX_SUM_COUNT = 10_000
# The standard deviation of `correlate_noise`'s result, over that of its input, is below this.
_CORRELATED_FACTOR = 1.14
# Above what any `PrivacyConfig` needs.
_MAX_NOISE_MULTIPLIER = 2**16

_SumCount = Annotated[int, Meta(ge=1, le=MAX_SUM_COUNT)]
_SeriesName = Annotated[str, Meta(max_length=64)]


class NoiseSeries(Struct, frozen=True):
    """Sums with the indices 1 to `sum_count`. Key holders release each index at most once."""

    sum_count: _SumCount
    # A device is in at most one of this many consecutive indices.
    separation: _SumCount
    # The standard deviation of one pair's independent noise, over a device's largest norm.
    noise_multiplier: Annotated[float, Meta(gt=0, le=_MAX_NOISE_MULTIPLIER)]
    # Later noise cancels earlier noise, which suits sums that are added up.
    is_correlated: bool = False

    @property
    def independent_multiplier(self) -> float:
        """Like `noise_multiplier`, for the noise of both pairs."""
        return math.sqrt(SEED_COUNT) * self.noise_multiplier

    @property
    def total_multiplier(self) -> float:
        """Like `independent_multiplier`, with the earlier noise that a sum cancels."""
        return (_CORRELATED_FACTOR if self.is_correlated else 1.0) * self.independent_multiplier


class NoiseBudget(Struct, frozen=True):
    """All that key holders may ever release under one job ID. Its first sum fixes it.

    A budget that each sum charged freely could be exceeded by half, because each holder may miss
    a third of the sums. Two quorums cannot both use one index.
    """

    series: Annotated[dict[_SeriesName, NoiseSeries], Meta(min_length=1, max_length=16)]
    # A device is in at most one sum of all series, so each series can use the whole budget.
    is_exclusive: bool = False

    def __post_init__(self) -> None:
        if self.is_exclusive and any(s.separation < s.sum_count for s in self.series.values()):
            raise ValueError("is_exclusive requires a separation of sum_count in every series")

    def encode(self) -> bytes:
        return msgspec.json.encode(self, order="deterministic")


class NoisePlan(Struct, frozen=True):
    """The noise of one sum."""

    budget: NoiseBudget
    series_name: _SeriesName
    index: _SumCount
    # Only a holder with `job_budgets` endorses such a plan. Two honest holders of the quorum then
    # refuse every sum without noise, and every job ID that their operators have not listed.
    is_listed: bool = False

    def __post_init__(self) -> None:
        if self.series_name not in self.budget.series or self.index > self.series.sum_count:
            raise ValueError(f"the budget has no sum {self.index} in series {self.series_name!r}")

    @property
    def series(self) -> NoiseSeries:
        return self.budget.series[self.series_name]

    def compute_digest(self) -> bytes:
        fields = self.budget.encode(), self.series_name, self.index, int(self.is_listed)
        return hash_parts("noise-plan", *fields)
