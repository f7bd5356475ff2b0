"""Restores one of two jobs that depend on each other."""

from rookfl.cluster.backup.restore import restore_job
from rookfl.cluster.backup.saving import back_up_job
from testkit.operations import delete_job
from tests.integration.coordinator.blobs import publish_versions


async def restore_first_of_cyclic_jobs(create_job, directory):
    """The restored job has released its version 0, and then versions 1 and 2 of the absent one.

    `directory / "old"` has a backup of the absent job without those two.
    """
    job, source = await create_job(1, 1, {"a": [7, 8], "b": [9]}), await create_job(1, 1)
    await back_up_job(job.operator, source.job_id, directory / "old")
    await publish_versions(source, 2)
    await job.operator.release_version(job.job_id, 0, skip_gate=True)
    for version in (1, 2):
        await job.operator.release_version(
            job.job_id, version, source_job_id=source.job_id, skip_gate=True
        )
    await job.operator.release_version(source.job_id, 0, source_job_id=job.job_id, skip_gate=True)
    for item in (job, source):
        await back_up_job(job.operator, item.job_id, directory)
    for item, number in (job, 3), (job, 4), (job, 5), (source, 1):
        await job.operator.withdraw_release(item.job_id, number)
    for item in (job, source):
        await delete_job(item)
    await restore_job(job.operator, job.job_id, directory, served_release=3)
    return job, source
