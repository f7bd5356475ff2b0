"""One node cannot use the key holders, and the other nodes can."""

import asyncio
import socket
import tomllib

import pytest

from rookfl.core.rounds.nodes import Leader, Node
from rookfl.storage.etcd.transactions import Transaction
from rookfl.storage.state import records
from testkit.jobs import WAIT_TIMEOUT_SECONDS, Job
from testkit.operations import connect_store
from testkit.secure_jobs import MODEL, create_secure_config, publish_round
from tests.integration.node.observation import change_node_files


@pytest.mark.parametrize(
    ("role", "cut_count"), [("coordinator", 4), ("aggregator", 4), ("coordinator", 1)]
)
async def test_node_without_key_holders_loses_its_work(role, cut_count, create_cluster, transport):
    cluster = await asyncio.to_thread(create_cluster, coordinator_count=3, use_key_holders=True)
    job = Job(cluster, transport)
    await job.create(create_secure_config(4, 4), MODEL)
    await publish_round(job, 1)
    name = f"{role}-0"
    holders = tomllib.loads((cluster.directory / name / "node.toml").read_text())["key_holders"]
    with socket.socket() as closed_socket:
        closed_socket.bind(("127.0.0.1", 0))
        url = f"http://127.0.0.1:{closed_socket.getsockname()[1]}"
        holders[:cut_count] = [item | {"url": url} for item in holders[:cut_count]]
        change_node_files(cluster, [name], key_holders=holders)
        await asyncio.to_thread(cluster.stop_node, name)
        await asyncio.to_thread(cluster.start)
        if role == "coordinator":
            await appoint_leader(cluster, name)
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            while True:
                status = await job.operator.get_cluster()
                impairments = {node.name: node.impairment for node in status.nodes}
                if impairments.pop(name) and status.leader != name:
                    break
                await asyncio.sleep(0.2)
        assert not any(impairments.values())
        await publish_round(job, 2)


async def appoint_leader(cluster, name):
    async with connect_store(cluster) as store:
        node = records.decode_record(await store.read_value(records.NODE_PREFIX + name), Node)
        leader = records.encode_record(Leader(1000, node.instance))
        await store.transact(Transaction(records.LEADER_KEY, puts={records.LEADER_KEY: leader}))
