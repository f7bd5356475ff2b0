"""Settings and steps that the tests of the leader share."""

import asyncio

from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.tensors import decode_tensors
from testkit.jobs import send_request

PRIVATE = {"privacy": PrivacyConfig(epsilon=8, delta=1e-6, round_count=4), "clip_norm": 1.0}


async def refresh_aggregators(job):
    """A linearizable read updates the snapshot from which an aggregator routes."""
    for url in job.cluster.device_urls:
        target = f"{url}/v1/jobs/{job.job_id}/latest"
        await send_request(job.transport, "GET", target, job.devices[0].token)


async def run_rounds(job, train, round_count):
    for version in range(1, round_count + 1):
        await asyncio.gather(*(device.client.run_round(train) for device in job.devices))
        await job.wait_for_values(version)
    return decode_tensors(await job.operator.get_model(job.job_id, round_count))


# With this many values, the aggregators add slices and every coordinator derives the version.
LARGE_VALUE_COUNT = 2**17 + 1
