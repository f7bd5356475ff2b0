"""The job whose release a device gets, and its number there (journal/release-routing.md).

Each job numbers its own releases. A device's number is that one, plus an offset that identifies
the job, plus the multiple of `_NUMBER_MODULUS` that keeps it from falling. So it rises when the
device's route changes, and no server stores anything per device.
"""

import functools
import hashlib
from collections.abc import Iterable
from typing import NamedTuple

from rookfl.core.devices.locales import get_specificity, list_language_ranges
from rookfl.core.records.releases import Release, get_last_release, select_release
from rookfl.core.rounds.jobs import Job
from rookfl.core.settings.targeting import DeviceProfile, TargetingConfig, is_targeted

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
    for job in jobs:
        targeting = job.targeting
        if not (targeting and targeting.entry_job == entry.job_id and job.releases):
            continue
        if not is_routed(targeting, device_id, profile):
            continue
        routed = _select_job_release(job, _compute_offset(job.job_id), *arguments)
        # A release from before format 6 was created for the apps that name its job.
        if routed.release.model and routed.release.provenance:
            ranges = list_language_ranges(profile.locale).intersection(targeting.locales or ())
            specificity = max(map(get_specificity, ranges), default=-1)
            # A finished job and its successor can overlap. A withdrawal keeps their order.
            times = [r.unix_time or 0 for r in job.releases if r.has_same_files(routed.release)]
            candidates.append(((specificity, min(times), job.job_id), routed))
    return max(candidates)[1] if candidates else _select_job_release(entry, 0, *arguments)


def is_routed(targeting: TargetingConfig, device_id: str, profile: DeviceProfile) -> bool:
    """An app from before 0.6.0 declares nothing, and keeps the named job's releases."""
    fields = profile.locale, profile.app_version, profile.attributes
    return profile != DeviceProfile() and is_targeted(targeting, device_id, *fields)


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
def _compute_offset(job_id: str) -> int:
    value = int.from_bytes(hashlib.sha256(f"release offset/{job_id}".encode()).digest())
    return _OFFSET_STEP * (1 + value % (_NUMBER_MODULUS // _OFFSET_STEP - 1))
