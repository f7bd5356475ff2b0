"""The leader's half of a task, which is what a round computes (journal/tasks-and-sums.md)."""

from abc import ABC, abstractmethod
from collections.abc import Callable
from typing import NamedTuple

from rookfl.coordinator.leader.cohorts import TrackedCohort
from rookfl.core.masking.policy import HolderPolicy
from rookfl.core.records.budgets import RoundBudget
from rookfl.core.records.manifest import Manifest, RoundPlan
from rookfl.core.records.rounds import Round
from rookfl.core.rounds.jobs import Job, ShardHead
from rookfl.storage.state.snapshot import Snapshot


class TaskPlan(NamedTuple):
    plan: RoundPlan
    # In the cohort's order.
    device_classes: list[int]
    budget: RoundBudget


class Task(ABC):
    """Selection, failover, the quorum and the seal are the same for all tasks."""

    @abstractmethod
    def get_earliest_time(self, job: Job) -> float:
        """Return the cluster time before which this task opens no round."""

    @abstractmethod
    async def fail_if_impossible(self, snapshot: Snapshot, job: Job, invited: Round) -> bool:
        """Return True after recording a failure that also cancels `invited`."""

    @abstractmethod
    async def plan_round(self, job: Job, latest: Manifest, cohort: TrackedCohort) -> TaskPlan:
        """`latest` is the manifest of `job.latest`, which need not be published yet."""

    def add_slices(self, job: Job, plan: RoundPlan, policy: HolderPolicy) -> RoundPlan:
        """Complete the plan of a masked sum, once the key holders have stated their minimums."""
        return plan

    @abstractmethod
    async def finalize_unsealed_round(self, snapshot: Snapshot, job: Job, active: Round) -> bool:
        """Call while `active` is draining. Return False if it must be sealed first."""

    @abstractmethod
    async def finalize_round(
        self, snapshot: Snapshot, job: Job, active: Round, heads: list[ShardHead]
    ) -> None:
        """Commit the result of the sealed `heads`, which have a quorum, and end `active`."""


# Its argument is the round's `evaluation_id`.
TaskSelector = Callable[[int | None], Task]
