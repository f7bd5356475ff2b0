"""The models that a job keeps between the end of their comparison and their release."""

from msgspec import UNSET, structs

from rookfl.core.records.quality import EvaluatedModel
from rookfl.core.rounds.jobs import GateCandidate, Job

CANDIDATE_LIFETIME_SECONDS = 3600

_MAX_CANDIDATE_COUNT = 16


def add_candidate(job: Job, model: EvaluatedModel, now: float) -> Job:
    candidate = GateCandidate(model.job_id, model.version, now + CANDIDATE_LIFETIME_SECONDS)
    candidates = (*(job.gate_candidates or ()), candidate)
    return structs.replace(job, gate_candidates=candidates[-_MAX_CANDIDATE_COUNT:])


def renew_candidates(job: Job, now: float) -> Job:
    """The expiry times in a backup are on the clock of another cluster."""
    expires_at = now + CANDIDATE_LIFETIME_SECONDS
    candidates = (
        structs.replace(item, expires_at=expires_at) for item in job.gate_candidates or ()
    )
    return structs.replace(job, gate_candidates=tuple(candidates) or UNSET)


def remove_expired_candidates(job: Job, now: float) -> Job:
    candidates = tuple(item for item in job.gate_candidates or () if item.expires_at > now)
    return structs.replace(job, gate_candidates=candidates or UNSET)
