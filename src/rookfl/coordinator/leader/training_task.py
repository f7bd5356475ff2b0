"""Plans a training round, and publishes its version."""

import asyncio
import logging
from collections.abc import Callable

from rookfl.coordinator.leader.budgets import BudgetPlanner
from rookfl.coordinator.leader.classification import EarlyClassifier
from rookfl.coordinator.leader.cohorts import TrackedCohort
from rookfl.coordinator.leader.preparation import (
    PreparedVersion,
    VersionPreparer,
)
from rookfl.coordinator.leader.sum_protocols import ProtocolSelector
from rookfl.coordinator.leader.task import Task, TaskPlan
from rookfl.coordinator.leader.throttle import RoundThrottle
from rookfl.coordinator.leader.writer import JobWriter, Opening
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.aggregation.outliers import choose_relaxation
from rookfl.core.aggregation.planning import add_averaging, count_cells, derive_plan, plan_round
from rookfl.core.records.manifest import Manifest
from rookfl.core.records.rounds import Phase, Round
from rookfl.core.rounds import guard, transitions
from rookfl.core.rounds.jobs import Job, ShardHead
from rookfl.core.rounds.opening import get_interval_end
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.versions import format_record_key
from rookfl.storage.state.view import ClusterView
from rookfl.system.step_timer import StepTimer

logger = logging.getLogger(__name__)


class TrainingTask(Task):
    def __init__(
        self,
        view: ClusterView,
        writer: JobWriter,
        replicator: BlobReplicator,
        budgets: BudgetPlanner,
        classifier: EarlyClassifier,
        preparer: VersionPreparer,
        select_protocol: ProtocolSelector,
        prepare_opening: Callable[[Job], Opening | None],
    ) -> None:
        self._view = view
        self._writer = writer
        self._replicator = replicator
        self._budgets = budgets
        self._classifier = classifier
        self._preparer = preparer
        self._select_protocol = select_protocol
        self._prepare_opening = prepare_opening
        self._throttle = RoundThrottle()

    def get_earliest_time(self, job: Job) -> float:
        throttled_until = self._throttle.get_earliest_time(self._view.snapshot, job)
        return max(throttled_until, get_interval_end(job.config, job.last_training_round))

    async def fail_if_impossible(self, snapshot: Snapshot, job: Job, invited: Round) -> bool:
        return False

    async def plan_round(self, job: Job, latest: Manifest, cohort: TrackedCohort) -> TaskPlan:
        config, state, members = job.config, latest.learning_state, cohort.list_members()
        relaxation = choose_relaxation(config, latest, job.last_training_round)
        if early := await self._classifier.get_result(job, latest, cohort):
            cells, is_short = count_cells(members, early.device_classes), early.budget.is_short
            plan = await asyncio.to_thread(
                derive_plan, config, state, cells, relaxation, bool(is_short)
            )
            plan = add_averaging(plan, config, members, early.budget)
            return TaskPlan(plan, early.device_classes, early.budget)
        budget = await self._budgets.choose_budget(job, latest, cohort)
        plan, device_classes = await asyncio.to_thread(
            plan_round, config, state, members, budget, relaxation
        )
        return TaskPlan(plan, device_classes, budget)

    async def finalize_unsealed_round(self, snapshot: Snapshot, job: Job, active: Round) -> bool:
        """Seal and publish in one transaction if the version gets ready first."""
        self._preparer.start_early(snapshot, job, active)
        timer = StepTimer()
        if (
            not self._replicator.find_disk_shortage(job.config, job.latest.model_size)
            and self._select_protocol(job).is_readable_before_seal
            and (prepared := await self._preparer.wait_for_unsealed_version(job, active))
        ):
            await self._commit_publication(snapshot, job, active, prepared, timer)
            return True
        return False

    async def finalize_round(
        self, snapshot: Snapshot, job: Job, active: Round, heads: list[ShardHead]
    ) -> None:
        timer = StepTimer()
        prepared = await self._preparer.prepare_version(job, heads)
        await self._commit_publication(snapshot, job, active, prepared, timer)

    async def _commit_publication(
        self,
        snapshot: Snapshot,
        job: Job,
        active: Round,
        prepared: PreparedVersion,
        timer: StepTimer,
    ) -> None:
        timer.end_step("wait")
        record, levels, progress, expected = prepared
        unix_time = record.published_unix_time or self._view.get_unix_time()

        def add_publication(current: Job) -> Job | None:
            # A closed round's base, settings and shards are fixed, so no other change affects it.
            if current.active_round != active:
                return None
            current, now = guard.observe_round(current, levels), self._view.clock.get_time()
            if active.phase is Phase.DRAINING:
                current = transitions.advance_active_round(current, active, Phase.SEALED, now)
            sealed = current.active_round
            assert sealed is not None
            return transitions.publish_round(current, sealed, record, progress, now, unix_time)

        puts = {format_record_key(job, record.version): record}
        published = add_publication(self._view.snapshot.get_job(job.job_id))
        if opening := published and self._prepare_opening(published):
            open_round = opening.change

            def add_both(current: Job) -> Job | None:
                changed = add_publication(current)
                return changed and open_round(changed)

            await self._writer.open_round(
                snapshot, opening._replace(change=add_both), puts, expected
            )
        # This writes nothing if that transaction has been applied.
        await self._writer.commit_change(snapshot, job.job_id, add_publication, puts, expected)
        timer.end_step("commit")
        logger.info("job %s: round %d publication seconds: %s", job.job_id, active.round_id, timer)
