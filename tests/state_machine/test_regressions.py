"""Fixed schedules for faults that once stalled training (journal/faults-found.md)."""

import asyncio
from unittest import mock

import pytest

from rookfl.aggregator.shards.checkpoints import CheckpointStore
from rookfl.coordinator.leader import reduction
from rookfl.core.records.rounds import Phase
from rookfl.core.rounds.nodes import Node, get_node_name
from rookfl.node.peers.fetching import fetch_content
from rookfl.node.peers.tasks import GetCheckpoint, PutCheckpoint
from rookfl.protocol.device import CheckIn, Pending
from rookfl.protocol.errors import UnavailableError
from tests.state_machine.devices import JOB_ID, PARAMETER_COUNT, Device, History
from tests.state_machine.environment import (
    ETCD,
    FAILURE_DOMAINS,
    NODE_TIMEOUT_SECONDS,
    Connection,
    decode_snapshot,
)
from tests.state_machine.scenarios import get_leader_host, run_scenario, run_slow_commits
from tests.state_machine.schedule import DEVICE_COUNT


def test_candidates_leave_an_aggregator_that_the_leader_cannot_reach():
    async def check_cluster(environment):
        unreachable, reachable, _ = environment.get_hosts("aggregator")
        for coordinator in environment.get_hosts("coordinator"):
            environment.blocked_links.add((coordinator.name, unreachable.name))
        assert await reachable.service.check_ins.check_in(JOB_ID, "1", CheckIn()) == Pending()
        with pytest.raises(UnavailableError, match="leader does not reach"):
            await unreachable.service.check_ins.check_in(JOB_ID, "2", CheckIn())

    run_scenario(check_cluster)


def test_leader_that_can_write_but_gets_no_reply_is_replaced():
    async def check_cluster(environment):
        view = environment.get_hosts("aggregator")[0].view
        leader = view.snapshot.leader
        environment.blocked_links.add((ETCD, get_node_name(leader.instance)))
        await asyncio.sleep(5)
        assert view.snapshot.leader.term == leader.term + 1

    run_scenario(check_cluster)


async def measure_failover_seconds(environment):
    leader, started_at = get_leader_host(environment), asyncio.get_running_loop().time()
    leader.process.pause()
    while get_leader_host(environment) is leader:
        await environment.get_hosts("aggregator")[0].view.events.changed.wait()
    leader.process.resume()
    return asyncio.get_running_loop().time() - started_at


@pytest.mark.parametrize("idle_seconds", [0, 35])
def test_leader_with_slow_commits_keeps_its_term(idle_seconds):
    async def check_cluster(environment):
        await run_slow_commits(environment)
        await asyncio.sleep(idle_seconds)
        seconds = await measure_failover_seconds(environment)
        assert seconds < NODE_TIMEOUT_SECONDS + 1

    run_scenario(check_cluster)


@pytest.mark.parametrize("is_site_lost", [False, True])
def test_late_heartbeats_delay_no_election_once_the_leader_is_silent(is_site_lost, monkeypatch):
    monkeypatch.setattr(Node, "host", property(lambda node: node.name))
    site_names = "aggregator-1", "aggregator-2"
    for name in site_names:
        monkeypatch.setitem(FAILURE_DOMAINS, name, "site")

    async def check_cluster(environment):
        await run_slow_commits(environment)
        leader = get_leader_host(environment)
        await leader.view.read()
        for name in site_names if is_site_lost else site_names[:1]:
            environment.hosts[name].process.pause()
        seconds = await measure_failover_seconds(environment)
        assert seconds < NODE_TIMEOUT_SECONDS + 1

    run_scenario(check_cluster)


def test_killed_leader_with_slow_commits_is_replaced_without_a_delay():
    async def check_cluster(environment):
        await run_slow_commits(environment)
        leader = get_leader_host(environment)
        # The node timeout counts from this heartbeat.
        await leader.view.read()
        leader.process.kill()
        await asyncio.sleep(NODE_TIMEOUT_SECONDS + 1)
        assert get_leader_host(environment) is not leader

    run_scenario(check_cluster)


@pytest.mark.parametrize("fault_seconds", [1.2, 3, 6])
def test_pauses_and_partitions_do_not_delay_a_failover(fault_seconds):
    async def check_cluster(environment):
        for index in range(8):
            leader = get_leader_host(environment)
            followers = [h for h in environment.get_hosts("coordinator") if h is not leader]
            for host in followers:
                if index % 2:
                    host.process.pause()
                else:
                    environment.blocked_links.add((host.name, ETCD))
            await asyncio.sleep(fault_seconds)
            environment.blocked_links.clear()
            for host in followers:
                host.process.resume()
            await asyncio.sleep(NODE_TIMEOUT_SECONDS + 0.5)
            assert await measure_failover_seconds(environment) < NODE_TIMEOUT_SECONDS + 1

    run_scenario(check_cluster)


def test_rollback_follows_a_version_that_was_published_meanwhile():
    async def check_cluster(environment):
        coordinator = environment.get_hosts("coordinator")[0].service
        view, commands = coordinator.view, coordinator.commands
        devices = [Device(environment, History(), str(index)) for index in range(DEVICE_COUNT)]
        tasks = [asyncio.create_task(device.run()) for device in devices]
        commit_change = commands.commit_change

        async def commit_after_version_1(*arguments):
            while not view.snapshot.jobs[JOB_ID].latest.version:
                await view.events.changed.wait()
            await commit_change(*arguments)

        commands.commit_change = commit_after_version_1
        await commands.roll_back(JOB_ID, "key", 0)
        initial, trained, restored = view.snapshot.jobs[JOB_ID].recent_versions
        assert initial.model_digest == restored.model_digest != trained.model_digest
        assert not any(task.done() for task in tasks)

    run_scenario(check_cluster)


async def replicate_large_checkpoint(environment):
    """Return the names of the replicas. The first of the two targets is aggregator-1."""
    owner, *targets = environment.get_hosts("aggregator")
    store = CheckpointStore(owner.view, Connection(environment, owner.name), None, None)
    checkpoint = PutCheckpoint(JOB_ID, 1, 0, 0, 1, "digest", bytes(16 * 2**20))
    holders = await store.replicate_checkpoint(checkpoint, [host.view.node for host in targets], 1)
    return [get_node_name(holder) for holder in holders[1:]]


def test_slow_checkpoint_transfer_is_not_duplicated():
    async def check_cluster(environment):
        service = environment.hosts["aggregator-1"].service
        handle_peer_request = service.handle_peer_request

        async def handle_slowly(request):
            await asyncio.sleep(3)
            return await handle_peer_request(request)

        service.handle_peer_request = handle_slowly
        assert await replicate_large_checkpoint(environment) == ["aggregator-1"]

    run_scenario(check_cluster)


def test_checkpoint_transfer_leaves_a_replica_once_it_is_declared_dead():
    async def check_cluster(environment):
        environment.hosts["aggregator-1"].process.pause()
        async with asyncio.timeout(NODE_TIMEOUT_SECONDS + 1):
            assert await replicate_large_checkpoint(environment) == ["aggregator-2"]

    run_scenario(check_cluster)


def test_leader_with_a_stalled_disk_keeps_publishing():
    async def check_cluster(environment):
        view = environment.get_hosts("aggregator")[0].view
        leader = environment.hosts[get_node_name(view.snapshot.leader.instance)]
        leader.service.replicator.write_local_blob = lambda *_: asyncio.Event().wait()
        async with asyncio.TaskGroup() as task_group:
            devices = [Device(environment, History(), str(index)) for index in range(DEVICE_COUNT)]
            tasks = [task_group.create_task(device.run()) for device in devices]
            while view.snapshot.jobs[JOB_ID].latest.version < 3:
                await view.events.changed.wait()
            for task in tasks:
                task.cancel()
        assert view.snapshot.leader.instance == leader.view.node.instance

    run_scenario(check_cluster)


def test_sealed_round_with_unreachable_live_holders_is_abandoned():
    async def check_cluster(environment):
        view = environment.get_hosts("aggregator")[0].view
        devices = [Device(environment, history, str(index)) for index in range(8)]
        tasks = [asyncio.create_task(device.run()) for device in devices]

        def block_links_when_draining(before, after):
            """The leader may have fetched the sums by the time an aggregator reads that phase."""
            active = decode_snapshot(after).jobs[JOB_ID].active_round
            if active and active.phase is Phase.DRAINING:
                for coordinator in environment.get_hosts("coordinator"):
                    for aggregator in environment.get_hosts("aggregator"):
                        environment.blocked_links.add((coordinator.name, aggregator.name))

        environment.write_listeners.append(block_links_when_draining)
        while not (ended_rounds := view.snapshot.jobs[JOB_ID].ended_rounds):
            await view.events.changed.wait()
        assert "unreachable" in ended_rounds[0].abandon_reason
        assert not any(task.done() for task in tasks)

    history = History()
    run_scenario(check_cluster)


def test_leader_limits_the_checkpoint_bytes_that_it_fetches_at_once(monkeypatch):
    monkeypatch.setattr(reduction, "_MAX_CONCURRENT_FETCH_BYTES", 8 * PARAMETER_COUNT)
    active, concurrent_counts = [], []

    async def record_fetch(transport, nodes, request, *arguments):
        if isinstance(request, GetCheckpoint):
            active.append(request)
            concurrent_counts.append(len(active))
            await asyncio.sleep(0.1)
            active.remove(request)
        return await fetch_content(transport, nodes, request, *arguments)

    async def check_cluster(environment):
        view = environment.get_hosts("coordinator")[0].view
        devices = [Device(environment, History(), str(index)) for index in range(DEVICE_COUNT)]
        tasks = [asyncio.create_task(device.run()) for device in devices]
        while view.snapshot.jobs[JOB_ID].latest.version < 3:
            await view.events.changed.wait()
        for task in tasks:
            task.cancel()

    monkeypatch.setattr(reduction, "fetch_content", record_fetch)
    run_scenario(check_cluster)
    assert len(concurrent_counts) > 3
    assert set(concurrent_counts) == {1}


@pytest.mark.parametrize(("lag_seconds", "is_replaced"), [(0.7, False), (2.0, True)])
def test_distant_node_keeps_a_watch_that_lags_by_a_round_trip(lag_seconds, is_replaced):
    async def check_cluster(environment):
        host, run_transaction = environment.get_hosts("aggregator")[0], Connection.run_transaction

        async def run_distant_transaction(connection, transaction):
            reply = await run_transaction(connection, transaction)
            await asyncio.sleep(0.3 if connection is host.view.store else 0)
            return reply

        def list_watches():
            return [watch for watch in environment.watches if watch.name == host.name]

        watches, environment.event_delays[host.name] = list_watches(), lag_seconds
        with mock.patch.object(Connection, "run_transaction", run_distant_transaction):
            await host.view.commit({}, {"state/test": 1})
        await asyncio.sleep(0.1)
        assert (list_watches() != watches) == is_replaced

    run_scenario(check_cluster)
