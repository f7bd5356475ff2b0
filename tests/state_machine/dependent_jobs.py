"""Creates, stops and deletes jobs that depend on each other."""

from rookfl.core.config import JobConfig
from tests.state_machine.deletion_steps import MODEL, run_command
from tests.state_machine.schedule import CONFIG


async def create_job(environment, job_id, config: JobConfig = CONFIG):
    await run_command(environment, "commands", "create_job", job_id, config, MODEL)


async def stop_job(environment, job_id):
    await run_command(environment, "commands", "set_state", job_id, "stop", "stopped")


async def delete_job(environment, job_id):
    await run_command(environment, "retention", "delete_job", job_id, "delete")


async def read_jobs(environment):
    return (await environment.get_hosts("coordinator")[0].view.read()).jobs
