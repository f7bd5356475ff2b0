"""The cohort of an entry job's evaluation, in virtual time."""

import asyncio
import random
from collections import Counter

import numpy as np
import pytest
from msgspec import UNSET, structs

from rookfl.core.config import TargetingConfig
from rookfl.core.rounds.routed_evaluations import MAX_RETURN_SECONDS
from rookfl.protocol.device import Assignment, CheckIn, Rejection
from rookfl.protocol.evaluations import EvaluationRequest, VersionReference
from rookfl.storage.state.evaluations import read_evaluation
from tests.state_machine.round_steps import wait_until
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import CONFIG

MODEL = {"weights": np.zeros(4, np.float32)}


async def create_jobs(environment, entry_settings, routed_settings):
    """Spanish devices are routed. The entry job is paused."""
    service = environment.get_hosts("coordinator")[0].service
    config = structs.replace(CONFIG, selection_window_seconds=1, selection_timeout_seconds=30)
    await service.commands.create_job("entry", structs.replace(config, **entry_settings), MODEL)
    await service.commands.set_state("entry", "pause", "paused")
    targeting = TargetingConfig(entry_job="entry", locales=("es",))
    routed = structs.replace(config, targeting=targeting, **routed_settings)
    await service.commands.create_job("routed", routed, MODEL)
    await asyncio.sleep(1)
    return service


async def run_device(environment, index, locale, assignments):
    """Check in as told, until the device is assigned an evaluation."""
    check_ins = environment.get_hosts("aggregator")[index % 3].service.check_ins
    request, rng = CheckIn(locale, can_evaluate=True, routed_round_ids={}), random.Random(index)
    while True:
        reply = await check_ins.check_in("entry", str(index), request)
        if isinstance(reply, Assignment):
            assignments[reply.job_id, locale] += 1
            if reply.evaluated_models:
                return
            request = structs.replace(request, routed_round_ids={reply.job_id: reply.round_id})
        if isinstance(reply, Assignment | Rejection):
            await asyncio.sleep(rng.uniform(reply.retry.min_seconds, reply.retry.max_seconds))


def start_devices(environment, locales):
    assignments = Counter()
    devices = (run_device(environment, *item, assignments) for item in enumerate(locales))
    return asyncio.gather(*devices, return_exceptions=True), assignments


async def start_evaluation(service):
    request = EvaluationRequest(VersionReference(0))
    await service.evaluations.start_evaluation("entry", "evaluate", request)


@pytest.mark.parametrize(
    ("entry_period", "routed_period"),
    [
        (0, 0),
        (30, 30),
        (30, 6),
        (6, 30),
        (0, 30),
        (30, 0),
        (UNSET, UNSET),
        (UNSET, 30),
        (30, UNSET),
    ],
)
def test_routed_devices_have_the_same_chance_whatever_their_period(entry_period, routed_period):
    async def check_cluster(environment):
        service = await create_jobs(
            environment,
            {
                "cohort_size": 150,
                "quorum": 150,
                "deadline_seconds": 60,
                "check_in_period_seconds": entry_period,
            },
            {"check_in_period_seconds": routed_period, "round_interval_seconds": 60},
        )
        devices, assignments = start_devices(environment, ["en"] * 300 + ["es"] * 200)
        await asyncio.sleep(3)
        await start_evaluation(service)
        # Two periods, and then the rest of the routed job's round and its devices' return.
        async with asyncio.timeout(2 * MAX_RETURN_SECONDS + CONFIG.deadline_seconds):
            await wait_until(lambda: assignments["entry", "en"])
        await asyncio.sleep(10)
        devices.cancel()
        assert assignments["entry", "en"] + assignments["entry", "es"] == 150
        # The standard deviation is 5.
        assert assignments["entry", "es"] == pytest.approx(0.4 * 150, abs=15)

    run_scenario(check_cluster)


def test_evaluation_without_a_quorum_returns_the_devices_to_their_job():
    async def check_cluster(environment):
        service = await create_jobs(environment, {"cohort_size": 50, "quorum": 50}, {})
        await start_evaluation(service)
        await asyncio.sleep(1)
        devices, assignments = start_devices(environment, ["es"] * 10)
        await asyncio.sleep(40)
        devices.cancel()
        view = environment.get_hosts("coordinator")[0].view
        evaluation = await read_evaluation(view.store, await view.read_job("entry"), 1)
        assert evaluation.failure_reason.startswith("10 eligible devices are waiting")
        assert list(assignments) == [("routed", "es")]

    run_scenario(check_cluster)
