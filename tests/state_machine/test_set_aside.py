"""Rounds with set-aside and reweighted aggregators, on the virtual clock."""

import asyncio
from collections import Counter

import pytest
from msgspec import structs

from rookfl.coordinator.leader.cohorts import TrackedCohort
from rookfl.core.devices.readiness import MemberStatus, Readiness, ReadyReport
from rookfl.core.devices.selection import PSEUDONYM_SIZE, select_cohort
from rookfl.core.placement.prefetch_schedule import PrefetchSchedule
from rookfl.core.records.health import SLOW, NodeHealth
from rookfl.core.records.rounds import Phase
from rookfl.core.rounds.nodes import get_node_name
from rookfl.protocol.device import Assignment, CheckIn, Invitation, Rejection
from rookfl.protocol.errors import ErrorCode, RetryableError
from tests.state_machine import schedule
from tests.state_machine.environment import decode_snapshot
from tests.state_machine.invited_fleet import JOB_ID, PIPELINED_CONFIG, run_fleet

LARGE_CONFIG = structs.replace(PIPELINED_CONFIG, cohort_size=24, max_cohort_size=24)


def get_heads(fleet):
    return decode_snapshot(fleet.environment.values).shard_heads.get(JOB_ID, [])


async def count_uploads(fleet):
    """Return how many devices of the next round to open are sent to each aggregator."""
    round_id = (await fleet.wait_for_version(fleet.job.latest.version + 2)).last_round_id
    await fleet.wait_until(lambda job: job.has_round_ended(round_id))
    replies = (replies[-1] for replies in fleet.replies[round_id].values())
    return Counter(r.update_url.split("/")[0] for r in replies if isinstance(r, Assignment))


def test_impaired_aggregator_loses_its_work_until_it_recovers():
    async def check_fleet(fleet):
        host = fleet.environment.hosts["aggregator-0"]
        fleet.add_devices(18)
        await fleet.wait_until(lambda _: any(head.update_count for head in get_heads(fleet)))
        job = await fleet.wait_for_version(fleet.job.latest.version + 1)
        round_id = (await fleet.wait_until(lambda job: job.active_round)).active_round.round_id
        host.view.status.health = NodeHealth(SLOW)
        await fleet.wait_until(lambda _: get_heads(fleet)[0].epoch)
        assert get_heads(fleet)[0].round_id == round_id

        assert (await count_uploads(fleet)).keys() == {"aggregator-1", "aggregator-2"}
        await fleet.wait_until(lambda _: any(head.digest for head in get_heads(fleet)))
        holders = {holder for head in get_heads(fleet) if head.digest for holder in head.holders}
        assert set(map(get_node_name, holders)) == {"aggregator-1", "aggregator-2"}

        host.view.status.health = NodeHealth()
        await fleet.wait_until(
            lambda _: host.view.node.instance in {h.owner for h in get_heads(fleet)}
        )
        assert fleet.job.latest.version > job.latest.version
        assert {round_.phase for round_ in fleet.job.ended_rounds} == {Phase.PUBLISHED}

    run_fleet(check_fleet)


def test_set_aside_aggregator_redirects_candidates_to_the_others():
    async def check_fleet(fleet):
        host, origins = fleet.environment.hosts["aggregator-0"], set()
        host.view.status.health = NodeHealth(SLOW)
        await asyncio.sleep(1)
        for device_id in "abcd":
            with pytest.raises(RetryableError) as error:
                await host.service.check_ins.check_in(JOB_ID, device_id, CheckIn())
            origin, _, path = error.value.url.partition("/")
            assert (error.value.code, path) == (ErrorCode.WRONG_NODE, f"v1/jobs/{JOB_ID}/check-in")
            origins.add(origin)
        assert origins == {"aggregator-1", "aggregator-2"}

    run_fleet(check_fleet)


def test_uploads_follow_the_weights():
    async def check_fleet(fleet):
        fleet.environment.hosts["aggregator-0"].view.status.health = NodeHealth(weight=0.4)
        fleet.add_devices(72)
        counts = await count_uploads(fleet)
        assert counts.total() == 24
        # The shares are 4, 10 and 10.
        assert 2 <= counts["aggregator-0"] <= 5 and max(counts.values()) <= 11

    run_fleet(check_fleet, LARGE_CONFIG)


def test_rounds_continue_while_full_links_delay_the_prefetches(monkeypatch):
    reserve_start, delays = PrefetchSchedule.reserve_start, []

    def record_delay(*arguments):
        delays.append(reserve_start(*arguments))
        return delays[-1]

    monkeypatch.setattr(PrefetchSchedule, "reserve_start", record_delay)

    async def check_fleet(fleet):
        # Each aggregator of the one host may start about two prefetches per second.
        health = NodeHealth(send_capacity=9 * fleet.job.latest.model_size)
        for host in fleet.environment.get_hosts("aggregator"):
            host.view.status.health = health
        fleet.add_devices(72)
        assert (await count_uploads(fleet)).total() == 24
        assert max(delays) > 1
        assert {round_.phase for round_ in fleet.job.ended_rounds} == {Phase.PUBLISHED}

    run_fleet(check_fleet, LARGE_CONFIG)


def test_member_gets_its_delayed_prefetch_as_soon_as_it_returns():
    async def check_fleet(fleet):
        host, loop = fleet.environment.hosts["aggregator-0"], asyncio.get_running_loop()
        host.view.status.health = NodeHealth(send_capacity=9 * fleet.job.latest.model_size)

        async def time_invitations(device_id):
            """Return how long each invitation took, up to the one with a prefetch."""
            request, durations = CheckIn(can_prefetch=True), []
            while True:
                start_time = loop.time()
                reply = await host.service.check_ins.check_in(JOB_ID, device_id, request)
                if isinstance(reply, Invitation):
                    durations.append(loop.time() - start_time)
                    if reply.prefetch:
                        return durations
                    assert 0 < reply.retry.max_seconds <= 1
                if isinstance(reply, Invitation | Rejection):
                    await asyncio.sleep(reply.retry.min_seconds)

        device_ids = map(str, range(PIPELINED_CONFIG.cohort_size))
        results = await asyncio.gather(*map(time_invitations, device_ids))
        assert max(seconds for durations in results for seconds in durations[1:]) < 0.5

    run_fleet(check_fleet)


def test_rounds_continue_if_every_aggregator_is_impaired():
    async def check_fleet(fleet):
        for host in fleet.environment.get_hosts("aggregator"):
            host.view.status.health = NodeHealth(SLOW)
        fleet.add_devices(18)
        assert len(await count_uploads(fleet)) == 2

    run_fleet(check_fleet)


@pytest.mark.parametrize("seed", range(4))
def test_schedules_with_changing_health_keep_every_invariant(seed, monkeypatch):
    run_faults = schedule._run_faults

    async def change_health(environment):
        rng = environment.rng
        for _ in range(schedule.FAULT_SECONDS):
            health = NodeHealth(rng.choice([None, SLOW]), rng.uniform(0.25, 1))
            if view := rng.choice(list(environment.hosts.values())).view:
                view.status.health = health
            await asyncio.sleep(1)

    async def run_all_faults(environment, *arguments):
        await asyncio.gather(change_health(environment), run_faults(environment, *arguments))

    monkeypatch.setattr(schedule, "_run_faults", run_all_faults)
    assert len(schedule.run_schedule(seed).versions) > 1


def test_speeds_measured_against_an_impaired_aggregator_delay_no_round():
    pseudonyms = [index.to_bytes(PSEUDONYM_SIZE) for index in range(12)]
    cohort = TrackedCohort(select_cohort(dict.fromkeys(pseudonyms, "en/0"), 12, pseudonyms))

    def add_reply(instance, members, speed):
        statuses = dict.fromkeys(members, MemberStatus(ReadyReport(speed)))
        cohort.add_reply(instance, Readiness(statuses, prefetch_size=10**6))

    add_reply("slow", pseudonyms[:3], 1e5)
    add_reply("fast", pseudonyms[:3], 1e5)
    add_reply("fast", pseudonyms[3:], 1e6)
    assert cohort.estimate_prefetch_seconds(PIPELINED_CONFIG) > 10

    cohort.impaired_instances.add("slow")
    assert cohort.estimate_prefetch_seconds(PIPELINED_CONFIG) < 2
    assert [m.report.download_bytes_per_second for m in cohort.list_timed_members()] == [1e6] * 9
    assert len(cohort.list_members()) == 12
