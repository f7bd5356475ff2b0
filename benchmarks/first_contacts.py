"""How many new phones a second the selectors answer or refuse.

    python -m benchmarks.first_contacts --rate 33000 --selector-count 8

Each phone makes a full TLS handshake and one check-in, and does not retry. A redirect is an answer.
A refusal is an error reply or a closed connection, and a phone that gets neither times out. The
servers and the load have separate cores. The last line is JSON.
"""

import asyncio
import math
import multiprocessing
import os
import time
from collections import Counter
from typing import Annotated

import typer

from benchmarks.command_line import report_summary
from rookfl.core.config import JobConfig
from rookfl.system.process.memory import create_allocator_environment
from testkit.clusters import split_cores, start_cluster
from testkit.load.driver import start_job
from testkit.load.first_contacts import send_first_contacts
from testkit.load.load_meter import LoadMeter

_PARAMETER_COUNT = 1024
_START_DELAY_SECONDS = 1.0
_MIN_RATE_PER_PROCESS = 200


async def measure_contacts(cluster, rate, seconds, load_cores):
    count = round(rate * seconds)
    process_count = min(len(load_cores), math.ceil(rate / _MIN_RATE_PER_PROCESS))
    arguments = cluster, JobConfig(), _PARAMETER_COUNT, process_count
    async with start_job(*arguments, load_cores=load_cores) as job:
        process_ids = [process.pid for process in multiprocessing.active_children()]
        load_meter = LoadMeter(lambda: process_ids, window_seconds=seconds / 2)
        sampler = asyncio.create_task(load_meter.sample_utilization())
        start_time = time.monotonic() + _START_DELAY_SECONDS
        start_seconds = job.meter.get_cpu_seconds_by_role()["selector"]
        results = await asyncio.gather(
            *(
                job.run_load(
                    send_first_contacts, range(index, count, process_count), start_time, 1 / rate
                )
                for index in range(process_count)
            )
        )
        cpu_seconds = job.meter.get_cpu_seconds_by_role()["selector"] - start_seconds
        sampler.cancel()
    outcomes = sum((counts for counts, _ in results), Counter())
    # A saturated load sends for longer.
    seconds = max(seconds, *(sent_seconds for _, sent_seconds in results))
    return (
        {
            "selector_count": len(cluster.selector_names),
            "offered_per_second": round(count / seconds),
        }
        | {
            f"{name}_per_second": round(outcomes[name] / seconds)
            for name in ("answered", "refused", "timed_out")
        }
        | {"selector_cpu_ms_per_answer": round(1e3 * cpu_seconds / (outcomes["answered"] or 1), 3)}
        | load_meter.summarize_load()
        | {"verified": outcomes["answered"] > 0 and outcomes["wrong"] == 0}
    )


def run_benchmark(
    rate: Annotated[float, typer.Option(min=1, help="New phones per second.")] = 33_000,
    seconds: Annotated[float, typer.Option(min=1, max=600)] = 30,
    selector_count: Annotated[int, typer.Option(min=1)] = 8,
    server_core_count: Annotated[
        int | None, typer.Option(min=1, help="By default one per selector, and one more.")
    ] = None,
) -> None:
    """Offer first contacts at a fixed rate, and count their outcomes."""
    server_cores, load_cores = split_cores(server_core_count or selector_count + 1)
    with start_cluster(2, True, server_cores, selector_count=selector_count) as cluster:
        os.environ.update(create_allocator_environment())
        summary = asyncio.run(measure_contacts(cluster, rate, seconds, load_cores))
    report_summary(summary)


if __name__ == "__main__":
    typer.run(run_benchmark)
