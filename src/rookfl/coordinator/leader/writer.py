"""The leader's fenced writes of one job's record."""

import asyncio
import logging
from collections.abc import Callable, Mapping, Sequence
from typing import NamedTuple

from msgspec import structs

from rookfl.coordinator.access.audit import prepare_guard_entry
from rookfl.coordinator.evaluations.queue import remove_evaluation
from rookfl.coordinator.leader.candidates import call_aggregators
from rookfl.coordinator.releases.outbox import enqueue_events
from rookfl.coordinator.shard_fence import ShardFence
from rookfl.core.aggregation.evaluation_rounds import (
    EvaluationReceipts,
)
from rookfl.core.records.quality import FleetEvaluation
from rookfl.core.records.rounds import Phase, Round
from rookfl.core.rounds import transitions
from rookfl.core.rounds.gate_candidates import add_candidate
from rookfl.core.rounds.guard import get_guard_state
from rookfl.core.rounds.jobs import Job, PlannedRound, ShardHead
from rookfl.node.peers.tasks import StagePlan
from rookfl.node.peers.transport import PeerTransport
from rookfl.storage.state import records
from rookfl.storage.state.audit import HEAD_KEY
from rookfl.storage.state.evaluations import format_evaluation_key, format_receipts_key
from rookfl.storage.state.job_records import RoundRecord, is_round_change
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView
from rookfl.tensors import compute_digest

logger = logging.getLogger(__name__)


class Opening(NamedTuple):
    # As for `JobWriter.commit_change`.
    change: Callable[[Job], Job | None]
    planned: PlannedRound
    heads: Sequence[ShardHead]


class JobWriter:
    """Its callers write one at a time, so that the steps of one job do not fail each other."""

    def __init__(
        self, view: ClusterView, transport: PeerTransport, task_group: asyncio.TaskGroup
    ) -> None:
        self._view = view
        self._transport = transport
        self._task_group = task_group

    async def commit_job(
        self,
        snapshot: Snapshot,
        job: Job,
        puts: Mapping[str, object] | None = None,
        expected: Mapping[str, bytes | None] | None = None,
    ) -> None:
        """Write `job` if the leader and the compared records are still those of `snapshot`.

        A write that is known to fail is not sent: it would delay this job.
        """
        compared, _ = _prepare_job_write(snapshot, job)

        def is_current() -> bool:
            values = self._view.snapshot.values
            return all(values.get(key) == value for key, value in compared.items())

        async with self._view.lock_job(job.job_id):
            if is_current():
                await self._commit(snapshot, job, puts, expected, ())

    async def commit_change(
        self,
        snapshot: Snapshot,
        job_id: str,
        change: Callable[[Job], Job | None],
        puts: Mapping[str, object] | None = None,
        expected: Mapping[str, bytes | None] | None = None,
        delete_prefixes: Sequence[str] = (),
    ) -> None:
        """Apply `change` to the current record, which may be newer than that of `snapshot`.

        `change` returns None if it no longer applies, which includes that it has been applied.
        """
        view, salt = self._view, snapshot.jobs[job_id].salt
        leader = snapshot.get_job_assignment(job_id).leader
        attempted: Job | None = None

        def apply_change() -> Job | None:
            job = view.snapshot.jobs.get(job_id)
            if job is None or job is attempted or job.salt != salt:
                return None
            return (
                change(job) if view.snapshot.get_job_assignment(job_id).leader == leader else None
            )

        # After its own commit, the caller must not wait for the lock behind another task's.
        while attempted is None or apply_change():
            async with view.lock_job(job_id):
                if (changed := apply_change()) is None:
                    return
                attempted = view.snapshot.jobs[job_id]
                await self._commit(view.snapshot, changed, puts, expected, delete_prefixes)

    async def open_round(
        self,
        snapshot: Snapshot,
        opening: Opening,
        puts: Mapping[str, object] | None = None,
        expected: Mapping[str, bytes | None] | None = None,
    ) -> None:
        """The aggregators get the plan beside the transaction, which saves them a read of it."""
        change, planned, heads = opening
        job_id, round_id, content = (
            heads[0].job_id,
            heads[0].round_id,
            records.encode_record(planned),
        )
        request, digest = StagePlan(job_id, content), compute_digest(content)
        self._task_group.create_task(call_aggregators(self._view, self._transport, request))
        puts = {
            **(puts or {}),
            records.format_shard_fence_key(job_id): round_id,
            records.format_plan_key(job_id, round_id): planned,
            **{records.format_head_key(h): structs.replace(h, plan_digest=digest) for h in heads},
        }
        await self.commit_change(snapshot, job_id, change, puts, expected)

    async def abandon_round(self, snapshot: Snapshot, job: Job, active: Round, reason: str) -> None:
        """Retry while only the shards have changed since `snapshot`."""
        view, fence = self._view, ShardFence(self._view)
        expected = snapshot.get_job_fence(job.job_id)
        while snapshot.get_expected(*expected) == expected:
            progress = snapshot.get_progress(job.job_id)
            now, unix_time = view.clock.get_time(), view.get_unix_time()
            ended = transitions.abandon_round(job, active, reason, progress, now, unix_time)
            if (heads := await fence.fence_shards(snapshot, ended)) is not None:
                await self.commit_job(snapshot, ended, expected=heads)
                if not heads:
                    return
            snapshot = view.snapshot

    async def fail_round(self, snapshot: Snapshot, job: Job, active: Round, reason: str) -> None:
        """Abandon the round, and block the job until a later round ends differently."""
        blocked = structs.replace(job, blocked_reason=reason)
        await self.abandon_round(snapshot, blocked, active, reason)

    async def cancel_invitations(
        self, snapshot: Snapshot, job: Job, round_ids: Sequence[int], reason: str
    ) -> None:
        logger.warning("job %s: cancelling invited rounds %s: %s", job.job_id, round_ids, reason)
        now = self._view.clock.get_time()
        await self.commit_job(snapshot, transitions.cancel_invitations(job, round_ids, now))

    async def fail_evaluation(
        self, snapshot: Snapshot, job: Job, evaluation: FleetEvaluation, reason: str
    ) -> None:
        """For a job without an active round."""
        failed = structs.replace(evaluation, state="failed", failure_reason=reason)
        await self.end_evaluation(snapshot, job, failed)

    async def end_evaluation(
        self,
        snapshot: Snapshot,
        job: Job,
        evaluation: FleetEvaluation,
        receipts: EvaluationReceipts | None = None,
    ) -> None:
        """Store a completed or failed `evaluation`, and end its round if it has one."""
        now, unix_time = self._view.clock.get_time(), self._view.get_unix_time()
        evaluation = structs.replace(evaluation, ended_unix_time=unix_time)
        job = remove_evaluation(job, evaluation.evaluation_id)
        if evaluation.state == "completed" and evaluation.baseline:
            job = add_candidate(job, evaluation.candidate, now)
        key = format_evaluation_key(job.job_id, evaluation.evaluation_id)
        puts: dict[str, object] = {key: evaluation}
        if active := job.active_round:
            progress = snapshot.get_progress(job.job_id)
            job = transitions.end_evaluation_round(job, active, progress, now, unix_time)
            puts[format_receipts_key(job.job_id, active.round_id)] = receipts
        await self.commit_job(snapshot, transitions.apply_requests(job, now), puts)

    async def _commit(
        self,
        snapshot: Snapshot,
        job: Job,
        puts: Mapping[str, object] | None,
        expected: Mapping[str, bytes | None] | None,
        delete_prefixes: Sequence[str],
    ) -> None:
        job_key, before = records.JOB_PREFIX + job.job_id, snapshot.jobs[job.job_id]
        job = transitions.count_state_change(before, job)
        job, events = enqueue_events(
            before, job, self._view.get_unix_time(), self._view.clock.get_time()
        )
        entry = prepare_guard_entry(snapshot, before, job, self._view.get_unix_time())
        audit_head = snapshot.get_expected(*entry.keys() & {HEAD_KEY})
        compared, record = _prepare_job_write(snapshot, job)
        result = await self._view.commit(
            {**compared, **audit_head, **(expected or {})},
            {job_key: record, **events, **entry, **(puts or {})},
            [*records.list_obsolete_prefixes(before, job), *delete_prefixes],
        )
        if stored := result.jobs.get(job.job_id):
            _log_transition(before, stored)


def _prepare_job_write(
    snapshot: Snapshot, job: Job
) -> tuple[dict[str, bytes | None], Job | RoundRecord]:
    """Return the comparisons of a write of `job`, and the value to put."""
    if not is_round_change(snapshot.values, snapshot.jobs[job.job_id], job):
        return snapshot.get_job_fence(job.job_id), job
    key = records.JOB_PREFIX + job.job_id
    fence = snapshot.get_job_assignment(job.job_id).fence
    return {**fence, key: snapshot.values[key]}, RoundRecord(job)


def _log_transition(before: Job, after: Job) -> None:
    if after.regression and not before.regression:
        logger.warning("job %s: %s", after.job_id, after.regression.summary)
    if (alert := get_guard_state(after).alert) and not get_guard_state(before).alert:
        logger.warning("job %s: %s", after.job_id, alert.summary)
    for invited in after.invited_rounds:
        if invited.round_id > before.last_invited_round_id:
            logger.info("job %s: round %d is invited", after.job_id, invited.round_id)
    if after.active_round == before.active_round:
        return
    ended_rounds = after.ended_rounds[-1:] if records.has_ended_round(before, after) else []
    for round_ in filter(None, [*ended_rounds, after.active_round]):
        logger.info(
            "job %s: round %d is %s at version %d%s",
            after.job_id,
            round_.round_id,
            round_.phase,
            after.latest.version,
            f": {round_.abandon_reason}" if round_.abandon_reason else "",
            extra={"is_unlimited": round_.phase is Phase.PUBLISHED},
        )
