"""Selects the job that answers a check-in, from the node's snapshot alone."""

import bisect
from collections.abc import Callable, Iterable
from typing import NamedTuple

from msgspec import structs

from rookfl.core.devices.locales import get_specificity, list_language_ranges
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.routed_evaluations import has_conditions, list_routed_jobs
from rookfl.core.settings.targeting import DeviceProfile, TargetingConfig, is_targeted
from rookfl.protocol.device import MASKED_ENCODINGS, CheckIn
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.snapshot import Snapshot


class _Route(NamedTuple):
    """One locale of a job. A device takes the first route that it matches.

    A finished job sorts first: it only evaluates, and another job may have taken its arm.
    """

    is_training: bool
    negated_specificity: int
    job_id: str
    # Empty if the job accepts every locale.
    language_range: str
    targeting: TargetingConfig
    is_secure: bool


class JobRouter:
    def __init__(self) -> None:
        # The jobs with further rounds, by entry job.
        self._routes: dict[str, list[_Route]] = {}
        self._targeted_job_ids: set[str] = set()

    def update_routes(self, job_id: str, before: Job | None, job: Job | None) -> None:
        if job and job.targeting:
            self._targeted_job_ids.add(job_id)
        else:
            self._targeted_job_ids.discard(job_id)
        if before and before.targeting and (entry_id := before.targeting.entry_job):
            routes = [route for route in self._routes.pop(entry_id, []) if route.job_id != job_id]
            if routes:
                self._routes[entry_id] = routes
        if job and job.targeting and job.targeting.entry_job and job.has_rounds:
            routes = self._routes.setdefault(job.targeting.entry_job, [])
            for locale in job.targeting.locales or [""]:
                order = not job.is_finished, -get_specificity(locale), job_id, locale
                bisect.insort(routes, _Route(*order, job.targeting, job.is_secure))

    def has_targeting(self, job_id: str) -> bool:
        """Whether the job is targeted, or is the entry job of one that is."""
        return job_id in self._targeted_job_ids or job_id in self._routes

    def list_routed_job_ids(self, entry_id: str) -> list[str]:
        return list(dict.fromkeys(route.job_id for route in self._routes.get(entry_id, ())))

    def has_routes(self, entry_id: str, request: CheckIn) -> bool:
        return entry_id in self._routes and request.routed_round_ids is not None

    def route_check_in(
        self, entry_id: str, device_id: str, request: CheckIn
    ) -> tuple[str, CheckIn]:
        """Return the device's job, and `request` with the device's progress in that job."""
        if (route := self.find_route(entry_id, device_id, request)) is None:
            return entry_id, request
        round_id = (request.routed_round_ids or {}).get(route.job_id, 0)
        routed_request = structs.replace(request, highest_version=0, completed_round_id=round_id)
        return route.job_id, routed_request

    def find_route(self, entry_id: str, device_id: str, request: CheckIn) -> _Route | None:
        if not self.has_routes(entry_id, request):
            return None
        ranges = list_language_ranges(request.locale)
        for route in self._routes[entry_id]:
            if route.language_range and route.language_range not in ranges:
                continue
            # A finished job would answer `job_finished`, which ends the device's check-ins.
            has_work = route.is_training or request.can_evaluate
            is_supported = not route.is_secure or MASKED_ENCODINGS.issubset(request.encodings)
            if has_work and is_supported and matches_check_in(route.targeting, device_id, request):
                return route
        return None


def create_override_filter(jobs: Iterable[Job], job: Job) -> Callable[[str, CheckIn], bool]:
    """Return whether a route with a more specific locale takes a device that `job` targets."""
    targeting, router = job.targeting, JobRouter()
    if job.is_finished or not (targeting and targeting.entry_job):
        return lambda device_id, request: False
    entry_id, locales = targeting.entry_job, targeting.locales or ()
    for other in list_routed_jobs(jobs, entry_id):
        # The jobs of one experiment are disjoint.
        if not (other.is_finished or (targeting.experiment and is_same_experiment(job, other))):
            router.update_routes(other.job_id, None, other)

    def is_overridden(device_id: str, request: CheckIn) -> bool:
        route = router.find_route(entry_id, device_id, request)
        own_ranges = list_language_ranges(request.locale).intersection(locales)
        specificity = max(map(get_specificity, own_ranges), default=0)
        return route is not None and -route.negated_specificity > specificity

    return is_overridden


def find_unreadable_route(
    snapshot: Snapshot, entry_id: str, device_id: str, request: CheckIn
) -> str | None:
    """Return the ID of the device's job if `JobRouter` lacks it because it cannot be decoded."""
    entry = snapshot.jobs.get(entry_id)
    if snapshot.unreadable_jobs and entry and entry.routes and request.routed_round_ids is not None:
        for job_id in entry.routes.keys() & snapshot.unreadable_jobs.keys():
            if matches_check_in(entry.routes[job_id], device_id, request):
                return job_id
    return None


def check_route(snapshot: Snapshot, entry_id: str, device_id: str, request: CheckIn) -> None:
    """A device of an unreadable job must not train its entry job meanwhile."""
    if job_id := find_unreadable_route(snapshot, entry_id, device_id, request):
        raise UnavailableError(f"job {job_id!r} is blocked: {snapshot.unreadable_jobs[job_id]}")


def get_release_profile(request: CheckIn) -> DeviceProfile:
    """Return what the device declares when it reads a release."""
    attributes = {k: v for k, v in (request.attributes or {}).items() if v is not None}
    return DeviceProfile(request.locale, request.app_version, attributes)


def matches_check_in(targeting: TargetingConfig, device_id: str, request: CheckIn) -> bool:
    return is_targeted(
        targeting, device_id, request.locale, request.app_version, request.attributes or {}
    )


def matches_conditions(job: Job, request: CheckIn) -> bool:
    """Return whether `job` targets the device in some arm. Arms are random samples."""
    if job.targeting is None:
        return True
    return matches_check_in(structs.replace(job.targeting, experiment=None, arm=None), "", request)


def can_be_routed(job: Job, request: CheckIn) -> bool:
    """Return whether a check-in at the entry job of `job` reaches it in some arm."""
    return request.routed_round_ids is not None and matches_conditions(job, request)


def is_outside_sample(
    entry: Job, routed: Job, routed_jobs: list[Job], device_id: str, request: CheckIn
) -> bool:
    """An entry job invites only its arm, so all devices of a route would be overrepresented.

    A route without conditions is a random sample itself. In another experiment, it must have the
    sampling rate of any of `routed_jobs` that has conditions.
    """
    if not (entry.targeting and entry.targeting.arm):
        return False
    if not any(map(has_conditions, [routed] if is_same_experiment(entry, routed) else routed_jobs)):
        return False
    arm = TargetingConfig(experiment=entry.targeting.experiment, arm=entry.targeting.arm)
    return not matches_check_in(arm, device_id, request)


def is_same_experiment(first: Job, second: Job) -> bool:
    return len({job.targeting and job.targeting.experiment for job in (first, second)}) == 1
