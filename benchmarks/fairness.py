"""Tests whether eager phones, or phones on fast links, are selected more often than others.

Three equal groups compete for many rounds. The last line of the output is JSON, with each
group's selections and the p-value of a chi-squared test for equal shares.
"""

import asyncio
import contextlib
import enum
import math
import random
import time
from collections import Counter
from collections.abc import AsyncIterator
from typing import Annotated, Any

import typer
import uvloop
from msgspec import UNSET

from benchmarks.command_line import DEFAULT_AGGREGATOR_COUNT, report_summary
from rookfl.client.http.transport import Request, Response, Transport
from rookfl.cluster.local import LocalCluster
from rookfl.protocol.device import Assignment, Pending
from rookfl.protocol.errors import RefusalError
from testkit.clusters import CORES, start_cluster
from testkit.job_configs import create_job_config
from testkit.load.driver import start_job
from testkit.load.phones import (
    Behavior,
    LoadSettings,
    Phone,
    create_client,
    create_phones,
    create_transport,
    split_phones,
)

# Time runs five times faster than with the default selection window of 5 s.
_WINDOW_SECONDS = 1.0
_EAGER_INTERVAL_SECONDS = 0.5
_SLOW_ONE_WAY_SECONDS = 0.02
_PHONES_PER_INVITATION = 10
_MIN_P_VALUE = 0.001
# The first selection has been open since before the phones started.
_FIRST_COUNTED_ROUND_ID = 3


class Group(enum.StrEnum):
    # Follows the retry windows, over loopback.
    FAST = "fast"
    # Checks in at the very start of each retry window, and often in between.
    EAGER = "eager"
    # Follows the retry windows, over a link with latency.
    SLOW = "slow"


# Selections by round ID and group.
RoundCounts = Counter[tuple[int, Group]]


class _DelayedTransport:
    def __init__(self, transport: Transport) -> None:
        self._transport = transport

    @contextlib.asynccontextmanager
    async def send_request(self, request: Request) -> AsyncIterator[Response]:
        await asyncio.sleep(_SLOW_ONE_WAY_SECONDS)
        async with self._transport.send_request(request) as response:
            await asyncio.sleep(_SLOW_ONE_WAY_SECONDS)
            yield response


async def _run_phone(
    settings: LoadSettings, transport: Transport, phone: Phone, group: Group, counts: RoundCounts
) -> None:
    if group is Group.SLOW:
        transport = _DelayedTransport(transport)
    client = create_client(settings, phone, transport)
    await asyncio.sleep(random.uniform(0, _WINDOW_SECONDS))
    while True:
        reply = await client.check_in()
        if isinstance(reply, Pending):
            continue
        if group is Group.EAGER:
            delay_seconds = min(_EAGER_INTERVAL_SECONDS, reply.retry.min_seconds)
        else:
            delay_seconds = random.uniform(reply.retry.min_seconds, reply.retry.max_seconds)
        due_at = time.monotonic() + delay_seconds
        if isinstance(reply, Assignment):
            counts[reply.round_id, group] += 1
            with contextlib.suppress(RefusalError):
                await client.abort_update(reply)
        await asyncio.sleep(due_at - time.monotonic())


def count_selections(
    settings: LoadSettings, phones: list[Phone], duration_seconds: float
) -> RoundCounts:
    counts = RoundCounts()

    async def run_phones() -> None:
        with contextlib.suppress(TimeoutError):
            async with (
                create_transport(settings) as transport,
                asyncio.timeout(duration_seconds),
                asyncio.TaskGroup() as tasks,
            ):
                for phone, group in zip(phones, list(Group) * len(phones), strict=False):
                    tasks.create_task(_run_phone(settings, transport, phone, group, counts))

    uvloop.run(run_phones())
    return counts


def compute_p_value(counts: list[int]) -> float:
    """The chi-squared test of three counts, which has two degrees of freedom."""
    expected = sum(counts) / len(counts)
    return math.exp(-sum((count - expected) ** 2 / expected for count in counts) / 2)


async def measure_fairness(
    cluster: LocalCluster,
    group_size: int,
    process_count: int,
    duration_seconds: float,
    period_seconds: float | None,
) -> dict[str, Any]:
    phone_count = len(Group) * group_size * process_count
    config = create_job_config(
        phone_count // _PHONES_PER_INVITATION,
        deadline_seconds=10 * _WINDOW_SECONDS,
        check_in_period_seconds=UNSET if period_seconds is None else period_seconds,
        selection_window_seconds=_WINDOW_SECONDS,
    )
    phones = create_phones(0, 1, {Behavior.ABORT: phone_count})
    async with start_job(cluster, config, 1024, process_count) as job:
        results = await asyncio.gather(
            *(
                job.run_load(count_selections, batch, duration_seconds)
                for batch in split_phones(phones, process_count)
            )
        )
    # A process may stop before its slow phones have received the assignments of its last round.
    last_round_id = min(max(result)[0] for result in results)
    round_ids, totals = range(_FIRST_COUNTED_ROUND_ID, last_round_id), sum(results, RoundCounts())
    counts = {group: sum(totals[round_id, group] for round_id in round_ids) for group in Group}
    p_value = compute_p_value(list(counts.values()))
    eager_ratio = counts[Group.EAGER] / counts[Group.FAST]
    return {
        "selection_counts": counts,
        "p_value": round(p_value, 6),
        "eager_ratio": round(eager_ratio, 3),
        "verified": p_value > _MIN_P_VALUE,
    }


def run_benchmark(
    group_size: Annotated[int, typer.Option(min=10, help="Phones per group and process.")] = 250,
    load_process_count: Annotated[int, typer.Option(min=1)] = max(2, len(CORES) // 4),
    duration_seconds: Annotated[float, typer.Option(min=20)] = 200,
    period_seconds: Annotated[float | None, typer.Option(help="Steered by default.")] = None,
) -> None:
    """Count the selections of each group of phones."""
    with start_cluster(DEFAULT_AGGREGATOR_COUNT) as cluster:
        summary = asyncio.run(
            measure_fairness(
                cluster, group_size, load_process_count, duration_seconds, period_seconds
            )
        )
    report_summary(summary)


if __name__ == "__main__":
    typer.run(run_benchmark)
