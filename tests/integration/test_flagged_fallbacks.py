"""Earlier releases whose models the regression guard has flagged since."""

import asyncio
import os
import shutil

import pytest

from rookfl.client import RefusalError
from rookfl.cluster.backup import back_up_job, restore_job
from rookfl.storage.state.versions import PAGE_SIZE
from rookfl.tensors import compute_digest, decode_tensors, encode_tensors
from testkit.jobs import create_config
from testkit.waiting import wait_until
from tests.integration.test_flagged_copies import create_metadata, delete_jobs
from tests.integration.test_isolation import list_version_directories
from tests.integration.test_regression_guard import create_flagged_job, run_rounds


async def release_copy(create_job):
    """Return a job and the original of its release 2, which is one round from being flagged."""
    original, job = await create_flagged_job(create_job), await create_job(2, 2, {"b": [-7]})
    operator, copy_id = job.operator, f"{original.job_id}-copy"
    model = decode_tensors(await operator.get_model(original.job_id, 3))
    await operator.create_job(
        copy_id, create_config(2, 2), encode_tensors(model, create_metadata(16))
    )
    for source_id, version in [(original.job_id, 1), (copy_id, 0), (job.job_id, 0)]:
        await operator.release_version(job.job_id, version, source_job_id=source_id)
    return job, original


async def assert_copy_is_skipped(job, original):
    model = (await job.operator.withdraw_release(job.job_id, 3)).releases[-1].model
    assert (model.job_id, model.version) == (original.job_id, 1)


async def test_only_an_unflagged_earlier_release_prevents_a_deletion(create_job):
    job, original = await release_copy(create_job)
    with pytest.raises(RefusalError, match=r"would serve version 0 .* after a withdrawal"):
        await delete_jobs(job.operator, f"{original.job_id}-copy")
    await run_rounds(original, [9])
    await job.operator.delete_job(f"{original.job_id}-copy")
    with pytest.raises(RefusalError, match=r"would serve version 1 .* after a withdrawal"):
        await delete_jobs(job.operator, original.job_id)
    await assert_copy_is_skipped(job, original)


async def test_flagged_release_prevents_a_deletion_while_it_is_served(create_job):
    source, job = await create_flagged_job(create_job), await create_job(2, 2, {"b": [-7]})
    await job.operator.release_version(job.job_id, 2, source_job_id=source.job_id)
    await job.operator.release_version(job.job_id, 0, percentage=50)
    await run_rounds(source, [9])
    with pytest.raises(RefusalError, match="serves version 2 "):
        await delete_jobs(job.operator, source.job_id)
    await job.operator.extend_rollout(job.job_id, 2, 100)
    await job.operator.delete_job(source.job_id)
    assert (await job.operator.withdraw_release(job.job_id, 2)).releases[-1].model is None


async def test_restore_refuses_to_return_to_a_flagged_copy(create_job, tmp_path):
    job, original = await release_copy(create_job)
    await back_up_job(job.operator, job.job_id, tmp_path)
    for number in (3, 4, 5):
        await job.operator.withdraw_release(job.job_id, number)
    await delete_jobs(job.operator, job.job_id)
    await run_rounds(original, [9])
    arguments = job.operator, job.job_id, tmp_path, 0, 99, (), 9
    with pytest.raises(RefusalError, match=r"--serve-release names version 0 .* has flagged"):
        await restore_job(*arguments, served_release=2)
    status = await restore_job(*arguments, served_release=1)
    assert status.releases[-1].model.job_id == original.job_id


async def test_lost_model_of_another_job_hides_no_flag_from_a_withdrawal(create_job):
    damaged = await create_flagged_job(create_job, control_variates=True)
    job, original = await release_copy(create_job)
    for flagged in (damaged, original):
        await run_rounds(flagged, [9])
    await job.operator.stop_job(damaged.job_id)
    for path in list_version_directories(damaged, 2):
        shutil.rmtree(path, ignore_errors=True)
    try:
        await assert_copy_is_skipped(job, original)
    finally:
        await job.operator.delete_job(damaged.job_id)


async def test_lost_version_records_of_another_job_prevent_no_withdrawal(create_job):
    damaged = await create_flagged_job(create_job)
    job, original = await release_copy(create_job)
    for flagged in (damaged, original):
        await run_rounds(flagged, [9])
    for _ in range(PAGE_SIZE):
        await job.operator.roll_back_job(damaged.job_id, 1)
    directories = list_version_directories(damaged, "pages")
    await wait_until(lambda: all(list(path.glob("*.gz")) for path in directories))
    try:
        for path in directories:
            shutil.rmtree(path, ignore_errors=True)
        await assert_copy_is_skipped(job, original)
    finally:
        await delete_jobs(job.operator, damaged.job_id)


async def test_slow_read_hides_no_flag_from_a_withdrawal(create_job):
    job, original = await release_copy(create_job)
    await run_rounds(original, [9])
    content = await job.operator.get_model(original.job_id, 2)
    directories = list_version_directories(original, 2)
    paths = [path for item in directories for path in item.glob(compute_digest(content))]
    assert paths
    # A read of a named pipe blocks until its last writer closes it.
    descriptors = []
    for path in paths:
        os.mkfifo(path.with_name("pipe"))
        descriptors.append(os.open(path.with_name("pipe"), os.O_RDWR))
        path.with_name("pipe").replace(path)
    withdrawal = asyncio.create_task(assert_copy_is_skipped(job, original))
    # The stall must exceed the 5 s for which one request waits.
    await asyncio.wait([withdrawal], timeout=6)
    for path, descriptor in zip(paths, descriptors, strict=True):
        path.with_name("file").write_bytes(content)
        path.with_name("file").replace(path)
        os.write(descriptor, content)
    for descriptor in descriptors:
        os.close(descriptor)
    await withdrawal
