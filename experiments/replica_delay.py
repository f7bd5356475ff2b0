"""What a delayed last replica costs when a failure domain is lost (journal/round-bytes.md).

    python -m experiments.replica_delay

The servers run on the virtual clock, with the steps' durations of separate machines. One of three
aggregators is killed after the third round's close, with or without the job's leader.
"""

import asyncio
import itertools
from unittest import mock

from rookfl.aggregator.shards import shard
from rookfl.aggregator.shards.checkpoints import CheckpointStore
from rookfl.coordinator.leader import derivation
from rookfl.coordinator.leader.reduction import ShardReducer
from rookfl.core.rounds import commit_schedule
from rookfl.node.peers import slices
from tests.state_machine.budgeted_fleet import kill_leader
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.test_reopening import wait_for_close

REPLICATION_SECONDS = 0.9
FAULT_SECONDS = 0.0, 0.3, 0.6, 0.9, 1.2, 1.5, 1.8, 2.1, 2.7


def add_delay(function, seconds, is_before):
    async def call_with_delay(*arguments):
        await asyncio.sleep(seconds * is_before)
        result = await function(*arguments)
        await asyncio.sleep(seconds * (not is_before))
        return result

    return call_with_delay


def measure_publication(fault_seconds, is_leader_lost):
    """Return the seconds from the first close to the publication, and the version's updates."""
    results = []

    async def check_cluster(environment):
        fleet, _, closed = await wait_for_close(environment, get_work_seconds=lambda *_: 4)
        await asyncio.sleep(fault_seconds)
        if is_leader_lost:
            kill_leader(environment)
        environment.get_hosts("aggregator")[0].process.kill()
        ended = (await fleet.wait_for_rounds(3))[2]
        results.append(f"{ended.phase_started_at - closed.closed_at:4.1f}/{ended.update_count}")

    run_scenario(check_cluster)
    return results[0]


def run_experiment():
    derivation._MIN_PARALLEL_MODEL_SIZE = shard._MIN_DEFERRED_SIZE = 0
    slices.MAX_SLICE_LENGTH = 3
    commit_schedule._CHECKPOINT_BYTES_PER_SECOND = commit_schedule._PAUSE_FRACTION = 1
    commit_schedule._MAX_PAUSE_SECONDS = 10
    replicate, sum_shards = CheckpointStore.replicate_checkpoint, ShardReducer.sum_shards
    CheckpointStore.replicate_checkpoint = add_delay(replicate, REPLICATION_SECONDS, True)
    print("Seconds from the close to the fault:", *FAULT_SECONDS)
    for step_seconds, is_leader_lost in itertools.product((1.1, 2.5), (False, True)):
        ShardReducer.sum_shards = add_delay(sum_shards, step_seconds, False)
        # The slices were served about 0.4 s after the close, and the replicas started then.
        for name, get_delay in ("before", lambda *_: 0.4), ("now", shard.get_replica_delay):
            with mock.patch.object(shard, "get_replica_delay", get_delay):
                row = [measure_publication(seconds, is_leader_lost) for seconds in FAULT_SECONDS]
            print(f"steps {step_seconds} s, leader lost: {is_leader_lost!s:5} {name:6}", *row)


if __name__ == "__main__":
    run_experiment()
