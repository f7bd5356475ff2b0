"""A late reply costs no leadership, and a partition costs only the jobs that it affects."""

import asyncio
from unittest import mock

import pytest

from rookfl.coordinator.leader import derivation
from rookfl.coordinator.leader.derivation import VersionDeriver
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.placement import job_leaders
from rookfl.core.rounds.nodes import get_node_name
from rookfl.protocol.errors import UnavailableError
from tests.state_machine import portfolio as portfolios
from tests.state_machine.environment import NODE_TIMEOUT_SECONDS, Connection
from tests.state_machine.portfolio import run_portfolio
from tests.state_machine.scenarios import get_leader_host, run_scenario
from tests.state_machine.test_job_leaders import (
    JOB_COUNT,
    VERSION_SECONDS,
    wait_for_spread,
    wait_for_versions,
)


def delay_transactions(view, delay_seconds):
    run_transaction = Connection.run_transaction

    async def run_late(connection, transaction):
        await asyncio.sleep(delay_seconds if connection is view.store else 0)
        return await run_transaction(connection, transaction)

    return mock.patch.object(Connection, "run_transaction", run_late)


def get_leaders(portfolio):
    snapshot = portfolio.get_snapshot()
    return snapshot.leader, snapshot.job_leaders


@pytest.mark.parametrize("is_cluster_leader", [False, True])
def test_coordinator_that_answers_keeps_its_leaderships_without_heartbeats(is_cluster_leader):
    async def check_cluster(portfolio):
        _, host = await wait_for_spread(portfolio)
        host = get_leader_host(portfolio) if is_cluster_leader else host
        leaders = get_leaders(portfolio)
        with delay_transactions(host.view, 1.5 * NODE_TIMEOUT_SECONDS):
            await asyncio.sleep(10 * NODE_TIMEOUT_SECONDS)
        await wait_for_versions(portfolio, 1, 3 * VERSION_SECONDS)
        assert get_leaders(portfolio) == leaders

    run_portfolio(JOB_COUNT, check_cluster)


def test_replies_do_not_keep_a_leader_that_never_writes_again():
    async def check_cluster(environment):
        leader = get_leader_host(environment)
        with delay_transactions(leader.view, 600):
            await asyncio.sleep(5 * NODE_TIMEOUT_SECONDS + 1)
        assert get_leader_host(environment) is not leader

    run_scenario(check_cluster)


def test_late_peer_of_a_bare_majority_moves_no_job():
    async def check_cluster(portfolio):
        await wait_for_spread(portfolio)
        portfolio.lose_busiest_region()
        await wait_for_versions(portfolio, 2, 2 * VERSION_SECONDS + 15)
        await wait_for_versions(portfolio, 1, 2 * VERSION_SECONDS)
        leaders = get_leaders(portfolio)
        hosts = [host for host in portfolio.get_hosts("coordinator") if not host.process.is_killed]
        late = next(host for host in hosts if host is not get_leader_host(portfolio)).service
        handle_request = late.handle_peer_request

        async def reply_late(request):
            await asyncio.sleep(1.5 * NODE_TIMEOUT_SECONDS)
            return await handle_request(request)

        with (
            mock.patch.object(late, "handle_peer_request", reply_late),
            mock.patch.object(
                late.replicator, "write_local_blob", side_effect=UnavailableError("")
            ),
        ):
            await asyncio.sleep(5 * VERSION_SECONDS)
            assert all(job.blocked_reason for job in portfolio.get_snapshot().jobs.values())
        assert get_leaders(portfolio) == leaders

    run_portfolio(JOB_COUNT, check_cluster)


def test_followers_confirm_a_derivation_that_outlasts_the_request_timeout(monkeypatch):
    monkeypatch.setattr(derivation, "_MIN_PARALLEL_MODEL_SIZE", 0)
    derive, put_blob = VersionDeriver._run_derivation, BlobReplicator._put_blob

    async def derive_slowly(deriver, job, *arguments):
        view = deriver._view
        if not view.snapshot.get_job_assignment(job.job_id).is_led_by(view.node):
            await asyncio.sleep(5 * NODE_TIMEOUT_SECONDS)
        return await derive(deriver, job, *arguments)

    async def put_slowly(replicator, name, blob_id, content):
        if name != replicator._view.node.name:
            await asyncio.sleep(600)
        return await put_blob(replicator, name, blob_id, content)

    async def check_cluster(portfolio):
        monkeypatch.setattr(VersionDeriver, "_run_derivation", derive_slowly)
        monkeypatch.setattr(BlobReplicator, "_put_blob", put_slowly)
        portfolio.publication_times["job-00"].clear()
        await wait_for_versions(portfolio, 2, 2 * (VERSION_SECONDS + 10 * NODE_TIMEOUT_SECONDS))

    run_portfolio(1, check_cluster)


@pytest.mark.parametrize("job_count", [1, JOB_COUNT])
def test_job_leaves_a_leader_that_reaches_only_other_aggregators(job_count):
    async def check_cluster(portfolio):
        job_id = "job-00"
        if job_count > 1:
            job_id, _ = await wait_for_spread(portfolio)
        # The leader fails in the selection, where it has no shard whose holders it could miss.
        job = await wait_for_selection(portfolio, job_id)
        snapshot = portfolio.get_snapshot()
        name = get_node_name(snapshot.get_job_leader(job_id).instance)
        names = job.aggregator_names
        assert 0 < len(names) < len(portfolio.get_hosts("aggregator"))
        portfolio.blocked_links |= {(name, other) for other in names}
        await wait_for_versions(portfolio, 2, 2 * VERSION_SECONDS + 15 * NODE_TIMEOUT_SECONDS)
        assert get_node_name(portfolio.get_snapshot().get_job_leader(job_id).instance) != name
        assert portfolio.get_snapshot().leader == snapshot.leader

    run_portfolio(job_count, check_cluster)


def test_coordinator_that_replaces_a_deriver_loads_the_parent_before_the_close(monkeypatch):
    monkeypatch.setattr(derivation, "_MIN_PARALLEL_MODEL_SIZE", 0)
    monkeypatch.setattr(portfolios, "TRAINING_SECONDS", 20.0)
    load_inputs, phases = VersionDeriver._load_inputs, {}

    async def record_phase(deriver, job, round_id):
        phases[deriver._view.node.name, round_id] = job.active_round.phase
        return await load_inputs(deriver, job, round_id)

    async def check_cluster(portfolio):
        await asyncio.sleep(10)
        leader, lost, _, substitute, _ = portfolio.get_snapshot().rank_coordinators("job-00")
        assert (leader.name, 1) in phases
        assert (substitute.name, 1) not in phases
        portfolio.hosts[lost.name].process.kill()
        await asyncio.sleep(2 * NODE_TIMEOUT_SECONDS)
        assert phases[substitute.name, 1] == "open"

    monkeypatch.setattr(VersionDeriver, "_load_inputs", record_phase)
    run_portfolio(1, check_cluster)


async def wait_for_selection(portfolio, job_id):
    while (job := portfolio.get_snapshot().jobs[job_id]).active_round or not job.latest.version:
        await portfolio.get_hosts("coordinator")[0].view.events.changed.wait()
    return job


def get_job_leader_name(portfolio, job_id):
    return get_node_name(portfolio.get_snapshot().get_job_leader(job_id).instance)


@pytest.mark.parametrize(
    ("delay_factor", "duration_factor", "should_move"),
    [(0.6, 600, True), (1.25, 600, True), (1.25, 1.5, False)],
)
def test_job_leaves_a_leader_only_if_its_aggregators_stay_late(
    monkeypatch, delay_factor, duration_factor, should_move
):
    async def check_cluster(portfolio):
        await wait_for_selection(portfolio, "job-00")
        name, send = get_job_leader_name(portfolio, "job-00"), portfolio.send
        aggregator_names = {host.view.node.name for host in portfolio.get_hosts("aggregator")}
        get_time = asyncio.get_running_loop().time
        end_time = get_time() + duration_factor * NODE_TIMEOUT_SECONDS

        async def send_late(source, target, *arguments):
            if source == name and target in aggregator_names and get_time() < end_time:
                await asyncio.sleep(delay_factor * NODE_TIMEOUT_SECONDS)
            return await send(source, target, *arguments)

        monkeypatch.setattr(portfolio, "send", send_late)
        await wait_for_versions(portfolio, 2, 2 * VERSION_SECONDS + 15 * NODE_TIMEOUT_SECONDS)
        assert (get_job_leader_name(portfolio, "job-00") != name) == should_move

    run_portfolio(1, check_cluster)


def test_job_moves_to_a_slow_coordinator_if_no_other_reaches_its_aggregators(monkeypatch):
    async def check_cluster(portfolio):
        job = await wait_for_selection(portfolio, "job-00")
        leader, hosts = get_leader_host(portfolio), portfolio.get_hosts("coordinator")
        slow = next(host.view.node for host in hosts if host is not leader)
        select_candidates = job_leaders.select_candidates
        monkeypatch.setattr(
            job_leaders,
            "select_candidates",
            lambda instances, _, count: select_candidates(instances, {slow.instance}, count),
        )
        names = {host.view.node.name for host in hosts} - {slow.name}
        portfolio.blocked_links |= {(a, b) for a in names for b in job.aggregator_names}
        move_seconds = len(names) * 15 * NODE_TIMEOUT_SECONDS
        await wait_for_versions(portfolio, 2, 2 * VERSION_SECONDS + move_seconds)
        assert get_job_leader_name(portfolio, "job-00") == slow.name

    run_portfolio(1, check_cluster)


def test_job_gets_other_aggregators_if_no_coordinator_reaches_its_own():
    async def check_cluster(portfolio):
        names = (await wait_for_selection(portfolio, "job-00")).aggregator_names
        hosts = portfolio.get_hosts("coordinator")
        portfolio.blocked_links |= {(host.name, name) for host in hosts for name in names}
        await asyncio.sleep(2 * VERSION_SECONDS + len(hosts) * 15 * NODE_TIMEOUT_SECONDS)
        job = portfolio.get_snapshot().jobs["job-00"]
        assert set(job.aggregator_names).isdisjoint(names)
        # The sums of a round that had opened on those aggregators are unreachable.
        assert sum(bool(round_.abandon_reason) for round_ in job.ended_rounds) <= 1
        assert [round_.phase for round_ in job.ended_rounds[-2:]] == ["published"] * 2

        portfolio.blocked_links.clear()
        await asyncio.sleep(2 * NODE_TIMEOUT_SECONDS)
        assert not hosts[0].view.snapshot.set_aside_instances

    run_portfolio(1, check_cluster)
