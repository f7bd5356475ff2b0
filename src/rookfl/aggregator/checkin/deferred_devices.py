"""Which of a job's devices may be missing from its candidates, for an evaluation's selection."""

from collections.abc import Iterable

from msgspec.structs import astuple

from rookfl.core.rounds.jobs import Job
from rookfl.core.rounds.nodes import ReturnTimes
from rookfl.core.rounds.routed_evaluations import (
    DeferredDevices,
    estimate_work_end,
    get_return_seconds,
    has_conditions,
    has_finished_slots,
    list_sharing_jobs,
)
from rookfl.protocol.device import CANDIDATE_HOLD_SECONDS
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView

# Devices choose the groups.
_MAX_JOB_GROUP_COUNT = 1024
# Of `Heartbeat.return_times`.
_MAX_LISTED_JOB_COUNT = 32
# A selection still reads a past return time while the last devices become candidates.
_EXPIRY_SECONDS = 10.0


class DeferredDeviceTracker:
    def __init__(self, view: ClusterView) -> None:
        self._view = view
        # The jobs that one check-in has named.
        self._job_groups: set[frozenset[str]] = set()
        # By job ID, on the cluster clock: when the last device that it sent away returns, and the
        # two times of its `DeferredDevices`.
        self._return_times: dict[str, float] = {}
        self._retargeted_times: dict[str, float] = {}
        self._continued_times: dict[str, float] = {}
        # By job ID: the end of its latest ordinary retry window.
        self._retry_times: dict[str, float] = {}
        # By routed job: until when its new devices may be in the rounds of their earlier jobs.
        self._takeover_times: dict[str, float] = {}
        # By job ID: `ReturnTimes.omitted`.
        self._omitted_times: dict[str, float] = {}
        view.events.job_listeners.append(self._update_job)
        view.events.listeners.append(self._update_heartbeat)

    def record_jobs(self, job_ids: Iterable[str]) -> None:
        group = frozenset(job_id for job_id in job_ids if job_id in self._view.snapshot.jobs)
        if len(group) > 1 and len(self._job_groups) < _MAX_JOB_GROUP_COUNT:
            self._job_groups.add(group)

    def record_delay(self, job_id: str, seconds: float) -> None:
        """Call for a delay that is longer than the period of the job's training."""
        _extend_time(self._return_times, job_id, self._view.clock.get_time() + seconds)

    def record_exclusion(self, job: Job, seconds: float) -> None:
        """Like `record_delay`, for a device that `job` cannot use."""
        self.record_delay(job.job_id, seconds)
        if has_conditions(job):
            _extend_time(self._omitted_times, job.job_id, self._view.clock.get_time() + seconds)

    def record_retry(self, job: Job, seconds: float) -> None:
        _extend_time(self._retry_times, job.job_id, self._view.clock.get_time() + seconds)

    def report_deferred_devices(self, job_id: str) -> DeferredDevices:
        job = self._view.snapshot.jobs.get(job_id)
        entry_id = job.targeting.entry_job if job and job.targeting else None
        named_ids = self._list_named_ids(job_id, entry_id)
        if entry_id and self._view.clock.get_time() < self._takeover_times.get(job_id, 0.0):
            named_ids.add(entry_id)
        return DeferredDevices(
            sorted(named_ids),
            self._retargeted_times.get(job_id, 0.0),
            self._continued_times.get(job_id, 0.0),
        )

    def _update_heartbeat(self, snapshot: Snapshot) -> None:
        """Devices sleep through a restart, so each process continues the times of the last one."""
        columns = self._retargeted_times, self._continued_times, self._omitted_times
        heartbeat = snapshot.heartbeats.get(self._view.node.name)
        if heartbeat and heartbeat.instance != self._view.node.instance:
            self._assume_longest_delays(snapshot.jobs.values(), heartbeat.cluster_time)
            for job_id, row in heartbeat.return_times.items():
                _extend_time(self._return_times, job_id, row.omitted)
                for times, time in zip(columns, astuple(row), strict=True):
                    _extend_time(times, job_id, time)
        expired_time = max(0.0, self._view.clock.get_time() - _EXPIRY_SECONDS)
        for times in columns:
            for job_id in [key for key, time in times.items() if time <= expired_time]:
                del times[job_id]
        rows = {
            key: ReturnTimes(*(max(times.get(key, 0.0), times.get("", 0.0)) for times in columns))
            for key in sorted({key for times in columns for key in times})
        }
        job_ids = sorted(rows, key=lambda job_id: -max(astuple(rows[job_id])))
        if unlisted := [rows.pop(job_id) for job_id in job_ids[_MAX_LISTED_JOB_COUNT:]]:
            rows[""] = ReturnTimes(*map(max, zip(*map(astuple, unlisted), strict=True)))
        self._view.status.return_times = rows

    def _assume_longest_delays(self, jobs: Iterable[Job], sent_at: float) -> None:
        """A heartbeat omits the delays that the settings bound. Only a later change reads them."""
        for job in jobs:
            _extend_time(self._retry_times, job.job_id, sent_at + 2 * job.max_period_seconds)
            if has_finished_slots(job):
                _extend_time(self._return_times, job.job_id, sent_at + get_return_seconds(job, ()))

    def _list_named_ids(self, job_id: str, entry_id: str | None) -> set[str]:
        own_ids = {job_id, entry_id}
        return {item for group in self._job_groups if group & own_ids for item in group} - own_ids

    def _update_job(self, job_id: str, before: Job | None, job: Job | None) -> None:
        now = self._view.clock.get_time()
        if job is None:
            self._job_groups = {group for group in self._job_groups if job_id not in group}
            self._takeover_times.pop(job_id, None)
            # The job may be restored before its devices return, so only past times are deleted.
            _extend_time(self._return_times, job_id, self._retry_times.pop(job_id, 0.0))
            for times in (self._return_times, self._retargeted_times, self._continued_times):
                for key in [key for key, time in times.items() if time < now]:
                    del times[key]
            return
        entry_id = job.targeting.entry_job if job.targeting else None
        return_time = max(self._return_times.get(key or "", 0.0) for key in (job_id, entry_id))
        is_continued = before is None or (before.is_finished and not job.is_finished)
        # Devices that are still on the schedule of a removed route would return before the others.
        is_mixed = self._retargeted_times.get(job_id, 0.0) > now
        if (before and before.targeting) != job.targeting or (is_continued and is_mixed):
            _extend_time(self._retargeted_times, job_id, return_time)
        if is_continued:
            _extend_time(self._continued_times, job_id, return_time)
        if before:
            self._record_schedule_change(before, job)
        if entry_id and before and before.targeting != job.targeting and has_conditions(job):
            self._record_takeover(job, entry_id)

    def _record_schedule_change(self, before: Job, job: Job) -> None:
        """Devices keep the schedule of `before` until their next check-in."""
        retry_time = self._retry_times.get(job.job_id, 0.0)
        entry_id = before.targeting.entry_job if before.targeting else None
        is_changed = before.config.check_in_period_seconds != job.config.check_in_period_seconds
        if is_changed and job.max_period_seconds < before.max_period_seconds:
            for job_id in filter(None, [job.job_id, entry_id]):
                _extend_time(self._continued_times, job_id, retry_time)
        has_same_route = job.has_rounds and before.targeting == job.targeting
        if has_same_route or not before.has_rounds:
            return
        work_end = max((estimate_work_end(job, round_) for round_ in job.ended_rounds), default=0.0)
        if entry_id and has_conditions(before):
            return_time = max(retry_time, self._continued_times.get(entry_id, 0.0), work_end)
            _extend_time(self._retargeted_times, entry_id, return_time)
        for job_id in self._list_named_ids(job.job_id, entry_id):
            _extend_time(self._retargeted_times, job_id, work_end)

    def _record_takeover(self, job: Job, entry_id: str) -> None:
        """The new devices of `job` sleep or work for its entry job or another routed job."""
        for other in list_sharing_jobs(self._view.snapshot.jobs, job, [entry_id]):
            for times in (self._retry_times, self._retargeted_times):
                _extend_time(self._retargeted_times, job.job_id, times.get(other.job_id, 0.0))
            if other.active_round:
                end_time = other.active_round.deadline + CANDIDATE_HOLD_SECONDS
                _extend_time(self._takeover_times, job.job_id, end_time)


def _extend_time(times: dict[str, float], job_id: str, time: float) -> None:
    times[job_id] = max(time, times.get(job_id, 0.0))
