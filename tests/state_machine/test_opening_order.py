"""The order of an aggregator's replies after an opening, on the virtual clock."""

import asyncio
import functools
from collections import defaultdict

import pytest
from msgspec import structs

from rookfl.aggregator.downloads.differences import DifferenceService
from rookfl.core.records import budgets
from rookfl.core.rounds import pipeline
from rookfl.protocol.device import Assignment, CheckIn, Invitation
from tests.state_machine.budgeted_fleet import (
    COHORT_SIZE,
    FINISHER_COUNT,
    JOB_ID,
    REPORT,
    Fleet,
    run_fleet,
)


def record_replies(monkeypatch):
    """Give each device its own download speed. Return the replies by round ID, in order."""
    replies, check_in = defaultdict(list), Fleet._check_in

    async def record_check_in(fleet, device_id, request, service):
        speed = 1e9 + int(device_id) * 37 % 101
        if request.ready:
            report = structs.replace(request.ready, download_bytes_per_second=speed)
            request = structs.replace(request, ready=report)
        started_at = service.view.clock.get_time()
        reply = await check_in(fleet, device_id, request, service)
        if isinstance(reply, Assignment | Invitation):
            replies[reply.round_id].append((reply, service, device_id, speed, started_at))
        return reply

    monkeypatch.setattr(Fleet, "_check_in", record_check_in)
    # The next cohort is then held when a round opens.
    monkeypatch.setattr(pipeline, "_LEAD_MARGIN_SECONDS", 8)
    return replies


def test_held_members_on_slow_links_are_assigned_first(monkeypatch):
    replies = record_replies(monkeypatch)
    monkeypatch.setattr(budgets.RoundBudget, "get_start_seconds", lambda *_: 0.0)

    async def check_fleet(fleet):
        speeds = defaultdict(list)
        for round_ in await fleet.wait_for_rounds(6):
            for reply, service, _, speed, started_at in replies[round_.round_id]:
                if isinstance(reply, Assignment) and started_at < round_.opened_at - 0.6:
                    speeds[round_.round_id, service].append(speed)
        assert sum(map(len, speeds.values())) > COHORT_SIZE / 2
        assert all(values == sorted(values) for values in speeds.values())

    run_fleet(check_fleet, device_count=5 * COHORT_SIZE)


@pytest.mark.parametrize("delay_seconds", [0.3, 1000])
def test_assignments_wait_briefly_for_the_differences(monkeypatch, delay_seconds):
    monkeypatch.setattr(DifferenceService, "prepare_files", lambda *_: asyncio.sleep(delay_seconds))
    record_replies(monkeypatch)

    async def check_fleet(fleet):
        *_, last = await fleet.wait_for_rounds(5)
        assert last.update_count == FINISHER_COUNT
        ages = [60 - item.remaining_seconds for item in fleet.assignments[last.round_id]]
        median_age = sorted(ages)[len(ages) // 2]
        assert median_age == pytest.approx(min(delay_seconds, 0.5) + 0.05, abs=0.05)

    run_fleet(check_fleet, device_count=5 * COHORT_SIZE)


def test_receipts_of_the_last_round_follow_the_assignments(monkeypatch):
    monkeypatch.setattr(DifferenceService, "prepare_files", lambda *_: asyncio.sleep(0.3))
    monkeypatch.setattr(budgets.RoundBudget, "get_start_seconds", lambda *_: 0.0)

    async def check_fleet(fleet):
        job = await fleet.wait_until(lambda job: job.ended_rounds and job.active_round)
        await asyncio.sleep(1)
        order = fleet.environment.get_hosts("aggregator")[0].service.check_ins.opening_order
        round_id, names = job.active_round.round_id, []

        async def record_name(name, wait):
            await wait
            names.append(name)

        request = CheckIn(ready=REPORT)
        await asyncio.gather(
            record_name("last receipt", order.wait_for_receipt(JOB_ID, round_id - 1)),
            record_name("assignment", order.wait_for_assignment(JOB_ID, round_id, request)),
            record_name("open receipt", order.wait_for_receipt(JOB_ID, round_id)),
        )
        assert names == ["open receipt", "assignment", "last receipt"]

    run_fleet(check_fleet)


def test_prefetch_waits_for_the_open_rounds_downloads_if_its_link_has_time(monkeypatch):
    replies = record_replies(monkeypatch)
    monkeypatch.setattr(budgets.RoundBudget, "get_start_seconds", lambda *_: 1.5)

    async def measure_age(member, opened_at, **fields):
        _, service, device_id, *_ = member
        request = CheckIn(can_prefetch=True, **fields)
        assert (await service.check_ins.check_in(JOB_ID, device_id, request)).prefetch
        return service.view.clock.get_time() - opened_at

    async def check_fleet(fleet):
        fleet.choose_url = lambda _: fleet.environment.get_hosts("aggregator")[0].name
        job = await fleet.wait_until(lambda job: len(job.ended_rounds) == 5 and job.active_round)
        await asyncio.sleep(0.1)
        members = list({m[2]: m for m in replies[job.invited_rounds[0].round_id]}.values())
        measure = functools.partial(measure_age, opened_at=job.active_round.opened_at)
        slow_report = structs.replace(REPORT, download_bytes_per_second=job.latest.model_size / 9)
        fast_age, *urgent_ages = await asyncio.gather(
            measure(members[0], link_class=3),
            measure(members[1], link_class=0),
            measure(members[2], link_class=3, ready=slow_report),
        )
        assert fast_age == pytest.approx(1.0, abs=0.1)
        assert max(urgent_ages) < 0.4
        assert await measure(members[3], link_class=3) < fast_age + 0.3

    run_fleet(check_fleet, device_count=5 * COHORT_SIZE)
