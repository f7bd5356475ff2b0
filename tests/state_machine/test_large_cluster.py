"""Aggregators of a large cluster rely on the leader's heartbeat, on the virtual clock."""

import asyncio

from rookfl.storage.state.records import HEARTBEAT_PREFIX
from tests.state_machine.environment import NODE_TIMEOUT_SECONDS
from tests.state_machine.scenarios import get_leader_host, run_scenario

AGGREGATOR_COUNT = 64


def list_dead_names(host):
    snapshot = host.view.snapshot
    return {
        node.name for node in snapshot.nodes.values() if node.instance not in snapshot.live_nodes
    }


def test_aggregators_read_few_heartbeats_and_still_learn_of_failures():
    async def check_cluster(environment):
        apply_transaction, heartbeat_counts = environment.apply_transaction, []

        def count_heartbeats(transaction):
            reply = apply_transaction(transaction)
            if any(key.startswith(HEARTBEAT_PREFIX + "aggregator") for key in transaction.puts):
                keys = (entry.key for entry in reply.entries)
                heartbeat_counts.append(sum(key.startswith(HEARTBEAT_PREFIX) for key in keys))
            return reply

        await asyncio.sleep(NODE_TIMEOUT_SECONDS)
        environment.apply_transaction = count_heartbeats
        await asyncio.sleep(5)
        assert 0 < sum(heartbeat_counts) < 20 * len(heartbeat_counts)

        observer, leaving, *victims = environment.get_hosts("aggregator")[:4]
        leaving.view.status.is_disk_low = True
        victims[0].process.kill()
        await asyncio.sleep(1.75 * NODE_TIMEOUT_SECONDS)
        assert list_dead_names(observer) == {victims[0].name}
        assert leaving.view.node.instance not in observer.view.snapshot.get_ready_nodes()

        # Without a leader's verdict, no live node is taken for dead, and no dead one for live.
        victims.append(get_leader_host(environment))
        names, observed = {host.name for host in victims}, []
        observer.view.events.listeners.append(lambda _: observed.append(list_dead_names(observer)))
        for host in victims:
            host.process.kill()
        await asyncio.sleep(2 * NODE_TIMEOUT_SECONDS)
        assert all({victims[0].name} <= dead_names <= names for dead_names in observed)
        assert observed[-1] == names

    run_scenario(check_cluster, aggregator_count=AGGREGATOR_COUNT)
