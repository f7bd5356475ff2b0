"""The only writer of the cluster's `Leader` record (journal/late-replies.md)."""

import asyncio
import contextlib
import logging
import math

from rookfl.coordinator.rolling_upgrade import find_unupgraded_coordinator
from rookfl.core.placement.leadership import find_better_leader
from rookfl.core.rounds.nodes import Leader, Node, get_node_name
from rookfl.node.reachability import is_leader_partitioned
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state import records
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView

logger = logging.getLogger(__name__)

# A new leader stays at least this long, and twice as long each time that this node hands over.
_MIN_TENURE_SECONDS = 5.0
_MAX_TENURE_SECONDS = 600.0


class Election:
    """A coordinator replaces a leader that is dead or unfit. A slow leader names its successor."""

    def __init__(self, view: ClusterView) -> None:
        self._view = view
        self._get_time = asyncio.get_running_loop().time
        self._leader, self._elected_at = view.snapshot.leader, self._get_time()
        self._tenure_seconds = _MIN_TENURE_SECONDS
        self._due_since = math.inf

    async def run(self) -> None:
        view = self._view
        while True:
            await view.events.changed.wait()
            snapshot, now = view.snapshot, self._get_time()
            if snapshot.leader != self._leader:
                self._leader, self._elected_at = snapshot.leader, now
            unupgraded = find_unupgraded_coordinator(snapshot)
            # A leader of the previous release gives no job to a coordinator that has resigned.
            view.status.awaits_upgrade = unupgraded is not None
            if snapshot.leader.instance != view.node.instance:
                successor = view.node.instance if self._should_take_over(snapshot, now) else None
            elif unupgraded:
                logger.info("handing the leadership to %s until it is upgraded", unupgraded.name)
                successor = unupgraded.instance
            else:
                successor = self._choose_faster_leader(snapshot, now)
            if successor:
                self._due_since = math.inf
                with contextlib.suppress(UnavailableError):
                    await view.commit(
                        snapshot.get_expected(records.LEADER_KEY),
                        {records.LEADER_KEY: Leader(snapshot.leader.term + 1, successor)},
                    )

    def _should_take_over(self, snapshot: Snapshot, now: float) -> bool:
        view = self._view
        leader = snapshot.live_nodes.get(snapshot.leader.instance or "")
        is_due = leader is None or (not _is_fit(snapshot, leader) and _is_fit(snapshot, view.node))
        self._due_since = min(self._due_since, now) if is_due and view.is_ready else math.inf
        # A coordinator that can publish at once, and need not hand over, gets the first chance.
        is_deferred = view.status.is_compiling or snapshot.get_impairment(view.node) is not None
        return now >= self._due_since + view.timeout_seconds * is_deferred

    def _choose_faster_leader(self, snapshot: Snapshot, now: float) -> str | None:
        if now > self._elected_at + _MAX_TENURE_SECONDS:
            self._tenure_seconds = _MIN_TENURE_SECONDS
        healths = snapshot.get_healths("coordinator")
        own = healths.pop(self._view.node.instance, None)
        if own is None or now < self._elected_at + self._tenure_seconds:
            return None
        healths = {k: v for k, v in healths.items() if _is_fit(snapshot, snapshot.live_nodes[k])}
        if successor := find_better_leader(own, healths):
            logger.warning(
                "handing the leadership to %s: this node is %s",
                get_node_name(successor),
                own.impairment or f"slow, with {own.commit_seconds:.3f} s per commit",
            )
            self._tenure_seconds = min(2 * self._tenure_seconds, _MAX_TENURE_SECONDS)
        return successor


def _is_fit(snapshot: Snapshot, node: Node) -> bool:
    return node.instance in snapshot.live_nodes and not (
        snapshot.is_unfit_to_lead(node) or is_leader_partitioned(snapshot, node)
    )
