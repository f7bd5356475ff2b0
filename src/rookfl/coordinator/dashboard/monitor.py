"""Collects the monitoring records from the cluster's state and from the other nodes."""

import asyncio
import contextlib
import logging
import time
from collections import Counter
from pathlib import Path

import msgspec

from rookfl.coordinator.dashboard.activity_store import ActivityStore
from rookfl.coordinator.dashboard.events import Change, find_changes
from rookfl.core.rounds.nodes import Node
from rookfl.node.monitoring.activity import (
    Activity,
    Attempt,
    Event,
    EventKind,
    StratumCounts,
    is_recent_attempt,
)
from rookfl.node.peers.control import GetActivity
from rookfl.node.peers.transport import PeerTransport
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.rounds import read_plan
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView

logger = logging.getLogger(__name__)

ACTIVITY_FILE = "activity.msgpack"

# As often as the dashboard refreshes.
_POLL_SECONDS = 1.5
# Once no round, job or node has changed for this long, it is the interval between polls.
_IDLE_SECONDS = 10.0
_RETRY_SECONDS = 2.0
_SAVE_SECONDS = 5.0


class ActivityMonitor:
    """No round depends on it, and it writes nothing to etcd."""

    def __init__(self, view: ClusterView, transport: PeerTransport, path: Path) -> None:
        self.store = ActivityStore()
        # The local time of the last snapshot.
        self.observed_at: float | None = None
        # What this process has observed itself. The rounds are by job ID and final phase.
        self.event_counts: Counter[EventKind] = Counter()
        self.round_counts: Counter[tuple[str, str]] = Counter()
        # The instances that answered their last poll.
        self.reachable_instances = {view.node.instance}
        self._view = view
        self._transport = transport
        self._path = path
        self._snapshot = view.snapshot
        self._sequences: dict[str, int] = {}
        self._active_at = time.monotonic()
        self._load_records()
        view.events.listeners.append(self._observe_snapshot)
        view.events.job_listeners.append(self.store.discard_old_attempts)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as task_group:
            task_group.create_task(self._save_records())
            task_group.create_task(self._record_plans())
            # One task per node, so that a paused node delays no other.
            polls: dict[str, asyncio.Task[None]] = {}
            polled_at = 0.0
            while True:
                now, view = time.monotonic(), self._view
                if view.snapshot.shard_heads or not view.is_connected:
                    self._active_at = now
                nodes = self._select_sources() if now < self._active_at + _IDLE_SECONDS else []
                if now > polled_at + _IDLE_SECONDS:
                    polled_at, nodes = now, list(view.snapshot.nodes.values())
                for node in nodes:
                    name = node.name
                    if name != view.node.name and (name not in polls or polls[name].done()):
                        polls[name] = task_group.create_task(self._poll_node(node))
                await asyncio.sleep(_POLL_SECONDS)

    def _select_sources(self) -> list[Node]:
        """The cluster's leader polls every node, and relays the records to the coordinators."""
        view, snapshot = self._view, self._view.snapshot
        leader = snapshot.live_nodes.get(snapshot.leader.instance or "")
        is_relayed = leader and leader != view.node and leader.instance in self.reachable_instances
        return (
            [leader] if leader and is_relayed and view.is_connected else [*snapshot.nodes.values()]
        )

    def _observe_snapshot(self, snapshot: Snapshot) -> None:
        before, self._snapshot = self._snapshot, snapshot
        now = time.monotonic()
        if self.observed_at is not None:
            node = self._view.node
            if (gap_seconds := now - self.observed_at) > self._view.timeout_seconds:
                message = f"{node.name} reached an etcd majority again after {gap_seconds:.0f} s"
                self._record_event(Change(f"etcd/{node.instance}/{now}", "etcd_outage", message))
            for change in find_changes(before, snapshot, self.store.events):
                self._record_event(change)
            self._count_ended_rounds(before, snapshot)
        self.observed_at = now
        if snapshot.changed_job_ids or snapshot.live_nodes != before.live_nodes:
            self._active_at = now
        for job_id in snapshot.changed_job_ids:
            heads = snapshot.shard_heads.get(job_id)
            if heads and heads != before.shard_heads.get(job_id):
                update_counts = snapshot.get_stratum_update_counts(job_id)
                abort_count = snapshot.get_progress(job_id).abort_count
                attempt = Attempt(abort_count, stratum_update_counts=update_counts)
                if update_counts.total() >= snapshot.jobs[job_id].config.quorum:
                    attempt.quorum_reached_at = self._view.clock.get_time()
                self.store.merge_attempt((job_id, heads[0].round_id), attempt)

    def _count_ended_rounds(self, before: Snapshot, after: Snapshot) -> None:
        for job_id in after.jobs.keys() & after.changed_job_ids:
            for round_ in reversed(after.jobs[job_id].ended_rounds):
                if job_id in before.jobs and before.jobs[job_id].has_round_ended(round_.round_id):
                    break
                self.round_counts[job_id, round_.phase] += 1

    def _record_event(self, change: Change) -> None:
        self.event_counts[change.kind] += 1
        logger.info("%s", change.message, extra={"event": change.kind})
        now = self._view.clock.get_time()
        event = Event(change.kind, change.message, self._view.get_unix_time(), now, change.job_id)
        self.store.merge_event(change.key, event)

    async def _record_plans(self) -> None:
        """Copy each active round's plan, which etcd deletes when the round ends."""
        view = self._view
        while True:
            await view.events.changed.wait()
            for job_id, heads in view.snapshot.shard_heads.items():
                # The record can have 1 MB, so the followers get the plan from the leader.
                if not view.snapshot.get_job_assignment(job_id).is_led_by(view.node):
                    continue
                key = job_id, heads[0].round_id
                if key in self.store.attempts and not self.store.attempts[key].strata:
                    with contextlib.suppress(UnavailableError):
                        plan = await read_plan(view, *key)
                        strata = {
                            name: StratumCounts(stratum.invited_count, stratum.correction_weight)
                            for name, stratum in plan.strata.items()
                        }
                        self.store.merge_attempt(key, Attempt(strata=strata))

    async def _poll_node(self, node: Node) -> None:
        request = GetActivity(self._sequences.get(node.instance, 0))
        try:
            reply = await self._transport.call(node.peer_url, request)
        except UnavailableError:
            self.reachable_instances.discard(node.instance)
            await asyncio.sleep(_RETRY_SECONDS)
            return
        self.reachable_instances.add(node.instance)
        try:
            activity = msgspec.msgpack.decode(reply, type=Activity)
        except msgspec.DecodeError as error:
            logger.warning("ignoring the monitoring records of %s: %s", node.name, error)
            return
        # The next snapshot could otherwise predate a round in the reply, and discard its record.
        new_keys = activity.attempts.keys() - self.store.attempts.keys()
        if not all(is_recent_attempt(self._view.snapshot, key) for key in new_keys):
            try:
                await self._view.read()
            except UnavailableError:
                return
        self.store.merge_activity(activity)
        self._sequences[node.instance] = activity.sequence

    def _load_records(self) -> None:
        try:
            with contextlib.suppress(FileNotFoundError):
                content = self._path.read_bytes()
                self.store.merge_activity(msgspec.msgpack.decode(content, type=Activity))
        except (OSError, ValueError) as error:
            logger.warning("ignoring %s: %s", self._path, error)

    async def _save_records(self) -> None:
        """The file matters only when all coordinators restart, so it is not fsynced."""
        saved_sequence = self.store.sequence
        temporary_path = self._path.with_suffix(".temporary")

        def write_file(content: bytes) -> None:
            temporary_path.write_bytes(content)
            temporary_path.replace(self._path)

        while True:
            await asyncio.sleep(_SAVE_SECONDS)
            if saved_sequence != self.store.sequence:
                activity = self.store.get_activity(0)
                saved_sequence = activity.sequence
                try:
                    await asyncio.to_thread(write_file, msgspec.msgpack.encode(activity))
                except OSError as error:
                    logger.warning("cannot write %s: %s", self._path, error)
