"""An aggregator that no peer reaches counts as a failed domain, although its heartbeats go on."""

import asyncio

import pytest

from tests.state_machine.environment import NODE_TIMEOUT_SECONDS
from tests.state_machine.round_steps import (
    JOB_ID,
    assert_round_publishes,
    open_round,
    read_snapshot,
    upload_updates,
    wait_until,
)
from tests.state_machine.scenarios import run_scenario

NAME = "aggregator-1"


def count_copies(environment):
    heads = read_snapshot(environment).shard_heads[JOB_ID]
    return {len(head.holders) for head in heads if head.digest}


@pytest.mark.parametrize("replica_count", [1, 2])
def test_round_publishes_without_a_replica_in_an_unreachable_domain(replica_count):
    async def check_cluster(environment):
        devices = await open_round(environment, checkpoint_replica_count=replica_count)
        names = environment.hosts.keys() - {NAME}
        environment.blocked_links |= {(name, NAME) for name in names}
        async with asyncio.timeout(15 * NODE_TIMEOUT_SECONDS):
            await upload_updates(environment, devices[1:])
        assert count_copies(environment) == {replica_count}

        environment.blocked_links.clear()
        async with asyncio.timeout(5 * NODE_TIMEOUT_SECONDS):
            await wait_until(lambda: count_copies(environment) == {replica_count + 1})
        await upload_updates(environment, devices[:1])
        await assert_round_publishes(environment)

    run_scenario(check_cluster, aggregator_count=replica_count + 1)


def test_isolated_owner_commits_no_checkpoint_without_a_replica():
    async def check_cluster(environment):
        devices = await open_round(environment, checkpoint_replica_count=2)
        environment.blocked_links |= {(NAME, name) for name in environment.hosts.keys() - {NAME}}
        copy_counts = set()
        uploads = asyncio.create_task(upload_updates(environment, devices[1:]))
        while not (await asyncio.wait([uploads], timeout=0.1))[0]:
            copy_counts |= count_copies(environment)

        assert copy_counts | count_copies(environment) == {2}

    run_scenario(check_cluster)


def test_owner_replicates_to_a_node_that_only_the_coordinators_do_not_reach():
    async def check_cluster(environment):
        devices = await open_round(environment)
        environment.blocked_links |= {(name, NAME) for name in environment.hosts.keys() - {NAME}}
        await upload_updates(environment, devices[1:])
        assert count_copies(environment) == {1}

        environment.blocked_links.remove(("aggregator-0", NAME))
        async with asyncio.timeout(3 * NODE_TIMEOUT_SECONDS):
            await wait_until(lambda: count_copies(environment) == {2})
        assert environment.hosts["aggregator-0"].view.snapshot.unreachable_aggregators

    run_scenario(check_cluster, aggregator_count=2)
