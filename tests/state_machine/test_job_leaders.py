"""Several leaders, and their moves, on the virtual clock."""

import asyncio
import random

import pytest

from rookfl.core.placement import job_leaders
from rookfl.core.rounds.nodes import get_node_name
from rookfl.storage.state import records
from rookfl.storage.state.job_records import load_job
from tests.state_machine.devices import JOB_ID
from tests.state_machine.environment import NODE_TIMEOUT_SECONDS, decode_snapshot
from tests.state_machine.portfolio import ROUND_TRIP_SECONDS, run_portfolio
from tests.state_machine.round_steps import wait_until
from tests.state_machine.schedule import CONFIG, PACED_CONFIG, run_schedule

JOB_COUNT = 5
# Of the devices of `Portfolio`, with room for the selection and the publication.
VERSION_SECONDS = 8


async def wait_for_spread(portfolio):
    async with asyncio.timeout(10 * VERSION_SECONDS):
        while len(portfolio.count_leaders()) < JOB_COUNT:  # noqa: ASYNC110
            await asyncio.sleep(0.5)
    snapshot = portfolio.get_snapshot()
    job_id, leader = next(iter(snapshot.job_leaders.items()))
    return job_id, portfolio.hosts[get_node_name(leader.instance)]


async def wait_for_versions(portfolio, count, timeout_seconds):
    times = portfolio.publication_times
    expected = {job_id: len(items) + count for job_id, items in times.items()}
    async with asyncio.timeout(timeout_seconds):
        while any(len(times[job_id]) < n for job_id, n in expected.items()):  # noqa: ASYNC110
            await asyncio.sleep(0.5)
    jobs = portfolio.get_snapshot().jobs.values()
    assert {round_.phase for job in jobs for round_ in job.ended_rounds} == {"published"}


def test_leaders_spread_and_the_loss_of_their_busiest_region_costs_no_attempt():
    async def check_cluster(portfolio):
        await wait_for_spread(portfolio)
        leaders = portfolio.get_snapshot().job_leaders
        await wait_for_versions(portfolio, 1, 2 * VERSION_SECONDS)
        assert portfolio.get_snapshot().job_leaders == leaders

        portfolio.lose_busiest_region()
        await wait_for_versions(portfolio, 2, 2 * VERSION_SECONDS + 15)
        await wait_for_versions(portfolio, 1, 2 * VERSION_SECONDS)
        assert sorted(portfolio.count_leaders().values()) == [1, 2, 2]

    run_portfolio(JOB_COUNT, check_cluster)


def test_cluster_leader_that_is_catching_up_moves_the_job_of_a_failed_leader():
    async def check_cluster(portfolio):
        _, host = await wait_for_spread(portfolio)
        cluster_leader = portfolio.hosts[get_node_name(portfolio.get_snapshot().leader.instance)]
        # A new disk, and fetches that never end, keep the node unready.
        cluster_leader.disk.blobs.clear()
        cluster_leader.disk.identity = "replaced"
        cluster_leader.service.replicator.fetch_blob = lambda _: asyncio.Future()
        await wait_until(lambda: not cluster_leader.view.is_ready)
        host.process.kill()
        await asyncio.sleep(2 * NODE_TIMEOUT_SECONDS)
        assert not cluster_leader.view.is_ready
        assert host.name not in portfolio.count_leaders()

    run_portfolio(JOB_COUNT, check_cluster)


def test_leader_without_its_peers_loses_its_job_and_cannot_write():
    async def check_cluster(portfolio):
        job_id, host = await wait_for_spread(portfolio)
        await asyncio.sleep(1)
        old_fence = host.view.snapshot.get_job_assignment(job_id).fence
        portfolio.blocked_links |= {(host.name, name) for name in portfolio.hosts}
        await wait_for_versions(portfolio, 2, 2 * VERSION_SECONDS + 15 * NODE_TIMEOUT_SECONDS)
        assert host.name not in portfolio.count_leaders()

        await host.view.commit(old_fence, {"written": True})
        assert "written" not in portfolio.values

    run_portfolio(JOB_COUNT, check_cluster)


@pytest.mark.parametrize("other_index", range(4))
def test_second_coordinator_without_its_peers_delays_the_job_by_one_probe(other_index):
    async def check_cluster(portfolio):
        [name] = portfolio.count_leaders()
        others = [host.name for host in portfolio.get_hosts("coordinator") if host.name != name]
        names = name, others[other_index]
        portfolio.blocked_links |= {(a, b) for a in names for b in [name, *others] if a != b}
        await wait_until(lambda: name not in portfolio.count_leaders())
        await wait_for_versions(portfolio, 1, 4 * NODE_TIMEOUT_SECONDS)

    run_portfolio(1, check_cluster)


def test_successor_publishes_a_sealed_round_and_its_paused_leader_changes_nothing():
    async def check_cluster(portfolio):
        job_id, host = await wait_for_spread(portfolio)
        is_sealed = asyncio.Event()

        def pause_at_seal(before, after):
            active = load_job(after, job_id).active_round
            if active and active.phase == "sealed" and not is_sealed.is_set():
                # The leader learns of the seal, and starts to publish.
                asyncio.get_running_loop().call_later(ROUND_TRIP_SECONDS, host.process.pause)
                is_sealed.set()

        portfolio.write_listeners.append(pause_at_seal)
        await is_sealed.wait()
        sealed = load_job(portfolio.values, job_id)
        await asyncio.sleep(1)
        assert load_job(portfolio.values, job_id).latest == sealed.latest
        await wait_for_versions(portfolio, 2, 2 * VERSION_SECONDS + 15)
        prefix = records.format_version_prefix(job_id)
        versions = {key: value for key, value in portfolio.values.items() if key.startswith(prefix)}
        recent = load_job(portfolio.values, job_id).recent_versions
        assert sealed.active_round.round_id in [record.round_id for record in recent]

        host.process.resume()
        await wait_for_versions(portfolio, 2, 3 * VERSION_SECONDS)
        assert versions.items() <= portfolio.values.items()

    run_portfolio(JOB_COUNT, check_cluster)


def test_any_coordinator_stops_a_job_and_its_leader_record_is_deleted():
    async def check_cluster(portfolio):
        job_id, leader = await wait_for_spread(portfolio)
        other = next(host for host in portfolio.get_hosts("coordinator") if host is not leader)
        await other.service.commands.set_state(job_id, "key", "stopped")
        await asyncio.sleep(NODE_TIMEOUT_SECONDS)
        assert decode_snapshot(portfolio.values).jobs[job_id].state == "stopped"
        assert records.JOB_LEADER_PREFIX + job_id not in portfolio.values

    run_portfolio(JOB_COUNT, check_cluster)


@pytest.mark.parametrize("seed", range(8))
def test_leaders_that_move_at_any_moment_keep_every_invariant(monkeypatch, seed):
    rng, plan_moves, moves = random.Random(seed), job_leaders.plan_moves, []

    def plan_random_moves(jobs, cluster_leader, candidates, failed, fallbacks):
        planned = plan_moves(jobs, cluster_leader, candidates, failed, fallbacks)
        if jobs and rng.random() < 0.1:
            job, target = rng.choice(jobs), rng.choice([cluster_leader, *candidates])
            planned |= {job.job_id: target} if target != job.leader else {}
        moves.extend(planned)
        return planned

    monkeypatch.setattr(job_leaders, "estimate_load", lambda job, now: 1.0)
    monkeypatch.setattr(job_leaders, "plan_moves", plan_random_moves)
    job_configs = {JOB_ID: CONFIG, "job-2": PACED_CONFIG}
    assert len(run_schedule(seed, seed % 2 == 1, job_configs).versions) > 1
    assert moves
