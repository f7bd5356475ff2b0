"""Only a node's own outages make it `flapping`, on the virtual clock."""

import asyncio
from unittest import mock

import pytest

from rookfl.core.rounds.nodes import Node
from rookfl.node.health.monitor import HealthMonitor
from tests.state_machine.environment import ETCD, NODE_TIMEOUT_SECONDS
from tests.state_machine.scenarios import get_leader_host, run_scenario, run_slow_commits


def start_monitor(host):
    monitor = HealthMonitor(host.view, mock.Mock())
    host.view.events.listeners.append(monitor._record_outage)
    host.process.spawn(monitor._report_health())


@pytest.mark.parametrize(
    ("name_prefix", "expected"),
    [("", []), ("aggregator", []), ("coordinator-0", ["coordinator-0"])],
)
def test_shared_outages_do_not_count_while_a_coordinator_is_down(
    monkeypatch, name_prefix, expected
):
    monkeypatch.setattr(Node, "host", property(lambda node: node.name))

    async def check_cluster(environment):
        hosts = environment.hosts.values()
        for host in hosts:
            start_monitor(host)
        await asyncio.sleep(NODE_TIMEOUT_SECONDS)
        dead_host = environment.hosts["coordinator-2"]
        dead_host.process.kill()
        for _ in range(4):
            names = [host.name for host in hosts if host.name.startswith(name_prefix)]
            environment.blocked_links |= {(name, ETCD) for name in names}
            await asyncio.sleep(3 * NODE_TIMEOUT_SECONDS)
            environment.blocked_links.clear()
            await asyncio.sleep(4 * NODE_TIMEOUT_SECONDS)
        environment.start_host(dead_host)
        await asyncio.sleep(0)
        start_monitor(dead_host)
        await asyncio.sleep(4 * NODE_TIMEOUT_SECONDS)
        assert [host.name for host in hosts if host.view.status.health.impairment] == expected

    run_scenario(check_cluster)


def test_leader_with_slow_commits_is_not_flapping(monkeypatch):
    monkeypatch.setattr(Node, "host", property(lambda node: node.name))

    async def check_cluster(environment):
        for host in environment.hosts.values():
            start_monitor(host)
        await run_slow_commits(environment)
        assert not get_leader_host(environment).view.status.health.impairment

    run_scenario(check_cluster)
