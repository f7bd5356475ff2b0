"""The leader's step for a closed round: its version, its evaluation, or its abandonment."""

import asyncio
import logging
import math
from collections.abc import Sequence

from msgspec import structs

from rookfl.coordinator.evaluations.queue import has_private_devices
from rookfl.coordinator.leader.closing import RoundCloser, has_live_holder
from rookfl.coordinator.leader.derivation import VersionDeriver
from rookfl.coordinator.leader.preparation import (
    PreparedVersion,
    VersionPreparer,
)
from rookfl.coordinator.leader.reduction import UnreachableCheckpointError
from rookfl.coordinator.leader.secure_attempts import SecureAttempts, format_attempt_loss
from rookfl.coordinator.leader.writer import JobWriter
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.aggregation.evaluation_rounds import (
    create_receipts,
    summarize_round,
)
from rookfl.core.optimizer_interface import OptimizerError
from rookfl.core.quality.fleet_sample import decode_fleet_groups
from rookfl.core.records import rounds
from rookfl.core.records.budgets import RoundBudget
from rookfl.core.records.rounds import Phase, Round
from rookfl.core.rounds import guard, transitions
from rookfl.core.rounds.blocking import JobBlockedError, format_reason
from rookfl.core.rounds.jobs import Job, ShardHead, select_summed_heads
from rookfl.core.rounds.secure_rounds import find_exhausted_base
from rookfl.core.versions.publication import InvalidRoundError
from rookfl.core.weighting.weight_limit import find_weight_shortage
from rookfl.node.key_holders.client import AttemptLostError
from rookfl.storage.state.rounds import read_cohort, read_planned_round
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.versions import format_record_key
from rookfl.storage.state.view import ClusterView
from rookfl.system.step_timer import StepTimer

logger = logging.getLogger(__name__)

# In multiples of node_timeout_seconds.
_FETCH_TIMEOUT_FACTOR = 30


class RoundPublisher:
    def __init__(
        self,
        view: ClusterView,
        writer: JobWriter,
        closer: RoundCloser,
        replicator: BlobReplicator,
        deriver: VersionDeriver,
        preparer: VersionPreparer,
        attempts: SecureAttempts,
    ) -> None:
        self._view = view
        self._writer = writer
        self._closer = closer
        self._replicator = replicator
        self._deriver = deriver
        self._preparer = preparer
        self._attempts = attempts

    async def finish_drain(self, snapshot: Snapshot, job: Job, active: Round) -> None:
        """Seal `active`, and publish in the same transaction if its version gets ready first."""
        self._preparer.start_early(snapshot, job, active)
        timer = StepTimer()
        if not self._replicator.find_disk_shortage(job.config, job.latest.model_size) and (
            prepared := await self._preparer.wait_for_unsealed_version(job, active)
        ):
            return await self._commit_publication(snapshot, job, active, prepared, timer)
        return await self._closer.seal_round(snapshot, job, active)

    async def publish_round(self, snapshot: Snapshot, job: Job, active: Round) -> None:
        heads = select_summed_heads(snapshot.shard_heads[job.job_id])
        progress = snapshot.get_progress(job.job_id)
        if progress.update_count < job.config.quorum:
            if reason := find_exhausted_base(job, progress):
                return await self._writer.fail_round(snapshot, job, active, reason)
            reason = rounds.format_update_shortage(job.config, progress)
            return await self._writer.abandon_round(snapshot, job, active, reason)
        weight_quorum = (active.budget or RoundBudget()).weight_quorum
        if shortage := (
            find_weight_shortage(weight_quorum, progress.total_weight)
            or await self._attempts.find_shortage(snapshot, job, active)
        ):
            return await self._writer.abandon_round(snapshot, job, active, shortage)
        if not self._deriver.has_version(job, heads):
            if lost_reason := self._closer.find_lost_shard(snapshot, heads):
                return await self._writer.abandon_round(snapshot, job, active, lost_reason)
            if not all(has_live_holder(snapshot, head) for head in heads):
                return None
        if disk_reason := self._replicator.find_disk_shortage(job.config, job.latest.model_size):
            raise JobBlockedError(disk_reason)
        timer = StepTimer()
        try:
            if active.evaluation_id:
                return await self._complete_evaluation(snapshot, job, active, heads)
            prepared = await self._preparer.prepare_version(job, heads)
        except (InvalidRoundError, OptimizerError) as error:
            return await self._writer.fail_round(snapshot, job, active, format_reason(str(error)))
        except AttemptLostError as error:
            return await self._writer.fail_round(snapshot, job, active, format_attempt_loss(error))
        except UnreachableCheckpointError:
            # The holders are alive, so other leaders get to try first.
            failing_seconds = self._deriver.reducer.record_failure(job.job_id, active.round_id)
            if failing_seconds < _FETCH_TIMEOUT_FACTOR * self._view.timeout_seconds:
                raise
            reason = "the holders of a checkpoint are unreachable"
            return await self._writer.fail_round(snapshot, job, active, reason)
        return await self._commit_publication(snapshot, job, active, prepared, timer)

    async def _commit_publication(
        self,
        snapshot: Snapshot,
        job: Job,
        active: Round,
        prepared: PreparedVersion,
        timer: StepTimer,
    ) -> None:
        timer.end_step("wait")
        record, levels, progress, expected = prepared
        unix_time = record.published_unix_time or self._view.get_unix_time()

        def add_publication(current: Job) -> Job | None:
            # A closed round's base, settings and shards are fixed, so no other change affects it.
            if current.active_round != active:
                return None
            current, now = guard.observe_round(current, levels), self._view.clock.get_time()
            if active.phase is Phase.DRAINING:
                current = transitions.advance_active_round(current, active, Phase.SEALED, now)
            sealed = current.active_round
            assert sealed is not None
            return transitions.publish_round(current, sealed, record, progress, now, unix_time)

        puts = {format_record_key(job, record.version): record}
        await self._writer.commit_change(snapshot, job.job_id, add_publication, puts, expected)
        timer.end_step("commit")
        logger.info("job %s: round %d publication seconds: %s", job.job_id, active.round_id, timer)

    async def _complete_evaluation(
        self, snapshot: Snapshot, job: Job, active: Round, heads: Sequence[ShardHead]
    ) -> None:
        accumulator = await self._deriver.reducer.sum_shards(heads, 0)
        cohort = await read_cohort(self._view.store, job.job_id, active)
        planned = await read_planned_round(self._view.store, job.job_id, active.round_id)
        open_seconds = min(active.closed_at or math.inf, active.deadline) - active.opened_at
        metrics = await asyncio.to_thread(
            summarize_round, job.config, cohort, planned.device_classes, accumulator, open_seconds
        )
        evaluation = structs.replace(
            job.pending_evaluations[0],
            state="completed",
            round_id=active.round_id,
            device_count=len(accumulator.entries),
            is_private=has_private_devices(snapshot, cohort),
            metrics=metrics,
            underrepresented_groups=decode_fleet_groups(cohort.underrepresented_groups),
        )
        receipts = create_receipts(active.round_id, accumulator.entries.values())
        return await self._writer.end_evaluation(snapshot, job, evaluation, receipts)
