"""What the regression guard's checks take from the selections, on the virtual clock."""

import asyncio
from collections import Counter

from rookfl.core.config import JobConfig, TargetingConfig
from rookfl.protocol.device import Assignment, CheckIn
from tests.state_machine.invited_fleet import JOB_ID
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import create_job
from tests.state_machine.steered_fleet import LeavingFleet

COHORT_SIZE = 40


def test_checks_of_a_rise_do_not_take_a_sample_per_aggregator():
    async def check_cluster(environment):
        await create_job(environment, JOB_ID, JobConfig(COHORT_SIZE))
        fleet = LeavingFleet(environment, work_seconds=7.5)
        for index in range(8 * COHORT_SIZE):
            fleet.tasks[index] = asyncio.create_task(fleet.run_phones(str(index), index / 8))
        await fleet.wait_for_version(4)
        fleet.metrics = {"loss": 4.0}
        job = await fleet.wait_for_version(15)
        assert job.guard.references["all"].version > 4
        assert max(fleet.scorer_counts.values()) <= 1.5 * COHORT_SIZE
        version_counts = Counter(version for version, _ in fleet.scorer_counts.elements())
        assert max(version_counts.values()) <= 2 * COHORT_SIZE
        # One check can end and the next begin between two versions.
        assert max(Counter(version for version, _ in fleet.scorer_counts).values()) <= 2
        assert fleet.scorer_counts.total() <= 8 * COHORT_SIZE

    run_scenario(check_cluster)


def test_device_does_not_score_its_entry_job_after_an_arm_is_created():
    async def check_cluster(environment):
        await create_job(environment, JOB_ID, JobConfig(COHORT_SIZE, check_in_period_seconds=0))
        fleet = LeavingFleet(environment, work_seconds=7.5)
        for index in range(2 * COHORT_SIZE):
            fleet.tasks[index] = asyncio.create_task(fleet.run_phones(str(index), index / 8))
        await fleet.wait_for_version(1)
        host = environment.get_hosts("aggregator")[0]
        while not ((guard := host.view.snapshot.jobs[JOB_ID].guard) and guard.check):
            await host.view.events.changed.wait()
        for task in fleet.tasks.values():
            task.cancel()
        targeting = TargetingConfig(entry_job=JOB_ID, locales=("hi",))
        environment.event_delays[host.name] = 0.2
        await create_job(environment, "arm", JobConfig(COHORT_SIZE, targeting=targeting))
        assert "arm" not in host.view.snapshot.jobs

        async def count_scorers(locale):
            request = CheckIn(locale, can_evaluate=True, routed_round_ids={})
            check_in = host.service.check_ins.check_in
            calls = (check_in(JOB_ID, f"{locale}/{index}", request) for index in range(30))
            replies = await asyncio.gather(*calls)
            return sum(isinstance(r, Assignment) and bool(r.evaluated_models) for r in replies)

        routed_count, entry_count = await asyncio.gather(count_scorers("hi"), count_scorers("en"))
        assert routed_count == 0 < entry_count

    run_scenario(check_cluster)
