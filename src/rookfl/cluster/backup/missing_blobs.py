"""What a saved or restored job still retains when some of its blobs are absent."""

import bisect
from collections.abc import Collection, Sequence

from msgspec import structs

from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.rounds.jobs import Job
from rookfl.core.settings.retention import prune_models

# The job record lists each model that precedes a gap.
MAX_RESTORED_KEPT_COUNT = 1024

_MAX_DESCRIBED_COUNT = 20


def find_record(versions: Sequence[VersionRecord], version: int) -> VersionRecord | None:
    index = bisect.bisect_left(versions, version, key=lambda record: record.version)
    return next((item for item in versions[index : index + 1] if item.version == version), None)


def get_record(versions: Sequence[VersionRecord], version: int) -> VersionRecord:
    if (record := find_record(versions, version)) is None:
        raise KeyError(version)
    return record


def retain_last_version(job: Job, version: int) -> Job:
    """Return `job` for a history that ends with `version`, whose model and manifest are saved."""
    return structs.replace(
        job,
        first_model_version=min(job.first_model_version, version),
        kept_versions=tuple(kept for kept in job.kept_versions if kept < version),
        first_manifest_version=min(job.first_manifest_version, version),
        first_sum_version=min(
            max(job.first_sum_version, job.first_model_version)
            if version < job.first_model_version
            else job.first_sum_version,
            version + 1,
        ),
    )


def exclude_blobs(job: Job, versions: Sequence[VersionRecord], blob_ids: Collection[BlobId]) -> Job:
    """Return `job` without `blob_ids`, as far as its record can express that.

    A sum or state is excluded together with the earlier ones. No other model is ever excluded.
    """
    model_versions = set()
    for blob_id in blob_ids:
        version, record = blob_id.version, get_record(versions, blob_id.version)
        if blob_id.digest == record.model_digest:
            model_versions.add(version)
        elif blob_id.digest == record.sum_digest:
            job = structs.replace(job, last_erased_version=max(job.last_erased_version, version))
        elif blob_id.digest in (record.optimizer_digest, record.privacy_digest):
            job = structs.replace(job, first_sum_version=max(job.first_sum_version, version + 1))
    if not model_versions:
        return job
    end = max(model_versions) + 1
    retained = prune_models(job.retained, end, {item.version for item in versions} - model_versions)
    if len(retained.kept_versions) > max(MAX_RESTORED_KEPT_COUNT, len(job.kept_versions)):
        return job
    return job.replace_retained(retained)


def exclude_pruned_blobs(
    job: Job, versions: Sequence[VersionRecord], blob_ids: Collection[BlobId]
) -> Job:
    """Like `exclude_blobs`, for what the cluster has pruned or archived since `job` was read."""
    ends = [
        b.version + 1
        for b in blob_ids
        if b.digest == get_record(versions, b.version).manifest_digest
    ]
    job = structs.replace(job, first_manifest_version=max([job.first_manifest_version, *ends]))
    return exclude_blobs(job, versions, blob_ids)


def describe_blobs(versions: Sequence[VersionRecord], blob_ids: Sequence[BlobId]) -> str:
    descriptions = []
    for blob_id in blob_ids[:_MAX_DESCRIBED_COUNT]:
        record = get_record(versions, blob_id.version)
        kind = {
            record.manifest_digest: "manifest",
            record.model_digest: "model",
            record.sum_digest: "sum",
            record.optimizer_digest: "optimizer state",
            record.privacy_digest: "privacy state",
        }.get(blob_id.digest)
        subject = f"the {kind} of version {blob_id.version}" if kind else "a release's artifact"
        descriptions.append(f"{subject} ({blob_id.digest})")
    if omitted_count := len(blob_ids) - len(descriptions):
        descriptions.append(f"and {omitted_count} more blobs")
    return ", ".join(descriptions)
