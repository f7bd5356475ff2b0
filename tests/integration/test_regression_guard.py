"""The regression guard on a real cluster."""

import asyncio
import math
import random

import pytest

from rookfl.client import RefusalError, TrainingResult
from rookfl.cluster.backup import back_up_job, restore_job
from testkit.jobs import send_request
from tests.integration.test_isolation import list_version_directories, wait_for_state
from tests.integration.test_job_deletion import delete_job


async def run_rounds(job, losses, step=1):
    """Return the job's status after one round per loss."""
    for loss in losses:

        def train(model, settings, loss=loss):
            model["b"] += step
            return TrainingResult(model, 1, metrics={"loss": loss})

        results = await asyncio.gather(*(device.client.run_round(train) for device in job.devices))
        await job.wait_for_values(results[0].assignment.model.version + 1)
    return await job.operator.get_job(job.job_id)


async def get_text(job, path):
    url, token = job.cluster.operator_urls[0], job.cluster.operator_token
    # A linearizable read brings this coordinator up to date.
    await send_request(job.transport, "GET", f"{url}/v1/jobs/{job.job_id}", token)
    return (await send_request(job.transport, "GET", url + path, token)).body.decode()


async def assert_flagged(job, *versions):
    for version in versions:
        with pytest.raises(RefusalError, match=f"gate_failed.* has flagged version {version} "):
            await job.operator.release_version(job.job_id, version, skip_gate=True)


async def test_regression_pauses_the_job_until_a_rollback_and_a_resume(create_job):
    job = await create_job(2, 2, min_metric_group_size=2)
    status = await run_rounds(job, [1, 0.004, 3, 1000, math.nan])

    assert (status.state, status.selecting_round) == ("paused", None)
    assert (status.regression.last_good_version, status.regression.version) == (1, 4)
    assert f'rookfl_job_last_good_version{{job_id="{job.job_id}"}} 1' in await get_text(
        job, "/metrics"
    )
    page = await get_text(job, f"/dashboard/content?job={job.job_id}")
    assert "loss went from 0.004 at version 1, the last good one, to 100 at version 4" in page
    assert f"rookfl job resume {job.job_id}<" in page

    [entry] = await job.operator.list_audit_entries(job.job_id, count=1)
    assert (entry.operator, entry.action) == ("regression guard", "job.pause")
    assert entry.after == {"state": "paused", "regression": status.regression.summary}

    await assert_flagged(job, 2, 5)
    status = await job.operator.roll_back_job(job.job_id, 1)
    assert (status.state, status.regression) == ("paused", None)
    await job.operator.resume_job(job.job_id)
    # With a step of 1, version 7 would have the model of the flagged version 2.
    assert (await run_rounds(job, [0.004], step=0.5)).state == "running"
    await job.operator.roll_back_job(job.job_id, 3)
    await assert_flagged(job, 2, 5, 8)
    for version in (1, 6, 7):
        await job.operator.release_version(job.job_id, version, skip_gate=True)


async def test_resume_accepts_the_level_that_an_alert_reports(create_job):
    job = await create_job(2, 2, min_metric_group_size=2, regression_guard="alert")
    status = await run_rounds(job, [1, 5, 5, 5])
    assert (status.state, status.regression.last_good_version) == ("running", 0)

    await job.operator.resume_job(job.job_id)
    assert (await run_rounds(job, [5, 5, 5])).regression is None
    await job.operator.release_version(job.job_id, 3, skip_gate=True)


@pytest.mark.parametrize("recovers", [False, True])
async def test_versions_stay_flagged_after_a_stop_or_a_recovery(create_job, recovers):
    job = await create_job(2, 2, min_metric_group_size=2, regression_guard="alert")
    await run_rounds(job, [1, 5, 5, 5] + [1] * recovers)
    assert (await job.operator.stop_job(job.job_id)).regression is None
    await assert_flagged(job, 1, 3)
    await job.operator.release_version(job.job_id, 4 if recovers else 0, skip_gate=True)


async def create_flagged_job(create_job, **changes):
    """Return a job with a model of its own, whose guard is one round from flagging version 2."""
    model = {"b": [random.randrange(10**3, 10**7)]}
    job = await create_job(2, 2, model, min_metric_group_size=2, **changes)
    await run_rounds(job, [1, 1, 9, 9])
    return job


async def test_rollout_and_withdrawal_serve_no_flagged_model(create_job):
    job = await create_flagged_job(create_job)
    operator, job_id = job.operator, job.job_id
    for version, percentage in [(1, 100), (2, 100), (3, 1)]:
        await operator.release_version(job_id, version, percentage=percentage, skip_gate=True)
    assert (await run_rounds(job, [9])).regression.last_good_version == 1

    with pytest.raises(
        RefusalError, match=r"gate_failed.* flagged version 3 .* withdraw release 3"
    ):
        await operator.extend_rollout(job_id, 3, 100)
    assert (await operator.withdraw_release(job_id, 3)).releases[-1].model.version == 1


async def test_retry_of_a_blocked_job_accepts_no_regression(create_job):
    job = await create_flagged_job(create_job, regression_guard="alert")
    await run_rounds(job, [9])
    # A file in place of the version's directory makes each write of its blobs fail.
    paths = list_version_directories(job, 6)
    for path in paths:
        path.parent.mkdir(exist_ok=True)
        path.touch()
    async with asyncio.TaskGroup() as task_group:
        task_group.create_task(run_rounds(job, [9]))
        await wait_for_state(job, "blocked")
        status = await job.operator.resume_job(job.job_id)
        for path in paths:
            path.unlink()

    assert status.regression.last_good_version == 1
    await assert_flagged(job, 5)


async def test_resume_does_not_accept_a_regression_found_during_a_pause(create_job):
    job = await create_flagged_job(create_job)
    await job.open_round()
    await job.operator.pause_job(job.job_id)
    await run_rounds(job, [9])

    status = await job.operator.resume_job(job.job_id)
    assert (status.state, status.regression.last_good_version) == ("running", 1)
    await assert_flagged(job, 2, 5)
    assert (await run_rounds(job, [9])).state == "paused"
    assert (await job.operator.resume_job(job.job_id)).regression is None
    await job.operator.release_version(job.job_id, 5, skip_gate=True)


@pytest.mark.parametrize("is_other_job", [False, True])
async def test_restore_falls_back_to_no_flagged_release(create_job, tmp_path, is_other_job):
    source = await create_flagged_job(create_job)
    job = await create_job(1, 1, {"b": [0]}) if is_other_job else source
    operator, job_id = job.operator, job.job_id
    for version in (1, 2, 3):
        await operator.release_version(job_id, version, source_job_id=source.job_id, skip_gate=True)
    await run_rounds(source, [9])
    for saved_id in {job_id, source.job_id}:
        await back_up_job(operator, saved_id, tmp_path)
    await delete_job(job)

    arguments = operator, job_id, tmp_path, 7, 99
    with pytest.raises(RefusalError, match=r"version 2 .* has flagged"):
        await restore_job(*arguments, last_release=9, served_release=2)
    status = await restore_job(*arguments, last_release=9, served_release=1)
    assert status.releases[-1].model.version == 1
