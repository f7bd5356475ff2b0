"""A damaged record deletes no blob, and only verified blobs let a coordinator be removed."""

import asyncio

import pytest
from msgspec import structs

from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import VersionRecord
from rookfl.node.peers.lifecycle import AwaitCatchUp
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.blobs import PAGES_VERSION
from rookfl.storage.state import records
from rookfl.storage.state.versions import PAGE_SIZE
from tests.state_machine.concurrent_jobs import run_jobs, wait_for_versions
from tests.state_machine.deletion_steps import run_command
from tests.state_machine.devices import JOB_ID
from tests.state_machine.scenarios import run_scenario

JOB_KEY, VERSION_KEY = records.JOB_PREFIX + JOB_ID, records.format_version_key(JOB_ID, 1)
SCRUB_SECONDS = 60


async def publish_versions(environment):
    """Return the coordinators, once version 1 is too old to be in the job's record."""
    async with run_jobs(environment, JOB_ID):
        await wait_for_versions(environment, JOB_ID, 6)
    await asyncio.sleep(SCRUB_SECONDS)
    return environment.get_hosts("coordinator")


async def restart_hosts(environment, hosts):
    for host in hosts:
        host.process.kill()
        environment.start_host(host)
        await asyncio.sleep(10)


@pytest.mark.parametrize("has_checksum", [True, False])
def test_damaged_version_record_deletes_no_model(has_checksum):
    async def check_cluster(environment):
        hosts = await publish_versions(environment)
        content = environment.values[VERSION_KEY]
        record = records.decode_record(content, VersionRecord)
        content = content if has_checksum else records.encode_record(record)
        environment.values[VERSION_KEY] = content.replace(record.model_digest.encode(), b"0" * 64)
        await asyncio.sleep(SCRUB_SECONDS)

        assert all(record.model_digest in host.disk.list_blobs(JOB_ID, 1) for host in hosts)
        if has_checksum:
            job = await hosts[0].view.read_job(JOB_ID)
            with pytest.raises(UnavailableError, match="damaged version record"):
                await hosts[0].service.replicator.versions.read_version(job, 1)

    run_scenario(check_cluster)


@pytest.mark.parametrize("field_name", ["generation", "first_model_version"])
def test_damaged_job_record_deletes_no_model_and_is_read_again(field_name):
    async def check_cluster(environment):
        hosts = await publish_versions(environment)
        await hosts[0].service.commands.set_state(JOB_ID, "stop", "stopped")
        await asyncio.sleep(SCRUB_SECONDS)
        expected, content = set(hosts[0].disk.blobs), environment.values[JOB_KEY]
        name = field_name.encode()
        environment.values[JOB_KEY] = content.replace(name + b"\x00", name + b"\x04")
        assert environment.values[JOB_KEY] != content
        await restart_hosts(environment, hosts)
        assert all(host.disk.blobs.keys() >= expected for host in hosts)

        environment.values[JOB_KEY] = content
        await asyncio.sleep(SCRUB_SECONDS)
        assert all(JOB_ID in host.view.snapshot.jobs for host in hosts)

    run_scenario(check_cluster)


def test_generation_without_a_tombstone_deletes_no_model():
    async def check_cluster(environment):
        hosts = await publish_versions(environment)
        expected, job = hosts[0].disk.list_blobs(JOB_ID, 0), hosts[0].view.snapshot.jobs[JOB_ID]
        await hosts[0].view.commit({}, {JOB_KEY: structs.replace(job, generation=1)})
        await asyncio.sleep(SCRUB_SECONDS)
        assert all(host.disk.list_blobs(JOB_ID, 0) == expected for host in hosts)

    run_scenario(check_cluster)


def test_coordinator_has_not_caught_up_on_an_undecodable_job():
    async def check_cluster(environment):
        host = environment.get_hosts("coordinator")[0]
        assert await host.service.handle_peer_request(AwaitCatchUp()) == b""
        await host.view.commit({}, {JOB_KEY: "truncated"})
        assert await host.service.handle_peer_request(AwaitCatchUp()) == JOB_ID.encode()

    run_scenario(check_cluster)


def test_emptied_disk_gets_the_model_of_a_version_without_a_record():
    async def check_cluster(environment):
        host = (await publish_versions(environment))[0]
        record = records.decode_record(environment.values.pop(VERSION_KEY), VersionRecord)
        host.disk.blobs.clear()
        await restart_hosts(environment, [host])
        await asyncio.sleep(SCRUB_SECONDS)

        assert host.view.is_ready
        assert record.model_digest in host.disk.list_blobs(JOB_ID, 1)

    run_scenario(check_cluster)


@pytest.mark.parametrize(
    ("is_page_lost", "restart_count"), [(False, 0), (False, 2), (True, 0), (True, 2)]
)
def test_confirmed_loss_leaves_the_survivors_of_an_outage_ready(is_page_lost, restart_count):
    async def check_cluster(environment):
        *survivors, stopped = hosts = await publish_versions(environment)
        record = records.decode_record(environment.values[VERSION_KEY], VersionRecord)
        blob_id = BlobId(JOB_ID, 1, record.model_digest)
        if is_page_lost:
            for index in range(PAGE_SIZE + 10):
                await run_command(environment, "commands", "roll_back", JOB_ID, f"key-{index}", 1)
            await asyncio.sleep(SCRUB_SECONDS)
            [blob_id] = (key for key in stopped.disk.blobs if key.version == PAGES_VERSION)
        for host in hosts:
            del host.disk.blobs[blob_id]
        if is_page_lost:
            # Only a start lists the blobs of a lost page.
            await restart_hosts(environment, hosts)
        await asyncio.sleep(SCRUB_SECONDS)
        stopped.process.kill()
        await restart_hosts(environment, survivors[:restart_count])
        await asyncio.sleep(SCRUB_SECONDS)

        for host in survivors:
            await host.process.spawn(host.service._recovery.check_history())
        assert not any(host.view.status.lacks_blobs for host in survivors)

    run_scenario(check_cluster)
