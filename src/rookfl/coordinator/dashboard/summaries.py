"""One row per job, from this coordinator's local state."""

from collections.abc import Mapping

from rookfl.coordinator.dashboard.health import list_job_health
from rookfl.coordinator.dashboard.history import VersionHistory
from rookfl.core.records.releases import (
    get_served_percentage,
    list_remaining_releases,
    list_served_releases,
)
from rookfl.core.records.rounds import Phase
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.secure_rounds import compute_spent_account
from rookfl.core.versions.forecast import estimate_seconds_per_version
from rookfl.protocol.disclosure import Audience, can_disclose
from rookfl.protocol.operator import JobSummary
from rookfl.storage.state.snapshot import Snapshot


async def summarize_jobs(
    snapshot: Snapshot, history: VersionHistory, audience: Audience, now: float
) -> dict[str, JobSummary]:
    """Return every job by its ID, the most urgent first."""
    summaries = {}
    for job_id, status, reason in list_job_health(snapshot, now):
        if (job := snapshot.jobs.get(job_id)) is None:
            summaries[job_id] = JobSummary(status, reason)
            continue
        has_interval = sum(item.phase is Phase.PUBLISHED for item in job.ended_rounds) > 1
        is_disclosed = can_disclose("metric_values", audience, job.is_private)
        measured = await history.load_latest_accuracy(job) if is_disclosed else None
        accuracy_version, accuracy = measured or (None, None)
        release_number, percentage = _find_release(snapshot.jobs, job) or (None, 100.0)
        summaries[job_id] = JobSummary(
            status,
            reason,
            job.latest.version,
            estimate_seconds_per_version(job.config, job.ended_rounds) if has_interval else None,
            accuracy,
            release_number,
            account.spent_epsilon if (account := compute_spent_account(job)) else None,
            accuracy_version,
            percentage if percentage < 100 else None,
        )
    return summaries


def _find_release(jobs: Mapping[str, Job], job: Job) -> tuple[int, float] | None:
    """Return the number of `JobSummary.release`, and the percentage of devices that get it."""
    entry = jobs.get(job.targeting.entry_job or "") if job.targeting else None
    for owner in filter(None, [entry, job]):
        served = *list_served_releases(owner.releases), *list_remaining_releases(owner.releases)
        releases = [
            (release.number, get_served_percentage(owner.releases, release))
            for release in served
            if release.model and job.job_id in (release.model.job_id, owner.job_id)
        ]
        if releases:
            return max(releases)
    return None
