"""A fleet in a job with a time budget."""

import asyncio
import contextlib
from collections import defaultdict
from dataclasses import replace
from functools import partial

import msgspec
from msgspec import structs

from rookfl.aggregator.uploads.handler import Upload
from rookfl.core.devices.readiness import ReadyReport
from rookfl.core.rounds.nodes import get_node_name
from rookfl.protocol.device import Assignment, CheckIn, Invitation
from rookfl.protocol.errors import RefusalError, RetryableError
from rookfl.storage.state.job_records import load_job
from tests.state_machine.environment import DEVICE
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import CONFIG, create_job
from tests.state_machine.single_round import BODY

JOB_ID = "budgeted"
COHORT_SIZE = 48
BUDGETED_CONFIG = structs.replace(
    CONFIG, cohort_size=COHORT_SIZE, max_cohort_size=COHORT_SIZE, quorum=20, deadline_seconds=60
)
# The full work takes 3.2 s, so the budget is 4.6 s.
REPORT = ReadyReport(1e9, 1e9, examples_per_second=10, example_count=32, follows_plan=True)
WORK_SECONDS = 3
FINISHER_COUNT = 40


class PacedBody:
    """Sends one byte at a time for `seconds`, and stalls after `sent_fraction`."""

    size = len(BODY)

    def __init__(self, seconds, sent_fraction=1.0):
        self._seconds, self._sent_fraction, self._offset = seconds, sent_fraction, 0
        self._sent_at = asyncio.get_running_loop().time()

    def measure_silence_seconds(self):
        return asyncio.get_running_loop().time() - self._sent_at

    async def read_into(self, target):
        if self._offset == self.size:
            return 0
        is_stalled = self._offset > self._sent_fraction * self.size
        await asyncio.sleep(1e6 if is_stalled else self._seconds / self.size)
        target[0], self._offset = BODY[self._offset], self._offset + 1
        self._sent_at = asyncio.get_running_loop().time()
        return 1


class Fleet:
    """A device's index is its rank among its round's assignments. The last ones stay silent."""

    def __init__(self, environment, can_prefetch=True, device_count=3 * COHORT_SIZE):
        self.environment = environment
        self.assignments = defaultdict(list)
        self.silent_devices = defaultdict(list)
        self.get_work_seconds = lambda round_id, index: WORK_SECONDS
        # By the device's ID. It reports the speed that this time implies.
        self.get_prefetch_seconds = lambda device_id: 0
        self.create_body = lambda index: PacedBody(0.01)
        self.get_finisher_count = lambda round_id: FINISHER_COUNT
        self.sends_status_requests = False
        self.upload_timeout_seconds = 200
        # None is a random aggregator for each check-in.
        self.choose_url = lambda index: None
        # Like the SDKs after a timeout, devices use this aggregator only when a URL names it.
        self.failed_name = None
        # As in an app of 0.6.0, whose `renews_lease` must not shorten any wait.
        request = msgspec.convert({"can_prefetch": can_prefetch, "renews_lease": True}, CheckIn)
        self._tasks = [
            asyncio.create_task(self._run_device(str(index), request))
            for index in range(device_count)
        ]
        self._handlers = {}

    async def wait_until(self, condition):
        while not condition(job := load_job(self.environment.values, JOB_ID)):  # noqa: ASYNC110
            await asyncio.sleep(0.05)
        return job

    async def wait_for_rounds(self, count):
        return (await self.wait_until(lambda job: len(job.ended_rounds) >= count)).ended_rounds

    async def request_status(self, device_id, assignment, url=None):
        async def get_status(service):
            ticket = await service.updates.check_ticket(
                JOB_ID, assignment.round_id, device_id, assignment.ticket
            )
            return await service.updates.get_status(ticket)

        return await self._call(url, get_status)

    async def _run_training(self, device_id, assignment, index):
        work_seconds, seconds = self.get_work_seconds(assignment.round_id, index), 0
        while self.sends_status_requests:
            delay_seconds = seconds or 2 * assignment.budget_seconds
            if seconds + delay_seconds >= work_seconds:
                break
            await asyncio.sleep(delay_seconds)
            seconds += delay_seconds
            await self.request_status(device_id, assignment, assignment.update_url)
        await asyncio.sleep(work_seconds - seconds)

    def disconnect_device(self, index):
        """A server cancels the handler of a connection that closes."""
        self._tasks[index].cancel()
        self._handlers[str(index)].cancel()

    async def _check_in(self, device_id, request, service):
        self._handlers[device_id] = asyncio.current_task()
        return await service.check_ins.check_in(JOB_ID, device_id, request)

    async def _run_device(self, device_id, request):
        while True:
            reply = None
            with contextlib.suppress(RetryableError):
                url = self.choose_url(int(device_id))
                reply = await self._call(url, partial(self._check_in, device_id, request))
            if isinstance(reply, Invitation) and reply.prefetch:
                digest = reply.prefetch.digest
                if seconds := self.get_prefetch_seconds(device_id):
                    report = ReadyReport(reply.prefetch.size / seconds)
                    early_request = structs.replace(request, ready=report)
                    with contextlib.suppress(RetryableError):
                        await self._call(url, partial(self._check_in, device_id, early_request))
                    await asyncio.sleep(seconds)
                request = structs.replace(request, ready=REPORT, prefetched_digest=digest)
            elif isinstance(reply, Assignment):
                request = structs.replace(
                    request, completed_round_id=reply.round_id, ready=None, prefetched_digest=None
                )
                self.assignments[reply.round_id].append(reply)
                index = len(self.assignments[reply.round_id]) - 1
                if index < self.get_finisher_count(reply.round_id):
                    self._tasks.append(asyncio.create_task(self._upload(device_id, reply, index)))
                else:
                    self.silent_devices[reply.round_id].append((device_id, reply))
            elif not isinstance(reply, Invitation):
                await asyncio.sleep(0.5)

    async def _upload(self, device_id, assignment, index):
        async def upload(service):
            ticket = await service.updates.check_ticket(
                JOB_ID, assignment.round_id, device_id, assignment.ticket
            )
            base, body = assignment.model, self.create_body(index)
            request = Upload("0" * 32, base.version, base.digest, 1, 0, body)
            request = replace(request, measure_silence_seconds=body.measure_silence_seconds)
            return await service.updates.upload_update(ticket, request)

        await self._run_training(device_id, assignment, index)
        url = assignment.update_url
        while True:
            try:
                return await self._call(url, upload)
            except RefusalError:
                # The first device repeats its request, and must still count once.
                for _ in range(5 * (index == 0)):
                    with contextlib.suppress(RefusalError, RetryableError):
                        await self._call(url, upload)
                return None
            except RetryableError as error:
                url = error.url
                await asyncio.sleep(0.3)

    async def _call(self, url, operation):
        environment = self.environment
        hosts = [host for host in environment.get_hosts("aggregator") if not host.process.is_killed]
        hosts = [host for host in hosts if host.name != self.failed_name]
        host = environment.hosts[url.split("/")[0]] if url else environment.rng.choice(hosts)
        timeout_seconds = self.upload_timeout_seconds if url else 5
        return await environment.send(
            DEVICE, host.name, lambda: operation(host.service), timeout_seconds
        )


def kill_leader(environment):
    snapshot = environment.get_hosts("aggregator")[0].view.snapshot
    environment.hosts[get_node_name(snapshot.leader.instance)].process.kill()


def run_fleet(check_fleet, can_prefetch=True, **options):
    async def check_cluster(environment):
        await create_job(environment, JOB_ID, BUDGETED_CONFIG)
        await check_fleet(Fleet(environment, can_prefetch, **options))

    run_scenario(check_cluster)


def list_open_seconds(rounds):
    return [round_.closed_at - round_.opened_at for round_ in rounds]
