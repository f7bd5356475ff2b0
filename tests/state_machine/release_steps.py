"""Release commands and reads on the virtual clock, with the methods of `OperatorClient`."""

import itertools

from msgspec import structs

from rookfl.core.settings.targeting import DeviceProfile, TargetingConfig
from rookfl.protocol.operator import NewRelease, Rollout, Withdrawal
from rookfl.storage.state import records
from tests.state_machine.deletion_steps import MODEL, run_command
from tests.state_machine.dependent_jobs import read_jobs
from tests.state_machine.schedule import CONFIG


class VirtualOperator:
    def __init__(self, environment):
        self._environment, self._numbers = environment, itertools.count(1)

    async def create_job(self, job_id, config=CONFIG, **targeting):
        """Each job has a model of its own."""
        model = {name: values + next(self._numbers) for name, values in MODEL.items()}
        if targeting:
            config = structs.replace(config, targeting=TargetingConfig(**targeting))
        await run_command(self._environment, "commands", "create_job", job_id, config, model)

    async def get_job(self, job_id):
        return (await read_jobs(self._environment))[job_id]

    async def stop_job(self, job_id):
        return await self._run_command("commands", "set_state", job_id, "stopped")

    async def continue_job(self, job_id):
        """Like a higher `max_version` for a finished job, without the rounds that finish it."""
        await self.change_record(job_id, lambda job: structs.replace(job, requested_state="paused"))

    async def change_record(self, job_id, change):
        host = self._environment.get_hosts("coordinator")[0]

        async def commit_change():
            job, key = change(await host.view.read_job(job_id)), records.JOB_PREFIX + job_id
            await host.view.commit(host.view.snapshot.get_expected(key), {key: job})

        await host.process.spawn(commit_change())

    async def update_config(self, job_id, changes):
        return await self._run_command("commands", "update_config", job_id, changes)

    async def release_version(self, job_id, version=0, skip_gate=True, **options):
        request = NewRelease(version, skip_gate=skip_gate, **options)
        return await self._run_command("releases", "release_version", job_id, request)

    async def extend_rollout(self, job_id, number, percentage):
        request = Rollout(number, percentage)
        return await self._run_command("releases", "extend_rollout", job_id, request)

    async def withdraw_release(self, job_id, number):
        return await self._run_command("releases", "withdraw_release", job_id, Withdrawal(number))

    async def read_release(self, phone):
        host = self._environment.rng.choice(self._environment.get_hosts("aggregator"))
        profile = DeviceProfile(phone.locale, phone.app_version)
        arguments = phone.job_id, phone.device_id, phone.saved_number, profile
        return await host.process.spawn(host.service.models.read_release(*arguments))

    async def _run_command(self, component, name, job_id, request):
        key = f"command-{next(self._numbers)}"
        await run_command(self._environment, component, name, job_id, key, request)
        return await self.get_job(job_id)
