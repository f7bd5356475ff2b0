"""The `[query]` table, with which a job computes a statistic instead of a model."""

from itertools import pairwise
from typing import Annotated, Literal

from msgspec import Meta, structs

from rookfl.core.settings.base import DERIVED, Settings
from rookfl.core.settings.privacy import Delta, Epsilon, PrivacyConfig

QueryKind = Literal["heavy-hitters", "histogram", "mean"]
Stage = Literal["locate", "spell", "count", "histogram", "mean"]
Bound = Annotated[float, Meta(ge=-1e12, le=1e12)]

DEFAULT_DELTA = 1e-8
# A Thai or Tamil letter has 3 bytes.
MAX_WORD_SIZE = 64
# Stored queries of the other kinds have this value, and must equal their unchanged files.
_UNUSED_WORD_SIZE = 24
MAX_BIN_COUNT = 1024

_HEAVY_HITTER_STAGES: tuple[Stage, ...] = ("locate", "spell", "spell", "spell", "count")


class QueryConfig(Settings, frozen=True):
    """docs/queries.md describes each key."""

    kind: QueryKind
    epsilon: Epsilon
    delta: Delta = DEFAULT_DELTA
    # In bytes of UTF-8.
    max_word_size: Annotated[int, Meta(ge=1, le=MAX_WORD_SIZE)] = DERIVED
    categories: Annotated[tuple[str, ...], Meta(max_length=MAX_BIN_COUNT - 1)] = ()
    # The edges of a histogram's bins, or the minimum and maximum of a mean's values.
    bounds: Annotated[tuple[Bound, ...], Meta(max_length=MAX_BIN_COUNT - 1)] = ()

    def __post_init__(self) -> None:
        if self.max_word_size is DERIVED:
            size = MAX_WORD_SIZE if self.kind == "heavy-hitters" else _UNUSED_WORD_SIZE
            structs.force_setattr(self, "max_word_size", size)
        is_valid, expectation = {
            "heavy-hitters": (not (self.categories or self.bounds), "no categories or bounds"),
            "histogram": (bool(self.categories) != bool(self.bounds), "categories or bounds"),
            "mean": (len(self.bounds) == 2 and not self.categories, "only two bounds"),
        }[self.kind]
        if not is_valid:
            raise ValueError(f"kind is {self.kind!r}; expected {expectation}")
        if not all(low < high for low, high in pairwise(self.bounds)):
            raise ValueError(f"bounds is {list(self.bounds)}; expected ascending numbers")
        if len(set(self.categories)) < len(self.categories):
            raise ValueError("categories has a value twice")

    @property
    def stages(self) -> tuple[Stage, ...]:
        """One per round. The first of two measures the dropout, which the second corrects."""
        return _HEAVY_HITTER_STAGES if self.kind == "heavy-hitters" else (self.kind, self.kind)

    @property
    def privacy(self) -> PrivacyConfig:
        """A device is in one round, so each round has the whole budget."""
        return PrivacyConfig(self.epsilon, self.delta, round_count=len(self.stages))
