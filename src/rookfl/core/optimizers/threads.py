"""Runs independent parts of a step in threads. No result depends on their number."""

from collections.abc import Callable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import chain, pairwise
from typing import TypeVar

Item = TypeVar("Item")
Result = TypeVar("Result")

_MAX_THREAD_COUNT = 8
# Waking a thread takes as long as one pass over this many values.
_MIN_VALUES_PER_THREAD = 2**17
# A smaller tensor's step is mostly Python code, so threads would only contend for the GIL.
_MIN_SEPARATE_TENSOR_SIZE = 2**12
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

    # A cancelled call stays in the pool's queue while another job has the threads, and must not
    # keep this step's arrays.
    tasks = [process_items]
    futures = [_EXECUTOR.submit(_run_first, tasks) for _ in range(thread_count - 1)]
    # The caller waits only for threads that have started, so nested calls cannot deadlock.
    process_items()
    for future in futures:
        if not future.cancel():
            future.result()
    tasks.clear()
    return [results[index] for index in range(len(items))]


def map_tensors(function: Callable[[str], Result], sizes: Mapping[str, int]) -> dict[str, Result]:
    """Start with the largest tensors, and return the results in the order of their names."""
    names = sorted(sizes, key=lambda name: -sizes[name])
    groups = [[name] for name in names if sizes[name] >= _MIN_SEPARATE_TENSOR_SIZE]
    groups.append(names[len(groups) :])
    results = map_in_threads(
        lambda group: [(name, function(name)) for name in group], groups, sum(sizes.values())
    )
    return dict(sorted(chain.from_iterable(results), key=lambda item: item[0]))


def _run_first(tasks: list[Callable[[], None]]) -> None:
    tasks[0]()


def split_range(length: int, part_count: int) -> list[slice]:
    bounds = [index * length // part_count for index in range(part_count + 1)]
    return [slice(start, stop) for start, stop in pairwise(bounds) if start < stop]


def map_row_ranges(function: Callable[[slice], Result], shape: tuple[int, ...]) -> list[Result]:
    """Call `function` with consecutive ranges of the rows of a matrix of `shape`."""
    row_count, column_count = shape
    spans = split_range(row_count, count_threads(row_count * column_count))
    return map_in_threads(function, spans, row_count * column_count)
