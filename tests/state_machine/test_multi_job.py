"""One fleet whose check-ins name several jobs, on the virtual clock."""

import asyncio
import contextlib
import math
from collections import Counter, defaultdict

import pytest
from msgspec import structs

from rookfl.core.config import TargetingConfig
from rookfl.protocol.device import Assignment, CheckIn, Invitation, Pending
from rookfl.protocol.errors import JobFinishedError, ProtocolError
from tests.state_machine.invited_fleet import JOB_ID, Fleet
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import create_job
from tests.state_machine.steering_config import CONFIG

JOB_IDS = ("first", "second", "third")
WORK_SECONDS = 2.0


class MultiJobFleet(Fleet):
    def __init__(self, environment):
        super().__init__(environment)
        # By job ID and then by group.
        self.assignment_counts = defaultdict(Counter)
        self.entry_job_ids = {}

    def add_group(self, group, count, ramp_seconds=0.0, poll_seconds=math.inf):
        for index in range(count):
            device_id, delay_seconds = f"{group}/{index}", ramp_seconds * index / count
            device = self._run_device(group, device_id, delay_seconds, poll_seconds)
            self.tasks[device_id] = asyncio.create_task(device)

    async def _run_device(self, group, device_id, delay_seconds, poll_seconds):
        request = CheckIn(other_job_ids=JOB_IDS[1:], routed_round_ids={})
        host = self.environment.rng.choice(self.environment.get_hosts("aggregator"))
        while True:
            await asyncio.sleep(delay_seconds + 0.05)
            reply, delay_seconds = Pending(), 0.0
            with contextlib.suppress(ProtocolError):
                reply = await host.service.multi_job.check_in(JOB_IDS[0], device_id, request)
            if not isinstance(reply, Pending):
                delay_seconds = min(reply.retry.max_seconds, poll_seconds)
            if isinstance(reply, Assignment):
                self.assignment_counts[reply.job_id][group] += 1
                self.entry_job_ids[reply.job_id] = reply.entry_job_id
                await asyncio.sleep(WORK_SECONDS)
                with contextlib.suppress(ProtocolError):
                    await self._report_update(device_id, reply)
                if reply.job_id == JOB_IDS[0]:
                    request = structs.replace(request, completed_round_id=reply.round_id)
                else:
                    request.routed_round_ids[reply.job_id] = reply.round_id
                delay_seconds = max(0.0, delay_seconds - WORK_SECONDS)

    def get_job_record(self, job_id):
        return self.environment.get_hosts("aggregator")[0].view.snapshot.jobs[job_id]


def run_fleet(check_fleet, configs):
    async def check_cluster(environment):
        for job_id, config in configs.items():
            await create_job(environment, job_id, config)
        await asyncio.sleep(1)
        await check_fleet(MultiJobFleet(environment))

    run_scenario(check_cluster)


@pytest.mark.parametrize("device_count", [12, 25])
def test_jobs_alternate_on_a_fleet_that_is_too_small_for_all(device_count):
    async def check_fleet(fleet):
        fleet.add_group("polite", device_count)
        await asyncio.sleep(60)
        jobs = [fleet.get_job_record(job_id) for job_id in JOB_IDS]
        versions = [job.latest.version for job in jobs]
        assert min(versions) >= max(4, max(versions) - 2), versions
        # A device that two jobs had invited would be missing from one round.
        assert all(round_.update_count == 10 for job in jobs for round_ in job.ended_rounds)

    run_fleet(check_fleet, dict.fromkeys(JOB_IDS, structs.replace(CONFIG, quorum=10)))


def test_job_that_never_has_a_quorum_does_not_starve_another():
    async def check_fleet(fleet):
        fleet.add_group("polite", 12)
        await asyncio.sleep(140)
        assert fleet.get_job_record("second").latest.version >= 10

    large = structs.replace(CONFIG, cohort_size=50, max_cohort_size=50, quorum=50)
    run_fleet(check_fleet, {"first": large, "second": CONFIG})


def test_blocked_job_leaves_its_devices_to_another_job_and_recovers():
    async def check_fleet(fleet):
        fleet.add_group("polite", 12)
        await asyncio.sleep(20)
        fleet.environment.fail_blob_writes("first")
        await asyncio.sleep(20)
        assert fleet.get_job_record("first").blocked_reason
        for _ in range(5):
            version = fleet.get_job_record("second").latest.version
            await asyncio.sleep(25)
            assert fleet.get_job_record("second").latest.version > version
        version = fleet.get_job_record("first").latest.version
        fleet.environment.fail_blob_writes(None)
        await asyncio.sleep(120)
        assert fleet.get_job_record("first").latest.version >= version + 5

    run_fleet(check_fleet, dict.fromkeys(JOB_IDS[:2], CONFIG))


def test_polling_devices_get_their_share_of_each_job():
    async def check_fleet(fleet):
        fleet.add_group("polite", 240, ramp_seconds=10)
        fleet.add_group("polling", 80, ramp_seconds=10, poll_seconds=2)
        await asyncio.sleep(40)
        fleet.assignment_counts.clear()
        await asyncio.sleep(90)
        for job_id in JOB_IDS:
            counts = fleet.assignment_counts[job_id]
            assert counts.total() > 300
            assert 3 * counts["polling"] < 1.5 * counts["polite"]

    run_fleet(check_fleet, dict.fromkeys(JOB_IDS, CONFIG))


def test_targeting_and_routing_apply_to_each_named_job():
    async def check_fleet(fleet):
        fleet.add_group("polite", 30)
        await asyncio.sleep(20)
        assert fleet.entry_job_ids == {"routed": "second", "third": "third"}

    configs = dict.fromkeys(JOB_IDS, CONFIG)
    configs["first"] = structs.replace(CONFIG, targeting=TargetingConfig(locales=("es",)))
    configs["routed"] = structs.replace(CONFIG, targeting=TargetingConfig(entry_job="second"))
    run_fleet(check_fleet, configs)


def test_check_in_is_refused_only_once_all_jobs_have_finished():
    async def check_fleet(fleet):
        fleet.add_group("polite", 10)
        await asyncio.sleep(30)
        assert [fleet.get_job_record(job_id).latest.version for job_id in JOB_IDS[:2]] == [1, 3]
        service = fleet.environment.get_hosts("aggregator")[0].service.multi_job
        with pytest.raises(JobFinishedError) as refusal:
            await service.check_in("first", "device", CheckIn(other_job_ids=JOB_IDS[1:]))
        assert 0 < refusal.value.check_in_seconds < 120

    limits = {"first": 1, "second": 3}
    run_fleet(check_fleet, {k: structs.replace(CONFIG, max_version=v) for k, v in limits.items()})


def test_device_keeps_its_second_invitation_when_the_first_is_cancelled():
    async def check_fleet(fleet):
        service = fleet.environment.get_hosts("aggregator")[0].service

        async def wait_for_invitation(job_id, device_id):
            reply = None
            while not isinstance(reply, Invitation):
                await asyncio.sleep(0.05)
                request = CheckIn(can_prefetch=True)
                reply = await service.check_ins.check_in(job_id, device_id, request)

        for job_id in (JOB_ID, "second"):
            await asyncio.gather(*(wait_for_invitation(job_id, f"d{i}") for i in range(10)))
        request = CheckIn(other_job_ids=("second",))
        check_in = asyncio.create_task(service.multi_job.check_in(JOB_ID, "d0", request))
        await asyncio.sleep(0.05)
        await fleet.run_command("set_state", "paused")
        assert isinstance(await check_in, Pending)

    run_fleet(check_fleet, dict.fromkeys((JOB_ID, "second"), CONFIG))
