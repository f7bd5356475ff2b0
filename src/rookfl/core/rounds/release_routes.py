"""The job whose release a device gets, and its number there (journal/release-routing.md).

Each job numbers its own releases. A device's number is that one, plus an offset that identifies
the job, plus the multiple of `_NUMBER_MODULUS` that keeps it from falling. So it rises when the
device's route changes, and no server stores anything per device.
"""

import functools
import hashlib
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

from msgspec import structs

from rookfl.core.devices.locales import UNDETERMINED_LOCALE, get_specificity, list_language_ranges
from rookfl.core.records.releases import (
    Release,
    get_last_release,
    list_gate_baselines,
    select_release,
)
from rookfl.core.rounds.jobs import Job
from rookfl.core.settings.targeting import (
    DeviceProfile,
    TargetingConfig,
    are_disjoint,
    covers_targeting,
    is_targeted,
)

_NUMBER_MODULUS = 10**10
# The last four digits of a device's number are those of the job's.
_OFFSET_STEP = 10**4
# A number that exceeds a job's last one by at most this is a later release of that job.
_MAX_LAG = 1000


class RoutedRelease(NamedTuple):
    job_id: str
    release: Release
    # Below the device's `highest_release` only if the cluster lacks a release that it has seen.
    device_number: int


def route_release(
    entry: Job, jobs: Iterable[Job], device_id: str, highest_release: int, profile: DeviceProfile
) -> RoutedRelease:
    """Return the release of the most specific route that has a model for it, or that of `entry`."""
    arguments, candidates = (device_id, highest_release, profile), []
    for job, targeting in _list_routes(jobs, entry.job_id):
        if not is_routed(targeting, device_id, profile):
            continue
        routed = _select_job_release(job, _compute_offset(job.job_id, job.salt), *arguments)
        if _is_routable(routed.release):
            specificity = _get_route_specificity(targeting, profile.locale)
            candidates.append((_rank_release(job, routed.release, specificity), routed))
    return max(candidates)[1] if candidates else _select_job_release(entry, 0, *arguments)


def list_replaced_releases(jobs: Mapping[str, Job], job: Job) -> list[Release]:
    """Return the other jobs' releases whose devices a new release of `job` would get."""
    targeting = job.targeting
    if not (targeting and targeting.entry_job and (entry := jobs.get(targeting.entry_job))):
        return []
    scopes = [structs.replace(targeting, locales=(item,)) for item in targeting.locales or ()]
    return [
        release
        for scope in scopes or [targeting]
        for job_id, release in _list_scope_releases(entry, jobs.values(), scope)
        if job_id != job.job_id
    ]


def is_routed(targeting: TargetingConfig, device_id: str, profile: DeviceProfile) -> bool:
    """An app from before 0.6.0 declares nothing, and keeps the named job's releases."""
    fields = profile.locale, profile.app_version, profile.attributes
    return profile != DeviceProfile() and is_targeted(targeting, device_id, *fields)


def _list_routes(jobs: Iterable[Job], entry_id: str) -> Iterator[tuple[Job, TargetingConfig]]:
    for job in jobs:
        if (targeting := job.targeting) and targeting.entry_job == entry_id and job.releases:
            yield job, targeting


def _is_routable(release: Release) -> bool:
    """A release from before format 6 was created for the apps that name its job."""
    return bool(release.model and release.provenance)


def _get_route_specificity(targeting: TargetingConfig, locale: str) -> int:
    ranges = list_language_ranges(locale).intersection(targeting.locales or ())
    return max(map(get_specificity, ranges), default=-1)


def _rank_release(job: Job, release: Release, specificity: int) -> tuple[int, float, str]:
    """A finished job and its successor can overlap. A withdrawal keeps their order."""
    times = [item.unix_time or 0 for item in job.releases if item.has_same_files(release)]
    return specificity, min(times), job.job_id


def _list_scope_releases(
    entry: Job, jobs: Iterable[Job], scope: TargetingConfig
) -> Iterator[tuple[str, Release]]:
    """Yield what the devices of `scope` may get, except from routes with a more specific locale.

    `scope` has at most one locale.
    """

    def list_releases(job: Job) -> list[Release]:
        return [
            item
            for item in list_gate_baselines(job.releases, scope)
            if item.model and not (item.targeting and are_disjoint(item.targeting, scope))
        ]

    [locale] = scope.locales or [UNDETERMINED_LOCALE]
    candidates = []
    for job, targeting in _list_routes(jobs, entry.job_id):
        specificity = _get_route_specificity(targeting, locale)
        is_more_specific = targeting.locales and not 0 <= specificity <= get_specificity(locale)
        if is_more_specific or are_disjoint(targeting, scope):
            continue
        for release in filter(_is_routable, list_releases(job)):
            candidates.append((_rank_release(job, release, specificity), targeting, release))
    preferred: list[tuple[TargetingConfig, Release]] = []
    for (*_, job_id), targeting, release in sorted(candidates, key=lambda c: c[0], reverse=True):
        if not any(_serves_all(*item, targeting) for item in preferred):
            preferred.append((targeting, release))
            yield job_id, release
        if _serves_all(targeting, release, scope):
            return
    yield from ((entry.job_id, release) for release in list_releases(entry))


def _serves_all(route: TargetingConfig, release: Release, devices: TargetingConfig) -> bool:
    has_arm = not route.arm or (route.experiment, route.arm) == (devices.experiment, devices.arm)
    is_complete = release.percentage == 100 and release.covers_devices(devices)
    return has_arm and is_complete and covers_targeting(route, devices)


def _select_job_release(
    job: Job, offset: int, device_id: str, highest_release: int, profile: DeviceProfile
) -> RoutedRelease:
    last_number = get_last_release(job.releases).number
    # The highest of the job's numbers, up to `_MAX_LAG` above the last, that the device may have.
    limit = last_number + _MAX_LAG
    own_highest = limit - (limit + offset - highest_release) % _NUMBER_MODULUS
    own_highest = min(own_highest, highest_release - offset)
    release = select_release(job.releases, job.job_id, device_id, own_highest, profile)
    if own_highest > last_number:
        return RoutedRelease(job.job_id, release, highest_release - own_highest + release.number)
    number = offset + release.number
    if number < highest_release:
        number = highest_release + (number - highest_release) % _NUMBER_MODULUS
    return RoutedRelease(job.job_id, release, number)


@functools.lru_cache(maxsize=4096)
def _compute_offset(job_id: str, salt: str) -> int:
    """Devices may have the numbers of a deleted job with the same ID, but another `salt`."""
    value = int.from_bytes(hashlib.sha256(f"release offset/{job_id}/{salt}".encode()).digest())
    return _OFFSET_STEP * (1 + value % (_NUMBER_MODULUS // _OFFSET_STEP - 1))
