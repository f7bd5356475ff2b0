"""The operator commands that start and cancel evaluations."""

from rookfl.coordinator.api.commands import JobCommands
from rookfl.coordinator.api.idempotency import identify_command
from rookfl.coordinator.evaluations.models import read_usable_version
from rookfl.coordinator.evaluations.queue import add_evaluation, remove_evaluation
from rookfl.coordinator.releases.artifacts import store_quantized_copy
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.records.quality import EvaluatedModel, FleetEvaluation, describe_version
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.release_recipients import (
    compute_override_percentages,
    compute_recipients_digest,
)
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.protocol.evaluations import EvaluationRequest, VersionReference
from rookfl.storage.state.evaluations import get_retained_ids, read_evaluation
from rookfl.storage.state.view import ClusterView


class EvaluationCommands:
    """Each method returns once its change is committed. `key` is the idempotency key."""

    def __init__(
        self, view: ClusterView, replicator: BlobReplicator, commands: JobCommands
    ) -> None:
        self._view = view
        self._replicator = replicator
        self._commands = commands

    async def start_evaluation(
        self, job_id: str, key: str, request: EvaluationRequest
    ) -> FleetEvaluation:
        job, command = await self._view.read_job(job_id), identify_command(key, "evaluate", request)
        # A model may have been pruned since the first attempt took effect.
        if await self._commands.is_applied(job, command):
            return await self._find_evaluation(job_id, key)
        candidate = await self._resolve_model(job, request.candidate)
        baseline = await self._resolve_model(job, request.baseline) if request.baseline else None

        def change(job: Job) -> Job:
            return add_evaluation(
                job,
                candidate,
                baseline,
                self._view.get_unix_time(),
                key,
                is_gate=bool(request.is_gate),
                recipients_digest=compute_recipients_digest(self._view.snapshot.jobs, job),
                override_percentages=compute_override_percentages(self._view.snapshot.jobs, job),
            )

        description = f"evaluating {candidate}" + (f" against {baseline}" if baseline else "")
        await self._commands.commit_change(job_id, command, description, change)
        return await self._find_evaluation(job_id, key)

    async def _find_evaluation(self, job_id: str, key: str) -> FleetEvaluation:
        job = await self._view.get_job(job_id)
        for evaluation_id in reversed(get_retained_ids(job)):
            evaluation = await read_evaluation(self._view.store, job, evaluation_id)
            if evaluation.idempotency_key == key:
                return evaluation
        raise RefusalError(ErrorCode.INVALID_REQUEST, "another command had this idempotency key")

    async def cancel_evaluation(self, job_id: str, key: str, evaluation_id: int) -> None:
        def change(job: Job) -> Job:
            changed = remove_evaluation(job, evaluation_id)
            if changed == job:
                message = f"job {job_id!r} has no pending evaluation {evaluation_id}"
                raise RefusalError(ErrorCode.NOT_FOUND, message)
            if job.active_round and job.active_round.evaluation_id == evaluation_id:
                reason = "an operator cancelled the evaluation"
                return self._commands.abandon_active_round(changed, reason)
            return changed

        description = f"cancelled evaluation {evaluation_id}"
        command = identify_command(key, "cancel", evaluation_id)
        await self._commands.commit_change(job_id, command, description, change)

    async def _resolve_model(self, job: Job, reference: VersionReference) -> EvaluatedModel:
        source = await self._view.get_job(reference.job_id or job.job_id)
        record, _ = await read_usable_version(
            self._replicator, job, source, reference.version, allows_other_shapes=True
        )
        if not reference.is_quantized:
            return describe_version(source.job_id, record)
        copy = await store_quantized_copy(self._replicator, job, source, record)
        return EvaluatedModel(source.job_id, record.version, copy.digest, copy.size, True)
