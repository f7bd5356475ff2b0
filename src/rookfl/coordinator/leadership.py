"""Measures this coordinator's commit time, and moves etcd's leadership to the leader."""

import asyncio
import contextlib
import logging
import math
import os
import tempfile
import time
from collections import defaultdict, deque
from pathlib import Path

from msgspec import structs

from rookfl.core.placement import leadership
from rookfl.core.rounds.nodes import Node, get_node_name
from rookfl.etcd_supervisor.admin import MembershipError
from rookfl.etcd_supervisor.member import EtcdMember
from rookfl.etcd_supervisor.process import get_election_timeout_ms
from rookfl.node.health.probes import measure_round_trip_seconds
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.view import ClusterView

logger = logging.getLogger(__name__)

_INTERVAL_SECONDS = 0.5
# The lower quartile of these counts. The leader's own work delays many of its samples, and would
# delay those of its successor too.
_SAMPLE_COUNT = 11
_ETCD_RETRY_SECONDS = 5.0
# After a coordinator's failure, every job commits. A transfer would stall etcd a second time.
_FAILOVER_SECONDS = 20.0
# After the leader's member has lost an election. A machine that paused once often pauses again.
_ELECTION_HOLD_SECONDS = 60.0
# Above the round trips between regions. A slower member hands over during a failover too.
_SLOW_COMMIT_SECONDS = 0.25
# In multiples of node_timeout_seconds. The peers need this time to report that they are slow too.
_RESIGNATION_DELAY_FACTOR = 2


class LeadershipBalancer:
    """`member` is None if the operator runs etcd, whose leadership is then left alone."""

    def __init__(self, view: ClusterView, member: EtcdMember | None, directory: Path) -> None:
        self._view = view
        self._member = member
        self._directory = directory
        self._loop = asyncio.get_running_loop()
        # By the instance of another coordinator. This node's own entry has its fsync times.
        self._samples: defaultdict[str, deque[float]] = defaultdict(
            lambda: deque(maxlen=_SAMPLE_COUNT)
        )

    async def run(self) -> None:
        while not self._view.snapshot.compares_hosts:
            await self._view.events.changed.wait()
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._measure_commit_seconds(tasks))
            if self._member:
                tasks.create_task(self._move_etcd_leadership(self._member))
                tasks.create_task(self._resign_etcd_leadership(self._member))

    async def _add_sample(self, node: Node) -> None:
        if node == self._view.node:
            with contextlib.suppress(OSError):
                seconds = await asyncio.to_thread(measure_fsync_seconds, self._directory)
                self._samples[node.instance].append(seconds)
        elif round_trip_seconds := await measure_round_trip_seconds(node):
            # A long round trip also stands for the samples that it has displaced.
            count = math.ceil(round_trip_seconds / _INTERVAL_SECONDS)
            self._samples[node.instance].extend([round_trip_seconds] * count)
        else:
            self._samples.pop(node.instance, None)

    def _compute_quartiles(self) -> dict[str, float]:
        return {
            instance: sorted(samples)[len(samples) // 4]
            for instance, samples in self._samples.items()
            if len(samples) > _SAMPLE_COUNT // 2
        }

    async def _measure_commit_seconds(self, tasks: asyncio.TaskGroup) -> None:
        view = self._view
        measurements: dict[str, asyncio.Task[None]] = {}
        while True:
            # Behind a slow leader of etcd, healthy coordinators write no heartbeats.
            nodes = {node.instance: node for node in view.snapshot.get_coordinators()}
            measurements = {key: task for key, task in measurements.items() if not task.done()}
            for instance in nodes.keys() - measurements.keys():
                measurements[instance] = tasks.create_task(self._add_sample(nodes[instance]))
            await asyncio.sleep(_INTERVAL_SECONDS)
            for instance in self._samples.keys() - nodes.keys():
                del self._samples[instance]
            ready_nodes = view.snapshot.get_ready_nodes("coordinator")
            quartiles = {
                key: seconds
                for key, seconds in self._compute_quartiles().items()
                if key in ready_nodes
            }
            commit_seconds = None
            fsync_seconds = quartiles.pop(view.node.instance, None)
            # No leader hands over to a node without a commit time.
            if fsync_seconds is not None and not view.status.is_compiling:
                commit_seconds = leadership.estimate_commit_seconds(
                    list(quartiles.values()), len(nodes), fsync_seconds
                )
            if health := view.status.health:
                view.status.health = structs.replace(health, commit_seconds=commit_seconds)

    async def _move_etcd_leadership(self, member: EtcdMember) -> None:
        """The leader's transactions then take one round trip between coordinators, and not two."""
        view, snapshot, failed_at = self._view, self._view.snapshot, -math.inf
        # When this node's member last did not lead etcd: the cluster's leader, and the local time.
        followed_leader, followed_at = snapshot.leader, -math.inf
        while True:
            await asyncio.sleep(_INTERVAL_SECONDS)
            previous, snapshot = snapshot, view.snapshot
            if previous.get_ready_nodes("coordinator").keys() - snapshot.live_nodes.keys():
                failed_at = self._loop.time()
            healths, instance = snapshot.get_healths("coordinator"), snapshot.leader.instance
            own, leader = healths.get(view.node.instance), healths.get(instance or "")
            if not (instance and own and leader) or instance == view.node.instance:
                continue
            # A leader that has just started has no measurement, and its member may lag.
            if leader.commit_seconds is None or leadership.find_better_leader(leader, healths):
                continue
            is_slow = own.impairment or (own.commit_seconds or 0.0) > _SLOW_COMMIT_SECONDS
            if self._loop.time() < failed_at + _FAILOVER_SECONDS and not is_slow:
                continue
            try:
                if not await member.is_leader():
                    followed_leader, followed_at = snapshot.leader, self._loop.time()
                    continue
                is_recent = self._loop.time() < followed_at + _ELECTION_HOLD_SECONDS
                if is_recent and followed_leader == snapshot.leader and not is_slow:
                    continue
                if not (
                    await self._wait_for_leader_heartbeat(instance)
                    and await member.transfer_leadership(get_node_name(instance))
                ):
                    continue
                logger.info("moved etcd's leadership to %s", get_node_name(instance))
            except MembershipError as error:
                logger.info("etcd's leadership has not moved: %s", error)
            # etcd refuses writes during a transfer, also during one that fails.
            await asyncio.sleep(_ETCD_RETRY_SECONDS)

    async def _wait_for_leader_heartbeat(self, instance: str) -> bool:
        """Return whether `instance` still leads, and has written a heartbeat since this call.

        etcd replaces a failed leader before `node_timeout_seconds` shows the failure.
        """
        view, name = self._view, get_node_name(instance)
        with contextlib.suppress(UnavailableError):
            heartbeat = (await view.read()).heartbeats.get(name)
            while instance in view.snapshot.live_nodes:
                if view.snapshot.heartbeats.get(name) != heartbeat:
                    return view.snapshot.leader.instance == instance
                await view.events.changed.wait()
        return False

    async def _resign_etcd_leadership(self, member: EtcdMember) -> None:
        """It needs no transaction: Raft keeps a leader so slow that every transaction times out."""
        delay_seconds = _RESIGNATION_DELAY_FACTOR * self._view.timeout_seconds
        due_at = math.inf
        while True:
            await asyncio.sleep(_INTERVAL_SECONDS)
            now = self._loop.time()
            due_at = min(due_at, now + delay_seconds) if self._is_link_too_slow() else math.inf
            with contextlib.suppress(MembershipError):
                if now >= due_at and await member.resign_leadership():
                    logger.warning(
                        "restarting etcd to end its leadership: a round trip from this node to a "
                        "majority exceeds the election timeout"
                    )
                    due_at = math.inf

    def _is_link_too_slow(self) -> bool:
        view, quartiles = self._view, self._compute_quartiles()
        snapshot = view.snapshot
        peers = [node for node in snapshot.get_coordinators() if node.name != view.node.name]

        def get_commit_seconds(node: Node) -> float | None:
            if node.instance not in snapshot.live_nodes:
                # It cannot report, and an election costs nothing if a majority cannot.
                return 0.0
            health = snapshot.heartbeats[node.name].health
            return health.commit_seconds if health else None

        return leadership.should_resign_from_etcd(
            [quartiles[node.instance] for node in peers if node.instance in quartiles],
            [get_commit_seconds(node) for node in peers],
            get_election_timeout_ms(view.timeout_seconds) / 1000,
        )


def measure_fsync_seconds(directory: Path) -> float:
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
        started_at = time.monotonic()
        file.write(b"\0")
        os.fdatasync(file.fileno())
        return time.monotonic() - started_at
