"""Runs thousands of small rounds, every tenth abandoned, and samples the servers' resources.

Each line of the output is JSON: one sample per tenth of the run, then the summary.
"""

import asyncio
import json
import statistics
import time
from pathlib import Path
from typing import Annotated, Any

import aiohttp
import typer

from benchmarks.command_line import report_summary
from rookfl.cluster.local import LocalCluster
from rookfl.core.config import RetentionConfig
from testkit.clusters import start_cluster
from testkit.job_configs import create_job_config
from testkit.load import instant_phones
from testkit.load.driver import LoadJob, start_job
from testkit.load.phones import JOB_ID, Behavior, Phone, create_phones

_COHORT_SIZE = 8
_ABANDON_INTERVAL = 10
_SAMPLE_COUNT = 10
_VERIFICATION_INTERVAL = 100


def get_disk_bytes(directory: Path) -> dict[str, int]:
    sizes = {"blob_bytes": 0, "log_bytes": 0, "other_disk_bytes": 0}
    for path in directory.rglob("*"):
        kind = "blob" if "blobs" in path.parts else "log" if path.suffix == ".log" else "other_disk"
        try:
            sizes[f"{kind}_bytes"] += 512 * path.stat().st_blocks
        except FileNotFoundError:  # The coordinator has pruned it.
            continue
    return sizes


async def sample_resources(job: LoadJob) -> dict[str, int]:
    endpoint = job.cluster.read_node_config(job.cluster.coordinator_names[0]).etcd_endpoints[0]
    async with aiohttp.request("POST", f"{endpoint}/v3/maintenance/status", json={}) as response:
        etcd_status = await response.json()
    processes = job.meter.processes
    return {
        "memory_bytes": job.meter.get_memory_bytes(),
        "etcd_memory_bytes": sum(p.memory_info().rss for p in processes if p.name() == "etcd"),
        "descriptor_count": sum(process.num_fds() for process in processes),
        "etcd_database_bytes": int(etcd_status["dbSize"]),
        **get_disk_bytes(job.cluster.directory),
    }


async def forecast_growth_bytes(job: LoadJob, version_count: int) -> int:
    """Return the cluster's own forecast for the rest of the run, over all coordinators."""
    await job.operator.update_config(JOB_ID, {"max_version": version_count})
    status = await job.operator.get_job(JOB_ID)
    return len(job.cluster.coordinator_names) * status.disk.year_growth_bytes


async def verify_batch(
    job: LoadJob,
    phones_by_version: dict[int, list[Phone]],
    previous: asyncio.Task[bool] | None,
) -> bool:
    if previous and not await previous:
        return False
    await job.operator.wait_for_version(JOB_ID, max(phones_by_version), 60)
    return await job.verify_versions(phones_by_version)


async def measure_restart_seconds(cluster: LocalCluster) -> float:
    await asyncio.to_thread(cluster.stop_node, cluster.coordinator_names[0])
    started_at = time.monotonic()
    await asyncio.to_thread(cluster.start)
    return round(time.monotonic() - started_at, 1)


async def measure_endurance(
    cluster: LocalCluster, round_count: int, parameter_count: int, has_retention: bool
) -> dict[str, Any]:
    config = create_job_config(
        _COHORT_SIZE,
        selection_window_seconds=0.001,
        retention=RetentionConfig() if has_retention else None,
    )
    numbers = range(1, round_count + 1)
    abandoned_numbers = numbers[_ABANDON_INTERVAL // 2 - 1 :: _ABANDON_INTERVAL]
    version_count = round_count - len(abandoned_numbers)
    phones_by_version, samples, durations, version, verification = {}, [], [], 0, None
    async with start_job(cluster, config, parameter_count, 1) as job:
        for number in numbers:
            upload_count = 1 if number in abandoned_numbers else _COHORT_SIZE - 1
            counts = {Behavior.UPLOAD: upload_count, Behavior.ABORT: _COHORT_SIZE - upload_count}
            phones = create_phones(0, number, counts)
            started_at = time.monotonic()
            # The phones get their assignments only once the previous round has ended.
            await job.run_load(instant_phones.run_phones, phones)
            durations.append(time.monotonic() - started_at)
            if number not in abandoned_numbers:
                version += 1
                phones_by_version[version] = phones
            # Each model is checked before the policy deletes it.
            if number % _VERIFICATION_INTERVAL == 0 or number == round_count:
                verification = asyncio.create_task(
                    verify_batch(job, phones_by_version, verification)
                )
                phones_by_version = {}
            if number % (round_count // _SAMPLE_COUNT) == 0:
                round_ms = round(1000 * statistics.median(durations))
                samples.append({"round": number, "round_ms": round_ms})
                samples[-1] |= await sample_resources(job)
                print(json.dumps(samples[-1]), flush=True)
                durations.clear()
                # The first sample is still part of the warm-up.
                if len(samples) == 2:
                    forecast_bytes = await forecast_growth_bytes(job, version_count + 1)
        is_verified = await verification
    return {
        "version_count": version_count,
        "growth": {key: samples[-1][key] - samples[1][key] for key in samples[1]},
        "forecast_blob_growth_bytes": forecast_bytes,
        "restart_seconds": await measure_restart_seconds(cluster),
        "verified": is_verified,
    }


def run_benchmark(
    round_count: Annotated[int, typer.Option("--rounds", min=_SAMPLE_COUNT)] = 3000,
    parameter_count: Annotated[int, typer.Option(min=1024)] = 4096,
    aggregator_count: Annotated[int, typer.Option("--aggregators", min=2)] = 3,
    has_retention: Annotated[bool, typer.Option("--retention/--no-retention")] = True,
) -> None:
    """Measure the growth of memory, descriptors, etcd, disk and round time."""
    with start_cluster(aggregator_count) as cluster:
        summary = asyncio.run(
            measure_endurance(cluster, round_count, parameter_count, has_retention)
        )
    report_summary(summary)


if __name__ == "__main__":
    typer.run(run_benchmark)
