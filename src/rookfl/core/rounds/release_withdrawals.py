"""The other jobs that serve the files of a withdrawn release (journal/release-routing.md)."""

from collections.abc import Iterator, Mapping

from msgspec import structs

from rookfl.core.legacy.stored_releases import get_ranked_releases
from rookfl.core.records.releases import (
    History,
    Release,
    list_gate_baselines,
    list_reachable_releases,
    list_served_releases,
)
from rookfl.core.rounds.dependencies import is_release_flagged
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.release_recipients import remove_covered_omissions
from rookfl.core.rounds.release_replacements import (
    is_replaced,
    is_replaced_in_scope,
    is_sample,
    list_entry_routes,
    list_routed_releases,
)
from rookfl.core.settings.targeting import are_disjoint, covers_targeting


def find_withdrawal_conflict(
    jobs: Mapping[str, Job], job: Job, withdrawn: Release, history: History
) -> str | None:
    """Return why devices of `withdrawn` would keep its files, or return to flagged ones.

    `history` is the new one of `job`. A job never waits for one that waits for it, so some job
    can always withdraw the files.
    """
    for own, other, release in _list_preferred_copies(jobs, job, withdrawn):
        is_hidden = is_replaced_in_scope(other.job_id, release, history, own.targeting or None)
        if not is_hidden and job.job_id not in _list_awaited_job_ids(jobs, other, withdrawn):
            return (
                f"devices of release {withdrawn.number} would keep its files, which job "
                f"{other.job_id!r} serves as release {release.number}; withdraw that one first"
            )
    for other, release in _list_returning_releases(jobs, job, withdrawn, history):
        is_flagged = is_release_flagged(jobs, release)
        if is_flagged and job.job_id not in _list_awaited_job_ids(jobs, other, release):
            return (
                f"devices of release {withdrawn.number} would return to release "
                f"{release.number} of job {other.job_id!r}, which the guard has flagged; "
                "withdraw that one first"
            )
    return None


def list_same_fallbacks(
    histories: Mapping[str, History], job_id: str, withdrawn: Release
) -> Iterator[tuple[str, int]]:
    """Yield the job and number of each copy that the devices of `withdrawn` can still get."""
    route, scope = withdrawn.route, withdrawn.targeting or None
    for other_id, history in histories.items():
        for release in filter(withdrawn.has_same_files, list_reachable_releases(history)):
            other = release.route
            if other and other.entry_job == job_id:
                is_hidden = is_replaced_in_scope(other_id, release, histories[job_id], scope)
                is_reachable = not (is_hidden or (scope and are_disjoint(scope, other)))
            elif route and other and other.entry_job == route.entry_job:
                is_reachable = not are_disjoint(route, other)
            else:
                is_reachable = bool(route and other_id == route.entry_job)
            if is_reachable:
                yield other_id, release.number


def _list_returning_releases(
    jobs: Mapping[str, Job], job: Job, withdrawn: Release, history: History
) -> Iterator[tuple[Job, Release]]:
    """Yield the other jobs' replaced releases that devices of `withdrawn` get again."""
    scope = withdrawn.targeting or None
    before = remove_covered_omissions(jobs)
    after = remove_covered_omissions({**jobs, job.job_id: structs.replace(job, releases=history)})
    for job_id, other in jobs.items():
        for release in list_routed_releases(other):
            if is_replaced(job_id, release, withdrawn) and not is_replaced_in_scope(
                job_id, release, history, scope
            ):
                yield other, release
        # A gated release that omitted the devices passes them on to an earlier one.
        if job_id != job.job_id and after[job_id].releases != before[job_id].releases:
            served = list_served_releases(other.releases)
            for release in list_gate_baselines(after[job_id].releases, withdrawn.route or None):
                if not any(map(release.has_same_files, served)):
                    yield other, release


def _list_preferred_copies(
    jobs: Mapping[str, Job], job: Job, withdrawn: Release
) -> Iterator[tuple[Release, Job, Release]]:
    """Yield each copy of `withdrawn` in `job` with another job's copy that has priority over it."""
    own_releases = list_reachable_releases(get_ranked_releases(job))
    for own in filter(withdrawn.has_same_files, own_releases):
        for other in jobs.values():
            for release in list_routed_releases(other) if other.job_id != job.job_id else ():
                if release.has_same_files(own) and _has_priority(jobs, other, release, job, own):
                    yield own, other, release


def _has_priority(
    jobs: Mapping[str, Job], other: Job, release: Release, job: Job, own: Release
) -> bool:
    """A release for other locales or apps is a separate decision. Devices return to a lower one."""
    route = release.route
    assert route
    if route.entry_job == job.job_id:
        if own.targeting and are_disjoint(route, own.targeting):
            return False
        return is_replaced(other.job_id, release, own) or is_sample(
            route, own.targeting or job.targeting, list_entry_routes(jobs.values(), job.job_id)
        )
    return bool(
        own.route
        and own.route.entry_job == route.entry_job
        and not are_disjoint(own.route, route)
        and covers_targeting(route, own.route)
        and (release.rank or 0) > (own.rank or 0)
    )


def _list_awaited_job_ids(jobs: Mapping[str, Job], first: Job, withdrawn: Release) -> set[str]:
    """Return `first`, and the jobs that may have to withdraw the files before it can."""
    job_ids, pending = {first.job_id}, [first]
    while pending:
        for _, other, _ in _list_preferred_copies(jobs, pending.pop(), withdrawn):
            if other.job_id not in job_ids:
                job_ids.add(other.job_id)
                pending.append(other)
    return job_ids
