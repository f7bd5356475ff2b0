"""Small jobs with secure aggregation, whose versions are compared with the plain weighted mean."""

import asyncio
from unittest.mock import patch

import numpy as np
import pytest

from rookfl.client import RefusalError
from rookfl.core.config import SecureAggregationConfig
from testkit.jobs import create_config, decode_values, list_update_ids
from testkit.waiting import WAIT_TIMEOUT_SECONDS

SIZE = 1000
MODEL = {"w": [0] * SIZE}

# One update contributes at least 0.03 to a typical value of a mean.
_TOLERANCE = 0.003


def create_secure_config(cohort_size, quorum, **changes):
    settings = {
        "secure_aggregation": SecureAggregationConfig(bit_count=24),
        "max_example_count": 8,
        "clip_norm": 100.0,
    }
    return create_config(cohort_size, quorum, **settings | changes)


def create_updates(update_count, size=SIZE):
    """Their norms are equal, because a first secure round scales every update to one norm."""
    signs = np.random.default_rng(0).choice([-1.0, 1.0], (update_count, size))
    return [({"w": row}, 1 + index % 8) for index, row in enumerate(signs)]


async def check_version(job, version, updates, receipts):
    values = (await job.wait_for_values(version))["w"]
    parent = decode_values(await job.operator.get_model(job.job_id, version - 1))["w"]
    deltas, weights = zip(*((delta["w"], count) for delta, count in updates), strict=True)
    expected = np.average(deltas, axis=0, weights=weights)
    np.testing.assert_allclose(np.subtract(values, parent), expected, atol=_TOLERANCE)
    assert await job.get_update_ids(version) == list_update_ids(receipts)


async def publish_round(job, version, update_count=None, is_open=False, size=SIZE):
    if not is_open:
        await job.open_round()
    updates = create_updates(update_count or len(job.devices), size)
    receipts = await job.report_updates(*updates)
    await check_version(job, version, updates, receipts)
    return receipts


async def lose_sum(job):
    """Run a round whose released sum has one device's garbage. Return the job's status."""

    def draw_words(parameters, values, generator):
        return generator.integers(2**parameters.bit_count, size=values.size)

    first, *others = await job.open_round()
    with patch("rookfl.core.secure.encoding._round_values", draw_words):
        await first.upload_values({"w": [1] * SIZE})
    for device, update in zip(others, create_updates(len(others)), strict=True):
        await device.upload_values(*update)
    status, ended = await job.wait_for_round_end()
    assert ended.abandon_reason.startswith("the unmasked sum is not usable")
    return status


async def decline_round(job):
    """Return the job's status and the ended round."""
    for device in await job.open_round():
        with pytest.raises(RefusalError, match="may be in a released sum"):
            await device.upload_values({"w": [1] * SIZE})
    await job.report_updates()
    return await job.wait_for_round_end()


async def wait_for_blocked_reason(job, text):
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while text not in ((await job.operator.get_job(job.job_id)).blocked_reason or ""):  # noqa: ASYNC110
            await asyncio.sleep(0.05)
