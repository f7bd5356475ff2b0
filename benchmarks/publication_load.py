"""What the versions of other jobs cost a coordinator's event loop, and each job's next round.

Usage: python -m benchmarks.publication_load
Jobs of 8 MB with cohorts of three publish at random times, over TLS. With the defaults, each of
three coordinators derives as many versions per second as one of the five in `benchmarks.portfolio`.
Each time is given as median, 90th percentile and maximum. `reply_seconds` is that of a request
without any work, and so the lag of a coordinator's loop.
"""

import asyncio
import http.client
import itertools
import multiprocessing
import random
import re
import ssl
import time
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from urllib.parse import urlsplit

import numpy as np
import psutil
import typer
import uvloop

from benchmarks.command_line import report_summary
from rookfl.client import HttpTransport
from rookfl.cluster.local import LOG_FILE
from rookfl.simulator.model import create_model
from rookfl.tensors import encode_tensors
from testkit.clusters import create_operator, start_cluster, verify_history
from testkit.job_configs import create_job_config
from testkit.jobs import Device, Job

_COHORT_SIZE = 3
_PROBE_INTERVAL_SECONDS = 0.02
_STEP_PATTERN = re.compile(r"round (\d+) (?:derivation|preparation|publication) seconds: ([^;\"]*)")


def measure_replies(url, ca_file, seconds):
    context = ssl.create_default_context(cafile=ca_file)
    connection = http.client.HTTPSConnection(urlsplit(url).netloc, context=context)
    durations, end_time = [], time.monotonic() + seconds
    while (start_time := time.monotonic()) < end_time:
        connection.request("GET", "/absent")
        connection.getresponse().read()
        durations.append(time.monotonic() - start_time)
        time.sleep(_PROBE_INTERVAL_SECONDS)
    return durations


def summarize_seconds(values):
    return np.percentile(values, [50, 90, 100]).round(3).tolist()


def read_step_seconds(cluster):
    """A job's first round has no optimizer state, and is left out."""
    steps = defaultdict(list)
    for name in cluster.coordinator_names:
        for round_id, text in _STEP_PATTERN.findall(
            (cluster.directory / name / LOG_FILE).read_text()
        ):
            for step, seconds in re.findall(r"(\w+)=([\d.]+)", text) if round_id != "1" else ():
                steps[step].append(float(seconds))
    return {f"{step}_seconds": summarize_seconds(values) for step, values in steps.items()}


def list_processes(cluster, name):
    node = psutil.Process(cluster.get_process_ids()[name])
    return [item for item in (node, *node.children(True)) if not item.name().startswith("etcd")]


def read_cpu_seconds(cluster):
    processes = (
        item for name in cluster.coordinator_names for item in list_processes(cluster, name)
    )
    return sum(sum(process.cpu_times()[:4]) for process in processes)


async def run_rounds(job, delta, upload_times):
    devices = [Device(job, str(index)) for index in range(_COHORT_SIZE)]
    for upload_time in upload_times:
        await asyncio.gather(*(device.join_round() for device in devices))
        await asyncio.sleep(upload_time - time.monotonic())
        await asyncio.gather(*(d.client.upload_update(d.assignment, delta, 1) for d in devices))
    await asyncio.gather(*(device.join_round() for device in devices))


async def measure_publications(cluster, job_count, round_count, round_seconds, seed):
    model, generator = create_model("large", 1), np.random.default_rng(seed)
    delta = encode_tensors(
        {name: generator.normal(0, 1e-3, x.shape).astype(np.float32) for name, x in model.items()}
    )
    config = create_job_config(_COHORT_SIZE, quorum=_COHORT_SIZE, selection_window_seconds=0.2)
    times, loop, peak_size = random.Random(seed), asyncio.get_running_loop(), 0
    async with HttpTransport(cluster.ca_file) as transport:
        operator = create_operator(cluster, transport)
        jobs = [Job(cluster, transport, f"job-{index}") for index in range(job_count)]
        for job in jobs:
            await operator.create_job(job.job_id, config, encode_tensors(model))
        await asyncio.gather(*(run_rounds(job, delta, [0]) for job in jobs))
        with ProcessPoolExecutor(3, multiprocessing.get_context("spawn")) as executor:
            arguments = cluster.ca_file, round_count * round_seconds
            probes = [
                loop.run_in_executor(executor, measure_replies, url, *arguments)
                for url in cluster.operator_urls
            ]
            start_time, start_cpu_seconds = time.monotonic() + 2, read_cpu_seconds(cluster)
            runs = []
            for job in jobs:
                phase = times.random()
                upload_times = [
                    start_time + (n + phase) * round_seconds for n in range(round_count)
                ]
                runs.append(run_rounds(job, delta, upload_times))
            load = asyncio.gather(*runs)
            while not (await asyncio.wait([load], timeout=0.5))[0]:
                for name in cluster.coordinator_names:
                    size = sum(
                        item.memory_full_info().pss for item in list_processes(cluster, name)
                    )
                    peak_size = max(peak_size, size)
            await load
            cpu_seconds = read_cpu_seconds(cluster) - start_cpu_seconds
            reply_seconds = np.concatenate(await asyncio.gather(*probes))
        gaps = []
        for job in jobs:
            status = await operator.get_job(job.job_id)
            rounds = sorted([*status.ended_rounds, status.active_round], key=lambda r: r.round_id)
            gaps += [b.opened_at - a.closed_at for a, b in itertools.pairwise(rounds[1:])]
        is_verified = await verify_history(operator, jobs[0].job_id, round_count + 1)
    return read_step_seconds(cluster) | {
        "close_to_opening_seconds": summarize_seconds(gaps),
        "reply_seconds": np.percentile(reply_seconds, [50, 90, 99, 100]).round(4).tolist(),
        "cpu_seconds_per_version": round(cpu_seconds / (job_count * round_count), 3),
        "coordinator_memory_bytes": peak_size,
        "verified": is_verified,
    }


def run_benchmark(
    job_count: int = 8, round_count: int = 4, round_seconds: float = 6.5, seed: int = 1
) -> None:
    with start_cluster(3, use_tls=True) as cluster:
        arguments = job_count, round_count, round_seconds, seed
        summary = uvloop.run(measure_publications(cluster, *arguments))
    report_summary(summary)


if __name__ == "__main__":
    typer.run(run_benchmark)
