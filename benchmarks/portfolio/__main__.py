"""24 languages train 8 MB models at once in three regions, and then one region is cut off.

    python -m benchmarks.portfolio

Each language has a job, and phones as in `benchmarks.production` in proportion to its cohort. The
default cohorts are a third of 3 x 6,000, 6 x 2,000 and 15 x 600. First one job of each size runs
alone. The last line is JSON:

- `round_ratio`: the worst job's mean round beside the others, over that of its size alone.
- `region_loss_delay_seconds`: the most that a wait for a version exceeds the job's earlier median,
  after the region with the most leaders is cut off.

A field is null if a job published nothing for `--timeout-seconds`. It needs /dev/net/tun.
`hosts` runs the whole portfolio on separate machines.
"""

import asyncio
import json
import math
import tempfile
import time
from pathlib import Path
from typing import Annotated

import psutil
import typer
from threadpoolctl import threadpool_limits

from benchmarks.command_line import (
    JobOption,
    ScenarioOption,
    StoredStateOption,
    report_summary,
)
from benchmarks.portfolio import languages as jobs
from benchmarks.portfolio.regions import RegionalCluster
from benchmarks.portfolio.verification import verify_languages
from rookfl.client.http.transport import HttpTransport
from rookfl.simulator.model import Preset, create_model
from rookfl.tensors import encode_tensors
from testkit.clusters import create_operator
from testkit.load.load_meter import LoadMeter
from testkit.load.server_meter import ServerMeter
from testkit.network import enter_private_namespaces


async def measure_region_loss(cluster, languages, round_count, timeout_seconds):
    region = cluster.find_leading_region([language.leader for language in languages])
    led_count = sum(cluster.regions[language.leader] == region for language in languages)
    loss_unix_time = time.time()
    print(json.dumps({"lost_region": region, "unix_time": round(loss_unix_time, 1)}), flush=True)
    cluster.set_region_connected(region, False)
    await jobs.wait_for_recovery(languages, loss_unix_time, timeout_seconds)
    cluster.set_region_connected(region, True)
    summary = jobs.summarize_loss(languages, loss_unix_time, round_count)
    return {"lost_leader_count": led_count} | summary


def compare_rounds(references, languages, round_count):
    alone = {item.config.cohort_size: item.get_mean_seconds(round_count) for item in references}
    rows, ratios = {}, []
    for size in dict.fromkeys(language.config.cohort_size for language in languages):
        alone_seconds = alone.get(size)
        peers = [language for language in languages if language.config.cohort_size == size]
        seconds = [language.get_mean_seconds(round_count) or math.inf for language in peers]
        ratios.append(max(seconds) / alone_seconds if alone_seconds else math.inf)
        rows[size] = {
            "alone": alone_seconds and round(alone_seconds, 1),
            "together": [round(value, 1) for value in sorted(seconds) if value < math.inf],
        }
    ratio = round(max(ratios), 2) if max(ratios) < math.inf else None
    return {"round_seconds": rows, "round_ratio": ratio}


def read_totals(meter, cluster, languages, simulations):
    """Return the time, the number of versions, and the CPU seconds by role."""
    process_ids = {
        "simulator": jobs.list_process_ids(simulations),
        "delay_line": cluster.delay_process_ids,
    }
    cpu_seconds = meter.get_cpu_seconds_by_role() | {
        role: sum(sum(psutil.Process(item).cpu_times()[:2]) for item in items)
        for role, items in process_ids.items()
    }
    return time.monotonic(), sum(len(item.publication_times) for item in languages), cpu_seconds


def summarize_costs(start, end):
    seconds, version_count = end[0] - start[0], end[1] - start[1]
    cores = {role: round((end[2][role] - start[2][role]) / seconds, 2) for role in end[2]}
    return {"cores_by_role": cores, "versions_per_second": round(version_count / seconds, 2)}


async def measure_portfolio(
    cluster,
    references,
    languages,
    model,
    round_count,
    timeout_seconds,
    has_stored_state,
    start_interval_seconds,
):
    meter, version = ServerMeter(cluster), jobs.WARMUP_COUNT + round_count
    load_meters = [LoadMeter(lambda: cluster.delay_process_ids)]
    delay_sampler = asyncio.create_task(load_meters[0].sample_utilization())
    loss = {"region_loss_delay_seconds": None}

    async def wait_for_version(items, number):
        return await jobs.wait_for_versions(items, lambda _: number, timeout_seconds)

    async with HttpTransport(cluster.ca_file) as transport:
        operator = create_operator(cluster, transport)
        for reference in references:
            await jobs.create_jobs(operator, [reference], model)
            simulations = await jobs.create_simulations(cluster, [reference], has_stored_state)
            async with (
                jobs.follow_jobs(operator, [reference]),
                jobs.run_phones(simulations) as load_meter,
            ):
                await wait_for_version([reference], version)
            load_meters.append(load_meter)
        await jobs.create_jobs(operator, languages, model)
        simulations = await jobs.create_simulations(cluster, languages, has_stored_state)
        async with (
            jobs.follow_jobs(operator, languages),
            jobs.run_phones(simulations, start_interval_seconds) as load_meter,
        ):
            await wait_for_version(languages, 1)
            start = read_totals(meter, cluster, languages, simulations)
            is_timed = await wait_for_version(languages, version)
            costs = summarize_costs(start, read_totals(meter, cluster, languages, simulations))
            print(json.dumps(costs), flush=True)
            if is_timed:
                loss = await measure_region_loss(cluster, languages, round_count, timeout_seconds)
        load_meters.append(load_meter)
        delay_sampler.cancel()
        peak_sizes = meter.get_peak_memory_by_role()
    return (
        compare_rounds(references, languages, round_count)
        | loss
        | costs
        | {"abandoned_count": jobs.count_abandonments(languages)}
        | {f"{role}_memory_bytes": size for role, size in peak_sizes.items()}
        | max(load_meters, key=lambda item: item.peak_utilization).summarize_load()
    )


def run_benchmark(
    cohorts: Annotated[str, typer.Option(help="COUNTxSIZE for each size.")] = "3x2000,6x667,15x200",
    round_count: Annotated[int, typer.Option("--rounds", min=1, help="Timed, per job.")] = 4,
    aggregator_count: Annotated[int, typer.Option(min=3, max=60)] = 12,
    selector_count: Annotated[int, typer.Option(min=3, max=30)] = 6,
    timeout_seconds: Annotated[float, typer.Option(min=1)] = 200,
    start_interval_seconds: jobs.StartIntervalOption = 0,
    has_references: Annotated[
        bool, typer.Option("--references/--no-references", help="For `round_ratio`.")
    ] = True,
    preset: Preset = "large",
    directory: Annotated[Path | None, typer.Option(help="Keeps the nodes' logs.")] = None,
    has_stored_state: StoredStateOption = True,
    job_settings: JobOption = "",
    scenario_settings: ScenarioOption = "",
) -> None:
    """Time each size of job alone, all jobs together, and all jobs without a region."""
    sizes = jobs.parse_cohorts(cohorts)
    enter_private_namespaces()
    threadpool_limits(1)

    def create_language(job_id, cohort_size, seed):
        return jobs.create_language(job_id, cohort_size, seed, job_settings, scenario_settings)

    with tempfile.TemporaryDirectory(prefix="rookfl-benchmark-") as path:
        cluster = RegionalCluster(directory or Path(path), aggregator_count, selector_count)
        with cluster:
            references = [
                create_language(f"alone-{size}", size, 0) for size in set(sizes) if has_references
            ]
            languages = [
                create_language(f"language-{seed}", size, seed)
                for seed, size in enumerate(sizes, 1)
            ]
            model = encode_tensors(create_model(preset, 1))
            arguments = cluster, references, languages, model, round_count, timeout_seconds
            summary = asyncio.run(
                measure_portfolio(*arguments, has_stored_state, start_interval_seconds)
            )
            print(json.dumps(summary), flush=True)
            summary |= verify_languages(cluster.directory, references + languages)
    report_summary(summary)


if __name__ == "__main__":
    typer.run(run_benchmark)
