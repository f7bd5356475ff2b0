"""Aggregators that send heartbeats but cannot serve their shards, on the virtual clock."""

import asyncio
import contextlib
from types import SimpleNamespace
from unittest import mock

import pytest

from rookfl.aggregator.uploads.handler import Upload
from rookfl.coordinator.leadership import LeadershipBalancer
from rookfl.core.records.health import FLAPPING, NodeHealth
from rookfl.node.key_holders.isolation import report_isolation
from rookfl.node.peers.tasks import RelayCheckpoint
from rookfl.protocol.errors import RetryableError
from tests.state_machine.devices import Device, History, SlowBody
from tests.state_machine.environment import ETCD, NODE_TIMEOUT_SECONDS
from tests.state_machine.round_steps import (
    JOB_ID,
    get_leader,
    open_round,
    read_snapshot,
    restart_hosts,
    upload_updates,
    wait_until,
)
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.single_round import BODY


async def try_uploads(*arguments):
    """Return whether all updates get receipts in time."""
    task = asyncio.create_task(upload_updates(*arguments))
    await asyncio.wait([task], timeout=30 * NODE_TIMEOUT_SECONDS)
    return task.done() and bool(task.result())


def test_shard_leaves_an_aggregator_that_devices_cannot_reach():
    async def check_cluster(environment):
        assert await try_uploads(environment, await open_round(environment), "aggregator-2")
        view = environment.get_hosts("coordinator")[0].view
        node = (await view.read()).nodes["aggregator-2"]
        assert view.snapshot.get_impairment(node) == "unreachable"
        await asyncio.sleep(70)
        assert view.snapshot.get_impairment(node) is None

    run_scenario(check_cluster)


def test_one_device_that_reaches_an_aggregator_does_not_hide_the_others():
    async def poll_status(host, index, assignment):
        while True:
            await host.service.updates.verify_device_ticket(JOB_ID, str(index), assignment.ticket)
            await asyncio.sleep(2)

    async def check_cluster(environment):
        host = environment.hosts["aggregator-2"]
        devices = await open_round(environment, cohort_size=24, quorum=24)
        first, *others = [item for item in devices if item[1].update_url.startswith(host.name)]
        task = asyncio.create_task(poll_status(host, *first))
        assert await try_uploads(environment, others, host.name)
        await asyncio.sleep(30)
        assert host.view.snapshot.get_impairment(host.view.node) == "unreachable"
        assert not task.done()

        for index, assignment in others:
            await host.service.updates.verify_device_ticket(JOB_ID, str(index), assignment.ticket)
        await asyncio.sleep(NODE_TIMEOUT_SECONDS)
        assert host.view.snapshot.get_impairment(host.view.node) is None

    run_scenario(check_cluster)


@pytest.mark.parametrize("is_sending", [True, False])
def test_one_redirected_device_does_not_end_the_uploads_in_progress(is_sending):
    async def upload_slowly(host, index, assignment):
        base, updates, loop = assignment.model, host.service.updates, asyncio.get_running_loop()
        ticket = await updates.verify_device_ticket(JOB_ID, str(index), assignment.ticket)
        started_at = loop.time()
        upload = Upload(
            *(f"{index:032}", base.version, base.digest, 1, 0, SlowBody(BODY, 30)),
            measure_silence_seconds=lambda: 0.0 if is_sending else loop.time() - started_at,
        )
        with contextlib.suppress(RetryableError):
            return await updates.upload_update(ticket, upload)

    async def check_cluster(environment):
        host = environment.hosts["aggregator-2"]
        devices = await open_round(environment, cohort_size=24, quorum=24)
        first, *others = [item for item in devices if item[1].update_url.startswith(host.name)]
        task = asyncio.create_task(upload_updates(environment, [first], host.name))
        receipts = await asyncio.gather(*(upload_slowly(host, *device) for device in others))
        assert set(map(bool, receipts)) == {is_sending}
        # The shard moves once no upload depends on its owner.
        assert await task

    run_scenario(check_cluster)


def test_partitioned_coordinator_with_the_key_holders_leads_only_after_its_recovery():
    async def check_cluster(environment):
        await open_round(environment, deadline_seconds=10)
        partitioned = get_leader(environment)
        for host in environment.get_hosts("coordinator"):
            holders = [SimpleNamespace(is_ready=host is partitioned or i < 2) for i in range(4)]
            monitor = SimpleNamespace(run=asyncio.Event().wait, list_statuses=holders.copy)
            host.process.spawn(report_isolation(host.view, monitor))
        history = History()
        tasks = [asyncio.create_task(Device(environment, history, str(i)).run()) for i in range(6)]
        for host in environment.get_hosts("aggregator"):
            environment.blocked_links.add((partitioned.name, host.name))
        await asyncio.sleep(40)
        leader = read_snapshot(environment).leader
        assert get_leader(environment) is not partitioned
        await asyncio.sleep(40)
        assert read_snapshot(environment).leader == leader

        environment.blocked_links.clear()
        await asyncio.sleep(20)
        assert get_leader(environment) is partitioned
        assert not any(task.done() for task in tasks)

    run_scenario(check_cluster)


def test_request_that_failed_during_a_loss_of_etcd_costs_no_shard():
    async def check_cluster(environment):
        devices = await open_round(environment)
        host = environment.hosts[devices[0][1].update_url.partition("/")[0]]
        replica, other = [item for item in environment.get_hosts("aggregator") if item is not host]
        other.process.kill()
        await asyncio.sleep(3 * NODE_TIMEOUT_SECONDS)
        # No coordinator can move the shard during this outage.
        environment.blocked_links |= {(name, ETCD) for name in environment.hosts}
        for peer in (replica, *environment.get_hosts("coordinator")):
            environment.blocked_links.add((host.name, peer.name))
        task = asyncio.create_task(upload_updates(environment, devices[:1]))
        await wait_until(lambda: not host.view.is_connected)
        environment.blocked_links -= {(name, ETCD) for name in environment.hosts}
        await wait_until(lambda: host.view.is_connected)
        # The first replication has timed out by then, and the second has not.
        for _ in range(30):
            await asyncio.sleep(NODE_TIMEOUT_SECONDS / 10)
            assert not host.view.status.job_failures
        await wait_until(lambda: host.view.status.job_failures)
        environment.blocked_links.clear()
        await task

    run_scenario(check_cluster)


@pytest.mark.parametrize(
    ("unreachable_indices", "killed_index"), [([], None), ([0, 1], 0), ([1, 2], 1)]
)
def test_two_partitioned_failure_domains_commit_updates(unreachable_indices, killed_index):
    async def check_cluster(environment):
        devices = await open_round(environment)
        first, second, third = environment.get_hosts("aggregator")
        third.process.kill()
        environment.blocked_links |= {(first.name, second.name), (second.name, first.name)}
        relayed_contents = []

        def observe_relays(host, is_unreachable):
            handle_peer_request = host.service.handle_peer_request

            async def handle_request(request):
                if isinstance(request, RelayCheckpoint):
                    if is_unreachable:
                        await asyncio.Future()
                    relayed_contents.append(bytes(request.content))
                return await handle_peer_request(request)

            host.service.handle_peer_request = handle_request

        for index, host in enumerate(environment.get_hosts("coordinator")):
            observe_relays(host, index in unreachable_indices)
        assert await try_uploads(environment, devices[1:], third.name)
        assert relayed_contents
        assert not any(JOB_ID.encode() in content for content in relayed_contents)

        # Every receipt survives the loss of either domain, and the quorum needs all of them.
        if killed_index is not None:
            await restart_hosts(environment, [(first, second)[killed_index]])
        assert await try_uploads(environment, devices[:1], third.name)
        await wait_until(lambda: read_snapshot(environment).jobs[JOB_ID].ended_rounds)
        assert read_snapshot(environment).jobs[JOB_ID].latest.version == 1

    run_scenario(check_cluster)


@pytest.mark.parametrize("compiling_indices", [[0], [1], [0, 1]])
def test_compiling_coordinator_leads_only_if_no_other_can(compiling_indices):
    async def check_cluster(environment):
        await open_round(environment)
        leader = get_leader(environment)
        others = [host for host in environment.get_hosts("coordinator") if host is not leader]
        for index in compiling_indices:
            others[index].view.status.is_compiling = True
        leader.process.kill()
        await asyncio.sleep(3 * NODE_TIMEOUT_SECONDS)
        expected = [host for host in others if not host.view.status.is_compiling] or others
        assert get_leader(environment) in expected

    run_scenario(check_cluster)


@pytest.mark.parametrize("impaired_indices", [[0], [1], [0, 1]])
def test_impaired_coordinator_is_elected_only_if_no_other_can_be(impaired_indices):
    """Its handover would move all its jobs to one successor, in the middle of their rounds."""

    async def check_cluster(environment):
        leader, term = get_leader(environment), read_snapshot(environment).leader.term
        others = [host for host in environment.get_hosts("coordinator") if host is not leader]
        for index, host in enumerate(others):
            impairment = FLAPPING if index in impaired_indices else None
            host.view.status.health = NodeHealth(commit_seconds=0.002, impairment=impairment)
        leader.process.kill()
        await asyncio.sleep(10 * NODE_TIMEOUT_SECONDS)
        assert get_leader(environment) in others
        assert read_snapshot(environment).leader.term == term + 1

    run_scenario(check_cluster)


@pytest.mark.parametrize("is_leader_killed", [False, True])
def test_etcd_leadership_moves_only_to_a_leader_that_sends_heartbeats(is_leader_killed, tmp_path):
    async def check_cluster(environment):
        await open_round(environment)
        leader, hosts = get_leader(environment), environment.get_hosts("coordinator")
        for host in hosts:
            host.view.status.health = NodeHealth(commit_seconds=0.002)
        await asyncio.sleep(1)
        if is_leader_killed:
            leader.process.kill()
        follower = next(host for host in hosts if host is not leader)
        member = mock.AsyncMock()
        balancer = LeadershipBalancer(follower.view, member, tmp_path)
        follower.process.spawn(balancer._move_etcd_leadership(member))
        await asyncio.sleep(2 * NODE_TIMEOUT_SECONDS)
        has_moved = mock.call(leader.name) in member.transfer_leadership.await_args_list
        assert has_moved != is_leader_killed

    run_scenario(check_cluster)


@pytest.mark.parametrize("commit_seconds", [0.002, 0.5])
def test_only_a_slow_member_returns_an_election_that_it_has_just_won(commit_seconds, tmp_path):
    """The leader's machine has paused, and each transfer stalls etcd once more."""

    async def check_cluster(environment):
        leader = get_leader(environment)
        follower = next(h for h in environment.get_hosts("coordinator") if h is not leader)
        leader.view.status.health = NodeHealth(commit_seconds=0.002)
        follower.view.status.health = NodeHealth(commit_seconds=commit_seconds)
        member = mock.AsyncMock(**{"is_leader.return_value": False})
        balancer = LeadershipBalancer(follower.view, member, tmp_path)
        follower.process.spawn(balancer._move_etcd_leadership(member))
        await wait_until(lambda: member.is_leader.called)
        member.is_leader.return_value = True
        await asyncio.sleep(50)
        assert member.transfer_leadership.called == (commit_seconds == 0.5)
        await asyncio.sleep(15)
        member.transfer_leadership.assert_awaited_with(leader.name)

    run_scenario(check_cluster)


@pytest.mark.parametrize("commit_seconds", [0.002, 0.5])
def test_only_a_slow_member_hands_over_etcd_during_a_failover(commit_seconds, tmp_path):
    async def check_cluster(environment):
        await open_round(environment)
        failed, hosts = get_leader(environment), environment.get_hosts("coordinator")
        members = {host.name: mock.AsyncMock() for host in hosts}
        for host, member in zip(hosts, members.values(), strict=True):
            balancer = LeadershipBalancer(host.view, member, tmp_path)
            host.process.spawn(balancer._move_etcd_leadership(member))
        failed.process.kill()
        await asyncio.sleep(2 * NODE_TIMEOUT_SECONDS)
        leader = get_leader(environment)
        [follower] = [host for host in hosts if host is not failed and host is not leader]
        leader.view.status.health = NodeHealth(commit_seconds=0.002)
        follower.view.status.health = NodeHealth(commit_seconds=commit_seconds)
        await asyncio.sleep(2 * NODE_TIMEOUT_SECONDS)
        assert members[follower.name].transfer_leadership.called == (commit_seconds == 0.5)
        await asyncio.sleep(10 * NODE_TIMEOUT_SECONDS)
        members[follower.name].transfer_leadership.assert_awaited_with(leader.name)

    run_scenario(check_cluster)
