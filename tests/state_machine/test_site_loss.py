"""The leader and an aggregator go silent together, on the virtual clock."""

import asyncio

import pytest
from msgspec import structs

from rookfl.core.records.rounds import Phase
from rookfl.core.rounds.nodes import get_node_name
from tests.state_machine.budgeted_fleet import BUDGETED_CONFIG, FINISHER_COUNT, JOB_ID, Fleet
from tests.state_machine.environment import NODE_TIMEOUT_SECONDS, decode_snapshot
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import create_job

# As in the main job, the other sites' updates alone are fewer than the quorum.
CONFIG = structs.replace(BUDGETED_CONFIG, quorum=FINISHER_COUNT * 5 // 6)


def silence_site(environment):
    aggregator = environment.get_hosts("aggregator")[0]
    leader = environment.hosts[get_node_name(aggregator.view.snapshot.leader.instance)]
    for host in (aggregator, leader):
        host.process.kill()
        environment.blocked_links |= {(name, host.name) for name in environment.hosts}


@pytest.mark.parametrize("age_seconds", [0.1, 4.5, 4.7, 4.8])
def test_lost_site_delays_one_round_and_loses_no_attempt(age_seconds):
    async def check_cluster(environment):
        await create_job(environment, JOB_ID, CONFIG)
        fleet, clock = Fleet(environment), environment.get_hosts("aggregator")[1].view.clock
        fleet.get_work_seconds = lambda round_id, index: 1 + 3 * index / FINISHER_COUNT
        job = await fleet.wait_until(lambda job: job.active_round and job.latest.version == 2)
        await asyncio.sleep(job.active_round.opened_at + age_seconds - clock.get_time())
        silence_site(environment)
        rounds = await fleet.wait_for_rounds(6)

        assert {round_.phase for round_ in rounds} == {Phase.PUBLISHED}
        first, second, _, _, fifth, _ = (round_.phase_started_at for round_ in rounds)
        delay_seconds = fifth - second - 3 * (second - first)
        assert delay_seconds < 2.5 * NODE_TIMEOUT_SECONDS

    run_scenario(check_cluster)


def test_shard_does_not_move_to_an_aggregator_that_is_about_to_time_out():
    async def check_cluster(environment):
        await create_job(environment, JOB_ID, structs.replace(CONFIG, max_shard_count=2))
        fleet = Fleet(environment)
        fleet.get_work_seconds = lambda round_id, index: 20
        await fleet.wait_until(lambda job: job.active_round)
        heads = decode_snapshot(environment.values).shard_heads[JOB_ID]
        owner_names = [get_node_name(head.owner) for head in heads]
        [idle_name] = {host.name for host in environment.get_hosts("aggregator")} - {*owner_names}
        environment.hosts[owner_names[0]].process.kill()
        await asyncio.sleep(0.15 * NODE_TIMEOUT_SECONDS)
        environment.hosts[idle_name].process.kill()
        await asyncio.sleep(3 * NODE_TIMEOUT_SECONDS)

        head = decode_snapshot(environment.values).shard_heads[JOB_ID][0]
        assert (get_node_name(head.owner), head.epoch) == (owner_names[1], heads[0].epoch + 1)

    run_scenario(check_cluster)
