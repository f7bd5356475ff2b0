"""A job's work follows `Snapshot.get_job_assignment`, on the virtual clock."""

import asyncio

from msgspec import structs

from rookfl.core.rounds.nodes import get_node_name
from rookfl.storage.state.snapshot import Snapshot
from tests.state_machine.environment import Connection
from tests.state_machine.round_steps import (
    JOB_ID,
    assert_round_publishes,
    open_round,
    read_snapshot,
    upload_updates,
)
from tests.state_machine.scenarios import run_scenario

UNASSIGNED_NAME = "aggregator-1"


def test_unassigned_aggregator_gets_no_shard_checkpoint_or_request_of_the_job(monkeypatch):
    get_job_assignment, call = Snapshot.get_job_assignment, Connection.call
    requests, head_instances = [], set()

    def get_smaller_assignment(snapshot, job_id):
        assignment = get_job_assignment(snapshot, job_id)
        nodes = {k: n for k, n in assignment.aggregators.items() if n.name != UNASSIGNED_NAME}
        return structs.replace(assignment, aggregators=nodes) if job_id == JOB_ID else assignment

    def record_call(connection, peer_url, request):
        if peer_url == UNASSIGNED_NAME:
            requests.append(request)
        return call(connection, peer_url, request)

    async def check_cluster(environment):
        def record_heads(*_):
            for head in read_snapshot(environment).shard_heads.get(JOB_ID, ()):
                head_instances.update([head.owner, *head.holders])

        environment.write_listeners.append(record_heads)
        devices = await open_round(environment)
        await upload_updates(environment, devices)
        await assert_round_publishes(environment)
        await asyncio.sleep(30)

    monkeypatch.setattr(Snapshot, "get_job_assignment", get_smaller_assignment)
    monkeypatch.setattr(Connection, "call", record_call)
    run_scenario(check_cluster)
    assert set(map(get_node_name, head_instances)) == {"aggregator-0", "aggregator-2"}
    assert requests
    assert [request for request in requests if JOB_ID in repr(request)] == []
