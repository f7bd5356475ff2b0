"""Whether a source's record of a job may replace the saved one (journal/backup-and-restore.md)."""

from collections.abc import Iterable

from rookfl.cluster.backup.files import BackupFile
from rookfl.core.records.quality import FleetEvaluation
from rookfl.core.records.releases import Release, get_last_release
from rookfl.core.rounds.jobs import Job
from rookfl.tensors import compute_digest


def compute_source_digest(backup_file: BackupFile) -> str:
    """Return `Job.source_digest` for a restore of `backup_file`."""
    job = backup_file.job
    items = sorted(_list_items(job, backup_file.evaluations))
    return compute_digest("\n".join([job.salt_digest, *items]).encode())


def find_lost_item(
    saved: BackupFile, job: Job, evaluations: Iterable[FleetEvaluation], is_live: bool
) -> str | None:
    """Describe something that only `saved` has, or return None if `job` may replace it.

    A disk may be older than the backup, and so may a job that was restored from another one.
    """
    saved_job = saved.job
    is_same_job = job.salt == saved_job.salt
    # Whatever such a job lacks, a later command has removed.
    if (is_live and is_same_job) or job.source_digest == compute_source_digest(saved):
        return None
    withdrawn_items = {_describe_release(item) for item in job.releases if item.is_withdrawn}
    items = _list_items(job, evaluations) | withdrawn_items
    if lost_items := _list_items(saved_job, saved.evaluations) - items:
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
    is_later = (job.last_used_round_id, job.latest.version) > (
        saved_job.last_used_round_id,
        saved_job.latest.version,
    )
    return None if is_later else "a change that may be later than the disk's last"


def _list_items(job: Job, evaluations: Iterable[FleetEvaluation]) -> set[str]:
    """Describe what cannot be derived again, without the numbers that a restore changes."""
    items = {_describe_release(r) for r in job.releases if r.model and not r.is_withdrawn}
    items.update(f"the pin of version {version}" for version in job.pinned_versions)
    flagged_versions = [first for first, _ in job.flagged_ranges]
    flagged_versions += [job.regression.last_good_version + 1] if job.regression else []
    items.update(f"the regression guard's flag from version {n}" for n in flagged_versions)
    for item in evaluations:
        subject = f"evaluation {item.evaluation_id} (Unix time {item.requested_unix_time})"
        items.update([subject, f"the result of {subject}"] if item.metrics else [subject])
    return items | ({"the provenance of version 0"} if job.provenance else set())


def _describe_release(release: Release) -> str:
    if (model := release.model) is None:
        return "a release without a model"
    files = sorted((release.artifacts or {}).items())
    artifacts = "".join(f", with {name} ({file.digest})" for name, file in files)
    return f"a release of version {model.version} of {model.job_id!r} ({model.digest}){artifacts}"
