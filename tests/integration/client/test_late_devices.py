"""A round without its quorum waits for a late device of each client, which sends no request."""

import asyncio
import json
import signal
import time
from pathlib import Path

from rookfl.client import TrainingResult
from rookfl.client.training_profile import TrainingProfile
from rookfl.core.records.rounds import Phase
from testkit.device_process import read_events
from tests.integration.client import kotlin_devices
from tests.integration.client.device_programs import start_node
from tests.integration.client.kotlin_devices import CONTENT

start_device = kotlin_devices.start_device

SETTINGS = {"max_version": 1, "close_tail_fraction": 0.02, "deadline_seconds": 100}
BUDGET_SECONDS = 2
LATE_SECONDS = 4 * BUDGET_SECONDS


async def check_round_is_open(job):
    await asyncio.sleep(LATE_SECONDS)
    active = (await job.operator.get_job(job.job_id)).active_round
    assert (active.round_id, active.phase, active.budget.seconds) == (1, Phase.OPEN, BUDGET_SECONDS)


async def test_late_python_device_is_counted(create_job):
    def train_model(model, settings):
        time.sleep(LATE_SECONDS)
        return TrainingResult(model, example_count=1)

    job = await create_job(1, 1, CONTENT, **SETTINGS)
    client = job.devices[0].client
    client.profile = TrainingProfile(follows_plan=True, example_count=8, examples_per_second=1000)
    result = await client.run_round(train_model)
    assert (result.outcome, result.assignment.round_id) == ("accepted", 1)
    assert result.assignment.budget_seconds <= BUDGET_SECONDS


async def test_javascript_device_with_a_blocked_event_loop_is_counted(create_job):
    job = await create_job(1, 1, CONTENT, **SETTINGS)
    options = {"entryUrls": job.cluster.device_urls, "jobId": job.job_id, "step": 0.001}
    options |= {"token": job.devices[0].token, "exampleCount": 8, "followsPlan": True}
    driver = Path(__file__).with_name("javascript_device.mjs")
    async with start_node(driver, json.dumps(options | {"examplesPerSecond": 1000})) as process:
        await process.stdout.readline()
        # Like a synchronous training function, the signal keeps every timer from firing.
        process.send_signal(signal.SIGSTOP)
        try:
            await check_round_is_open(job)
        finally:
            process.send_signal(signal.SIGCONT)
        output, _ = await process.communicate(b"\n")
    assert json.loads(output)["outcome"]["status"] == "accepted"


async def test_round_waits_for_a_late_kotlin_device(create_job, start_device):
    job = await create_job(1, 1, CONTENT, **SETTINGS)
    options = {"trainer": "block", "examples_per_second": 1000, "example_count": 8}
    async with start_device(job, **options) as process:
        await read_events(process, "training")
        await check_round_is_open(job)
