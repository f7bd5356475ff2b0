"""One process of `rookfl simulate`, with its requests recorded."""

import asyncio
import contextlib
import logging
from collections.abc import AsyncIterator
from dataclasses import replace

import msgspec

from rookfl.simulator.devices.participation import Target
from rookfl.simulator.devices.scheduler import Scheduler
from rookfl.simulator.network.pool import Network, PoolObserver
from rookfl.simulator.population import Population
from rookfl.simulator.scenario import Scenario
from rookfl.simulator.worker import manage_memory
from rookfl.system.process.file_limit import raise_file_limit
from tests.robustness.recording import Recorder, RecordingTransport

logger = logging.getLogger(__name__)

_LOG_INTERVAL_SECONDS = 10.0


async def run_simulated_phones(
    scenario: Scenario, target: Target, recorder: Recorder, process_index: int, process_count: int
) -> None:
    """Run until the job finishes. The history omits idle check-ins, so the log counts them."""
    slot_indices = range(process_index, scenario.available_count, process_count)
    network = Network(target.ca_file, shares_connections=scenario.shares_connections)

    @contextlib.asynccontextmanager
    async def open_recorded_pool(observer: PoolObserver) -> AsyncIterator[RecordingTransport]:
        async with network.create_pool(observer) as pool:
            yield RecordingTransport(replace(recorder, transport=pool))

    scheduler = Scheduler(
        Population(scenario), target, open_recorded_pool, slot_indices, raise_file_limit() // 3
    )
    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(scheduler.run()), group.create_task(manage_memory())]
        while not scheduler.is_stopping:
            await asyncio.sleep(_LOG_INTERVAL_SECONDS)
            counters = msgspec.json.encode(scheduler.counters).decode()
            logger.info("process %d: %s", process_index, counters)
        for task in tasks:
            task.cancel()
