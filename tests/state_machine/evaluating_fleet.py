"""A fleet that evaluates models through an entry job."""

import asyncio
import contextlib
from collections import Counter, defaultdict

from msgspec import structs

from rookfl.coordinator.leader.fleet_collector import FleetCollector
from rookfl.coordinator.leader.fleet_groups import describe_fleet
from rookfl.core.config import TargetingConfig
from rookfl.protocol.device import (
    Assignment,
    CheckIn,
    Pending,
)
from rookfl.protocol.errors import JobFinishedError, ProtocolError
from rookfl.protocol.evaluations import EvaluationRequest, VersionReference
from tests.state_machine.invited_fleet import Fleet
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import create_job
from tests.state_machine.steering_config import CONFIG

ENTRY_ID, OTHER_ID = "entry", "other"
SPANISH_TARGETING = TargetingConfig(entry_job=ENTRY_ID, locales=("es",))


class EvaluatingFleet(Fleet):
    """Devices that obey every retry window. They abort evaluations, which are then repeated."""

    def __init__(self, environment):
        super().__init__(environment)
        self.commands = environment.get_hosts("coordinator")[0].service.commands
        # By the ID of an evaluation's round, and then by locale.
        self.evaluator_counts = defaultdict(Counter)
        self.work_seconds = defaultdict(lambda: 2.0)
        self.check_in_count = 0

    def add_group(self, count, locale, **fields):
        for index in range(count):
            request = CheckIn(locale, can_evaluate=True, routed_round_ids={}, **fields)
            device_id = f"{locale}/{index}"
            self.tasks[device_id] = asyncio.create_task(self._run_device(device_id, request))

    async def _run_device(self, device_id, request):
        rng = self.environment.rng
        service = rng.choice(self.environment.get_hosts("aggregator")).service
        check_in = (service.multi_job if request.other_job_ids else service.check_ins).check_in
        delay_seconds = rng.uniform(0, 2)
        while True:
            await asyncio.sleep(delay_seconds + 0.05)
            reply, delay_seconds = Pending(), 0.0
            self.check_in_count += 1
            try:
                reply = await check_in(ENTRY_ID, device_id, request)
            except JobFinishedError as error:
                delay_seconds = error.check_in_seconds
            if not isinstance(reply, Pending):
                delay_seconds = rng.uniform(reply.retry.min_seconds, reply.retry.max_seconds)
            if isinstance(reply, Assignment):
                if reply.evaluated_models:
                    self.evaluator_counts[reply.round_id][request.locale] += 1
                seconds = self.work_seconds[reply.job_id] * rng.uniform(0.7, 1)
                await asyncio.sleep(seconds)
                with contextlib.suppress(ProtocolError):
                    await self._report_update(device_id, reply)
                request.routed_round_ids[reply.job_id] = reply.round_id
                if reply.job_id == ENTRY_ID:
                    request = structs.replace(request, completed_round_id=reply.round_id)
                delay_seconds = max(0.0, delay_seconds - seconds)

    def get_job(self, job_id):
        return self.environment.get_hosts("aggregator")[0].view.snapshot.jobs[job_id]

    async def create_job(self, job_id, cohort_size, **changes):
        sizes = {"cohort_size": cohort_size, "max_cohort_size": cohort_size}
        changes = sizes | {"quorum": cohort_size // 2} | changes
        await create_job(self.environment, job_id, structs.replace(CONFIG, **changes))
        await asyncio.sleep(1)

    async def start_evaluation(self, job_id, key):
        service = self.environment.get_hosts("coordinator")[0].service
        await service.evaluations.start_evaluation(
            job_id, key, EvaluationRequest(VersionReference(0))
        )


def run_fleet(check_fleet, timeout_seconds=3000):
    run_scenario(lambda environment: check_fleet(EvaluatingFleet(environment)), timeout_seconds)


async def get_fleet_sample(fleet, *job_ids):
    """`job_ids` has the ID of a job, and that of its entry job if it has one."""
    view = fleet.environment.get_hosts("coordinator")[0].view
    jobs, collector = (await view.read()).jobs, FleetCollector(view, view.store)
    summaries = [await collector.update_summary(jobs[x], view.clock.get_time()) for x in job_ids]
    return describe_fleet(jobs, jobs[job_ids[0]], *(item.check_ins for item in summaries))
