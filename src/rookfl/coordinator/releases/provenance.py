"""Reads the provenance of a version, and decides whether a job may serve it."""

from collections.abc import Mapping

from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.provenance import (
    Provenance,
    TrainedModel,
    extend_provenance,
    find_weaker_privacy,
)
from rookfl.core.rounds.jobs import Job
from rookfl.core.settings.targeting import covers_targeting, describe_targeting, get_conditions
from rookfl.storage.state.versions import VersionIndex


async def read_provenance(
    versions: VersionIndex, jobs: Mapping[str, Job], job: Job, record: VersionRecord
) -> Provenance:
    initial = await _read_initial_provenance(versions, jobs, job)
    return extend_provenance(initial, job.job_id, job.config, record)


async def find_privacy_conflict(
    versions: VersionIndex, jobs: Mapping[str, Job], job: Job, source: Job, record: VersionRecord
) -> str | None:
    """Return why `job` must not serve `record` of `source`. No command can change the result."""
    if source.job_id == job.job_id or not (job.is_private or job.is_secure):
        return None
    provenance = await read_provenance(versions, jobs, source, record)
    initial = await _read_initial_provenance(versions, jobs, job)
    cause = find_weaker_privacy(provenance, job.config, initial)
    if cause and initial == Provenance() and await _has_same_initial_model(versions, job, source):
        # Release 0.6.0 recorded no lineage for an uploaded file.
        initial = await _read_initial_provenance(versions, jobs, source)
        cause = find_weaker_privacy(provenance, job.config, initial)
    return cause and f"job {job.job_id!r} has {cause}"


def find_targeting_conflict(job: Job, source: Job) -> str | None:
    conditions = get_conditions(source.targeting)
    if conditions is None or covers_targeting(conditions, job.targeting):
        return None
    return (
        f"job {source.job_id!r} targets only {describe_targeting(conditions)}, and job "
        f"{job.job_id!r} has further devices; create the release in {source.job_id!r}, or change "
        "either job's targeting"
    )


async def _has_same_initial_model(versions: VersionIndex, job: Job, source: Job) -> bool:
    """Return False without a read if `source` has no lineage, which `job` could lack."""
    if source.provenance in (None, Provenance()):
        return False
    records = [await versions.read_version(item, 0) for item in (job, source)]
    return records[0].model_digest == records[1].model_digest


async def _read_initial_provenance(
    versions: VersionIndex, jobs: Mapping[str, Job], job: Job
) -> Provenance:
    """A job from before format 6 has recorded only its source."""
    source = job.config.source
    if job.provenance or source is None:
        return job.provenance or Provenance()
    others = {job_id: other for job_id, other in jobs.items() if job_id != job.job_id}
    if (parent := others.get(source.job_id)) and parent.has_version(source.version):
        record = await versions.read_version(parent, source.version)
        if record.model_digest == source.model_digest:
            return await read_provenance(versions, others, parent, record)
    model = TrainedModel(source.job_id, source.version, source.model_digest or "")
    return Provenance(source.spent_epsilon, source.spent_delta, model, model, model)
