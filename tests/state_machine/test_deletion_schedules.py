"""A job is deleted and created again while devices train, nodes fail and messages arrive late."""

import asyncio
import itertools

import pytest
from msgspec import structs

from rookfl.aggregator.checkin.handler import Target
from rookfl.core.config import RetentionConfig
from rookfl.core.versions.verification import verify_version
from rookfl.protocol.device import CheckIn, Pending, Rejection
from tests.state_machine import faults
from tests.state_machine.deletion_steps import MODEL, run_command, run_device
from tests.state_machine.devices import JOB_ID, History
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import CONFIG, DEVICE_COUNT

RETAINING_CONFIG = structs.replace(CONFIG, retention=RetentionConfig(4, 1), max_version=7)


@pytest.mark.parametrize("seed", range(12))
def test_disks_end_with_exactly_the_last_generation(seed):
    async def check_cluster(environment):
        environment.rng.seed(seed)
        environment.anomaly_rate, history, loop = 0.02, History(), asyncio.get_running_loop()
        end_time, keys = loop.time() + 30, map(str, itertools.count())
        tasks = [
            asyncio.create_task(run_device(environment, history, str(index)))
            for index in range(DEVICE_COUNT)
        ]

        async def recreate_job():
            while loop.time() < end_time:
                await asyncio.sleep(environment.rng.uniform(0, 10))
                await run_command(
                    environment, "commands", "set_state", JOB_ID, next(keys), "stopped"
                )
                await run_command(environment, "retention", "delete_job", JOB_ID, next(keys))
                await run_command(
                    environment, "commands", "create_job", JOB_ID, RETAINING_CONFIG, MODEL
                )

        roles = ["coordinator", "aggregator"]
        injectors = [faults.inject_faults(environment, role, end_time, True) for role in roles]
        await asyncio.gather(recreate_job(), *injectors)
        environment.anomaly_rate, hosts = 0, environment.get_hosts("coordinator")
        await asyncio.sleep(10)
        while not (job := await hosts[0].view.read_job(JOB_ID)).is_finished:
            assert not any(task.done() for task in tasks)
            await asyncio.sleep(1)
        for task in tasks:
            task.cancel()
        await asyncio.sleep(15)

        records = await hosts[0].service.replicator.versions.read_all_versions(job)
        assert (job.state, len(records), job.generation > 0) == ("finished", 8, True)
        expected = {
            job.create_blob_id(record.version, digest)
            for record in records
            for digest in job.get_retained_digests(record)
        }
        for host in hosts:
            assert {item for item in host.disk.blobs if item.digest != "progress"} == expected
        blobs = {item.digest: hosts[0].disk.blobs[item] for item in expected}
        results = [verify_version(b, a, blobs) for a, b in itertools.pairwise(records)]
        assert all(result.is_rederived for result in results[-3:])

    run_scenario(check_cluster)


def test_stale_snapshot_does_not_refuse_devices_of_the_next_generation():
    async def check_cluster(environment):
        await run_command(environment, "commands", "set_state", JOB_ID, "stop", "stopped")
        host = environment.get_hosts("aggregator")[0]
        stale_snapshot = await host.view.read()
        await run_command(environment, "retention", "delete_job", JOB_ID, "delete")
        await run_command(environment, "commands", "create_job", JOB_ID, CONFIG, MODEL)

        async def get_stale_job(job_id):
            return stale_snapshot.jobs[job_id]

        host.view.get_job = get_stale_job
        target = Target(JOB_ID, JOB_ID, "device", CheckIn())
        reply = await host.service.check_ins.wait_for_reply(target)
        assert isinstance(reply, Pending | Rejection)

    run_scenario(check_cluster)
