"""Server CPU time per round with production traffic, against its floor.

    python -m benchmarks.production

Simulated phones check in over TLS, each on its own connections. Those that are invited move the
8 MB model over paced links in the default encodings. Their deltas are synthetic. The last line is
JSON, with means per round: `arrival_` fields while the fleet arrives, and the others afterwards.
`server_cpu_seconds` is the sum of all roles but the CDN. If `valid` is false, the simulator was
saturated.

The 800,000 phones take five minutes to arrive. `--small-fleet` has an eighth of them, with the
same rates of arrival and turnover. d4def0b.patch adds these fields to that commit.
"""

import asyncio
import json
import statistics
import subprocess
import sys
import time
from collections import Counter
from dataclasses import replace
from typing import Annotated

import psutil
import typer
from threadpoolctl import threadpool_limits

from benchmarks.command_line import (
    DEFAULT_AGGREGATOR_COUNT,
    DEFAULT_LOAD_PROCESS_COUNT,
    DEFAULT_SELECTOR_COUNT,
    CdnOption,
    JobOption,
    ScenarioOption,
    StoredStateOption,
    parse_settings,
    report_summary,
)
from benchmarks.production.floor import measure_round_floor
from rookfl.client.http.transport import HttpTransport
from rookfl.core.config import JobConfig
from rookfl.core.records.rounds import Phase
from rookfl.simulator.devices.participation import Target
from rookfl.simulator.model import Preset, create_model
from rookfl.simulator.scenario import Scenario
from rookfl.simulator.simulation import Simulation
from rookfl.tensors import encode_tensors
from testkit.clusters import create_operator, start_cluster, verify_history
from testkit.job_configs import ROUND_TIMEOUT_SECONDS
from testkit.load.load_meter import LoadMeter
from testkit.load.server_meter import ServerMeter
from testkit.stored_slots import estimate_period, read_stored_slots
from tests.programs import extend_search_path

_JOB_ID = "model"
# The cohorts of the first rounds are invited together.
_WARMUP_COUNT = 3
_SMALL_FLEET = {"available_count": 100_000, "ramp_up_seconds": 37.5, "session_seconds": 450}
_TRAFFIC_COUNTERS = (
    "connection_count",
    "handshake_count",
    "cdn_connection_count",
    "request_count",
    "check_in_count",
    "failed_check_in_count",
    "downloaded_bytes",
    "uploaded_bytes",
    "speed_test_bytes",
)


def read_totals(meter, simulation):
    """Return the figures that only grow."""
    counters = simulation.get_counters()
    totals = Counter({name: getattr(counters, name) for name in _TRAFFIC_COUNTERS})
    totals["round_seconds"] = time.monotonic()
    for role, seconds in meter.get_cpu_seconds_by_role().items():
        totals[f"{role}_cpu_seconds"] = seconds
        if role != "cdn":
            totals["server_cpu_seconds"] += seconds
    for process_id in simulation.get_process_ids():
        totals["simulator_cpu_seconds"] += sum(psutil.Process(process_id).cpu_times()[:2])
    return totals


def summarize_versions(samples, rounds, versions):
    """Return the means per version. `samples[v]` has the totals when version `v` appeared."""
    attempts = [round_ for round_ in rounds.values() if round_.base_version + 1 in versions]
    # The operator `-` would drop the counters that did not grow.
    totals = samples[versions[-1]].copy()
    totals.subtract(samples[versions.start - 1])
    totals["invited_count"] = sum(round_.invited_count for round_ in attempts)
    totals["update_count"] = sum(round_.update_count for round_ in attempts)
    cpu_seconds = [(samples[v] - samples[v - 1])["server_cpu_seconds"] for v in versions]
    connection_count = totals["connection_count"] - totals["cdn_connection_count"]
    failed_share = totals["failed_check_in_count"] / totals["check_in_count"]
    return {key: round(value / len(versions), 2) for key, value in totals.items()} | {
        "median_server_cpu_seconds": round(statistics.median(cpu_seconds), 2),
        "connections_per_invitation": round(connection_count / totals["invited_count"], 2),
        "failed_check_in_percent": round(100 * failed_share, 3),
        "abandoned_count": sum(round_.phase is not Phase.PUBLISHED for round_ in attempts),
    }


def summarize_arrival(samples, rounds, versions):
    """The fields are null if the fleet arrived during the warm-up."""
    summary = summarize_versions(samples, rounds, versions) if versions else {}
    keys = ("round_seconds", "connections_per_invitation", "failed_check_in_percent")
    return {
        "arrival": summary,
        "arrival_cpu_seconds": summary.get("server_cpu_seconds"),
    } | {f"arrival_{key}": summary.get(key) for key in keys}


async def measure_rounds(
    cluster, config, model, scenario, process_count, round_count, stored_period_seconds
):
    """Measure the rounds while the phones arrive, and the first `round_count` that start later."""
    target = Target(cluster.device_urls, _JOB_ID, cluster.device_key, cluster.ca_file)
    async with HttpTransport(cluster.ca_file) as transport:
        operator = create_operator(cluster, transport)
        await operator.create_job(_JOB_ID, config, model)
        if stored_period_seconds:
            slots = await read_stored_slots(cluster, _JOB_ID, stored_period_seconds)
            target = replace(target, stored_slots=slots)
        simulation, meter = Simulation(scenario, target, process_count), ServerMeter(cluster)
        load_meter = LoadMeter(simulation.get_process_ids)
        samples, rounds, versions = [read_totals(meter, simulation)], {}, None
        ramp_end_time = time.monotonic() + scenario.ramp_up_seconds
        async with asyncio.TaskGroup() as tasks:
            background = [
                tasks.create_task(item) for item in (simulation.run(), meter.sample_memory())
            ]
            while not versions or len(samples) < versions.stop:
                version = len(samples)
                await operator.wait_for_version(_JOB_ID, version, ROUND_TIMEOUT_SECONDS)
                samples.append(read_totals(meter, simulation))
                ended_rounds = (await operator.get_job(_JOB_ID)).ended_rounds
                rounds |= {round_.round_id: round_ for round_ in ended_rounds}
                if version == _WARMUP_COUNT:
                    background.append(tasks.create_task(load_meter.sample_utilization()))
                if not versions and version >= _WARMUP_COUNT and time.monotonic() > ramp_end_time:
                    versions = range(version + 1, version + 1 + round_count)
                row = {key: round(value, 1) for key, value in (samples[-1] - samples[-2]).items()}
                print(json.dumps({"version": version} | row), flush=True)
            for task in background:
                task.cancel()
        peak_sizes = meter.get_peak_memory_by_role()
        await operator.stop_job(_JOB_ID)
        is_verified = await verify_history(operator, _JOB_ID, versions[-1])
    # The round during which the last phone arrives is in neither range.
    arrival_versions = range(_WARMUP_COUNT + 1, versions.start - 1)
    return (
        summarize_arrival(samples, rounds, arrival_versions)
        | summarize_versions(samples, rounds, versions)
        | {f"{role}_memory_bytes": size for role, size in peak_sizes.items()}
        | {"peak_memory_bytes": meter.peak_memory_bytes}
        | load_meter.summarize_load()
        | {"verified": is_verified}
    )


def measure_slow_node():
    """`benchmarks.placement` needs its own network namespaces, so it is another process."""
    command = [sys.executable, "-m", "benchmarks.placement"]
    output = subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout
    return json.loads(output.splitlines()[-1])["slow_node_round_ratio"]


def run_benchmark(
    round_count: Annotated[int, typer.Option("--rounds", min=1)] = 6,
    aggregator_count: Annotated[int, typer.Option(min=2)] = DEFAULT_AGGREGATOR_COUNT,
    process_count: Annotated[int, typer.Option(min=1)] = DEFAULT_LOAD_PROCESS_COUNT,
    preset: Preset = "large",
    has_slow_node: Annotated[
        bool,
        typer.Option(
            "--slow-node/--no-slow-node",
            help="Also run benchmarks.placement, a smaller cohort with a machine at 100 Mbit/s.",
        ),
    ] = True,
    has_small_fleet: Annotated[bool, typer.Option("--small-fleet")] = False,
    selector_count: Annotated[int, typer.Option(min=0)] = DEFAULT_SELECTOR_COUNT,
    has_stored_state: StoredStateOption = True,
    use_cdn: CdnOption = False,
    job_settings: JobOption = "",
    scenario_settings: ScenarioOption = "",
) -> None:
    """Run default rounds, then the same handshakes, requests and bytes on bare sockets."""
    threadpool_limits(1)
    extend_search_path()
    config = parse_settings(job_settings, JobConfig)
    fleet = _SMALL_FLEET if has_small_fleet else {}
    scenario = parse_settings(scenario_settings, Scenario, deltas="synthetic", **fleet)
    model = create_model(preset, scenario.seed)
    period_seconds = None
    if has_stored_state:
        period_seconds = estimate_period(scenario, config)
    with start_cluster(
        aggregator_count, use_tls=True, use_cdn=use_cdn, selector_count=selector_count
    ) as cluster:
        arguments = cluster, config, encode_tensors(model), scenario, process_count, round_count
        summary = asyncio.run(measure_rounds(*arguments, period_seconds))
    summary |= measure_round_floor(summary, model, config, aggregator_count)
    # The floor includes the CDN's handshakes and bytes.
    cpu_seconds = summary["server_cpu_seconds"] + summary.get("cdn_cpu_seconds", 0)
    summary["floor_ratio"] = round(cpu_seconds / summary["floor_cpu_seconds"], 2)
    summary["slow_node_round_ratio"] = measure_slow_node() if has_slow_node else None
    report_summary(summary)


if __name__ == "__main__":
    typer.run(run_benchmark)
