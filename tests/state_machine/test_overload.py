"""An overloaded cluster keeps its nodes and starts less work, on the virtual clock."""

import asyncio
import itertools
from unittest import mock

import pytest

from rookfl.core.placement import impairment
from rookfl.core.placement.overload import OVERLOAD_TIMEOUT_FACTOR, CongestionDetector
from rookfl.core.placement.traffic import MIN_LINK_RATE, Rates
from rookfl.core.records.health import SLOW, NodeHealth
from rookfl.core.records.rounds import Phase
from rookfl.core.rounds.nodes import Node, get_node_name
from rookfl.node.health.monitor import HealthMonitor
from rookfl.system.host_counters import InterfaceCounter
from tests.state_machine import environment as environment_module
from tests.state_machine.environment import NODE_TIMEOUT_SECONDS, Connection
from tests.state_machine.invited_fleet import PIPELINED_CONFIG, run_fleet
from tests.state_machine.round_steps import open_round, upload_updates, wait_until
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.test_large_cluster import list_dead_names

# Each machine has two aggregators. The last two machines share a failure domain.
MACHINES = {f"aggregator-{index}": f"machine-{index // 2}" for index in range(6)}
DOMAINS = MACHINES | dict.fromkeys(list(MACHINES)[2:], "site")


@pytest.fixture(autouse=True)
def place_aggregators(monkeypatch):
    monkeypatch.setattr(Node, "host", property(lambda node: MACHINES.get(node.name, node.name)))
    monkeypatch.setattr(environment_module, "FAILURE_DOMAINS", DOMAINS)


def run_machines(check_cluster):
    run_scenario(check_cluster, aggregator_count=len(MACHINES))


async def report_congestion(hosts):
    for host in hosts:
        host.view.status.health = NodeHealth(is_congested=True)
    await asyncio.sleep(NODE_TIMEOUT_SECONDS)


async def delay_heartbeats(hosts, seconds):
    """Delay the reply to the next transaction of each of `hosts`."""
    run_transaction, stores = Connection.run_transaction, {host.view.store for host in hosts}

    async def run_delayed_transaction(connection, transaction):
        is_delayed = connection in stores
        stores.discard(connection)
        return await asyncio.sleep(
            seconds * is_delayed, await run_transaction(connection, transaction)
        )

    with mock.patch.object(Connection, "run_transaction", run_delayed_transaction):
        await asyncio.sleep(seconds)
    await asyncio.sleep(1.5 * NODE_TIMEOUT_SECONDS)


def record_dead_names(environment):
    """Return the set to which the nodes are added that any coordinator considers dead."""
    names = set()
    for host in environment.get_hosts("coordinator"):
        host.view.events.listeners.append(lambda _, host=host: names.update(list_dead_names(host)))
    return names


def start_monitors(hosts, monkeypatch, link_rate):
    get_time = asyncio.get_running_loop().time
    monkeypatch.setattr(InterfaceCounter, "read_byte_counts", lambda _: (link_rate * get_time(), 0))
    for host in hosts:
        monitor = HealthMonitor(host.view, mock.Mock())
        host.view.events.listeners.append(monitor._record_outage)
        host.process.spawn(monitor._sample_counters())
        host.process.spawn(monitor._report_health())


@pytest.mark.parametrize(
    ("link_rate", "machine_count", "is_overloaded"),
    [(2 * MIN_LINK_RATE, 2, True), (2 * MIN_LINK_RATE, 1, False), (0, 2, False)],
)
def test_late_heartbeats_on_most_busy_links_cause_no_death_and_no_flapping(
    monkeypatch, link_rate, machine_count, is_overloaded
):
    async def check_cluster(environment):
        hosts = environment.get_hosts("aggregator")
        start_monitors(environment.hosts.values(), monkeypatch, link_rate)
        await asyncio.sleep(10)
        for _ in range(3):
            await delay_heartbeats(hosts[: 2 * machine_count : 2], 0.6 * NODE_TIMEOUT_SECONDS)
        dead_names = record_dead_names(environment)
        for _ in range(4):
            await delay_heartbeats(hosts[:1], 2 * NODE_TIMEOUT_SECONDS)
        assert hosts[-1].view.snapshot.is_overloaded == is_overloaded
        assert dead_names == (set() if is_overloaded else {hosts[0].name})
        assert hosts[0].view.status.health.impairment == (None if is_overloaded else "flapping")
        await asyncio.sleep(60)
        assert not hosts[-1].view.snapshot.is_overloaded

    run_machines(check_cluster)


@pytest.mark.parametrize(("congested_count", "expected"), [(1, "flapping"), (2, None)])
def test_late_coordinator_is_not_flapping_while_most_are_congested(
    monkeypatch, congested_count, expected
):
    async def check_cluster(environment):
        hosts = environment.get_hosts("coordinator")
        start_monitors(environment.hosts.values(), monkeypatch, 2 * MIN_LINK_RATE)
        await asyncio.sleep(10)
        for _ in range(3):
            await delay_heartbeats(hosts[:congested_count], 0.6 * NODE_TIMEOUT_SECONDS)
        for _ in range(4):
            await delay_heartbeats(hosts[:1], 2 * NODE_TIMEOUT_SECONDS)
        assert hosts[0].view.status.health.impairment == expected

    run_machines(check_cluster)


@pytest.mark.parametrize("aggregator_count", [6, 24])
@pytest.mark.parametrize(
    ("names", "timeout_factor"),
    [
        (list(MACHINES)[2:], 1),
        (["coordinator-2"], 1),
        (["aggregator-0", "aggregator-1"], OVERLOAD_TIMEOUT_FACTOR),
        (["aggregator-4", "aggregator-5"], OVERLOAD_TIMEOUT_FACTOR),
    ],
)
def test_overload_delays_the_death_of_a_machine_but_not_of_a_site_or_coordinator(
    names, timeout_factor, aggregator_count
):
    async def check_cluster(environment):
        await report_congestion(environment.get_hosts("aggregator"))
        survivor = next(h for h in environment.get_hosts("aggregator") if h.name not in names)
        observers = environment.hosts["coordinator-0"], survivor
        assert all(host.view.snapshot.is_overloaded for host in observers)
        for name in names:
            environment.hosts[name].process.kill()
        await asyncio.sleep((timeout_factor - 0.5) * NODE_TIMEOUT_SECONDS)
        assert not any(map(list_dead_names, observers))
        await asyncio.sleep(1.25 * NODE_TIMEOUT_SECONDS)
        assert [list_dead_names(host) for host in observers] == [set(names)] * 2

    run_scenario(check_cluster, aggregator_count=aggregator_count)


@pytest.mark.parametrize(
    ("late_times", "is_congested"),
    [
        ([0, 1], False),
        ([0, 1, 2], True),
        ([0, 40, 80], False),
        ([0, 1, 2, 100], True),
        ([0, 1, 2, 200], False),
    ],
)
def test_congestion_needs_three_late_heartbeats_or_a_relapse(late_times, is_congested):
    detector = CongestionDetector(NODE_TIMEOUT_SECONDS)
    for time in late_times:
        detector.observe_heartbeat(NODE_TIMEOUT_SECONDS, Rates(MIN_LINK_RATE), time)
    assert detector.is_congested(late_times[-1] + 59) == is_congested
    assert not detector.is_congested(late_times[-1] + 61)


@pytest.mark.parametrize("is_overloaded", [False, True])
def test_overload_delays_giving_up_a_shard_whose_checkpoints_fail(is_overloaded):
    async def check_cluster(environment):
        hosts = environment.get_hosts("aggregator")
        await report_congestion(hosts if is_overloaded else [])
        devices = await open_round(environment)
        owner = environment.hosts[devices[0][1].update_url.partition("/")[0]]
        environment.blocked_links |= {(owner.name, name) for name in environment.hosts}
        task = asyncio.create_task(upload_updates(environment, devices[:1]))
        get_time = asyncio.get_running_loop().time
        started_at = get_time()
        await wait_until(lambda: owner.view.status.job_failures)
        task.cancel()
        min_seconds = 2 * OVERLOAD_TIMEOUT_FACTOR * NODE_TIMEOUT_SECONDS
        assert (get_time() - started_at > min_seconds) == is_overloaded

    run_scenario(check_cluster)


def test_overload_revives_no_dead_node():
    async def check_cluster(environment):
        victim, *others = environment.get_hosts("aggregator")
        victim.process.kill()
        await asyncio.sleep(1.5 * NODE_TIMEOUT_SECONDS)
        await report_congestion(others)
        assert others[0].view.snapshot.is_overloaded
        assert list_dead_names(others[0]) == {victim.name}

    run_machines(check_cluster)


def test_one_aggregator_tests_each_link_and_none_in_an_overload(monkeypatch):
    monkeypatch.setattr(impairment, "plan_link_test", lambda *_: impairment.LinkLimits())

    async def check_cluster(environment):
        hosts, indices = environment.get_hosts("aggregator"), set()

        async def list_tester_indices():
            await asyncio.sleep(2 * NODE_TIMEOUT_SECONDS)
            indices.clear()
            await asyncio.sleep(NODE_TIMEOUT_SECONDS)
            return sorted(indices)

        for index, host in enumerate(hosts):
            monitor = HealthMonitor(host.view, mock.Mock())
            host.view.status.health = NodeHealth()
            monitor._pinger.list_peers = lambda host=host: [host.view.node]
            monitor._run_test = mock.AsyncMock(side_effect=lambda *_, i=index: indices.add(i))
            monitor._report_impairment = mock.Mock()
            host.process.spawn(monitor._test_link())
        assert await list_tester_indices() == [0, 2, 4]
        hosts[2].process.kill()
        assert await list_tester_indices() == [0, 3, 4]
        await report_congestion(hosts[3:])
        assert await list_tester_indices() == []
        hosts[0].view.status.health = NodeHealth(SLOW)
        assert await list_tester_indices() == [0, 1]

    run_machines(check_cluster)


@pytest.mark.parametrize(("is_overloaded", "expected_count"), [(False, 3), (True, 1)])
def test_overload_sets_aside_one_unreachable_aggregator_at_a_time(is_overloaded, expected_count):
    async def check_cluster(environment):
        hosts = environment.get_hosts("aggregator")
        await report_congestion(hosts if is_overloaded else [])
        for owner, _ in itertools.product(hosts[2:5], range(10)):
            hosts[-1].service.updates._reachability.record_redirect(
                owner.view.node.instance, "device"
            )
            await asyncio.sleep(1)
        names = sorted(map(get_node_name, hosts[-1].view.snapshot.set_aside_instances))
        assert names == [host.name for host in hosts[2:][:expected_count]]

    run_machines(check_cluster)


def test_overloaded_job_invites_one_cohort_ahead_until_the_overload_ends():
    async def check_fleet(fleet):
        async def measure_depth():
            job, depths = await fleet.wait_for_version(fleet.job.latest.version + 4), []
            end_version = job.latest.version + 4
            await fleet.wait_until(
                lambda job: (
                    depths.append(len(job.invited_rounds)) or job.latest.version >= end_version
                )
            )
            return max(depths)

        hosts = fleet.environment.get_hosts("aggregator")
        fleet.prefetch_seconds.default_factory = lambda: 6
        fleet.add_devices(8 * PIPELINED_CONFIG.cohort_size)
        await report_congestion(hosts)
        assert await measure_depth() == 1
        for host in hosts:
            host.view.status.health = NodeHealth()
        assert await measure_depth() > 1
        assert {round_.phase for round_ in fleet.job.ended_rounds} == {Phase.PUBLISHED}

    run_fleet(check_fleet)
