"""Plans a query's round. Its version is published like a model's (journal/queries.md)."""

import asyncio

from msgspec import structs

from rookfl.coordinator.leader.cohorts import TrackedCohort
from rookfl.coordinator.leader.task import TaskPlan
from rookfl.coordinator.leader.training_task import TrainingTask
from rookfl.core.aggregation.planning import count_cells
from rookfl.core.queries.rounds import derive_query_plan
from rookfl.core.records.manifest import Manifest
from rookfl.core.rounds.close_rule import create_evaluation_budget
from rookfl.core.rounds.jobs import Job
from rookfl.core.weighting.device_classes import OLD_CLIENT_CLASS

# Of the deadline. By default it is the time for a report at 80 kbit/s, and devices do not train.
_MIN_OPEN_FRACTION = 1 / 15


class QueryTask(TrainingTask):
    async def plan_round(self, job: Job, latest: Manifest, cohort: TrackedCohort) -> TaskPlan:
        members = cohort.list_members()
        # They prefetch nothing, and so report no speed.
        classes = [OLD_CLIENT_CLASS] * len(members)
        arguments = job.config, latest.learning_state, count_cells(members, classes)
        plan = await asyncio.to_thread(derive_query_plan, *arguments)
        seconds = _MIN_OPEN_FRACTION * job.config.deadline_seconds
        budget = structs.replace(
            create_evaluation_budget(job.config), unplanned_close_seconds=seconds
        )
        return TaskPlan(plan, classes, budget)
