"""`job update` applies the checks of `job create`, also to concurrent changes."""

import asyncio

import pytest

from rookfl.client import RefusalError
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.protocol.job_config import convert_job_config
from testkit.jobs import INITIAL_MODEL, create_config, encode_values


async def test_concurrent_role_updates_cannot_freeze_every_tensor(create_job):
    # Each change is valid alone. Together they leave no trained tensor.
    changes = [{"frozen_tensors": ["*"]}, {"trained_tensors": []}]
    for _ in range(5):
        job = await create_job(1, 1, {"w": [0] * 100_000}, trained_tensors=("w",))
        updates = (job.operator.update_config(job.job_id, change) for change in changes)
        results = await asyncio.gather(*updates, return_exceptions=True)

        errors = [result for result in results if isinstance(result, Exception)]
        assert [error.code for error in errors] == ["invalid_config"]


async def test_update_cannot_remove_the_required_fine_tune(create_job):
    optimizer = convert_job_config({"optimizer": {"fine_tune": False}}).optimizer
    job = await create_job(1, 1, privacy=PrivacyConfig(5, 1e-8), optimizer=optimizer)
    with pytest.raises(RefusalError, match="fine_tune = false"):
        await job.operator.update_config(job.job_id, {"optimizer": {"fine_tune": None}})


async def test_example_count_limit_that_erases_deltas_is_refused(create_job):
    job = await create_job(1000, 1)
    with pytest.raises(RefusalError, match="max_example_count"):
        await job.operator.update_config(job.job_id, {"max_example_count": 10**8})
    config = create_config(1000, 1, max_example_count=10**8)
    with pytest.raises(RefusalError, match="max_example_count"):
        await job.operator.create_job(job.job_id + "-b", config, encode_values(INITIAL_MODEL))
