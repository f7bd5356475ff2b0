"""The portfolio on separate machines, against a deployed cluster.

    python -m benchmarks.portfolio.hosts CLUSTER_DIRECTORY START_UNIX_TIME --host-index 0

Start it on every phone machine at least a minute before START_UNIX_TIME. Host 0 creates and follows
the jobs, and its last line is JSON. The other hosts run for `--max-seconds`.
Cut off a region `--loss-seconds` after the start; each round's line names its leader.
For a job alone, use `--cohorts 1x6000` and another `--prefix`.

If the network has the delay, set `groups = [{ round_trip_ms = { median = 0.001 } }]` in
`--scenario`.
"""

import asyncio
import json
import time
from pathlib import Path
from typing import Annotated

import typer

from benchmarks.command_line import JobOption, ScenarioOption, StoredStateOption, report_summary
from benchmarks.portfolio import languages as jobs
from benchmarks.portfolio.verification import verify_languages
from rookfl.client.http.transport import HttpTransport
from rookfl.cluster.directory import ClusterDirectory
from rookfl.simulator.model import Preset, create_model
from rookfl.tensors import encode_tensors
from testkit.clusters import create_operator


def run_host(
    cluster_directory: Path,
    start_unix_time: float,
    host_index: Annotated[int, typer.Option(min=0)] = 0,
    host_count: Annotated[int, typer.Option(min=1)] = 1,
    cohorts: Annotated[str, typer.Option(help="COUNTxSIZE.")] = "3x6000,6x2000,15x600",
    prefix: str = "language",
    round_count: Annotated[int, typer.Option("--rounds", min=1, help="Timed, per job.")] = 4,
    loss_seconds: float | None = None,
    timeout_seconds: Annotated[float, typer.Option(min=1)] = 120,
    max_seconds: float = 480,
    preset: Preset = "large",
    has_stored_state: StoredStateOption = False,
    job_settings: JobOption = "",
    scenario_settings: ScenarioOption = "",
) -> None:
    """Run this machine's share of every language's phones."""
    cluster = ClusterDirectory(cluster_directory)
    languages = [
        jobs.create_language(f"{prefix}-{seed}", size, seed, job_settings, scenario_settings)
        for seed, size in enumerate(jobs.parse_cohorts(cohorts), 1)
    ]

    async def measure_rounds():
        if loss_seconds is None:
            versions = [jobs.WARMUP_COUNT + round_count] * len(languages)
            await jobs.wait_for_versions(languages, versions, timeout_seconds)
            summary = {}
        else:
            await asyncio.sleep(start_unix_time + loss_seconds - time.time())
            summary = {"versions_at_loss": [len(item.publication_times) for item in languages]}
            summary |= await jobs.measure_recovery(languages, round_count, timeout_seconds)
        return summary | {
            "round_seconds": {
                item.job_id: item.get_mean_seconds(round_count) for item in languages
            },
            "abandoned_count": sum(item.abandoned_count for item in languages),
        }

    async def run_phones():
        followed = [] if host_index else languages
        async with HttpTransport(cluster.ca_file) as transport:
            operator = create_operator(cluster, transport)
            await jobs.create_jobs(operator, followed, encode_tensors(create_model(preset, 1)))
            await asyncio.sleep(start_unix_time - time.time())
            share = has_stored_state, host_index, host_count
            simulations = await jobs.create_simulations(cluster, languages, *share)
            async with jobs.run_languages(operator, followed, simulations) as meter:
                summary = await (measure_rounds() if followed else asyncio.sleep(max_seconds, {}))
        return summary | meter.summarize_load()

    summary = asyncio.run(run_phones())
    print(json.dumps(summary), flush=True)
    if not host_index:
        report_summary(summary | {"verified": verify_languages(cluster_directory, languages)})


if __name__ == "__main__":
    typer.run(run_host)
