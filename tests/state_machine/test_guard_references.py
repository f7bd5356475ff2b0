"""The regression guard after every copy of a reference model is lost, on the virtual clock."""

import asyncio

from rookfl.core.config import JobConfig
from rookfl.core.quality.checks import replace_unreadable_version
from rookfl.core.records.guard import Check, GuardState, Reference
from tests.state_machine.invited_fleet import JOB_ID
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import create_job
from tests.state_machine.steered_fleet import LeavingFleet

COHORT_SIZE = 40


def test_checks_continue_without_an_unreadable_reference():
    async def check_cluster(environment):
        await create_job(environment, JOB_ID, JobConfig(COHORT_SIZE))
        fleet = LeavingFleet(environment, work_seconds=7.5)
        for index in range(8 * COHORT_SIZE):
            fleet.tasks[index] = asyncio.create_task(fleet.run_phones(str(index), index / 8))
        job = await fleet.wait_for_version(4)
        assert job.guard.references["all"].version == 0
        for host in environment.get_hosts("coordinator"):
            host.disk.blobs = {k: v for k, v in host.disk.blobs.items() if k.version != 0}
        fleet.metrics = {"loss": 4.0}
        job = await fleet.wait_for_version(18)
        assert "no coordinator has a readable model of version 0" in str(job.guard.alert)
        assert fleet.assignment_counts["scoring"] >= COHORT_SIZE
        assert job.guard.references["all"].version > 4

    run_scenario(check_cluster)


def test_harmed_group_keeps_its_unreadable_reference():
    references = {"all": Reference(3, 0), "locale=hi": Reference(3, 0, is_harmed=True)}
    state = GuardState(references=references, check=Check(10, 9, 0.2, 10))
    state = replace_unreadable_version(JobConfig(), state, 3, latest_version=12)
    assert state.references == {**references, "all": Reference(9, 0)}
    assert state.check is None
    assert "version 9 with version 3" in state.alert.summary
