"""The SDK of this release and of earlier ones, in the rounds of either."""

import asyncio
import contextlib

import numpy as np
import pytest

from rookfl.client import (
    AsyncDeviceClient,
    ErrorCode,
    RefusalError,
    TrainingProfile,
    TrainingResult,
    issue_device_token,
)
from rookfl.core.config import JobConfig
from rookfl.protocol.device import SPEED_TEST_PATH
from testkit.jobs import WAIT_TIMEOUT_SECONDS, Job
from testkit.released_devices import TARGET
from testkit.releases import (
    DEVICE_COUNT,
    SETTINGS,
    create_release_prefix,
    run_released_devices,
    verify_versions,
)

VERSION_COUNT = 3


class CountingTransport:
    def __init__(self, transport):
        self._transport = transport
        self.speed_test_count = 0

    def send_request(self, request):
        self.speed_test_count += request.url.endswith(SPEED_TEST_PATH)
        return self._transport.send_request(request)


async def run_device(job, transport, index, receipts):
    """Train until the job stops. Every second device has a profile."""

    def train(model, settings):
        return TrainingResult({"weight": 0.9 * model["weight"] + 0.1 * TARGET}, 4)

    token = issue_device_token(job.cluster.device_key, f"current-{index}")
    profile = TrainingProfile(follows_plan=True, allows_trial=True) if index % 2 else None
    client = AsyncDeviceClient(
        job.cluster.device_urls, job.job_id, token, transport, profile=profile
    )
    with pytest.raises(RefusalError, match=ErrorCode.JOB_FINISHED):
        while True:
            if receipt := (await client.run_round(train)).receipt:
                receipts.append(receipt)


@contextlib.asynccontextmanager
async def run_current_devices(job, transport):
    """Yield a list that finally has the receipts. The job is stopped at the end."""
    receipts = []
    async with asyncio.timeout(4 * WAIT_TIMEOUT_SECONDS), asyncio.TaskGroup() as tasks:
        for index in range(DEVICE_COUNT):
            tasks.create_task(run_device(job, transport, index, receipts))
        yield receipts
        await job.operator.stop_job(job.job_id)


async def wait_for_update_ids(job):
    await job.operator.wait_for_version(job.job_id, VERSION_COUNT, WAIT_TIMEOUT_SECONDS)
    manifests = await verify_versions(job, VERSION_COUNT)
    return {entry.update_id for manifest in manifests for entry in manifest.updates}


async def test_sdk_that_cannot_prefetch_trains_beside_the_current_one(cluster, transport):
    prefix, job = create_release_prefix(), Job(cluster, transport)
    # The quorum needs devices of both releases.
    counts = {"cohort_size": 2 * DEVICE_COUNT, "quorum": 2 * DEVICE_COUNT - 2}
    await job.create(JobConfig(**SETTINGS | counts), {"weight": np.zeros_like(TARGET)})
    counting_transport = CountingTransport(transport)
    async with (
        run_current_devices(job, counting_transport) as receipts,
        run_released_devices(prefix, job) as released_ids,
    ):
        update_ids = await wait_for_update_ids(job)
    assert update_ids & {receipt.update_id for receipt in receipts}
    assert update_ids & set().union(*released_ids.values())
    assert counting_transport.speed_test_count > 0
    weight = (await job.wait_for_values(VERSION_COUNT))["weight"]
    assert np.mean((weight - TARGET) ** 2) < np.mean(TARGET**2)
