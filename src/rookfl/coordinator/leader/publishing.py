"""The leader's step for a closed round: its task's result, or its abandonment."""

from rookfl.coordinator.leader.closing import RoundCloser, has_live_holder
from rookfl.coordinator.leader.derivation import VersionDeriver
from rookfl.coordinator.leader.reduction import UnreachableCheckpointError
from rookfl.coordinator.leader.sum_protocols import ProtocolSelector, format_attempt_loss
from rookfl.coordinator.leader.task import TaskSelector
from rookfl.coordinator.leader.writer import JobWriter
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.optimizer_interface import OptimizerError
from rookfl.core.records import rounds
from rookfl.core.records.rounds import Round
from rookfl.core.rounds.blocking import JobBlockedError, format_reason
from rookfl.core.rounds.jobs import Job, select_summed_heads
from rookfl.core.rounds.secure_rounds import find_exhausted_base
from rookfl.core.versions.publication import InvalidRoundError
from rookfl.node.key_holders.client import AttemptLostError
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView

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
        select_task: TaskSelector,
        select_protocol: ProtocolSelector,
    ) -> None:
        self._view = view
        self._writer = writer
        self._closer = closer
        self._replicator = replicator
        self._deriver = deriver
        self._select_task = select_task
        self._select_protocol = select_protocol

    async def finish_drain(self, snapshot: Snapshot, job: Job, active: Round) -> None:
        task = self._select_task(active.evaluation_id)
        if not await task.finalize_unsealed_round(snapshot, job, active):
            await self._closer.seal_round(snapshot, job, active)

    async def publish_round(self, snapshot: Snapshot, job: Job, active: Round) -> None:
        heads = select_summed_heads(snapshot.shard_heads[job.job_id])
        progress = snapshot.get_progress(job.job_id)
        if progress.update_count < job.config.quorum:
            if reason := find_exhausted_base(job, progress):
                return await self._writer.fail_round(snapshot, job, active, reason)
            reason = rounds.format_update_shortage(job.config, progress)
            return await self._writer.abandon_round(snapshot, job, active, reason)
        if shortage := await self._select_protocol(job).find_shortage(snapshot, job, active):
            return await self._writer.abandon_round(snapshot, job, active, shortage)
        if not self._deriver.has_version(job, heads):
            if lost_reason := self._closer.find_lost_shard(snapshot, heads):
                return await self._writer.abandon_round(snapshot, job, active, lost_reason)
            if not all(has_live_holder(snapshot, head) for head in heads):
                return None
        if disk_reason := self._replicator.find_disk_shortage(job.config, job.latest.model_size):
            raise JobBlockedError(disk_reason)
        task = self._select_task(active.evaluation_id)
        try:
            return await task.finalize_round(snapshot, job, active, heads)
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
