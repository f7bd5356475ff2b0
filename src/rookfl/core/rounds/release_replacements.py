"""The routed releases that a release of their entry job replaces (journal/release-routing.md).

The entry job's release lists them, and every later one inherits that list. So a read consults only
the entry release that its device gets, and only a withdrawal can undo a replacement.
"""

from collections.abc import Iterable, Mapping

from rookfl.core.legacy.stored_releases import get_ranked_releases
from rookfl.core.records.releases import History, Release, list_reachable_releases
from rookfl.core.rounds.jobs import Job
from rookfl.core.settings.targeting import (
    TargetingConfig,
    are_disjoint,
    covers_locales,
    covers_targeting,
)


def collect_replaced_ranks(jobs: Mapping[str, Job], entry: Job) -> dict[str, tuple[int, ...]]:
    """Return the `replaced_ranks` of a new release of `entry`."""
    inherited: dict[str, set[int]] = {}
    for release in list_reachable_releases(entry.releases):
        for job_id, ranks in (release.replaced_ranks or {}).items():
            inherited.setdefault(job_id, set()).update(ranks)
    # A routed job that is absent from `jobs` is unreadable, or not restored yet.
    replaced = {key: inherited.get(key, set()) for key in entry.releasing_route_ids or ()}
    routes = list_entry_routes(jobs.values(), entry.job_id)
    for job in jobs.values():
        # A withdrawal can bring back a superseded release, so those count too.
        replaced[job.job_id] = {
            release.rank or 0
            for release in get_ranked_releases(job)
            if release.route
            and release.route.entry_job == entry.job_id
            and not release.is_withdrawn
            and (
                release.rank in inherited.get(job.job_id, ())
                or (job.is_finished and is_sample(release.route, entry.targeting, routes))
            )
        }
    return {key: tuple(sorted(ranks)) for key, ranks in sorted(replaced.items()) if ranks}


def is_sample(
    route: TargetingConfig, conditions: TargetingConfig | None, routes: Iterable[TargetingConfig]
) -> bool:
    """Return whether the devices of `route` are of a kind that an entry job's `conditions` serve.

    Those of an arm are, unless `routes` give all devices of its language a model of their own.
    """
    if route.arm is None:
        return covers_targeting(route, conditions)
    if covers_locales(route, conditions):
        return True
    arms = (
        item.arm or (0, 100)
        for item in routes
        if item.locales
        and covers_locales(item, route)
        and item.experiment in (None, route.experiment)
    )
    covered_percentile = 0.0
    for start, end in sorted(arms):
        if start <= covered_percentile:
            covered_percentile = max(covered_percentile, end)
    return covered_percentile < 100


def is_replaced(job_id: str, release: Release, entry_release: Release) -> bool:
    return release.rank in (entry_release.replaced_ranks or {}).get(job_id, ())


def is_replaced_in_scope(
    job_id: str, release: Release, entry_history: History, scope: TargetingConfig | None
) -> bool:
    """Return whether each device of `scope` on the route gets an entry release that replaces it."""
    scopes = [item for item in (release.route, scope) if item]
    for item in list_reachable_releases(entry_history):
        if item.targeting and any(are_disjoint(item.targeting, other) for other in scopes):
            continue
        if not is_replaced(job_id, release, item):
            return False
        if item.percentage == 100 and any(map(item.covers_devices, scopes)):
            return True
    return False


def list_routed_releases(job: Job) -> list[Release]:
    return [item for item in list_reachable_releases(get_ranked_releases(job)) if item.route]


def list_entry_routes(jobs: Iterable[Job], entry_id: str) -> list[TargetingConfig]:
    """Return the routes of the releases that devices can get through the job `entry_id`."""
    routes = (release.route for job in jobs for release in list_routed_releases(job))
    return [route for route in routes if route and route.entry_job == entry_id]
