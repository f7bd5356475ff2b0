"""The routes and ranks of releases from before format 7 (journal/release-routing.md).

Release 0.6.0 derived both in each read. Storing what it derived changes no device's model.
"""

from msgspec import UNSET, structs

from rookfl.core.records.releases import History, Release
from rookfl.core.rounds.jobs import Job


def get_ranked_releases(job: Job) -> History:
    """Return the job's releases, also while a rolling upgrade keeps it in an earlier format."""
    if job.is_upgraded:
        return job.releases
    return tuple(_add_route(job, release) for release in job.releases)


def upgrade_releases(job: Job) -> History:
    """No node of an earlier release may run afterwards, since it would give other numbers."""
    return tuple(
        structs.replace(release, has_reused_number=True) if _has_reused_number(release) else release
        for release in get_ranked_releases(job)
    )


def _add_route(job: Job, release: Release) -> Release:
    """A release from before format 6 has no provenance, and was for the apps that name its job."""
    if release.model is None or release.rank is not UNSET:
        return release
    route = job.targeting if job.targeting and job.targeting.entry_job else None
    unix_time = min(item.unix_time or 0 for item in job.releases if item.has_same_files(release))
    return structs.replace(
        release, route=route if route and release.provenance else UNSET, rank=int(unix_time * 1e6)
    )


def _has_reused_number(release: Release) -> bool:
    """Release 0.6.0 gave this number to untargeted devices that had to return to a lower one.

    Any device can have left the targeting, and the history no longer has every earlier release.
    """
    return bool(release.targeting) and release.number > 1 and not release.is_withdrawn
