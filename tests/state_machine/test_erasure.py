"""No unnoised sum outlives its use, on a coordinator's disk or in an aggregator's memory."""

import asyncio

import pytest

from rookfl.node.peers.tasks import GetCheckpoint, PutCheckpoint
from tests.state_machine.deletion_steps import run_command, run_device
from tests.state_machine.dependent_jobs import create_job, delete_job, read_jobs, stop_job
from tests.state_machine.devices import JOB_ID, History
from tests.state_machine.environment import Connection
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import PRIVATE_CONFIG


def start_devices(environment, job_id):
    history = History(job_id)
    return [asyncio.create_task(run_device(environment, history, str(n))) for n in range(8)]


def list_stored_digests(environment):
    hosts = environment.get_hosts("coordinator")
    return {blob_id.digest for host in hosts for blob_id in host.disk.blobs}


@pytest.mark.parametrize("has_late_write", [False, True])
def test_stop_during_a_publication_erases_its_sum_and_privacy_state(has_late_write):
    async def check_cluster(environment):
        await create_job(environment, "private", PRIVATE_CONFIG)
        hosts, interrupted = environment.get_hosts("coordinator"), asyncio.Future()
        for host in hosts:

            async def store_and_stop(job, publication, *_, host=host):
                replicator = host.service.replicator
                expected = await type(replicator).store_publication(replicator, job, publication)
                if publication.record.version == 2 and not interrupted.done():
                    await host.service.commands.set_state("private", "stop", "stopped")
                    interrupted.set_result((job, publication))
                return expected

            host.service.replicator.store_publication = store_and_stop
        tasks = start_devices(environment, "private")
        job, publication = await interrupted
        for task in tasks:
            task.cancel()
        await asyncio.sleep(PRIVATE_CONFIG.privacy_audit_seconds + 10)
        if has_late_write:
            for digest, content in publication.blobs.items():
                hosts[0].disk.write_blob(job.create_blob_id(2, digest), content)
            await asyncio.sleep(30)
        record = publication.record
        assert not {record.sum_digest, record.privacy_digest} & list_stored_digests(environment)

        latest = (await read_jobs(environment))["private"].latest
        assert latest.version == 1
        assert set(latest.permanent_digests) <= list_stored_digests(environment)

    run_scenario(check_cluster)


def test_blobs_of_an_uncommitted_rollback_stay():
    async def check_cluster(environment):
        await create_job(environment, "private", PRIVATE_CONFIG)
        tasks, host = start_devices(environment, "private"), environment.get_hosts("coordinator")[0]
        while not (await read_jobs(environment))["private"].latest.version:  # noqa: ASYNC110
            await asyncio.sleep(0.1)
        await run_command(environment, "commands", "set_state", "private", "pause", "paused")
        await asyncio.sleep(20)
        store_publication = host.service.replicator.store_publication

        async def store_and_wait(job, publication, *_):
            expected = await store_publication(job, publication)
            await asyncio.sleep(60)
            assert len(publication.blobs) == 3
            assert all(
                job.create_blob_id(publication.record.version, digest) in host.disk.blobs
                for digest in publication.blobs
            )
            return expected

        host.service.replicator.store_publication = store_and_wait
        await host.process.spawn(host.service.commands.roll_back("private", "rollback", 0))
        for task in tasks:
            task.cancel()

    run_scenario(check_cluster)


def test_checkpoints_of_a_deleted_job_are_dropped(monkeypatch):
    checkpoints, call_peer = [], Connection.call

    async def record_checkpoint(self, peer_url, request):
        reply = await call_peer(self, peer_url, request)
        if isinstance(request, PutCheckpoint):
            checkpoints.append(request)
        return reply

    monkeypatch.setattr(Connection, "call", record_checkpoint)

    async def check_cluster(environment):
        tasks, hosts = start_devices(environment, JOB_ID), environment.get_hosts("aggregator")

        async def count_copies():
            requests = [GetCheckpoint(checkpoint.digest) for checkpoint in checkpoints]
            return sum(
                [bool(await h.service.handle_peer_request(r)) for h in hosts for r in requests]
            )

        while not await count_copies():  # noqa: ASYNC110
            await asyncio.sleep(0.01)
        for task in tasks:
            task.cancel()
        # No aggregator reads the job between its stop and its deletion.
        for host in hosts:
            host.process.pause()
        await stop_job(environment, JOB_ID)
        await delete_job(environment, JOB_ID)
        assert await count_copies()
        for host in hosts:
            host.process.resume()
        await asyncio.sleep(10)
        assert await count_copies() == 0

        await hosts[0].service.handle_peer_request(checkpoints[0])
        await asyncio.sleep(2)
        assert await count_copies() == 0

    run_scenario(check_cluster)
