"""A simulator process: runs its share of the slots and reports counters to its parent."""

import asyncio
import contextlib
import gc
import multiprocessing
import os
import signal
import sys
from dataclasses import dataclass
from multiprocessing.connection import Connection
from urllib.parse import urlsplit

import uvloop

from rookfl.client.http.transport import HttpTransport
from rookfl.protocol.errors import RefusalError
from rookfl.simulator.counters import Counters
from rookfl.simulator.devices.connections import PoolFactory
from rookfl.simulator.devices.participation import Target
from rookfl.simulator.devices.scheduler import Scheduler
from rookfl.simulator.model import IncompatibleJobError
from rookfl.simulator.network.pool import Network
from rookfl.simulator.population import Population
from rookfl.simulator.scenario import Scenario
from rookfl.simulator.text.corpus import Corpus
from rookfl.simulator.trainers import TrainingFunctionError
from rookfl.system.process.file_limit import raise_file_limit
from rookfl.system.process.memory import collect_garbage, retain_freed_memory
from rookfl.system.proxies import find_proxy

_REPORT_INTERVAL_SECONDS = 0.5
# Without it, receipts that are in transit at the stop would be missing from the counters.
_STOP_GRACE_SECONDS = 2.0
# The event loop waits this long for the training thread after each of its system calls.
_THREAD_SWITCH_SECONDS = 0.0005
# A phone leaves cycles only after an error, and a collection scans every waiting phone.
_COLLECTION_INTERVAL_SECONDS = 60.0


@dataclass(frozen=True)
class Report:
    counters: Counters
    is_final: bool = False
    error_message: str | None = None


def run_worker(
    scenario: Scenario,
    corpus: Corpus | None,
    target: Target,
    slot_indices: range,
    parent: Connection,
) -> None:
    """Run until the job finishes, a signal arrives, or `parent` sends a message or closes."""
    sys.setswitchinterval(_THREAD_SWITCH_SECONDS)
    # A user's function starts processes as in an ordinary program.
    multiprocessing.set_start_method(None, force=True)
    os.register_at_fork(after_in_child=_reset_signals)
    population = Population(scenario, corpus)
    gc.freeze()
    uvloop.run(_run_slots(population, target, slot_indices, parent))


def _reset_signals() -> None:
    """A signal to a forked child would otherwise stop this process's scheduler instead."""
    signal.set_wakeup_fd(-1)
    signal.signal(signal.SIGTERM, signal.SIG_DFL)


async def manage_memory() -> None:
    """Run this task in each process of simulated phones."""
    retain_freed_memory()
    # The loop would keep a weak reference to each of a request's generators, only for its shutdown.
    sys.set_asyncgen_hooks(firstiter=None)
    await collect_garbage(_COLLECTION_INTERVAL_SECONDS)


def _choose_pool_factory(scenario: Scenario, target: Target) -> PoolFactory:
    if any(find_proxy(*urlsplit(url)[:2]) for url in target.urls):
        transport = HttpTransport(target.ca_file)
        return lambda observer: transport.create_pool(observer.record_connection)
    return Network(target.ca_file, shares_connections=scenario.shares_connections).create_pool


async def _run_slots(
    population: Population, target: Target, slot_indices: range, parent: Connection
) -> None:
    # A phone has a connection to its entry URL, and one to its shard's aggregator.
    max_task_count = raise_file_limit() // 3
    loop = asyncio.get_running_loop()

    def send_report(report: Report) -> None:
        # A parent that has died is noticed by the reader.
        with contextlib.suppress(ConnectionError):
            parent.send(report)

    create_pool = _choose_pool_factory(population.scenario, target)
    try:
        scheduler = Scheduler(population, target, create_pool, slot_indices, max_task_count)
    except TrainingFunctionError as import_error:
        send_report(Report(Counters(), is_final=True, error_message=str(import_error)))
        return

    def handle_parent_event() -> None:
        loop.remove_reader(parent.fileno())
        scheduler.stop()

    loop.add_reader(parent.fileno(), handle_parent_event)
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        loop.add_signal_handler(signal_number, scheduler.stop)

    error_message = None
    try:
        async with asyncio.TaskGroup() as tasks:
            scheduler_task = tasks.create_task(scheduler.run())
            collector_task = tasks.create_task(manage_memory())
            while not scheduler.is_stopping:
                send_report(Report(scheduler.counters))
                if scheduler.trace:
                    scheduler.trace.write_records()
                await asyncio.sleep(_REPORT_INTERVAL_SECONDS)
            await asyncio.wait([scheduler_task], timeout=_STOP_GRACE_SECONDS)
            scheduler_task.cancel()
            collector_task.cancel()
    except* (IncompatibleJobError, RefusalError, TrainingFunctionError) as errors:
        error: BaseException = errors
        while isinstance(error, BaseExceptionGroup):
            error = error.exceptions[0]
        error_message = str(error)
    send_report(Report(scheduler.counters, is_final=True, error_message=error_message))
