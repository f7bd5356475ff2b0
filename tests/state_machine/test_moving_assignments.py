"""A job's aggregators change during its rounds, on the virtual clock."""

import asyncio
import random

import pytest
from msgspec import structs

from rookfl.core.records.health import NodeHealth
from rookfl.core.rounds.nodes import get_node_name
from rookfl.protocol.device import Assignment, CheckIn
from rookfl.protocol.errors import ErrorCode, RetryableError
from rookfl.storage.state.snapshot import Snapshot
from tests.state_machine import devices
from tests.state_machine.round_steps import (
    JOB_ID,
    assert_round_publishes,
    read_snapshot,
    upload_updates,
    wait_until,
)
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import CONFIG, PACED_CONFIG, create_job, run_schedule

AGGREGATOR_COUNT = 6


def get_names(environment):
    return read_snapshot(environment).jobs[JOB_ID].aggregator_names


def list_owners(environment):
    return [get_node_name(head.owner) for head in read_snapshot(environment).shard_heads[JOB_ID]]


async def open_round_elsewhere(environment):
    """Every device starts at an aggregator that does not work for the job."""

    async def wait_for_assignment(index):
        name = min(
            host.name for host in environment.get_hosts("aggregator") if host.name not in names
        )
        while True:
            try:
                check_ins = environment.hosts[name].service.check_ins
                reply = await check_ins.check_in(JOB_ID, str(index), CheckIn())
            except RetryableError as error:
                assert error.code is ErrorCode.WRONG_NODE
                assert name not in names
                name = error.url.partition("/")[0]
            else:
                if isinstance(reply, Assignment):
                    return index, reply

    config = structs.replace(CONFIG, quorum=CONFIG.cohort_size, deadline_seconds=200)
    await create_job(environment, JOB_ID, config)
    await wait_until(lambda: get_names(environment))
    await asyncio.sleep(2)
    names = get_names(environment)
    return await asyncio.gather(*map(wait_for_assignment, range(config.cohort_size)))


def test_jobs_have_separate_aggregators_and_others_redirect_their_devices():
    async def check_cluster(environment):
        members = await open_round_elsewhere(environment)
        names, other = get_names(environment), read_snapshot(environment).jobs[devices.JOB_ID]
        assert len(names) == 3
        assert set(names).isdisjoint(other.aggregator_names)
        await upload_updates(environment, members[1:])
        heads = read_snapshot(environment).shard_heads[JOB_ID]
        assert {get_node_name(item) for head in heads for item in head.holders} <= set(names)
        await upload_updates(environment, members[:1])
        await assert_round_publishes(environment)

    run_scenario(check_cluster, aggregator_count=AGGREGATOR_COUNT)


def test_failed_aggregators_are_replaced_in_turn_without_losing_a_receipt():
    async def check_cluster(environment):
        members = await open_round_elsewhere(environment)
        await upload_updates(environment, members[1:])
        for name in get_names(environment):
            environment.hosts[name].process.kill()
            await asyncio.sleep(8)
            assert name not in (*get_names(environment), *list_owners(environment))
            assert len(get_names(environment)) == 3
        index, assignment = members[0]
        url = f"{get_names(environment)[0]}/"
        await upload_updates(environment, [(index, structs.replace(assignment, update_url=url))])
        await assert_round_publishes(environment)

    run_scenario(check_cluster, aggregator_count=AGGREGATOR_COUNT)


def test_overloaded_aggregator_loses_the_job_and_keeps_its_shard_for_the_round():
    async def check_cluster(environment):
        members = await open_round_elsewhere(environment)
        await upload_updates(environment, members[3:])
        owners = list_owners(environment)
        environment.hosts[owners[0]].view.status.health = NodeHealth(weight=0.25)
        await wait_until(lambda: owners[0] not in get_names(environment))
        await asyncio.sleep(5)
        assert list_owners(environment) == owners
        await upload_updates(environment, members[:3])
        await assert_round_publishes(environment)

    run_scenario(check_cluster, aggregator_count=AGGREGATOR_COUNT)


@pytest.mark.parametrize("seed", range(16))
def test_schedules_with_arbitrary_moves_keep_every_invariant(monkeypatch, seed):
    names, planned = [f"aggregator-{index}" for index in range(AGGREGATOR_COUNT)], set()

    def plan_at_random(snapshot):
        period = asyncio.get_running_loop().time() // 3
        plan = {
            job_id: tuple(random.Random(f"{seed} {job_id} {period}").sample(names, 3))
            for job_id in snapshot.jobs
        }
        planned.update(job.aggregator_names for job in snapshot.jobs.values())
        return plan

    monkeypatch.setattr(Snapshot, "planned_aggregators", property(plan_at_random))
    job_configs = {devices.JOB_ID: CONFIG, "job-2": PACED_CONFIG}
    observer = run_schedule(seed, False, job_configs, aggregator_counts=[AGGREGATOR_COUNT])
    assert len(observer.versions) > 1
    assert len(planned) > 5
