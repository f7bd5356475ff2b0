"""An aggregator's copies of the cohorts and plans of live rounds."""

import asyncio
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from functools import cached_property

import numpy as np
from async_lru import alru_cache

from rookfl import tensors
from rookfl.aggregator.uploads.parser import get_max_update_size
from rookfl.core.aggregation.metric_weights import get_metric_factors
from rookfl.core.aggregation.outliers import BaseVector, create_base_vector
from rookfl.core.aggregation.planning import compute_weight
from rookfl.core.aggregation.tensor_scales import count_sum_values
from rookfl.core.config import JobConfig
from rookfl.core.legacy.selection import select_arithmetic
from rookfl.core.masking.descriptor import Descriptor
from rookfl.core.records.manifest import RoundPlan, VersionRecord
from rookfl.core.records.quality import FleetEvaluation
from rookfl.core.records.rounds import Round
from rookfl.core.rounds.jobs import Job, PlannedRound
from rookfl.core.rounds.secure_rounds import derive_descriptor
from rookfl.core.secure.slices import get_slice_index
from rookfl.core.secure.sums import get_sum_length
from rookfl.core.secure.tail import MAX_METRIC_FACTOR
from rookfl.core.tensor_roles import decode_model
from rookfl.protocol.device import SecureAssignment
from rookfl.protocol.encodings import find_exact_tensors
from rookfl.protocol.errors import UnavailableError
from rookfl.protocol.secure.reports import get_report_size
from rookfl.storage.state.rounds import read_cohort, read_planned_round
from rookfl.storage.state.view import ClusterView

MAX_SCORES_SIZE = 8192

# Each invited pseudonym's stratum, in the cohort's order.
Members = dict[bytes, str]


@dataclass(frozen=True)
class RoundContext:
    config: JobConfig
    base: VersionRecord
    plan: RoundPlan
    members: Members
    # Both are by pseudonym.
    device_classes: dict[bytes, int]
    shard_indices: dict[bytes, int]
    schema: tensors.Schema = field(default_factory=dict)
    max_update_size: int = MAX_SCORES_SIZE
    exact_tensors: tuple[str, ...] = ()
    base_vector: BaseVector | None = None
    finite_frozen_tensors: tuple[str, ...] = ()
    evaluation: FleetEvaluation | None = None
    descriptor: Descriptor | None = None

    @property
    def value_count(self) -> int:
        """The length of a shard's sum."""
        if self.descriptor:
            return get_sum_length(self.descriptor)
        return count_sum_values(self.plan, self.schema)

    @cached_property
    def _metric_factors(self) -> dict[tuple[str, int], int]:
        return get_metric_factors(self.plan)

    def create_secure_assignment(self, pseudonym: bytes) -> SecureAssignment | None:
        if self.descriptor is None:
            return None
        stratum, device_class = self.members[pseudonym], self.device_classes[pseudonym]
        correction = compute_weight(self.config, self.plan, stratum, 1, device_class=device_class)
        slice_index = get_slice_index(pseudonym.hex(), self.descriptor.slice_count)
        metric_factor = self._metric_factors.get((stratum, device_class), MAX_METRIC_FACTOR)
        return SecureAssignment(self.descriptor, slice_index, correction, metric_factor)


class RoundCache:
    """Keeps a round's data until it ends. Concurrent callers share one fetch."""

    def __init__(
        self, view: ClusterView, load_model: Callable[[str, VersionRecord], Awaitable[bytes]]
    ) -> None:
        self._view = view
        self._load_model = load_model
        self._cohorts: dict[tuple[str, int], Members] = {}
        self._load_cohort = alru_cache(maxsize=None)(self._fetch_cohort)
        self.load_plan = alru_cache(maxsize=None)(self._fetch_plan)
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

    async def _fetch_cohort(self, job_id: str, round_id: int) -> Members:
        cohort = await read_cohort(self._view.store, job_id, self._get_live_round(job_id, round_id))
        self._get_live_round(job_id, round_id)
        members = self._cohorts[job_id, round_id] = cohort.decode_members()
        return members

    async def _fetch_plan(self, job_id: str, round_id: int) -> PlannedRound:
        planned = await read_planned_round(self._view.store, job_id, round_id)
        self._get_live_round(job_id, round_id)
        return planned

    async def _fetch_round(self, job_id: str, round_id: int) -> RoundContext:
        job = self._view.snapshot.get_job(job_id)
        self._get_live_round(job_id, round_id)
        # The plan exists only while the round is active, so `job.latest` is its base.
        try:
            planned = await self.load_plan(job_id, round_id)
        except UnavailableError:
            # The read may have preceded the opening, and its error can still be in the cache.
            planned = await self._fetch_plan(job_id, round_id)
        members = await self._load_cohort(job_id, round_id)
        classes = dict(zip(members, planned.device_classes, strict=False))
        shards = dict(zip(members, planned.shard_indices, strict=True))
        if evaluation := job.active_evaluation:
            return RoundContext(
                job.config,
                job.latest,
                planned.plan,
                members,
                classes,
                shards,
                evaluation=evaluation,
            )
        content = await self._load_model(job_id, job.latest)
        arguments = job, round_id, planned, members, classes, shards, content
        return await asyncio.to_thread(_create_context, *arguments)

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
        for round_ in before.live_rounds if before else ():
            if round_.round_id not in live_ids:
                self._cohorts.pop((job_id, round_.round_id), None)
                self._load_cohort.cache_invalidate(job_id, round_.round_id)
                self.load_plan.cache_invalidate(job_id, round_.round_id)
                self.load_round.cache_invalidate(job_id, round_.round_id)


def _create_context(
    job: Job,
    round_id: int,
    planned: PlannedRound,
    members: Members,
    device_classes: dict[bytes, int],
    shard_indices: dict[bytes, int],
    content: bytes,
) -> RoundContext:
    model, roles = decode_model(job.config, content)
    # The delta of a narrow integer tensor is larger than the tensor.
    extra_size = sum(tensor.size * max(0, 4 - tensor.itemsize) for tensor in model.values())
    plan = select_arithmetic(job.config).add_tensor_rules(planned.plan, job.config, model, roles)
    schema, max_update_size = tensors.get_schema(model), get_max_update_size(content) + extra_size
    descriptor = derive_descriptor(job, round_id, planned.attempt_keys, plan, schema)
    return RoundContext(
        config=job.config,
        base=job.latest,
        plan=plan,
        members=members,
        device_classes=device_classes,
        shard_indices=shard_indices,
        schema=schema,
        max_update_size=get_report_size(descriptor) if descriptor else max_update_size,
        exact_tensors=find_exact_tensors(job.config, model, roles, is_download=False),
        base_vector=None if descriptor else create_base_vector(plan, model),
        descriptor=descriptor,
        finite_frozen_tensors=tuple(
            name for name in plan.frozen_tensors or () if np.isfinite(model[name]).all()
        ),
    )
