"""The Kotlin client's CPU time per round and minimum heap, for an 8 MiB model.

Usage: python -m benchmarks.kotlin_client (after `make programs`)
"""

import asyncio
import contextlib
import tempfile

import numpy as np

from rookfl.client import HttpTransport
from testkit.clusters import start_cluster
from testkit.device_process import read_events, start_device_process
from testkit.jobs import Job, create_config
from tests.programs import build_kotlin_client, extend_search_path

VALUE_COUNT = 2**21
ROUND_COUNT = 8
HEAP_STEP_MIB = 2


@contextlib.asynccontextmanager
async def start_device(cluster, tensor_count, heap_mib, settings, **options):
    values = np.random.default_rng(0).uniform(-1, 1, (tensor_count, VALUE_COUNT // tensor_count))
    model = {f"w{index}": tensor for index, tensor in enumerate(values)}
    command = [*build_kotlin_client(), f"-Xmx{heap_mib}m", "rookfl.TestDeviceKt"]
    async with HttpTransport(cluster.ca_file) as transport:
        job = Job(cluster, transport)
        await job.create(create_config(1, 1, **settings), model)
        with tempfile.TemporaryDirectory() as directory:
            arguments = command, job.job_id, cluster.device_urls, job.devices[0].token, directory
            options["ca_file"] = str(cluster.ca_file)
            async with start_device_process(*arguments, **options) as process:
                yield job, process


async def measure_cpu_time(cluster, download_encoding, upload_encoding):
    settings = {"download_encoding": download_encoding, "upload_encoding": upload_encoding}
    settings["max_version"] = ROUND_COUNT
    async with start_device(cluster, 8, 32, settings) as (job, process):
        events = [event for event in await read_events(process) if event["event"] == "accepted"]
        await job.wait_for_values(ROUND_COUNT)
    for scope in ("thread", "process"):
        first, *later = np.diff([0, *(event[f"{scope}_cpu_nanos"] / 1e6 for event in events)])
        print(
            f"{download_encoding} down, {upload_encoding} up, {scope} CPU ms: first {first:.0f}, "
            f"later median {np.median(later):.0f} ({min(later):.0f} to {max(later):.0f})"
        )


async def find_min_heap_mib(cluster, tensor_count):
    for heap_mib in range(32, 0, -HEAP_STEP_MIB):
        async with start_device(cluster, tensor_count, heap_mib, {"max_version": 1}) as (
            _,
            process,
        ):
            await process.stdout.read()
            if await process.wait():
                break
    return heap_mib + HEAP_STEP_MIB


async def main(cluster):
    await measure_cpu_time(cluster, "float32", "float32")
    await measure_cpu_time(cluster, "int8", "int4")
    for count in (1, 8):
        print(f"{count} tensors: minimum heap {await find_min_heap_mib(cluster, count)} MiB")


if __name__ == "__main__":
    extend_search_path()
    with start_cluster(aggregator_count=3, use_tls=True) as local_cluster:
        asyncio.run(main(local_cluster))
