"""After a site's loss, nodes that do not work for a job answer many of its devices."""

import asyncio

import pytest

from rookfl.core.records.identifiers import BlobId
from rookfl.node.peers.downloads import FindEntry, GetBlob
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.storage.state.snapshot import Snapshot
from tests.state_machine.environment import Connection
from tests.state_machine.reduction_faults import refuse_request, withhold_reply
from tests.state_machine.round_steps import (
    JOB_ID,
    open_round,
    read_snapshot,
    upload_updates,
    wait_until,
)
from tests.state_machine.scenarios import run_scenario

UNASSIGNED_NAME = "aggregator-1"


@pytest.mark.parametrize("fault", [None, refuse_request, withhold_reply])
def test_unassigned_node_fetches_a_manifest_only_if_the_jobs_aggregator_fails(monkeypatch, fault):
    call, request_types = Connection.call, set()

    def get_other_aggregators(snapshot, _):
        return {k: n for k, n in snapshot.live_aggregators.items() if n.name != UNASSIGNED_NAME}

    async def change_reply(connection, peer_url, request):
        if connection._name == UNASSIGNED_NAME:
            request_types.add(type(request))
        reply = await call(connection, peer_url, request)
        return await fault(request, reply) if fault and isinstance(request, FindEntry) else reply

    async def check_cluster(environment):
        devices = await open_round(environment, quorum=2)
        receipts = await upload_updates(environment, devices[1:])
        await wait_until(lambda: read_snapshot(environment).jobs[JOB_ID].latest.version)
        monkeypatch.setattr(Connection, "call", change_reply)
        updates = environment.hosts[UNASSIGNED_NAME].service.updates

        async def get_status(index, assignment):
            ticket = await updates.verify_device_ticket(JOB_ID, str(index), assignment.ticket)
            return await updates.get_status(ticket)

        assert [await get_status(*device) for device in devices[1:]] == receipts
        with pytest.raises(RefusalError) as refusal:
            await get_status(*devices[0])
        assert refusal.value.code == ErrorCode.STALE_BASE
        assert (GetBlob in request_types) == bool(fault)

    monkeypatch.setattr(Snapshot, "_get_assigned_aggregators", get_other_aggregators)
    run_scenario(check_cluster)


@pytest.mark.parametrize("is_manifest", [False, True])
def test_only_a_large_fetch_that_loses_its_hedge_is_cancelled(monkeypatch, is_manifest):
    """A cancellation closes the connection, and the next one costs the busy node a handshake."""
    call, started_urls, finished_urls = Connection.call, [], []

    async def call_slowly(connection, peer_url, request):
        if not isinstance(request, GetBlob):
            return await call(connection, peer_url, request)
        started_urls.append(peer_url)
        await asyncio.sleep(0.8)
        finished_urls.append(peer_url)
        return await call(connection, peer_url, request)

    async def check_cluster(environment):
        host = environment.hosts["aggregator-0"]
        await asyncio.sleep(3)
        [job] = host.view.snapshot.jobs.values()
        monkeypatch.setattr(Connection, "call", call_slowly)
        record = job.latest
        digest = record.manifest_digest if is_manifest else record.model_digest
        size = 0 if is_manifest else record.model_size
        await host.service.artifacts.fetch_file(BlobId(job.job_id, 0, digest), size)
        await asyncio.sleep(2)
        assert (len(started_urls), len(finished_urls)) == (2, 2 if is_manifest else 1)

    run_scenario(check_cluster)
