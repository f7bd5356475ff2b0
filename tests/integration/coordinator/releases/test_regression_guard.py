"""What a regression means for the commands of an operator."""

import asyncio

import pytest

from rookfl.client import RefusalError
from rookfl.cluster.backup.restore import restore_job
from rookfl.cluster.backup.saving import back_up_job
from testkit.operations import delete_job
from testkit.regressions import assert_flagged, create_trained_job, report_regression, run_rounds
from tests.integration.cluster_state import list_version_directories, wait_for_state


async def test_rollback_keeps_the_flags_and_copies_them(create_job):
    job = await create_trained_job(create_job)
    await report_regression(job)
    await job.operator.roll_back_job(job.job_id, 1)
    await job.operator.resume_job(job.job_id)
    # With a step of 1, version 7 would have the model of the flagged version 2.
    assert (await run_rounds(job, 1, step=0.5)).state == "running"
    await job.operator.roll_back_job(job.job_id, 3)
    await assert_flagged(job, 2, 5, 8)
    for version in (1, 6, 7):
        await job.operator.release_version(job.job_id, version, skip_gate=True)


async def test_versions_stay_flagged_after_a_stop(create_job):
    job = await create_trained_job(create_job, regression_guard="alert")
    await report_regression(job)
    assert (await job.operator.stop_job(job.job_id)).regression is None
    await assert_flagged(job, 2, 5)
    await job.operator.release_version(job.job_id, 1, skip_gate=True)


async def test_rollout_and_withdrawal_serve_no_flagged_model(create_job):
    job = await create_trained_job(create_job)
    operator, job_id = job.operator, job.job_id
    for version, percentage in [(1, 100), (2, 100), (3, 1)]:
        await operator.release_version(job_id, version, percentage=percentage, skip_gate=True)
    assert (await report_regression(job)).regression.last_good_version == 1

    with pytest.raises(
        RefusalError, match=r"gate_failed.* flagged version 3 .* withdraw release 3"
    ):
        await operator.extend_rollout(job_id, 3, 100)
    assert (await operator.withdraw_release(job_id, 3)).releases[-1].model.version == 1


async def test_retry_of_a_blocked_job_accepts_no_regression(create_job):
    job = await create_trained_job(create_job, regression_guard="alert")
    await report_regression(job)
    # A file in place of the version's directory makes each write of its blobs fail.
    paths = list_version_directories(job, 6)
    for path in paths:
        path.parent.mkdir(exist_ok=True)
        path.touch()
    async with asyncio.TaskGroup() as task_group:
        task_group.create_task(run_rounds(job, 1))
        await wait_for_state(job, "blocked")
        status = await job.operator.resume_job(job.job_id)
        for path in paths:
            path.unlink()

    assert status.regression.last_good_version == 1
    await assert_flagged(job, 5)


async def test_resume_does_not_accept_a_regression_found_during_a_pause(create_job):
    job = await create_trained_job(create_job)
    await job.open_round()
    await job.operator.pause_job(job.job_id)
    await report_regression(job)

    status = await job.operator.resume_job(job.job_id)
    assert (status.state, status.regression.last_good_version) == ("running", 1)
    await assert_flagged(job, 2, 5)
    assert (await run_rounds(job, 1)).state == "paused"
    assert (await job.operator.resume_job(job.job_id)).regression is None
    await job.operator.release_version(job.job_id, 5, skip_gate=True)


@pytest.mark.parametrize("is_other_job", [False, True])
async def test_restore_falls_back_to_no_flagged_release(create_job, tmp_path, is_other_job):
    source = await create_trained_job(create_job)
    job = await create_job(1, 1, {"b": [0]}) if is_other_job else source
    operator, job_id = job.operator, job.job_id
    for version in (1, 2, 3):
        await operator.release_version(job_id, version, source_job_id=source.job_id, skip_gate=True)
    await report_regression(source)
    for saved_id in {job_id, source.job_id}:
        await back_up_job(operator, saved_id, tmp_path)
    await delete_job(job)

    arguments = operator, job_id, tmp_path
    with pytest.raises(RefusalError, match=r"version 2 .* has flagged"):
        await restore_job(*arguments, served_release=2)
    status = await restore_job(*arguments, served_release=1)
    assert status.releases[-1].model.version == 1
