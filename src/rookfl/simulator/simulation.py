"""Starts and stops the simulator processes, and sums their counters."""

import asyncio
import contextlib
import multiprocessing
import os
import tempfile
from dataclasses import dataclass, field, replace
from multiprocessing import forkserver
from multiprocessing.connection import Connection
from multiprocessing.process import BaseProcess

from rookfl.client.http.transport import HttpTransport
from rookfl.simulator import worker
from rookfl.simulator.counters import Counters, sum_counters
from rookfl.simulator.devices.participation import Target
from rookfl.simulator.model import IncompatibleJobError
from rookfl.simulator.population import Population
from rookfl.simulator.scenario import Scenario
from rookfl.simulator.text.corpus import Corpus, Vocabulary, find_recorded_vocabulary, load_corpus
from rookfl.simulator.text.models import ARCHITECTURES, find_architecture, find_vocabulary
from rookfl.system.process.file_limit import raise_file_limit
from rookfl.system.process.memory import create_allocator_environment
from rookfl.tensors import InvalidModelError, decode_tensors, get_metadata
from rookfl.tensors.control_variates import split_controls

_STOP_TIMEOUT_SECONDS = 20.0
# An AF_UNIX path has at most 107 bytes, and `multiprocessing` appends 32 to the directory.
_MAX_SOCKET_DIRECTORY_LENGTH = 75


class SimulationError(Exception):
    """A simulator process failed."""


@dataclass
class _Worker:
    process: BaseProcess
    connection: Connection
    report: worker.Report = field(default_factory=lambda: worker.Report(Counters()))
    has_disconnected: asyncio.Event = field(default_factory=asyncio.Event)


class Simulation:
    """Runs the processes in `process_indices`, by default all, out of `process_count`.

    Machines that use the same `scenario` and `process_count` with disjoint `process_indices`
    simulate one population together. `corpus_name` selects real text, as in `load_corpus`.
    `vocabulary` is that of phones that only answer queries.
    """

    def __init__(
        self,
        scenario: Scenario,
        target: Target,
        process_count: int,
        process_indices: range | None = None,
        corpus_name: str | None = None,
        vocabulary: Vocabulary = (),
    ) -> None:
        self._vocabulary = vocabulary or ARCHITECTURES["lstm-small"].vocabulary_size
        self._scenario = scenario
        self._corpus_name = corpus_name
        self._target = target
        self._process_count = process_count
        self._process_indices = process_indices or range(process_count)
        self._workers: list[_Worker] = []
        self._has_ended = asyncio.Event()

    def get_counters(self) -> Counters:
        return sum_counters(process.report.counters for process in self._workers)

    def get_process_ids(self) -> list[int]:
        return [worker.process.pid for worker in self._workers if worker.process.pid]

    async def run(self) -> None:
        """Run until the job finishes or the call is cancelled. No worker outlives the call."""
        corpus = await self._prepare_job()
        raise_file_limit()
        # OpenBLAS and PyTorch would start a thread per core in every process.
        os.environ["OPENBLAS_NUM_THREADS"] = os.environ["OMP_NUM_THREADS"] = "1"
        os.environ.update(create_allocator_environment())
        _start_fork_server()
        try:
            for process_index in self._process_indices:
                self._start_worker(process_index, corpus)
                await asyncio.sleep(0)
            await self._has_ended.wait()
        finally:
            await self._stop_workers()
        for process in self._workers:
            if process.report.error_message:
                raise SimulationError(process.report.error_message)
        for process in self._workers:
            if not process.report.is_final:
                raise SimulationError(
                    f"{process.process.name} exited with code {process.process.exitcode}"
                )

    async def _prepare_job(self) -> Corpus | None:
        """Report a wrong URL, key, job ID, model or corpus before any process starts."""
        if self._target.job_id in self._target.query_names:
            return load_corpus(self._corpus_name, self._vocabulary) if self._corpus_name else None
        async with HttpTransport(self._target.ca_file) as transport:
            phone = Population(self._scenario).derive_phone(0)
            client = self._target.create_client(phone, transport)
            version = await client.get_latest_version()
            for job_id in set(self._target.other_job_ids) - set(self._target.query_names):
                other = replace(self._target, job_id=job_id).create_client(phone, transport)
                await other.get_latest_version()
            if self._corpus_name is None:
                return None
            content = await client.download_model(version)
        try:
            if self._scenario.training_function:
                vocabulary = find_recorded_vocabulary(get_metadata(content))
                return load_corpus(self._corpus_name, vocabulary)
            architecture = find_architecture(split_controls(decode_tensors(content))[0])
            vocabulary = find_vocabulary(architecture, get_metadata(content))
        except (IncompatibleJobError, InvalidModelError) as error:
            raise SimulationError(str(error)) from error
        corpus = load_corpus(self._corpus_name, vocabulary)
        # Otherwise every process would compile the kernels during the first round.
        await asyncio.to_thread(architecture.compile_kernels)
        return corpus

    def _start_worker(self, process_index: int, corpus: Corpus | None) -> None:
        context = multiprocessing.get_context("forkserver")
        connection, child_connection = context.Pipe()
        slot_indices = range(process_index, self._scenario.available_count, self._process_count)
        # It is no daemon, which could not start the worker processes of a user's data loader.
        process = context.Process(
            target=worker.run_worker,
            args=(self._scenario, corpus, self._target, slot_indices, child_connection),
            name=f"simulator process {process_index}",
        )
        with child_connection:
            process.start()
        self._workers.append(started := _Worker(process, connection))
        asyncio.get_running_loop().add_reader(connection.fileno(), self._receive_report, started)

    def _receive_report(self, sender: _Worker) -> None:
        try:
            sender.report = sender.connection.recv()
        except (EOFError, ConnectionError):
            asyncio.get_running_loop().remove_reader(sender.connection.fileno())
            sender.has_disconnected.set()
            self._has_ended.set()

    async def _stop_workers(self) -> None:
        for process in self._workers:
            with contextlib.suppress(ConnectionError):
                process.connection.send(None)
        try:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_STOP_TIMEOUT_SECONDS):
                    for process in self._workers:
                        await process.has_disconnected.wait()
        finally:
            for process in self._workers:
                asyncio.get_running_loop().remove_reader(process.connection.fileno())
                process.connection.close()
                if not process.has_disconnected.is_set():
                    process.process.kill()
            for process in self._workers:
                process.process.join()


def _start_fork_server() -> None:
    """Processes that are forked after the imports share the imported modules' memory."""
    multiprocessing.set_forkserver_preload([worker.__name__])
    temporary_directory = tempfile.gettempdir()
    if len(os.fsencode(temporary_directory)) > _MAX_SOCKET_DIRECTORY_LENGTH:
        tempfile.tempdir = "/tmp"
    try:
        forkserver.ensure_running()
    finally:
        tempfile.tempdir = temporary_directory
