"""Time to target on one machine: a TLS cluster, and phones that are paced as for an 8 MB model.

    python -m benchmarks.time_to_target

The clock starts with the phones. The last line is JSON. `hosts` does the same on separate machines.
d4def0b.patch gives that commit's simulator the same source addresses.
"""

import asyncio
import bisect
import time
from dataclasses import replace
from typing import Annotated

import msgspec
import typer
from threadpoolctl import threadpool_limits

from benchmarks.command_line import (
    DEFAULT_SELECTOR_COUNT,
    FULL_PARAMETER_COUNT,
    JobOption,
    ScenarioOption,
    StoredStateOption,
    parse_settings,
    report_summary,
)
from benchmarks.time_to_target import measurement
from benchmarks.time_to_target.measurement import JOB_ID
from rookfl.client.http.transport import HttpTransport
from rookfl.core.config import JobConfig
from rookfl.simulator.devices.participation import Target
from rookfl.simulator.model import create_model
from rookfl.simulator.scenario import Scenario
from rookfl.simulator.simulation import Simulation
from rookfl.tensors import encode_tensors
from testkit.clusters import CORES, create_operator, start_cluster
from testkit.load.load_meter import LoadMeter
from testkit.stored_slots import estimate_period, read_stored_slots

_SAMPLE_SECONDS = 0.5
# A job of the default size is assigned this many.
_DEFAULT_AGGREGATOR_COUNT = max(3, min(12, len(CORES) // 2))
# Phones that train cost twice as much as the servers of the small preset.
_DEFAULT_PROCESS_COUNT = max(2, 11 * len(CORES) // 16)


async def sample_phone_bytes(simulation, start_unix_time, samples):
    while True:
        counters = simulation.get_counters()
        byte_count = counters.downloaded_bytes + counters.uploaded_bytes
        samples.append((time.time() - start_unix_time, byte_count))
        await asyncio.sleep(_SAMPLE_SECONDS)


async def measure_job(cluster, config, scenario, process_count, max_version, has_stored_state):
    model = encode_tensors(create_model("small", scenario.seed))
    token_key = cluster.enrollment_key if config.secure_aggregation else cluster.device_key
    target = Target(cluster.device_urls, JOB_ID, token_key, cluster.ca_file)
    async with HttpTransport(cluster.ca_file) as transport:
        operator = create_operator(cluster, transport)
        await operator.create_job(JOB_ID, config, model)
        if has_stored_state:
            slots = await read_stored_slots(cluster, JOB_ID, estimate_period(scenario, config))
            target = replace(target, stored_slots=slots)
        simulation, samples = Simulation(scenario, target, process_count), []
        load_meter = LoadMeter(simulation.get_process_ids)
        start_time = time.time()
        async with asyncio.TaskGroup() as tasks:
            background = [
                tasks.create_task(simulation.run()),
                tasks.create_task(sample_phone_bytes(simulation, start_time, samples)),
                tasks.create_task(load_meter.sample_utilization()),
            ]
            rows = await measurement.follow_job(operator, "small", start_time, max_version)
            for task in background:
                task.cancel()
        is_verified = await measurement.verify_versions(operator, rows)
    counters = simulation.get_counters()
    print(msgspec.json.encode(counters).decode())
    summary = measurement.summarize_rows(rows, "small") | load_meter.summarize_load()
    summary["dropout_percent"] = measurement.compute_dropout_percent(counters)
    phone_bytes = None
    if seconds := summary["seconds_to_target"]:
        _, byte_count = samples[bisect.bisect(samples, (seconds,)) - 1]
        phone_bytes = round(byte_count * scenario.emulated_model_size / len(model))
    return summary | {"phone_bytes_to_target": phone_bytes, "verified": is_verified}


def run_benchmark(
    seed: int = 1,
    aggregator_count: Annotated[int, typer.Option(min=2)] = _DEFAULT_AGGREGATOR_COUNT,
    selector_count: Annotated[int, typer.Option(min=0)] = DEFAULT_SELECTOR_COUNT,
    # The clock starts with the job, so no real phone has its slots yet.
    has_stored_state: StoredStateOption = False,
    process_count: Annotated[int, typer.Option(min=1)] = _DEFAULT_PROCESS_COUNT,
    max_version: Annotated[int, typer.Option(min=1, help="Give up after this version.")] = 60,
    is_secure: Annotated[
        bool, typer.Option("--secure-aggregation", help="Mask every update, with four key holders.")
    ] = False,
    job_settings: JobOption = "",
    scenario_settings: ScenarioOption = "",
) -> None:
    """Train the small preset with default settings until it keeps the target for 5 versions."""
    threadpool_limits(1)
    config = parse_settings(job_settings, JobConfig, secure_aggregation={} if is_secure else None)
    model_size = 4 * FULL_PARAMETER_COUNT
    scenario = parse_settings(
        scenario_settings, Scenario, seed=seed, emulated_model_size=model_size
    )
    use_key_holders = config.secure_aggregation is not None
    with start_cluster(
        aggregator_count,
        use_tls=True,
        use_key_holders=use_key_holders,
        selector_count=selector_count,
    ) as cluster:
        summary = asyncio.run(
            measure_job(cluster, config, scenario, process_count, max_version, has_stored_state)
        )
    report_summary(summary)


if __name__ == "__main__":
    typer.run(run_benchmark)
