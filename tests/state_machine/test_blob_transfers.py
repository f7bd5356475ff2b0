"""Many versions that wait for the same coordinators are stored in turn, on the virtual clock."""

import asyncio
from collections import Counter

import pytest

from rookfl.coordinator.replication import replicator
from rookfl.core.records.identifiers import BlobId
from rookfl.core.versions.publication import Publication
from rookfl.node.peers.downloads import GetBlob
from rookfl.node.peers.lifecycle import PutBlob
from rookfl.protocol.errors import UnavailableError
from rookfl.tensors import compute_digest
from tests.state_machine import environment as environment_module
from tests.state_machine.devices import JOB_ID
from tests.state_machine.environment import ETCD, NODE_TIMEOUT_SECONDS, Connection
from tests.state_machine.scenarios import get_leader_host, run_scenario

VERSION_COUNT = 24


@pytest.fixture(autouse=True)
def treat_versions_as_large(monkeypatch):
    monkeypatch.setattr(replicator, "_MIN_QUEUED_SIZE", 0)


@pytest.fixture
def blob_counts(monkeypatch):
    """The number of `PutBlob` requests by peer URL."""
    call, counts = Connection.call, Counter()

    async def count_blobs(connection, peer_url, request):
        counts[peer_url] += isinstance(request, PutBlob)
        return await call(connection, peer_url, request)

    monkeypatch.setattr(Connection, "call", count_blobs)
    return counts


async def disconnect_follower(environment, names):
    """Return the leader, a connected follower, and one that reaches none of `names`."""
    leader = get_leader_host(environment)
    connected, disconnected = (h for h in environment.get_hosts("coordinator") if h is not leader)
    environment.blocked_links |= {(disconnected.name, name) for name in names}
    await asyncio.sleep(2 * NODE_TIMEOUT_SECONDS)
    assert disconnected.view.node.instance not in leader.view.snapshot.live_nodes
    return leader, connected, disconnected


async def store_versions(leader, count):
    job, blob_replicator = leader.view.snapshot.jobs[JOB_ID], leader.service.replicator
    blobs = await blob_replicator.read_blobs(JOB_ID, job.latest, job.latest.digests)
    publication = Publication(job.latest, blobs)
    calls = (blob_replicator.store_publication(job, publication) for _ in range(count))
    return await asyncio.gather(*calls)


def test_slow_majority_stores_every_version_and_a_dead_coordinator_gets_no_blob(
    monkeypatch, blob_counts
):
    async def check_cluster(environment):
        names = [ETCD, *environment.hosts]
        leader, follower, dead = await disconnect_follower(environment, names)
        write_blob, disk = follower.service.replicator.write_local_blob, asyncio.Lock()

        async def write_slowly(blob_id, content):
            async with disk:
                await asyncio.sleep(NODE_TIMEOUT_SECONDS / 4)
            await write_blob(blob_id, content)

        monkeypatch.setattr(follower.service.replicator, "write_local_blob", write_slowly)
        blob_counts.clear()
        for expected in await store_versions(leader, VERSION_COUNT):
            assert {key.rpartition("/")[2] for key in expected} == {leader.name, follower.name}
        digests = leader.view.snapshot.jobs[JOB_ID].latest.digests
        assert blob_counts[follower.name] == VERSION_COUNT * len(set(digests))
        assert blob_counts[dead.name] == 0

    run_scenario(check_cluster)


def test_coordinator_without_heartbeats_still_completes_a_majority():
    async def check_cluster(environment):
        leader, follower, silent = await disconnect_follower(environment, [ETCD])
        environment.blocked_links.add((leader.name, follower.name))
        [expected] = await store_versions(leader, 1)
        assert {key.rpartition("/")[2] for key in expected} == {leader.name, silent.name}

    run_scenario(check_cluster)


@pytest.mark.parametrize("has_heartbeats", [False, True])
def test_queue_of_an_unreachable_coordinator_does_not_delay_retries(blob_counts, has_heartbeats):
    async def check_cluster(environment):
        leader = get_leader_host(environment)
        follower, silent = (h for h in environment.get_hosts("coordinator") if h is not leader)
        names = [leader.name] if has_heartbeats else [leader.name, ETCD]
        environment.blocked_links |= {(silent.name, name) for name in names}
        follower.disk.failing_job_id = JOB_ID

        async def check_failure():
            with pytest.raises(UnavailableError):
                await store_versions(leader, 1)

        blob_counts.clear()
        await asyncio.gather(*(check_failure() for _ in range(VERSION_COUNT)))
        # Each further pair of transfers would have cost the versions behind it a timeout.
        digests = leader.view.snapshot.jobs[JOB_ID].latest.digests
        assert blob_counts[silent.name] == 2 * len(set(digests))
        environment.blocked_links.clear()
        for expected in await store_versions(leader, VERSION_COUNT):
            assert {key.rpartition("/")[2] for key in expected} == {leader.name, silent.name}

    run_scenario(check_cluster)


@pytest.mark.parametrize("fault", ["disk", "link"])
def test_artifact_needs_only_a_majority_of_the_running_coordinators(fault):
    async def check_cluster(environment):
        leader = get_leader_host(environment)
        follower, faulty = (h for h in environment.get_hosts("coordinator") if h is not leader)

        async def store_content(content):
            blob_id = BlobId(JOB_ID, 0, compute_digest(content))
            await leader.service.replicator.store_on_live(blob_id, content)
            return [host.disk.read_blob(blob_id) == content for host in (leader, follower, faulty)]

        assert await store_content(b"first") == [True, True, True]
        if fault == "disk":
            faulty.disk.is_full = True
        else:
            environment.blocked_links.add((leader.name, faulty.name))
        assert await store_content(b"second") == [True, True, False]
        follower.disk.is_full = True
        with pytest.raises(UnavailableError, match=f"no majority.*{follower.name}"):
            await store_content(b"third")

    run_scenario(check_cluster)


@pytest.mark.parametrize("shares_domain", [False, True])
def test_blob_is_fetched_from_the_leader_only_within_its_failure_domain(monkeypatch, shares_domain):
    call, peer_urls = Connection.call, []

    async def record_fetch(connection, peer_url, request):
        if isinstance(request, GetBlob) and connection._name.startswith("coordinator"):
            peer_urls.append(peer_url)
        return await call(connection, peer_url, request)

    async def check_cluster(environment):
        snapshot = get_leader_host(environment).view.snapshot
        leader, follower, other = snapshot.rank_coordinators(JOB_ID)
        host = environment.hosts[other.name]
        if shares_domain:
            monkeypatch.setitem(environment_module.FAILURE_DOMAINS, other.name, leader.name)
            host.process.kill()
            environment.start_host(host)
            await asyncio.sleep(3 * NODE_TIMEOUT_SECONDS)
        monkeypatch.setattr(Connection, "call", record_fetch)
        job = snapshot.jobs[JOB_ID]
        await host.service.replicator.fetch_blob(job.create_blob_id(0, job.latest.model_digest))

        assert peer_urls == [leader.name if shares_domain else follower.name]

    run_scenario(check_cluster)
