"""What a round costs among many stored and active jobs.

Usage: python -m benchmarks.many_jobs --stored-count 1000 --active-count 20
Compare it with `--stored-count 1 --active-count 1`. The model is tiny and the cohort small, so
coordination is nearly all of the cost. A third each of the inactive jobs is paused, stopped, and
running without devices.
"""

import asyncio
import statistics
import time

import numpy as np
import typer
import uvloop

from benchmarks.command_line import report_summary
from rookfl.client import HttpTransport
from rookfl.core.config import AverageConfig
from rookfl.tensors import decode_tensors, encode_tensors
from testkit.clusters import create_operator, start_cluster
from testkit.job_configs import create_job_config
from testkit.jobs import Device, Job
from testkit.load.server_meter import ServerMeter

COHORT_SIZE = 8
ONES = encode_tensors({"w": np.ones(16, np.float32)})


async def create_jobs(operator, active_ids, inactive_ids, settings_size):
    config = create_job_config(
        COHORT_SIZE,
        selection_window_seconds=0.2,
        optimizer=AverageConfig(),
        adaptive_clipping=False,
        training={"notes": "x" * settings_size},
    )
    request_slots = asyncio.Semaphore(8)

    async def create_job(job_id, command=None):
        async with request_slots:
            await operator.create_job(job_id, config, ONES)
            if command:
                await command(job_id)

    commands = [operator.pause_job, operator.stop_job, None]
    await asyncio.gather(
        *map(create_job, active_ids),
        *(create_job(job_id, commands[index % 3]) for index, job_id in enumerate(inactive_ids)),
    )


async def run_rounds(cluster, transport, job_id, round_count, training_seconds, delay_seconds):
    """Return the time between each two consecutive assignments of the whole cohort."""
    job = Job(cluster, transport, job_id)
    devices = [Device(job, str(index)) for index in range(COHORT_SIZE)]

    async def run_device(device):
        assigned_times = []
        for _ in range(round_count):
            await device.join_round()
            assigned_times.append(time.perf_counter())
            await asyncio.sleep(training_seconds)
            await device.client.upload_update(device.assignment, ONES, 1)
        return assigned_times

    await asyncio.sleep(delay_seconds)
    return np.diff(np.max(await asyncio.gather(*map(run_device, devices)), axis=0)).tolist()


def summarize_cpu_time(name, start, end, divisor):
    values = {role: round((end[role] - start[role]) / divisor, 4) for role in end}
    return {name: round(sum(values.values()), 4), f"{name}_by_role": values}


async def measure_rounds(
    cluster,
    stored_count,
    active_count,
    settings_size,
    round_count,
    training_seconds,
    settling_seconds,
):
    job_ids = [f"job-{index}" for index in range(stored_count)]
    active_ids, meter = job_ids[:active_count], ServerMeter(cluster)
    async with HttpTransport() as transport:
        operator = create_operator(cluster, transport)
        await create_jobs(operator, active_ids, job_ids[active_count:], settings_size)
        await asyncio.sleep(settling_seconds)
        idle_start = meter.get_cpu_seconds_by_role()
        await asyncio.sleep(settling_seconds)
        load_start = meter.get_cpu_seconds_by_role()
        delays = np.linspace(0, training_seconds, active_count, endpoint=False)
        durations = await asyncio.gather(
            *(
                run_rounds(cluster, transport, job_id, round_count, training_seconds, delay)
                for job_id, delay in zip(active_ids, delays, strict=True)
            )
        )
        load_end = meter.get_cpu_seconds_by_role()
        is_verified = len(await operator.list_jobs()) == stored_count
        for job_id in active_ids:
            await operator.wait_for_version(job_id, round_count, timeout_seconds=60)
            model = decode_tensors(await operator.get_model(job_id, round_count))
            is_verified &= np.allclose(model["w"], 1 + round_count)
    round_seconds = np.ravel(durations)
    return {
        **summarize_cpu_time("idle_cores", idle_start, load_start, settling_seconds),
        **summarize_cpu_time(
            "cpu_seconds_per_round", load_start, load_end, active_count * round_count
        ),
        "mean_round_seconds": round(statistics.fmean(round_seconds), 3),
        "max_round_seconds": round(round_seconds.max(), 3),
        "verified": is_verified,
    }


def run_benchmark(
    stored_count: int = 1000,
    active_count: int = 20,
    aggregator_count: int = 3,
    settings_size: int = 6000,
    round_count: int = 12,
    training_seconds: float = 2.0,
    # A new job without devices polls for them during its first seconds.
    settling_seconds: float = 10.0,
) -> None:
    with start_cluster(aggregator_count) as cluster:
        arguments = stored_count, active_count, settings_size, round_count, training_seconds
        summary = uvloop.run(measure_rounds(cluster, *arguments, settling_seconds))
    report_summary(summary)


if __name__ == "__main__":
    typer.run(run_benchmark)
