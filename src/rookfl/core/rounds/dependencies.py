"""What each job needs of its own versions and of other jobs (journal/dependencies.md).

Retention, pruning, deletion and restoration all decide from `list_dependencies`.
"""

import functools
from collections.abc import Collection, Iterable, Iterator, Mapping
from typing import Literal, NamedTuple

from msgspec import UNSET, structs

from rookfl.core.quality.checks import list_needed_versions
from rookfl.core.records.releases import (
    Release,
    list_pinned_models,
    list_remaining_releases,
    list_served_releases,
)
from rookfl.core.rounds.guard import get_guard_state
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.release_routes import list_release_routes
from rookfl.core.settings.targeting import TargetingConfig

DependencyKind = Literal[
    "served_release",
    "earlier_release",
    "evaluation",
    "candidate",
    "entry_job",
    "release_route",
    "last_good_version",
    "pin",
]

# The kinds that prevent the deletion of their job: how the dependent job uses it, and the remedy.
_REQUIRED_KINDS: dict[DependencyKind, tuple[str, str]] = {
    "served_release": ("serves {} as a release", "replace or withdraw that release"),
    "evaluation": ("has a pending evaluation of {}", "cancel that evaluation"),
    "entry_job": ("has {} as its targeting.entry_job", "stop that job or change its targeting"),
    "release_route": ("has releases for the apps that name {}", "withdraw those releases"),
}


class Dependency(NamedTuple):
    kind: DependencyKind
    job_id: str
    # The version whose model is needed. With None, only the job must exist.
    version: int | None = None

    @property
    def is_required(self) -> bool:
        return self.kind in _REQUIRED_KINDS

    def __str__(self) -> str:
        prefix = "" if self.version is None else f"version {self.version} of "
        return f"{prefix}job {self.job_id!r}"


def list_dependencies(job: Job) -> Iterator[Dependency]:
    served_releases = list_served_releases(job.releases)
    for release in job.releases:
        kind: DependencyKind = "served_release" if release in served_releases else "earlier_release"
        for model in list_pinned_models([release]):
            yield Dependency(kind, model.job_id, model.version)
    for evaluation in job.pending_evaluations:
        for evaluated in evaluation.models:
            yield Dependency("evaluation", evaluated.job_id, evaluated.version)
    for candidate in job.gate_candidates or ():
        yield Dependency("candidate", candidate.job_id, candidate.version)
    # A finished job continues once `max_version` is raised.
    if job.targeting and job.targeting.entry_job and job.state != "stopped":
        yield Dependency("entry_job", job.targeting.entry_job)
    for entry_id in sorted({route.entry_job or "" for route in list_release_routes(job)}):
        yield Dependency("release_route", entry_id)
    named_versions = {job.regression.last_good_version} if job.regression else set()
    for version in named_versions | list_needed_versions(get_guard_state(job)):
        yield Dependency("last_good_version", job.job_id, version)
    for version in job.pinned_versions:
        yield Dependency("pin", job.job_id, version)


def list_entry_ids(job: Job) -> set[str]:
    """Return the jobs through which devices reach the rounds or the releases of `job`."""
    kinds = "entry_job", "release_route"
    return {item.job_id for item in list_dependencies(job) if item.kind in kinds}


def get_protected_versions(job: Job) -> set[int]:
    """Return the versions of `job` whose models no policy and no prune may delete."""
    return _get_needed_versions(job, job.job_id).union(*job.release_pins.values())


def update_pins(source: Job, dependents: Iterable[Job]) -> Job:
    """Return `source` with the current pins and routes of `dependents`, or itself if it has them.

    Those of other jobs stay, because an absent job may be restored next.
    """
    source = functools.reduce(update_route, dependents := list(dependents), source)
    pins = source.release_pins | {
        job.job_id: tuple(sorted(_get_needed_versions(job, source.job_id)))
        for job in dependents
        if job.job_id != source.job_id
    }
    pins = {job_id: versions for job_id, versions in pins.items() if versions}
    return source if pins == source.release_pins else structs.replace(source, release_pins=pins)


def update_route(entry: Job, job: Job) -> Job:
    """Return `entry` with the current routes of `job`, or `entry` itself if it has those."""
    changed = remove_routes(entry, [job.job_id])
    routes, earlier_routes = dict(changed.routes or {}), dict(changed.earlier_routes or {})
    releasing_ids = {*(changed.releasing_route_ids or ())}
    released = [route for route in list_release_routes(job) if route.entry_job == entry.job_id]
    if job.targeting and job.targeting.entry_job == entry.job_id:
        if released or list_pinned_models(job.releases):
            releasing_ids.add(job.job_id)
        if job.job_id in releasing_ids or not job.is_finished:
            routes[job.job_id] = job.targeting
    if earlier := tuple(route for route in released if route != job.targeting):
        earlier_routes[job.job_id] = earlier
        releasing_ids.add(job.job_id)
    return _replace_routes(entry, routes, earlier_routes, releasing_ids)


def remove_routes(entry: Job, job_ids: Collection[str]) -> Job:
    routes = {key: item for key, item in (entry.routes or {}).items() if key not in job_ids}
    earlier = {
        key: item for key, item in (entry.earlier_routes or {}).items() if key not in job_ids
    }
    releasing_ids = {*(entry.releasing_route_ids or ())}.difference(job_ids)
    return _replace_routes(entry, routes, earlier, releasing_ids)


def get_routed_job_ids(entry: Job) -> set[str]:
    return {*(entry.routes or ()), *(entry.earlier_routes or ())}


def list_copied_routes(entry: Job, job_id: str) -> list[TargetingConfig]:
    """Return the routes by which `job_id` may serve a release, without reading its record."""
    current = (entry.routes or {}).get(job_id)
    return [*([current] if current else []), *(entry.earlier_routes or {}).get(job_id, ())]


def list_changed_sources(jobs: Mapping[str, Job], job: Job) -> list[Job]:
    """Return the other jobs whose pins or routes change when `job` is written."""
    job_ids = {job.targeting and job.targeting.entry_job}
    job_ids |= {dependency.job_id for dependency in list_dependencies(job)}
    return [
        updated
        for source in jobs.values()
        if (
            source.job_id in job_ids
            or job.job_id in {*source.release_pins, *get_routed_job_ids(source)}
        )
        and (updated := update_pins(source, [job])) is not source
    ]


def is_release_flagged(jobs: Mapping[str, Job], release: Release) -> bool:
    """Return whether `release` passed no gate, and the guard has flagged its version."""
    model = release.model
    if model is None or release.evaluation_id or model.job_id not in jobs:
        return False
    return jobs[model.job_id].is_flagged(model.version)


def find_deletion_conflict(jobs: Mapping[str, Job], job_id: str) -> str | None:
    """Return why `job_id` cannot be deleted. Devices depend on the releases that it serves."""
    for job in jobs.values():
        for dependency in list_dependencies(job):
            if job.job_id == job_id:
                is_conflict = dependency.kind == "served_release"
            else:
                is_conflict = dependency.job_id == job_id and dependency.is_required
            if is_conflict:
                usage, remedy = _REQUIRED_KINDS[dependency.kind]
                remedy = "withdraw its releases" if job.job_id == job_id else remedy
                return f"job {job.job_id!r} {usage.format(dependency)}; {remedy} first"
    for job in jobs.values():
        # A withdrawal returns to no release that is flagged, or that reached only some devices.
        remaining = list_remaining_releases(job.releases)
        fallbacks = (r for r in job.releases if r in remaining or not is_release_flagged(jobs, r))
        for model in list_pinned_models(item for item in fallbacks if item.percentage == 100):
            if job.job_id != job_id == model.job_id:
                return (
                    f"job {job.job_id!r} would serve version {model.version} of job {job_id!r} "
                    "after a withdrawal, or to other devices; "
                    "`rookfl job prune` deletes the other models"
                )
    return None


def remove_references(jobs: Mapping[str, Job], job_id: str) -> list[Job]:
    """Return the other jobs that lose pins, routes or staged releases when `job_id` is deleted."""
    changed_jobs = []
    for job in jobs.values():
        pins = {key: versions for key, versions in job.release_pins.items() if key != job_id}
        history = tuple(
            release
            for release in job.releases
            if all(model.job_id != job_id for model in list_pinned_models([release]))
        )
        changed = structs.replace(remove_routes(job, [job_id]), release_pins=pins, releases=history)
        if job.job_id != job_id and changed != job:
            changed_jobs.append(changed)
    return changed_jobs


def _replace_routes(
    entry: Job,
    routes: dict[str, TargetingConfig],
    earlier_routes: dict[str, tuple[TargetingConfig, ...]],
    releasing_ids: set[str],
) -> Job:
    fields = {
        "routes": routes or UNSET,
        "earlier_routes": earlier_routes or UNSET,
        "releasing_route_ids": tuple(sorted(releasing_ids)) or UNSET,
    }
    if all(getattr(entry, name) == value for name, value in fields.items()):
        return entry
    return structs.replace(entry, **fields)


def _get_needed_versions(job: Job, source_id: str) -> set[int]:
    return {
        dependency.version
        for dependency in list_dependencies(job)
        if dependency.job_id == source_id and dependency.version is not None
    }
