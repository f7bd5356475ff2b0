"""Runs the regression guard's check of a secure job as an evaluation round."""

from typing import NamedTuple

from msgspec import structs

from rookfl.coordinator.evaluations.queue import add_evaluation
from rookfl.core.quality.checks import get_reference_version
from rookfl.core.quality.masked_scores import list_paired_counts
from rookfl.core.quality.paired_scores import GroupCounts
from rookfl.core.records.guard import Check
from rookfl.core.records.quality import EvaluatedModel, describe_version
from rookfl.core.rounds.guard import get_guard_state
from rookfl.core.rounds.jobs import Job
from rookfl.protocol.errors import RefusalError
from rookfl.storage.etcd.transactions import MetadataStore
from rookfl.storage.state.evaluations import read_evaluations
from rookfl.storage.state.versions import VersionIndex


async def read_masked_counts(store: MetadataStore, job: Job, check: Check) -> GroupCounts | None:
    """Return None while the evaluation of `check` is pending."""
    for evaluation in await read_evaluations(store, job, [check.evaluation_id]):
        return None if evaluation.state == "pending" else list_paired_counts(evaluation)
    return {}


class CheckEvaluation(NamedTuple):
    """The candidate of a check, and the oldest reference, with which every device compares it."""

    check: Check
    candidate: EvaluatedModel
    reference: EvaluatedModel

    def add_to_job(self, job: Job, unix_time: float) -> Job | None:
        """Return None if the check has ended, or the job takes no evaluation now."""
        state = get_guard_state(job)
        if not state.check or state.check != self.check:
            return None
        try:
            job = add_evaluation(job, self.candidate, self.reference, unix_time)
        except RefusalError:
            return None
        *others, added = job.pending_evaluations
        check = structs.replace(state.check, evaluation_id=added.evaluation_id)
        return structs.replace(
            job,
            guard=structs.replace(state, check=check),
            pending_evaluations=(*others, structs.replace(added, is_check=True)),
        )


async def plan_check(versions: VersionIndex, job: Job, check: Check) -> CheckEvaluation:
    state = get_guard_state(job)
    models = [
        describe_version(job.job_id, await versions.read_version(job, version))
        for version in (check.candidate_version, get_reference_version(state, state.references))
    ]
    return CheckEvaluation(check, *models)
