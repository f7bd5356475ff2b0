"""An operator's wait names what keeps its job from opening a round."""

import asyncio

import pytest

from testkit.jobs import WAIT_TIMEOUT_SECONDS
from testkit.waiting import wait_until


async def test_wait_for_an_evaluation_names_why_its_job_is_blocked(create_job, caplog):
    job = await create_job(1, 1, checkpoint_replica_count=3)
    evaluation_id = (await job.operator.start_evaluation(job.job_id, 0)).evaluation_id
    wait = asyncio.create_task(job.operator.wait_for_evaluation(job.job_id, evaluation_id))
    # The leader checks the failure domains once it has a cohort.
    check_ins = asyncio.create_task(job.devices[0].client.wait_for_assignment(can_evaluate=True))
    await wait_until(lambda: "checkpoint_replica_count" in caplog.text, WAIT_TIMEOUT_SECONDS)
    check_ins.cancel()
    assert f"job {job.job_id!r} is blocked" in caplog.text

    await job.operator.cancel_evaluation(job.job_id, evaluation_id)
    assert (await wait).state != "pending"


async def test_timeout_names_the_pause(create_job):
    job = await create_job(1, 1)
    await job.operator.pause_job(job.job_id)
    with pytest.raises(TimeoutError, match="is paused"):
        await job.operator.wait_for_version(job.job_id, 1, 5)
