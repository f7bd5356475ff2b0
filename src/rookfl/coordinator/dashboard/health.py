"""The problems of jobs and nodes that their states do not show. No I/O and no clock."""

from typing import NamedTuple

from rookfl.coordinator.dashboard.attempts import has_run
from rookfl.core.rounds.jobs import Job
from rookfl.storage.state.snapshot import Snapshot

# The most urgent status is first.
_STATUSES = (
    "blocked",
    "regressed",
    "failing",
    "waiting",
    "running",
    "paused",
    "finished",
    "stopped",
)
_FAILING_ATTEMPT_COUNT = 2


class JobHealth(NamedTuple):
    job_id: str
    status: str
    reason: str | None = None


def list_job_health(snapshot: Snapshot, now: float) -> list[JobHealth]:
    """Return every job, the most urgent first."""
    has_aggregator = bool(snapshot.get_ready_nodes("aggregator"))
    items = [assess_job(job, has_aggregator, now) for job in snapshot.jobs.values()]
    items += [JobHealth(i, "blocked", reason) for i, reason in snapshot.unreadable_jobs.items()]
    return sorted(items, key=lambda item: (_STATUSES.index(item.status), item.job_id))


def list_low_disk_names(snapshot: Snapshot) -> list[str]:
    names = (node.name for node in snapshot.live_nodes.values())
    return [name for name in names if (snapshot.heartbeats[name].available_disk_bytes or 0) < 0]


def find_failure_reason(snapshot: Snapshot, job: Job, now: float) -> str | None:
    """Return why a job in the state `running` cannot publish, unless its selection says so."""
    health = assess_job(job, bool(snapshot.get_ready_nodes("aggregator")), now)
    is_failing = job.state == "running" and health.status in ("blocked", "failing")
    return health.reason if is_failing else None


def assess_job(job: Job, has_aggregator: bool, now: float) -> JobHealth:
    if job.regression and not (job.blocked_reason or job.is_finished):
        return JobHealth(job.job_id, "regressed", job.regression.summary)
    if job.state != "running":
        return JobHealth(job.job_id, job.state, job.blocked_reason)
    if not has_aggregator:
        return JobHealth(job.job_id, "blocked", "no aggregator is ready")
    if (selecting := job.selecting_round) and not job.live_rounds:
        limit_seconds = job.config.selection_window_seconds + job.config.selection_timeout_seconds
        idle_since = max(round_.phase_started_at for round_ in [selecting, *job.ended_rounds[-1:]])
        if selecting.wait_reason or now > idle_since + limit_seconds:
            reason = selecting.wait_reason or f"round {selecting.round_id} has not opened"
            return JobHealth(job.job_id, "waiting", reason)
    last_rounds = filter(has_run, job.ended_rounds[-_FAILING_ATTEMPT_COUNT:])
    reasons = [round_.abandon_reason for round_ in last_rounds]
    if len(reasons) == _FAILING_ATTEMPT_COUNT and all(reasons):
        reason = f"its last {len(reasons)} attempts were abandoned ({reasons[-1]})"
        return JobHealth(job.job_id, "failing", reason)
    return JobHealth(job.job_id, "running")
