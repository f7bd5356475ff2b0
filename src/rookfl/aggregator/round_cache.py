"""An aggregator's copies of the cohorts and plans of live rounds."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from async_lru import alru_cache

from rookfl.aggregator.sum_protocols import MaskedSum, PlainSum, SumProtocol
from rookfl.aggregator.tasks import EvaluationTask, Task, TrainingTask
from rookfl.core.aggregation.outliers import create_base_vector
from rookfl.core.config import JobConfig
from rookfl.core.records.manifest import RoundPlan, VersionRecord
from rookfl.core.records.rounds import Round
from rookfl.core.rounds.jobs import Job, PlannedRound
from rookfl.core.rounds.secure_rounds import derive_descriptor, derive_score_descriptor
from rookfl.core.tensor_roles import decode_model
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.records import decode_record
from rookfl.storage.state.rounds import read_cohort, read_planned_round
from rookfl.storage.state.view import ClusterView
from rookfl.tensors import compute_digest

# Each invited pseudonym's stratum, in the cohort's order.
Members = dict[bytes, str]


@dataclass(frozen=True)
class RoundContext:
    config: JobConfig
    base: VersionRecord
    # By pseudonym.
    shard_indices: dict[bytes, int]
    task: Task
    protocol: SumProtocol

    @property
    def plan(self) -> RoundPlan:
        return self.task.plan


class RoundCache:
    """Keeps a round's data until it ends. Concurrent callers share one fetch."""

    def __init__(
        self, view: ClusterView, load_model: Callable[[str, VersionRecord], Awaitable[bytes]]
    ) -> None:
        self._view = view
        self._load_model = load_model
        self._cohorts: dict[tuple[str, int], Members] = {}
        self._protocols: dict[tuple[str, int], SumProtocol] = {}
        self._load_cohort = alru_cache(maxsize=None)(self._fetch_cohort)
        # By job ID. A deposed leader may have sent another plan than the one that is stored.
        self._staged_plans: dict[str, bytes] = {}
        self.load_round = alru_cache(maxsize=None)(self._fetch_round)
        view.events.job_listeners.append(self._evict_rounds)

    def get_members(self, job_id: str, round_id: int) -> Members | None:
        """Return None unless the round is live and its cohort is loaded."""
        return self._cohorts.get((job_id, round_id))

    async def load_cohorts(self, job_id: str) -> Job:
        """Return the job in the current snapshot, once `get_members` has all its live rounds."""
        while True:
            job = self._view.snapshot.get_job(job_id)
            missing = (r for r in job.live_rounds if (job_id, r.round_id) not in self._cohorts)
            if (round_ := next(missing, None)) is None:
                return job
            try:
                await self._load_cohort(job_id, round_.round_id)
            except UnavailableError:
                # The round may have ended since the snapshot.
                await self._view.read()
                if self._find_live_round(job_id, round_.round_id):
                    raise

    def stage_plan(self, job_id: str, content: bytes) -> None:
        if job_id in self._view.snapshot.jobs:
            self._staged_plans[job_id] = content

    async def _fetch_cohort(self, job_id: str, round_id: int) -> Members:
        cohort = await read_cohort(self._view, job_id, self._get_live_round(job_id, round_id))
        self._get_live_round(job_id, round_id)
        members = self._cohorts[job_id, round_id] = cohort.decode_members()
        return members

    async def _fetch_plan(self, job_id: str, round_id: int) -> PlannedRound:
        content, heads = (
            self._staged_plans.pop(job_id, b""),
            self._view.snapshot.shard_heads.get(job_id, ()),
        )
        if (round_id, compute_digest(content)) in ((h.round_id, h.plan_digest) for h in heads):
            return decode_record(content, PlannedRound)
        planned = await read_planned_round(self._view, job_id, round_id)
        self._get_live_round(job_id, round_id)
        return planned

    async def _fetch_round(self, job_id: str, round_id: int) -> RoundContext:
        job = self._view.snapshot.get_job(job_id)
        self._get_live_round(job_id, round_id)
        # The plan exists only while the round is active, so `job.latest` is its base.
        planned = await self._fetch_plan(job_id, round_id)
        members = await self._load_cohort(job_id, round_id)
        classes = dict(zip(members, planned.device_classes, strict=False))
        shards = dict(zip(members, planned.shard_indices, strict=True))
        task: Task
        protocol: SumProtocol
        if evaluation := job.active_evaluation:
            task = EvaluationTask(job.config, planned.plan, classes, evaluation)
            descriptor = derive_score_descriptor(job, round_id, planned, evaluation)
            removed_keys = planned.removed_enrollment_keys
            protocol = MaskedSum(task, descriptor, removed_keys) if descriptor else PlainSum(task)
        else:
            content = await self._load_model(job_id, job.latest)
            arguments = job, round_id, planned, classes, content
            task, protocol = await asyncio.to_thread(_create_training, *arguments)
        if self._find_live_round(job_id, round_id):
            self._protocols[job_id, round_id] = protocol
        return RoundContext(job.config, job.latest, shards, task, protocol)

    def _find_live_round(self, job_id: str, round_id: int) -> Round | None:
        live_rounds = self._view.snapshot.get_job(job_id).live_rounds
        return next((round_ for round_ in live_rounds if round_.round_id == round_id), None)

    def _get_live_round(self, job_id: str, round_id: int) -> Round:
        """The error keeps an ended round out of the caches, where nothing would evict it."""
        if (round_ := self._find_live_round(job_id, round_id)) is None:
            raise UnavailableError(f"round {round_id} of job {job_id!r} has ended")
        return round_

    def _evict_rounds(self, job_id: str, before: Job | None, job: Job | None) -> None:
        live_ids = {round_.round_id for round_ in job.live_rounds} if job else set()
        if not (job and job.has_rounds):
            self._staged_plans.pop(job_id, None)
        for round_ in before.live_rounds if before else ():
            if round_.round_id not in live_ids:
                self._cohorts.pop((job_id, round_.round_id), None)
                if protocol := self._protocols.pop((job_id, round_.round_id), None):
                    protocol.release_memory()
                self._load_cohort.cache_invalidate(job_id, round_.round_id)
                self.load_round.cache_invalidate(job_id, round_.round_id)


def _create_training(
    job: Job, round_id: int, planned: PlannedRound, device_classes: dict[bytes, int], content: bytes
) -> tuple[Task, SumProtocol]:
    model, roles = decode_model(job.config, content)
    task = TrainingTask(job.config, planned.plan, device_classes, content, model, roles)
    if descriptor := derive_descriptor(job, round_id, planned, task.plan, task.schema):
        return task, MaskedSum(task, descriptor, planned.removed_enrollment_keys)
    return task, PlainSum(task, create_base_vector(task.plan, model))
