"""Keeps the counts of a round exact if it is abandoned while its shards still commit."""

from rookfl.core.records.rounds import Phase
from rookfl.core.rounds.jobs import Job
from rookfl.storage.state import records
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView

_MAX_COMPARISON_COUNT = 3
_MAX_HEADS_SIZE = records.MAX_TRANSACTION_SIZE // 2


class ShardFence:
    """Serves the attempts of one change. Until the seal, a shard can commit after any snapshot.

    The first attempts compare the shard heads, which has no effect if the coordinator fails. Many
    busy shards would win every such race, so it then deletes the key that their commits compare.
    The job's leader restores that key if the change does not follow.
    """

    def __init__(self, view: ClusterView) -> None:
        self._view = view
        self._comparison_count = 0
        self._fenced_round: tuple[str, int] | None = None

    async def fence_shards(
        self, snapshot: Snapshot, changed: Job
    ) -> dict[str, bytes | None] | None:
        """Return the comparisons for writing `changed`, or None if it needs a newer snapshot."""
        job_id, active = changed.job_id, snapshot.jobs[changed.job_id].active_round
        if active is None or active.phase is Phase.SEALED or changed.active_round:
            return {}
        if self._fenced_round == (changed.salt, active.round_id):
            return {records.format_shard_fence_key(job_id): None}
        heads = snapshot.get_expected(*map(records.format_head_key, snapshot.shard_heads[job_id]))
        size = sum(len(value or b"") for value in heads.values())
        if self._comparison_count < _MAX_COMPARISON_COUNT and size <= _MAX_HEADS_SIZE:
            self._comparison_count += 1
            return heads
        expected = snapshot.get_job_fence(job_id)
        result = await self._view.commit(expected, {}, [records.format_shard_fence_key(job_id)])
        if result.get_expected(*expected) == expected:
            self._fenced_round = changed.salt, active.round_id
        return None
