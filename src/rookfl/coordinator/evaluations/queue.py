"""Changes to a job's pending evaluations. No I/O and no clock."""

from msgspec import UNSET, UnsetType, structs

from rookfl.core.devices.selection import Cohort
from rookfl.core.quality.groups import decode_dimensions
from rookfl.core.records.quality import JOB_DIMENSION, EvaluatedModel, FleetEvaluation
from rookfl.core.rounds.guard import get_guard_state
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.storage.state.evaluations import format_evaluation_key
from rookfl.storage.state.snapshot import Snapshot

MAX_PENDING_EVALUATION_COUNT = 8

_MAX_ABANDONED_ROUND_COUNT = 3


def add_evaluation(
    job: Job,
    candidate: EvaluatedModel,
    baseline: EvaluatedModel | None,
    unix_time: float,
    idempotency_key: str | None = None,
    *,
    is_gate: bool = False,
    recipients_digest: str | UnsetType = UNSET,
    override_percentages: dict[str, float] | None = None,
) -> Job:
    """Queue an evaluation, whose ID is the new `evaluation_count`. Raises `RefusalError`."""
    if job.state == "stopped":
        message = f"job {job.job_id!r} is stopped; evaluate its versions on another job's devices"
        raise RefusalError(ErrorCode.JOB_FINISHED, message)
    for is_refused, reason in (
        (not job.config.metrics, "has no metrics to evaluate"),
        (
            len(job.pending_evaluations) >= MAX_PENDING_EVALUATION_COUNT,
            f"has {MAX_PENDING_EVALUATION_COUNT} pending evaluations, which is the limit",
        ),
    ):
        if is_refused:
            raise RefusalError(ErrorCode.INVALID_REQUEST, f"job {job.job_id!r} {reason}")
    count = job.evaluation_count + 1
    evaluation = FleetEvaluation(
        count,
        candidate,
        baseline,
        requested_unix_time=unix_time,
        idempotency_key=idempotency_key,
        is_gate=is_gate or UNSET,
        recipients_digest=recipients_digest,
        override_percentages=override_percentages or UNSET,
    )
    evaluations = (*job.pending_evaluations, evaluation)
    return structs.replace(job, pending_evaluations=evaluations, evaluation_count=count)


def remove_evaluation(job: Job, evaluation_id: int) -> Job:
    remaining = (item for item in job.pending_evaluations if item.evaluation_id != evaluation_id)
    return structs.replace(job, pending_evaluations=tuple(remaining))


def clear_recipients_digest(job: Job, evaluation: FleetEvaluation) -> Job | None:
    """Make `evaluation` unusable for a gate. Return None if it has changed or ended."""
    if evaluation not in job.pending_evaluations:
        return None
    cleared = structs.replace(evaluation, recipients_digest="")
    evaluations = (cleared if item == evaluation else item for item in job.pending_evaluations)
    return structs.replace(job, pending_evaluations=tuple(evaluations))


def list_cancellations(before: Job, after: Job, unix_time: float) -> dict[str, FleetEvaluation]:
    """Return the records, by key, of the evaluations that a command has removed."""
    pending_ids = {item.evaluation_id for item in after.pending_evaluations}
    return {
        format_evaluation_key(before.job_id, item.evaluation_id): structs.replace(
            item, state="cancelled", ended_unix_time=unix_time
        )
        for item in before.pending_evaluations
        if item.evaluation_id not in pending_ids
    }


def find_evaluation_failure(snapshot: Snapshot, job: Job) -> str | None:
    """Return why the first pending evaluation gets no further round."""
    evaluation, check = job.pending_evaluations[0], get_guard_state(job).check
    if evaluation.is_check and not (check and check.evaluation_id == evaluation.evaluation_id):
        return "the regression guard has cancelled its check"
    for model in evaluation.models:
        source = snapshot.jobs.get(model.job_id)
        if source is None or not source.retained.has_model(model.version):
            return f"the model of {model} was pruned or deleted"
    if (count := evaluation.abandoned_round_count) >= _MAX_ABANDONED_ROUND_COUNT:
        reasons = (
            round_.abandon_reason
            for round_ in reversed(job.ended_rounds)
            if round_.evaluation_id == evaluation.evaluation_id
        )
        return f"{count} rounds were abandoned: {next(reasons, 'too few scores arrived')}"
    return None


def has_private_devices(snapshot: Snapshot, cohort: Cohort) -> bool:
    """Return whether a member trains a job that is private, or may have been."""
    job_ids = decode_dimensions(cohort.dimensions)[JOB_DIMENSION].values
    return any(job is None or job.is_private for job in map(snapshot.jobs.get, job_ids))
