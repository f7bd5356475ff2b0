"""Tells a node's network partition from the failure of one job."""

import asyncio
import contextlib
from collections.abc import Callable, Collection, Coroutine
from typing import Any, TypeVar

from rookfl.core.records.identifiers import BlobId, Role
from rookfl.core.rounds.nodes import Node, get_node_name
from rookfl.node.peers import PeerRequest
from rookfl.node.peers.downloads import GetBlob
from rookfl.node.peers.selection import GetCandidates
from rookfl.node.peers.transport import PeerTransport
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView
from rookfl.system.tasks import start_task
from rookfl.system.timeouts import limit_wait

# In multiples of node_timeout_seconds: the timeout of a leader's request to a job's aggregators.
AGGREGATOR_TIMEOUT_FACTOR = 0.5
# In multiples of node_timeout_seconds: for how long a live peer must fail every probe.
_EVIDENCE_FACTOR = 2
# No job has this ID, and every release answers these requests without an error.
_PROBES: dict[str, PeerRequest] = {
    "coordinator": GetBlob(BlobId("_probe", 0, "0")),
    "aggregator": GetCandidates("_probe", 0),
}

Result = TypeVar("Result")


class NodeLostError(UnavailableError):
    """A node on which a request depends has stopped sending heartbeats."""


async def call_while_live(
    view: ClusterView, instances: Collection[str], call: Coroutine[Any, Any, Result]
) -> Result:
    """Cancel `call` and raise `NodeLostError` as soon as one of `instances` is not live.

    A request to a silent node fails only after three node timeouts.
    """
    lost = asyncio.Future[Any]()

    def check_nodes(snapshot: Snapshot) -> None:
        if not lost.done() and (missing := set(instances) - snapshot.live_nodes.keys()):
            lost.set_result(missing)

    task = start_task(call)
    check_nodes(view.snapshot)
    view.events.listeners.append(check_nodes)
    try:
        await asyncio.wait([task, lost], return_when="FIRST_COMPLETED")
        if task.done():
            return task.result()
        raise NodeLostError(f"no heartbeats from {sorted(map(get_node_name, lost.result()))}")
    finally:
        view.events.listeners.remove(check_nodes)
        task.cancel()
        # The task's error would form a cycle with this frame, and keep the call's data.
        del task


async def send_probe(transport: PeerTransport, node: Node) -> None:
    """Raise `UnavailableError` unless `node` answers."""
    await transport.call(node.peer_url, _PROBES[node.role])


async def find_unreachable_peers(view: ClusterView, transport: PeerTransport) -> set[str]:
    """Return the instances that send heartbeats, but do not answer this node in time."""
    nodes = _list_peers(view)
    unreachable = {node.instance for node in nodes}

    async def probe_node(node: Node) -> None:
        with contextlib.suppress(UnavailableError, TimeoutError):
            async with asyncio.timeout(view.timeout_seconds):
                await send_probe(transport, node)
            unreachable.remove(node.instance)

    await asyncio.gather(*map(probe_node, nodes))
    return unreachable


async def report_unreachable_peers(
    view: ClusterView, transport: PeerTransport, list_suspect_roles: Callable[[], Collection[Role]]
) -> None:
    """Keep a coordinator's `unreachable_instances` current. Only suspect roles get probes.

    A probe has the timeout of a job's requests to that peer. With a shorter one, a late reply would
    move a job. With a longer one, a job whose every request times out would stay.
    """
    unreachable, get_time = view.status.unreachable_instances, asyncio.get_running_loop().time

    async def probe_until_reply(node: Node) -> None:
        evidence_time = get_time() + _EVIDENCE_FACTOR * view.timeout_seconds
        is_aggregator = node.role == "aggregator"
        seconds = AGGREGATOR_TIMEOUT_FACTOR * view.timeout_seconds if is_aggregator else None
        try:
            while node.instance in view.snapshot.live_nodes:
                with contextlib.suppress(UnavailableError, TimeoutError):
                    async with limit_wait(seconds):
                        await send_probe(transport, node)
                    break
                if get_time() >= evidence_time:
                    unreachable.add(node.instance)
                await asyncio.sleep(view.poll_seconds)
        finally:
            unreachable.discard(node.instance)
        await asyncio.sleep(view.timeout_seconds)

    probes: dict[Node, asyncio.Task[None]] = {}
    async with asyncio.TaskGroup() as tasks:
        while True:
            await asyncio.sleep(view.poll_seconds)
            probes = {node: task for node, task in probes.items() if not task.done()}
            if not view.is_connected:
                # Without etcd, it is unknown which peers are live.
                for task in probes.values():
                    task.cancel()
            elif roles := list_suspect_roles():
                for node in _list_peers(view):
                    if node.role in roles and node not in probes:
                        probes[node] = tasks.create_task(probe_until_reply(node))


def is_leader_partitioned(snapshot: Snapshot, node: Node, job_id: str | None = None) -> bool:
    """Return whether coordinator `node` cannot reach live nodes that the job's rounds need.

    Without `job_id`, return whether that holds for every job.
    """
    heartbeat, live_nodes = snapshot.heartbeats.get(node.name), snapshot.live_nodes
    if not (heartbeat and (unreachable := set(heartbeat.unreachable_instances))):
        return False
    names = {item.name for item in snapshot.get_coordinators()}
    coordinator_count = len(names.union(heartbeat.coordinator_names or ()))
    coordinators = {key for key, item in live_nodes.items() if item.role == "coordinator"}
    if len(coordinators - unreachable) <= coordinator_count // 2 < len(coordinators):
        return True
    groups = [set(snapshot.live_aggregators)]
    if job_id is not None:
        groups.append(set(snapshot.get_active_aggregators(job_id)))
        groups += [live_nodes.keys() & h.holders for h in snapshot.shard_heads.get(job_id, ())]
    return _has_unreachable_group(groups, unreachable)


def is_aggregator_partitioned(snapshot: Snapshot, unreachable: set[str], domain: str) -> bool:
    """Return whether an aggregator in `domain` reaches no coordinator, or no other domain."""
    nodes = snapshot.live_nodes.values()
    coordinators = {node.instance for node in nodes if node.role == "coordinator"}
    replicas = {key for key, n in snapshot.live_aggregators.items() if n.failure_domain != domain}
    return _has_unreachable_group([coordinators, replicas], unreachable)


def _list_peers(view: ClusterView) -> list[Node]:
    return [n for n in view.snapshot.live_nodes.values() if n != view.node and n.role in _PROBES]


def _has_unreachable_group(groups: list[set[str]], unreachable: set[str]) -> bool:
    return any(group and group <= unreachable for group in groups)
