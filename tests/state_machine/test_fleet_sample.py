"""A gate's comparison of its cohort with the stored sample of the fleet, on the virtual clock."""

import asyncio
import random

import pytest

from rookfl.coordinator.leader.fleet_collector import COLLECTION_INTERVAL_SECONDS, FleetCollector
from rookfl.coordinator.leader.fleet_groups import gather_underrepresented_groups
from rookfl.core.config import JobConfig, SecureAggregationConfig, TargetingConfig
from rookfl.core.devices.selection import Candidate
from rookfl.core.quality import fleet_sample
from rookfl.core.quality.gate import list_missing_groups
from rookfl.core.records.quality import UNCOUNTED_GROUP
from rookfl.core.records.releases import Gate
from rookfl.protocol.device import CheckIn
from rookfl.storage.state.records import format_fleet_key
from tests.state_machine.evaluating_fleet import (
    ENTRY_ID,
    OTHER_ID,
    SPANISH_TARGETING,
    get_fleet_sample,
)
from tests.state_machine.evaluation_steps import (
    GateOperator,
    add_devices,
    create_paused_entry,
    restart_aggregators,
    run_evaluation,
    run_scoring_fleet,
)
from tests.state_machine.round_steps import get_leader, restart_hosts

SPANISH_FAILURE, UNKNOWN_FAILURE = "locale=es has 50.0% of the fleet", "groups are unknown"
WINDOW_SECONDS = 180


@pytest.fixture(autouse=True)
def shorten_window(monkeypatch):
    monkeypatch.setattr(fleet_sample, "WINDOW_SECONDS", WINDOW_SECONDS)


async def check_in_spanish_devices(fleet):
    host, request = fleet.environment.get_hosts("aggregator")[0], CheckIn("es", can_evaluate=True)
    await host.view.read()
    for index in range(20):
        await host.service.check_ins.find_target(ENTRY_ID, f"es/{index}", request)


async def get_gate_failures(fleet):
    add_devices(fleet, 20, "en")
    return "; ".join(list_missing_groups(Gate(), await run_evaluation(fleet)))


async def get_missing_seconds(fleet, job_id=ENTRY_ID):
    # Every node reads the job and detects the failures.
    await asyncio.sleep(15)
    view = get_leader(fleet.environment).view
    jobs, now = view.snapshot.jobs, view.clock.get_time()
    groups = await gather_underrepresented_groups(
        FleetCollector(view, view.store), jobs, jobs[job_id], [Candidate("en/0")], now
    )
    return sum(group.missing_seconds for group in groups if group.name == UNCOUNTED_GROUP)


async def crash_aggregators(fleet, count, is_restarted=True):
    for host in fleet.environment.get_hosts("aggregator")[:count]:
        host.process.kill()
    if is_restarted:
        await restart_aggregators(fleet, count)


@pytest.mark.parametrize("crash_count", [1, 3])
@pytest.mark.parametrize("age_seconds", [0, WINDOW_SECONDS + COLLECTION_INTERVAL_SECONDS])
def test_gate_counts_offline_devices_or_refuses_after_aggregators_crash(crash_count, age_seconds):
    async def check_fleet(fleet):
        await create_paused_entry(fleet, check_in_period_seconds=10)
        await check_in_spanish_devices(fleet)
        await asyncio.sleep(age_seconds)
        await crash_aggregators(fleet, crash_count)
        expected = SPANISH_FAILURE if age_seconds else f"{WINDOW_SECONDS // 60} min after this one"
        assert expected in await get_gate_failures(fleet)

    run_scoring_fleet(check_fleet)


def test_new_leader_continues_the_summary():
    async def check_fleet(fleet):
        await create_paused_entry(fleet, check_in_period_seconds=10)
        await check_in_spanish_devices(fleet)
        await asyncio.sleep(1.5 * COLLECTION_INTERVAL_SECONDS)
        await restart_hosts(fleet.environment, [get_leader(fleet.environment)])
        assert await get_missing_seconds(fleet) == 0

    run_scoring_fleet(check_fleet)


def test_gate_knows_of_check_ins_that_the_only_surviving_aggregator_missed():
    async def check_fleet(fleet):
        await create_paused_entry(fleet, check_in_period_seconds=10)
        *hosts, survivor = fleet.environment.get_hosts("aggregator")
        fleet.environment.blocked_links |= {(host.name, survivor.name) for host in hosts}
        await check_in_spanish_devices(fleet)
        fleet.environment.blocked_links.clear()
        await crash_aggregators(fleet, len(hosts))
        assert UNKNOWN_FAILURE in await get_gate_failures(fleet)

    run_scoring_fleet(check_fleet)


def test_gate_knows_of_check_ins_from_before_a_restore():
    async def check_fleet(fleet):
        await create_paused_entry(fleet, check_in_period_seconds=10)
        await check_in_spanish_devices(fleet)
        await GateOperator(fleet.environment, random.Random(0)).restore_job()
        # The operator has used the idempotency key of the first evaluation.
        start_evaluation = fleet.start_evaluation
        fleet.start_evaluation = lambda job_id, _: start_evaluation(job_id, "evaluation")
        assert UNKNOWN_FAILURE in await get_gate_failures(fleet)

    run_scoring_fleet(check_fleet)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_new_route_waits_for_the_named_time_after_its_entry_job_lost_check_ins(is_restarted):
    async def check_fleet(fleet):
        await create_paused_entry(fleet, check_in_period_seconds=10)
        await check_in_spanish_devices(fleet)
        await crash_aggregators(fleet, 1, is_restarted)
        await asyncio.sleep(15)
        await fleet.create_job(OTHER_ID, 20, targeting=SPANISH_TARGETING)
        assert await get_missing_seconds(fleet, OTHER_ID) == WINDOW_SECONDS
        await asyncio.sleep(WINDOW_SECONDS - 60)
        assert await get_missing_seconds(fleet, OTHER_ID) == pytest.approx(45, abs=2)
        await asyncio.sleep(31)
        assert await get_missing_seconds(fleet, OTHER_ID) == 0

    run_scoring_fleet(check_fleet)


def test_gate_passes_after_the_named_time_although_covered_time_expires_meanwhile():
    async def check_fleet(fleet):
        await create_paused_entry(fleet, check_in_period_seconds=10)
        await check_in_spanish_devices(fleet)
        await asyncio.sleep(2 * WINDOW_SECONDS)
        await crash_aggregators(fleet, None, is_restarted=False)
        await asyncio.sleep(1.1 * WINDOW_SECONDS)
        await restart_aggregators(fleet)
        seconds = await get_missing_seconds(fleet)
        assert 0 < seconds <= WINDOW_SECONDS
        await asyncio.sleep(seconds)
        assert await get_missing_seconds(fleet) == 0

    run_scoring_fleet(check_fleet)


@pytest.mark.parametrize("has_crashed", [False, True])
def test_aggregator_that_joins_between_collections_leaves_a_gap_only_if_it_crashes(has_crashed):
    async def check_fleet(fleet):
        await crash_aggregators(fleet, 1, is_restarted=False)
        await asyncio.sleep(10)
        await create_paused_entry(fleet, check_in_period_seconds=10)
        await restart_aggregators(fleet, 1)
        await check_in_spanish_devices(fleet)
        if has_crashed:
            await crash_aggregators(fleet, 1)
        expected = UNKNOWN_FAILURE if has_crashed else SPANISH_FAILURE
        assert expected in await get_gate_failures(fleet)

    run_scoring_fleet(check_fleet)


def test_unreachable_aggregator_refuses_gates_only_until_it_answers():
    async def check_fleet(fleet):
        await create_paused_entry(fleet, check_in_period_seconds=10)
        await check_in_spanish_devices(fleet)
        host, leader = fleet.environment.get_hosts("aggregator")[0], get_leader(fleet.environment)
        fleet.environment.blocked_links.add((leader.name, host.name))
        assert await get_missing_seconds(fleet) > 0
        fleet.environment.blocked_links.clear()
        assert SPANISH_FAILURE in await get_gate_failures(fleet)

    run_scoring_fleet(check_fleet)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_recreated_job_ignores_the_gap_of_the_deleted_job(is_restarted):
    async def check_fleet(fleet):
        await create_paused_entry(fleet, check_in_period_seconds=10)
        await check_in_spanish_devices(fleet)
        await crash_aggregators(fleet, 1, is_restarted)
        assert await get_missing_seconds(fleet) > 0
        operator = GateOperator(fleet.environment, random.Random(0))
        await operator.run_command("commands", "set_state", ENTRY_ID, "stopped")
        await operator.run_command("retention", "delete_job", ENTRY_ID)
        assert await operator.service.view.store.read_value(format_fleet_key(ENTRY_ID)) is None
        await fleet.create_job(ENTRY_ID, 20)
        assert await get_missing_seconds(fleet) == 0

    run_scoring_fleet(check_fleet)


@pytest.mark.parametrize("cause", ["secure_job", "not_targeted"])
def test_gate_counts_omitted_devices_that_slept_through_a_restart(cause):
    async def check_fleet(fleet):
        fleet.environment.get_hosts("coordinator")[0].view.status.has_key_holders = True
        targeting = TargetingConfig(locales=("en",))
        await create_paused_entry(fleet, check_in_period_seconds=10, targeting=targeting)
        if cause == "secure_job":
            settings = {"secure_aggregation": SecureAggregationConfig(), "max_example_count": 8}
            await fleet.create_job(OTHER_ID, 200, targeting=SPANISH_TARGETING, **settings)
        add_devices(fleet, 20, "es")
        await asyncio.sleep(10)
        for task in fleet.tasks.values():
            task.cancel()
        await asyncio.sleep(WINDOW_SECONDS + COLLECTION_INTERVAL_SECONDS)
        await restart_aggregators(fleet)
        assert f"omitted={cause} has 50.0% of the fleet" in await get_gate_failures(fleet)

    run_scoring_fleet(check_fleet)


@pytest.mark.parametrize("arm_end", [100, 2])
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
        assert list_missing_groups(Gate(), await run_evaluation(fleet)) == []

    run_scoring_fleet(check_fleet)


@pytest.mark.parametrize(
    ("offline_count", "routed_count", "other_count"),
    [(300, 700, 7000), (900, 2100, 12_000), (900, 2100, 0), (0, 300, 7000)],
)
def test_sample_of_a_new_route_counts_devices_that_have_not_returned(
    offline_count, routed_count, other_count
):
    async def check_fleet(fleet):
        await create_paused_entry(fleet, check_in_period_seconds=10)
        check_ins = fleet.environment.get_hosts("aggregator")[0].service.check_ins

        async def record_devices(locale, count):
            request = CheckIn(locale, can_evaluate=True, routed_round_ids={})
            for index in range(count):
                await check_ins.find_target(ENTRY_ID, f"{locale}/{index}", request)

        await record_devices("en-US", other_count)
        await record_devices("es-MX", offline_count)
        targeting = TargetingConfig(ENTRY_ID, locales=("es",))
        await fleet.create_job(OTHER_ID, 4, quorum=2, targeting=targeting)
        await asyncio.sleep(1)
        await record_devices("es-ES", routed_count)
        sample = await get_fleet_sample(fleet, OTHER_ID, ENTRY_ID)
        members = [item.profile for item in sample if "es-es" in item.profile.stratum.lower()]
        groups = fleet_sample.list_underrepresented_groups(JobConfig(), OTHER_ID, members, sample)
        share = sum(group.fleet_share for group in groups if group.name.lower() == "locale=es-mx")
        # The standard deviation is at most 0.033.
        assert share == pytest.approx(offline_count / (offline_count + routed_count), abs=0.14)
        assert len(groups) == bool(offline_count)
        assert len(sample) >= min(routed_count, fleet_sample.SAMPLE_SIZE)

    run_scoring_fleet(check_fleet)
