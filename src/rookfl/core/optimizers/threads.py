"""Runs independent parts of a step in threads. No result depends on their number."""

from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from typing import TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")

_MAX_THREAD_COUNT = 8
# Waking a thread takes as long as one pass over this many values.
_MIN_VALUES_PER_THREAD = 2**17
# Threads that were started for each call stayed on one core, and gained almost nothing.
_EXECUTOR = ThreadPoolExecutor(_MAX_THREAD_COUNT - 1, "optimizer")


def count_threads(value_count: int) -> int:
    return max(1, min(_MAX_THREAD_COUNT, value_count // _MIN_VALUES_PER_THREAD))


def map_in_threads(
    function: Callable[[Item], Result], items: Sequence[Item], value_count: int
) -> list[Result]:
    """`value_count` is the size of all `items` together."""
    thread_count = min(len(items), count_threads(value_count))
    if thread_count < 2:
        return list(map(function, items))
    results: dict[int, Result] = {}
    # A list's iterator is thread-safe.
    remaining = iter(list(enumerate(items)))

    def process_items() -> None:
        for index, item in remaining:
            results[index] = function(item)

    futures = [_EXECUTOR.submit(process_items) for _ in range(thread_count - 1)]
    # The caller waits only for threads that have started, so nested calls cannot deadlock.
    process_items()
    for future in futures:
        if not future.cancel():
            future.result()
    return [results[index] for index in range(len(items))]


def split_range(length: int, part_count: int) -> list[slice]:
    bounds = [index * length // part_count for index in range(part_count + 1)]
    return [slice(start, stop) for start, stop in pairwise(bounds) if start < stop]


def map_row_ranges(function: Callable[[slice], Result], shape: tuple[int, ...]) -> list[Result]:
    """Call `function` with consecutive ranges of the rows of a matrix of `shape`."""
    row_count, column_count = shape
    spans = split_range(row_count, count_threads(row_count * column_count))
    return map_in_threads(function, spans, row_count * column_count)
