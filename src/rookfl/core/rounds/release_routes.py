"""The job whose release a device gets, and its number there (journal/release-routing.md).

Each release stores its route and its rank, so no setting of a job affects a read.

Each job numbers its own releases. A device's number is that one, plus an offset that identifies
the job, plus the multiple of `_NUMBER_MODULUS` that keeps it from falling. So it rises whenever the
device gets another release, and no server stores anything per device.
"""

import functools
import hashlib
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

from msgspec import UNSET, structs

from rookfl.core.devices.locales import UNDETERMINED_LOCALE, get_specificity
from rookfl.core.legacy.stored_releases import get_ranked_releases
from rookfl.core.records.release_omissions import list_uncovered_omissions
from rookfl.core.records.releases import (
    Release,
    get_last_release,
    list_device_releases,
    list_gate_baselines,
    select_release,
)
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.release_replacements import (
    collect_replaced_ranks,
    is_replaced,
    is_replaced_in_scope,
    list_routed_releases,
)
from rookfl.core.settings.targeting import (
    DeviceProfile,
    TargetingConfig,
    are_disjoint,
    covers_route,
    get_route_specificity,
    is_routed,
)

_NUMBER_MODULUS = 10**10
# The last four digits of a device's number are those of the job's.
_OFFSET_STEP = 10**4
# A number that exceeds a job's last one by at most this is a later release of that job.
_MAX_LAG = 1000
_MAX_CACHED_JOB_COUNT = 1024

_cached_routes: dict[str, tuple[Job, list[TargetingConfig]]] = {}


class RoutedRelease(NamedTuple):
    job_id: str
    release: Release
    # Below the device's `highest_release` only if the cluster lacks a release that it has seen.
    device_number: int


class _Candidate(NamedTuple):
    """A device gets the greatest one. A finished job and its successor can have equal locales."""

    specificity: int
    rank: int
    job_id: str
    number: int
    release: Release


def route_release(
    entry: Job, jobs: Iterable[Job], device_id: str, highest_release: int, profile: DeviceProfile
) -> RoutedRelease:
    """Return the release of the most specific route that has a model for it, or that of `entry`."""
    own_highest = _get_own_highest(entry, 0, highest_release)
    own = select_release(entry.releases, entry.job_id, device_id, own_highest, profile)
    candidates = []
    for job in jobs:
        release = _select_routed_release(job, entry.job_id, device_id, highest_release, profile)
        if release and not is_replaced(job.job_id, release, own):
            candidates.append((_create_candidate(job, release, profile.locale), job))
    if not candidates:
        # A release replaces arms even for the devices that it omits, so only this lookup skips it.
        if own.omissions:
            route = TargetingConfig(entry.job_id)
            history = entry.releases
            releases = list_device_releases(history, entry.job_id, device_id, own_highest, profile)
            own = next(x for x in releases if not x.omits_device(route, device_id, profile))
        return _number_release(entry, own, 0, highest_release)
    candidate, job = max(candidates)
    offset = _compute_offset(job.job_id, job.salt)
    return _number_release(job, candidate.release, offset, highest_release)


def assign_route(jobs: Mapping[str, Job], job: Job, release: Release, unix_time: float) -> Release:
    """Return a new release of `job` with all that `route_release` needs of the jobs' settings.

    `unix_time` matters only against the releases of jobs that are unreadable or not restored yet.
    """
    ranks = (item.rank or 0 for other in jobs.values() for item in get_ranked_releases(other))
    return structs.replace(
        release,
        route=job.targeting if job.targeting and job.targeting.entry_job else UNSET,
        rank=max(max(ranks, default=0) + 1, int(unix_time * 1e6)),
        replaced_ranks=collect_replaced_ranks(jobs, job) or UNSET,
    )


def list_replaced_releases(jobs: Mapping[str, Job], job: Job) -> list[Release]:
    """Return the other jobs' releases whose devices a new release of `job` would get."""
    replaced = [
        release
        for job_id, ranks in collect_replaced_ranks(jobs, job).items()
        if job_id in jobs
        for release in list_routed_releases(jobs[job_id])
        if release.rank in ranks
        and not (job.targeting and release.route and are_disjoint(job.targeting, release.route))
        and not is_replaced_in_scope(job_id, release, job.releases, job.targeting)
    ]
    targeting = job.targeting
    if not (targeting and targeting.entry_job and (entry := jobs.get(targeting.entry_job))):
        return replaced
    scopes = [structs.replace(targeting, locales=(item,)) for item in targeting.locales or ()]
    return replaced + [
        release
        for scope in scopes or [targeting]
        for job_id, release in _list_scope_releases(entry, jobs.values(), scope)
        if job_id != job.job_id
    ]


def list_release_routes(job: Job) -> list[TargetingConfig]:
    """Return the distinct routes of the releases that are not withdrawn."""
    routes: list[TargetingConfig] = []
    for release in get_ranked_releases(job):
        if release.route and not release.is_withdrawn and release.route not in routes:
            routes.append(release.route)
    return routes


def _list_cached_routes(job: Job) -> list[TargetingConfig]:
    """Each read asks for those of every job. A record is immutable, but not hashable."""
    cached = _cached_routes.get(job.job_id)
    if cached is None or cached[0] is not job:
        if len(_cached_routes) >= _MAX_CACHED_JOB_COUNT:
            _cached_routes.clear()
        cached = _cached_routes[job.job_id] = job, list_release_routes(job)
    return cached[1]


def _select_routed_release(
    job: Job, entry_id: str, device_id: str, highest_release: int, profile: DeviceProfile
) -> Release | None:
    routes = [
        route
        for route in _list_cached_routes(job)
        if route.entry_job == entry_id and is_routed(route, device_id, profile)
    ]
    if not routes:
        return None
    own_highest = _get_own_highest(job, _compute_offset(job.job_id, job.salt), highest_release)
    history = get_ranked_releases(job)
    releases = list_device_releases(history, job.job_id, device_id, own_highest, profile)
    for release in releases:
        route = release.route
        if route and route in routes and not release.omits_device(route, device_id, profile):
            return release
    return None


def _create_candidate(job: Job, release: Release, locale: str) -> _Candidate:
    assert release.route
    specificity = get_route_specificity(release.route, locale)
    return _Candidate(specificity, release.rank or 0, job.job_id, release.number, release)


def _list_scope_releases(
    entry: Job, jobs: Iterable[Job], scope: TargetingConfig
) -> Iterator[tuple[str, Release]]:
    """Yield what the devices of `scope` may get, except from routes with a more specific locale.

    `scope` has at most one locale.
    """

    def is_in_scope(release: Release) -> bool:
        conditions = (item for item in (release.targeting, release.route) if item)
        return bool(release.model) and not any(are_disjoint(item, scope) for item in conditions)

    [locale] = scope.locales or [UNDETERMINED_LOCALE]
    own = list(filter(is_in_scope, list_gate_baselines(entry.releases, scope)))
    candidates = []
    for job in jobs:
        for release in filter(is_in_scope, list_routed_releases(job)):
            candidate, route = _create_candidate(job, release, locale), release.route
            assert route
            is_narrower = route.locales and not 0 <= candidate.specificity <= get_specificity(
                locale
            )
            is_hidden = is_replaced_in_scope(job.job_id, release, entry.releases, scope)
            if route.entry_job == entry.job_id and not (is_narrower or is_hidden):
                candidates.append(candidate)
                if _serves_all(release, scope):
                    break
    preferred: list[Release] = []
    for *_, job_id, _, release in sorted(candidates, reverse=True):
        assert release.route
        if not any(_serves_all(item, release.route) for item in preferred):
            preferred.append(release)
            yield job_id, release
        if _serves_all(release, scope) and not any(is_replaced(job_id, release, x) for x in own):
            return
    yield from ((entry.job_id, release) for release in own)


def _serves_all(release: Release, devices: TargetingConfig) -> bool:
    is_complete = release.percentage == 100 and release.covers_devices(devices)
    if list_uncovered_omissions(release.omissions or (), (), devices):
        return False
    return is_complete and bool(release.route and covers_route(release.route, devices))


def _get_own_highest(job: Job, offset: int, highest_release: int) -> int:
    """Return the highest number of `job` that a device may have, up to `_MAX_LAG` too high."""
    limit = get_last_release(job.releases).number + _MAX_LAG
    own_highest = limit - (limit + offset - highest_release) % _NUMBER_MODULUS
    return min(own_highest, highest_release - offset)


def _number_release(job: Job, release: Release, offset: int, highest_release: int) -> RoutedRelease:
    own_highest = _get_own_highest(job, offset, highest_release)
    if own_highest > get_last_release(job.releases).number:
        return RoutedRelease(job.job_id, release, highest_release - own_highest + release.number)
    if release.has_reused_number:
        offset = _compute_offset(job.job_id, f"{job.salt}/reused")
    number = offset + release.number
    if number < highest_release:
        number = highest_release + (number - highest_release) % _NUMBER_MODULUS
    return RoutedRelease(job.job_id, release, number)


@functools.lru_cache(maxsize=4096)
def _compute_offset(job_id: str, salt: str) -> int:
    """Devices may have the numbers of a deleted job with the same ID, but another `salt`."""
    value = int.from_bytes(hashlib.sha256(f"release offset/{job_id}/{salt}".encode()).digest())
    return _OFFSET_STEP * (1 + value % (_NUMBER_MODULUS // _OFFSET_STEP - 1))
