"""A round with receipts survives restarts, waits and returning nodes, on the virtual clock."""

import asyncio

import pytest

from rookfl.aggregator.service import Aggregator
from rookfl.coordinator.leader.preparation import VersionPreparer
from rookfl.core.records.rounds import Phase
from rookfl.core.rounds.nodes import get_node_name
from rookfl.node.peers.tasks import PutCheckpoint
from tests.state_machine.environment import ETCD, NODE_TIMEOUT_SECONDS
from tests.state_machine.round_steps import (
    JOB_ID,
    assert_round_publishes,
    get_leader,
    open_round,
    read_snapshot,
    restart_hosts,
    upload_updates,
    wait_until,
)
from tests.state_machine.scenarios import run_scenario


def set_available_disk_bytes(environment, size):
    for host in environment.get_hosts("coordinator"):
        host.view.status.available_disk_bytes = size


async def seal_round_without_storage(environment, **changes):
    """No coordinator keeps a derived version, so only the checkpoints hold the updates."""
    devices = await open_round(environment, **changes)
    set_available_disk_bytes(environment, 0)
    await asyncio.sleep(1)
    await upload_updates(environment, devices)
    await wait_until(lambda: read_snapshot(environment).jobs[JOB_ID].blocked_reason)
    for host in environment.get_hosts("coordinator"):
        await restart_hosts(environment, [host])
        set_available_disk_bytes(environment, 0)
        await asyncio.sleep(1)
    assert read_snapshot(environment).jobs[JOB_ID].active_round.phase is Phase.SEALED


@pytest.mark.parametrize("is_graceful", [True, False])
def test_round_with_empty_shards_survives_rolling_restarts(is_graceful):
    async def check_cluster(environment):
        devices = await open_round(environment)
        await upload_updates(environment, devices[:1])
        await restart_hosts(environment, 2 * list(environment.hosts.values()), is_graceful)
        await upload_updates(environment, devices[1:])
        await assert_round_publishes(environment)

    run_scenario(check_cluster)


@pytest.mark.parametrize(("is_graceful", "replica_count"), [(True, 1), (False, 1), (False, 2)])
def test_sealed_round_survives_rolling_restarts(is_graceful, replica_count):
    async def check_cluster(environment):
        await seal_round_without_storage(environment, checkpoint_replica_count=replica_count)
        await restart_hosts(environment, 2 * environment.get_hosts("aggregator"), is_graceful)
        set_available_disk_bytes(environment, None)
        await assert_round_publishes(environment)

    run_scenario(check_cluster)


def test_leaving_aggregator_waits_for_the_slow_transfer_of_an_only_copy(monkeypatch):
    handle_peer_request = Aggregator.handle_peer_request

    async def handle_slowly(service, request):
        if isinstance(request, PutCheckpoint):
            await asyncio.sleep(2.8 * NODE_TIMEOUT_SECONDS)
        return await handle_peer_request(service, request)

    async def check_cluster(environment):
        await seal_round_without_storage(environment, checkpoint_replica_count=2)
        leaving_host, restarted_host, dead_host = environment.get_hosts("aggregator")
        monkeypatch.setattr(Aggregator, "handle_peer_request", handle_slowly)
        dead_host.process.kill()
        environment.blocked_links.add((leaving_host.name, restarted_host.name))
        await restart_hosts(environment, [restarted_host])
        environment.blocked_links.clear()
        await restart_hosts(environment, [leaving_host], is_graceful=True)
        set_available_disk_bytes(environment, None)
        await assert_round_publishes(environment)

    run_scenario(check_cluster)


@pytest.mark.parametrize("delay_factor", [0, 2])
def test_leaving_aggregator_keeps_an_only_copy_through_an_etcd_outage(delay_factor):
    async def check_cluster(environment):
        await seal_round_without_storage(environment, checkpoint_replica_count=2)
        leaving_host, restarted_host, dead_host = environment.get_hosts("aggregator")
        dead_host.process.kill()
        environment.blocked_links.add((leaving_host.name, restarted_host.name))
        await restart_hosts(environment, [restarted_host])
        await asyncio.sleep(2 * NODE_TIMEOUT_SECONDS)
        environment.blocked_links |= {(name, ETCD) for name in environment.hosts}
        await asyncio.sleep(delay_factor * NODE_TIMEOUT_SECONDS)
        asyncio.get_running_loop().call_later(
            3 * NODE_TIMEOUT_SECONDS, environment.blocked_links.clear
        )
        await restart_hosts(environment, [leaving_host], is_graceful=True)
        set_available_disk_bytes(environment, None)
        await assert_round_publishes(environment)

    run_scenario(check_cluster)


@pytest.mark.parametrize("delay_factor", [0, 2])
def test_leaving_aggregator_keeps_a_checkpoint_whose_other_holder_crashes_in_an_etcd_outage(
    delay_factor,
):
    async def check_cluster(environment):
        await seal_round_without_storage(environment, checkpoint_replica_count=1)
        head = next(head for head in read_snapshot(environment).shard_heads[JOB_ID] if head.digest)
        leaving_host, dead_host = (environment.hosts[get_node_name(key)] for key in head.holders)
        environment.blocked_links |= {(name, ETCD) for name in environment.hosts}
        dead_host.process.kill()
        await asyncio.sleep(delay_factor * NODE_TIMEOUT_SECONDS)
        asyncio.get_running_loop().call_later(
            5 * NODE_TIMEOUT_SECONDS, environment.blocked_links.clear
        )
        await restart_hosts(environment, [leaving_host], is_graceful=True)
        set_available_disk_bytes(environment, None)
        await assert_round_publishes(environment)

    run_scenario(check_cluster)


def test_round_survives_while_only_the_leader_reaches_etcd():
    async def check_cluster(environment):
        devices = await open_round(environment)
        await upload_updates(environment, devices[:1])
        names = environment.hosts.keys() - {get_leader(environment).name}
        environment.blocked_links |= {(name, ETCD) for name in names}
        await asyncio.sleep(20 * NODE_TIMEOUT_SECONDS)
        environment.blocked_links.clear()
        assert not read_snapshot(environment).jobs[JOB_ID].ended_rounds
        await upload_updates(environment, devices[1:])
        await assert_round_publishes(environment)

    run_scenario(check_cluster)


def test_wait_for_storage_does_not_count_toward_the_fetch_timeout():
    async def check_cluster(environment):
        await seal_round_without_storage(environment)
        await asyncio.sleep(35 * NODE_TIMEOUT_SECONDS)
        for host in environment.get_hosts("aggregator"):
            environment.blocked_links.add((get_leader(environment).name, host.name))
        set_available_disk_bytes(environment, None)
        await assert_round_publishes(environment)

    run_scenario(check_cluster)


def test_wait_for_storage_does_not_count_toward_the_error_timeout(monkeypatch):
    async def fail_once(*_):
        monkeypatch.undo()
        raise MemoryError

    async def check_cluster(environment):
        await seal_round_without_storage(environment)
        await asyncio.sleep(35 * NODE_TIMEOUT_SECONDS)
        monkeypatch.setattr(VersionPreparer, "prepare_version", fail_once)
        set_available_disk_bytes(environment, None)
        await assert_round_publishes(environment)
        assert isinstance(environment.errors.pop(), MemoryError)

    run_scenario(check_cluster)


@pytest.mark.parametrize("is_paused", [True, False])
def test_node_that_missed_an_outage_does_not_end_the_round(is_paused):
    async def check_cluster(environment):
        *hosts, absent_host = environment.hosts.values()
        if is_paused:
            absent_host.process.pause()
        else:
            environment.blocked_links.add((absent_host.name, ETCD))
        for host in hosts:
            host.process.kill()
        await asyncio.sleep(250)
        for host in hosts:
            environment.start_host(host)
        await asyncio.sleep(3 * NODE_TIMEOUT_SECONDS)
        devices = await open_round(environment)
        await upload_updates(environment, devices[:1])
        absent_host.process.resume()
        environment.blocked_links.clear()
        await asyncio.sleep(3 * NODE_TIMEOUT_SECONDS)

        expected_time = hosts[0].view.clock.get_time()
        assert absent_host.view.clock.get_time() == pytest.approx(expected_time, abs=0.2)
        await upload_updates(environment, devices[1:])
        await assert_round_publishes(environment)

    run_scenario(check_cluster)
