"""When a round closes if a checkpoint's replication is slow (journal/regional-rounds.md).

    python -m experiments.close_delay

It runs the servers' code on the state-machine tests' virtual clock. As in the main job, the quorum
is five sixths of the updates, which arrive between 30% and 95% of the budget.
"""

import asyncio
from unittest import mock

from msgspec import structs

from rookfl.aggregator.shards.checkpoints import CheckpointStore
from rookfl.core.rounds import commit_schedule
from tests.state_machine import budgeted_fleet as fleets
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import create_job

CONFIG = structs.replace(fleets.BUDGETED_CONFIG, quorum=fleets.FINISHER_COUNT * 5 // 6)
# An 8 MB model's interval, and a full-size shard's uploads, which never pause.
SCHEDULE = {"_CHECKPOINT_BYTES_PER_SECOND": 1, "_MAX_PAUSE_SECONDS": 10, "_PAUSE_FRACTION": 1}


def measure_rounds(replication_seconds):
    replicate = CheckpointStore.replicate_checkpoint

    async def replicate_slowly(*arguments):
        await asyncio.sleep(replication_seconds)
        return await replicate(*arguments)

    async def run_fleet(environment):
        await create_job(environment, fleets.JOB_ID, CONFIG)
        fleet = fleets.Fleet(environment)
        fleet.get_work_seconds = lambda _, index: 1.4 + 3 * index / fleets.FINISHER_COUNT
        seconds = fleets.list_open_seconds((await fleet.wait_for_rounds(7))[2:])
        print(f"{replication_seconds=}: open for", *(f"{item:.2f}" for item in seconds))

    with (
        mock.patch.object(CheckpointStore, "replicate_checkpoint", replicate_slowly),
        mock.patch.multiple(commit_schedule, **SCHEDULE),
    ):
        run_scenario(run_fleet)


if __name__ == "__main__":
    for seconds in (0.2, 1.2, 2.4):
        measure_rounds(seconds)
