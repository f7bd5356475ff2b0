"""The check-ins of a job with a steered period, on the virtual clock."""

import asyncio
import itertools

import pytest
from msgspec import structs

from rookfl.coordinator.leader import steering
from rookfl.core.devices.slots import MIN_PERIOD_SECONDS, Pacing
from rookfl.core.rounds.nodes import get_node_name
from rookfl.core.rounds.steering import PeriodController
from rookfl.node.peers.selection import GetFleetRanks, GetRanksByJob, TakeSlots
from rookfl.protocol.device import CheckIn
from tests.state_machine.environment import Connection
from tests.state_machine.invited_fleet import JOB_ID
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import create_job
from tests.state_machine.steered_fleet import SteeredFleet
from tests.state_machine.steering_config import COHORT_SIZE, CONFIG


def run_fleet(check_fleet, work_seconds=1.0):
    async def check_cluster(environment):
        await create_job(environment, JOB_ID, CONFIG)
        fleet = SteeredFleet(environment, work_seconds, slow_prefetch_seconds=1.0)
        await check_fleet(fleet)

    run_scenario(check_cluster)


def test_first_check_ins_fill_the_first_cohort_and_no_round_waits_for_a_window():
    async def check_fleet(fleet):
        started_at = asyncio.get_running_loop().time()
        fleet.add_group("polite", 900, ramp_seconds=30)
        await fleet.wait_until(lambda job: job.invited_rounds)
        assert asyncio.get_running_loop().time() - started_at < 1
        job = await fleet.wait_for_version(12)
        for previous, round_ in itertools.pairwise(job.ended_rounds[3:]):
            assert round_.opened_at - previous.phase_started_at < 0.2
        assert job.pacing.period_seconds > 10

        view = fleet.environment.get_hosts("aggregator")[0].view
        fleet.environment.hosts[get_node_name(view.snapshot.leader.instance)].process.kill()
        assert (await fleet.wait_for_version(15)).pacing.period_seconds > 10

    run_fleet(check_fleet)


def test_fleet_of_one_cohort_is_not_slowed():
    async def check_fleet(fleet):
        fleet.add_group("polite", COHORT_SIZE)
        job = await fleet.wait_for_version(10)
        assert job.pacing.period_seconds < 4 * MIN_PERIOD_SECONDS
        assert all(round_.update_count == COHORT_SIZE for round_ in job.ended_rounds)
        assert all(round_.selection_seconds < 2.5 for round_ in job.ended_rounds[3:])

    run_fleet(check_fleet)


def test_polling_gains_no_invitations():
    async def check_fleet(fleet):
        fleet.add_group("polite", 120, ramp_seconds=5)
        fleet.add_group("polling", 60, ramp_seconds=5, poll_seconds=1)
        await asyncio.sleep(120)
        counts = fleet.invitation_counts
        assert counts.total() > 1000
        assert 2 * counts["polling"] < 1.1 * counts["polite"]

    run_fleet(check_fleet, work_seconds=0.2)


def test_device_that_polls_every_aggregator_uses_each_slot_once(monkeypatch):
    period_seconds, seconds = 20, 60
    monkeypatch.setattr(PeriodController, "update_pacing", lambda *_: Pacing(period_seconds))

    async def check_fleet(fleet):
        fleet.add_group("polite", 40)
        fleet.add_group("late", 40, late_seconds=5)
        fleet.add_group("polling", 40, poll_seconds=1)
        await asyncio.sleep(period_seconds)
        counts = fleet.invitation_counts.copy()
        await asyncio.sleep(seconds)
        counts = fleet.invitation_counts - counts
        assert max(counts.values()) < 1.2 * min(counts.values())
        assert 0.7 < counts["polling"] / (40 * seconds / period_seconds) < 1.1

    run_fleet(check_fleet)


def test_paused_job_lengthens_its_period_and_restarts_within_a_minute():
    async def check_fleet(fleet):
        fleet.add_group("polite", 60)
        await fleet.wait_for_version(5)
        await fleet.run_command("set_state", "paused")
        await asyncio.sleep(150)
        job = fleet.job
        assert job.pacing.period_seconds > 60
        await fleet.run_command("set_state", "running")
        async with asyncio.timeout(60):
            await fleet.wait_for_version(job.latest.version + 1)

    run_fleet(check_fleet)


def test_period_falls_although_a_live_node_never_answers_the_leader(monkeypatch):
    """No health check sets a selector aside, so one whose peer port is blocked stays live."""
    call_aggregators = steering.call_aggregators

    async def drop_one_reply(*arguments):
        replies = await call_aggregators(*arguments)
        return {key: item for key, item in replies.items() if get_node_name(key) != "aggregator-0"}

    async def check_fleet(fleet):
        fleet.add_group("polite", 60)
        await fleet.wait_for_version(5)
        await fleet.run_command("set_state", "paused")
        await asyncio.sleep(150)
        monkeypatch.setattr(steering, "call_aggregators", drop_one_reply)
        period_seconds = fleet.job.pacing.period_seconds
        await fleet.run_command("set_state", "running")
        async with asyncio.timeout(120):
            await fleet.wait_until(lambda job: job.pacing.period_seconds < period_seconds / 2)

    run_fleet(check_fleet)


@pytest.mark.parametrize("transaction_seconds", [0.2, 0.6])
def test_cohort_is_invited_within_a_deadline_after_a_short_pause(monkeypatch, transaction_seconds):
    """Until an aggregator reads a longer period, each of its devices shows several slots."""
    config = structs.replace(CONFIG, cohort_size=40, max_cohort_size=40, deadline_seconds=15)
    run_transaction = Connection.run_transaction

    async def run_slow_transaction(connection, transaction):
        await asyncio.sleep(transaction_seconds)
        return await run_transaction(connection, transaction)

    async def check_cluster(environment):
        await create_job(environment, JOB_ID, config)
        fleet = SteeredFleet(environment, work_seconds=12.0, slow_prefetch_seconds=1.0)
        fleet.add_group("polite", 84)
        await fleet.wait_for_version(3)
        monkeypatch.setattr(Connection, "run_transaction", run_slow_transaction)
        await fleet.run_command("set_state", "paused")
        await asyncio.sleep(6)
        assert 5 < fleet.job.pacing.period_seconds < 84 / 40 * config.deadline_seconds
        await fleet.run_command("set_state", "running")
        async with asyncio.timeout(config.deadline_seconds):
            job = await fleet.wait_until(lambda job: job.live_rounds)
        assert job.live_rounds[0].invited_count == 40

    run_scenario(check_cluster)


def test_member_sleeps_between_check_ins_but_not_through_its_opening():
    async def check_fleet(fleet):
        fleet.slow_prefetch_seconds = 80
        fleet.add_group("polite", 8 * COHORT_SIZE)
        job = await fleet.wait_for_version(8)
        assert fleet.max_invited_delay_seconds > 2
        for round_ in job.ended_rounds[3:]:
            assert fleet.last_assignment_times[round_.round_id] - round_.opened_at < 0.5

    # A member sleeps only if two invited rounds still precede its own after a held check-in.
    run_fleet(check_fleet, work_seconds=6)


def test_one_request_per_node_samples_the_fleets_of_all_jobs(monkeypatch):
    call, requests, sampled_ids = Connection.call, [], set()
    job_ids = [f"steered-{index}" for index in range(6)]

    def record_call(connection, peer_url, request):
        if peer_url == "aggregator-0":
            requests.append(type(request))
        return call(connection, peer_url, request)

    def record_samples(job, samples, now):
        sampled_ids.update([job.job_id] * any(samples))
        return 0.0

    async def check_cluster(environment):
        check_ins = environment.hosts["aggregator-0"].service.check_ins
        for job_id in job_ids:
            await create_job(environment, job_id, CONFIG)
        await asyncio.sleep(2)
        await asyncio.gather(*(check_ins.check_in(key, "0", CheckIn()) for key in job_ids))
        monkeypatch.setattr(Connection, "call", record_call)
        await asyncio.sleep(10)
        assert sampled_ids == set(job_ids)
        rank_count = requests.count(GetRanksByJob) + requests.count(GetFleetRanks)
        assert 0 < rank_count <= requests.count(TakeSlots) + 1

    monkeypatch.setattr(PeriodController, "needs_idle_count", lambda *_: True)
    monkeypatch.setattr(steering, "estimate_idle_count", record_samples)
    run_scenario(check_cluster)
