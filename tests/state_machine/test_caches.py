"""What an aggregator keeps of earlier rounds."""

import asyncio

from rookfl.tensors import compute_digest
from tests.state_machine.devices import JOB_ID, Device, History
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import DEVICE_COUNT


def test_old_versions_are_evicted_and_still_served():
    async def check_cluster(environment):
        host, history = environment.get_hosts("aggregator")[0], History()
        devices = [Device(environment, history, str(index)) for index in range(DEVICE_COUNT)]
        tasks = [asyncio.create_task(device.run()) for device in devices]
        while host.view.snapshot.jobs[JOB_ID].latest.version < 6:
            await host.view.events.changed.wait()
        for task in tasks:
            task.cancel()
        caches = host.service.check_ins._caches._get_cache(JOB_ID)
        assert caches.load_model.cache_info().currsize <= 2
        assert host.service.check_ins._caches.rounds.load_round.cache_info().currsize <= 1
        digest = host.view.snapshot.jobs[JOB_ID].recent_versions[0].model_digest
        model = await environment.send(
            host.name,
            host.name,
            lambda: host.service.models.load_published_model(JOB_ID, digest),
            9,
        )
        assert compute_digest(model) == digest

    run_scenario(check_cluster)
