"""The devices that a job's next release would reach, which its gate must cover."""

import hashlib
from collections.abc import Mapping

import msgspec
from msgspec import UNSET, structs

from rookfl.core.legacy.stored_releases import get_ranked_releases
from rookfl.core.records.release_omissions import (
    Omission,
    list_uncovered_omissions,
    merge_omissions,
    replace_locales,
)
from rookfl.core.records.releases import (
    Release,
    ReleasedModel,
    get_last_release,
    list_reachable_releases,
)
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.release_replacements import is_replaced
from rookfl.core.rounds.release_routes import assign_route, route_release
from rookfl.core.settings.targeting import (
    DeviceProfile,
    TargetingConfig,
    are_disjoint,
    covers_targeting,
    get_conditions,
)


class Recipients:
    """Routes reads as if `job` had just released a model to all of its devices."""

    def __init__(self, jobs: Mapping[str, Job], job: Job) -> None:
        draft = Release(
            get_last_release(job.releases).number + 1,
            ReleasedModel(job.job_id, 0, "", 0),
            targeting=get_conditions(job.targeting) or UNSET,
        )
        self._job = structs.replace(job, releases=(assign_route(jobs, job, draft, 0.0),))
        self._jobs = {key: item for key, item in jobs.items() if item.releases}
        self._jobs[job.job_id] = self._job
        entry_id = job.targeting.entry_job if job.targeting else None
        self._entry = jobs.get(entry_id or "", self._job)

    def has_other_release(self, device_id: str, profile: DeviceProfile, names_job: bool) -> bool:
        """Return whether the device would still get the release of another routed job."""
        named = self._job if names_job else self._entry
        job_id = route_release(named, self._jobs.values(), device_id, 0, profile).job_id
        return job_id not in (self._job.job_id, named.job_id)


def list_overriding_releases(jobs: Mapping[str, Job], job: Job) -> list[Release]:
    """Return the other jobs' releases that may take devices from the next one of `job`."""
    return [release for _, release in _list_overrides(jobs, job)]


def collect_omissions(jobs: Mapping[str, Job], job: Job, release: Release) -> tuple[Omission, ...]:
    """Return the devices that get another job's release instead of `release` of `job`."""
    omissions = []
    for job_id, item in _list_overrides(jobs, job):
        assert item.route
        conditions = None if item.covers_devices(item.route) else item.targeting or None
        omission = Omission(
            item.route,
            conditions,
            bool(conditions and item.has_other_shapes),
            (job_id, item.rollout_seed, item.percentage) if item.percentage < 100 else None,
            item.omissions or (),
        )
        entry_releases = [release]
        if job.targeting and item.route.entry_job != job.job_id:
            omission = replace_locales(omission, _list_narrower_locales(item.route, job.targeting))
            entry = jobs.get(item.route.entry_job or "")
            entry_releases = [*list_reachable_releases(entry.releases if entry else ())]
        if not all(is_replaced(job_id, item, other) for other in entry_releases):
            omissions.append(omission)
    return merge_omissions(omissions)


def remove_covered_omissions(jobs: Mapping[str, Job]) -> dict[str, Job]:
    """Return `jobs` with only the omitted devices that have no other job's release any more."""

    def update_job(job: Job) -> Job:
        if not any(release.omissions for release in job.releases):
            return job
        current, history = collect_omissions(jobs, job, Release(0)), []
        for release in job.releases:
            uncovered = list_uncovered_omissions(release.omissions or (), current, None)
            history.append(structs.replace(release, omissions=merge_omissions(uncovered) or UNSET))
        return structs.replace(job, releases=tuple(history))

    return {job_id: update_job(job) for job_id, job in jobs.items()}


def compute_override_percentages(jobs: Mapping[str, Job], job: Job) -> dict[str, float]:
    """Return the highest percentage of the overriding releases, by the digest of their scope."""
    percentages: dict[str, float] = {}
    for item in list_overriding_releases(jobs, job):
        assert item.route
        # The conditions of a source job matter only if they exclude devices of the route.
        conditions = None if item.covers_devices(item.route) else item.targeting
        scope = msgspec.json.encode((item.route, conditions or None), order="sorted")
        digest = hashlib.sha256(scope).hexdigest()[:8]
        percentages[digest] = max(percentages.get(digest, 0.0), item.percentage)
    return percentages


def compute_recipients_digest(jobs: Mapping[str, Job], job: Job) -> str:
    """The digest changes whenever a release of `job` could reach other devices than before."""
    scopes = {
        msgspec.json.encode((item.route, item.targeting or None, item.percentage), order="sorted")
        for item in list_overriding_releases(jobs, job)
    }
    content = b"".join([msgspec.json.encode(job.targeting, order="sorted"), *sorted(scopes)])
    return hashlib.sha256(content).hexdigest()[:16]


def _list_overrides(jobs: Mapping[str, Job], job: Job) -> list[tuple[str, Release]]:
    own = job.targeting or TargetingConfig()

    def is_overriding(route: TargetingConfig) -> bool:
        if route.entry_job == job.job_id:
            return True
        is_sibling = route.entry_job == own.entry_job and not are_disjoint(route, own)
        return is_sibling and bool(_list_narrower_locales(route, own))

    return [
        (other.job_id, release)
        for other in jobs.values()
        if other.job_id != job.job_id
        for release in list_reachable_releases(get_ranked_releases(other))
        if release.route and is_overriding(release.route)
    ]


def _list_narrower_locales(route: TargetingConfig, own: TargetingConfig) -> list[str]:
    return [
        item
        for item in {*(route.locales or ())} - {*(own.locales or ())}
        if covers_targeting(TargetingConfig(locales=own.locales), TargetingConfig(locales=(item,)))
    ]
