"""`rookfl simulate`: run simulated phones against a cluster."""

import contextlib
import os
import re
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import msgspec
import typer

from rookfl.cli.common.child_processes import manage_child_processes
from rookfl.cli.common.options import (
    DEFAULT_CLUSTER_DIRECTORY,
    CaFileOption,
    ClusterOption,
    CommandError,
    DeviceKeyFileOption,
    DeviceUrlsOption,
    JsonOption,
    resolve_device_connection,
)
from rookfl.cli.common.text_options import (
    CorpusOption,
    TrainOption,
    VocabularyOption,
    add_working_directory,
    read_vocabulary,
)
from rookfl.system.serialization.config_files import read_config

if TYPE_CHECKING:
    from rookfl.simulator.simulation import Simulation

_MAX_PROCESS_COUNT = 1000
_PROGRESS_INTERVAL_SECONDS = 5.0


def simulate_phones(
    scenario_file: Annotated[Path, typer.Argument(help="TOML file. Every key has a default.")],
    job_ids: Annotated[
        list[str] | None,
        typer.Option(
            "--job-id", help="The job that the phones train. Repeat it for several. Default: model."
        ),
    ] = None,
    query_names: Annotated[
        list[str] | None,
        typer.Option("--query", help="A query that the phones answer from their text. Repeatable."),
    ] = None,
    vocabulary_file: VocabularyOption = None,
    training_function: TrainOption = None,
    corpus_name: CorpusOption = None,
    process_count: Annotated[
        int | None,
        typer.Option(
            "--processes",
            min=1,
            max=_MAX_PROCESS_COUNT,
            help="Number of processes, over all machines. Default: one per core.",
        ),
    ] = None,
    process_range: Annotated[
        str | None,
        typer.Option(
            metavar="FIRST-LAST", help="The process indices to run on this machine, from 0."
        ),
    ] = None,
    duration_seconds: Annotated[
        float | None,
        typer.Option("--duration", min=0, help="Seconds to run. Default: until the job finishes."),
    ] = None,
    cluster_directory: ClusterOption = DEFAULT_CLUSTER_DIRECTORY,
    urls: DeviceUrlsOption = None,
    key_file: DeviceKeyFileOption = None,
    ca_file: CaFileOption = None,
    as_json: JsonOption = False,
) -> None:
    """Run simulated phones against a cluster, and print counters at the end."""
    import asyncio

    from rookfl.protocol.device import MAX_OTHER_JOB_COUNT
    from rookfl.simulator.devices.participation import Target
    from rookfl.simulator.scenario import Scenario
    from rookfl.simulator.simulation import Simulation, SimulationError

    scenario = read_config(scenario_file, Scenario)
    if training_function is not None:
        scenario = msgspec.structs.replace(scenario, training_function=training_function)
    if corpus_name is not None and scenario.deltas != "trained":
        raise CommandError('--corpus excludes deltas = "synthetic"')
    if vocabulary_file and (job_ids or not (query_names and corpus_name)):
        raise CommandError("--vocabulary requires --query and --corpus, and excludes --job-id")
    if scenario.training_function:
        add_working_directory()
    indices = None if process_range is None else parse_process_range(process_range, process_count)
    connection = resolve_device_connection(cluster_directory, urls, key_file, ca_file)
    job_id, *other_job_ids = dict.fromkeys([*(job_ids or ()), *(query_names or ())] or ["model"])
    if len(other_job_ids) > MAX_OTHER_JOB_COUNT:
        raise CommandError(
            f"--job-id and --query may be given at most {MAX_OTHER_JOB_COUNT + 1} times"
        )
    simulation = Simulation(
        scenario,
        Target(
            connection.urls,
            job_id,
            connection.secret,
            connection.ca_file,
            tuple(other_job_ids),
            query_names=tuple(query_names or ()),
        ),
        process_count or min(len(os.sched_getaffinity(0)), _MAX_PROCESS_COUNT),
        indices,
        corpus_name,
        read_vocabulary(vocabulary_file),
    )
    try:
        with manage_child_processes(), contextlib.suppress(KeyboardInterrupt):
            asyncio.run(_run_simulation(simulation, duration_seconds))
    except SimulationError as error:
        raise CommandError(str(error)) from error
    counters = simulation.get_counters()
    if as_json:
        typer.echo(msgspec.json.encode(counters, order="deterministic"))
        return
    for name, value in msgspec.structs.asdict(counters).items():
        if isinstance(value, int):
            typer.echo(f"{name}: {value}")
        else:
            for key in sorted(value):
                typer.echo(f"{name}.{key}: {value[key]}")


def parse_process_range(text: str, process_count: int | None) -> range:
    # Machines with different core counts would otherwise partition the phones differently.
    if process_count is None:
        raise CommandError("--process-range requires --processes")
    match = re.fullmatch(r"([0-9]{1,4})-([0-9]{1,4})", text)
    if not match or not int(match[1]) <= int(match[2]) < process_count:
        raise CommandError(
            f"--process-range ({text!r}) must be FIRST-LAST "
            f"with FIRST <= LAST < --processes ({process_count})"
        )
    return range(int(match[1]), int(match[2]) + 1)


async def _run_simulation(simulation: "Simulation", duration_seconds: float | None) -> None:
    import asyncio

    async def print_progress() -> None:
        while True:
            await asyncio.sleep(_PROGRESS_INTERVAL_SECONDS)
            counters = simulation.get_counters()
            typer.echo(
                f"check-ins {counters.check_in_count} (failed {counters.failed_check_in_count}), "
                f"assigned {counters.assignment_count}, accepted {counters.accepted_count}, "
                f"scores {counters.accepted_score_count}, "
                f"dropped out {counters.dropouts.total()}, refused {counters.refusals.total()}",
                err=True,
            )

    progress_task = asyncio.create_task(print_progress())
    try:
        with contextlib.suppress(TimeoutError):
            await asyncio.wait_for(simulation.run(), duration_seconds)
    finally:
        progress_task.cancel()
