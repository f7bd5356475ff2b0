"""The whole fleet reads a new release while the main job trains.

    python -m benchmarks.release_wave --cdn

Each read has a new TLS connection, and 5% of the phones download their language's 8-bit copy and
word list. The job and its phones are those of `benchmarks.production`. The last line is JSON:

- `read_p99_seconds`: from the time at which a read was due. A failed read counts as infinite.
- `wrong_count`: replies that name another release or have no valid signature, and wrong files.
- `round_ratio`: the mean time between versions during the wave, over that before and after it.
- `valid`: neither the simulator's processes nor the readers' were saturated.
"""

import asyncio
import math
import multiprocessing
import random
import statistics
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path
from typing import Annotated, NamedTuple

import numpy as np
import typer
import uvloop
from threadpoolctl import threadpool_limits

from benchmarks.command_line import (
    DEFAULT_AGGREGATOR_COUNT,
    DEFAULT_LOAD_PROCESS_COUNT,
    DEFAULT_SELECTOR_COUNT,
    CdnOption,
    JobOption,
    ScenarioOption,
    parse_settings,
    report_summary,
)
from benchmarks.storm import JOB_ID, WARMUP_COUNT, VersionFollower
from rookfl.auth.secret_files import RELEASE_KEY_FILE
from rookfl.auth.signing_keys import ensure_signing_key
from rookfl.client import AsyncDeviceClient, HttpTransport, issue_device_token
from rookfl.core.config import JobConfig, TargetingConfig
from rookfl.core.records.releases import Release
from rookfl.protocol.errors import ProtocolError
from rookfl.simulator.devices.participation import Target
from rookfl.simulator.model import Preset, create_model
from rookfl.simulator.network.pool import Network
from rookfl.simulator.scenario import Scenario
from rookfl.simulator.simulation import Simulation
from rookfl.simulator.worker import manage_memory
from rookfl.system.process.file_limit import raise_file_limit
from rookfl.tensors import encode_tensors
from testkit.clusters import CORES, create_operator, start_cluster, verify_history
from testkit.load.first_contacts import SilentObserver
from testkit.load.load_meter import LoadMeter
from tests.programs import extend_search_path

# 2 million phones in 10 minutes, on the target's 72 aggregator cores.
_READS_PER_SECOND_PER_CORE = 3300 / 72
_DOWNLOAD_FRACTION = 0.05
_ENTRY_JOB_ID = "keyboard"
# With Zipf shares of the phones.
_LOCALES = ("en", "es", "pt", "hi", "de", "fr", "ja", "en-GB")
_WORD_LIST_SIZE = 256 * 2**10
_READ_TIMEOUT_SECONDS = 10.0
_BATCH_SECONDS = 0.005


class Wave(NamedTuple):
    urls: list[str]
    device_key: str
    ca_file: Path
    release_key: str
    # By locale.
    releases: dict[str, Release]
    reads_per_second: float


async def read_release(wave, network, index, due_time, read_seconds, counts):
    generator = random.Random(index)
    [locale] = generator.choices(_LOCALES, [1 / rank for rank in range(1, len(_LOCALES) + 1)])
    token = issue_device_token(wave.device_key, f"reader-{index}")
    async with network.create_pool(SilentObserver()) as pool:
        client = AsyncDeviceClient(
            wave.urls,
            _ENTRY_JOB_ID,
            token,
            pool,
            locale=locale,
            release_keys=[wave.release_key],
            retry_timeout_seconds=_READ_TIMEOUT_SECONDS,
        )
        try:
            reply = await client.get_release()
        except ProtocolError as error:
            counts["wrong_count" if "signature" in str(error) else "failed_read_count"] += 1
            return read_seconds.append(math.inf)
        read_seconds.append(time.monotonic() - due_time)
        # The client has checked that this signature covers the reply's job and digests.
        expected = wave.releases[locale]
        is_right = (reply.job_release, reply.signature) == (expected.number, expected.signature)
        counts["wrong_count"] += not is_right
        for file in reply.artifacts.values() if generator.random() < _DOWNLOAD_FRACTION else ():
            try:
                await client.complete_download(file)
                counts["downloaded_bytes"] += file.size
            except ProtocolError as error:
                counts["wrong_count" if "digest" in str(error) else "failed_download_count"] += 1
    return None


def run_readers(wave, indices, start_time):
    """Run in a load process. Phone `i` is due `i / reads_per_second` after `start_time`."""
    raise_file_limit()
    read_seconds, counts = [], Counter()

    async def start_reads():
        network, collector = Network(wave.ca_file), asyncio.create_task(manage_memory())
        async with asyncio.TaskGroup() as tasks:
            for index in indices:
                due_time = start_time + index / wave.reads_per_second
                delay = due_time - time.monotonic()
                await asyncio.sleep(max(delay, _BATCH_SECONDS) if delay > 0 else 0)
                tasks.create_task(
                    read_release(wave, network, index, due_time, read_seconds, counts)
                )
        collector.cancel()

    uvloop.run(start_reads())
    return read_seconds, counts


async def create_releases(operator, preset):
    """Return the release of each locale. Its job is stopped, so that only the main job trains."""
    releases = {}
    await operator.create_job(_ENTRY_JOB_ID, JobConfig(), encode_tensors(create_model(preset, 0)))
    for seed, locale in enumerate(_LOCALES, 1):
        job_id, targeting = locale.lower(), TargetingConfig(_ENTRY_JOB_ID, locales=(locale,))
        model = encode_tensors(create_model(preset, seed))
        await operator.create_job(job_id, JobConfig(targeting=targeting), model)
        artifacts = {"vocabulary": random.Random(seed).randbytes(_WORD_LIST_SIZE)}
        await operator.release_version(
            job_id, 0, skip_gate=True, artifacts=artifacts, has_quantized_copy=True
        )
        releases[locale] = (await operator.stop_job(job_id)).releases[-1]
    await operator.stop_job(_ENTRY_JOB_ID)
    return releases


async def measure_wave(follower, wave, executor, process_count, wave_seconds, round_count):
    before = await follower.time_versions("before", round_count)
    start_time, read_count = time.monotonic(), round(wave.reads_per_second * wave_seconds)
    futures = [
        executor.submit(run_readers, wave, range(index, read_count, process_count), start_time)
        for index in range(process_count)
    ]
    during = await follower.time_versions("wave", 1, wave_seconds)
    after = await follower.time_versions("after", round_count)
    results = await asyncio.gather(*map(asyncio.wrap_future, futures))
    read_seconds = [seconds for result in results for seconds in result[0]]
    median, p99 = np.quantile(read_seconds, [0.5, 0.99], method="higher").round(3).tolist()
    counts = sum((result[1] for result in results), Counter())
    names = "wrong_count", "failed_read_count", "failed_download_count", "downloaded_bytes"
    round_seconds = statistics.mean(before + after) if after else None
    return {
        "reads_per_second": round(wave.reads_per_second),
        "read_count": len(read_seconds),
        "read_median_seconds": median,
        "read_p99_seconds": p99,
        **{name: counts[name] for name in names},
        "round_seconds": round_seconds and round(round_seconds, 2),
        "round_ratio": round_seconds and round(statistics.mean(during) / round_seconds, 2),
        "has_stalled": follower.has_stalled,
    }


def run_benchmark(
    reads_per_second: Annotated[float, typer.Option(min=1)] = _READS_PER_SECOND_PER_CORE
    * len(CORES),
    wave_seconds: Annotated[float, typer.Option(min=1)] = 60,
    round_count: Annotated[int, typer.Option("--rounds", min=1, help="Before and after.")] = 4,
    timeout_seconds: Annotated[float, typer.Option(min=1)] = 180,
    aggregator_count: Annotated[int, typer.Option(min=2)] = DEFAULT_AGGREGATOR_COUNT,
    selector_count: Annotated[int, typer.Option(min=0)] = DEFAULT_SELECTOR_COUNT,
    process_count: Annotated[int, typer.Option(min=1)] = DEFAULT_LOAD_PROCESS_COUNT,
    reader_count: Annotated[int, typer.Option(min=1, help="Processes.")] = max(1, len(CORES) // 4),
    preset: Preset = "large",
    use_cdn: CdnOption = False,
    job_settings: JobOption = "",
    scenario_settings: ScenarioOption = "",
) -> None:
    """Time the reads of a wave, and the rounds before, during and after it."""
    threadpool_limits(1)
    extend_search_path()
    config = parse_settings(job_settings, JobConfig)
    scenario = parse_settings(scenario_settings, Scenario, deltas="synthetic")

    async def measure_job(cluster, executor):
        urls, device_key, ca_file = cluster.device_urls, cluster.device_key, cluster.ca_file
        fleet = Simulation(scenario, Target(urls, JOB_ID, device_key, ca_file), process_count)
        release_key = ensure_signing_key(cluster.secrets_directory / RELEASE_KEY_FILE)
        async with HttpTransport(ca_file) as transport, asyncio.TaskGroup() as tasks:
            operator = create_operator(cluster, transport)
            releases = await create_releases(operator, preset)
            wave = Wave(urls, device_key, ca_file, release_key, releases, reads_per_second)
            # Each process imports its modules and loads the locale data before the wave.
            arguments = [wave] * reader_count, [range(1)] * reader_count, [0] * reader_count
            await asyncio.to_thread(list, executor.map(run_readers, *arguments))
            model = encode_tensors(create_model(preset, scenario.seed))
            await operator.create_job(JOB_ID, config, model)
            follower, meter = (
                VersionFollower(operator, timeout_seconds),
                LoadMeter(fleet.get_process_ids),
            )
            # No simulator process has started yet.
            reader_ids = [process.pid for process in multiprocessing.active_children()]
            reader_meter = LoadMeter(lambda: reader_ids)
            fleet_tasks = [*map(tasks.create_task, (fleet.run(), meter.sample_utilization()))]
            ramp_seconds = scenario.ramp_up_seconds / scenario.time_scale
            await follower.time_versions("ramp_up", WARMUP_COUNT, ramp_seconds)
            # The ramp-up is not timed, so its load matters only as the cause of a stall.
            if not follower.has_stalled:
                meter.reset_peak()
            fleet_tasks.append(tasks.create_task(reader_meter.sample_utilization()))
            summary = await measure_wave(
                follower, wave, executor, reader_count, wave_seconds, round_count
            )
            for task in fleet_tasks:
                task.cancel()
            await operator.stop_job(JOB_ID)
            is_verified = await verify_history(operator, JOB_ID, follower.version)
        is_verified = is_verified and not summary["wrong_count"]
        load, reader_load = meter.summarize_load(), reader_meter.summarize_load()
        return summary | {
            "load_utilization": load["load_utilization"],
            "reader_utilization": reader_load["load_utilization"],
            "valid": load["valid"] and reader_load["valid"],
            "verified": is_verified,
        }

    with (
        start_cluster(
            aggregator_count, use_tls=True, use_cdn=use_cdn, selector_count=selector_count
        ) as cluster,
        ProcessPoolExecutor(reader_count, multiprocessing.get_context("spawn")) as executor,
    ):
        summary = asyncio.run(measure_job(cluster, executor))
    report_summary(summary)


if __name__ == "__main__":
    typer.run(run_benchmark)
