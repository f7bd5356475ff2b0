"""An evaluation's selection after restarts of its nodes, on the virtual clock."""

import asyncio

import pytest

from rookfl.protocol.evaluations import EvaluationRequest, VersionReference
from rookfl.storage.state.evaluations import read_evaluation
from tests.state_machine.evaluating_fleet import ENTRY_ID, OTHER_ID, SPANISH_TARGETING
from tests.state_machine.evaluation_steps import (
    add_devices,
    create_paused_entry,
    restart_aggregators,
    run_evaluation,
    run_scoring_fleet,
)
from tests.state_machine.round_steps import (
    JOB_ID,
    get_leader,
    read_snapshot,
    restart_hosts,
)
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import CONFIG, create_job
from tests.state_machine.waiting_devices import WAITING_CONFIG, start_devices


@pytest.mark.parametrize("restarts_first", [False, True])
def test_evaluation_waits_for_the_devices_of_an_ended_route_after_a_restart(restarts_first):
    async def check_fleet(fleet):
        await create_paused_entry(fleet, check_in_period_seconds=2)
        await fleet.create_job(
            OTHER_ID, 200, targeting=SPANISH_TARGETING, check_in_period_seconds=70
        )
        add_devices(fleet, 40, "es")
        add_devices(fleet, 20, "en")
        await asyncio.sleep(5)
        if restarts_first:
            await restart_aggregators(fleet)
        await fleet.commands.set_state(OTHER_ID, "stop", "stopped")
        await asyncio.sleep(2)
        if not restarts_first:
            await restart_aggregators(fleet)
        evaluation = await run_evaluation(fleet)
        # The standard deviation is 1.7.
        assert len(fleet.assigned_ids[evaluation.round_id]["es"]) == pytest.approx(13.3, abs=5.2)

    run_scoring_fleet(check_fleet)


@pytest.mark.parametrize(("period_seconds", "state"), [(70, "completed"), (1000, "failed")])
def test_evaluation_waits_for_a_sleeping_quorum_or_names_its_return(period_seconds, state):
    async def check_fleet(fleet):
        await create_paused_entry(fleet, check_in_period_seconds=period_seconds, quorum=18)
        add_devices(fleet, 20, "en")
        await asyncio.sleep(5)
        await fleet.commands.update_config(ENTRY_ID, "update", {"check_in_period_seconds": 1})
        evaluation = await run_evaluation(fleet, expected_state=state)
        assert state == "completed" or "the last returns in" in evaluation.failure_reason

    run_scoring_fleet(check_fleet)


def test_evaluation_without_devices_fails_although_each_leader_fails_before_the_timeout():
    async def check_cluster(environment):
        await create_job(environment, JOB_ID, WAITING_CONFIG)
        request = EvaluationRequest(VersionReference(0))
        await get_leader(environment).service.evaluations.start_evaluation(JOB_ID, "key", request)
        start_devices(environment, range(CONFIG.cohort_size))
        for _ in range(2):
            assert get_leader(environment).view.snapshot.jobs[JOB_ID].pending_evaluations
            await asyncio.sleep(23)
            await restart_hosts(environment, [get_leader(environment)])
        job = read_snapshot(environment).jobs[JOB_ID]
        evaluation = await read_evaluation(get_leader(environment).view.store, job, 1)
        assert "have an app that can evaluate" in (evaluation.failure_reason or "")

    run_scenario(check_cluster)
