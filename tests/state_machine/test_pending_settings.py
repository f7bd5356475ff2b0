"""Settings that change during a round, and facts that outlast many rounds, on the virtual clock."""

import asyncio

import pytest

from rookfl.protocol.errors import RefusalError
from tests.state_machine import invited_fleet
from tests.state_machine.evaluating_fleet import (
    ENTRY_ID,
    OTHER_ID,
    SPANISH_TARGETING,
    run_fleet,
)
from tests.state_machine.round_steps import wait_until


def test_lowered_max_version_cancels_the_invited_rounds():
    async def check_fleet(fleet):
        fleet.add_devices(24)
        job = await fleet.wait_until(lambda job: job.active_round and job.invited_rounds)
        max_version = job.latest.version + 1
        await fleet.run_command("update_config", {"max_version": max_version})
        await asyncio.sleep(30)
        assert (fleet.job.state, fleet.job.latest.version) == ("finished", max_version)

    invited_fleet.run_fleet(check_fleet)


def test_job_cannot_continue_during_an_evaluation_if_another_has_its_devices():
    async def check_fleet(fleet):
        await fleet.create_job(ENTRY_ID, 10)
        await fleet.create_job("trial", 10, max_version=1, targeting=SPANISH_TARGETING)
        fleet.add_group(20, "es")
        await wait_until(lambda: fleet.get_job("trial").is_finished)
        await fleet.create_job(OTHER_ID, 10, targeting=SPANISH_TARGETING)
        await fleet.start_evaluation("trial", "evaluate")
        await wait_until(lambda: fleet.get_job("trial").active_round)
        with pytest.raises(RefusalError, match="targeting overlaps"):
            await fleet.commands.update_config("trial", "update", {"max_version": 5})

    run_fleet(check_fleet)


def test_stopped_job_refuses_a_rollback():
    async def check_fleet(fleet):
        await fleet.create_job(ENTRY_ID, 10)
        await fleet.commands.set_state(ENTRY_ID, "stop", "stopped")
        with pytest.raises(RefusalError, match="is stopped"):
            await fleet.commands.roll_back(ENTRY_ID, "rollback", 0)

    run_fleet(check_fleet)


def test_round_interval_outlasts_many_evaluation_rounds():
    async def check_fleet(fleet):
        await fleet.create_job(ENTRY_ID, 4, round_interval_seconds=86400, check_in_period_seconds=0)
        fleet.add_group(4, "en")
        await wait_until(lambda: fleet.get_job(ENTRY_ID).latest.version)
        training_round = fleet.get_job(ENTRY_ID).last_training_round
        for index in range(7):
            await fleet.start_evaluation(ENTRY_ID, f"evaluate-{index}")
        await wait_until(lambda: len(fleet.evaluator_counts) == 21)
        await asyncio.sleep(200)
        job = fleet.get_job(ENTRY_ID)
        assert (job.latest.version, job.last_training_round) == (1, training_round)

    run_fleet(check_fleet)
