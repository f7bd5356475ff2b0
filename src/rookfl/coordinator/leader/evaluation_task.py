"""Plans an evaluation round, and stores its scores."""

import asyncio
import math
from collections import Counter

from msgspec import structs

from rookfl.coordinator.evaluations.queue import find_evaluation_failure, has_private_devices
from rookfl.coordinator.leader.cohorts import TrackedCohort
from rookfl.coordinator.leader.derivation import VersionDeriver
from rookfl.coordinator.leader.task import Task, TaskPlan
from rookfl.coordinator.leader.writer import JobWriter
from rookfl.core.aggregation.accumulator import Accumulator
from rookfl.core.aggregation.evaluation_rounds import (
    create_evaluation_plan,
    create_receipts,
    summarize_round,
)
from rookfl.core.aggregation.masked_evaluations import add_locale_slices, create_weighted_plan
from rookfl.core.aggregation.planning import count_cells
from rookfl.core.masking.descriptor import Descriptor, MaskingError
from rookfl.core.masking.policy import HolderPolicy
from rookfl.core.quality.fleet_sample import decode_fleet_groups
from rookfl.core.quality.masked_scores import summarize_masked_scores
from rookfl.core.records.manifest import Manifest, RoundPlan
from rookfl.core.records.rounds import Round
from rookfl.core.rounds.close_rule import create_evaluation_budget
from rookfl.core.rounds.jobs import Job, PlannedRound, ShardHead
from rookfl.core.rounds.secure_rounds import derive_score_descriptor
from rookfl.core.secure.sums import get_sum_length, remove_masks
from rookfl.core.weighting.device_classes import classify_members
from rookfl.storage.state.rounds import read_cohort, read_planned_round
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView
from rookfl.tensors import IntVector


class EvaluationTask(Task):
    def __init__(self, view: ClusterView, writer: JobWriter, deriver: VersionDeriver) -> None:
        self._view = view
        self._writer = writer
        self._reducer, self._unmasker = deriver.reducer, deriver.unmasker

    def get_earliest_time(self, job: Job) -> float:
        return 0.0

    async def fail_if_impossible(self, snapshot: Snapshot, job: Job, invited: Round) -> bool:
        evaluation = job.get_evaluation(invited)
        if evaluation and (reason := find_evaluation_failure(snapshot, job)):
            await self._writer.fail_evaluation(snapshot, job, evaluation, reason)
            return True
        return False

    async def plan_round(self, job: Job, latest: Manifest, cohort: TrackedCohort) -> TaskPlan:
        config, members = job.config, cohort.list_members()
        classes = classify_members(config, members)
        if job.is_secure:
            cell_counts = count_cells(members, classes)
            plan = create_weighted_plan(config, latest.learning_state, cell_counts)
        else:
            plan = create_evaluation_plan(config, Counter(cohort.strata.values()))
        return TaskPlan(plan, classes, create_evaluation_budget(config))

    def add_slices(self, job: Job, plan: RoundPlan, policy: HolderPolicy) -> RoundPlan:
        abandoned_count = job.pending_evaluations[0].abandoned_round_count
        return add_locale_slices(job.config, plan, policy, abandoned_count)

    async def finalize_unsealed_round(self, snapshot: Snapshot, job: Job, active: Round) -> bool:
        return False

    async def finalize_round(
        self, snapshot: Snapshot, job: Job, active: Round, heads: list[ShardHead]
    ) -> None:
        cohort = await read_cohort(self._view, job.job_id, active)
        planned = await read_planned_round(self._view, job.job_id, active.round_id)
        evaluation = job.pending_evaluations[0]
        if descriptor := derive_score_descriptor(job, active.round_id, planned, evaluation):
            accumulator, bodies = await self._read_masked_sum(planned, descriptor, heads)
            arguments = job.config, planned.plan, descriptor, planned.noise, bodies
            try:
                metrics = await asyncio.to_thread(
                    summarize_masked_scores, *arguments, accumulator.entries.values()
                )
            except MaskingError as error:
                return await self._writer.abandon_round(snapshot, job, active, str(error))
        else:
            accumulator = await self._reducer.sum_shards(heads, 0)
            seconds = min(active.closed_at or math.inf, active.deadline) - active.opened_at
            metrics = await asyncio.to_thread(
                summarize_round, job.config, cohort, planned.device_classes, accumulator, seconds
            )
        evaluation = structs.replace(
            evaluation,
            state="completed",
            round_id=active.round_id,
            device_count=len(accumulator.entries),
            is_private=has_private_devices(snapshot, cohort),
            metrics=metrics,
            underrepresented_groups=decode_fleet_groups(cohort.underrepresented_groups),
        )
        receipts = create_receipts(active.round_id, accumulator.entries.values())
        return await self._writer.end_evaluation(snapshot, job, evaluation, receipts)

    async def _read_masked_sum(
        self, planned: PlannedRound, descriptor: Descriptor, heads: list[ShardHead]
    ) -> tuple[Accumulator, IntVector]:
        accumulator = await self._reducer.sum_shards(heads, get_sum_length(descriptor))
        seeds = accumulator.sealed_seeds.values()
        unmasking = await self._unmasker.unmask_round(planned, descriptor, heads, seeds)
        return accumulator, remove_masks(descriptor, accumulator.total, unmasking.mask_sums)[0]
