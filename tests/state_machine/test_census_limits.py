"""A gate's comparison of its cohort with the census, on the virtual clock."""

import asyncio
import random

import pytest

from rookfl.aggregator.checkin import census
from rookfl.core.config import JobConfig, TargetingConfig
from rookfl.core.quality.census import list_underrepresented_groups, merge_samples
from rookfl.core.quality.gate import list_missing_groups
from rookfl.core.records.releases import Gate
from rookfl.protocol.device import CheckIn
from testkit.known_bugs import expect_bug, mark_known_bug
from tests.state_machine.test_evaluation_cohorts import ENTRY_ID, OTHER_ID
from tests.state_machine.test_evaluation_restarts import (
    add_devices,
    create_paused_entry,
    restart_aggregators,
    run_evaluation,
    run_scoring_fleet,
)
from tests.state_machine.test_evaluation_verdicts import GateOperator

SPANISH_FAILURE, UNKNOWN_FAILURE = "locale=es has 50.0% of the fleet", "has restarted or failed"
SHORT_EPOCH_SECONDS = 180


async def check_in_spanish_devices(host):
    request = CheckIn("es", can_evaluate=True)
    for index in range(20):
        await host.service.check_ins.check_in(ENTRY_ID, f"es/{index}", request)


async def get_gate_failures(fleet):
    add_devices(fleet, 20, "en")
    return "; ".join(list_missing_groups(Gate(), await run_evaluation(fleet)))


@pytest.mark.parametrize(
    ("crash_count", "expected"),
    [(1, SPANISH_FAILURE), (2, SPANISH_FAILURE), (3, UNKNOWN_FAILURE)],
)
def test_gate_counts_offline_devices_after_aggregators_crash(crash_count, expected):
    async def check_fleet(fleet):
        await create_paused_entry(fleet, check_in_period_seconds=10)
        hosts = fleet.environment.get_hosts("aggregator")
        await check_in_spanish_devices(hosts[0])
        # A reply waits for only one copy.
        await asyncio.sleep(crash_count - 1)
        for host in hosts[:crash_count]:
            host.process.kill()
        await restart_aggregators(fleet, crash_count)
        assert expected in await get_gate_failures(fleet)

    run_scoring_fleet(check_fleet)


@pytest.mark.parametrize("is_new_job", [False, True])
def test_lost_census_affects_neither_a_new_job_nor_a_later_epoch(is_new_job, monkeypatch):
    monkeypatch.setattr(census, "MIN_EPOCH_SECONDS", SHORT_EPOCH_SECONDS)

    async def check_fleet(fleet):
        if not is_new_job:
            await create_paused_entry(fleet, check_in_period_seconds=10)
        for host in fleet.environment.get_hosts("aggregator"):
            host.process.kill()
        await restart_aggregators(fleet)
        if is_new_job:
            await create_paused_entry(fleet, check_in_period_seconds=10)
        else:
            await asyncio.sleep(SHORT_EPOCH_SECONDS)
        await restart_aggregators(fleet)
        assert await get_gate_failures(fleet) == ""

    run_scoring_fleet(check_fleet)


@pytest.mark.parametrize("fault", ["crash", "restart", "restart_after_partition"])
def test_gate_knows_of_check_ins_at_an_aggregator_that_reaches_no_other(fault):
    async def check_fleet(fleet):
        await create_paused_entry(fleet, check_in_period_seconds=10)
        host, *others = fleet.environment.get_hosts("aggregator")
        fleet.environment.blocked_links |= {(host.name, other.name) for other in others}
        await check_in_spanish_devices(host)
        fleet.environment.blocked_links.clear()
        expected = UNKNOWN_FAILURE
        if fault == "restart_after_partition":
            await asyncio.sleep(2 * host.view.timeout_seconds)
            expected = SPANISH_FAILURE
        host.process.kill()
        await restart_aggregators(fleet, int(fault != "crash"))
        assert expected in await get_gate_failures(fleet)

    run_scoring_fleet(check_fleet)


def test_unresponsive_aggregator_does_not_delay_the_copies_of_another():
    async def check_fleet(fleet):
        await create_paused_entry(fleet, check_in_period_seconds=10)
        host, paused, other = fleet.environment.get_hosts("aggregator")
        paused.process.pause()
        for count in range(1, 4):
            await host.service.check_ins.check_in(ENTRY_ID, str(count), CheckIn())
            await asyncio.sleep(0.4)
            assert len(other.service.check_ins.report_census_ranks(ENTRY_ID)) == count

    run_scoring_fleet(check_fleet)


def test_copy_counts_for_an_epoch_after_a_repeated_check_in(monkeypatch):
    monkeypatch.setattr(census, "MIN_EPOCH_SECONDS", SHORT_EPOCH_SECONDS)

    async def check_fleet(fleet):
        await create_paused_entry(fleet, check_in_period_seconds=10)
        for epoch_count in (0.8, 0.6):
            await check_in_spanish_devices(fleet.environment.get_hosts("aggregator")[0])
            await asyncio.sleep(epoch_count * SHORT_EPOCH_SECONDS)
        await restart_aggregators(fleet)
        assert SPANISH_FAILURE in await get_gate_failures(fleet)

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
def test_census_of_a_new_route_counts_devices_that_have_not_returned(
    offline_count, routed_count, other_count
):
    async def check_fleet(fleet):
        await create_paused_entry(fleet, check_in_period_seconds=10)
        check_ins = fleet.environment.get_hosts("aggregator")[0].service.check_ins

        async def record_devices(locale, count):
            request = CheckIn(locale, can_evaluate=True, routed_round_ids={})
            for index in range(count):
                await check_ins.find_target(ENTRY_ID, f"{locale}/{index}", request, True)

        await record_devices("en-US", other_count)
        await record_devices("es-MX", offline_count)
        targeting = TargetingConfig(ENTRY_ID, locales=("es",))
        await fleet.create_job(OTHER_ID, 4, quorum=2, targeting=targeting)
        await asyncio.sleep(1)
        await record_devices("es-ES", routed_count)
        sample = merge_samples([await check_ins.report_census(OTHER_ID)])
        members = [item.profile for item in sample if "es-es" in item.profile.stratum.lower()]
        groups = list_underrepresented_groups(JobConfig(), OTHER_ID, members, sample)
        share = sum(group.fleet_share for group in groups if group.name.lower() == "locale=es-mx")
        # The standard deviation is at most 0.033.
        assert share == pytest.approx(offline_count / (offline_count + routed_count), abs=0.14)
        assert len(groups) == bool(offline_count)
        assert len(sample) >= min(routed_count, census.CENSUS_SAMPLE_SIZE)

    run_scoring_fleet(check_fleet)


@mark_known_bug("incomplete-census-is-trusted")
def test_gate_knows_of_check_ins_that_the_only_surviving_aggregator_missed():
    failures = []

    async def check_fleet(fleet):
        await create_paused_entry(fleet, check_in_period_seconds=10)
        *hosts, survivor = fleet.environment.get_hosts("aggregator")
        fleet.environment.blocked_links |= {(host.name, survivor.name) for host in hosts}
        await check_in_spanish_devices(hosts[0])
        for host in hosts:
            host.process.kill()
        fleet.environment.blocked_links.clear()
        await restart_aggregators(fleet, len(hosts))
        failures.append(await get_gate_failures(fleet))

    run_scoring_fleet(check_fleet)
    with expect_bug():
        assert failures != [""]


@mark_known_bug("incomplete-census-is-trusted")
def test_gate_knows_of_check_ins_from_before_a_restore():
    failures = []

    async def check_fleet(fleet):
        await create_paused_entry(fleet, check_in_period_seconds=10)
        await check_in_spanish_devices(fleet.environment.get_hosts("aggregator")[0])
        await GateOperator(fleet.environment, random.Random(0)).restore_job()
        # The operator has used the idempotency key of the first evaluation.
        start_evaluation = fleet.start_evaluation
        fleet.start_evaluation = lambda job_id, _: start_evaluation(job_id, "evaluation")
        failures.append(await get_gate_failures(fleet))

    run_scoring_fleet(check_fleet)
    with expect_bug():
        assert failures != [""]
