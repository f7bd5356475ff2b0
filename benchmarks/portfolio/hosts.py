"""The portfolio on separate machines, against a deployed cluster.

    python -m benchmarks.portfolio.hosts CLUSTER_DIRECTORY START_UNIX_TIME --loss-seconds 200
    python -m benchmarks.portfolio.hosts CLUSTER_DIRECTORY START_UNIX_TIME \\
        --host-index 0 --host-count 30

The first command is the observer. It creates, follows, stops and verifies the jobs, and its last
line is JSON. Start it once, at least a minute before START_UNIX_TIME. The second runs a machine's
share of the phones. Both end their measurement `--max-seconds` after the start at the latest,
whatever the cluster's state. The machines' clocks must agree.

Cut off a region `--loss-seconds` after the start. The observer then follows the jobs until
`--max-seconds`, and prints the number of jobs per leader. For a job alone, use `--cohorts 1x6000`
and another `--prefix`.

One machine verifies too slowly for the full size. Pass `--no-verify`, and run `rookfl verify` for
each job on a machine of its own.

If the network has the delay, set `groups = [{ round_trip_ms = { median = 0.001 } }]` in
`--scenario`.
"""

import asyncio
import contextlib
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

_LEADER_REPORT_SECONDS = 10


def run_host(
    cluster_directory: Path,
    start_unix_time: float,
    host_index: Annotated[int | None, typer.Option(min=0, help="Default: the observer.")] = None,
    host_count: Annotated[int, typer.Option(min=1)] = 1,
    cohorts: Annotated[str, typer.Option(help="COUNTxSIZE.")] = "3x6000,6x2000,15x600",
    prefix: str = "language",
    round_count: Annotated[int, typer.Option("--rounds", min=1, help="Timed, per job.")] = 4,
    start_interval_seconds: jobs.StartIntervalOption = 0,
    loss_seconds: float | None = None,
    timeout_seconds: Annotated[float, typer.Option(min=1, help="For one version.")] = 120,
    max_seconds: float = 480,
    should_verify: Annotated[bool, typer.Option("--verify/--no-verify")] = True,
    verification_seconds: Annotated[float, typer.Option(help="Its timeout.")] = 300,
    preset: Preset = "large",
    has_stored_state: StoredStateOption = False,
    job_settings: JobOption = "",
    scenario_settings: ScenarioOption = "",
) -> None:
    """Observe the jobs, or with `--host-index` run a share of every language's phones."""
    cluster = ClusterDirectory(cluster_directory)
    languages = [
        jobs.create_language(f"{prefix}-{seed}", size, seed, job_settings, scenario_settings)
        for seed, size in enumerate(jobs.parse_cohorts(cohorts), 1)
    ]

    def get_remaining_seconds(seconds_after_start):
        return start_unix_time + seconds_after_start - time.time()

    async def run_phones():
        await asyncio.sleep(get_remaining_seconds(0))
        share = has_stored_state, host_index, host_count
        simulations = await jobs.create_simulations(cluster, languages, *share)
        async with jobs.run_phones(simulations, start_interval_seconds) as meter:
            await asyncio.sleep(get_remaining_seconds(max_seconds))
        return meter.summarize_load()

    async def wait_for_rounds():
        if loss_seconds is None:
            await asyncio.sleep(get_remaining_seconds(start_interval_seconds * len(languages)))
            version = jobs.WARMUP_COUNT + round_count
            await jobs.wait_for_versions(languages, lambda _: version, timeout_seconds)
            return
        while True:
            seconds = get_remaining_seconds(loss_seconds)
            row = {"seconds_until_loss": round(seconds), "leaders": jobs.count_leaders(languages)}
            print(json.dumps(row), flush=True)
            await asyncio.sleep(_LEADER_REPORT_SECONDS)

    async def observe_jobs():
        async with HttpTransport(cluster.ca_file) as transport:
            operator = create_operator(cluster, transport)
            await jobs.create_jobs(operator, languages, encode_tensors(create_model(preset, 1)))
            async with jobs.follow_jobs(operator, languages):
                with contextlib.suppress(TimeoutError):
                    await asyncio.wait_for(wait_for_rounds(), get_remaining_seconds(max_seconds))

    if host_index is not None:
        print(json.dumps(asyncio.run(run_phones())))
        return
    asyncio.run(observe_jobs())
    summary = {
        "version_counts": {item.job_id: len(item.publication_times) for item in languages},
        "round_seconds": {item.job_id: item.get_mean_seconds(round_count) for item in languages},
        "abandoned_count": jobs.count_abandonments(languages),
    }
    if loss_seconds is not None:
        summary |= jobs.summarize_loss(languages, start_unix_time + loss_seconds, round_count)
    print(json.dumps(summary), flush=True)
    if should_verify:
        verification = verify_languages(cluster_directory, languages, verification_seconds)
        report_summary(summary | verification)


if __name__ == "__main__":
    typer.run(run_host)
