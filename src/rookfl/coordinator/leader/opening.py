"""The leader's step for a job without an active round: it plans and opens the next one."""

import asyncio
import contextlib
import logging
import math
from typing import NamedTuple

from msgspec import structs

from rookfl.coordinator.leader.cohorts import CohortTracker, TrackedCohort
from rookfl.coordinator.leader.selection import CohortSelector
from rookfl.coordinator.leader.sum_protocols import (
    ProtocolSelector,
    SumSetup,
    TrainingBudgetSpentError,
)
from rookfl.coordinator.leader.task import Task, TaskPlan, TaskSelector
from rookfl.coordinator.leader.writer import JobWriter, Opening
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.aggregation.precision import find_imprecise_plan
from rookfl.core.aggregation.tensor_scales import (
    remove_tensor_rules,
)
from rookfl.core.devices.selection import Cohort
from rookfl.core.placement.shares import assign_shards, choose_owners
from rookfl.core.privacy.floor import find_floor_violation
from rookfl.core.records.manifest import decode_manifest
from rookfl.core.records.rounds import Round
from rookfl.core.rounds import opening, pipeline, transitions
from rookfl.core.rounds.blocking import JobBlockedError
from rookfl.core.rounds.jobs import Job, PlannedRound, ShardHead
from rookfl.core.rounds.nodes import count_domains
from rookfl.core.rounds.secure_rounds import charge_lost_sums
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.snapshot import Snapshot
from rookfl.storage.state.view import ClusterView
from rookfl.system.step_timer import StepTimer
from rookfl.system.tasks import has_failed, start_task

logger = logging.getLogger(__name__)

# In multiples of node_timeout_seconds. After a failover, devices need this long to return.
_ABSENCE_TIMEOUT_FACTOR = 5
# Devices that return together after a failover are counted before the last has repeated its report.
_SETTLING_SECONDS = 0.3


class _EarlyPlan(NamedTuple):
    # The job as it will be after the publication.
    job: Job
    # In local time.
    started_at: float
    # Its result is None if the cohort was not ready.
    planning: asyncio.Task[TaskPlan | None]


class RoundOpener:
    def __init__(
        self,
        view: ClusterView,
        writer: JobWriter,
        replicator: BlobReplicator,
        selector: CohortSelector,
        cohorts: CohortTracker,
        select_task: TaskSelector,
        select_protocol: ProtocolSelector,
    ) -> None:
        self._view = view
        self._writer = writer
        self._replicator = replicator
        self._selector = selector
        self._cohorts = cohorts
        self._select_task = select_task
        self._select_protocol = select_protocol
        self._early_plan: _EarlyPlan | None = None

    def start_planning(self, job: Job, manifest: bytes) -> None:
        """Plan the first invited round while `job.latest`, with `manifest`, is being published."""

        async def plan_if_ready(invited: Round) -> TaskPlan | None:
            cohort = await self._cohorts.load_cohort(invited)
            if not self._is_ready(job, invited, cohort):
                return None
            task = self._select_task(invited.evaluation_id)
            return await self._plan_round(job, cohort, task, manifest)

        self.discard_plan()
        if job.invited_rounds:
            self._select_protocol(job).start_setup(job, job.invited_rounds[0])
            planning = start_task(plan_if_ready(job.invited_rounds[0]))
            self._early_plan = _EarlyPlan(job, asyncio.get_running_loop().time(), planning)

    def discard_plan(self) -> None:
        if self._early_plan:
            self._early_plan.planning.cancel()
        self._early_plan = None

    def prepare_opening(self, job: Job) -> Opening | None:
        """Return the opening that the transaction which writes `job` can include without a wait."""
        early, snapshot = self._early_plan, self._view.snapshot
        # The aggregators get the plan before the commit, and it depends on the unpublished version.
        if job.is_private or job.is_secure:
            return None
        if not (early and early.planning.done() and job.invited_rounds):
            return None
        invited = job.invited_rounds[0]
        cohort, task = self._cohorts.get_cohort(invited), self._select_task(invited.evaluation_id)
        if (
            invited.evaluation_id
            or has_failed(early.planning)
            or not (cohort and (plan := early.planning.result()))
            or not (
                self._is_valid(early, job, invited, cohort) and self._is_ready(job, invited, cohort)
            )
            or self._view.clock.get_time() < _get_earliest_time(job, task)
            or self._find_blocking_reason(snapshot, job)
            or self._find_domain_shortage(job)
        ):
            return None
        return self._create_opening(job, invited, task, cohort, None, plan, SumSetup())

    async def _take_early_plan(
        self, job: Job, round_: Round, cohort: TrackedCohort
    ) -> TaskPlan | None:
        try:
            if (early := self._early_plan) and self._is_valid(early, job, round_, cohort):
                with contextlib.suppress(UnavailableError):
                    return await early.planning
            return None
        finally:
            self.discard_plan()

    def _is_valid(self, early: _EarlyPlan, job: Job, round_: Round, cohort: TrackedCohort) -> bool:
        """Return whether its inputs are unchanged. A recent plan also outlasts later reports."""
        age_seconds = asyncio.get_running_loop().time() - early.started_at
        return (
            early.job.latest.manifest_digest == job.latest.manifest_digest
            and (early.job.config, early.job.invited_rounds[0]) == (job.config, round_)
            and (cohort.reported_at < early.started_at or age_seconds <= self._view.timeout_seconds)
        )

    def _find_blocking_reason(self, snapshot: Snapshot, job: Job) -> str | None:
        violation = find_floor_violation(job.config, *snapshot.privacy_floor)
        return violation or self._replicator.find_disk_shortage(job.config, job.latest.model_size)

    async def open_round(self, snapshot: Snapshot, job: Job) -> None:
        """Advance the first invited round, or else the selecting one."""
        if reason := self._find_blocking_reason(snapshot, job):
            raise JobBlockedError(reason)
        if job.invited_rounds:
            await self._open_invited_round(snapshot, job, job.invited_rounds[0])
        elif job.selecting_round:
            await self._end_selection(snapshot, job, job.selecting_round)

    async def _end_selection(self, snapshot: Snapshot, job: Job, selecting: Round) -> None:
        if (cohort := await self._selector.select_cohort(snapshot, job, selecting)) is None:
            return
        if reason := self._find_domain_shortage(job):
            await self._selector.report_wait(snapshot, job, selecting, reason)
            _block_job(snapshot, job, reason)
            return
        task = self._select_task(pipeline.get_next_evaluation_id(job))
        is_early = self._view.clock.get_time() < _get_earliest_time(job, task)
        if cohort.prefetch_flags or is_early:
            await self._selector.invite_cohort(snapshot, job, selecting, cohort)
        else:
            await self._commit_opening(
                snapshot, job, selecting, task, TrackedCohort(cohort), cohort
            )
        self._selector.reset_timeout()

    async def _open_invited_round(self, snapshot: Snapshot, job: Job, invited: Round) -> None:
        task = self._select_task(invited.evaluation_id)
        if await task.fail_if_impossible(snapshot, job, invited):
            return None
        if self._view.clock.get_time() < _get_earliest_time(job, task):
            return None
        cohort = await self._cohorts.load_cohort(invited)
        if not self._is_ready(job, invited, cohort):
            await self._cohorts.collect_reports(job)
            if not self._is_ready(job, invited, cohort):
                return await self._cancel_absent_cohorts(snapshot, job)
        if reason := self._find_domain_shortage(job):
            return _block_job(snapshot, job, reason)
        return await self._commit_opening(snapshot, job, invited, task, cohort, None)

    def _is_ready(self, job: Job, invited: Round, cohort: TrackedCohort) -> bool:
        if cohort.present_count < job.config.quorum or math.isfinite(cohort.departed_since):
            return False
        if cohort.has_prefetched():
            return True
        waited_seconds = self._view.clock.get_time() - invited.phase_started_at
        is_settled = asyncio.get_running_loop().time() >= cohort.present_since + _SETTLING_SECONDS
        prefetch_seconds = cohort.estimate_prefetch_seconds(job.config, job.prefetch_seconds)
        return is_settled and waited_seconds >= prefetch_seconds

    async def _cancel_absent_cohorts(self, snapshot: Snapshot, job: Job) -> None:
        """A round whose devices have left would fail, but only at its deadline."""
        timeout_seconds = _ABSENCE_TIMEOUT_FACTOR * self._view.timeout_seconds
        if round_ids := self._cohorts.list_absent_rounds(timeout_seconds):
            reason = "fewer devices than the quorum are still waiting"
            await self._writer.cancel_invitations(snapshot, job, round_ids, reason)

    def _find_domain_shortage(self, job: Job) -> str | None:
        snapshot = self._view.snapshot
        aggregators = snapshot.get_job_aggregators(job.job_id)
        domain_counts = map(count_domains, (snapshot.nodes.values(), aggregators.values()))
        return opening.find_domain_shortage(job.config, *domain_counts)

    async def _commit_opening(
        self,
        snapshot: Snapshot,
        job: Job,
        round_: Round,
        task: Task,
        cohort: TrackedCohort,
        unstored_cohort: Cohort | None,
    ) -> None:
        """`unstored_cohort` is None for an invited round."""
        protocol, timer = self._select_protocol(job), StepTimer()
        protocol.start_setup(job, round_)
        early_plan = await self._take_early_plan(job, round_, cohort)
        task_plan = early_plan or await self._plan_round(job, cohort, task)
        try:
            setup = await protocol.finish_setup(job)
        except TrainingBudgetSpentError:
            if (finished := charge_lost_sums(job)) is None:
                raise
            finished = transitions.apply_requests(finished, self._view.clock.get_time())
            await self._writer.commit_job(snapshot, finished)
            return
        timer.end_step("plan")
        if self._find_domain_shortage(job):
            return
        arguments = job, round_, task, cohort, unstored_cohort, task_plan, setup
        await self._writer.open_round(snapshot, self._create_opening(*arguments))
        timer.end_step("commit")
        logger.info("job %s: round %d opening seconds: %s", job.job_id, round_.round_id, timer)

    def _create_opening(
        self,
        job: Job,
        round_: Round,
        task: Task,
        cohort: TrackedCohort,
        unstored_cohort: Cohort | None,
        task_plan: TaskPlan,
        setup: SumSetup,
    ) -> Opening:
        plan, device_classes, budget = task_plan
        attempt_keys, holder_policy, base_counts, noise, removed_keys = setup
        budget = budget and structs.replace(budget, weight_quorum=plan.weight_quorum)
        plan = task.add_slices(job, plan, holder_policy) if holder_policy else plan
        aggregators = self._view.snapshot.get_job_aggregators(job.job_id)
        owners, shard_indices = _place_shards(self._view.snapshot, job, cohort)
        prefetch_seconds = cohort.estimate_prefetch_seconds(job.config, job.prefetch_seconds)

        def start_round(current: Job) -> tuple[Job, list[ShardHead]]:
            current = structs.replace(
                current, prefetch_seconds=prefetch_seconds, base_counts=base_counts
            )
            now = self._view.clock.get_time()
            budgeted = structs.replace(round_, budget=budget)
            return transitions.open_round(
                current, budgeted, len(cohort.strata), aggregators, now, owners
            )

        def open_unchanged_round(current: Job) -> Job | None:
            # A later round may have been invited since the plan was made.
            is_unchanged = current is job or (
                current.live_rounds[:1] == (round_,)
                and (current.latest, current.config) == (job.latest, job.config)
            )
            return start_round(current)[0] if is_unchanged else None

        keys = attempt_keys, holder_policy, noise, removed_keys
        planned = PlannedRound(unstored_cohort, plan, device_classes, shard_indices, *keys)
        return Opening(open_unchanged_round, planned, start_round(job)[1])

    async def _plan_round(
        self, job: Job, cohort: TrackedCohort, task: Task, manifest: bytes = b""
    ) -> TaskPlan:
        """Return the plan that the round stores, or raise `JobBlockedError`."""
        digest = job.latest.manifest_digest
        if not manifest:
            manifest = (await self._replicator.read_blobs(job.job_id, job.latest, [digest]))[digest]
        latest = await asyncio.to_thread(decode_manifest, manifest)
        planned = await task.plan_round(job, latest, cohort)
        if reason := find_imprecise_plan(job.config, latest.learning_state, planned.plan):
            raise JobBlockedError(reason)
        return planned._replace(plan=remove_tensor_rules(planned.plan, job.config))


def _place_shards(snapshot: Snapshot, job: Job, cohort: TrackedCohort) -> tuple[list[str], bytes]:
    """Return the owner of each shard, and `PlannedRound.shard_indices`."""
    instances = transitions.interleave_domains(snapshot.get_owner_candidates(job.job_id))
    weights = {instance: snapshot.weights.get(instance, 1.0) for instance in instances}
    sizes = {key: item.cohort_size * item.latest.model_size for key, item in snapshot.jobs.items()}
    other_rounds = [
        (heads, sizes[key] / (job.cohort_size * job.latest.model_size))
        for key, heads in snapshot.shard_heads.items()
        if key != job.job_id
    ]
    # Jobs that open at the same moment do not see each other's shards.
    rotation = job.latest.version + sum(key < job.job_id for key in snapshot.jobs)
    owners = choose_owners(instances, weights, other_rounds, job.config.max_shard_count, rotation)
    holders = [cohort.holders.get(pseudonym) for pseudonym in cohort.strata]
    return owners, assign_shards(holders, owners, weights)


def _get_earliest_time(job: Job, task: Task) -> float:
    """Return the cluster time before which the backoff or `task` lets no round open."""
    backoff_end = opening.get_backoff_end(job.ended_rounds, job.blocked_reason)
    return max(backoff_end, task.get_earliest_time(job))


def _block_job(snapshot: Snapshot, job: Job, reason: str) -> None:
    # The aggregators' own errors name the cause, and `JobSupervisor` stores those.
    if not snapshot.get_job_failures(job.job_id):
        raise JobBlockedError(reason)
