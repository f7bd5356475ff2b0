"""Aggregators that send heartbeats but cannot serve their shards, on the virtual clock."""

import asyncio

from testkit.known_bugs import expect_bug, mark_known_bug
from tests.state_machine.environment import NODE_TIMEOUT_SECONDS
from tests.state_machine.test_regressions import run_scenario
from tests.state_machine.test_round_survival import open_round, upload_updates


async def assert_uploads_complete(*arguments):
    task = asyncio.create_task(upload_updates(*arguments))
    await asyncio.wait([task], timeout=30 * NODE_TIMEOUT_SECONDS)
    with expect_bug():
        assert task.done()
    task.result()


@mark_known_bug("node-without-progress-keeps-work")
def test_shard_leaves_an_aggregator_that_devices_cannot_reach():
    async def check_cluster(environment):
        await assert_uploads_complete(environment, await open_round(environment), "aggregator-2")

    run_scenario(check_cluster)


@mark_known_bug("node-without-progress-keeps-work")
def test_two_partitioned_failure_domains_commit_updates():
    async def check_cluster(environment):
        devices = await open_round(environment)
        first, second, third = environment.get_hosts("aggregator")
        third.process.kill()
        environment.blocked_links |= {(first.name, second.name), (second.name, first.name)}
        await assert_uploads_complete(environment, devices, third.name)

    run_scenario(check_cluster)
