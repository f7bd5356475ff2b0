"""Devices whose check-ins are held until they have news, on the virtual clock."""

import asyncio
import contextlib
import functools
import json
from collections import Counter

import msgspec
import pytest
from msgspec import structs

from rookfl.aggregator.checkin.holds import wait_for_news
from rookfl.coordinator.leader.selection import CohortSelector
from rookfl.core.devices.readiness import ReadyReport
from rookfl.core.devices.slots import Pacing
from rookfl.core.rounds.steering import PeriodController
from rookfl.protocol.device import Assignment, CheckIn, Invitation, Pending, Rejection
from rookfl.protocol.errors import ProtocolError
from testkit.known_bugs import expect_bug, mark_known_bug
from tests.state_machine.environment import ETCD
from tests.state_machine.invited_fleet import JOB_ID, Fleet
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import create_job
from tests.state_machine.steering_config import COHORT_SIZE, CONFIG

WORK_SECONDS = 10
NEW_REQUEST = CheckIn(can_prefetch=True, hold_seconds=50)


class HeldFleet(Fleet):
    """Each device uses one aggregator, and reports a link on which its prefetch takes 25 s."""

    def __init__(self, environment):
        super().__init__(environment)
        self.reply_counts = Counter()
        self.assignment_delays = []
        self.report_delay_seconds = 0
        # The devices whose current or last check-in has a report.
        self.reporting_ids = set()
        # By device ID.
        self.invited_round_ids, self.hosts, self.error_times = {}, {}, {}

    async def _run_device(self, device_id, request):
        hosts, request = self.environment.get_hosts("aggregator"), NEW_REQUEST
        host = self.hosts[device_id] = hosts[int(device_id) % len(hosts)]
        check_in = functools.partial(host.service.check_ins.check_in, JOB_ID, device_id)
        while True:
            await asyncio.sleep(0.05)
            (self.reporting_ids.add if request.ready else self.reporting_ids.discard)(device_id)
            try:
                reply = await wait_for_news(check_in, request)
            except ProtocolError:
                self.error_times.setdefault(device_id, asyncio.get_running_loop().time())
                continue
            self.reply_counts[type(reply)] += 1
            if isinstance(reply, Invitation) and (file := reply.prefetch):
                self.invited_round_ids[device_id] = reply.round_id
                if self.report_delay_seconds:
                    await asyncio.sleep(self.report_delay_seconds)
                report = ReadyReport(file.size / 20)
                request = structs.replace(request, ready=report, prefetched_digest=file.digest)
            elif isinstance(reply, Assignment):
                self.assignment_delays.append(CONFIG.deadline_seconds - reply.remaining_seconds)
                await asyncio.sleep(WORK_SECONDS)
                with contextlib.suppress(ProtocolError):
                    await self._report_update(device_id, reply)
                request = structs.replace(NEW_REQUEST, completed_round_id=reply.round_id)
            if isinstance(reply, Assignment | Rejection):
                await asyncio.sleep(reply.retry.max_seconds)

    def list_members(self, round_):
        return [key for key, value in self.invited_round_ids.items() if value == round_.round_id]

    async def wait_for_invitations(self, round_count):
        return await self.wait_until(
            lambda job: (
                job.active_round
                and len(job.invited_rounds) >= round_count
                and all(len(self.list_members(r)) == COHORT_SIZE for r in job.invited_rounds)
            )
        )


def run_fleet(check_fleet):
    async def check_cluster(environment):
        await create_job(environment, JOB_ID, CONFIG)
        await asyncio.sleep(1)
        fleet = HeldFleet(environment)
        fleet.add_devices(6 * COHORT_SIZE)
        await check_fleet(fleet)

    run_scenario(check_cluster)


def test_member_gets_only_its_invitation_and_its_assignment():
    async def check_fleet(fleet):
        await fleet.wait_for_version(6)
        await fleet.wait_until(lambda _: len(fleet.assignment_delays) == 7 * COHORT_SIZE)
        counts = fleet.reply_counts
        assert counts[Invitation] == len(fleet.assignment_delays) + COHORT_SIZE * len(
            fleet.job.invited_rounds
        )
        assert counts[Pending] <= 0.1 * counts[Assignment]
        assert max(fleet.assignment_delays) < 0.5

    run_fleet(check_fleet)


def test_disconnected_aggregator_ends_its_holds():
    async def check_fleet(fleet):
        job = await fleet.wait_for_invitations(2)
        device_id = fleet.list_members(job.invited_rounds[-1])[0]
        await asyncio.sleep(0.2)
        started_at = asyncio.get_running_loop().time()
        fleet.environment.blocked_links.add((fleet.hosts[device_id].name, ETCD))
        await fleet.wait_until(lambda _: device_id in fleet.error_times)
        assert fleet.error_times[device_id] - started_at < 4

    run_fleet(check_fleet)


@pytest.mark.parametrize(
    "has_reported",
    [True, pytest.param(False, marks=mark_known_bug("silent-dropouts-cost-a-deadline"))],
)
def test_remaining_members_of_departed_cohorts_form_the_next_cohort(monkeypatch, has_reported):
    """A member that leaves before its first report looks like one with a slow prefetch."""

    async def check_fleet(fleet):
        fleet.report_delay_seconds = 0 if has_reported else 2
        job = await fleet.wait_for_invitations(2)
        # No device has a further slot.
        monkeypatch.setattr(PeriodController, "update_pacing", lambda *_: Pacing(1e6))
        await fleet.wait_until(lambda job: job.pacing.period_seconds == 1e6)
        job = await fleet.wait_for_invitations(2)
        if has_reported:
            member_ids = {key for item in job.invited_rounds for key in fleet.list_members(item)}
            await fleet.wait_until(lambda _: member_ids <= fleet.reporting_ids)
        count = CONFIG.quorum - 1
        kept_ids = {key for item in job.invited_rounds for key in fleet.list_members(item)[:count]}
        active_ids = set(fleet.list_members(job.active_round))
        for device_id in fleet.tasks.keys() - kept_ids - active_ids:
            fleet.tasks[device_id].cancel()
        publication = asyncio.create_task(fleet.wait_for_version(job.latest.version + 2))
        await asyncio.wait([publication], timeout=90)
        with expect_bug():
            assert publication.done()
        later = publication.result()
        assert later.latest.round_id > job.last_invited_round_id
        assert later.ended_rounds[-1].update_count == min(len(kept_ids), COHORT_SIZE)

    run_fleet(check_fleet)


def test_held_candidate_whose_slot_was_used_elsewhere_counts_from_its_next_slot(monkeypatch):
    async def check_cluster(environment):
        await create_job(environment, JOB_ID, CONFIG)
        await asyncio.sleep(1)
        fleet = HeldFleet(environment)
        fleet.add_devices(COHORT_SIZE)
        await fleet.wait_until(lambda job: job.pacing.period_seconds == period_seconds)
        async with asyncio.timeout(2 * period_seconds + CONFIG.selection_timeout_seconds):
            await fleet.wait_until(lambda job: job.live_rounds)
        assert len(dropped_tags) >= COHORT_SIZE

    def remove_first_slots(selector, selecting, candidates):
        for pseudonym, candidate in candidates.items():
            dropped_tags.setdefault(pseudonym, candidate.slot_tag)
        selector.used_slots.add_tags(dropped_tags.values(), 0)
        return remove_used_slots(selector, selecting, candidates)

    period_seconds, dropped_tags = 20, {}
    remove_used_slots = CohortSelector._remove_used_slots
    monkeypatch.setattr(CohortSelector, "_remove_used_slots", remove_first_slots)
    monkeypatch.setattr(PeriodController, "update_pacing", lambda *_: Pacing(period_seconds))
    run_scenario(check_cluster)


async def wait_for_selection(check_in, request):
    async with asyncio.timeout(3600):
        while True:
            reply = await wait_for_news(check_in, request)
            if isinstance(reply, Invitation | Assignment):
                return reply
            await asyncio.sleep(reply.retry.max_seconds if isinstance(reply, Rejection) else 0.05)


@pytest.mark.parametrize("is_same_round", [False, True])
def test_member_with_an_unknown_report_is_told_its_round(is_same_round):
    """The report is of an earlier round, or of this one after a failover."""

    async def check_fleet(fleet):
        job = await fleet.wait_for_version(1)
        report = ReadyReport(job.latest.model_size / 20)
        request = structs.replace(
            NEW_REQUEST, ready=report, prefetched_digest=job.latest.model_digest
        )
        await fleet.wait_for_version(6)
        service = fleet.environment.get_hosts("aggregator")[0].service.check_ins
        check_in = functools.partial(service.check_in, JOB_ID, "restarted")
        reply = await wait_for_selection(check_in, request)
        assert json.loads(msgspec.json.encode(reply))["status"] == "invited"
        assert (reply.prefetch, reply.retry.max_seconds) == (None, 0)
        statuses = service.invitees.get_round(JOB_ID, reply.round_id).get_readiness(0).statuses
        assert all(status.report is not report for status in statuses.values())

        next_reply = await wait_for_selection(check_in, request if is_same_round else NEW_REQUEST)
        assert next_reply.round_id == reply.round_id
        assert isinstance(next_reply, Assignment) if is_same_round else next_reply.prefetch

    run_fleet(check_fleet)
