"""Keeps the reads of heartbeats linear in the number of nodes (journal/control-plane.md).

Coordinators read all heartbeats. In a large cluster, another node mostly reads only the leader's,
whose `Membership` says who is dead and whether anything important has changed.
"""

import math
import zlib
from collections import defaultdict
from collections.abc import Collection

import msgspec

from rookfl.core.placement.overload import OVERLOAD_TIMEOUT_FACTOR
from rookfl.core.rounds.nodes import Heartbeat, Membership, Node, get_node_name
from rookfl.storage.state.liveness import FailureDetector
from rookfl.storage.state.snapshot import Snapshot

# A node reads about this many heartbeats of others for each of its own.
_MAX_READ_COUNT = 16


def select_live_nodes(
    detector: FailureDetector, nodes: Collection[Node], previous: Snapshot
) -> dict[str, Node]:
    """Return the live ones of `nodes`, by instance.

    An overload extends the timeout, because congestion can silence all nodes of a host. A silent
    failure domain of several hosts is a lost site, and gets no extension.
    """
    instances = detector.get_live_instances()
    if previous.is_overloaded:
        # By failure domain and instance: the node's host.
        domains = defaultdict[str, dict[str, str]](dict)
        for instance, node in previous.live_check_in_nodes.items():
            domains[node.failure_domain][instance] = node.host
        recent_instances = detector.get_live_instances(OVERLOAD_TIMEOUT_FACTOR)
        for hosts in domains.values():
            if len(set(hosts.values())) == 1 or not instances.isdisjoint(hosts):
                instances |= recent_instances.intersection(hosts)
    return {node.instance: node for node in nodes if node.instance in instances}


def create_membership(snapshot: Snapshot) -> Membership | None:
    if len(snapshot.nodes) <= _MAX_READ_COUNT:
        return None
    heartbeats = snapshot.heartbeats
    dead_names = [n for n, item in heartbeats.items() if item.instance not in snapshot.live_nodes]
    fields = [
        (h.instance, h.is_ready, h.isolation, h.job_failures, h.health and h.health.impairment)
        for h in heartbeats.values()
    ]
    return Membership(dead_names, zlib.crc32(msgspec.msgpack.encode((dead_names, fields))))


class HeartbeatReader:
    """Chooses the heartbeats that a node reads, and passes them to its failure detector."""

    def __init__(self, node: Node, interval_seconds: float, timeout_seconds: float) -> None:
        self.detector = FailureDetector(timeout_seconds, 1.5 * interval_seconds)
        self._node = node
        self._interval_seconds = interval_seconds
        self._leader_heartbeat: Heartbeat | None = None
        self._leader_seen_at = self._full_read_at = -math.inf
        self._full_read_membership: Membership | None = None

    def select_names(self, snapshot: Snapshot, now: float) -> list[str] | None:
        """Return None for all."""
        heartbeat = self._get_leader_heartbeat(snapshot)
        period_count = math.ceil(len(snapshot.nodes) / _MAX_READ_COUNT)
        if (
            heartbeat is None
            or heartbeat.membership != self._full_read_membership
            or now > self._leader_seen_at + 1.5 * self._interval_seconds
            or now > self._full_read_at + (period_count - 0.5) * self._interval_seconds
        ):
            return None
        return [get_node_name(heartbeat.instance), self._node.name]

    def observe_snapshot(self, snapshot: Snapshot, has_all_heartbeats: bool, now: float) -> None:
        self.detector.observe_heartbeats(snapshot.heartbeats, now)
        heartbeat = self._get_leader_heartbeat(snapshot)
        if has_all_heartbeats:
            self._full_read_at = now
            self._full_read_membership = heartbeat.membership if heartbeat else None
        previous, self._leader_heartbeat = self._leader_heartbeat, heartbeat
        # Only a heartbeat that has changed is known to be recent.
        is_same_leader = heartbeat and previous and heartbeat.instance == previous.instance
        if heartbeat and heartbeat.membership and is_same_leader and heartbeat != previous:
            self._leader_seen_at = now
            self.detector.adopt_verdict(heartbeat.membership.dead_names)

    def _get_leader_heartbeat(self, snapshot: Snapshot) -> Heartbeat | None:
        """Return it if this node may rely on it."""
        heartbeat = snapshot.heartbeats.get(get_node_name(snapshot.leader.instance or ""))
        is_follower = self._node.role != "coordinator"
        return heartbeat if is_follower and heartbeat and heartbeat.membership else None
