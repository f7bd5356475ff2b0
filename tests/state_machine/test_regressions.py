"""Fixed schedules for faults that once stalled training (journal/faults-found.md)."""

import asyncio
import random

import pytest

from rookfl.protocol.device import CheckIn, Pending
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.records import get_node_name
from tests.state_machine.devices import JOB_ID
from tests.state_machine.environment import ETCD, Environment
from tests.state_machine.schedule import create_job
from tests.state_machine.virtual_loop import VirtualLoop


def run_scenario(scenario):
    async def run_cluster():
        environment = Environment(rng, coordinator_count=3, aggregator_count=3, anomaly_rate=0)
        for host in environment.hosts.values():
            environment.start_host(host)
        try:
            await create_job(environment)
            await asyncio.sleep(1)
            async with asyncio.timeout(600):
                await scenario(environment)
        finally:
            await environment.shut_down()

    rng = random.Random(0)
    with asyncio.Runner(loop_factory=lambda: VirtualLoop(rng)) as runner:
        runner.run(run_cluster())


def test_candidates_leave_an_aggregator_that_the_leader_cannot_reach():
    async def scenario(environment):
        unreachable, reachable, _ = environment.get_hosts("aggregator")
        for coordinator in environment.get_hosts("coordinator"):
            environment.blocked_links.add((coordinator.name, unreachable.name))
        assert await reachable.service.check_ins.check_in(JOB_ID, "1", CheckIn()) == Pending()
        with pytest.raises(UnavailableError, match="leader does not reach"):
            await unreachable.service.check_ins.check_in(JOB_ID, "2", CheckIn())

    run_scenario(scenario)


def test_leader_that_can_write_but_gets_no_reply_is_replaced():
    async def scenario(environment):
        view = environment.get_hosts("aggregator")[0].view
        leader = view.snapshot.leader
        environment.blocked_links.add((ETCD, get_node_name(leader.instance)))
        await asyncio.sleep(5)
        assert view.snapshot.leader.term == leader.term + 1

    run_scenario(scenario)
