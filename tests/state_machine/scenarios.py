"""Runs a scripted scenario on the virtual clock."""

import asyncio
import random
from unittest import mock

from rookfl.core.rounds.nodes import get_node_name
from tests.state_machine.environment import (
    NODE_TIMEOUT_SECONDS,
    Connection,
    Environment,
    decode_snapshot,
)
from tests.state_machine.schedule import create_job
from tests.state_machine.virtual_loop import VirtualLoop


def run_scenario(check_cluster, timeout_seconds=600, aggregator_count=3):
    async def run_cluster():
        environment = Environment(rng, 3, aggregator_count, anomaly_rate=0)
        for host in environment.hosts.values():
            environment.start_host(host)
        try:
            await create_job(environment)
            await asyncio.sleep(1)
            async with asyncio.timeout(timeout_seconds):
                await check_cluster(environment)
        finally:
            await environment.shut_down()

    rng = random.Random(0)
    with (
        # The job's salt determines the pseudonyms and the check-in slots.
        mock.patch("secrets.token_hex", lambda size: rng.randbytes(size).hex()),
        asyncio.Runner(loop_factory=lambda: VirtualLoop(rng)) as runner,
    ):
        runner.run(run_cluster())


def get_leader_host(environment):
    return environment.hosts[get_node_name(decode_snapshot(environment.values).leader.instance)]


async def run_slow_commits(environment):
    """The leader's own work delays its transactions, and would delay those of a successor."""
    run_transaction, view = Connection.run_transaction, get_leader_host(environment).view
    leader = decode_snapshot(environment.values).leader

    async def run_slow_transaction(connection, transaction):
        reply = await run_transaction(connection, transaction)
        await asyncio.sleep(0.6 * NODE_TIMEOUT_SECONDS if connection is view.store else 0)
        return reply

    with mock.patch.object(Connection, "run_transaction", run_slow_transaction):
        for _ in range(10):
            assert (await view.commit({}, {})).leader == leader
