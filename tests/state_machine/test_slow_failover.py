"""Devices that are as slow as the fault test's on starved cores."""

import asyncio

import pytest
from msgspec import structs

from rookfl.core.records.rounds import Phase
from testkit.known_bugs import expect_bug, mark_known_bug
from tests.state_machine.budgeted_fleet import BUDGETED_CONFIG, COHORT_SIZE, JOB_ID, PacedBody
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import create_job
from tests.state_machine.test_reopening import ProbingFleet

CONFIG = structs.replace(BUDGETED_CONFIG, quorum=COHORT_SIZE - 4, deadline_seconds=15)
KNOWN_BUG = mark_known_bug("fault-test-stalls-on-busy-cores")


@pytest.mark.parametrize("is_owner_killed", [False, pytest.param(True, marks=KNOWN_BUG)])
def test_uploads_that_began_in_time_survive_their_aggregator(is_owner_killed):
    async def check_cluster(environment):
        await create_job(environment, JOB_ID, CONFIG)
        fleet = ProbingFleet(environment, can_prefetch=False)
        fleet.get_finisher_count = lambda round_id: COHORT_SIZE
        fleet.create_body = lambda index: PacedBody(8)
        await fleet.wait_until(lambda job: job.active_round)
        await asyncio.sleep(CONFIG.deadline_seconds / 2)
        if is_owner_killed:
            environment.get_hosts("aggregator")[0].process.kill()
        [round_] = await fleet.wait_for_rounds(1)
        with expect_bug():
            assert round_.phase is Phase.PUBLISHED, round_.abandon_reason

    run_scenario(check_cluster)
