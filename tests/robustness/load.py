"""Runs phones and readers against a running cluster, and records the history.

Usage: python -m tests.robustness.load HISTORY_DIRECTORY --device-url URL ... --operator-url URL ...
The load ends after --duration or on SIGTERM. It then runs one more round and saves every
published manifest and model.
"""

import asyncio
import logging
import multiprocessing
import random
import resource
import secrets
import signal
import threading
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Annotated

import typer
import uvloop

from benchmarks.instant_phones import create_initial_model, create_schema
from rookfl.client.operator import OperatorClient
from rookfl.client.transport import HttpTransport
from rookfl.core.config import JobConfig
from rookfl.core.verification import VerificationError
from rookfl.protocol.config_files import read_secret
from rookfl.protocol.device import MAX_HOLD_SECONDS
from rookfl.protocol.errors import ProtocolError
from tests.robustness.history import Finding, HistoryWriter, LoadEnd, Run, get_time, write_version
from tests.robustness.phones import INELIGIBLE_CLIENT, Fleet, Phone, SharedRounds
from tests.robustness.readers import run_readers
from tests.robustness.recording import Recorder, RecordingTransport

_PHONES_PER_INVITATION = 1.5
_START_INTERVAL_SECONDS = 0.004


@dataclass(frozen=True)
class LoadSettings:
    history_directory: Path
    device_urls: list[str]
    device_key: str
    operator_urls: list[str]
    operator_token: str
    ca_file: Path | None
    process_count: int
    max_transfer_count: int
    request_timeout_seconds: float


class _LoadEndedError(Exception):
    """Cancels the tasks of a load process."""


async def create_job(settings: LoadSettings, run: Run) -> None:
    async with HttpTransport(settings.ca_file) as transport:
        operator = OperatorClient(settings.operator_urls, settings.operator_token, transport)
        model = create_initial_model(run.parameter_count, run.seed)
        await operator.create_job(run.job_id, run.config, model)


async def generate_load(settings: LoadSettings, run: Run, index: int, rounds: SharedRounds) -> None:
    writer = HistoryWriter(settings.history_directory, f"load-{index}")
    timeout_seconds = settings.request_timeout_seconds
    async with HttpTransport(
        settings.ca_file,
        connect_timeout_seconds=timeout_seconds,
        read_timeout_seconds=MAX_HOLD_SECONDS + timeout_seconds,
    ) as transport:
        recorder = Recorder(
            transport,
            writer,
            create_schema(run.parameter_count),
            random.Random(f"{run.seed}/{index}"),
            timeout_seconds,
        )
        try:
            async with asyncio.TaskGroup() as group:
                await _start_clients(settings, run, recorder, group, index, rounds)
                while not rounds.final_round_id:  # noqa: ASYNC110 (another process sets it)
                    await asyncio.sleep(0.1)
                await _wait_for_round_end(settings, run, recorder, rounds.final_round_id)
                raise _LoadEndedError
        except* _LoadEndedError:
            pass


async def _start_clients(
    settings: LoadSettings,
    run: Run,
    recorder: Recorder,
    group: asyncio.TaskGroup,
    index: int,
    rounds: SharedRounds,
) -> None:
    fleet = Fleet(
        run,
        recorder,
        settings.device_urls,
        group,
        rounds,
        index,
        settings.process_count,
        settings.max_transfer_count,
    )
    if index == 0:
        group.create_task(Phone(fleet, INELIGIBLE_CLIENT, secrets.token_hex(32)).run_rounds())
        readers = run_readers(
            recorder,
            run.job_id,
            settings.device_urls,
            settings.device_key,
            settings.operator_urls,
            settings.operator_token,
        )
        group.create_task(readers)
    phone_count = int(_PHONES_PER_INVITATION * run.config.cohort_size)
    for number in range(index, phone_count, settings.process_count):
        group.create_task(Phone(fleet, f"phone-{number}", settings.device_key).run_rounds())
        # Thousands of simultaneous TLS handshakes in one load process would all time out.
        await asyncio.sleep(_START_INTERVAL_SECONDS)


async def _wait_for_round_end(
    settings: LoadSettings, run: Run, recorder: Recorder, round_id: int
) -> None:
    transport = RecordingTransport(recorder, "operator")
    operator = OperatorClient(settings.operator_urls, settings.operator_token, transport)
    try:
        async with asyncio.timeout(4 * run.config.deadline_seconds + 30):
            while True:
                with suppress(ProtocolError):
                    ended_rounds = (await operator.get_job(run.job_id)).ended_rounds
                    if any(round_.round_id >= round_id for round_ in ended_rounds):
                        return
                await asyncio.sleep(0.2)
    except TimeoutError:
        recorder.writer.write_event(Finding(promise="P11", message=f"round {round_id} never ended"))


async def save_versions(settings: LoadSettings, run: Run, writer: HistoryWriter) -> None:
    """Save every version, and check that each coordinator supplies it and that it verifies."""
    job_id, token = run.job_id, settings.operator_token
    async with HttpTransport(settings.ca_file) as transport:
        operator = OperatorClient(settings.operator_urls, token, transport)
        promise, subject = "P13", "the job"
        try:
            versions = range((await operator.get_job(job_id)).latest.version + 1)
            records = [await operator.get_version(job_id, version) for version in versions]
            for urls in [settings.operator_urls, *([url] for url in settings.operator_urls)]:
                source = OperatorClient(urls, token, transport)
                for record in records:
                    subject = f"version {record.version} at {urls}"
                    blobs = [
                        await source.get_blob(job_id, record.version, digest)
                        for digest in record.permanent_digests
                    ]
                    write_version(settings.history_directory, record.version, *blobs)
            promise, subject = "P2", "rookfl verify"
            for version in versions:
                await operator.verify_version(job_id, version)
        except (ProtocolError, VerificationError) as error:
            writer.write_event(Finding(promise=promise, message=f"{subject}: {error}"))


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
    # A smaller model commits so quickly that a crash almost never meets an uncommitted update.
    parameter_count: Annotated[int, typer.Option(min=1024)] = 65_536,
    deadline_seconds: float = 15.0,
    process_count: Annotated[int, typer.Option(min=1)] = 1,
    max_transfer_count: Annotated[
        int, typer.Option(min=1, help="Phones per process that hold a model in memory at once.")
    ] = 128,
    request_timeout_seconds: float = 4.0,
) -> None:
    """Create a job, put it under load and record every request and reply."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    settings = LoadSettings(
        history_directory,
        device_urls,
        read_secret(device_key_file),
        operator_urls,
        read_secret(operator_token_file),
        ca_file,
        process_count,
        max_transfer_count,
        request_timeout_seconds,
    )
    config = JobConfig(
        cohort_size=cohort_size,
        max_cohort_size=cohort_size,
        quorum=cohort_size // 2,
        goal_count=cohort_size * 65 // 100,
        deadline_seconds=deadline_seconds,
        check_in_period_seconds=0,
        selection_window_seconds=0.2,
        selection_timeout_seconds=deadline_seconds,
        verifiable_version_count=20,
    )
    run = Run(
        format_version=1,
        job_id=f"robustness-{secrets.token_hex(4)}",
        seed=seed,
        parameter_count=parameter_count,
        config=config,
        start=get_time(),
    )
    context = multiprocessing.get_context("fork")
    rounds = context.RawValue(SharedRounds)
    stop_event = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop_event.set())
    history_directory.mkdir(parents=True, exist_ok=True)
    logging.basicConfig(filename=history_directory / "load.log")
    logging.captureWarnings(True)
    writer = HistoryWriter(history_directory, "run")
    writer.write_event(run)
    asyncio.run(create_job(settings, run))

    def run_process(index: int) -> None:
        uvloop.run(generate_load(settings, run, index, rounds))

    processes = [context.Process(target=run_process, args=(i,)) for i in range(process_count)]
    for process in processes:
        process.start()
    while get_time() < run.start + duration_seconds and all(p.is_alive() for p in processes):
        if stop_event.wait(0.1):
            break
    writer.write_event(LoadEnd(time=get_time()))
    # No process has joined this round yet, so all of them agree on where to stop.
    rounds.final_round_id = rounds.highest_round_id + 1
    for process in processes:
        process.join()
    if any(process.exitcode for process in processes):
        raise typer.Exit(1)
    asyncio.run(save_versions(settings, run, writer))


if __name__ == "__main__":
    typer.run(record_history)
