"""Replaces the lost and leaving replicas of sealed checkpoints, which no longer have an owner.

A sealed round can wait for storage or key holders without a time limit.
"""

import asyncio
import contextlib
import logging
from collections.abc import Collection

from msgspec import structs

from rookfl.aggregator.shards.checkpoints import CheckpointStore
from rookfl.core.records.rounds import Phase
from rookfl.core.rounds.jobs import ShardHead
from rookfl.core.rounds.nodes import Node
from rookfl.node.peers.tasks import PutCheckpoint
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.records import format_head_key
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView

logger = logging.getLogger(__name__)


class SealedCheckpointReplicator:
    """Changes only `ShardHead.holders`, so the seal still fixes which updates count.

    Every holder acts, because any one may be partitioned. The first transaction takes effect.
    """

    def __init__(
        self, view: ClusterView, checkpoints: CheckpointStore, task_group: asyncio.TaskGroup
    ) -> None:
        self._view = view
        self._checkpoints = checkpoints
        self._task_group = task_group
        # The keys of the heads whose replication is in progress.
        self._active_keys: set[str] = set()

    def start_replications(self, snapshot: Snapshot) -> None:
        for job_id, heads in snapshot.shard_heads.items():
            round_ = snapshot.get_job(job_id).active_round
            for head in heads if round_ and round_.phase is Phase.SEALED else ():
                key, is_holder = format_head_key(head), self._view.node.instance in head.holders
                if not (head.digest and is_holder) or key in self._active_keys:
                    continue
                # A node that takes no work is better than no replica.
                for instances in (snapshot.get_ready_nodes(), snapshot.live_nodes):
                    targets, count = self._select_targets(snapshot, head, instances)
                    if count > 0:
                        self._active_keys.add(key)
                        self._task_group.create_task(
                            self._add_replicas(snapshot, head, targets, count)
                        )
                        break

    def _select_targets(
        self, snapshot: Snapshot, head: ShardHead, instances: Collection[str]
    ) -> tuple[list[Node], int]:
        """Return one of `instances` per failure domain without a copy, and how many need one."""
        nodes = [*self._checkpoints.get_replica_targets(head), *snapshot.live_aggregators.values()]
        nodes = [node for node in nodes if node.instance in instances]
        domains = {node.failure_domain for node in nodes if node.instance in head.holders}
        targets: dict[str, Node] = {}
        for node in nodes:
            if node.failure_domain not in domains:
                targets.setdefault(node.failure_domain, node)
        missing_count = _get_copy_count(snapshot, head) - len(domains)
        return list(targets.values()), min(missing_count, len(targets))

    async def _add_replicas(
        self, snapshot: Snapshot, head: ShardHead, targets: list[Node], count: int
    ) -> None:
        key, digest = format_head_key(head), str(head.digest)
        with contextlib.suppress(UnavailableError):
            content = await self._checkpoints.fetch_checkpoint(head, digest)
            fields = head.job_id, head.round_id, head.index, head.epoch, head.sequence
            checkpoint = PutCheckpoint(*fields, digest, memoryview(content))
            _, *added = await self._checkpoints.replicate_checkpoint(checkpoint, targets, count)
            holders = [*(node.instance for node in snapshot.get_holders(head)), *added]
            ready_holders = [item for item in holders if item in snapshot.get_ready_nodes()]
            # A silent or leaving holder stays listed until it is fully replaced.
            if len(ready_holders) >= _get_copy_count(snapshot, head):
                holders = ready_holders
            changed = structs.replace(head, holders=holders)
            await self._view.commit(snapshot.get_expected(key), {key: changed})
            logger.info("copied the sealed checkpoint of %s to %s", key, ", ".join(added))
        await asyncio.sleep(self._view.poll_seconds)
        self._active_keys.remove(key)


def _get_copy_count(snapshot: Snapshot, head: ShardHead) -> int:
    return snapshot.get_job(head.job_id).config.checkpoint_replica_count + 1
