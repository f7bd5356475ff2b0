"""Devices' evidence that a restored job is about to reuse a version number (docs/runbook.md)."""

from msgspec import structs

from rookfl.core.rounds.jobs import Job, VersionReport

# One device cannot pause a job.
_REQUIRED_REPORT_COUNT = 2


def add_version_report(job: Job, report: VersionReport) -> Job:
    """Return `job` itself if it needs no such report."""
    reports = job.version_reports or ()
    is_known = any(item.pseudonym == report.pseudonym for item in reports)
    if not job.lineage_digest or is_known or len(reports) >= _REQUIRED_REPORT_COUNT:
        return job
    return structs.replace(job, version_reports=(*reports, report))


def must_pause(job: Job) -> bool:
    """The active round of a paused job would still be published."""
    if job.has_paused_for_reports or len(job.version_reports or ()) < _REQUIRED_REPORT_COUNT:
        return False
    return job.is_running or bool(job.active_round and job.active_round.evaluation_id is None)
