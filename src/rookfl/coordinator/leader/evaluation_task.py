"""Plans an evaluation round, and stores its scores."""

import asyncio
import math
from collections import Counter

from msgspec import structs

from rookfl.coordinator.evaluations.queue import find_evaluation_failure, has_private_devices
from rookfl.coordinator.leader.cohorts import TrackedCohort
from rookfl.coordinator.leader.reduction import ShardReducer
from rookfl.coordinator.leader.task import Task, TaskPlan
from rookfl.coordinator.leader.writer import JobWriter
from rookfl.core.aggregation.evaluation_rounds import (
    create_evaluation_plan,
    create_receipts,
    summarize_round,
)
from rookfl.core.quality.fleet_sample import decode_fleet_groups
from rookfl.core.records.manifest import Manifest
from rookfl.core.records.rounds import Round
from rookfl.core.rounds.close_rule import create_evaluation_budget
from rookfl.core.rounds.jobs import Job, ShardHead
from rookfl.core.weighting.device_classes import classify_members
from rookfl.storage.state.rounds import read_cohort, read_planned_round
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView


class EvaluationTask(Task):
    def __init__(self, view: ClusterView, writer: JobWriter, reducer: ShardReducer) -> None:
        self._view = view
        self._writer = writer
        self._reducer = reducer

    def get_earliest_time(self, job: Job) -> float:
        return 0.0

    async def fail_if_impossible(self, snapshot: Snapshot, job: Job, invited: Round) -> bool:
        evaluation = job.get_evaluation(invited)
        if evaluation and (reason := find_evaluation_failure(snapshot, job)):
            await self._writer.fail_evaluation(snapshot, job, evaluation, reason)
            return True
        return False

    async def plan_round(self, job: Job, latest: Manifest, cohort: TrackedCohort) -> TaskPlan:
        return TaskPlan(
            create_evaluation_plan(job.config, Counter(cohort.strata.values())),
            classify_members(job.config, cohort.list_members()),
            create_evaluation_budget(job.config),
        )

    async def finalize_unsealed_round(self, snapshot: Snapshot, job: Job, active: Round) -> bool:
        return False

    async def finalize_round(
        self, snapshot: Snapshot, job: Job, active: Round, heads: list[ShardHead]
    ) -> None:
        accumulator = await self._reducer.sum_shards(heads, 0)
        cohort = await read_cohort(self._view.store, job.job_id, active)
        planned = await read_planned_round(self._view.store, job.job_id, active.round_id)
        open_seconds = min(active.closed_at or math.inf, active.deadline) - active.opened_at
        metrics = await asyncio.to_thread(
            summarize_round, job.config, cohort, planned.device_classes, accumulator, open_seconds
        )
        evaluation = structs.replace(
            job.pending_evaluations[0],
            state="completed",
            round_id=active.round_id,
            device_count=len(accumulator.entries),
            is_private=has_private_devices(snapshot, cohort),
            metrics=metrics,
            underrepresented_groups=decode_fleet_groups(cohort.underrepresented_groups),
        )
        receipts = create_receipts(active.round_id, accumulator.entries.values())
        await self._writer.end_evaluation(snapshot, job, evaluation, receipts)
