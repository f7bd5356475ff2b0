"""What a saved or restored job still retains when some of its blobs are absent."""

import asyncio
import bisect
import itertools
from collections.abc import Collection, Sequence

from msgspec import UNSET, structs

from rookfl.cluster.backup.directories import BackupDirectory
from rookfl.cluster.backup.files import BackupFile
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.rounds.jobs import Job
from rookfl.core.settings.retention import prune_models

# The job record lists each model that precedes a gap.
MAX_RESTORED_KEPT_COUNT = 1024

_MAX_DESCRIBED_COUNT = 20
_CONCURRENT_READ_COUNT = 8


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


def record_omissions(
    job: Job, versions: Sequence[VersionRecord], blob_ids: Collection[BlobId]
) -> Job:
    """Return `job` with the versions of `blob_ids`, which its restore omits and none has pruned."""
    model_versions, sum_versions = {*(job.omitted_versions or ())}, {*(job.omitted_sum_range or ())}
    for blob_id in blob_ids:
        record = get_record(versions, blob_id.version)
        if blob_id.digest == record.model_digest:
            model_versions.add(blob_id.version)
        elif blob_id.digest in (record.sum_digest, record.optimizer_digest, record.privacy_digest):
            sum_versions.add(blob_id.version)
    return structs.replace(
        job,
        omitted_versions=tuple(sorted(model_versions)[-MAX_RESTORED_KEPT_COUNT:]) or UNSET,
        omitted_sum_range=(min(sum_versions), max(sum_versions)) if sum_versions else UNSET,
    )


def list_omitted_digests(job: Job, record: VersionRecord) -> list[str]:
    """Return the blobs of `record` that `job` would retain, had its restores lacked nothing."""
    digests = [record.model_digest] if record.version in (job.omitted_versions or ()) else []
    first, last = job.omitted_sum_range or (0, -1)
    # An erasure after the restore includes the restore's own version, which follows `last`.
    if first <= record.version <= last and job.last_erased_version <= last:
        age = job.latest_index - job.numbering.get_index(record.version)
        if age <= job.config.verifiable_version_count:
            digests += (item for item in record.digests if item not in record.permanent_digests)
    return digests


def list_unretained_blobs(job: Job, versions: Sequence[VersionRecord]) -> list[BlobId]:
    """Return the archived manifests and pruned models, of which a backup may be the last copy."""
    return [
        BlobId(job.job_id, record.version, digest)
        for record in versions
        for digest in record.permanent_digests
        if digest not in job.get_retained_digests(record)
    ]


def list_archived_manifests(job: Job, versions: Sequence[VersionRecord]) -> list[BlobId]:
    return [
        BlobId(job.job_id, record.version, record.manifest_digest)
        for record in versions
        if record.version < job.first_manifest_version
    ]


def list_stored_ranges(
    manifests: Sequence[BlobId], stored_blobs: Collection[BlobId]
) -> list[tuple[int, int]]:
    runs = itertools.groupby(manifests, stored_blobs.__contains__)
    stored_runs = (list(run) for is_stored, run in runs if is_stored)
    return [(run[0].version, run[-1].version) for run in stored_runs]


def list_absent_manifests(
    saved: BackupFile, manifests: Sequence[BlobId], stored_blobs: Collection[BlobId]
) -> list[BlobId]:
    """Return those of `manifests` that the directory has lost, and no backup has reported."""
    retained_range = saved.job.first_manifest_version, saved.backup.versions[-1].version
    unreported_ranges = ((item.version, item.version) for item in saved.absent_manifests)
    ranges = retained_range, *saved.archived_ranges, *unreported_ranges
    reported_blobs = {*saved.missing_blobs, *saved.damaged_blobs}
    return [
        item
        for item in manifests
        if item not in stored_blobs
        and item not in reported_blobs
        and any(first <= item.version <= last for first, last in ranges)
    ]


async def find_damaged_blobs(
    directory: BackupDirectory, blob_ids: Sequence[BlobId]
) -> list[BlobId]:
    """Return those of `blob_ids`, all of one job, that have a file without their content."""
    if not blob_ids:
        return []
    stored_blobs = await asyncio.to_thread(directory.list_blobs, blob_ids[0].job_id)
    blob_ids = [item for item in blob_ids if item in stored_blobs]
    for start in range(0, len(blob_ids), _CONCURRENT_READ_COUNT):
        batch = blob_ids[start : start + _CONCURRENT_READ_COUNT]
        await asyncio.gather(*(asyncio.to_thread(directory.read_blob, item) for item in batch))
    return [item for item in blob_ids if item in directory.damaged_blobs]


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
