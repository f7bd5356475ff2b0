"""Which of a job's devices may be missing from its candidates, for an evaluation's selection."""

from collections.abc import Iterable

from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.routed_evaluations import Absences
from rookfl.storage.state.view import ClusterView

# Devices choose the groups.
_MAX_JOB_GROUP_COUNT = 1024


class AbsenceTracker:
    def __init__(self, view: ClusterView) -> None:
        self._view = view
        # The jobs that one check-in has named.
        self._job_groups: set[frozenset[str]] = set()
        # By job ID, on the cluster clock: when the last device that it sent away returns, and that
        # time as it was at the job's last change of targeting and at its last continuation.
        self._return_times: dict[str, float] = {}
        self._retargeted_times: dict[str, float] = {}
        self._continued_times: dict[str, float] = {}
        view.events.job_listeners.append(self._update_job)

    def record_jobs(self, job_ids: Iterable[str]) -> None:
        group = frozenset(job_id for job_id in job_ids if job_id in self._view.snapshot.jobs)
        if len(group) > 1 and len(self._job_groups) < _MAX_JOB_GROUP_COUNT:
            self._job_groups.add(group)

    def record_delay(self, job_id: str, seconds: float) -> None:
        """Call for a delay that is longer than the period of the job's training."""
        return_time = self._view.clock.get_time() + seconds
        self._return_times[job_id] = max(return_time, self._return_times.get(job_id, 0.0))

    def report_absences(self, job_id: str) -> Absences:
        job = self._view.snapshot.jobs.get(job_id)
        own_ids = {job_id, job.targeting.entry_job if job and job.targeting else None}
        named_ids = {item for group in self._job_groups if group & own_ids for item in group}
        return Absences(
            sorted(named_ids - own_ids),
            self._retargeted_times.get(job_id, 0.0),
            self._continued_times.get(job_id, 0.0),
        )

    def _update_job(self, job_id: str, before: Job | None, job: Job | None) -> None:
        if job is None:
            self._job_groups = {group for group in self._job_groups if job_id not in group}
            for times in (self._return_times, self._retargeted_times, self._continued_times):
                times.pop(job_id, None)
            return
        entry_id = job.targeting.entry_job if job.targeting else None
        return_time = max(self._return_times.get(key or "", 0.0) for key in (job_id, entry_id))
        if before is None or before.targeting != job.targeting:
            self._retargeted_times[job_id] = return_time
        if before and before.is_finished and not job.is_finished:
            self._continued_times[job_id] = return_time
