"""What the benchmarks share: a cluster, load processes and the check of a model."""

import asyncio
import contextlib
import enum
import functools
import json
import multiprocessing
import os
import tempfile
from collections import Counter
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from multiprocessing.synchronize import Barrier
from pathlib import Path
from typing import Any, NoReturn

import numpy as np
import typer

from benchmarks import instant_phones
from benchmarks.instant_phones import JOB_ID, Behavior, LoadSettings, Phone
from benchmarks.reference import Comparison, ReferenceModel, SentUpdate
from benchmarks.server_meter import ServerMeter
from rookfl.client.operator import OperatorClient
from rookfl.client.transport import HttpTransport
from rookfl.cluster.local import LocalCluster
from rookfl.core.config import Encoding, JobConfig
from rookfl.protocol.file_limit import raise_file_limit

CORES = sorted(os.sched_getaffinity(0))
DEFAULT_AGGREGATOR_COUNT = max(3, min(8, len(CORES) // 4))
DEFAULT_LOAD_PROCESS_COUNT = max(2, len(CORES) // 2)
FULL_PARAMETER_COUNT = 2_097_152
ROUND_TIMEOUT_SECONDS = 1800.0


def create_job_config(cohort_size: int, **settings: Any) -> JobConfig:
    """A fixed cohort that moves float32 in both directions, with a quorum of 50%."""
    defaults = {
        "quorum": cohort_size // 2,
        "max_cohort_size": cohort_size,
        "close_tail_fraction": 0,
        "upload_encoding": "float32",
        "download_encoding": "float32",
        "deadline_seconds": ROUND_TIMEOUT_SECONDS,
        "check_in_period_seconds": 0,
        "selection_timeout_seconds": ROUND_TIMEOUT_SECONDS,
    }
    return JobConfig(cohort_size=cohort_size, **defaults | settings)


class EncodingOption(enum.StrEnum):
    """The upload encoding. With any but float32, downloads are int8, as in a default job."""

    FLOAT32 = "float32"
    FLOAT16 = "float16"
    INT8 = "int8"
    INT4 = "int4"
    INT2 = "int2"

    def get_settings(self) -> dict[str, Encoding]:
        download_encoding = "float32" if self is self.FLOAT32 else "int8"
        return {"upload_encoding": self.value, "download_encoding": download_encoding}


def get_behavior_counts(cohort_size: int) -> dict[Behavior, int]:
    counts = {Behavior.UPLOAD: cohort_size * 6 // 10, Behavior.CUT_UPLOAD: cohort_size // 10}
    return counts | {Behavior.DOWNLOAD_ONLY: cohort_size - sum(counts.values())}


def split_cores(server_core_count: int) -> tuple[list[int], list[int]]:
    """Return the cores of the servers and those of the load. They overlap if none are left."""
    return CORES[:server_core_count], CORES[server_core_count:] or CORES


@contextlib.contextmanager
def restrict_cores(cores: Sequence[int]) -> Iterator[None]:
    """Processes that start within the context keep running on `cores`."""
    previous_cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, cores)
    try:
        yield
    finally:
        os.sched_setaffinity(0, previous_cores)


@contextlib.contextmanager
def start_cluster(
    aggregator_count: int, use_tls: bool = False, cores: Sequence[int] = CORES
) -> Iterator[LocalCluster]:
    with contextlib.ExitStack() as stack:
        directory = stack.enter_context(tempfile.TemporaryDirectory(prefix="rookfl-benchmark-"))
        cluster = LocalCluster.create(
            Path(directory), aggregator_count=aggregator_count, use_tls=use_tls
        )
        with restrict_cores(cores):
            stack.enter_context(cluster)
        yield cluster


def _prepare_load_process(settings: LoadSettings, cores: Sequence[int], barrier: Barrier) -> None:
    os.sched_setaffinity(0, cores)
    raise_file_limit()
    [phone] = instant_phones.create_phones(settings.seed, 0, {Behavior.UPLOAD: 1})
    instant_phones.create_body(settings, phone)
    barrier.wait()


def split_phones(phones: list[Phone], process_count: int) -> list[list[Phone]]:
    """Give each process an equal share of each behavior, in the original order."""
    batches: list[list[Phone]] = [[] for _ in range(process_count)]
    counts: Counter[Behavior] = Counter()
    for phone in phones:
        batches[counts[phone.behavior] % process_count].append(phone)
        counts[phone.behavior] += 1
    return batches


@dataclass(frozen=True)
class BenchmarkJob:
    cluster: LocalCluster
    operator: OperatorClient
    meter: ServerMeter
    settings: LoadSettings
    reference: ReferenceModel
    executor: ProcessPoolExecutor

    async def run_load(self, function: Callable[..., Any], *arguments: object) -> Any:
        """Return `function(settings, *arguments)` from a load process."""
        return await asyncio.wrap_future(self.executor.submit(function, self.settings, *arguments))

    async def compare_version(self, version: int, phones: list[Phone]) -> Comparison:
        """Recompute `version` from what `phones` sent. Call it for versions 1, 2, ... in order."""
        sent_updates = {
            phone.update_id: SentUpdate(
                phone.example_count,
                functools.partial(instant_phones.create_delta, self.settings, phone),
            )
            for phone in phones
            if phone.behavior is Behavior.UPLOAD
        }
        manifest = await self.operator.get_manifest(JOB_ID, version)
        if sorted(entry.update_id for entry in manifest.updates) != sorted(sent_updates):
            error = f"the manifest lists {len(manifest.updates)} of {len(sent_updates)} updates"
            return Comparison(np.inf, 0, [error])
        model = await self.operator.get_model(JOB_ID, version)
        return await asyncio.to_thread(
            self.reference.compare_version, manifest, model, sent_updates
        )

    async def verify_versions(self, phones_by_version: dict[int, list[Phone]]) -> bool:
        for version, phones in phones_by_version.items():
            comparison = await self.compare_version(version, phones)
            if not comparison.is_verified:
                print(f"version {version} is wrong: {comparison}"[:1000], flush=True)
                return False
        return True


def _map_in_processes(function: Callable[[Any], Any], items: Sequence[Any]) -> list[Any]:
    """Threads would contend for the GIL. Forking passes `function` on without pickling it."""
    if len(items) == 1:
        return [function(items[0])]
    context, processes = multiprocessing.get_context("fork"), []
    for item in items:
        receiver, sender = context.Pipe(duplex=False)
        process = context.Process(target=lambda s=sender, i=item: s.send(function(i)))
        process.start()
        sender.close()
        processes.append((process, receiver))
    results = [receiver.recv() for _, receiver in processes]
    for process, _ in processes:
        process.join()
    return results


@contextlib.asynccontextmanager
async def start_job(
    cluster: LocalCluster,
    config: JobConfig,
    parameter_count: int,
    process_count: int,
    *,
    seed: int = 0,
    matrix_count: int = 1,
    load_cores: Sequence[int] = CORES,
    has_fixed_order: bool = False,
) -> AsyncIterator[BenchmarkJob]:
    settings = LoadSettings(
        cluster.device_urls,
        cluster.device_key,
        cluster.ca_file,
        parameter_count,
        seed,
        matrix_count,
        config.upload_encoding,
        has_fixed_order,
    )
    initial_model = instant_phones.create_initial_model(parameter_count, seed, matrix_count)
    context = multiprocessing.get_context("spawn")
    arguments = settings, load_cores, context.Barrier(process_count)
    executor = ProcessPoolExecutor(process_count, context, _prepare_load_process, arguments)
    try:
        # Start every load process before the timed part.
        list(executor.map(int, range(process_count)))
        async with HttpTransport(cluster.ca_file) as transport:
            operator = OperatorClient(cluster.operator_urls, cluster.operator_token, transport)
            meter = ServerMeter(cluster)
            await operator.create_job(JOB_ID, config, initial_model)
            batch_count = min(len(CORES), 1 + parameter_count // 2**16)
            reference = ReferenceModel(config, initial_model, batch_count, _map_in_processes)
            yield BenchmarkJob(cluster, operator, meter, settings, reference, executor)
    finally:
        # After a failure in one load process, the others would wait for the round forever.
        for process in multiprocessing.active_children():
            process.terminate()
        executor.shutdown()


def report_summary(summary: dict[str, Any]) -> NoReturn:
    print(json.dumps(summary))
    raise typer.Exit(0 if summary["verified"] else 1)
