"""Regressions on a running cluster: found by the guard, or written into the job's record."""

import asyncio
import contextlib
import random

import pytest
from msgspec import UNSET, structs

from rookfl.client import RefusalError, TrainingResult
from rookfl.core.records.guard import GuardState, Reference
from rookfl.core.records.quality import ALL_DEVICES, Regression
from rookfl.core.rounds import transitions
from rookfl.protocol.errors import ProtocolError
from testkit.jobs import send_request
from testkit.operations import change_record
from testkit.waiting import WAIT_TIMEOUT_SECONDS


@contextlib.asynccontextmanager
async def run_devices(devices, train):
    async def run_device(device):
        while True:
            with contextlib.suppress(ProtocolError):
                await device.client.run_round(train)
            await asyncio.sleep(0.01)

    async with asyncio.TaskGroup() as group:
        tasks = [group.create_task(run_device(device)) for device in devices]
        yield
        for task in tasks:
            task.cancel()


async def wait_for_status(job, is_done):
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while not is_done(status := await job.operator.get_job(job.job_id)):  # noqa: ASYNC110
            await asyncio.sleep(0.05)
    return status


def is_paused(status):
    return status.state == "paused" and status.active_round is None


def create_training_function(get_loss, step=1):
    """It adds `step` to the tensor "b". `get_loss` gets the first value of that tensor."""

    def train(model, settings):
        metrics = {"loss": get_loss(float(model["b"].flat[0]))}
        model["b"] += step
        return TrainingResult(model, 1, metrics=metrics)

    return train


async def train_until(job, is_done, get_loss, step=1):
    """Run the job's devices until `is_done(status)`, and return that status."""
    async with run_devices(job.devices, create_training_function(get_loss, step)):
        return await wait_for_status(job, is_done)


async def run_rounds(job, round_count, step=1):
    """Add `step` to the tensor "b" in each round, and return the job's status."""
    train = create_training_function(lambda value: 1, step)
    for _ in range(round_count):
        results = await asyncio.gather(*(device.client.run_round(train) for device in job.devices))
        await job.wait_for_values(results[0].assignment.model.version + 1)
    return await job.operator.get_job(job.job_id)


async def create_trained_job(create_job, **changes):
    """Return a job at version 4. No other job has its models."""
    model = {"b": [random.randrange(10**3, 10**7)]}
    job = await create_job(2, 2, model, min_metric_group_size=2, **changes)
    await run_rounds(job, 4)
    return job


async def report_regression(job, last_good_version=1):
    """Run a round, and store a regression as the guard does. Return the job's status.

    A real check takes a varying number of rounds, so later versions would have no fixed numbers.
    """
    await run_rounds(job, 1)

    def add_regression(stored):
        if stored.regression:
            return stored
        is_pausing = stored.config.regression_guard == "pause"
        regression = Regression("loss", last_good_version, 1, stored.latest.version - 1, 9)
        is_unseen = stored.requested_state == "paused" or UNSET
        changed = structs.replace(
            stored,
            regression=structs.replace(regression, is_unseen=is_unseen),
            guard=GuardState(references={ALL_DEVICES: Reference(last_good_version, 0, True)}),
            requested_state="paused" if is_pausing else stored.requested_state,
        )
        return transitions.apply_requests(changed, 0)

    await change_record(job, add_regression)
    return await job.operator.get_job(job.job_id)


async def assert_flagged(job, *versions):
    for version in versions:
        with pytest.raises(RefusalError, match=f"gate_failed.* has flagged version {version} "):
            await job.operator.release_version(job.job_id, version, skip_gate=True)


async def get_text(job, path):
    url, token = job.cluster.operator_urls[0], job.cluster.operator_token
    # A linearizable read brings this coordinator up to date.
    await send_request(job.transport, "GET", f"{url}/v1/jobs/{job.job_id}", token)
    return (await send_request(job.transport, "GET", url + path, token)).body.decode()
