"""The time of 30 rounds with and without the regression guard (journal/paired-guard.md).

The real leader and aggregators run on a virtual clock, so the result omits their CPU time. A phone
leaves after one assignment, so each one that scores is lost to training.
"""

import asyncio
import contextlib
import itertools
from collections import Counter

import msgspec
import typer

from rookfl.aggregator.uploads.handler import Upload
from rookfl.core.config import JobConfig
from rookfl.core.records.quality import ALL_DEVICES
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
from tests.state_machine.schedule import create_job
from tests.state_machine.steered_fleet import SteeredFleet
from tests.state_machine.test_invited_rounds import JOB_ID
from tests.state_machine.test_regressions import run_scenario
from tests.state_machine.test_round_gap import BODY

# The first periodic check starts at version 20, and the second at 40.
_FIRST_VERSION, _LAST_VERSION = 10, 40
_WORK_SECONDS, _RAMP_SECONDS = 7.5, 40
_AVAILABLE_COHORT_COUNT = 8
_METRICS = {"loss": 2.0}


class LeavingFleet(SteeredFleet):
    def __init__(self, environment):
        super().__init__(environment, _WORK_SECONDS, slow_prefetch_seconds=2.0)
        self.assignment_counts = Counter()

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
        await asyncio.sleep(_WORK_SECONDS)
        service = self.environment.hosts[reply.update_url.split("/")[0]].service
        ticket = await service.updates.check_ticket(JOB_ID, reply.round_id, device_id, reply.ticket)
        fields = SCORES_UPDATE_ID, reply.model.version, reply.model.digest, 1, 0
        if ticket.scoring:
            body = SlowBody(msgspec.json.encode(Scores([_METRICS] * 2)), 0)
            await service.check_ins.scoring.upload_scores(ticket, Upload(*fields, body))
        else:
            upload = Upload(*fields, SlowBody(BODY, 0), _METRICS)
            await service.updates.upload_update(ticket, upload)


def measure_rounds(cohort_size, action, seed):
    async def check_cluster(environment):
        await create_job(environment, JOB_ID, JobConfig(cohort_size, regression_guard=action))
        fleet, count = LeavingFleet(environment), _AVAILABLE_COHORT_COUNT * cohort_size
        for index in range(count):
            phones = fleet.run_phones(f"{seed}/{index}", _RAMP_SECONDS * index / count)
            fleet.tasks[index] = asyncio.create_task(phones)
        times = []
        for version in (_FIRST_VERSION, _LAST_VERSION):
            while fleet.job.latest.version < version:  # noqa: ASYNC110
                await asyncio.sleep(0.1)
            times.append(asyncio.get_running_loop().time())
        reference = fleet.job.guard.references.get(ALL_DEVICES)
        print(
            f"cohort {cohort_size}, seed {seed}, guard {action:5}: {times[1] - times[0]:.1f} s, "
            f"{dict(fleet.assignment_counts)}, reference {reference and reference.version}",
            flush=True,
        )

    run_scenario(check_cluster, timeout_seconds=3000)


def run_experiment(cohort_size: int = 600, seed_count: int = 3) -> None:
    for seed, action in itertools.product(range(seed_count), ("off", "pause")):
        measure_rounds(cohort_size, action, seed)


if __name__ == "__main__":
    typer.run(run_experiment)
