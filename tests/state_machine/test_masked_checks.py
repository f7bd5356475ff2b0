"""How long the guard's check of a secure job delays its training, on the virtual clock."""

import asyncio
import contextlib

import pytest
from msgspec import structs

from rookfl.core.config import SecureAggregationConfig
from rookfl.core.records.guard import Check, GuardState, Reference
from rookfl.core.records.quality import ALL_DEVICES
from rookfl.protocol.device import MASKED_ENCODINGS, MASKED_SCORES_ENCODING, CheckIn, Rejection
from rookfl.protocol.errors import RetryableError
from rookfl.storage.state import records
from rookfl.storage.state.evaluations import read_evaluation
from tests.state_machine.round_steps import JOB_ID, get_leader, read_snapshot, wait_until
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import create_job
from tests.state_machine.steering_config import COHORT_SIZE, CONFIG

SECURE_CONFIG = structs.replace(
    CONFIG, secure_aggregation=SecureAggregationConfig(), max_example_count=8
)
# A wait for evaluators would add `selection_timeout_seconds`, which is 30.
MAX_DELAY_SECONDS = CONFIG.selection_window_seconds + 5


def get_job(environment):
    return read_snapshot(environment).jobs[JOB_ID]


async def start_check(environment):
    environment.get_hosts("coordinator")[0].view.status.has_key_holders = True
    await create_job(environment, JOB_ID, SECURE_CONFIG)
    state = GuardState(references={ALL_DEVICES: Reference(0, 0)}, check=Check(0, 0, 1.0, 0))
    job = structs.replace(get_job(environment), guard=state)
    await get_leader(environment).view.commit({}, {records.JOB_PREFIX + JOB_ID: job})
    await wait_until(lambda: get_job(environment).pending_evaluations)


async def run_device(environment, device_id, can_evaluate, start_seconds=0.0):
    encodings = (*MASKED_ENCODINGS, MASKED_SCORES_ENCODING)
    request = CheckIn(encodings=encodings, can_evaluate=can_evaluate, can_prefetch=True)
    await asyncio.sleep(start_seconds)
    while True:
        await asyncio.sleep(0.1)
        host = environment.rng.choice(environment.get_hosts("aggregator"))
        with contextlib.suppress(RetryableError):
            reply = await host.service.check_ins.check_in(JOB_ID, device_id, request)
            if isinstance(reply, Rejection):
                await asyncio.sleep(reply.retry.max_seconds)


async def wait_for_cohort(environment, devices, timeout_seconds):
    """Return the first invited round, and the check's evaluation."""
    tasks = [asyncio.create_task(device) for device in devices]
    async with asyncio.timeout(timeout_seconds):
        await wait_until(lambda: get_job(environment).invited_rounds)
    assert not any(task.done() for task in tasks)
    job = get_job(environment)
    return job.invited_rounds[0], await read_evaluation(get_leader(environment).view.store, job, 1)


def test_training_does_not_wait_for_a_check_that_no_app_can_run():
    async def check_cluster(environment):
        await start_check(environment)
        devices = [run_device(environment, str(index), False) for index in range(2 * COHORT_SIZE)]
        round_, evaluation = await wait_for_cohort(environment, devices, 2 * MAX_DELAY_SECONDS)
        assert round_.evaluation_id is None
        assert "have an app that can evaluate" in evaluation.failure_reason

    run_scenario(check_cluster)


def test_check_waits_for_evaluators_that_arrive_fast_enough():
    async def check_cluster(environment):
        await start_check(environment)
        devices = [run_device(environment, str(index), False) for index in range(2 * COHORT_SIZE)]
        interval_seconds = 0.8 * CONFIG.selection_timeout_seconds / CONFIG.quorum
        devices += [
            run_device(environment, f"evaluator-{index}", True, index * interval_seconds)
            for index in range(COHORT_SIZE)
        ]
        round_, _ = await wait_for_cohort(environment, devices, 100)
        assert round_.evaluation_id == 1

    run_scenario(check_cluster)


@pytest.mark.parametrize("can_evaluate", [False, True])
def test_rollback_ends_the_evaluation_of_a_check(can_evaluate):
    async def check_cluster(environment):
        await start_check(environment)
        await get_leader(environment).service.commands.roll_back(JOB_ID, "key", 0)
        devices = [
            run_device(environment, str(index), can_evaluate) for index in range(2 * COHORT_SIZE)
        ]
        round_, evaluation = await wait_for_cohort(environment, devices, MAX_DELAY_SECONDS)
        assert round_.evaluation_id is None
        assert "check" in evaluation.failure_reason

    run_scenario(check_cluster)
