"""Runs one full-size round with slow phones until its deadline, then opens the next round.

All downloads overlap, and so do all uploads. The last line of the output is JSON.
"""

import asyncio
import contextlib
import enum
import itertools
import shutil
import signal
import time
from collections import Counter
from collections.abc import Iterable
from typing import Annotated, Any

import aiohttp
import numpy as np
import typer

from benchmarks.command_line import (
    DEFAULT_AGGREGATOR_COUNT,
    DEFAULT_LOAD_PROCESS_COUNT,
    FULL_PARAMETER_COUNT,
    EncodingOption,
    report_summary,
)
from rookfl.cluster.local import LocalCluster
from rookfl.storage.etcd.gateway import EtcdStore
from rookfl.storage.etcd.transactions import Transaction
from rookfl.storage.state.records import STATE_PREFIX
from rookfl.storage.state.snapshot import decode_snapshot
from testkit.clusters import start_cluster
from testkit.job_configs import create_job_config
from testkit.load import paced_phones
from testkit.load.driver import LoadJob, start_job
from testkit.load.paced_phones import Timeline
from testkit.load.phones import (
    JOB_ID,
    Phone,
    create_phones,
    get_behavior_counts,
    sleep_until,
    split_phones,
)

_PEAK_UPLOAD_FRACTION = 0.55


class KillTarget(enum.StrEnum):
    AGGREGATOR = "aggregator"
    LEADER = "leader"


async def run_cohort(
    job: LoadJob,
    phones: list[Phone],
    process_count: int,
    deadline_seconds: float,
    is_transferring: bool = True,
) -> list[Timeline]:
    batches = await asyncio.gather(
        *(
            job.run_load(paced_phones.run_phones, batch, deadline_seconds, is_transferring)
            for batch in split_phones(phones, process_count)
        )
    )
    return list(itertools.chain(*batches))


async def wait_for_opening(job: LoadJob, cohort: asyncio.Task[list[Timeline]]) -> float:
    """Return the local time at which the first round is seen to be open."""
    while (await job.operator.get_job(JOB_ID)).active_round is None and not cohort.done():
        await asyncio.wait([cohort], timeout=0.05)
    return time.monotonic()


def summarize_uploads(timelines: list[Timeline]) -> dict[str, Any]:
    errors = Counter(timeline.error for timeline in timelines if timeline.error)
    if errors:
        print(f"errors: {errors.most_common(3)}", flush=True)
    delays = [t.acknowledged_at - t.uploaded_at for t in timelines if t.acknowledged_at]
    return {
        "update_count": len(delays),
        "refused_count": errors.total(),
        "retry_count": sum(max(0, timeline.attempt_count - 1) for timeline in timelines),
        "receipt_p99_seconds": round(np.percentile(delays or [np.nan], 99), 2),
    }


def count_peak_overlap(intervals: Iterable[tuple[float, float]]) -> int:
    events = sorted(event for start, end in intervals for event in ((start, 1), (end, -1)))
    return max(itertools.accumulate(change for _, change in events))


async def count_checkpoints(cluster: LocalCluster) -> int:
    """Return the open round's checkpoints so far, plus a last one and its fetch for each shard."""
    config = cluster.read_node_config(cluster.aggregator_names[0])
    ssl_context = config.peer_tls.create_client_context() if config.peer_tls else True
    async with aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=ssl_context)) as session:
        store = EtcdStore(session, config.etcd_endpoints, config.etcd_prefix, 60)
        snapshot = decode_snapshot(await store.transact(Transaction(STATE_PREFIX)))
    return sum(head.sequence + 2 for head in snapshot.shard_heads.get(JOB_ID, []))


async def measure_paced_round(
    cluster: LocalCluster,
    cohort_size: int,
    parameter_count: int,
    process_count: int,
    deadline_seconds: float,
    kill_target: KillTarget | None,
    encoding: EncodingOption,
) -> dict[str, Any]:
    window_seconds = deadline_seconds / 10
    config = create_job_config(
        cohort_size,
        deadline_seconds=deadline_seconds,
        selection_window_seconds=window_seconds,
        **encoding.get_settings(),
    )
    counts = get_behavior_counts(cohort_size)
    phones, next_phones = (create_phones(0, version, counts) for version in (1, 2))
    # The next cohort has its own processes, because the silent uploads occupy the first ones.
    async with start_job(cluster, config, parameter_count, 2 * process_count) as job:
        start_cpu_seconds = job.meter.get_cpu_seconds()
        start_disk_bytes = shutil.disk_usage(cluster.directory).used
        sampler = asyncio.create_task(job.meter.sample_memory())
        cohort = asyncio.create_task(run_cohort(job, phones, process_count, deadline_seconds))
        opened_at = await wait_for_opening(job, cohort)

        await sleep_until(opened_at + _PEAK_UPLOAD_FRACTION * deadline_seconds)
        spill_bytes = shutil.disk_usage(cluster.directory).used - start_disk_bytes
        if kill_target:
            leader = (await job.operator.get_cluster()).leader
            name = leader if kill_target is KillTarget.LEADER else cluster.aggregator_names[0]
            job.meter.get_cpu_seconds()
            await asyncio.to_thread(cluster.stop_node, name, signal.SIGKILL)

        await sleep_until(opened_at + deadline_seconds - 0.8 * window_seconds)
        checkpoint_count = await count_checkpoints(cluster)
        next_timelines = await run_cohort(job, next_phones, process_count, deadline_seconds, False)
        timelines = await cohort
        cpu_seconds = job.meter.get_cpu_seconds() - start_cpu_seconds
        sampler.cancel()
        uploads = summarize_uploads(timelines)
        is_verified = False
        with contextlib.suppress(TimeoutError):
            await job.operator.wait_for_version(JOB_ID, 1, deadline_seconds)
            is_verified = await job.verify_versions({1: phones})

    # A delayed reply overstates `closes_at`, so the earliest value is the most exact.
    closed_at = min(timeline.closes_at for timeline in timelines)
    delays = [timeline.assigned_at - closed_at for timeline in next_timelines]
    sent_size = sum(timeline.sent_size for timeline in timelines)
    return uploads | {
        "peak_memory_bytes": job.meter.peak_memory_bytes,
        "spill_bytes": spill_bytes,
        "close_to_assignment_seconds": round(min(delays), 3),
        "close_to_last_assignment_seconds": round(max(delays), 3),
        "server_cpu_seconds": round(cpu_seconds, 1),
        "checkpoint_traffic_share": round(checkpoint_count * 8 * parameter_count / sent_size, 3),
        "concurrent_download_count": count_peak_overlap(
            (t.assigned_at, t.downloaded_at) for t in timelines if t.downloaded_at
        ),
        "concurrent_upload_count": count_peak_overlap(
            (t.downloaded_at, t.uploaded_at or closed_at) for t in timelines if t.attempt_count
        ),
        "verified": is_verified and uploads["refused_count"] == 0,
    }


def run_benchmark(
    cohort_size: Annotated[int, typer.Option(min=10)] = 6000,
    parameter_count: Annotated[int, typer.Option(min=1024)] = FULL_PARAMETER_COUNT,
    deadline_seconds: Annotated[float, typer.Option(min=1)] = 50,
    aggregator_count: Annotated[int, typer.Option(min=3)] = DEFAULT_AGGREGATOR_COUNT,
    load_process_count: Annotated[int, typer.Option(min=1)] = DEFAULT_LOAD_PROCESS_COUNT,
    kill_target: Annotated[
        KillTarget | None, typer.Option("--kill", help="At peak upload.")
    ] = None,
    use_tls: Annotated[bool, typer.Option("--tls")] = False,
    encoding: EncodingOption = EncodingOption.FLOAT32,
) -> None:
    """Measure server memory under slow transfers, and the gap between two rounds."""
    with start_cluster(aggregator_count, use_tls) as cluster:
        summary = asyncio.run(
            measure_paced_round(
                cluster,
                cohort_size,
                parameter_count,
                load_process_count,
                deadline_seconds,
                kill_target,
                encoding,
            )
        )
    report_summary(summary)


if __name__ == "__main__":
    typer.run(run_benchmark)
