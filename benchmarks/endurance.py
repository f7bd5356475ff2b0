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

from benchmarks import harness, instant_phones
from benchmarks.harness import BenchmarkJob
from benchmarks.instant_phones import JOB_ID, Behavior
from rookfl.cluster.local import LocalCluster

_COHORT_SIZE = 8
_ABANDON_INTERVAL = 10
_SAMPLE_COUNT = 10


def get_disk_bytes(directory: Path) -> dict[str, int]:
    sizes = {"blob_bytes": 0, "log_bytes": 0, "other_disk_bytes": 0}
    for path in directory.rglob("*"):
        kind = "blob" if "blobs" in path.parts else "log" if path.suffix == ".log" else "other_disk"
        try:
            sizes[f"{kind}_bytes"] += path.stat().st_size if path.is_file() else 0
        except FileNotFoundError:  # The coordinator has pruned it.
            continue
    return sizes


async def sample_resources(job: BenchmarkJob) -> dict[str, int]:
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


async def measure_endurance(
    cluster: LocalCluster, round_count: int, parameter_count: int
) -> dict[str, Any]:
    config = harness.create_job_config(_COHORT_SIZE, selection_window_seconds=0.001)
    phones_by_version, samples, durations = {}, [], []
    async with harness.start_job(cluster, config, parameter_count, 1) as job:
        for number in range(1, round_count + 1):
            is_abandoned = number % _ABANDON_INTERVAL == _ABANDON_INTERVAL // 2
            upload_count = 1 if is_abandoned else _COHORT_SIZE - 1
            counts = {Behavior.UPLOAD: upload_count, Behavior.ABORT: _COHORT_SIZE - upload_count}
            phones = instant_phones.create_phones(0, number, counts)
            started_at = time.monotonic()
            # The phones get their assignments only once the previous round has ended.
            await job.run_load(instant_phones.run_phones, phones)
            durations.append(time.monotonic() - started_at)
            if not is_abandoned:
                phones_by_version[len(phones_by_version) + 1] = phones
            if number % (round_count // _SAMPLE_COUNT) == 0:
                round_ms = round(1000 * statistics.median(durations))
                samples.append({"round": number, "round_ms": round_ms})
                samples[-1] |= await sample_resources(job)
                print(json.dumps(samples[-1]), flush=True)
                durations.clear()
        await job.operator.wait_for_version(JOB_ID, len(phones_by_version), 60)
        is_verified = await job.verify_versions(phones_by_version)
    # The first sample is still part of the warm-up.
    growth = {key: samples[-1][key] - samples[1][key] for key in samples[1]}
    return {"version_count": len(phones_by_version), "growth": growth, "verified": is_verified}


def run_benchmark(
    round_count: Annotated[int, typer.Option("--rounds", min=_SAMPLE_COUNT)] = 3000,
    parameter_count: Annotated[int, typer.Option(min=1024)] = 4096,
) -> None:
    """Measure the growth of memory, descriptors, etcd, disk and round time."""
    with harness.start_cluster(3) as cluster:
        summary = asyncio.run(measure_endurance(cluster, round_count, parameter_count))
    harness.report_summary(summary)


if __name__ == "__main__":
    typer.run(run_benchmark)
