"""Runs full-size rounds with instant phones, and checks each model against the reference.

A round is timed from its first check-in until its version is published. The last line of the
output is JSON, with the median round's time and CPU time.
"""

import asyncio
import functools
import json
import multiprocessing
import os
import resource
import statistics
import tempfile
import time
from collections import Counter
from concurrent.futures import Executor, ProcessPoolExecutor
from multiprocessing.synchronize import Barrier
from pathlib import Path
from typing import Annotated

import numpy as np
import psutil
import typer

from benchmarks import instant_phones
from benchmarks.instant_phones import JOB_ID, Behavior, LoadSettings, Phone
from benchmarks.reference import ReferenceModel, SentUpdate
from rookfl.client.operator import OperatorClient
from rookfl.client.transport import HttpTransport
from rookfl.cluster.local import LocalCluster
from rookfl.core.config import JobConfig

_CORE_COUNT = len(os.sched_getaffinity(0))
_ROUND_TIMEOUT_SECONDS = 1800.0
_SAMPLE_INTERVAL_SECONDS = 0.1


class ServerMeter:
    """The CPU time and resident memory of every node and etcd member."""

    def __init__(self, cluster: LocalCluster) -> None:
        nodes = [psutil.Process(process_id) for process_id in cluster.get_process_ids().values()]
        self._processes = nodes + [child for node in nodes for child in node.children(True)]
        self.peak_memory_bytes = 0

    def get_cpu_seconds(self) -> float:
        return sum(sum(process.cpu_times()[:4]) for process in self._processes)

    async def sample_memory(self) -> None:
        while True:
            memory_bytes = sum(process.memory_info().rss for process in self._processes)
            self.peak_memory_bytes = max(self.peak_memory_bytes, memory_bytes)
            await asyncio.sleep(_SAMPLE_INTERVAL_SECONDS)


def prepare_load_process(settings: LoadSettings, barrier: Barrier) -> None:
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    instant_phones.get_deltas(settings.parameter_count, settings.seed)
    barrier.wait()


def split_phones(phones: list[Phone], process_count: int) -> list[list[Phone]]:
    """Give each process an equal share of each behavior, in the original order."""
    batches: list[list[Phone]] = [[] for _ in range(process_count)]
    counts: Counter[Behavior] = Counter()
    for phone in phones:
        batches[counts[phone.behavior] % process_count].append(phone)
        counts[phone.behavior] += 1
    return batches


async def measure_round(
    operator: OperatorClient,
    meter: ServerMeter,
    executor: Executor,
    settings: LoadSettings,
    batches: list[list[Phone]],
    version: int,
) -> dict[str, float]:
    loop = asyncio.get_running_loop()

    async def run_batch(batch: list[Phone]) -> Counter[str]:
        return await loop.run_in_executor(executor, instant_phones.run_phones, settings, batch)

    start_time, start_cpu_seconds = time.monotonic(), meter.get_cpu_seconds()
    async with asyncio.TaskGroup() as group:
        sampler = group.create_task(meter.sample_memory())
        tasks = [group.create_task(run_batch(batch)) for batch in batches]
        await operator.wait_for_version(JOB_ID, version, _ROUND_TIMEOUT_SECONDS)
        result = {
            "round_seconds": round(time.monotonic() - start_time, 3),
            "server_cpu_seconds": round(meter.get_cpu_seconds() - start_cpu_seconds, 2),
        }
        sampler.cancel()
    counts = sum((task.result() for task in tasks), Counter())
    return result | {f"{kind}_count": count for kind, count in sorted(counts.items())}


def create_delta(settings: LoadSettings, phone: Phone) -> np.ndarray:
    return np.concatenate(instant_phones.get_delta_segments(settings, phone))


async def verify_round(
    operator: OperatorClient,
    reference: ReferenceModel,
    settings: LoadSettings,
    phones: list[Phone],
    version: int,
) -> bool:
    sent_updates = {
        phone.update_id: SentUpdate(
            phone.example_count, functools.partial(create_delta, settings, phone)
        )
        for phone in phones
        if phone.behavior is Behavior.UPLOAD
    }
    manifest = await operator.get_manifest(JOB_ID, version)
    if sorted(entry.update_id for entry in manifest.updates) != sorted(sent_updates):
        print(f"version {version}: the manifest does not list exactly the accepted updates")
        return False
    model = await operator.get_model(JOB_ID, version)
    comparison = reference.compare_version(manifest, model, sent_updates)
    clipped_count = sum(entry.scale < manifest.plan.unit_scale for entry in manifest.updates)
    print(f"version {version}: {clipped_count} updates clipped, {comparison}", flush=True)
    return comparison.is_verified


async def measure_capacity(
    cluster: LocalCluster, config: JobConfig, parameter_count: int, process_count: int, seed: int
) -> dict[str, object]:
    settings = LoadSettings(
        cluster.device_urls, cluster.device_key, cluster.ca_file, parameter_count, seed
    )
    counts = {Behavior.UPLOAD: config.goal_count, Behavior.CUT_UPLOAD: config.cohort_size // 10}
    counts[Behavior.DOWNLOAD_ONLY] = config.cohort_size - sum(counts.values())
    versions = range(1, config.max_version + 1)
    phones = {version: instant_phones.create_phones(seed, version, counts) for version in versions}
    initial_model = instant_phones.create_initial_model(parameter_count, seed)
    context = multiprocessing.get_context("spawn")
    executor = ProcessPoolExecutor(
        process_count, context, prepare_load_process, (settings, context.Barrier(process_count))
    )
    # Start every load process before the timed part.
    list(executor.map(int, range(process_count)))

    async with HttpTransport(cluster.ca_file) as transport:
        operator = OperatorClient(cluster.operator_urls, cluster.operator_token, transport)
        await operator.create_job(JOB_ID, config, initial_model)
        meter = ServerMeter(cluster)
        rounds = []
        try:
            for version in versions:
                batches = split_phones(phones[version], process_count)
                rounds.append(
                    await measure_round(operator, meter, executor, settings, batches, version)
                )
                print(f"version {version}: {json.dumps(rounds[-1])}", flush=True)
        finally:
            # After a failure in one load process, the others would wait for the round forever.
            for process in multiprocessing.active_children():
                process.terminate()
        reference = ReferenceModel(config, initial_model, min(8, _CORE_COUNT))
        verdicts = [
            await verify_round(operator, reference, settings, phones[version], version)
            for version in versions
        ]
    return {
        "round_seconds": statistics.median_high(item["round_seconds"] for item in rounds),
        "server_cpu_seconds": statistics.median_high(item["server_cpu_seconds"] for item in rounds),
        "peak_memory_bytes": meter.peak_memory_bytes,
        "update_count": min(item["accepted_count"] for item in rounds),
        "verified": all(verdicts),
    }


def run_benchmark(
    round_count: Annotated[int, typer.Option("--rounds", min=1)] = 3,
    cohort_size: Annotated[
        int, typer.Option(min=10, help="60% upload, 10% are cut, and the quorum is 50%.")
    ] = 6000,
    parameter_count: Annotated[int, typer.Option(min=1024)] = 2_097_152,
    aggregator_count: Annotated[int, typer.Option(min=2)] = max(3, min(8, _CORE_COUNT // 4)),
    load_process_count: Annotated[int, typer.Option(min=1)] = max(2, _CORE_COUNT // 2),
    use_tls: Annotated[bool, typer.Option("--tls")] = False,
    seed: int = 0,
) -> None:
    """Measure the time, server CPU time and server memory of a round."""
    config = JobConfig(
        cohort_size=cohort_size,
        quorum=cohort_size // 2,
        goal_count=cohort_size * 6 // 10,
        max_version=round_count,
        deadline_seconds=_ROUND_TIMEOUT_SECONDS,
        check_in_period_seconds=0,
        selection_window_seconds=0.2,
        selection_timeout_seconds=_ROUND_TIMEOUT_SECONDS,
        upload_encoding="float32",
        download_encoding="float32",
    )
    process_count = min(load_process_count, config.goal_count)
    with (
        tempfile.TemporaryDirectory(prefix="rookfl-capacity-") as directory,
        LocalCluster.create(
            Path(directory), aggregator_count=aggregator_count, use_tls=use_tls
        ) as cluster,
    ):
        summary = asyncio.run(
            measure_capacity(cluster, config, parameter_count, process_count, seed)
        )
    print(json.dumps(summary))
    raise typer.Exit(0 if summary["verified"] else 1)


if __name__ == "__main__":
    typer.run(run_benchmark)
