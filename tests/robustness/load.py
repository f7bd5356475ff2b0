"""Runs phones, readers and an operator against a running cluster, and records the history.

Usage: python -m tests.robustness.load HISTORY_DIRECTORY --device-url URL ... --operator-url URL ...
The load ends after --duration, on SIGTERM, or when the job finishes. It then runs one more round,
stops the job and saves every published manifest and model.

To spread the phones over hosts, run the same command on each, with its own --host-index.
"""

import asyncio
import gc
import logging
import math
import multiprocessing
import os
import random
import secrets
import signal
from collections.abc import AsyncIterator
from contextlib import AsyncExitStack, asynccontextmanager, suppress
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Annotated

import typer
import uvloop
from msgspec import structs

from rookfl.client.http.transport import HttpTransport
from rookfl.client.operator import OperatorClient
from rookfl.core.config import JobConfig
from rookfl.protocol.errors import ProtocolError
from rookfl.protocol.job_config import change_job_config, convert_job_config
from rookfl.simulator.devices.participation import Target
from rookfl.simulator.scenario import Scenario
from rookfl.system.process.file_limit import raise_file_limit
from rookfl.system.serialization.config_files import read_config, read_secret, read_table
from tests.robustness import hosts
from tests.robustness.commands import CommandSender
from tests.robustness.deltas import TIED_TENSORS, encode_initial_model, get_run_schema
from tests.robustness.evaluations import EvaluationLoad
from tests.robustness.gates import GateLoad
from tests.robustness.history import AuditLog, Finding, HistoryWriter, LoadEnd, Run, get_time
from tests.robustness.observer import HistoryFollower
from tests.robustness.phones import DEFAULT_PHONES_PER_INVITATION, run_ineligible_phone, run_phones
from tests.robustness.readers import run_readers
from tests.robustness.recording import Recorder, RecordingTransport
from tests.robustness.releases import send_release_commands
from tests.robustness.shared_phones import wait_for_run
from tests.robustness.simulated_phones import run_simulated_phones
from tests.robustness.versions import VersionArchive

# Longer than any fault, so that each command has a definite outcome.
_COMMAND_TIMEOUT_SECONDS = 300.0
# A command whose reply is cut is repeated, and must still take effect only once.
_COMMAND_FAILURE_PROBABILITY = 0.25
_EXIT_TIMEOUT_SECONDS = 400.0
_FLEET_NICENESS = 14
_EVALUATION_COHORT_SIZE = 20


@dataclass(frozen=True)
class LoadSettings:
    history_directory: Path
    target: Target
    operator_urls: list[str]
    operator_token: str
    scenario: Scenario | None
    # Over all hosts.
    process_count: int
    max_transfer_count: int
    phones_per_invitation: float
    stall_probability: float
    compresses_history: bool
    # The history directory and the run of each further job that the phones serve.
    other_jobs: list[tuple[Path, Run]]
    needs_difference: bool = False
    holder_key_files: tuple[Path, ...] = ()


def create_scaled_config(
    cohort_size: int,
    deadline_seconds: float,
    period_seconds: float | None,
    private_round_count: int | None,
    is_secure: bool = False,
) -> JobConfig:
    """The defaults, but for the sizes and times that a small fleet with short rounds needs."""
    table = {
        "cohort_size": cohort_size,
        "quorum": cohort_size // 2,
        "deadline_seconds": deadline_seconds,
        "selection_window_seconds": min(5.0, deadline_seconds / 30),
        "selection_timeout_seconds": min(30.0, deadline_seconds),
        "verifiable_version_count": 20,
        # The default of a full-size job.
        "min_row_fraction": 1 / 16,
    }
    if period_seconds is not None:
        table["check_in_period_seconds"] = period_seconds
    if is_secure:
        del table["min_row_fraction"]
        # The checker needs every sum.
        table |= {"secure_aggregation": {"slice_count": 2}, "verifiable_version_count": 10_000}
    if private_round_count:
        budget = {"epsilon": 50, "delta": 1e-6, "round_count": private_round_count}
        table |= {
            "privacy": budget | {"min_separation": 2, "frozen_tensors": ["*.running_mean"]},
            "clip_norm": 1.5,
            "optimizer": {"fine_tune": True},
            "averaged_tensors": [],
            "tied_tensors": [TIED_TENSORS],
            # Each noise key is stored with its sum, and the checker needs all of them.
            "verifiable_version_count": 2 * private_round_count + 100,
        }
    return convert_job_config(table)


@asynccontextmanager
async def _open_recorder(
    settings: LoadSettings, run: Run, name: str, is_compressed: bool = False
) -> AsyncIterator[Recorder]:
    writer = HistoryWriter(settings.history_directory, name, is_compressed)
    generator = random.Random(f"{run.seed}/{name}")
    async with HttpTransport(settings.target.ca_file) as transport:
        yield Recorder(
            transport,
            writer,
            get_run_schema(run),
            generator,
            run.uses_simulator,
            settings.stall_probability,
            is_secure=run.config.secure_aggregation is not None,
        )
    writer.close()


async def _create_job(settings: LoadSettings, run: Run) -> None:
    async with HttpTransport(settings.target.ca_file) as transport:
        operator = OperatorClient(settings.operator_urls, settings.operator_token, transport)
        await operator.create_job(run.job_id, run.config, encode_initial_model(run))


async def _run_load_process(settings: LoadSettings, run: Run, index: int) -> None:
    name = f"load-{index}"
    async with AsyncExitStack() as stack:
        jobs = []
        for directory, job_run in [(settings.history_directory, run), *settings.other_jobs]:
            job_settings = replace(settings, history_directory=directory)
            context = _open_recorder(job_settings, job_run, name, settings.compresses_history)
            jobs.append((job_run, await stack.enter_async_context(context)))
        share = index, settings.process_count
        if settings.scenario:
            await run_simulated_phones(settings.scenario, settings.target, jobs[0][1], *share)
        else:
            sizes = settings.max_transfer_count, settings.phones_per_invitation
            await run_phones(jobs, *sizes, settings.target, *share)


async def _run_operator(
    settings: LoadSettings, run: Run, end_event: asyncio.Event, sends_commands: bool
) -> None:
    """Read and send commands until `end_event` is set, then stop the job and save its versions."""
    urls, token = settings.operator_urls, settings.operator_token
    async with _open_recorder(settings, run, "operator") as recorder:
        writer = recorder.writer
        transport = RecordingTransport(recorder, "operator", _COMMAND_FAILURE_PROBABILITY)
        timeout = {"retry_timeout_seconds": _COMMAND_TIMEOUT_SECONDS}
        operator = OperatorClient(urls, token, recorder.transport, **timeout)
        archive = VersionArchive(
            operator, run.job_id, settings.history_directory, settings.holder_key_files
        )
        recorded_operator = OperatorClient(urls, token, transport, **timeout)
        follower = (
            HistoryFollower(settings.history_directory) if settings.needs_difference else None
        )
        sender = CommandSender(run, recorded_operator, writer, archive, follower)
        async with asyncio.TaskGroup() as group:
            tasks = [
                group.create_task(run_readers(recorder, settings.target, urls, token)),
                group.create_task(run_ineligible_phone(run, settings.target, recorder)),
                group.create_task(_watch_job(operator, run, end_event)),
            ]
            if run.config.secure_aggregation:
                tasks.append(group.create_task(sender.send_advised_rollbacks()))
            if sends_commands:
                await asyncio.gather(
                    sender.send_random_commands(end_event),
                    send_release_commands(run, recorded_operator, writer, end_event),
                )
            await end_event.wait()
            writer.write_event(LoadEnd(time=get_time()))
            await _wait_for_next_round(operator, run, writer)
            await sender.stop_job()
            for task in tasks:
                task.cancel()
        coordinators = [OperatorClient([url], token, recorder.transport) for url in urls]
        await archive.check_copies(coordinators)
        for coordinator in coordinators:
            entries = await coordinator.list_audit_entries(subject=run.job_id, count=None)
            keys = [item.idempotency_key for item in entries if item.action != "job.create"]
            writer.write_event(AuditLog(keys=keys[::-1]))


async def _run_evaluations(
    settings: LoadSettings, run: Run, end_event: asyncio.Event, load_type: type[EvaluationLoad]
) -> None:
    is_secure = run.config.secure_aggregation is not None
    arguments = _EVALUATION_COHORT_SIZE, run.config.deadline_seconds, None, None, is_secure
    config = create_scaled_config(*arguments)
    if is_secure:
        # A slice of this cohort would be too small for the key holders.
        config = change_job_config(config, {"secure_aggregation": {"slice_count": 1}})
    async with HttpTransport(settings.target.ca_file) as transport:
        operator = OperatorClient(
            settings.operator_urls,
            settings.operator_token,
            transport,
            retry_timeout_seconds=_COMMAND_TIMEOUT_SECONDS,
        )
        load = load_type(settings.target, config, operator, transport)
        await load.run_until(end_event, HistoryWriter(settings.history_directory, load.job_suffix))


async def _watch_job(operator: OperatorClient, run: Run, end_event: asyncio.Event) -> None:
    while not (await operator.get_job(run.job_id)).is_finished:  # noqa: ASYNC110 (remote state)
        await asyncio.sleep(0.5)
    end_event.set()


async def _wait_for_next_round(operator: OperatorClient, run: Run, writer: HistoryWriter) -> None:
    """Wait for the end of a round that opens after this call."""
    job = await operator.get_job(run.job_id)
    rounds = [*job.ended_rounds, *filter(None, [job.active_round])]
    round_id = 1 + max((item.round_id for item in rounds), default=0)
    try:
        async with asyncio.timeout(4 * run.config.deadline_seconds + 30):
            while not job.is_finished and all(r.round_id < round_id for r in job.ended_rounds):
                await asyncio.sleep(0.2)
                with suppress(ProtocolError):
                    job = await operator.get_job(run.job_id)
    except TimeoutError:
        writer.write_event(Finding(promise="P11", message=f"round {round_id} never ended"))


def record_history(
    history_directory: Path,
    device_urls: Annotated[list[str], typer.Option("--device-url")],
    operator_urls: Annotated[list[str], typer.Option("--operator-url")],
    device_key_file: Annotated[Path, typer.Option()],
    operator_token_file: Annotated[Path, typer.Option()],
    ca_file: Path | None = None,
    seed: int = 0,
    duration_seconds: Annotated[float, typer.Option("--duration")] = 60.0,
    cohort_size: Annotated[int, typer.Option(min=10, help="The quorum is half of it.")] = 100,
    deadline_seconds: float = 15.0,
    check_in_period_seconds: Annotated[
        float | None, typer.Option(help="A fixed period, or 0 for no slots. Default: steered.")
    ] = None,
    private_round_count: Annotated[
        int | None, typer.Option(min=3, help="Add differential privacy, with this budget.")
    ] = None,
    holder_key_files: Annotated[
        list[Path] | None,
        typer.Option("--holder-key-file", help="Their signing keys, which determine their noise."),
    ] = None,
    holder_keys: Annotated[
        list[str] | None,
        typer.Option(
            "--holder-key",
            help="Four of them make the job secure. --device-key-file is then the enrollment key.",
        ),
    ] = None,
    config_file: Annotated[
        Path | None, typer.Option("--config", help="A job file, instead of the last five options.")
    ] = None,
    scenario_file: Annotated[
        Path | None, typer.Option("--scenario", help="Run the simulator's phones instead.")
    ] = None,
    # A smaller model commits so quickly that a crash almost never meets an uncommitted update.
    parameter_count: Annotated[int, typer.Option(min=8192)] = 65_536,
    stall_probability: Annotated[
        float, typer.Option(min=0, max=1, help="The share of uploads that stall for up to 1 s.")
    ] = 0.0,
    phones_per_invitation: Annotated[
        float, typer.Option(min=1, help="The number of phones, as a multiple of the cohort size.")
    ] = DEFAULT_PHONES_PER_INVITATION,
    sends_commands: Annotated[bool, typer.Option("--commands/--no-commands")] = True,
    needs_difference: Annotated[
        bool, typer.Option(help="Keep int8 downloads until a phone has downloaded a difference.")
    ] = False,
    has_evaluations: Annotated[
        bool, typer.Option("--evaluations", help="Add a job with evaluations, masked if this is.")
    ] = False,
    has_gates: Annotated[
        bool, typer.Option("--gates", help="Add a job whose versions are released through a gate.")
    ] = False,
    compresses_history: Annotated[
        bool, typer.Option("--compress", help="A script's at_accepted_count then never holds.")
    ] = False,
    other_directories: Annotated[
        list[Path] | None,
        typer.Option(
            "--other-history",
            help="Check-ins also name the job of this load, which has --process-count 0.",
        ),
    ] = None,
    process_count: Annotated[int, typer.Option(min=0, help="Per host.")] = 1,
    max_transfer_count: Annotated[
        int, typer.Option(min=1, help="Phones per process that hold a model in memory at once.")
    ] = 256,
    host_count: Annotated[int, typer.Option(min=1)] = 1,
    host_index: Annotated[int, typer.Option(min=0, help="Host 0 is the primary.")] = 0,
    primary_url: Annotated[
        str, typer.Option(help="Where the primary listens for the other hosts.")
    ] = "http://127.0.0.1:7100",
) -> None:
    """Create a job, put it under load and record every request and reply."""
    raise_file_limit()
    history_directory.mkdir(parents=True, exist_ok=True)
    logging.basicConfig(
        filename=history_directory / "load.log",
        level=logging.INFO,
        format="%(created)d %(message)s",
    )
    logging.captureWarnings(True)
    if host_index:
        run = asyncio.run(hosts.join_primary(primary_url))
    else:
        config = create_scaled_config(
            cohort_size,
            deadline_seconds,
            check_in_period_seconds,
            private_round_count,
            bool(holder_keys),
        )
        run = Run(
            format_version=2,
            job_id=f"robustness-{secrets.token_hex(4)}",
            seed=seed,
            parameter_count=parameter_count,
            config=convert_job_config(read_table(config_file)) if config_file else config,
            start=get_time(),
            uses_simulator=scenario_file is not None,
            holder_keys=[[key] for key in holder_keys or ()],
        )
    scenario = scenario_file and read_config(scenario_file, Scenario)
    settings = LoadSettings(
        history_directory,
        Target(device_urls, run.job_id, read_secret(device_key_file), ca_file),
        operator_urls,
        read_secret(operator_token_file),
        scenario and structs.replace(scenario, seed=run.seed, deltas="synthetic"),
        host_count * process_count,
        max_transfer_count,
        phones_per_invitation,
        stall_probability,
        compresses_history,
        [(directory, wait_for_run(directory)) for directory in other_directories or ()],
        needs_difference,
        tuple(holder_key_files or ()),
    )
    context = multiprocessing.get_context("fork")
    # An `Event` would wake 1,000 waiters one at a time.
    start_permits = context.Semaphore(0)

    def run_process(index: int) -> None:
        if scenario:
            # The readers measure the cluster's gaps, so they must not wait for the fleet's CPU use.
            os.nice(_FLEET_NICENESS)
        start_permits.acquire()
        uvloop.run(_run_load_process(settings, run, index))

    processes = [
        context.Process(target=run_process, args=(index,), daemon=True)
        for index in range(host_index, settings.process_count, host_count)
    ]
    # A collection would write to every inherited object, and so copy its page in each process.
    gc.freeze()
    for process in processes:
        process.start()
    if not host_index:
        run = structs.replace(run, start=get_time())
        HistoryWriter(history_directory, "run").write_event(run)
        asyncio.run(_create_job(settings, run))
    for _ in processes:
        start_permits.release()

    async def run_primary() -> None:
        end_event, loop = asyncio.Event(), asyncio.get_running_loop()
        loop.add_signal_handler(signal.SIGTERM, end_event.set)
        if math.isfinite(duration_seconds):
            loop.call_later(duration_seconds, end_event.set)
        async with AsyncExitStack() as stack:
            if host_count > 1:
                service = hosts.serve_hosts(primary_url, run, history_directory)
                finished_hosts = await stack.enter_async_context(service)
            async with asyncio.TaskGroup() as group:
                if has_evaluations:
                    group.create_task(_run_evaluations(settings, run, end_event, EvaluationLoad))
                if has_gates:
                    group.create_task(_run_evaluations(settings, run, end_event, GateLoad))
                await _run_operator(settings, run, end_event, sends_commands)
            async with asyncio.timeout(_EXIT_TIMEOUT_SECONDS):
                for _ in range(1, host_count):
                    await finished_hosts.get()

    if not host_index:
        uvloop.run(run_primary())
        # A job that has finished by itself gets the signal while its phones exit.
        signal.signal(signal.SIGTERM, signal.SIG_IGN)
    for process in processes:
        process.join(None if host_index else _EXIT_TIMEOUT_SECONDS)
    if host_index:
        hosts.send_events(primary_url, host_index, history_directory)
    if any(process.exitcode != 0 for process in processes):
        raise typer.Exit(1)


if __name__ == "__main__":
    typer.run(record_history)
