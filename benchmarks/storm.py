"""A fleet as large as the running one arrives within a minute, and later leaves at once.

    python -m benchmarks.storm

The job and the phones are those of `benchmarks.production`. A run takes about 10 minutes,
half of them until the first fleet has arrived. The last line is JSON:

- `max_round_ratio`: the longest time between two versions from the storm's start to the departure,
  over the median time before the storm.
- `departure_seconds`: the longest wait for any of the next versions after the departure. The first
  of them alone would hide the cohorts that were invited ahead.

A wait that reaches `--timeout-seconds` ends the run, and counts with that length.
"""

import asyncio
import contextlib
import json
import statistics
import time
from dataclasses import replace
from typing import Annotated

import typer
from msgspec import structs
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
from rookfl.client.http.transport import HttpTransport
from rookfl.core.config import JobConfig
from rookfl.core.records.rounds import Phase
from rookfl.simulator.counters import sum_counters
from rookfl.simulator.devices.participation import Target
from rookfl.simulator.model import Preset, create_model
from rookfl.simulator.scenario import Scenario
from rookfl.simulator.simulation import Simulation
from rookfl.tensors import encode_tensors
from testkit.clusters import create_operator, start_cluster, verify_history
from testkit.load.load_meter import LoadMeter
from testkit.stored_slots import read_stored_slots
from tests.programs import extend_search_path

JOB_ID = "model"
# The cohorts of the first rounds are invited together.
WARMUP_COUNT = 3


class VersionFollower:
    """Times the job's versions. After a timeout, each call returns at once."""

    def __init__(self, operator, timeout_seconds):
        self.version = 0
        self.has_stalled = False
        self.abandoned_round_ids = set()
        self._operator, self._timeout_seconds = operator, timeout_seconds

    async def time_versions(self, phase, min_count, min_seconds=0.0):
        """Return the seconds of each wait for a version, until both minima are reached."""
        waits, started_at = [], time.monotonic()
        while not self.has_stalled and (len(waits) < min_count or sum(waits) < min_seconds):
            self.has_stalled = True
            with contextlib.suppress(TimeoutError):
                await self._operator.wait_for_version(
                    JOB_ID, self.version + 1, self._timeout_seconds
                )
                self.version, self.has_stalled = self.version + 1, False
            waits.append(round(time.monotonic() - started_at - sum(waits), 2))
            ended_rounds = (await self._operator.get_job(JOB_ID)).ended_rounds
            self.abandoned_round_ids |= {
                round_.round_id for round_ in ended_rounds if round_.phase is not Phase.PUBLISHED
            }
            row = {"phase": phase, "version": self.version, "seconds": waits[-1]}
            print(json.dumps(row), flush=True)
        return waits


def create_fleet(scenario, target, process_count, parity):
    """The running fleet and the storm have the even and the odd half of the slots."""
    doubled = structs.replace(scenario, available_count=2 * scenario.available_count)
    return Simulation(doubled, target, 2 * process_count, range(parity, 2 * process_count, 2))


async def measure_storm(follower, fleet, create_storm, ramp_seconds, storm_seconds, round_count):
    meters = [LoadMeter(fleet.get_process_ids)]
    async with asyncio.TaskGroup() as tasks:
        fleet_tasks = [tasks.create_task(fleet.run())]
        await follower.time_versions("ramp_up", WARMUP_COUNT, ramp_seconds)
        fleet_tasks.append(tasks.create_task(meters[0].sample_utilization()))
        before = await follower.time_versions("before", round_count)
        storm = await create_storm()
        meters.append(LoadMeter(storm.get_process_ids))
        storm_tasks = [
            tasks.create_task(item) for item in (storm.run(), meters[1].sample_utilization())
        ]
        during = await follower.time_versions("storm", 1, storm_seconds)
        for task in storm_tasks:
            task.cancel()
        after = await follower.time_versions("departure", round_count)
        for task in fleet_tasks:
            task.cancel()
    counters = sum_counters([fleet.get_counters(), storm.get_counters()])
    failed_share = counters.failed_check_in_count / max(1, counters.check_in_count)
    return {
        "round_seconds": statistics.median(before) if before else None,
        "max_round_ratio": round(max(during) / statistics.median(before), 2) if during else None,
        "departure_seconds": max(after, default=None),
        "has_stalled": follower.has_stalled,
        "abandoned_count": len(follower.abandoned_round_ids),
        "storm_connection_count": storm.get_counters().connection_count,
        "failed_check_in_percent": round(100 * failed_share, 3),
    } | max(meters, key=lambda meter: meter.peak_utilization).summarize_load()


def run_benchmark(
    arrival_seconds: Annotated[float, typer.Option(min=0.1)] = 60,
    stay_seconds: Annotated[float, typer.Option(min=0, help="From the last arrival.")] = 30,
    round_count: Annotated[
        int, typer.Option("--rounds", min=1, help="Before the storm, and after the departure.")
    ] = 5,
    timeout_seconds: Annotated[float, typer.Option(min=1)] = 180,
    aggregator_count: Annotated[int, typer.Option(min=2)] = DEFAULT_AGGREGATOR_COUNT,
    process_count: Annotated[
        int, typer.Option(min=1, help="For each of the two fleets.")
    ] = DEFAULT_LOAD_PROCESS_COUNT,
    preset: Preset = "large",
    use_cdn: CdnOption = False,
    selector_count: Annotated[int, typer.Option(min=0)] = DEFAULT_SELECTOR_COUNT,
    has_stored_state: StoredStateOption = True,
    job_settings: JobOption = "",
    scenario_settings: ScenarioOption = "",
) -> None:
    """Time the rounds before the storm, during it, and after its phones have left."""
    threadpool_limits(1)
    extend_search_path()
    config = parse_settings(job_settings, JobConfig)
    scenario = parse_settings(scenario_settings, Scenario, deltas="synthetic")
    model = encode_tensors(create_model(preset, scenario.seed))

    async def measure_job(cluster):
        target = Target(cluster.device_urls, JOB_ID, cluster.device_key, cluster.ca_file)

        async def create_storm():
            slots = await read_stored_slots(cluster, JOB_ID) if has_stored_state else None
            arriving = structs.replace(
                scenario, ramp_up_seconds=arrival_seconds * scenario.time_scale
            )
            return create_fleet(arriving, replace(target, stored_slots=slots), process_count, 1)

        async with HttpTransport(cluster.ca_file) as transport:
            operator = create_operator(cluster, transport)
            await operator.create_job(JOB_ID, config, model)
            follower = VersionFollower(operator, timeout_seconds)
            summary = await measure_storm(
                follower,
                create_fleet(scenario, target, process_count, 0),
                create_storm,
                scenario.ramp_up_seconds / scenario.time_scale,
                arrival_seconds + stay_seconds,
                round_count,
            )
            await operator.stop_job(JOB_ID)
            is_verified = await verify_history(operator, JOB_ID, follower.version)
        return summary | {"verified": is_verified}

    with start_cluster(
        aggregator_count, use_tls=True, use_cdn=use_cdn, selector_count=selector_count
    ) as cluster:
        summary = asyncio.run(measure_job(cluster))
    report_summary(summary)


if __name__ == "__main__":
    typer.run(run_benchmark)
