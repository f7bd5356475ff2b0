"""A fleet whose devices follow invitations."""

import asyncio
import contextlib
from collections import defaultdict

from msgspec import structs

from rookfl.aggregator.uploads.handler import Upload
from rookfl.core.devices.readiness import ReadyReport
from rookfl.core.records.rounds import Phase
from rookfl.protocol.device import Assignment, CheckIn, Invitation, Rejection
from rookfl.protocol.errors import RefusalError, RetryableError
from rookfl.storage.state.job_records import load_job
from tests.state_machine.deletion_steps import run_command
from tests.state_machine.devices import SlowBody
from tests.state_machine.environment import DEVICE
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import CONFIG, create_job
from tests.state_machine.single_round import BODY

JOB_ID = "pipelined"
WORK_SECONDS = 3
PIPELINED_CONFIG = structs.replace(CONFIG, deadline_seconds=100, max_cohort_size=CONFIG.cohort_size)


class Fleet:
    """Devices that take `prefetch_seconds` for a prefetch and `WORK_SECONDS` for an update."""

    def __init__(self, environment):
        self.environment = environment
        # By round ID and device ID: the replies, in order.
        self.replies = defaultdict(lambda: defaultdict(list))
        self.tasks = {}
        self.prefetch_seconds = defaultdict(lambda: 1.0)
        self.can_upload = True
        self.reports_early = True

    @property
    def job(self):
        return load_job(self.environment.values, JOB_ID)

    def add_devices(self, count, **fields):
        for device_id in map(str, range(len(self.tasks), len(self.tasks) + count)):
            request = CheckIn(**{"can_prefetch": True} | fields)
            self.tasks[device_id] = asyncio.create_task(self._run_device(device_id, request))

    async def wait_until(self, condition):
        while not condition(job := self.job):  # noqa: ASYNC110
            await asyncio.sleep(0.02)
        assert not any(task.done() and not task.cancelled() for task in self.tasks.values())
        return job

    async def wait_for_version(self, version):
        return await self.wait_until(lambda job: job.latest.version >= version)

    async def wait_for_invited_round(self):
        """Return the job while it has an open round and an invited one that has been announced."""
        return await self.wait_until(
            lambda job: (
                job.active_round
                and job.active_round.phase is Phase.OPEN
                and job.invited_rounds
                and len(self.replies[job.invited_rounds[0].round_id]) == CONFIG.cohort_size
            )
        )

    async def run_command(self, name, *arguments):
        key = f"{name} {arguments}"
        await run_command(self.environment, "commands", name, JOB_ID, key, *arguments)

    async def _run_device(self, device_id, request):
        while True:
            with contextlib.suppress(RetryableError, RefusalError):
                request = await self._check_in(device_id, request)
                continue
            await asyncio.sleep(0.3)

    async def _check_in(self, device_id, request):
        host = self.environment.rng.choice(self.environment.get_hosts("aggregator"))
        reply = await self._call(host, lambda s: s.check_ins.check_in(JOB_ID, device_id, request))
        if isinstance(reply, Assignment | Invitation):
            self.replies[reply.round_id][device_id].append(reply)
        if isinstance(reply, Assignment | Rejection):
            request = structs.replace(request, ready=None, prefetched_digest=None)
        if isinstance(reply, Invitation) and (file := reply.prefetch):
            report = ReadyReport(file.size / self.prefetch_seconds[device_id])
            if request.ready is None and self.reports_early:
                return structs.replace(request, ready=report)
            await asyncio.sleep(self.prefetch_seconds[device_id])
            return structs.replace(request, ready=report, prefetched_digest=file.digest)
        if isinstance(reply, Assignment):
            await asyncio.sleep(WORK_SECONDS)
            with contextlib.suppress(RefusalError):
                await self._report_update(device_id, reply)
            request = structs.replace(request, completed_round_id=reply.round_id)
        if isinstance(reply, Assignment | Rejection):
            await asyncio.sleep(reply.retry.min_seconds)
        return request

    async def _report_update(self, device_id, assignment):
        async def send_report(service):
            updates, base = service.updates, assignment.model
            ticket = await updates.check_ticket(
                assignment.job_id, assignment.round_id, device_id, assignment.ticket
            )
            if assignment.evaluated_models or not self.can_upload:
                return await updates.abort_update(ticket)
            upload = Upload("0" * 32, base.version, base.digest, 1, 0, SlowBody(BODY, 0))
            return await updates.upload_update(ticket, upload)

        await self._call(self.environment.hosts[assignment.update_url.split("/")[0]], send_report)

    async def _call(self, host, operation):
        return await self.environment.send(DEVICE, host.name, lambda: operation(host.service), 9)


def run_fleet(check_fleet, config=PIPELINED_CONFIG, **changes):
    async def check_cluster(environment):
        await create_job(environment, JOB_ID, structs.replace(config, **changes))
        await check_fleet(Fleet(environment))

    run_scenario(check_cluster)
