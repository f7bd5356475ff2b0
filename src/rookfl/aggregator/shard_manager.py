"""Starts and stops this node's shards to match the owners recorded in etcd."""

import asyncio
import logging

from rookfl.aggregator.checkpoints import CheckpointStore
from rookfl.aggregator.resources import JobResources
from rookfl.aggregator.shard import Shard
from rookfl.core.rounds import Phase
from rookfl.protocol.tickets import Ticket
from rookfl.storage.records import ShardHead
from rookfl.storage.snapshot import Snapshot
from rookfl.storage.view import ClusterView

logger = logging.getLogger(__name__)

# In multiples of node_timeout_seconds.
_MAX_FAILURE_FACTOR = 2
_SUSPENSION_FACTOR = 5


class ShardManager:
    def __init__(
        self,
        view: ClusterView,
        resources: JobResources,
        checkpoints: CheckpointStore,
        task_group: asyncio.TaskGroup,
    ) -> None:
        self._view = view
        self._resources = resources
        self._checkpoints = checkpoints
        self._task_group = task_group
        self._shards: dict[tuple[str, int, int], tuple[Shard, asyncio.Task[None]]] = {}
        self._suspended_until = 0.0
        view.listeners.append(self._reconcile_shards)
        view.listeners.append(self._update_readiness)

    def get_shard(self, ticket: Ticket) -> Shard | None:
        owned = self._shards.get((ticket.job_id, ticket.round_id, ticket.shard_index))
        return owned[0] if owned else None

    def _reconcile_shards(self, snapshot: Snapshot) -> None:
        owned: dict[tuple[str, int, int], tuple[ShardHead, Phase]] = {
            (job_id, head.round_id, head.index): (head, round_.phase)
            for job_id, heads in snapshot.shard_heads.items()
            if (round_ := snapshot.jobs[job_id].active_round) and round_.phase is not Phase.SEALED
            for head in heads
            if head.owner == self._view.node.instance
        }
        for key, (shard, task) in list(self._shards.items()):
            if key not in owned or owned[key][0].epoch != shard.head.epoch:
                shard.stop()
                task.cancel()
                del self._shards[key]
        for key, (head, phase) in owned.items():
            if key not in self._shards:
                shard = Shard(self._view, self._resources, self._checkpoints, head)
                self._shards[key] = shard, self._task_group.create_task(shard.run())
            self._shards[key][0].observe_phase(phase)

    def _update_readiness(self, snapshot: Snapshot) -> None:
        """Give up the shards if etcd is reachable but the peers are not.

        The heartbeat alone would keep such a node the owner of shards that it cannot commit.
        """
        now = asyncio.get_running_loop().time()
        timeout_seconds = self._view.timeout_seconds
        for shard, _ in self._shards.values():
            failing_since = shard.failing_since
            if failing_since and now - failing_since > _MAX_FAILURE_FACTOR * timeout_seconds:
                logger.warning("giving up shard %s: peers are unreachable", shard.head.key)
                shard.failing_since = None
                self._suspended_until = now + _SUSPENSION_FACTOR * timeout_seconds
        self._view.accepts_work = now >= self._suspended_until
