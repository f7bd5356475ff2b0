"""Tells a node's network partition from the failure of one job."""

import asyncio
import contextlib
import math
from collections.abc import Callable

from rookfl.core.records.identifiers import BlobId
from rookfl.core.rounds.nodes import Node
from rookfl.node.peers import PeerRequest
from rookfl.node.peers.downloads import GetBlob
from rookfl.node.peers.selection import GetCandidates
from rookfl.node.peers.transport import PeerTransport
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView

# No job has this ID, and every release answers these requests without an error.
_PROBES: dict[str, PeerRequest] = {
    "coordinator": GetBlob(BlobId("_probe", 0, "0")),
    "aggregator": GetCandidates("_probe", 0),
}


async def send_probe(transport: PeerTransport, node: Node) -> None:
    """Raise `UnavailableError` unless `node` answers."""
    await transport.call(node.peer_url, _PROBES[node.role])


async def find_unreachable_peers(view: ClusterView, transport: PeerTransport) -> set[str]:
    """Return the instances that send heartbeats, but do not answer this node in time."""
    nodes = [n for n in view.snapshot.live_nodes.values() if n != view.node and n.role in _PROBES]
    unreachable = {node.instance for node in nodes}

    async def probe_node(node: Node) -> None:
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(view.timeout_seconds):
                await send_probe(transport, node)
            unreachable.remove(node.instance)

    await asyncio.gather(*map(probe_node, nodes))
    return unreachable


async def monitor_resignation(
    view: ClusterView, transport: PeerTransport, count_coordinators: Callable[[], int]
) -> None:
    """Renew `resigned_at` while this coordinator's partition lasts, and clear it afterward."""
    while True:
        await asyncio.sleep(view.timeout_seconds)
        if (resigned_at := view.status.resigned_at) == -math.inf:
            continue
        unreachable = await find_unreachable_peers(view, transport)
        if is_leader_partitioned(view.snapshot, unreachable, count_coordinators()):
            view.status.record_resignation(asyncio.get_running_loop().time())
        elif not unreachable and view.status.resigned_at == resigned_at:
            view.status.resigned_at = -math.inf


def is_leader_partitioned(
    snapshot: Snapshot, unreachable: set[str], coordinator_count: int
) -> bool:
    """Return whether the leader cannot reach live nodes that a round needs."""
    live_nodes = snapshot.live_nodes
    coordinators = {key for key, node in live_nodes.items() if node.role == "coordinator"}
    if len(coordinators - unreachable) <= coordinator_count // 2 < len(coordinators):
        return True
    groups = [set(snapshot.live_aggregators)]
    for heads in snapshot.shard_heads.values():
        groups += [live_nodes.keys() & head.holders for head in heads]
    return _has_unreachable_group(groups, unreachable)


def is_aggregator_partitioned(snapshot: Snapshot, unreachable: set[str], domain: str) -> bool:
    """Return whether an aggregator in `domain` reaches no coordinator, or no other domain."""
    nodes = snapshot.live_nodes.values()
    coordinators = {node.instance for node in nodes if node.role == "coordinator"}
    replicas = {key for key, n in snapshot.live_aggregators.items() if n.failure_domain != domain}
    return _has_unreachable_group([coordinators, replicas], unreachable)


def _has_unreachable_group(groups: list[set[str]], unreachable: set[str]) -> bool:
    return any(group and group <= unreachable for group in groups)
