"""Every attempt of an evaluation samples a fleet with known groups, on the virtual clock."""

import asyncio
import math
import random
from collections import Counter
from unittest import mock

import pytest
from msgspec import UNSET, structs

from rookfl.aggregator.caches import JobCaches
from rookfl.core.config import SecureAggregationConfig, TargetingConfig
from rookfl.core.quality.fleet_sample import decode_fleet_groups
from rookfl.core.quality.groups import decode_dimensions
from rookfl.protocol.device import (
    MASKED_ENCODING,
    MASKED_EXACT_ENCODING,
)
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.evaluations import read_evaluation
from rookfl.storage.state.rounds import read_cohort
from tests.state_machine.evaluating_fleet import (
    ENTRY_ID,
    OTHER_ID,
    SPANISH_TARGETING,
    get_fleet_sample,
    run_fleet,
)
from tests.state_machine.round_steps import wait_until
from tests.state_machine.steering_config import CONFIG


@pytest.mark.parametrize("seed", range(12))
def test_queued_and_repeated_evaluations_invite_each_group_by_its_share(seed):
    rng = random.Random(seed)
    is_routed, state = seed % 2 == 0, ("running", "paused", "finished")[seed // 2 % 3]
    cohort_size, device_count, share = 60, 200, 0.4

    def draw_settings():
        return {
            "check_in_period_seconds": rng.choice([UNSET, UNSET, UNSET, 0, 6, 30]),
            "round_interval_seconds": rng.choice([0, 0, 8, 20, 60]),
        }

    async def check_fleet(fleet):
        max_version = 1 if state == "finished" else None
        await fleet.create_job(ENTRY_ID, cohort_size, max_version=max_version, **draw_settings())
        targeting = SPANISH_TARGETING if is_routed else None
        await fleet.create_job(
            OTHER_ID, rng.choice([10, 80]), targeting=targeting, **draw_settings()
        )
        if state == "paused":
            await fleet.commands.set_state(ENTRY_ID, "pause", "paused")
        fleet.work_seconds[OTHER_ID] = rng.choice([2, 25])
        fleet.add_group(round((1 - share) * device_count), "en")
        fleet.add_group(
            round(share * device_count), "es", other_job_ids=() if is_routed else (OTHER_ID,)
        )
        await asyncio.sleep(rng.choice([3, 40, 150]))
        await wait_until(lambda: fleet.get_job(ENTRY_ID).state == state)
        for key in ("first", "second"):
            await fleet.start_evaluation(ENTRY_ID, key)
        await wait_until(lambda: len(fleet.evaluator_counts) >= 4)
        await asyncio.sleep(10)
        cohorts = list(fleet.evaluator_counts.values())[:4]
        # That of a hypergeometric distribution.
        deviation = math.sqrt(share * (1 - share) * (1 / cohort_size - 1 / device_count))
        shares = [counts["es"] / counts.total() for counts in cohorts]
        assert shares == pytest.approx([share] * 4, abs=3.5 * deviation)
        assert sum(shares) / 4 == pytest.approx(share, abs=3.5 * deviation / 2)

    run_fleet(check_fleet)


@pytest.mark.parametrize("cause", ["other_job", "successor", "targeting", "continuation"])
def test_evaluation_waits_for_devices_that_are_busy_or_asleep(cause):
    async def check_fleet(fleet):
        job_id, other_job_ids = ENTRY_ID, (OTHER_ID,) if cause == "other_job" else ()
        await fleet.create_job(
            ENTRY_ID,
            40,
            max_version=1 if cause == "continuation" else None,
            check_in_period_seconds=4 if cause == "continuation" else UNSET,
            targeting=TargetingConfig(locales=("en",)) if cause == "targeting" else None,
        )
        fleet.add_group(100, "en")
        fleet.add_group(100, "es", other_job_ids=other_job_ids)
        if cause == "successor":
            job_id, targeting = "trial", TargetingConfig(entry_job=ENTRY_ID)
            await fleet.create_job(job_id, 40, max_version=1, targeting=targeting)
            await wait_until(lambda: fleet.get_job(job_id).is_finished)
        if cause != "targeting":
            fleet.work_seconds[OTHER_ID] = 60
            targeting = None if other_job_ids else SPANISH_TARGETING
            await fleet.create_job(OTHER_ID, 100, quorum=100, targeting=targeting)
            await wait_until(lambda: fleet.get_job(OTHER_ID).active_round)
        if cause in ("targeting", "continuation"):
            fleet.add_group(400 if cause == "targeting" else 0, "hi")
            await asyncio.sleep(40)
            changes = {"targeting": {"locales": ["en", "es"]}}
            changes = changes if cause == "targeting" else {"max_version": 1000}
            await fleet.commands.update_config(ENTRY_ID, "update", changes)
        await fleet.start_evaluation(job_id, "evaluate")
        await wait_until(lambda: fleet.evaluator_counts)
        await asyncio.sleep(10)
        counts = next(iter(fleet.evaluator_counts.values()))
        # The standard deviation is 0.07.
        assert counts["es"] / counts.total() == pytest.approx(0.5, abs=0.21)

    run_fleet(check_fleet)


@pytest.mark.parametrize("change", ["stop_routed", "stop_named", "finish", "period", "widen"])
def test_evaluation_waits_for_devices_that_follow_an_earlier_schedule(change):
    async def check_fleet(fleet):
        job_id, busy_id = (OTHER_ID, ENTRY_ID) if change == "widen" else (ENTRY_ID, OTHER_ID)
        is_asleep = change in ("finish", "period")
        for item in (ENTRY_ID, OTHER_ID):
            is_routed = item == OTHER_ID and change != "stop_named"
            await fleet.create_job(
                item,
                100 if item == busy_id else 40,
                targeting=SPANISH_TARGETING if is_routed else None,
                check_in_period_seconds=(60 if is_routed else 2) if is_asleep else UNSET,
                max_version=1 if is_routed and change == "finish" else None,
            )
        await fleet.commands.set_state(job_id, "pause", "paused")
        fleet.work_seconds[busy_id] = 2 if is_asleep else 50
        fleet.add_group(100, "en")
        fleet.add_group(100, "es", other_job_ids=(OTHER_ID,) * (change == "stop_named"))
        await wait_until(lambda: fleet.get_job(busy_id).active_round)
        await asyncio.sleep(5)
        if change.startswith("stop"):
            await fleet.commands.set_state(OTHER_ID, "stop", "stopped")
        elif change == "period":
            await fleet.commands.update_config(OTHER_ID, "update", {"check_in_period_seconds": 1})
        elif change == "widen":
            changes = {"targeting": {"locales": ["en", "es"]}}
            await fleet.commands.update_config(OTHER_ID, "update", changes)
            await asyncio.sleep(1)
            sample = await get_fleet_sample(fleet, OTHER_ID, ENTRY_ID)
            assert {device.profile.stratum for device in sample} == {"en/0", "es/0"}
        await fleet.start_evaluation(job_id, "evaluate")
        await wait_until(lambda: fleet.evaluator_counts)
        await asyncio.sleep(10)
        counts = next(iter(fleet.evaluator_counts.values()))
        # The standard deviation is 0.07.
        assert counts["es"] / counts.total() == pytest.approx(0.5, abs=0.21)

    run_fleet(check_fleet)


def test_evaluation_of_a_finished_arm_does_not_delay_itself():
    arm = TargetingConfig(entry_job=ENTRY_ID, experiment="rate", arm=(0, 50))

    async def check_fleet(fleet):
        await fleet.create_job(ENTRY_ID, 10)
        await fleet.create_job("trial", 10, max_version=1, targeting=arm)
        fleet.work_seconds.default_factory = lambda: 0.5
        fleet.add_group(60, "en")
        await wait_until(lambda: fleet.get_job("trial").is_finished)
        await fleet.create_job(OTHER_ID, 10, targeting=arm)
        await wait_until(lambda: fleet.get_job(OTHER_ID).latest.version)
        await fleet.start_evaluation("trial", "evaluate")
        async with asyncio.timeout(40):
            await wait_until(lambda: fleet.evaluator_counts)

    run_fleet(check_fleet)


@pytest.mark.parametrize("routed_arm", [{}, {"experiment": "a", "arm": (20, 100)}])
def test_entry_job_with_an_arm_invites_routed_devices_by_their_share(routed_arm):
    async def check_fleet(fleet):
        arm = TargetingConfig(experiment="a", arm=(0, 20))
        await fleet.create_job(ENTRY_ID, 50, targeting=arm, check_in_period_seconds=10)
        await fleet.commands.set_state(ENTRY_ID, "pause", "paused")
        targeting = structs.replace(SPANISH_TARGETING, **routed_arm)
        await fleet.create_job(OTHER_ID, 10, targeting=targeting, check_in_period_seconds=10)
        fleet.add_group(150, "en")
        fleet.add_group(150, "es")
        await fleet.start_evaluation(ENTRY_ID, "evaluate")
        await wait_until(lambda: fleet.evaluator_counts)
        view = fleet.environment.get_hosts("coordinator")[0].view
        cohort = await read_cohort(view, ENTRY_ID, fleet.get_job(ENTRY_ID).active_round)
        # The standard deviation is 0.065.
        masks = decode_dimensions(cohort.dimensions)["locale"].create_masks()
        assert masks["es"].mean() == pytest.approx(0.5, abs=0.2)
        assert all(
            item.invited_count for item in decode_fleet_groups(cohort.underrepresented_groups)
        )

    run_fleet(check_fleet)


async def count_omission_causes(fleet):
    return Counter(device.omission_cause for device in await get_fleet_sample(fleet, ENTRY_ID))


def test_sample_omits_the_routed_arm_that_the_entry_job_does_not_target():
    async def check_fleet(fleet):
        arm = TargetingConfig(experiment="a", arm=(0, 15), locales=("en",))
        await fleet.create_job(ENTRY_ID, 50, targeting=arm)
        targeting = structs.replace(SPANISH_TARGETING, experiment="a", arm=(15, 100))
        await fleet.create_job(OTHER_ID, 50, targeting=targeting)
        fleet.add_group(20, "en")
        fleet.add_group(20, "es")
        await asyncio.sleep(5)
        causes = await count_omission_causes(fleet)
        assert causes == {None: 20, "not_targeted": 20}

    run_fleet(check_fleet)


async def select_evaluation_cohort(fleet):
    await fleet.start_evaluation(ENTRY_ID, "evaluate")
    await wait_until(lambda: fleet.evaluator_counts)
    view = fleet.environment.get_hosts("coordinator")[0].view
    return await read_cohort(view, ENTRY_ID, fleet.get_job(ENTRY_ID).active_round)


@pytest.mark.parametrize(
    ("routed_arms", "omitted_share"),
    [
        ([(20, 100)], 0.5),
        ([(20, 100), (0, 20)], 0),
        ([(10, 100), (0, 10)], 0),
        # The routed devices outside the entry job's arm. The standard deviation is 0.02.
        ([(11, 100), (0, 10)], pytest.approx(0.4, abs=0.09)),
    ],
)
def test_conditional_arm_is_omitted_unless_invited_devices_represent_it(routed_arms, omitted_share):
    async def check_fleet(fleet):
        targeting = TargetingConfig(experiment="a", arm=(0, 20), locales=("en",))
        await fleet.create_job(ENTRY_ID, 10, targeting=targeting, check_in_period_seconds=10)
        await fleet.commands.set_state(ENTRY_ID, "pause", "paused")
        for index, arm in enumerate(routed_arms):
            route = structs.replace(SPANISH_TARGETING, experiment="a", arm=arm)
            await fleet.create_job(f"arm-{index}", 4, targeting=route, check_in_period_seconds=10)
        fleet.add_group(80, "en")
        fleet.add_group(80, "es")
        await asyncio.sleep(3)
        cohort = await select_evaluation_cohort(fleet)
        groups = decode_fleet_groups(cohort.underrepresented_groups)
        shares = {group.name: group.fleet_share for group in groups}
        assert shares.get("omitted=not_targeted", 0) == omitted_share

    run_fleet(check_fleet)


def test_routes_with_and_without_conditions_are_invited_at_the_same_rate():
    async def check_fleet(fleet):
        for job_id, targeting in [
            (ENTRY_ID, TargetingConfig(experiment="a", arm=(0, 20))),
            ("random", TargetingConfig(ENTRY_ID, "b", (0, 60))),
            (OTHER_ID, structs.replace(SPANISH_TARGETING, experiment="b", arm=(60, 100))),
        ]:
            size = 50 if job_id == ENTRY_ID else 4
            await fleet.create_job(job_id, size, targeting=targeting, check_in_period_seconds=10)
        await fleet.commands.set_state(ENTRY_ID, "pause", "paused")
        fleet.add_group(150, "en")
        fleet.add_group(150, "es")
        cohort = await select_evaluation_cohort(fleet)
        # The standard deviation is 0.065. All devices of that route would have a share of 0.88.
        masks = decode_dimensions(cohort.dimensions)["job"].create_masks()
        assert masks["random"].mean() == pytest.approx(0.6, abs=0.17)

    run_fleet(check_fleet)


def test_sample_has_the_devices_outside_the_arm_and_reads_no_model():
    async def check_fleet(fleet):
        await fleet.create_job(ENTRY_ID, 10, targeting=TargetingConfig(experiment="a", arm=(0, 2)))
        await fleet.commands.set_state(ENTRY_ID, "pause", "paused")
        fleet.add_group(20, "en")
        fleet.add_group(20, "es", encodings=(MASKED_ENCODING, MASKED_EXACT_ENCODING))
        coordinators = fleet.environment.get_hosts("coordinator")
        coordinators[0].view.status.has_key_holders = True
        await asyncio.sleep(5)
        for task in fleet.tasks.values():
            task.cancel()
        settings = {"secure_aggregation": SecureAggregationConfig(), "max_example_count": 8}
        with mock.patch.object(JobCaches, "load_model", side_effect=UnavailableError("lost")):
            await fleet.create_job(OTHER_ID, 200, targeting=SPANISH_TARGETING, **settings)
            causes = await count_omission_causes(fleet)
        assert causes == {None: 20, "secure_job": 20}

    run_fleet(check_fleet)


def test_evaluation_fails_while_devices_sleep_for_long():
    async def check_fleet(fleet):
        await fleet.create_job(ENTRY_ID, 4, max_version=1, check_in_period_seconds=30)
        await fleet.create_job(OTHER_ID, 4, targeting=SPANISH_TARGETING)
        fleet.add_group(20, "en")
        await wait_until(lambda: fleet.get_job(ENTRY_ID).is_finished)
        await asyncio.sleep(60)
        await fleet.commands.update_config(ENTRY_ID, "update", {"max_version": 1000})
        await fleet.start_evaluation(ENTRY_ID, "evaluate")
        await asyncio.sleep(30)
        view = fleet.environment.get_hosts("coordinator")[0].view
        evaluation = await read_evaluation(view.store, await view.read_job(ENTRY_ID), 1)
        assert "start it again" in evaluation.failure_reason

    run_fleet(check_fleet)


def test_evaluation_has_the_groups_of_a_new_stratum_attribute():
    async def check_fleet(fleet):
        await fleet.create_job(ENTRY_ID, 20, selection_window_seconds=20, check_in_period_seconds=0)
        fleet.add_group(30, "en", attributes={"tier": "low"})
        await asyncio.sleep(5)
        await fleet.commands.update_config(ENTRY_ID, "update", {"stratum_attributes": ["tier"]})
        await fleet.start_evaluation(ENTRY_ID, "evaluate")
        await wait_until(lambda: fleet.evaluator_counts)
        view = fleet.environment.get_hosts("coordinator")[0].view
        cohort = await read_cohort(view, ENTRY_ID, fleet.get_job(ENTRY_ID).active_round)
        assert decode_dimensions(cohort.dimensions)["attributes.tier"].values == ["low"]

    run_fleet(check_fleet)


def test_finished_routed_job_without_a_quorum_returns_its_devices():
    async def check_fleet(fleet):
        await fleet.create_job(ENTRY_ID, 10)
        await fleet.create_job("trial", 20, quorum=20, max_version=1, targeting=SPANISH_TARGETING)
        fleet.add_group(20, "es")
        await wait_until(lambda: fleet.get_job("trial").is_finished)
        for index in range(10):
            fleet.tasks[f"es/{index}"].cancel()
        await fleet.create_job(OTHER_ID, 10, targeting=SPANISH_TARGETING)
        await fleet.start_evaluation("trial", "evaluate")
        # The selection first waits for a round in which the missing devices could still train.
        await asyncio.sleep(CONFIG.deadline_seconds + 120)
        view = fleet.environment.get_hosts("coordinator")[0].view
        evaluation = await read_evaluation(view.store, await view.read_job("trial"), 1)
        assert evaluation.state == "failed"
        assert fleet.get_job(OTHER_ID).latest.version >= 3

    run_fleet(check_fleet)


@pytest.mark.parametrize("cause", ["targeting", "stopped", "finished"])
def test_devices_that_no_job_can_use_return_rarely(cause):
    async def check_fleet(fleet):
        if cause == "targeting":
            await fleet.create_job(ENTRY_ID, 10, targeting=TargetingConfig(locales=("es",)))
        else:
            await fleet.create_job(ENTRY_ID, 10, max_version=1)
            await fleet.create_job(OTHER_ID, 10, targeting=SPANISH_TARGETING)
        if cause == "stopped":
            await fleet.commands.set_state(ENTRY_ID, "stop", "stopped")
        fleet.add_group(600, "en")
        await asyncio.sleep(40)
        fleet.check_in_count = 0
        await asyncio.sleep(20)
        # Each of 3 aggregators gets 10 per second, and the shortest period would give 2,000.
        assert 0 < fleet.check_in_count / 20 < 40

    run_fleet(check_fleet)
