"""Tells this node's partition from the key holders from a failure of the holders themselves."""

import asyncio
import logging

from rookfl.core.masking.descriptor import HOLDER_COUNT, HOLDER_QUORUM
from rookfl.core.placement.leadership import is_better_leader
from rookfl.core.records.health import NodeHealth
from rookfl.core.rounds.nodes import Heartbeat
from rookfl.node.key_holders.monitor import KeyHolderMonitor
from rookfl.node.reachability import is_leader_partitioned
from rookfl.storage.state.view import ClusterView

logger = logging.getLogger(__name__)

_POLL_SECONDS = 0.5
# Nodes notice a holder's own failure or recovery within this time of each other.
_EVIDENCE_SECONDS = 10.0


async def report_isolation(view: ClusterView, monitor: KeyHolderMonitor) -> None:
    """Run `monitor`, and keep its part of the node's heartbeat current."""
    status, get_time = view.status, asyncio.get_running_loop().time
    last_equal_time = get_time()
    async with asyncio.TaskGroup() as tasks:
        tasks.create_task(monitor.run())
        while True:
            await asyncio.sleep(_POLL_SECONDS)
            holders, snapshot = monitor.list_statuses(), view.snapshot
            ready_count = sum(item.is_ready for item in holders)
            # A partitioned coordinator cannot lead, so it must not count against the others.
            can_serve = not is_leader_partitioned(snapshot, view.node)
            status.reaches_key_holders = ready_count >= HOLDER_QUORUM and can_serve
            status.reaches_all_key_holders = ready_count == HOLDER_COUNT and can_serve
            nodes = snapshot.get_ready_nodes(view.node.role).values()
            peers = [snapshot.heartbeats[node.name] for node in nodes]
            if ready_count >= HOLDER_QUORUM:
                # The leader collects a round's keys, and only one with all of them survives a loss.
                lacks_key = view.node.role == "coordinator" and ready_count < HOLDER_COUNT
                is_worse = lacks_key and any(_is_successor(peer, status.health) for peer in peers)
            else:
                has_holders = len(holders) == HOLDER_COUNT
                is_worse = has_holders and any(peer.reaches_key_holders for peer in peers)
            last_equal_time = last_equal_time if is_worse else get_time()
            is_isolated = get_time() > last_equal_time + _EVIDENCE_SECONDS
            if is_isolated and not status.lacks_key_holders:
                logger.warning("this node does not reach the key holders, and its peers do")
            status.lacks_key_holders = is_isolated


def _is_successor(peer: Heartbeat, health: NodeHealth | None) -> bool:
    """Whether `peer` reaches every holder, and would not hand over to a node with `health`."""
    would_hand_over = health and peer.health and is_better_leader(health, peer.health)
    return peer.reaches_all_key_holders and not would_hand_over
