"""Runs several jobs on one cluster."""

import asyncio
import contextlib

from tests.state_machine.devices import JOB_ID, Device, History
from tests.state_machine.environment import decode_snapshot
from tests.state_machine.schedule import DEVICE_COUNT, create_job


def get_snapshot(environment):
    return decode_snapshot(dict(sorted(environment.values.items())))


def get_job(environment, job_id=JOB_ID):
    return get_snapshot(environment).jobs[job_id]


async def wait_for_versions(environment, job_id, count):
    view = environment.get_hosts("coordinator")[0].view
    version = get_job(environment, job_id).latest.version + count
    while get_job(environment, job_id).latest.version < version:
        await view.events.changed.wait()


@contextlib.asynccontextmanager
async def run_jobs(environment, *job_ids, config=None):
    async with asyncio.TaskGroup() as task_group:
        tasks = []
        for job_id in job_ids:
            await create_job(environment, job_id, config)
            history = History(job_id)
            devices = [Device(environment, history, str(index)) for index in range(DEVICE_COUNT)]
            tasks += [task_group.create_task(device.run()) for device in devices]
        yield
        for task in tasks:
            task.cancel()
