"""Gives a job the version numbers, round IDs and release numbers that follow a restore."""

from rookfl.cluster.backup.restore import restore_job
from rookfl.cluster.backup.saving import back_up_job


async def delete_and_restore_job(job, directory):
    """Return the latest version of the restored job, which is running."""
    await back_up_job(job.operator, job.job_id, directory)
    await job.operator.stop_job(job.job_id)
    await job.operator.delete_job(job.job_id)
    await restore_job(job.operator, job.job_id, directory)
    return (await job.operator.resume_job(job.job_id)).latest.version
