"""Renders the dashboard from local state alone, so it also works without an etcd majority."""

import time
from datetime import UTC, datetime

import jinja2

from rookfl.coordinator.dashboard.attempts import create_funnel, list_strata
from rookfl.coordinator.dashboard.charts import create_chart
from rookfl.coordinator.dashboard.history import VersionHistory, count_unread_versions
from rookfl.coordinator.dashboard.monitor import ActivityMonitor
from rookfl.core.privacy.config import format_budget
from rookfl.core.rounds import Phase
from rookfl.server.activity import Attempt, Event, list_recent_rounds
from rookfl.storage.records import Job
from rookfl.storage.view import ClusterView


class DashboardPage:
    def __init__(
        self, view: ClusterView, monitor: ActivityMonitor, history: VersionHistory
    ) -> None:
        self._view = view
        self._monitor = monitor
        self._history = history
        environment = jinja2.Environment(
            loader=jinja2.PackageLoader(__package__),
            autoescape=True,
            undefined=jinja2.StrictUndefined,
            trim_blocks=True,
            lstrip_blocks=True,
        )
        environment.filters |= {
            "number": "{:,}".format,
            "percent": "{:.1%}".format,
            "significant": "{:.4g}".format,
            "duration": _format_duration,
            "timestamp": lambda value: f"{datetime.fromtimestamp(value, UTC):%b %d %H:%M:%S}",
        }
        environment.globals["format_budget"] = format_budget
        self._template = environment.get_template("content.html")

    async def render_content(
        self, job_id: str | None, round_id: int | None, is_operator: bool
    ) -> str:
        """Return the page's sections. The default job is the first that is running."""
        view, monitor = self._view, self._monitor
        snapshot = view.snapshot
        jobs = sorted(snapshot.jobs.values(), key=lambda job: (job.state != "running", job.job_id))
        job = next((job for job in jobs if job_id in (None, job.job_id)), None)
        events = sorted(monitor.store.events.values(), key=lambda event: event.unix_time)
        age = None if monitor.observed_at is None else time.monotonic() - monitor.observed_at
        return self._template.render(
            node=view.node,
            snapshot=snapshot,
            state_age_seconds=age,
            is_stale=age is None or age > view.timeout_seconds,
            ready_nodes=snapshot.get_ready_nodes(),
            reachable_instances=monitor.reachable_instances,
            now=view.clock.get_time(),
            events=events,
            jobs=jobs,
            job=job,
            # The means and the counts by stratum of a private job have no noise.
            is_restricted=bool(job and job.config.privacy) and not is_operator,
            requested_job_id=job_id,
            requested_round_id=round_id,
            **(await self._describe_job(job, round_id, events) if job else {}),
        )

    async def _describe_job(
        self, job: Job, round_id: int | None, events: list[Event]
    ) -> dict[str, object]:
        def get_attempt(attempt_round_id: int) -> Attempt:
            return self._monitor.store.attempts.get((job.job_id, attempt_round_id), Attempt())

        now, progress = self._view.clock.get_time(), self._view.snapshot.get_progress(job.job_id)
        funnels = [
            create_funnel(job.job_id, round_, get_attempt(round_.round_id), events, now, progress)
            for round_ in reversed(list_recent_rounds(job))
        ]
        selected = next((f for f in funnels if round_id in (None, f.round.round_id)), None)
        # The shares of a round that has just opened say little, so an ended one is the default.
        last_ended = next((funnel for funnel in funnels if funnel.has_ended), None)
        strata_funnel = last_ended if round_id is None and last_ended else selected
        strata, details = [], None
        if strata_funnel:
            round_ = strata_funnel.round
            if round_.phase is Phase.PUBLISHED:
                details = await self._history.load_details(job, round_.base_version + 1)
            strata = list_strata(get_attempt(round_.round_id), details)
        summaries = self._history.get_summaries(job)
        return {
            "funnels": funnels,
            "selected": selected,
            "last_ended": last_ended,
            "strata_funnel": strata_funnel,
            "strata": strata,
            "details": details,
            "charts": {name: create_chart(name, summaries) for name in job.config.metrics},
            "unread_version_count": count_unread_versions(job, summaries),
            "rollbacks": [summary for summary in summaries if summary.rollback_version is not None],
        }


def _format_duration(seconds: float) -> str:
    if seconds < 600:
        return f"{max(0.0, seconds):.{int(seconds < 10)}f} s"
    return f"{seconds / 60:.0f} min" if seconds < 7200 else f"{seconds / 3600:.1f} h"
