"""Open bugs in a gate's comparison of its cohort with the census, on the virtual clock."""

import asyncio

import pytest

from rookfl.core.config import TargetingConfig
from rookfl.core.quality.gate import list_missing_groups
from rookfl.core.records.releases import Gate
from rookfl.protocol.device import CheckIn
from testkit.known_bugs import expect_bug, mark_known_bug
from tests.state_machine.test_evaluation_cohorts import ENTRY_ID, OTHER_ID
from tests.state_machine.test_evaluation_restarts import (
    add_devices,
    create_paused_entry,
    run_evaluation,
    run_scoring_fleet,
)
from tests.state_machine.test_round_survival import restart_hosts

CENSUS_LOSS_MARK = mark_known_bug("census-loses-offline-devices")


@pytest.mark.parametrize(
    ("crash_count", "delay_seconds"),
    [
        pytest.param(1, 1, id="one_after_replication"),
        pytest.param(1, 0, id="one_before_replication", marks=CENSUS_LOSS_MARK),
        pytest.param(3, 1, id="all_at_once", marks=CENSUS_LOSS_MARK),
    ],
)
def test_gate_counts_offline_devices_after_aggregators_crash(crash_count, delay_seconds):
    async def check_fleet(fleet):
        await create_paused_entry(fleet, check_in_period_seconds=10)
        hosts = fleet.environment.get_hosts("aggregator")
        # A simulated aggregator does not start its replicator.
        replicators = [asyncio.create_task(host.service.census_replicator.run()) for host in hosts]
        for index in range(20):
            request = CheckIn("es", can_evaluate=True)
            await hosts[0].service.check_ins.check_in(ENTRY_ID, f"es/{index}", request)
        await asyncio.sleep(delay_seconds)
        for task in replicators[:crash_count]:
            task.cancel()
        await asyncio.gather(
            *(restart_hosts(fleet.environment, [host]) for host in hosts[:crash_count])
        )
        add_devices(fleet, 20, "en")
        failures = list_missing_groups(Gate(), await run_evaluation(fleet))
        with expect_bug():
            assert failures

    run_scoring_fleet(check_fleet)


@pytest.mark.parametrize(
    "arm_end", [100, pytest.param(2, marks=mark_known_bug("gate-refuses-undersampled-entry-job"))]
)
def test_gate_finds_no_missing_group_with_a_random_route_of_another_experiment(arm_end):
    async def check_fleet(fleet):
        for job_id, cohort_size, targeting in [
            (ENTRY_ID, 200, TargetingConfig(experiment="a", arm=(0, arm_end))),
            (OTHER_ID, 4, TargetingConfig(ENTRY_ID, "b", (0, 60))),
        ]:
            await fleet.create_job(
                job_id, cohort_size, quorum=2, targeting=targeting, check_in_period_seconds=10
            )
            await fleet.commands.set_state(job_id, f"pause-{job_id}", "paused")
        add_devices(fleet, 800, "en")
        await asyncio.sleep(3)
        failures = list_missing_groups(Gate(), await run_evaluation(fleet))
        with expect_bug():
            assert failures == []

    run_scoring_fleet(check_fleet)
