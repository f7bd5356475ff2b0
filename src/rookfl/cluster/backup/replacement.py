"""Whether a source's record of a job may replace the saved one (journal/backup-and-restore.md)."""

from collections.abc import Iterable, Iterator

from msgspec import UNSET, structs
from msgspec.json import encode

from rookfl.cluster.backup.directories import BackupDirectory
from rookfl.cluster.backup.files import BackupFile
from rookfl.cluster.backup.missing_blobs import find_record
from rookfl.core.legacy.stored_releases import get_ranked_releases
from rookfl.core.records.identifiers import BlobId
from rookfl.core.records.quality import FleetEvaluation
from rookfl.core.records.releases import Release, describe_release, get_last_release
from rookfl.core.rounds.jobs import Job
from rookfl.tensors import compute_digest


def record_source(job: Job, source: BackupFile) -> Job:
    """Return `job` with what proves to a later backup that it was restored from `source`."""
    position = _get_position(source.job) if source.is_snapshot else UNSET
    return structs.replace(
        job,
        source_digest=_compute_digest(source),
        source_position=position,
        source_commands=_list_commands(source.job)[:-1] or UNSET,
    )


def find_lost_item(
    saved: BackupFile,
    directory: BackupDirectory,
    job: Job,
    evaluations: Iterable[FleetEvaluation],
    is_live: bool,
) -> str | None:
    """Describe something that only `saved` has, or return None if `job` may replace it.

    A disk may be older than the backup, and so may a job that was restored from another one.
    """
    saved_job = saved.job
    # Whatever such a job lacks, a later command has removed.
    if is_live and job.salt == saved_job.salt:
        return None
    for description, blob_ids in _list_omitted_items(saved, job):
        if all(directory.read_blob(item) is not None for item in blob_ids):
            return description
    if _is_restored_successor(job, saved):
        return None
    for release in _list_current_releases(saved_job):
        if not _has_release(job, release, saved_job):
            return _describe_release(release)
    if lost_items := _list_items(saved_job, saved.evaluations) - _list_items(job, evaluations):
        return min(lost_items)
    if is_live or job.replace_retained(saved_job.retained) == saved_job:
        return None
    # A damaged disk can join the last round record with an earlier release record.
    last, saved_last = get_last_release(job.releases), get_last_release(saved_job.releases)
    if (last.number, last.percentage) < (saved_last.number, saved_last.percentage):
        return f"release {saved_last.number}, as last changed"
    current_numbers = {item.number for item in job.releases if not item.is_withdrawn}
    for release in saved_job.releases:
        if release.is_withdrawn and release.number in current_numbers:
            return f"the withdrawal of release {release.number}"
    is_later = _get_position(job)[1:] > _get_position(saved_job)[1:]
    return None if is_later else "a change that may be later than the disk's last"


def _is_restored_successor(job: Job, saved: BackupFile) -> bool:
    """Return whether `job` was restored from the saved record, or from a later state of it."""
    if job.source_digest == _compute_digest(saved):
        return True
    if not (job.source_position and saved.is_snapshot):
        return False
    position = _get_position(saved.job)
    # A paused or finished job changes only by commands.
    has_later_command = any(
        x in (job.source_commands or ()) for x in _list_commands(saved.job)[-1:]
    )
    return job.source_position[0] == position[0] and (
        job.source_position > position or has_later_command
    )


def _list_commands(job: Job) -> tuple[str, ...]:
    return tuple(compute_digest(key.encode())[:16] for key in job.idempotency_keys)


def _get_position(job: Job) -> tuple[str, int, int]:
    """Under one salt, neither number ever decreases."""
    return job.salt_digest, job.last_used_round_id, job.latest.version


def _compute_digest(backup_file: BackupFile) -> str:
    job = backup_file.job
    items = _list_items(job, backup_file.evaluations)
    items.update(f"{_get_identity(r)} {r.percentage}" for r in _list_current_releases(job))
    return compute_digest("\n".join([job.salt_digest, *sorted(items)]).encode())


def _list_omitted_items(saved: BackupFile, job: Job) -> Iterator[tuple[str, list[BlobId]]]:
    """Yield the saved releases and pins that a restore of `job` has dropped, with their blobs."""
    saved_job = saved.job
    for release in _list_current_releases(saved_job):
        if (release.rank or 0) in (job.omitted_ranks or ()):
            files = release.list_files(job.job_id)
            yield _describe_release(release), [BlobId(f.job_id, f.version, f.digest) for f in files]
    for version in sorted({*saved_job.pinned_versions} - {*job.pinned_versions}):
        record = find_record(saved.backup.versions, version)
        if record and version in (job.omitted_versions or ()):
            yield _describe_pin(version), [BlobId(job.job_id, version, record.model_digest)]


def _list_current_releases(job: Job) -> list[Release]:
    return [item for item in get_ranked_releases(job) if item.model and not item.is_withdrawn]


def _has_release(job: Job, release: Release, saved_job: Job) -> bool:
    """Return whether `job` has `release` of `saved_job`, as it is or after a later command."""
    identity = _get_identity(release)
    # Before format 7, all releases of the same files have one rank, and only times order them.
    first_unix_time = min(
        item.unix_time or 0
        for item in _list_current_releases(saved_job)
        if _get_identity(item) == identity
    )
    return any(
        (item.unix_time or 0) >= first_unix_time
        if item.is_withdrawn
        else item.percentage >= release.percentage
        for item in get_ranked_releases(job)
        if _get_identity(item) == identity
    )


def _get_identity(release: Release) -> str:
    """Return what the copies of a release share. Restores and withdrawals change its number."""
    artifacts = sorted((release.artifacts or {}).items())
    return compute_digest(encode([release.rank or 0, release.model, artifacts, release.route or 0]))


def _list_items(job: Job, evaluations: Iterable[FleetEvaluation]) -> set[str]:
    """Describe what cannot be derived again, other than releases."""
    items = set(map(_describe_pin, job.pinned_versions))
    flagged_versions = [first for first, _ in job.flagged_ranges]
    flagged_versions += [job.regression.last_good_version + 1] if job.regression else []
    items.update(f"the regression guard's flag from version {n}" for n in flagged_versions)
    for item in evaluations:
        subject = f"evaluation {item.evaluation_id} (Unix time {item.requested_unix_time})"
        items.update([subject, f"the result of {subject}"] if item.metrics else [subject])
    return items | ({"the provenance of version 0"} if job.provenance else set())


def _describe_pin(version: int) -> str:
    return f"the pin of version {version}"


def _describe_release(release: Release) -> str:
    version = release.model and release.model.version
    return f"a release of version {version}, listed as {describe_release(release)}"
