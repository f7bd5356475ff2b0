"""A query's state and result, which take the place of a model (journal/queries.md)."""

from typing import Annotated

from msgspec import Meta, Struct

from rookfl.core.settings.query import QueryConfig, Stage

MAX_CANDIDATE_COUNT = 4096

_HEADERS = {
    "heavy-hitters": ("Word", "Share"),
    "histogram": ("Bin", "Share"),
    "mean": ("Statistic", "Value"),
}


class QueryRow(Struct, frozen=True):
    # A word, a category, a bin or "mean". It is None for the values outside all categories.
    label: str | None
    value: float
    # Half of the 95% confidence interval, from the noise and the sampling of devices.
    error_bound: float


class QueryResult(Struct, frozen=True):
    query: QueryConfig
    # Of the last round, which gives the values.
    device_count: int
    rows: list[QueryRow]

    @property
    def headers(self) -> tuple[str, str, str]:
        return *_HEADERS[self.query.kind], "Error bound"

    def format_rows(self) -> list[tuple[str, str, str]]:
        return [
            (
                "(other)" if row.label is None else row.label,
                f"{row.value:.5g}",
                f"{row.error_bound:.2g}",
            )
            for row in self.rows
        ]


class QueryState(Struct, frozen=True):
    """What the next round asks of its devices. Everything in it is differentially private."""

    query: QueryConfig
    # Key holders let a device into one sum per model digest, which must differ between queries.
    job_id: str
    # Of the hash functions.
    seed: int
    round_index: int = 0
    # Devices omit the words of all other buckets. None selects every bucket.
    buckets: list[int] | None = None
    # Those found so far. In the stage "count", devices omit all others.
    words: Annotated[list[str], Meta(max_length=MAX_CANDIDATE_COUNT)] = []
    # Only the last state has it.
    result: QueryResult | None = None

    @property
    def stage(self) -> Stage:
        return self.query.stages[self.round_index]
