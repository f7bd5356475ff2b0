"""Runs full-size rounds with instant phones, and checks each model against the reference.

A round is timed from its first check-in until its version is published. The last line of the
output is JSON, with the median round's time and CPU time, and for float32 the bare-socket floor.
"""

import asyncio
import json
import statistics
import time
from collections import Counter
from typing import Annotated, Any

import typer

from benchmarks.command_line import (
    DEFAULT_AGGREGATOR_COUNT,
    DEFAULT_LOAD_PROCESS_COUNT,
    FULL_PARAMETER_COUNT,
    EncodingOption,
    report_summary,
)
from benchmarks.floor import measure_floor
from rookfl.cluster.local import LocalCluster
from rookfl.core.config import MAX_SHARD_COUNT
from testkit.clusters import start_cluster
from testkit.job_configs import ROUND_TIMEOUT_SECONDS, create_job_config
from testkit.load import instant_phones
from testkit.load.driver import LoadJob, start_job
from testkit.load.phones import (
    JOB_ID,
    Behavior,
    Phone,
    create_phones,
    get_behavior_counts,
    split_phones,
)


async def measure_round(job: LoadJob, batches: list[list[Phone]], version: int) -> dict[str, float]:
    start_time, start_cpu_seconds = time.monotonic(), job.meter.get_cpu_seconds()
    async with asyncio.TaskGroup() as group:
        sampler = group.create_task(job.meter.sample_memory())
        tasks = [group.create_task(job.run_load(instant_phones.run_phones, b)) for b in batches]
        await job.operator.wait_for_version(JOB_ID, version, ROUND_TIMEOUT_SECONDS)
        result = {
            "round_seconds": round(time.monotonic() - start_time, 3),
            "server_cpu_seconds": round(job.meter.get_cpu_seconds() - start_cpu_seconds, 2),
        }
        sampler.cancel()
    counts = sum((task.result() for task in tasks), Counter())
    return result | {f"{kind}_count": count for kind, count in sorted(counts.items())}


async def measure_capacity(
    cluster: LocalCluster,
    counts: dict[Behavior, int],
    round_count: int,
    parameter_count: int,
    load_process_count: int,
    encoding: EncodingOption = EncodingOption.FLOAT32,
    **job_options: Any,
) -> dict[str, Any]:
    config = create_job_config(
        sum(counts.values()),
        goal_count=counts[Behavior.UPLOAD],
        max_version=round_count,
        max_shard_count=min(MAX_SHARD_COUNT, len(cluster.aggregator_names)),
        selection_window_seconds=0.05,
        **encoding.get_settings(),
    )
    process_count = min(load_process_count, counts[Behavior.UPLOAD])
    phones, rounds = {}, []
    async with start_job(cluster, config, parameter_count, process_count, **job_options) as job:
        for version in range(1, round_count + 1):
            phones[version] = create_phones(job.settings.seed, version, counts)
            batches = split_phones(phones[version], process_count)
            rounds.append(await measure_round(job, batches, version))
            print(f"version {version}: {json.dumps(rounds[-1])}", flush=True)
        started_at = time.monotonic()
        is_rederived = (await job.operator.verify_version(JOB_ID, round_count)).is_rederived
        verify_seconds = time.monotonic() - started_at
        is_verified = is_rederived and await job.verify_versions(phones)
    return {
        "round_seconds": statistics.median_high(item["round_seconds"] for item in rounds),
        "server_cpu_seconds": statistics.median_high(item["server_cpu_seconds"] for item in rounds),
        "peak_memory_bytes": job.meter.peak_memory_bytes,
        "update_count": min(item["accepted_count"] for item in rounds),
        "verify_seconds": round(verify_seconds, 2),
        "verified": is_verified,
    }


def run_benchmark(
    round_count: Annotated[int, typer.Option("--rounds", min=1)] = 3,
    cohort_size: Annotated[
        int, typer.Option(min=10, help="60% upload, 10% are cut, and the quorum is 50%.")
    ] = 6000,
    parameter_count: Annotated[int, typer.Option(min=1024)] = FULL_PARAMETER_COUNT,
    matrix_count: Annotated[int, typer.Option(min=1, help="The model has one vector too.")] = 1,
    aggregator_count: Annotated[int, typer.Option(min=2)] = DEFAULT_AGGREGATOR_COUNT,
    load_process_count: Annotated[int, typer.Option(min=1)] = DEFAULT_LOAD_PROCESS_COUNT,
    use_tls: Annotated[bool, typer.Option("--tls")] = False,
    encoding: EncodingOption = EncodingOption.FLOAT32,
    seed: int = 0,
) -> None:
    """Measure the time, server CPU time and server memory of a round."""
    counts = get_behavior_counts(cohort_size)
    with start_cluster(aggregator_count, use_tls) as cluster:
        arguments = cluster, counts, round_count, parameter_count, load_process_count, encoding
        summary = asyncio.run(measure_capacity(*arguments, seed=seed, matrix_count=matrix_count))
    if encoding is EncodingOption.FLOAT32:
        summary |= measure_floor(
            4 * parameter_count, cohort_size, counts[Behavior.UPLOAD], aggregator_count, use_tls
        )
    report_summary(summary)


if __name__ == "__main__":
    typer.run(run_benchmark)
