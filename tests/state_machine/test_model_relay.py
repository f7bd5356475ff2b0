"""Aggregators of one failure domain get a new model from the first of them."""

import asyncio

import pytest

from rookfl.aggregator import model_parts
from rookfl.core.records.identifiers import BlobId
from rookfl.node.peers.downloads import GetBlob, GetModelPart
from rookfl.tensors import compute_digest
from tests.state_machine import environment as environment_module
from tests.state_machine.devices import JOB_ID
from tests.state_machine.environment import Connection
from tests.state_machine.invited_fleet import run_fleet
from tests.state_machine.reduction_faults import flip_bit, refuse_request, withhold_reply
from tests.state_machine.scenarios import run_scenario
from tests.state_machine.schedule import CONFIG


@pytest.fixture(autouse=True)
def share_failure_domain(monkeypatch):
    monkeypatch.setattr(environment_module, "FAILURE_DOMAINS", {"aggregator-1": "aggregator-0"})


@pytest.mark.parametrize("fault", [None, "kill", "pause"])
def test_coordinator_is_asked_only_if_the_relay_fails(fault):
    async def check_cluster(environment):
        relay, client, _ = environment.get_hosts("aggregator")
        await asyncio.sleep(3)
        links = set()
        environment.message_listeners.append(lambda *link: links.add(link))
        if fault:
            getattr(relay.process, fault)()
        digest = client.view.snapshot.jobs[JOB_ID].latest.model_digest
        async with asyncio.timeout(1):
            content = await client.service.models.load_published_model(JOB_ID, digest)
        assert compute_digest(content) == digest
        targets = {target for source, target in links if source == client.name}
        assert any(target.startswith("coordinator") for target in targets) == bool(fault)

    run_scenario(check_cluster)


@pytest.mark.parametrize("fault", [None, flip_bit, refuse_request, withhold_reply])
def test_staged_model_is_fetched_whole_only_if_a_part_fails(monkeypatch, fault):
    monkeypatch.setattr(model_parts, "_MIN_PART_SIZE", 10)
    call, requests = Connection.call, []

    async def change_reply(connection, peer_url, request):
        if connection._name == "aggregator-1":
            requests.append(request)
        reply = await call(connection, peer_url, request)
        is_faulty = fault and reply and isinstance(request, GetModelPart)
        return await fault(request, reply) if is_faulty else reply

    async def check_fleet(fleet):
        fleet.add_devices(4 * CONFIG.cohort_size)
        job = await fleet.wait_for_version(3)
        digest = job.latest.model_digest
        for host in fleet.environment.get_hosts("aggregator"):
            content = await host.service.models.load_published_model(job.job_id, digest)
            assert compute_digest(content) == digest
        blob_id = BlobId(job.job_id, 3, digest)
        parts = [r for r in requests if isinstance(r, GetModelPart) and r.blob_id == blob_id]
        # Each of the two relays has several parts.
        assert parts[0].part_count > 2
        assert {part.index for part in parts} == set(range(parts[0].part_count))
        assert (GetBlob(blob_id) in requests) == bool(fault)

    monkeypatch.setattr(Connection, "call", change_reply)
    run_fleet(check_fleet)


def test_relay_serves_only_published_models():
    async def check_cluster(environment):
        relay = environment.hosts["aggregator-0"]
        record = relay.view.snapshot.jobs[JOB_ID].latest
        for version, digest in (0, record.manifest_digest), (1, record.model_digest):
            request = GetBlob(BlobId(JOB_ID, version, digest))
            assert await relay.service.handle_peer_request(request) == b""

    run_scenario(check_cluster)


def test_new_model_is_fetched_before_a_device_asks_for_it():
    async def check_cluster(environment):
        aggregator = environment.hosts["aggregator-1"]
        await environment.hosts["coordinator-0"].service.commands.roll_back(JOB_ID, "key", 0)
        await asyncio.sleep(1)
        record = aggregator.view.snapshot.jobs[JOB_ID].latest
        assert aggregator.service.models._caches._get_cache(JOB_ID).load_model.cache_contains(
            BlobId(JOB_ID, 1, record.model_digest), record.model_size
        )

    run_scenario(check_cluster)
