"""Aggregators that send heartbeats but cannot serve their shards, on the virtual clock."""

import asyncio

from testkit.known_bugs import expect_bug, mark_known_bug
from tests.state_machine.environment import NODE_TIMEOUT_SECONDS
from tests.state_machine.test_regressions import run_scenario
from tests.state_machine.test_round_survival import open_round, upload_updates


async def try_uploads(*arguments):
    """Return whether all updates get receipts in time."""
    task = asyncio.create_task(upload_updates(*arguments))
    await asyncio.wait([task], timeout=30 * NODE_TIMEOUT_SECONDS)
    return task.done() and bool(task.result())


def test_shard_leaves_an_aggregator_that_devices_cannot_reach():
    async def check_cluster(environment):
        assert await try_uploads(environment, await open_round(environment), "aggregator-2")
        view = environment.get_hosts("coordinator")[0].view
        node = view.snapshot.nodes["aggregator-2"]
        assert view.snapshot.get_impairment(node) == "unreachable"
        await asyncio.sleep(70)
        assert view.snapshot.get_impairment(node) is None

    run_scenario(check_cluster)


@mark_known_bug("node-without-progress-keeps-work")
def test_two_partitioned_failure_domains_commit_updates():
    async def check_cluster(environment):
        devices = await open_round(environment)
        first, second, third = environment.get_hosts("aggregator")
        third.process.kill()
        environment.blocked_links |= {(first.name, second.name), (second.name, first.name)}
        is_complete = await try_uploads(environment, devices, third.name)
        with expect_bug():
            assert is_complete

    run_scenario(check_cluster)
