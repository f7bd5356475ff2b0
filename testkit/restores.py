"""Gives a job the version numbers, round IDs and release numbers that follow a restore."""

from rookfl.cluster.backup.restore import restore_job
from rookfl.cluster.backup.saving import back_up_job
from testkit.jobs import create_config
from testkit.operations import delete_job


async def delete_and_restore_job(job, directory):
    """Return the latest version of the restored job, which is running."""
    await back_up_job(job.operator, job.job_id, directory)
    await job.operator.stop_job(job.job_id)
    await job.operator.delete_job(job.job_id)
    await restore_job(job.operator, job.job_id, directory)
    return (await job.operator.resume_job(job.job_id)).latest.version


async def replace_saved_job(job, directory):
    """Back up `job`, and give its ID to a new job with the same version 0 and five more."""
    await back_up_job(job.operator, job.job_id, directory)
    await delete_job(job)
    await job.create(create_config(1, 1))
    for _ in range(5):
        await job.operator.roll_back_job(job.job_id, 0)
