"""Only a coordinator that can lead counts against a leader that lacks one key holder."""

import asyncio
from types import SimpleNamespace

import pytest

from rookfl.core.records.health import LOSSY, NodeHealth
from rookfl.core.rounds.nodes import Node
from rookfl.node.key_holders import isolation
from rookfl.storage.state.local_status import LocalStatus
from rookfl.storage.state.snapshot import Snapshot

PEER = Node("peer", "peer:1", "coordinator", "domain", "http://peer", "http://peer")
AGGREGATOR = Node("a", "a:1", "aggregator", "domain", "http://a", "http://a")
HEALTH = NodeHealth(commit_seconds=0.002)


async def update_status(status, ready_count, snapshot):
    """Run `report_isolation` until it has polled `ready_count` ready holders."""
    has_polled = asyncio.Event()

    def list_statuses():
        has_polled.set()
        return [SimpleNamespace(is_ready=index < ready_count) for index in range(4)]

    view = SimpleNamespace(status=status, snapshot=snapshot, node=PEER)
    monitor = SimpleNamespace(run=has_polled.wait, list_statuses=list_statuses)
    async with asyncio.TaskGroup() as tasks:
        task = tasks.create_task(isolation.report_isolation(view, monitor))
        await has_polled.wait()
        task.cancel()


@pytest.mark.parametrize(
    ("peer_health", "is_peer_partitioned", "is_impairment_expected"),
    [
        (None, False, True),
        (HEALTH, False, True),
        (NodeHealth(commit_seconds=0.3), False, False),
        (NodeHealth(LOSSY, commit_seconds=0.002), False, False),
        (HEALTH, True, False),
    ],
)
async def test_peer_with_all_holders_counts_only_if_it_can_lead(
    monkeypatch, peer_health, is_peer_partitioned, is_impairment_expected
):
    monkeypatch.setattr(isolation, "_POLL_SECONDS", 0.01)
    monkeypatch.setattr(isolation, "_EVIDENCE_SECONDS", 0.5)
    clock = SimpleNamespace(now=1000.0)

    async def advance_clock(seconds):
        await asyncio.sleep(seconds)
        clock.now += 1

    loop = SimpleNamespace(time=lambda: clock.now)
    fake_asyncio = SimpleNamespace(
        TaskGroup=asyncio.TaskGroup, sleep=advance_clock, get_running_loop=lambda: loop
    )
    monkeypatch.setattr(isolation, "asyncio", fake_asyncio)
    status, peer_status = LocalStatus(health=HEALTH), LocalStatus(health=peer_health)
    if is_peer_partitioned:
        peer_status.unreachable_instances.add(AGGREGATOR.instance)
    heartbeats = {PEER.name: peer_status.create_heartbeat(PEER.instance, 0.0, True)}
    live_nodes = {node.instance: node for node in (PEER, AGGREGATOR)}

    await update_status(peer_status, 4, Snapshot(heartbeats=heartbeats, live_nodes=live_nodes))
    heartbeats = {PEER.name: peer_status.create_heartbeat(PEER.instance, 0.0, True)}
    snapshot = Snapshot(heartbeats=heartbeats, live_nodes={PEER.instance: PEER})
    await update_status(status, 3, snapshot)

    assert status.lacks_key_holders == is_impairment_expected
