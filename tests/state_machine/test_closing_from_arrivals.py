"""A round closes by its own arrivals, never fails early, and a departed cohort is replaced."""

import asyncio
import itertools
import statistics

import pytest

from rookfl.aggregator.shards import shard
from rookfl.coordinator.leader import departures
from rookfl.core.records.rounds import Phase
from rookfl.core.rounds import pipeline
from rookfl.protocol.errors import RefusalError
from rookfl.storage.state.job_records import load_job
from testkit.known_bugs import expect_bug, mark_known_bug
from tests.state_machine.budgeted_fleet import (
    BUDGETED_CONFIG,
    COHORT_SIZE,
    FINISHER_COUNT,
    JOB_ID,
    WORK_SECONDS,
    PacedBody,
    list_open_seconds,
    run_fleet,
)
from tests.state_machine.environment import DEVICE, ETCD

QUORUM = BUDGETED_CONFIG.quorum
BUDGET_SECONDS = 4.6
DEADLINE_SECONDS = BUDGETED_CONFIG.deadline_seconds


def test_missed_quorum_with_silent_devices_costs_the_deadline():
    async def check_fleet(fleet):
        fleet.get_finisher_count = lambda round_id: QUORUM - (round_id in (2, 3, 5))
        rounds = (await fleet.wait_for_rounds(5))[:5]

        assert [round_.update_count < QUORUM for round_ in rounds] == [0, 1, 1, 0, 1]
        abandoned = [round_ for round_ in rounds if round_.phase is Phase.ABANDONED]
        assert list_open_seconds(abandoned) == pytest.approx([DEADLINE_SECONDS] * 3, abs=1)

    run_fleet(check_fleet)


@mark_known_bug("silent-dropouts-cost-a-deadline")
def test_waiting_devices_make_up_for_silent_dropouts_before_the_deadline():
    async def check_fleet(fleet):
        fleet.get_finisher_count = lambda round_id: QUORUM - (round_id == 2)
        job = await fleet.wait_until(lambda job: job.latest.version == 2)

        first, *_, last = job.ended_rounds
        with expect_bug():
            assert last.phase_started_at - first.phase_started_at < DEADLINE_SECONDS / 2

    run_fleet(check_fleet)


def test_round_waits_for_devices_that_cannot_reach_their_aggregator():
    async def check_fleet(fleet):
        fleet.get_finisher_count = lambda round_id: QUORUM + 1
        fleet.upload_timeout_seconds = 20
        job = await fleet.wait_until(lambda job: job.active_round and job.latest.version == 2)
        await asyncio.sleep(WORK_SECONDS / 2)
        # The quorum must depend on the unreachable aggregator.
        finishers = fleet.assignments[job.active_round.round_id][: QUORUM + 1]
        name = statistics.mode(item.update_url.partition("/")[0] for item in finishers)
        fleet.environment.blocked_links |= {(DEVICE, name), (name, DEVICE)}
        fleet.failed_name = name
        ended = (await fleet.wait_for_rounds(3))[2]

        assert (ended.round_id, ended.phase) == (job.active_round.round_id, Phase.PUBLISHED)
        assert list_open_seconds([ended])[0] > fleet.upload_timeout_seconds

    run_fleet(check_fleet)


@pytest.mark.parametrize("is_reachable", [False, True])
def test_devices_that_fall_back_after_their_round_show_an_unreachable_aggregator(is_reachable):
    async def check_fleet(fleet):
        environment, host = fleet.environment, fleet.environment.get_hosts("aggregator")[0]
        fleet.upload_timeout_seconds = 12
        await fleet.wait_for_rounds(2)
        if not is_reachable:
            environment.blocked_links |= {(DEVICE, host.name), (host.name, DEVICE)}
        impairments = set()
        for _ in range(40):
            await asyncio.sleep(1)
            impairments.add(host.view.snapshot.get_impairment(host.view.node))
            if is_reachable:
                # Restarted apps ask any aggregator about their ended rounds.
                for item in fleet.silent_devices.pop(max(fleet.assignments) - 2, []):
                    with pytest.raises(RefusalError, match="stale"):
                        await fleet.request_status(*item)

        assert ("unreachable" in impairments) != is_reachable

    run_fleet(check_fleet)


@pytest.mark.parametrize("evidence", ["status requests", "slow upload", "no plan", "none"])
def test_round_without_its_quorum_waits_for_a_device_that_is_still_working(evidence):
    async def check_fleet(fleet):
        fleet.get_finisher_count = lambda round_id: QUORUM
        fleet.sends_status_requests = evidence == "status requests"
        if evidence == "slow upload":
            fleet.create_body = lambda index: PacedBody(0.01 if index else 52)
        else:
            fleet.get_work_seconds = lambda round_id, index: WORK_SECONDS if index else 55
        rounds = await fleet.wait_for_rounds(2)

        assert [round_.phase for round_ in rounds] == [Phase.PUBLISHED] * 2
        assert min(list_open_seconds(rounds)) > 54

    run_fleet(check_fleet, can_prefetch=evidence != "no plan")


def test_round_without_its_quorum_waits_for_members_that_are_still_prefetching():
    async def check_fleet(fleet):
        fleet.get_prefetch_seconds = lambda device_id: 40 * (int(device_id) % 4 > 0)
        first, *_ = await fleet.wait_for_rounds(1)

        assert first.phase is Phase.PUBLISHED
        assert list_open_seconds([first])[0] > 3 * BUDGET_SECONDS

    run_fleet(check_fleet)


def test_silent_late_devices_are_counted_in_the_first_attempt():
    async def check_fleet(fleet):
        fleet.get_work_seconds = lambda round_id, index: 20
        rounds = await fleet.wait_for_rounds(5)

        assert [round_.update_count for round_ in rounds] == [FINISHER_COUNT] * 5

    run_fleet(check_fleet)


def test_lasting_delay_lengthens_the_budget_only_until_a_healthy_round():
    async def check_fleet(fleet):
        fleet.get_work_seconds = lambda round_id, index: WORK_SECONDS + 9 * (round_id <= 4)
        rounds = await fleet.wait_for_rounds(7)

        assert [round_.update_count for round_ in rounds] == [FINISHER_COUNT] * 7
        assert rounds[5].budget.planned_close_seconds > 12
        expected = [1.5 * BUDGET_SECONDS, BUDGET_SECONDS, BUDGET_SECONDS]
        assert list_open_seconds(rounds[4:]) == pytest.approx(expected, abs=0.3)

    run_fleet(check_fleet)


@pytest.fixture
def late_commits(monkeypatch):
    get_commit_delay = shard.get_commit_delay

    def get_long_delay(state, now):
        if state.is_urgent or not state.uncommitted_report_count:
            return get_commit_delay(state, now)
        return state.batch_started_at + 6 - now

    monkeypatch.setattr(shard, "get_commit_delay", get_long_delay)


@pytest.mark.usefixtures("late_commits")
@pytest.mark.parametrize("count", [FINISHER_COUNT, QUORUM + 1])
def test_uncommitted_updates_count_toward_the_close(count):
    async def check_fleet(fleet):
        fleet.get_finisher_count = lambda round_id: count
        rounds = await fleet.wait_for_rounds(2)

        assert [round_.update_count for round_ in rounds] == [count] * 2
        assert list_open_seconds(rounds) == pytest.approx([BUDGET_SECONDS] * 2, abs=0.6)

    run_fleet(check_fleet)


@pytest.mark.usefixtures("late_commits")
@pytest.mark.parametrize(
    ("sources", "targets", "seconds", "expected_phase"),
    [
        ("", ETCD, 3, Phase.PUBLISHED),
        ("", ETCD, 30, Phase.PUBLISHED),
        ("aggregator", ETCD, 6, Phase.PUBLISHED),
        ("aggregator", "aggregator", 5, Phase.PUBLISHED),
        ("aggregator", ETCD, 30, Phase.PUBLISHED),
        ("aggregator", ETCD, 1000, Phase.ABANDONED),
    ],
)
def test_seal_waits_for_the_uncommitted_quorum_after_an_outage_at_the_close(
    sources, targets, seconds, expected_phase
):
    """`sources` and `targets` are prefixes of the names between which messages are lost."""

    async def check_fleet(fleet):
        environment = fleet.environment
        pairs = itertools.permutations([ETCD, *environment.hosts], 2)
        links = {(a, b) for a, b in pairs if a.startswith(sources) and b.startswith(targets)}
        is_closed = asyncio.Event()

        def block_links_at_close(before, after):
            active = load_job(after, JOB_ID).active_round
            if active and active.phase is Phase.DRAINING and not is_closed.is_set():
                environment.blocked_links |= links | {(b, a) for a, b in links}
                is_closed.set()

        environment.write_listeners.append(block_links_at_close)
        await is_closed.wait()
        asyncio.get_running_loop().call_later(seconds, environment.blocked_links.clear)
        async with asyncio.timeout(40 if expected_phase is Phase.PUBLISHED else 100):
            round_, *_ = await fleet.wait_for_rounds(1)
        assert round_.phase is expected_phase
        assert (round_.phase_started_at >= round_.deadline) == (expected_phase is Phase.ABANDONED)

    run_fleet(check_fleet)


@pytest.mark.parametrize("finisher_count", [FINISHER_COUNT, FINISHER_COUNT // 4])
def test_cohorts_that_have_left_are_replaced_while_a_round_is_open(monkeypatch, finisher_count):
    device_count = 10 * COHORT_SIZE

    async def check_fleet(fleet):
        hosts = fleet.environment.get_hosts("aggregator")
        fleet.choose_url = lambda index: hosts[index % len(hosts)].name
        await fleet.wait_for_rounds(3)
        fleet.get_finisher_count = lambda key: finisher_count if key == 5 else FINISHER_COUNT
        await fleet.wait_until(lambda job: job.active_round and job.active_round.round_id == 5)
        job = await fleet.wait_until(lambda job: len(job.invited_rounds) == 3)
        await asyncio.sleep(1)
        invited_ids = {round_.round_id for round_ in job.invited_rounds}
        for index in range(device_count):
            if index % 4:
                fleet.disconnect_device(index)
        left_at = asyncio.get_running_loop().time()
        await fleet.wait_until(lambda j: not invited_ids & {r.round_id for r in j.live_rounds})
        assert asyncio.get_running_loop().time() - left_at < 8

        job = await fleet.wait_until(lambda job: job.latest.round_id > max(invited_ids))
        wait_seconds = DEADLINE_SECONDS * (finisher_count < QUORUM)
        assert asyncio.get_running_loop().time() - left_at < 20 + wait_seconds
        abandoned = [round_ for round_ in job.ended_rounds if round_.phase is Phase.ABANDONED]
        assert [round_.round_id for round_ in abandoned] == [5] * (finisher_count < QUORUM)
        assert all(round_.closed_at >= round_.deadline for round_ in abandoned)
        published = [round_ for round_ in job.ended_rounds if round_ not in abandoned]
        assert max(list_open_seconds(published)) < 2 * BUDGET_SECONDS

    monkeypatch.setattr(pipeline, "_LEAD_MARGIN_SECONDS", 20)
    run_fleet(check_fleet, device_count=device_count)


def test_round_does_not_open_while_the_departure_of_its_cohort_is_being_confirmed(monkeypatch):
    device_count = 10 * COHORT_SIZE

    async def check_fleet(fleet):
        hosts = fleet.environment.get_hosts("aggregator")
        fleet.choose_url = lambda index: hosts[index % len(hosts)].name
        fleet.get_finisher_count = lambda round_id: QUORUM + 5
        job = await fleet.wait_until(lambda job: job.active_round and job.latest.version == 2)
        round_id = job.invited_rounds[0].round_id
        await asyncio.sleep(2)
        # More than the quorum remain, but too few of them would finish.
        for index in range(device_count):
            if index % 5 < 2:
                fleet.disconnect_device(index)
        job = await fleet.wait_until(lambda job: job.latest.version == 4)

        assert round_id not in {round_.round_id for round_ in job.ended_rounds}

    monkeypatch.setattr(pipeline, "_LEAD_MARGIN_SECONDS", 20)
    monkeypatch.setattr(departures, "_CONFIRMATION_SECONDS", BUDGET_SECONDS)
    run_fleet(check_fleet, device_count=device_count)


@pytest.mark.parametrize("evidence", ["status requests", "slow upload", "none"])
def test_departure_of_later_cohorts_does_not_end_the_open_round(monkeypatch, evidence):
    device_count = 10 * COHORT_SIZE

    async def check_fleet(fleet):
        hosts = fleet.environment.get_hosts("aggregator")
        fleet.choose_url = lambda index: hosts[index % len(hosts)].name
        fleet.sends_status_requests = evidence == "status requests"
        await fleet.wait_until(lambda job: job.active_round and job.active_round.round_id == 4)
        await asyncio.sleep(WORK_SECONDS + 1)
        if evidence == "slow upload":
            fleet.create_body = lambda index: PacedBody(0.01 if index < QUORUM // 2 else 35)
        else:
            fleet.get_work_seconds = lambda key, index: WORK_SECONDS if index < QUORUM // 2 else 40
        await fleet.wait_until(lambda job: job.active_round and job.active_round.round_id == 5)
        await asyncio.sleep(3 * BUDGET_SECONDS)
        invited_id = (
            (await fleet.wait_until(lambda job: job.invited_rounds)).invited_rounds[0].round_id
        )
        for index in range(device_count):
            if index % 4:
                fleet.disconnect_device(index)
        job = await fleet.wait_until(lambda job: job.ended_rounds[-1].round_id >= 5)

        assert job.ended_rounds[-1].phase is Phase.PUBLISHED
        assert invited_id not in {round_.round_id for round_ in job.live_rounds}

    monkeypatch.setattr(pipeline, "_LEAD_MARGIN_SECONDS", 20)
    run_fleet(check_fleet, device_count=device_count)
