"""Groups of devices that differ in their check-ins, for a job whose check-in period is steered."""

import asyncio
import contextlib
import itertools
import math
from collections import Counter

import msgspec
from msgspec import structs

from rookfl.aggregator.uploads.handler import Upload
from rookfl.auth.tickets import parse_retired_ticket
from rookfl.core.devices.readiness import ReadyReport
from rookfl.protocol.device import (
    SCORES_UPDATE_ID,
    Assignment,
    CheckIn,
    Invitation,
    Rejection,
    Scores,
)
from rookfl.protocol.errors import ProtocolError
from tests.state_machine.devices import SlowBody
from tests.state_machine.invited_fleet import JOB_ID, Fleet
from tests.state_machine.single_round import BODY


class SteeredFleet(Fleet):
    """Each check-in goes to a random aggregator."""

    def __init__(self, environment, work_seconds, slow_prefetch_seconds):
        super().__init__(environment)
        self.work_seconds, self.slow_prefetch_seconds = work_seconds, slow_prefetch_seconds
        # By group.
        self.invitation_counts = Counter()
        self.max_invited_delay_seconds = 0.0
        # By round ID, on the cluster clock.
        self.last_assignment_times = {}

    def add_group(self, group, count, ramp_seconds=0.0, poll_seconds=math.inf, late_seconds=0.0):
        """A device with `poll_seconds` ignores longer retry windows."""

        async def run_device(device_id, delay_seconds):
            request = CheckIn(can_prefetch=True)
            while True:
                await asyncio.sleep(delay_seconds + 0.05)
                reply, delay_seconds = None, 0.0
                host = self.environment.rng.choice(self.environment.get_hosts("aggregator"))
                with contextlib.suppress(ProtocolError):
                    reply = await host.service.check_ins.check_in(JOB_ID, device_id, request)
                if isinstance(reply, Invitation):
                    request = await self._prefetch(reply, request)
                    delay_seconds = reply.retry.max_seconds
                if isinstance(reply, Assignment | Rejection):
                    request = structs.replace(request, ready=None, prefetched_digest=None)
                    delay_seconds = min(reply.retry.max_seconds + late_seconds, poll_seconds)
                if isinstance(reply, Assignment):
                    self.invitation_counts[group] += 1
                    self.last_assignment_times[reply.round_id] = host.view.clock.get_time()
                    await asyncio.sleep(self.work_seconds)
                    with contextlib.suppress(ProtocolError):
                        await self._report_update(device_id, reply)
                    request = structs.replace(request, completed_round_id=reply.round_id)
                    delay_seconds = max(0.0, delay_seconds - self.work_seconds)

        for index in range(count):
            device = run_device(device_id := f"{group}/{index}", ramp_seconds * index / count)
            self.tasks[device_id] = asyncio.create_task(device)

    async def _prefetch(self, invitation, request):
        """Every device reports a slow link, but needs no time."""
        seconds = invitation.retry.max_seconds
        self.max_invited_delay_seconds = max(self.max_invited_delay_seconds, seconds)
        if (file := invitation.prefetch) is None:
            return request
        report = request.ready or ReadyReport(file.size / self.slow_prefetch_seconds)
        return structs.replace(request, ready=report, prefetched_digest=file.digest)


class LeavingFleet(SteeredFleet):
    """Each phone leaves after one assignment, and a new one replaces it."""

    def __init__(self, environment, work_seconds):
        super().__init__(environment, work_seconds, slow_prefetch_seconds=2.0)
        self.assignment_counts = Counter()
        # By the latest version and the check's ID.
        self.scorer_counts = Counter()
        self.metrics = {"loss": 2.0}

    async def run_phones(self, name, delay_seconds):
        await asyncio.sleep(delay_seconds)
        for number in itertools.count():
            with contextlib.suppress(ProtocolError):
                await self._run_phone(f"{name}/{number}")

    async def _run_phone(self, device_id):
        request = CheckIn(can_prefetch=True, can_evaluate=True)
        host = self.environment.rng.choice(self.environment.get_hosts("aggregator"))
        while True:
            await asyncio.sleep(0.05)
            reply = await host.service.check_ins.check_in(JOB_ID, device_id, request)
            if isinstance(reply, Assignment):
                break
            if isinstance(reply, Invitation):
                request = await self._prefetch(reply, request)
            if isinstance(reply, Invitation | Rejection):
                await asyncio.sleep(reply.retry.max_seconds)
        self.assignment_counts["scoring" if reply.evaluated_models else "training"] += 1
        if claims := parse_retired_ticket([], reply.ticket).scoring:
            self.scorer_counts[reply.model.version, claims.check_id] += 1
        await asyncio.sleep(self.work_seconds)
        service = self.environment.hosts[reply.update_url.split("/")[0]].service
        ticket = await service.updates.check_ticket(JOB_ID, reply.round_id, device_id, reply.ticket)
        fields = SCORES_UPDATE_ID, reply.model.version, reply.model.digest, 1, 0
        if ticket.scoring:
            body = SlowBody(msgspec.json.encode(Scores([self.metrics] * 2)), 0)
            await service.check_ins.scoring.upload_scores(ticket, Upload(*fields, body))
        else:
            upload = Upload(*fields, SlowBody(BODY, 0), self.metrics)
            await service.updates.upload_update(ticket, upload)
