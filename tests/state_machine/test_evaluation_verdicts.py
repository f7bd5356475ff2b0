"""Random commands around gates. Shares, means and verdicts must be those of the known fleet."""

import asyncio
import random

import pytest

from rookfl.coordinator.leader.fleet_collector import COLLECTION_INTERVAL_SECONDS
from rookfl.core.quality import fleet_sample
from tests.state_machine.evaluating_fleet import ENTRY_ID
from tests.state_machine.evaluation_steps import (
    COHORT_SIZE,
    GATE_COUNT,
    MIN_GROUP_SIZE,
    GateOperator,
)
from tests.state_machine.scenarios import run_scenario


@pytest.mark.parametrize("seed", [2, 3, 29, 46, 48, 78])
def test_shares_means_and_verdicts_are_those_of_the_fleet(seed, monkeypatch):
    monkeypatch.setattr(fleet_sample, "WINDOW_SECONDS", COLLECTION_INTERVAL_SECONDS)

    async def check_cluster(environment):
        environment.rng.seed(seed)
        operator = GateOperator(environment, random.Random(seed))
        operator.service.view.status.has_key_holders = True
        settings = operator.draw_settings() | {"min_metric_group_size": MIN_GROUP_SIZE}
        await operator.fleet.create_job(ENTRY_ID, COHORT_SIZE, **settings)
        operator.fleet.start_devices()
        await asyncio.sleep(operator.rng.choice([3, 40]))
        completed_count = 0
        while completed_count < GATE_COUNT:
            await operator.run_actions(operator.rng.choice([1, 2, 3]), operator.restore_and_wait)
            completed_count += await operator.run_gate()
        assert not any(task.done() for task in operator.fleet.tasks.values())

    run_scenario(check_cluster, 5000)
