"""The leader's task for the regression guard's check, which runs beside the rounds."""

import asyncio
import contextlib
import functools

import msgspec

from rookfl.coordinator.leader import masked_checks
from rookfl.coordinator.leader.candidates import call_aggregators
from rookfl.coordinator.leader.writer import JobWriter
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.quality.checks import list_scored_versions
from rookfl.core.quality.paired_scores import DeviceReport, GroupCounts, sum_reports
from rookfl.core.records.guard import Check
from rookfl.core.rounds import guard, transitions
from rookfl.core.rounds.jobs import Job
from rookfl.node.peers.lifecycle import GetScores
from rookfl.node.peers.transport import PeerTransport
from rookfl.protocol.errors import ProtocolError, UnavailableError
from rookfl.storage.state.events import isolate_errors
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView

_POLL_SECONDS = 0.5
_REPORTS_DECODER = msgspec.msgpack.Decoder(dict[str, DeviceReport])


class ScoreCollector:
    """Nothing is stored until a check ends: a new leader reads the same reports."""

    def __init__(
        self,
        view: ClusterView,
        transport: PeerTransport,
        writer: JobWriter,
        replicator: BlobReplicator,
        task_group: asyncio.TaskGroup,
    ) -> None:
        self._view = view
        self._transport = transport
        self._writer = writer
        self._task_group = task_group
        self._replicator = replicator
        self._task: asyncio.Task[None] | None = None
        # Of the check with `_check_id`: the versions whose models were read, and for each other
        # one the job's latest version at the first failure.
        self._check_id: int | None = None
        self._readable_versions: set[int] = set()
        self._failure_versions: dict[int, int] = {}

    def expects_scores(self, job: Job) -> bool:
        """Scores arrive for up to `deadline_seconds` after the job's last round."""
        check = guard.get_guard_state(job).check
        if job.is_secure:
            return check is not None and job.is_upgraded and job.state != "stopped"
        if not (check and check.elapsed_round_count and job.ended_rounds):
            return False
        end_time = job.ended_rounds[-1].phase_started_at + job.config.deadline_seconds
        return self._view.clock.get_time() < end_time + _POLL_SECONDS

    def start_if_due(self, job: Job) -> None:
        if self.expects_scores(job) and (self._task is None or self._task.done()):
            self._task = self._task_group.create_task(self._poll_aggregators(job.job_id))

    def close(self) -> None:
        if self._task:
            self._task.cancel()
        self._task = None

    async def _poll_aggregators(self, job_id: str) -> None:
        view = self._view
        while (job := view.snapshot.jobs.get(job_id)) and self.expects_scores(job):
            if not view.snapshot.get_job_assignment(job_id).is_led_by(view.node):
                return
            with isolate_errors(f"checking job {job_id}"), contextlib.suppress(UnavailableError):
                view.check_connection()
                await self._collect_scores(view.snapshot, job)
            await asyncio.sleep(_POLL_SECONDS)

    async def _check_models(self, snapshot: Snapshot, job: Job, check: Check) -> bool:
        """Return whether every model of `check` is readable, without which no device scores."""
        if self._check_id != check.check_id:
            self._check_id = check.check_id
            self._readable_versions, self._failure_versions = set(), {}
        for version in list_scored_versions(guard.get_guard_state(job)):
            if version in self._readable_versions or await self._is_readable(job, version):
                self._readable_versions.add(version)
                continue
            # A later publication shows that a majority of the coordinators was reachable.
            if self._failure_versions.setdefault(version, job.latest.version) < job.latest.version:
                change = functools.partial(_replace_version, check, version)
                await self._writer.commit_change(snapshot, job.job_id, change)
            return False
        return True

    async def _is_readable(self, job: Job, version: int) -> bool:
        try:
            record = await self._replicator.versions.read_version(job, version)
            await self._replicator.read_blobs(job.job_id, record, [record.model_digest])
        except ProtocolError:
            return False
        return True

    async def _read_masked_counts(
        self, snapshot: Snapshot, job: Job, check: Check
    ) -> GroupCounts | None:
        """Queue the check's evaluation, or return its counts once it has ended."""
        if check.evaluation_id:
            return await masked_checks.read_masked_counts(self._view.store, job, check)
        planned = await masked_checks.plan_check(self._replicator.versions, job, check)

        def add_evaluation(current: Job) -> Job | None:
            changed = planned.add_to_job(current, self._view.get_unix_time())
            return changed and transitions.apply_requests(changed, self._view.clock.get_time())

        await self._writer.commit_change(snapshot, job.job_id, add_evaluation)
        return None

    async def _gather_counts(self, job: Job, check: Check) -> GroupCounts | None:
        """Return None if no aggregator answers."""
        request = GetScores(job.job_id, check.check_id)
        replies = await call_aggregators(self._view, self._transport, request)
        reports: dict[str, DeviceReport] = {}
        for reply in replies.values():
            for tag, report in _REPORTS_DECODER.decode(reply).items():
                # A device counts once, although several aggregators may know it.
                if tag not in reports or reports[tag].counts is None or report.counts:
                    reports[tag] = report
        if not replies:
            return None
        return await asyncio.to_thread(sum_reports, job.config, reports.values())

    async def _collect_scores(self, snapshot: Snapshot, job: Job) -> None:
        """End the job's check if its reports allow that."""
        check = guard.get_guard_state(job).check
        assert check is not None
        if not await self._check_models(snapshot, job, check):
            return
        if job.is_secure:
            sums = await self._read_masked_counts(snapshot, job, check)
        else:
            sums = await self._gather_counts(job, check)
        if sums is None:
            return

        def apply_scores(current: Job) -> Job | None:
            is_same_check = guard.get_guard_state(current).check == check
            changed = guard.apply_scores(current, sums) if is_same_check else None
            return changed and transitions.apply_requests(changed, self._view.clock.get_time())

        await self._writer.commit_change(snapshot, job.job_id, apply_scores)


def _replace_version(check: Check, version: int, job: Job) -> Job | None:
    is_same_check = guard.get_guard_state(job).check == check
    return guard.replace_unreadable_version(job, version) if is_same_check else None
