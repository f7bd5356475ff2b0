"""`rookfl job` reads the settings that wait for the end of a round."""

from msgspec import UNSET

from testkit.deployment import run_rookfl


async def test_status_and_wait_use_the_pending_settings(cluster, create_job):
    job = await create_job(cohort_size=1, quorum=1, max_version=1, check_in_period_seconds=UNSET)
    await job.open_round()

    async def run_job_command(name, *arguments, expected_code=0):
        command = "job", name, job.job_id, f"--cluster={cluster.directory}", *arguments
        return await run_rookfl(*command, expected_code=expected_code)

    output = await run_job_command(
        "update", "--set=max_version=5", "--set=check_in_period_seconds=0"
    )
    assert "check_in_period_seconds" in output.partition("Changes")[2]
    output = await run_job_command("wait", "--timeout=0.2", expected_code=1)
    assert "version 5 was not published" in output
    await job.operator.stop_job(job.job_id)
