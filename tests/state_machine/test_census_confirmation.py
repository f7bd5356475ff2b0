"""How long a check-in waits for a copy of the census, and which gates a loss affects."""

import asyncio
import random

import pytest

from rookfl.aggregator.checkin import census
from rookfl.coordinator.leader.candidates import CandidateCollector
from rookfl.core.config import TargetingConfig
from rookfl.protocol.device import CheckIn
from rookfl.storage.state import records
from testkit.known_bugs import expect_bug, mark_known_bug
from tests.state_machine.test_census_limits import SHORT_EPOCH_SECONDS, check_in_spanish_devices
from tests.state_machine.test_evaluation_cohorts import ENTRY_ID, OTHER_ID, SPANISH_TARGETING
from tests.state_machine.test_evaluation_restarts import (
    create_paused_entry,
    restart_aggregators,
    run_scoring_fleet,
)
from tests.state_machine.test_evaluation_verdicts import GateOperator

# A job with it rejects an English device without a hold.
TARGETING = TargetingConfig(locales=("es",))


async def measure_seconds(awaitable):
    loop = asyncio.get_running_loop()
    started_at = loop.time()
    await awaitable
    return loop.time() - started_at


def partition_first_aggregator(fleet):
    host, *others = fleet.environment.get_hosts("aggregator")
    fleet.environment.blocked_links |= {(host.name, other.name) for other in others}
    return host


async def lose_entry_census(fleet, fault):
    await create_paused_entry(fleet, check_in_period_seconds=10)
    hosts = fleet.environment.get_hosts("aggregator")
    if fault != "restart_all":
        hosts = [partition_first_aggregator(fleet)]
    await check_in_spanish_devices(hosts[0])
    for host in hosts:
        host.process.kill()
    fleet.environment.blocked_links.clear()
    await restart_aggregators(fleet, 0 if fault == "crash_one" else len(hosts))


async def gather_census(fleet, job_id):
    host = fleet.environment.get_hosts("coordinator")[0]
    # Every node reads the job and detects the failures.
    await asyncio.sleep(15)
    return await CandidateCollector(host.view, host.view.store, job_id).gather_census()


@pytest.mark.parametrize("fault", ["restart_all", "restart_one", "crash_one"])
def test_new_routed_job_has_no_census_while_that_of_its_entry_job_is_lost(fault, monkeypatch):
    monkeypatch.setattr(census, "MIN_EPOCH_SECONDS", SHORT_EPOCH_SECONDS)

    async def check_fleet(fleet):
        await lose_entry_census(fleet, fault)
        await fleet.create_job(OTHER_ID, 20, targeting=SPANISH_TARGETING)
        assert await gather_census(fleet, OTHER_ID) is None
        await asyncio.sleep(SHORT_EPOCH_SECONDS)
        assert await gather_census(fleet, OTHER_ID) == []

    run_scoring_fleet(check_fleet)


def gather_census_of_recreated_job(fault):
    samples = []

    async def check_fleet(fleet):
        await lose_entry_census(fleet, fault)
        assert await gather_census(fleet, ENTRY_ID) is None
        operator = GateOperator(fleet.environment, random.Random(0))
        await operator.run_command("commands", "set_state", ENTRY_ID, "stopped")
        await operator.run_command("retention", "delete_job", ENTRY_ID)
        await fleet.create_job(ENTRY_ID, 20)
        assert (await operator.service.view.read_job(ENTRY_ID)).generation == 1
        samples.append(await gather_census(fleet, ENTRY_ID))

    run_scoring_fleet(check_fleet)
    return samples[0]


def test_recreated_job_ignores_the_lost_census_of_the_deleted_job():
    assert gather_census_of_recreated_job("restart_one") == []


@mark_known_bug("stopped-aggregator-blocks-gate-of-recreated-job")
def test_recreated_job_ignores_the_heartbeat_of_an_aggregator_that_stopped_earlier():
    sample = gather_census_of_recreated_job("crash_one")
    with expect_bug():
        assert sample == []


def test_restored_job_keeps_the_loss_of_its_census():
    async def check_fleet(fleet):
        await lose_entry_census(fleet, "restart_one")
        assert await gather_census(fleet, ENTRY_ID) is None
        await GateOperator(fleet.environment, random.Random(0)).restore_job()
        assert await gather_census(fleet, ENTRY_ID) is None

    run_scoring_fleet(check_fleet)


def test_check_in_does_not_wait_after_the_removal_of_all_peers(monkeypatch):
    monkeypatch.setattr(census, "_compute_epoch_seconds", lambda *_: 60)

    async def check_fleet(fleet):
        await create_paused_entry(fleet, targeting=TARGETING)
        host, *others = fleet.environment.get_hosts("aggregator")
        await host.view.read()
        check_in = host.service.check_ins.check_in
        for other in others:
            other.process.kill()
        await check_in(ENTRY_ID, "early", CheckIn("en"))
        prefixes = records.NODE_PREFIX, records.HEARTBEAT_PREFIX
        keys = [prefix + other.name for prefix in prefixes for other in others]
        view = fleet.environment.get_hosts("coordinator")[0].view
        await view.commit((await view.read()).get_expected(*keys), {}, (), keys)
        await asyncio.sleep(80)
        assert await measure_seconds(check_in(ENTRY_ID, "late", CheckIn("en"))) < 0.1

    run_scoring_fleet(check_fleet)


def test_check_in_waits_once_for_all_of_its_jobs():
    async def check_fleet(fleet):
        job_ids = [f"job-{index}" for index in range(8)]
        for job_id in job_ids:
            await fleet.create_job(job_id, 20, targeting=TARGETING)
        host = partition_first_aggregator(fleet)
        await host.view.read()
        request = CheckIn("en", other_job_ids=tuple(job_ids[1:]))
        check_in = host.service.multi_job.check_in
        assert await measure_seconds(check_in(job_ids[0], "a", request)) < 2
        heartbeat = host.view.snapshot.heartbeats[host.name]
        assert all(heartbeat.get_return_times(job_id).unreplicated for job_id in job_ids)

    run_scoring_fleet(check_fleet)


def test_retry_of_a_cancelled_check_in_waits_for_the_confirmation():
    async def check_fleet(fleet):
        await create_paused_entry(fleet, targeting=TARGETING)
        host = partition_first_aggregator(fleet)
        await host.view.read()
        check_in = host.service.check_ins.check_in
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(check_in(ENTRY_ID, "a", CheckIn("en")), 0.1)
        await check_in(ENTRY_ID, "a", CheckIn("en"))
        assert host.view.snapshot.heartbeats[host.name].get_return_times(ENTRY_ID).unreplicated

    run_scoring_fleet(check_fleet)
