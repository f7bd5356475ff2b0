"""Chooses an invited cohort's budget and device classes while the previous round is still open.

They are most of a plan's work, and they need nothing of the next version but its work level
(journal/round-gap.md).
"""

import asyncio
import contextlib
from typing import NamedTuple

from msgspec import structs

from rookfl.coordinator.leader.budgets import BudgetPlanner
from rookfl.coordinator.leader.cohorts import CohortTracker, TrackedCohort
from rookfl.coordinator.replication.replicator import BlobReplicator
from rookfl.core.aggregation.convergence import get_work_level
from rookfl.core.config import JobConfig
from rookfl.core.devices.readiness import Member
from rookfl.core.records.budgets import RoundBudget
from rookfl.core.records.manifest import Manifest, decode_manifest
from rookfl.core.records.rounds import Round
from rookfl.core.rounds import transitions
from rookfl.core.rounds.downloads import set_copy_spacing
from rookfl.core.rounds.jobs import Job
from rookfl.core.weighting.device_classes import classify_members
from rookfl.protocol.errors import UnavailableError
from rookfl.storage.state.view import ClusterView
from rookfl.system.tasks import start_task

# A smaller cohort is classified in under 40 ms.
_MIN_COHORT_SIZE = 1000
# The budget omits the arrivals of the open round, which matters while the history is short.
_MIN_VERSION = 3
# The work starts this long before the end of the budget.
_LEAD_SECONDS = 1.5
_MAX_AGE_SECONDS = 8.0
# The result is discarded if a larger share of the members has reported since.
_MAX_NEW_REPORT_SHARE = 0.01


class ClassifiedCohort(NamedTuple):
    members: list[Member]
    budget: RoundBudget
    device_classes: list[int]


class _Inputs(NamedTuple):
    previous_round_id: int
    config: JobConfig
    invited_rounds: tuple[Round, ...]
    set_aside_instances: frozenset[str]


class EarlyClassifier:
    def __init__(
        self,
        view: ClusterView,
        replicator: BlobReplicator,
        cohorts: CohortTracker,
        budgets: BudgetPlanner,
    ) -> None:
        self._view = view
        self._replicator = replicator
        self._cohorts = cohorts
        self._budgets = budgets
        self._inputs: _Inputs | None = None
        self._started_at = 0.0
        self._task: asyncio.Task[ClassifiedCohort] | None = None

    def start_if_due(self, job: Job, active: Round) -> None:
        """Call while `active` is open."""
        if not (active.budget and active.budget.seconds and job.invited_rounds):
            return
        invited, now = job.invited_rounds[0], self._view.clock.get_time()
        if (
            invited.evaluation_id
            or invited.invited_count < _MIN_COHORT_SIZE
            or job.latest.version < _MIN_VERSION
            or now < active.opened_at + active.budget.seconds - _LEAD_SECONDS
            or self._inputs == (inputs := self._get_inputs(job, active.round_id))
        ):
            return
        self.discard_result()
        self._inputs, self._started_at = inputs, now
        self._task = start_task(self._classify_cohort(job, active, invited))

    def discard_result(self) -> None:
        if self._task:
            self._task.cancel()
        self._task = self._inputs = None

    async def get_result(
        self, job: Job, latest: Manifest, cohort: TrackedCohort
    ) -> ClassifiedCohort | None:
        """Return None unless it is valid for the first invited round of `job`, after `latest`."""
        if (
            (task := self._task) is None
            or self._inputs != self._get_inputs(job, latest.round_id)
            or latest.rollback_version is not None
            or self._view.clock.get_time() > self._started_at + _MAX_AGE_SECONDS
        ):
            return None
        with contextlib.suppress(UnavailableError):
            result = await asyncio.shield(task)
            if result.budget.work_level == get_work_level(job.config, latest):
                pairs = zip(result.members, cohort.list_members(), strict=True)
                count = sum(old.report is None and new.report is not None for old, new in pairs)
                return result if count <= _MAX_NEW_REPORT_SHARE * len(result.members) else None
        return None

    def _get_inputs(self, job: Job, previous_round_id: int) -> _Inputs:
        instances = frozenset(self._view.snapshot.set_aside_instances)
        return _Inputs(previous_round_id, job.config, job.invited_rounds[:1], instances)

    async def _classify_cohort(self, job: Job, active: Round, invited: Round) -> ClassifiedCohort:
        digest = job.latest.manifest_digest
        blobs = await self._replicator.read_blobs(job.job_id, job.latest, [digest])
        latest = await asyncio.to_thread(decode_manifest, blobs[digest])
        cohort = await self._cohorts.load_cohort(invited)
        members = cohort.list_members()
        record = structs.replace(job.latest, version=job.latest.version + 1)
        next_job = transitions.add_version(job, set_copy_spacing(record, active.budget))
        budget = await self._budgets.choose_budget(next_job, latest, cohort)
        classes = await asyncio.to_thread(classify_members, job.config, members, budget)
        return ClassifiedCohort(members, budget, classes)
