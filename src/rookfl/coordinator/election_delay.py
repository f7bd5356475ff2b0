"""Postpones an election if the silent leader is probably only busy, as its successor would be."""

import asyncio
import math
from collections import Counter, deque
from collections.abc import Callable

from rookfl.core.rounds.nodes import Heartbeat, get_node_name
from rookfl.node.peers.transport import PeerTransport
from rookfl.node.reachability import send_probe
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView
from rookfl.system.tasks import has_failed, start_task

# In multiples of node_timeout_seconds.
_LATE_INTERVAL_FACTOR = 0.5
_WINDOW_FACTOR = 15
_DELAY_FACTOR = 1
# Within the window. An election of etcd's leader causes one late heartbeat.
_LATE_COUNT = 3


class ElectionDelay:
    """A busy leader's heartbeats come late before it is silent. Those of a failed one just stop."""

    def __init__(
        self,
        view: ClusterView,
        transport: PeerTransport,
        get_instance: Callable[[Snapshot], str | None] = lambda snapshot: snapshot.leader.instance,
    ) -> None:
        self._get_instance = get_instance
        self._transport = transport
        self._timeout_seconds = view.timeout_seconds
        self._get_time = asyncio.get_running_loop().time
        # None without a leader, and once its node has restarted.
        self._heartbeat: Heartbeat | None = None
        self._is_heartbeat_late = False
        # Of any leader, because a successor inherits the load.
        self._late_times = deque([-math.inf] * _LATE_COUNT, maxlen=_LATE_COUNT)
        self._observed_at = self._changed_at = -math.inf
        self._dead_since = math.inf
        # The snapshot in which `_heartbeat` first appeared.
        self._heartbeat_snapshot = view.snapshot
        self._is_site_lost = False
        # One request to the silent leader. It fails at once if the leader's process has exited.
        self._probe_task: asyncio.Task[None] | None = None
        view.events.listeners.append(self._observe_snapshot)

    def is_active(self) -> bool:
        now = self._get_time()
        is_often_late = now < self._late_times[0] + _WINDOW_FACTOR * self._timeout_seconds
        return (
            self._heartbeat is not None
            and not self._is_site_lost
            and not (self._probe_task and has_failed(self._probe_task))
            and (self._is_heartbeat_late or is_often_late)
            and self._dead_since <= now < self._dead_since + _DELAY_FACTOR * self._timeout_seconds
        )

    def _observe_snapshot(self, snapshot: Snapshot) -> None:
        now, instance = self._get_time(), self._get_instance(snapshot) or ""
        heartbeat = snapshot.heartbeats.get(get_node_name(instance))
        heartbeat = heartbeat if heartbeat and heartbeat.instance == instance else None
        if now > self._observed_at + self._timeout_seconds:
            # This node's own pause or partition says nothing about the leader.
            self._changed_at = now
        if heartbeat != self._heartbeat:
            is_late = now > self._changed_at + _LATE_INTERVAL_FACTOR * self._timeout_seconds
            is_same_leader = self._heartbeat is not None and self._heartbeat.instance == instance
            self._is_heartbeat_late = is_late and is_same_leader and heartbeat is not None
            self._heartbeat, self._changed_at, self._dead_since = heartbeat, now, math.inf
            self._heartbeat_snapshot = snapshot
            if self._is_heartbeat_late:
                self._late_times.append(now)
            if self._probe_task:
                self._probe_task.cancel()
                self._probe_task = None
        if instance not in snapshot.live_nodes:
            self._dead_since = min(self._dead_since, now)
            node = snapshot.nodes.get(get_node_name(instance))
            self._is_site_lost = _has_lost_site(self._heartbeat_snapshot, snapshot)
            if node and self._probe_task is None and self.is_active():
                self._probe_task = start_task(send_probe(self._transport, node))
        self._observed_at = now


def _has_lost_site(before: Snapshot, after: Snapshot) -> bool:
    """Return whether a failure domain of several hosts has gone silent. No leader's load does that.

    Coordinators have no failure domain, so the site need not be the leader's.
    """
    live_domains = {node.failure_domain for node in after.live_check_in_nodes.values()}
    hosts = {(node.failure_domain, node.host) for node in before.live_check_in_nodes.values()}
    host_counts = Counter(domain for domain, _ in hosts if domain not in live_domains)
    return any(count > 1 for count in host_counts.values())
