"""What the regression guard's checks take from the selections, on the virtual clock."""

import asyncio
import itertools

from rookfl.core.config import JobConfig
from tests.state_machine.schedule import create_job
from tests.state_machine.steered_fleet import LeavingFleet
from tests.state_machine.test_invited_rounds import JOB_ID
from tests.state_machine.test_regressions import run_scenario

COHORT_SIZE = 40


def test_checks_of_a_rise_do_not_take_a_sample_per_aggregator():
    async def check_cluster(environment):
        await create_job(environment, JOB_ID, JobConfig(COHORT_SIZE))
        fleet = LeavingFleet(environment, work_seconds=7.5)
        for index in range(8 * COHORT_SIZE):
            fleet.tasks[index] = asyncio.create_task(fleet.run_phones(str(index), index / 8))
        await fleet.wait_for_version(4)
        fleet.metrics = {"loss": 4.0}
        scorer_counts = []
        for version in range(5, 16):
            job = await fleet.wait_for_version(version)
            scorer_counts.append(fleet.assignment_counts["scoring"])
        assert job.guard.references["all"].version > 4
        increases = [after - before for before, after in itertools.pairwise(scorer_counts)]
        assert max(increases) <= 2 * COHORT_SIZE

    run_scenario(check_cluster)
