"""Renders the dashboard from local state alone, so it also works without an etcd majority."""

import contextlib
import time
from collections.abc import Callable
from operator import attrgetter
from typing import Literal
from urllib.parse import urlencode

import jinja2
import msgspec
from async_lru import alru_cache
from msgspec import Struct

from rookfl.coordinator.access.audit import MAX_LOG_SIZE
from rookfl.coordinator.access.operators import get_operators
from rookfl.coordinator.api.targeting import list_related_jobs
from rookfl.coordinator.dashboard.archiver import AttemptArchiver
from rookfl.coordinator.dashboard.attempts import STAGE_NAMES, Funnel, create_funnel, has_run
from rookfl.coordinator.dashboard.health import list_job_health, list_low_disk_names
from rookfl.coordinator.dashboard.history import SeriesPage, VersionHistory
from rookfl.coordinator.dashboard.monitor import ActivityMonitor
from rookfl.coordinator.dashboard.series import compute_group_means
from rookfl.coordinator.dashboard.strata import list_strata
from rookfl.coordinator.dashboard.summaries import summarize_jobs
from rookfl.coordinator.replication.forecast import DiskForecaster
from rookfl.core.devices.selection import BUILT_IN_ATTRIBUTES
from rookfl.core.quality.gate import list_gate_failures
from rookfl.core.records.quality import FleetEvaluation
from rookfl.core.records.releases import (
    Gate,
    describe_operators,
    get_release_state,
    get_served_percentage,
)
from rookfl.core.records.rounds import Phase, Round
from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.secure_rounds import compute_spent_account
from rookfl.core.settings.privacy import format_budget
from rookfl.core.settings.source import describe_source
from rookfl.core.settings.targeting import describe_targeting
from rookfl.protocol.access import AuditEntry, AuditQuery, OperatorRole, format_changes
from rookfl.protocol.disclosure import can_disclose, redact_evaluation
from rookfl.protocol.errors import UnavailableError
from rookfl.protocol.operator import DISK_WARNING_SECONDS, KeyHolderStatus, format_unix_time
from rookfl.storage.state.audit import AuditHead, get_head, read_audit_page
from rookfl.storage.state.evaluations import get_retained_ids, read_evaluations
from rookfl.storage.state.view import ClusterView

_ATTEMPTS_PER_PAGE = 20
_AUDIT_QUERY = AuditQuery(count=10)
_LISTED_EVALUATION_COUNT = 8


class PageQuery(Struct, frozen=True):
    """The URL's parameters. They hold the whole selection, so that a link reproduces the view."""

    job: str | None = None
    round: int | None = None
    evaluation: int | None = None
    # These two select the listed attempts.
    before: int | None = None
    phase: Phase | None = None
    # The attribute by which strata are totalled.
    group: str | None = None
    sort: Literal[
        "name",
        "completion_rate",
        "update_count",
        "invited_share",
        "surviving_share",
        "weighted_share",
    ] = "invited_share"
    order: Literal["ascending", "descending"] = "descending"
    jobs: Literal["first", "all"] = "first"

    def format_link(self, **changes: object) -> str:
        fields = msgspec.structs.asdict(self) | changes
        defaults = msgspec.structs.asdict(PageQuery())
        return "?" + urlencode({key: v for key, v in fields.items() if v != defaults[key]})


class DashboardPage:
    def __init__(
        self,
        view: ClusterView,
        monitor: ActivityMonitor,
        history: VersionHistory,
        archiver: AttemptArchiver,
        forecaster: DiskForecaster,
        list_key_holders: Callable[[], list[KeyHolderStatus]] = list,
    ) -> None:
        self._list_key_holders = list_key_holders
        self._view = view
        self._monitor = monitor
        self._history = history
        self._archiver = archiver
        self._forecaster = forecaster
        self._load_audit_entries = alru_cache(1)(self._read_audit_entries)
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
            "duration": _format_duration,
            "timestamp": format_unix_time,
        }
        environment.globals.update(
            describe_source=describe_source,
            describe_targeting=describe_targeting,
            list_related_jobs=list_related_jobs,
            format_changes=format_changes,
            format_budget=format_budget,
            compute_spent_account=compute_spent_account,
            describe_operators=describe_operators,
            get_release_state=get_release_state,
            get_served_percentage=get_served_percentage,
            list_gate_failures=list_gate_failures,
            default_gate=Gate(),
            has_run=has_run,
            stage_names=STAGE_NAMES,
            disk_warning_seconds=DISK_WARNING_SECONDS,
        )
        self._template = environment.get_template("content.html")

    def get_series(
        self, job_id: str, series_id: str, offset: int, role: OperatorRole | None
    ) -> SeriesPage:
        job = self._view.snapshot.jobs.get(job_id)
        if job is None or _is_restricted(job, role):
            return SeriesPage("", [], 0)
        return self._history.get_series(job, series_id, offset)

    async def render_content(self, query: PageQuery, role: OperatorRole | None) -> str:
        """Return the page's sections. The default job is the most urgent one."""
        view, monitor, access = self._view, self._monitor, await self._describe_access(role)
        snapshot, now = view.snapshot, view.clock.get_time()
        age = None if monitor.observed_at is None else time.monotonic() - monitor.observed_at
        has_majority = age is not None and age <= view.timeout_seconds
        jobs = list_job_health(snapshot, now)
        health = next((item for item in jobs if query.job in (None, item.job_id)), None)
        job = snapshot.jobs.get(health.job_id) if health else None
        return self._template.render(
            node=view.node,
            snapshot=snapshot,
            state_age_seconds=age,
            has_majority=has_majority,
            is_stale=not (has_majority and view.has_classified_nodes),
            ready_nodes=snapshot.get_ready_nodes_with_history(),
            reachable_instances=monitor.reachable_instances,
            low_disk_names=list_low_disk_names(snapshot),
            key_holders=self._list_key_holders(),
            now=now,
            events=sorted(monitor.store.events.items(), key=lambda item: -item[1].unix_time),
            jobs=jobs,
            summaries=await summarize_jobs(snapshot, self._history, role or "monitoring", now),
            health=health,
            job=job,
            role=role,
            is_restricted=job and _is_restricted(job, role),
            query=msgspec.structs.replace(query, job=health.job_id) if health else query,
            evaluations=await self._list_evaluations(job, query, role) if job else [],
            query_result=await self._history.load_query_result(job) if job and role else None,
            disk=(await self._forecaster.forecast_jobs([job]))[0] if job else None,
            **access,
            **(await self._describe_attempts(job, query, role) if job else {}),
        )

    async def _list_evaluations(
        self, job: Job, query: PageQuery, role: OperatorRole | None
    ) -> list[FleetEvaluation]:
        """Results are in etcd, so without a majority only pending evaluations are listed."""
        with contextlib.suppress(UnavailableError):
            self._view.check_connection()
            ids = list(get_retained_ids(job)[::-1][:_LISTED_EVALUATION_COUNT])
            if query.evaluation and query.evaluation not in ids:
                ids.append(query.evaluation)
            evaluations = await read_evaluations(self._view.store, job, ids)
            return [redact_evaluation(item, role or "monitoring") for item in evaluations]
        return list(reversed(job.pending_evaluations))

    async def _describe_access(self, role: OperatorRole | None) -> dict[str, object]:
        snapshot, entries = self._view.snapshot, None
        head = get_head(snapshot)
        with contextlib.suppress(UnavailableError):
            entries = await self._load_audit_entries(head) if role else []
        return {
            "audit_entries": entries,
            "audit_usage": head.size / MAX_LOG_SIZE,
            "operators": get_operators(snapshot).values() if role == "administrator" else (),
        }

    async def _read_audit_entries(self, head: AuditHead) -> list[AuditEntry]:
        self._view.check_connection()
        return (await read_audit_page(self._view.store, head, _AUDIT_QUERY)).entries

    async def _describe_attempts(
        self, job: Job, query: PageQuery, role: OperatorRole | None
    ) -> dict[str, object]:
        archiver, archive_error, requested = self._archiver, None, []
        now, progress = self._view.clock.get_time(), self._view.snapshot.get_progress(job.job_id)
        rounds = filter(None, [job.active_round, *reversed(job.ended_rounds)])
        recent = [
            archiver.get_recent_attempt(job.job_id, round_) for round_ in rounds if has_run(round_)
        ]
        try:
            count = _ATTEMPTS_PER_PAGE + 1
            listed = await archiver.list_attempts(job, query.before, count, query.phase)
            if query.round is not None:
                requested = await archiver.list_attempts(job, query.round + 1, 1)
            if job.active_round and query.before is None and query.phase is None:
                listed.insert(0, recent[0])
        except UnavailableError as error:
            listed, archive_error = recent, str(error)
        listed = [record for record in listed if has_run(record.round)]
        requested = [record for record in requested if has_run(record.round)]
        candidates = [create_funnel(record, now, progress) for record in [*requested, *recent]]
        selected = next((f for f in candidates if query.round in (None, f.round.round_id)), None)
        # The figures of a round that has just opened say little, so an ended one is the default.
        detailed = selected
        if query.round is None:
            detailed = next((funnel for funnel in candidates if funnel.has_ended), selected)
        are_strata_hidden = detailed and not await self._can_show_strata(job, detailed.round, role)
        return {
            "funnels": [create_funnel(r, now, progress) for r in listed[:_ATTEMPTS_PER_PAGE]],
            "has_older_attempts": len(listed) > _ATTEMPTS_PER_PAGE,
            "archive_error": archive_error,
            "selected": selected,
            "detailed": detailed,
            "are_strata_hidden": are_strata_hidden,
            **(await self._describe_strata(job, detailed, query) if detailed else {"strata": []}),
        }

    async def _can_show_strata(self, job: Job, round_: Round, role: OperatorRole | None) -> bool:
        """An evaluation may invite a private job's devices. Only its result records whether."""
        if round_.evaluation_id is None or can_disclose("group_counts", role or "monitoring", True):
            return True
        with contextlib.suppress(UnavailableError):
            self._view.check_connection()
            evaluations = await read_evaluations(self._view.store, job, [round_.evaluation_id])
            return round_.phase is Phase.EVALUATED and any(not e.is_private for e in evaluations)
        return False

    async def _describe_strata(
        self, job: Job, funnel: Funnel, query: PageQuery
    ) -> dict[str, object]:
        attributes = (*BUILT_IN_ATTRIBUTES, *job.config.stratum_attributes)
        index = attributes.index(query.group) if query.group in attributes else None
        details, means = None, {}
        if funnel.round.phase is Phase.PUBLISHED:
            details = await self._history.load_details(job, funnel.round.base_version + 1)
        statistics = details.statistics if details else None
        if details:
            updates = {
                row.name: (row.update_count, row.weighted_share)
                for row in list_strata(funnel.counts, statistics)
            }
            for name, summary in list(details.evaluation.items())[:1]:
                means[name] = compute_group_means(summary, updates, index)
        rows = list_strata(funnel.counts, statistics, index)
        rows.sort(key=attrgetter(query.sort), reverse=query.order == "descending")
        return {"attributes": attributes, "strata": rows, "statistics": statistics, "means": means}


def _is_restricted(job: Job, role: OperatorRole | None) -> bool:
    """The page's sections mix metric values and counts by group, so they need both."""
    audience = role or "monitoring"
    has_values = can_disclose("metric_values", audience, job.is_private)
    return not (has_values and can_disclose("group_counts", audience, job.is_private))


def _format_duration(seconds: float) -> str:
    if seconds < 600:
        return f"{max(0.0, seconds):.{(seconds < 10) + (seconds < 1)}f} s"
    if seconds < 7200:
        return f"{seconds / 60:.0f} min"
    return f"{seconds / 3600:.1f} h" if seconds < 172_800 else f"{seconds / 86_400:,.0f} days"
