"""Backups of jobs in a directory, and their restoration (journal/backup-and-restore.md).

A backup directory holds `<job>.json`, and the blobs in the layout of a coordinator's store.
"""

import asyncio
import contextlib
import secrets
import time
from collections.abc import Awaitable, Callable, Collection, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import Any, Literal, TypeVar

import msgspec
from msgspec import Struct, structs

from rookfl.client.operator import OperatorClient
from rookfl.cluster.archive import (
    check_archive_directory,
    delete_abandoned_files,
    read_unlisted_manifests,
)
from rookfl.cluster.missing_blobs import (
    MAX_RESTORED_KEPT_COUNT,
    describe_blobs,
    exclude_blobs,
    exclude_pruned_blobs,
    retain_last_version,
)
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.manifest import VersionRecord, decode_manifest
from rookfl.core.records.quality import FleetEvaluation
from rookfl.core.records.releases import (
    ReleasedModel,
    ReleaseError,
    get_last_release,
    list_pinned_models,
    restore_releases,
)
from rookfl.core.rounds.dependencies import get_protected_versions
from rookfl.core.rounds.erasure import erase_sums
from rookfl.core.rounds.jobs import Job
from rookfl.core.settings.retention import MAX_PINNED_VERSION_COUNT, apply_policy
from rookfl.core.versions.publication import derive_rollback
from rookfl.protocol.administration import JobBackup, Restore
from rookfl.protocol.errors import ErrorCode, RefusalError
from rookfl.protocol.operator import JobStatus
from rookfl.storage.blobs import BlobStore
from rookfl.storage.state.records import decode_job, encode_record
from rookfl.storage.state.versions import PAGE_SIZE, encode_page
from rookfl.system.errors import ClusterError
from rookfl.system.file_lock import lock_file
from rookfl.system.private_files import write_private_file
from rookfl.tensors import compute_digest

T = TypeVar("T")
R = TypeVar("R")

# Each lost version is one manifest on every coordinator and one record in etcd.
MAX_LOST_VERSION_COUNT = 100_000

_CONCURRENT_UPLOAD_COUNT = 8
# A restore undoes prunes only if the job then needs at most this part of the free disk space.
_MAX_UNPRUNED_DISK_FRACTION = 0.5
_LOCK_FILE = "backup.lock"

# Returns None if the source lacks the blob. A live one raises `blob_lost` unless it is pruned.
BlobSource = Callable[[BlobId], Awaitable[bytes | None]]


class BackupFile(Struct, frozen=True):
    # From 2 on, manifests are compressed.
    format_version: Literal[1, 2]
    backup: JobBackup
    # The blobs that the source should have had, and lacked.
    missing_blobs: list[BlobId]
    evaluations: list[FleetEvaluation] = []
    # Of the other fields. Releases up to 0.5.0 wrote none.
    checksum: str | None = None

    @property
    def job(self) -> Job:
        """Its latest version is newer than the last of `backup.versions` if that lacked blobs."""
        return decode_job(self.backup.job_record)


async def back_up_job(client: OperatorClient, job_id: str, directory: Path) -> BackupFile:
    async def fetch_blob(blob_id: BlobId) -> bytes | None:
        try:
            return await client.get_blob(job_id, blob_id.version, blob_id.digest)
        except RefusalError as error:
            if error.code != ErrorCode.NOT_FOUND:
                raise
            return None

    # A record that was read before the lock could replace a newer one.
    with _lock_directory(directory):
        backup, evaluations = await client.get_backup(job_id), list[FleetEvaluation]()
        before_id = decode_job(backup.job_record).evaluation_count + 1
        while before_id > 1 and (page := await client.list_evaluations(job_id, before_id)):
            evaluations += page
            before_id = page[-1].evaluation_id
        return await _write_locked_backup(backup, fetch_blob, directory, evaluations[::-1], True)


async def write_backup(
    backup: JobBackup,
    fetch_blob: BlobSource,
    directory: Path,
    evaluations: Sequence[FleetEvaluation] = (),
    *,
    is_live: bool = False,
) -> BackupFile:
    """Add what `directory` lacks, and delete nothing. An interruption leaves it restorable.

    A source that `is_live` returns None only for the blobs that it has pruned during this call.
    """
    with _lock_directory(directory):
        return await _write_locked_backup(backup, fetch_blob, directory, evaluations, is_live)


@contextlib.contextmanager
def _lock_directory(directory: Path) -> Iterator[None]:
    check_archive_directory(directory)
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    with lock_file(directory / _LOCK_FILE):
        yield


async def _write_locked_backup(
    backup: JobBackup,
    fetch_blob: BlobSource,
    directory: Path,
    evaluations: Sequence[FleetEvaluation],
    is_live: bool,
) -> BackupFile:
    job, store = decode_job(backup.job_record), BlobStore(directory / "blobs")
    # A coordinator up to 0.5.0 omits a record with a damaged key.
    if any(record.version != index for index, record in enumerate(backup.versions)):
        raise ClusterError(f"the source's versions of job {job.job_id!r} are not consecutive")
    delete_abandoned_files(directory, store)
    path = directory / f"{job.job_id}.json"
    saved = read_backup(directory, job.job_id) if path.exists() else None

    if saved:
        backup = _replace_rebuilt_records(backup, saved.backup)
        saved = structs.replace(saved, backup=_replace_rebuilt_records(saved.backup, backup))

    def check_history(versions: list[VersionRecord]) -> None:
        if saved and versions[: len(saved.backup.versions)] != saved.backup.versions:
            raise ClusterError(
                f"{path} holds versions that job {job.job_id!r} lacks; use another directory"
            )

    check_history(backup.versions)
    if saved and not _can_replace_record(saved.job, job, is_live):
        raise ClusterError(
            f"{path} may hold releases, pins or evaluations that the source's record of job "
            f"{job.job_id!r} lacks; use another directory"
        )
    if saved and job.salt == saved.job.salt and backup.cluster_key_id is None:
        backup = structs.replace(backup, cluster_key_id=saved.backup.cluster_key_id)
    if saved and _is_stopped_by_cluster_key(saved, job, backup.cluster_key_id):
        raise ClusterError(
            f"{path} holds private job {job.job_id!r} as it can continue with its cluster.key, "
            "and the source has restored it as stopped; use another directory"
        )
    if saved and job.version_reports and job.state == "stopped" != saved.job.state:
        raise ClusterError(
            f"{path} holds job {job.job_id!r} as it can be restored again, and the source has "
            "stopped it after devices reported a later version; use another directory"
        )
    pruned_blobs = set[BlobId]()

    async def fetch_unless_lost(blob_id: BlobId) -> bytes | None:
        try:
            content = await fetch_blob(blob_id)
        except RefusalError as error:
            if error.code != ErrorCode.BLOB_LOST:
                raise
            return None
        if content is None and is_live:
            pruned_blobs.add(blob_id)
        return content

    versions, absent_blobs = await _copy_blobs(job, backup.versions, fetch_unless_lost, store)
    check_history(versions)
    job = retain_last_version(job, versions[-1].version)
    job = exclude_pruned_blobs(job, versions, pruned_blobs.intersection(absent_blobs))
    missing_blobs = [blob_id for blob_id in absent_blobs if blob_id not in pruned_blobs]
    backup = structs.replace(backup, job_record=encode_record(job), versions=versions)
    return _write_backup_file(directory, BackupFile(2, backup, missing_blobs, list(evaluations)))


def _replace_rebuilt_records(backup: JobBackup, other: JobBackup) -> JobBackup:
    """Return `backup` with the original of each rebuilt record that `other` has."""
    versions, remaining = list(backup.versions), set(backup.rebuilt_versions)
    other_rebuilt_versions = set(other.rebuilt_versions)
    for version, (record, original) in enumerate(
        zip(backup.versions, other.versions, strict=False)
    ):
        # A restored job has no `rebuilt_versions`; only the absent time identifies such a record.
        is_rebuilt = version in remaining or (
            record.published_unix_time is None and original.published_unix_time is not None
        )
        if (
            is_rebuilt
            and version not in other_rebuilt_versions
            and record.digests == original.digests
        ):
            versions[version] = original
            remaining.discard(version)
    return structs.replace(backup, versions=versions, rebuilt_versions=sorted(remaining))


def _write_backup_file(directory: Path, backup_file: BackupFile) -> BackupFile:
    checksum = _compute_checksum(msgspec.json.encode(backup_file))
    backup_file = structs.replace(backup_file, checksum=checksum)
    path = directory / f"{backup_file.job.job_id}.json"
    write_private_file(path, msgspec.json.encode(backup_file).decode())
    return backup_file


def _is_stopped_by_cluster_key(saved: BackupFile, job: Job, cluster_key_id: str | None) -> bool:
    return (
        job.is_private
        and job.requested_state == "stopped" != saved.job.requested_state
        and job.salt != saved.job.salt
        and job.latest == saved.job.latest
        and saved.backup.cluster_key_id not in (None, cluster_key_id)
    )


def _can_replace_record(saved: Job, job: Job, is_live: bool) -> bool:
    """A disk may be older than the backup, and so may a job that was restored from another one."""
    if is_live:
        return job.salt == saved.salt or (
            job.evaluation_count >= saved.evaluation_count
            and get_last_release(job.releases).number >= get_last_release(saved.releases).number
        )
    return job.replace_retained(saved.retained) == saved or (
        (job.last_used_round_id, job.latest.version)
        > (saved.last_used_round_id, saved.latest.version)
    )


async def _copy_blobs(
    job: Job, versions: list[VersionRecord], fetch_blob: BlobSource, store: BlobStore
) -> tuple[list[VersionRecord], list[BlobId]]:
    """Return the versions up to the last with a model and a manifest, and their absent blobs."""
    versions, missing_blobs = list(versions), list[BlobId]()
    for record in reversed(versions.copy()):
        is_last, retained_digests = record == versions[-1], job.get_retained_digests(record)
        required_digests = record.permanent_digests if is_last else []
        absent_blobs = []
        for digest in dict.fromkeys(required_digests + retained_digests):
            blob_id = BlobId(job.job_id, record.version, digest)
            if await asyncio.to_thread(store.read_blob, blob_id) is not None:
                continue
            if (content := await fetch_blob(blob_id)) is None:
                absent_blobs.append(blob_id)
            else:
                await asyncio.to_thread(store.write_blob, blob_id, content)
        if is_last and (record.is_lost or any(b.digest in required_digests for b in absent_blobs)):
            versions.pop()
        else:
            missing_blobs += (b for b in absent_blobs if b.digest in retained_digests)
    if not versions:
        raise ClusterError(f"the source has no complete version of job {job.job_id!r}")
    return versions, missing_blobs


def _compute_checksum(content: bytes) -> str:
    """Independent of the JSON's layout, and of the fields that this release knows."""
    fields = msgspec.json.decode(content, type=dict[str, Any]) | {"checksum": None}
    return compute_digest(msgspec.json.encode(fields, order="sorted"))


def read_backup(directory: Path, job_id: str) -> BackupFile:
    path = directory / f"{job_id}.json"
    content = path.read_bytes()
    try:
        backup_file = msgspec.json.decode(content, type=BackupFile)
        if backup_file.checksum is not None and backup_file.checksum != _compute_checksum(content):
            raise ClusterError(
                f'{path} is damaged; use another copy, or remove its "checksum" key to accept it'
            )
        if backup_file.job.job_id != job_id:
            raise ValueError(f"it holds job {backup_file.job.job_id!r}")
    except ValueError as error:
        raise ClusterError(f"{path} is not a backup of job {job_id!r}: {error}") from error
    return backup_file


def expire_absent_jobs(directory: Path, job_ids: Collection[str]) -> list[str]:
    """Let `expire_blobs` delete the private sums of the saved jobs other than `job_ids`.

    Such a job may await its restore, so this waits for the end of its audit period, and keeps the
    privacy state with which it could continue. Return the errors.
    """
    errors = []
    with _lock_directory(directory):
        for path in sorted(directory.glob("*.json")):
            if path.stem in job_ids or not (directory / "blobs" / path.stem).is_dir():
                continue
            try:
                backup_file = read_backup(directory, path.stem)
            except (ClusterError, OSError) as error:
                errors.append(str(error))
                continue
            job, version = backup_file.job, backup_file.backup.versions[-1].version
            published_at = job.latest.published_unix_time or path.stat().st_mtime
            if job.is_private and time.time() >= published_at + job.config.privacy_audit_seconds:
                job = erase_sums(job, version)
                backup = structs.replace(backup_file.backup, job_record=encode_record(job))
                _write_backup_file(directory, structs.replace(backup_file, backup=backup))
    return errors


def expire_blobs(
    directory: Path, job_id: str, before_version: int | None = None, keep_models: bool = False
) -> int:
    """Delete what the cluster had deleted at the last backup. Return the number of bytes freed.

    Manifests stay, because `directory` may be their archive, also for another job with this ID.
    """
    with lock_file(directory / _LOCK_FILE):
        backup_file, store = read_backup(directory, job_id), BlobStore(directory / "blobs")
        job, versions = backup_file.job, backup_file.backup.versions
        expired_blobs: list[BlobId] = []
        for record in versions:
            digests = record.permanent_digests if keep_models else [record.manifest_digest]
            expired_digests = set(record.digests) - {*digests, *job.get_retained_digests(record)}
            expired_blobs += (BlobId(job_id, record.version, item) for item in expired_digests)
        # An interrupted backup leaves sums and states that no restore uses.
        for blob_id, manifest in read_unlisted_manifests(directory, job_id, versions):
            if blob_id.version >= len(versions):
                privacy_digest = manifest.privacy.state_digest if manifest.privacy else None
                unused = manifest.sum_digest, manifest.optimizer_digest, privacy_digest
                expired_blobs += (BlobId(job_id, blob_id.version, item) for item in unused if item)
        freed_bytes = 0
        for blob_id in expired_blobs:
            if before_version is None or blob_id.version < before_version:
                freed_bytes += store.list_blobs(job_id, blob_id.version).get(blob_id.digest, 0)
                store.delete_blob(blob_id)
    return freed_bytes


def delete_backup(directory: Path, job_id: str) -> int:
    """Return the number of manifests that stay, because they may be another job's archive."""
    with lock_file(directory / _LOCK_FILE):
        versions = read_backup(directory, job_id).backup.versions
        store, kept_digests, shared_count = BlobStore(directory / "blobs"), set[str](), 0
        for blob_id, manifest in read_unlisted_manifests(directory, job_id, versions):
            kept_digests.add(blob_id.digest)
            # Jobs with equal settings and initial models share their first manifests.
            parents = versions[blob_id.version - 1 : blob_id.version]
            if any(item.manifest_digest == manifest.parent_manifest_digest for item in parents):
                shared_count = max(shared_count, blob_id.version)
        kept_digests.update(record.manifest_digest for record in versions[:shared_count])
        if kept_digests:
            for path in (directory / "blobs" / job_id).glob("*/*"):
                if path.stem not in kept_digests:
                    path.unlink()
        else:
            store.delete_generations(job_id, 1)
        (directory / f"{job_id}.json").unlink()
    return len(kept_digests)


def _remove_damaged_versions(backup_file: BackupFile, store: BlobStore) -> BackupFile:
    """Return the backup up to its last version with an intact model and manifest."""
    job, versions = backup_file.job, backup_file.backup.versions
    for record in reversed(versions):
        blob_ids = [BlobId(job.job_id, record.version, item) for item in record.permanent_digests]
        if not record.is_lost and all(map(store.read_blob, blob_ids)):
            backup = structs.replace(
                backup_file.backup,
                job_record=encode_record(retain_last_version(job, record.version)),
                versions=versions[: record.version + 1],
            )
            return structs.replace(backup_file, backup=backup)
    raise ClusterError(f"the backup has no intact version of job {job.job_id!r}")


def _adopt_saved_blobs(
    backup_file: BackupFile, store: BlobStore, added_pins: Collection[int]
) -> Job:
    """Return the job with the models and sums that the backup has, even if they were pruned."""
    job, versions = backup_file.job, backup_file.backup.versions
    job = structs.replace(job, pinned_versions=tuple(sorted({*job.pinned_versions, *added_pins})))
    model_versions, first_model_version, first_sum_version = [], 0, job.first_sum_version
    unpruned_job = structs.replace(job, first_model_version=0)
    for record in versions:
        absent_digests = set(unpruned_job.get_retained_digests(record)).difference(
            job.get_retained_digests(record), store.list_blobs(job.job_id, record.version)
        )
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
        is_saved = 0 <= version < len(versions) and not versions[version].is_lost
        if not (is_saved and job.retained.has_model(version)):
            raise ClusterError(f"the backup has no model of version {version} to pin")
    if len(job.pinned_versions) > MAX_PINNED_VERSION_COUNT:
        raise ClusterError(f"a job can have {MAX_PINNED_VERSION_COUNT} pinned versions")
    if policy := (job.next_config or job.config).retention:
        retained = apply_policy(
            job.retained, policy, get_protected_versions(job), versions[-1].version
        )
        return job.replace_retained(retained)
    return job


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


def _measure_retained_size(job: Job, versions: Sequence[VersionRecord], store: BlobStore) -> int:
    return sum(
        size
        for record in versions
        for digest, size in store.list_blobs(job.job_id, record.version).items()
        if digest in job.get_retained_digests(record)
    )


def _list_cyclic_sources(directory: Path, job: Job) -> list[str]:
    """Return the saved jobs that hold releases of `job`, and whose own releases need `job`."""
    backups, store = dict[str, BackupFile](), BlobStore(directory / "blobs")

    def needs_job(job_id: str, visited_ids: set[str]) -> bool:
        if job_id == job.job_id or job_id in visited_ids:
            return job_id == job.job_id
        visited_ids.add(job_id)
        try:
            backups[job_id] = _remove_damaged_versions(read_backup(directory, job_id), store)
        except (ClusterError, OSError):
            return False
        models = list_pinned_models(backups[job_id].job.releases)
        return any(needs_job(model.job_id, visited_ids) for model in models)

    def is_saved(model: ReleasedModel) -> bool:
        records = backups[model.job_id].backup.versions[model.version : model.version + 1]
        blob_id = BlobId(model.job_id, model.version, model.digest)
        is_listed = [record.model_digest for record in records] == [model.digest]
        return is_listed and store.read_blob(blob_id) is not None

    models = [model for model in list_pinned_models(job.releases) if model.job_id != job.job_id]
    return [
        job_id
        for job_id in sorted({model.job_id for model in models})
        if needs_job(job_id, set()) and all(is_saved(m) for m in models if m.job_id == job_id)
    ]


async def _upload_items(upload_item: Callable[[T], Awaitable[R]], items: Sequence[T]) -> list[R]:
    results = []
    for start in range(0, len(items), _CONCURRENT_UPLOAD_COUNT):
        batch = items[start : start + _CONCURRENT_UPLOAD_COUNT]
        results += await asyncio.gather(*map(upload_item, batch))
    return results


async def _upload_pages(
    client: OperatorClient, job_id: str, versions: Sequence[VersionRecord]
) -> list[str]:
    """Return the digests of the pages. A year's records fit neither one request nor etcd."""

    async def upload_page(end: int) -> str:
        return await client.restore_page(job_id, encode_page(versions[end - PAGE_SIZE : end]))

    try:
        return await _upload_items(upload_page, range(PAGE_SIZE, len(versions), PAGE_SIZE))
    except RefusalError as error:
        # A cluster with a node of format 2 has no pages, and keeps every record in etcd.
        if error.code not in (ErrorCode.INVALID_REQUEST, ErrorCode.NOT_FOUND):
            raise
        return []


class IncompleteRestoreError(ClusterError):
    """The job is restored, but without something that its backup lists."""


async def restore_job(
    client: OperatorClient,
    job_id: str,
    directory: Path,
    last_version: int,
    last_round_id: int,
    added_pins: Collection[int] = (),
    last_release: int | None = None,
    withdraw_missing_releases: bool = False,
    served_release: int | None = None,
) -> JobStatus:
    """Create the job, paused. No number up to `last_version` or `last_round_id` is used again.

    Raises `IncompleteRestoreError` after restoring the intact part of a damaged backup.
    """
    backup_file, store = read_backup(directory, job_id), BlobStore(directory / "blobs")
    listed_version = backup_file.backup.versions[-1].version
    backup_file = await asyncio.to_thread(_remove_damaged_versions, backup_file, store)
    job, versions = backup_file.job, list(backup_file.backup.versions)
    saved = versions[-1]
    if last_version < job.latest.version or last_round_id < job.last_round_id:
        raise ClusterError(
            f"last_version is {last_version} and last_round_id is {last_round_id}, but the backup "
            f"already knows of version {job.latest.version} and round {job.last_round_id}"
        )
    if job.releases and last_release is None:
        raise ClusterError(
            f"the backup knows of release {job.releases[-1].number}; set --last-release to the "
            "highest release number that the lost cluster may have served"
        )
    try:
        # The cluster repeats this check, but only after the uploads.
        history = restore_releases(job.releases, last_release or 0, served_release, time.time())
    except ReleaseError as error:
        raise ClusterError(str(error)) from error
    has_new_fallback = served_release not in (None, get_last_release(job.releases).number)
    if last_version - saved.version > MAX_LOST_VERSION_COUNT:
        raise ClusterError(
            f"last_version is {last_version}; expected at most {MAX_LOST_VERSION_COUNT} "
            f"above the backup's version {saved.version}"
        )
    job = await asyncio.to_thread(_adopt_saved_blobs, backup_file, store, added_pins)
    job = _select_restored_models(job, versions, added_pins)

    def read_blob(blob_id: BlobId) -> bytes:
        if (content := store.read_blob(blob_id)) is None:
            raise ClusterError(f"{directory} has no intact copy of {blob_id}")
        return content

    def list_retained_blobs(job: Job) -> list[BlobId]:
        return [
            BlobId(job_id, record.version, digest)
            for record in versions
            for digest in job.get_retained_digests(record)
        ]

    generations = set[int | None]()

    async def upload_blob(blob_id: BlobId) -> None:
        content = await asyncio.to_thread(read_blob, blob_id)
        generations.add(await client.restore_blob(job_id, blob_id.version, blob_id.digest, content))

    pruned_job = _repeat_prunes(job, backup_file.job)
    if list_retained_blobs(pruned_job) != list_retained_blobs(job):
        content = read_blob(BlobId(job_id, saved.version, saved.manifest_digest))
        reply = await client.upload_restored_blob(
            job_id, saved.version, saved.manifest_digest, content
        )
        size = await asyncio.to_thread(_measure_retained_size, job, versions, store)
        available_bytes = reply.available_disk_bytes
        if available_bytes is not None and size > _MAX_UNPRUNED_DISK_FRACTION * available_bytes:
            job = pruned_job
    absent_blobs = await asyncio.to_thread(
        lambda: {item for item in list_retained_blobs(job) if store.read_blob(item) is None}
    )
    intact_blobs = set(list_retained_blobs(job)) - absent_blobs
    job = exclude_blobs(job, versions, absent_blobs)
    job = structs.replace(
        job, pinned_versions=tuple(filter(job.retained.has_model, job.pinned_versions))
    )
    missing_blob_count = len(absent_blobs.intersection(list_retained_blobs(job)))
    omitted_blobs = intact_blobs.difference(list_retained_blobs(job))
    await _upload_items(upload_blob, [b for b in list_retained_blobs(job) if b not in absent_blobs])
    evaluations = [
        structs.replace(item, state="cancelled") if item.state == "pending" else item
        for item in backup_file.evaluations
    ]
    salt = secrets.token_hex(16)
    restore_id = compute_digest(salt.encode())
    await _upload_items(
        partial(client.restore_evaluation, job_id, restore_id=restore_id), evaluations
    )

    # The next round needs these states. A version that repeats the model starts without them.
    absent_states = {saved.optimizer_digest, saved.privacy_digest} - {None}
    absent_states -= set(job.get_retained_digests(saved))
    if job.is_privacy_state_erased:
        absent_states.discard(saved.privacy_digest)
    if absent_states and job.is_private:
        job = structs.replace(job, is_privacy_state_erased=True)
    if last_version > saved.version or absent_states:
        model = read_blob(BlobId(job_id, saved.version, saved.model_digest))
        manifest_content = read_blob(BlobId(job_id, saved.version, saved.manifest_digest))
        state_digest = saved.optimizer_digest
        state_id = BlobId(job_id, saved.version, state_digest) if state_digest else None
        optimizer_state = store.read_blob(state_id) if state_id and job.is_private else None
        # Devices refuse a version below the highest they have seen, so the model gets a new one.
        for version in range(saved.version + 1, last_version + 2):
            manifest = decode_manifest(manifest_content)
            publication = derive_rollback(
                versions[-1],
                manifest,
                job.config,
                saved.version,
                model,
                version <= last_version,
                optimizer_state=optimizer_state,
            )
            for digest in job.get_retained_digests(publication.record):
                await client.restore_blob(job_id, version, digest, publication.blobs[digest])
            versions.append(publication.record)
            manifest_content = publication.blobs[publication.record.manifest_digest]
    if has_new_fallback:
        # A coordinator of 0.4.0 ignores `served_release`.
        job, served_release = structs.replace(job, releases=history), history[-1].number
    page_digests = await _upload_pages(client, job_id, versions)
    del versions[: PAGE_SIZE * len(page_digests)]
    backup = structs.replace(
        backup_file.backup, job_record=encode_record(job), versions=versions, rebuilt_versions=[]
    )
    request = Restore(
        backup,
        last_round_id,
        salt,
        page_digests,
        last_release or 0,
        withdraw_missing_releases,
        served_release,
        min((item for item in generations if item is not None), default=None),
        missing_blob_count=missing_blob_count,
        cyclic_job_ids=[] if withdraw_missing_releases else _list_cyclic_sources(directory, job),
        has_new_fallback=has_new_fallback,
    )
    status, omissions = await client.restore_job(job_id, request), []
    if saved.version < listed_version:
        omissions.append(f"versions {saved.version + 1} to {listed_version}, which are damaged")
    # The command that wrote the backup has reported `missing_blobs`.
    if damaged_blobs := absent_blobs.difference(backup_file.missing_blobs):
        blob_ids = sorted(damaged_blobs, key=lambda item: (item.version, item.digest))
        description = describe_blobs(backup_file.backup.versions, blob_ids)
        omissions.append(f"{description}, of which {directory} has no intact copy")
        if omitted_blobs:
            version = max(blob_id.version for blob_id in omitted_blobs)
            omissions.append(
                f"{len(omitted_blobs)} intact sums and states up to version {version}, "
                "which `rookfl verify --archive` reads from the backup"
            )
    if len(status.releases) < len(history) and not withdraw_missing_releases:
        # A coordinator up to 0.5.0 does not refuse such a restore.
        omissions.append("the earlier releases whose models the cluster lacks")
    if omissions:
        raise IncompleteRestoreError(
            f"job {job_id!r} is restored, and {status.state} at version {status.latest.version}, "
            f"but without {'; and without '.join(omissions)}"
        )
    return status
