"""Uploads the intact part of a saved job to a cluster."""

import asyncio
import secrets
import time
from collections.abc import Awaitable, Callable, Collection, Sequence
from functools import partial
from typing import TypeVar

from msgspec import structs

from rookfl.client.operator import OperatorClient
from rookfl.cluster.backup.directories import (
    BackupDirectory,
    DirectoryAddress,
    open_directory,
)
from rookfl.cluster.backup.files import (
    BackupFile,
    read_backup,
)
from rookfl.cluster.backup.missing_blobs import (
    MAX_RESTORED_KEPT_COUNT,
    describe_blobs,
    exclude_blobs,
    find_damaged_blobs,
    find_record,
    list_absent_manifests,
    list_archived_manifests,
    record_omissions,
    retain_last_version,
)
from rookfl.cluster.backup.replacement import record_source
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.records.releases import (
    ARTIFACT_VERSION,
    History,
    ReleasedModel,
    ReleaseError,
    list_pinned_models,
    restore_releases,
)
from rookfl.core.rounds.dependencies import get_protected_versions
from rookfl.core.rounds.jobs import Job
from rookfl.core.settings.retention import MAX_PINNED_VERSION_COUNT, RetainedBlobs, apply_policy
from rookfl.protocol.administration import JobBackup, Restore
from rookfl.protocol.operator import JobStatus
from rookfl.storage.state.records import encode_record
from rookfl.storage.state.versions import PAGE_SIZE, encode_page
from rookfl.system.errors import ClusterError
from rookfl.tensors import compute_digest

T = TypeVar("T")
R = TypeVar("R")

_CONCURRENT_TRANSFER_COUNT = 8
# A restore undoes prunes only if the job then needs at most this part of the free disk space.
_MAX_UNPRUNED_DISK_FRACTION = 0.5


class IncompleteRestoreError(ClusterError):
    """The job is restored, but without something that its backup lists."""


async def restore_job(
    client: OperatorClient,
    job_id: str,
    directory: DirectoryAddress,
    *,
    added_pins: Collection[int] = (),
    served_release: int | None = None,
    withdrawn_releases: Collection[int] | None = None,
    withdraw_missing_releases: bool = False,
) -> JobStatus:
    """Create the job, paused, with numbers above every one that the lost cluster can have used.

    Raises `IncompleteRestoreError` after restoring the intact part of a damaged backup.
    """
    directory = open_directory(directory)
    backup_file = read_backup(directory, job_id)
    listed_version = backup_file.backup.versions[-1].version
    source = backup_file
    backup_file = await asyncio.to_thread(_remove_damaged_versions, backup_file, directory)
    versions = backup_file.backup.versions
    saved = versions[-1]
    history = _plan_releases(backup_file.job, served_release, withdrawn_releases)
    saved_blobs = await asyncio.to_thread(directory.list_blobs, job_id)
    job = _adopt_saved_blobs(backup_file, saved_blobs, added_pins)
    job = _select_restored_models(job, versions, added_pins)

    def read_blob(blob_id: BlobId) -> bytes:
        if (content := directory.read_blob(blob_id)) is None:
            raise ClusterError(f"{directory} has no intact copy of {blob_id}")
        return content

    def list_retained_blobs(job: Job) -> list[BlobId]:
        return [
            BlobId(job_id, record.version, digest)
            for record in versions
            for digest in job.get_retained_digests(record)
        ]

    generations = set[int]()

    async def upload_blob(blob_id: BlobId) -> None:
        content = await asyncio.to_thread(read_blob, blob_id)
        reply = await client.restore_blob(job_id, blob_id.version, blob_id.digest, content)
        generations.add(reply.generation)

    pruned_job = _repeat_prunes(job, backup_file.job)
    if list_retained_blobs(pruned_job) != list_retained_blobs(job):
        content = read_blob(BlobId(job_id, saved.version, saved.manifest_digest))
        reply = await client.restore_blob(job_id, saved.version, saved.manifest_digest, content)
        size = sum(saved_blobs[b].size for b in list_retained_blobs(job) if b in saved_blobs)
        available_bytes = reply.available_disk_bytes
        if available_bytes is not None and size > _MAX_UNPRUNED_DISK_FRACTION * available_bytes:
            job = pruned_job

    async def is_intact(blob_id: BlobId) -> bool:
        return await asyncio.to_thread(directory.read_blob, blob_id) is not None

    retained_blobs = list_retained_blobs(job)
    results = await _map_concurrently(is_intact, retained_blobs)
    absent_blobs = {
        item for item, result in zip(retained_blobs, results, strict=True) if not result
    }
    intact_blobs = set(list_retained_blobs(job)) - absent_blobs
    job = exclude_blobs(job, versions, absent_blobs)
    pins = (n for n in job.pinned_versions if n <= saved.version and job.retained.has_model(n))
    job = record_source(structs.replace(job, pinned_versions=tuple(pins)), source)
    missing_blob_count = len(absent_blobs.intersection(list_retained_blobs(job)))
    omitted_blobs = intact_blobs.difference(list_retained_blobs(job))
    job = record_omissions(job, versions, absent_blobs | omitted_blobs)
    archived_manifests = list_archived_manifests(job, versions)
    damaged_manifests = await find_damaged_blobs(directory, archived_manifests)
    damaged_manifests += list_absent_manifests(source, archived_manifests, saved_blobs)
    await _map_concurrently(
        upload_blob, [b for b in list_retained_blobs(job) if b not in absent_blobs]
    )
    pruned_digests = []
    for model in await _list_pruned_models(client, job_id, list_pinned_models(history)):
        blob_id = BlobId(model.job_id, model.version, model.digest)
        if model_file := await asyncio.to_thread(directory.read_blob, blob_id):
            reply = await client.restore_blob(job_id, ARTIFACT_VERSION, model.digest, model_file)
            generations.add(reply.generation)
            pruned_digests.append(model.digest)
    evaluations = [
        structs.replace(item, state="cancelled") if item.state == "pending" else item
        for item in backup_file.evaluations
    ]
    salt = secrets.token_hex(16)
    restore_id = compute_digest(salt.encode())
    await _map_concurrently(
        partial(client.restore_evaluation, job_id, restore_id=restore_id), evaluations
    )
    page_digests = await _upload_pages(client, job_id, versions)
    unpaged_versions = versions[PAGE_SIZE * len(page_digests) :]
    request = Restore(
        JobBackup(encode_record(job), unpaged_versions, backup_file.backup.cluster_key_id),
        salt,
        page_digests,
        withdraw_missing_releases,
        served_release,
        min(generations),
        [] if withdraw_missing_releases else _list_cyclic_sources(directory, job),
        missing_blob_count,
        pruned_digests,
        None if withdrawn_releases is None else sorted(withdrawn_releases),
    )
    status, omissions = await client.restore_job(job_id, request), []
    if saved.version < listed_version:
        first_version = job.numbering.offset_version(saved.version, 1)
        omissions.append(f"versions {first_version} to {listed_version}, which are damaged")
    # The command that wrote the backup has reported `missing_blobs`.
    if damaged_blobs := absent_blobs.difference(backup_file.missing_blobs).union(damaged_manifests):
        blob_ids = sorted(damaged_blobs, key=lambda item: (item.version, item.digest))
        description = describe_blobs(backup_file.backup.versions, blob_ids)
        omissions.append(f"{description}, of which {directory} has no intact copy")
        if omitted_blobs:
            version = max(blob_id.version for blob_id in omitted_blobs)
            omissions.append(
                f"{len(omitted_blobs)} intact sums and states up to version {version}, "
                "which `rookfl verify --archive` reads from the backup"
            )
    if omissions:
        raise IncompleteRestoreError(
            f"job {job_id!r} is restored, and {status.state} at version {status.latest.version}, "
            f"but without {'; and without '.join(omissions)}"
        )
    return status


async def _list_pruned_models(
    client: OperatorClient, job_id: str, models: Sequence[ReleasedModel]
) -> list[ReleasedModel]:
    """Return those of `models` that belong to the cluster's other jobs, which have pruned them."""
    models = [model for model in dict.fromkeys(models) if model.job_id != job_id]
    sources = {job.job_id: job for job in await client.list_jobs()} if models else {}
    return [
        model
        for model in models
        if (source := sources.get(model.job_id))
        and not RetainedBlobs(source.first_model_version, source.kept_versions).has_model(
            model.version
        )
    ]


def _remove_damaged_versions(backup_file: BackupFile, directory: BackupDirectory) -> BackupFile:
    """Return the backup up to its last version with an intact model and manifest."""
    job, versions = backup_file.job, backup_file.backup.versions
    for record in reversed(versions):
        blob_ids = [BlobId(job.job_id, record.version, item) for item in record.permanent_digests]
        if not record.is_lost and all(map(directory.read_blob, blob_ids)):
            backup = structs.replace(
                backup_file.backup,
                job_record=encode_record(retain_last_version(job, record.version)),
                versions=versions[: job.numbering.get_index(record.version) + 1],
            )
            return structs.replace(backup_file, backup=backup)
    raise ClusterError(f"the backup in {directory} has no intact version of job {job.job_id!r}")


def _adopt_saved_blobs(
    backup_file: BackupFile, saved_blobs: Collection[BlobId], added_pins: Collection[int]
) -> Job:
    """Return the job with the models and sums that the backup has, even if they were pruned."""
    job, versions = backup_file.job, backup_file.backup.versions
    job = structs.replace(job, pinned_versions=tuple(sorted({*job.pinned_versions, *added_pins})))
    model_versions, first_model_version, first_sum_version = [], 0, job.first_sum_version
    unpruned_job = structs.replace(job, first_model_version=0)
    for record in versions:
        absent_digests = {
            digest
            for digest in unpruned_job.get_retained_digests(record)
            if BlobId(job.job_id, record.version, digest) not in saved_blobs
        }.difference(job.get_retained_digests(record))
        if record.model_digest in absent_digests:
            first_model_version = record.version + 1
        else:
            model_versions.append(record.version)
        if absent_digests - set(record.permanent_digests):
            first_sum_version = record.version + 1
    older_versions = [version for version in model_versions if version < first_model_version]
    kept_versions = {
        *older_versions[-MAX_RESTORED_KEPT_COUNT:],
        *{*job.kept_versions[:MAX_RESTORED_KEPT_COUNT], *get_protected_versions(job)}.intersection(
            older_versions
        ),
    }
    return structs.replace(
        job,
        first_model_version=first_model_version,
        kept_versions=tuple(sorted(kept_versions)),
        first_sum_version=first_sum_version,
    )


def _select_restored_models(
    job: Job, versions: Sequence[VersionRecord], added_pins: Collection[int]
) -> Job:
    """Apply the policy before the upload: a backup may hold far more than the cluster's disks."""
    for version in added_pins:
        record = find_record(versions, version)
        if not (record and not record.is_lost and job.retained.has_model(version)):
            raise ClusterError(f"the backup has no model of version {version} to pin")
    if len(job.pinned_versions) > MAX_PINNED_VERSION_COUNT:
        raise ClusterError(f"a job can have {MAX_PINNED_VERSION_COUNT} pinned versions")
    if policy := (job.next_config or job.config).retention:
        retained = apply_policy(
            job.retained, policy, get_protected_versions(job), versions[-1].version, job.numbering
        )
        return job.replace_retained(retained)
    return job


def _plan_releases(
    job: Job, served_release: int | None, withdrawn_releases: Collection[int] | None
) -> History:
    """Return the restored history. The cluster derives it too, but only after the uploads."""
    try:
        return restore_releases(job.releases, 0, served_release, time.time(), withdrawn_releases)
    except ReleaseError as error:
        raise ClusterError(str(error)) from error


def _repeat_prunes(job: Job, saved: Job) -> Job:
    """Return `job` without the unprotected models that the `saved` record lacks."""
    first_version = max(job.first_model_version, saved.first_model_version)
    protected_versions = get_protected_versions(job)
    kept_versions = {*job.kept_versions, *saved.kept_versions}
    versions = {*filter(saved.retained.has_model, kept_versions), *protected_versions}
    kept_versions = {n for n in versions if n < first_version and job.retained.has_model(n)}
    return structs.replace(
        job, first_model_version=first_version, kept_versions=tuple(sorted(kept_versions))
    )


def _list_cyclic_sources(directory: BackupDirectory, job: Job) -> list[str]:
    """Return the saved jobs that hold releases of `job`, and whose own releases need `job`."""
    backups = dict[str, BackupFile]()

    def needs_job(job_id: str, visited_ids: set[str]) -> bool:
        if job_id == job.job_id or job_id in visited_ids:
            return job_id == job.job_id
        visited_ids.add(job_id)
        try:
            backups[job_id] = _remove_damaged_versions(read_backup(directory, job_id), directory)
        except (ClusterError, OSError):
            return False
        models = list_pinned_models(backups[job_id].job.releases)
        return any(needs_job(model.job_id, visited_ids) for model in models)

    def is_saved(model: ReleasedModel) -> bool:
        record = find_record(backups[model.job_id].backup.versions, model.version)
        blob_id = BlobId(model.job_id, model.version, model.digest)
        is_listed = record is not None and record.model_digest == model.digest
        return is_listed and directory.read_blob(blob_id) is not None

    models = [model for model in list_pinned_models(job.releases) if model.job_id != job.job_id]
    return [
        job_id
        for job_id in sorted({model.job_id for model in models})
        if needs_job(job_id, set()) and all(is_saved(m) for m in models if m.job_id == job_id)
    ]


async def _map_concurrently(function: Callable[[T], Awaitable[R]], items: Sequence[T]) -> list[R]:
    results = []
    for start in range(0, len(items), _CONCURRENT_TRANSFER_COUNT):
        batch = items[start : start + _CONCURRENT_TRANSFER_COUNT]
        results += await asyncio.gather(*map(function, batch))
    return results


async def _upload_pages(
    client: OperatorClient, job_id: str, versions: Sequence[VersionRecord]
) -> list[str]:
    """Return the digests of the pages. A year's records fit neither one request nor etcd."""

    async def upload_page(end: int) -> str:
        return await client.restore_page(job_id, encode_page(versions[end - PAGE_SIZE : end]))

    return await _map_concurrently(upload_page, range(PAGE_SIZE, len(versions), PAGE_SIZE))
