"""The time budget counts a restored job's versions, and not their numbers."""

from unittest import mock

import pytest
from msgspec import structs

from rookfl.coordinator.leader import budgets
from rookfl.core.aggregation.convergence import get_slow_group_level
from rookfl.core.config import JobConfig
from rookfl.core.records.budgets import Convergence
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.rounds import transitions

RESTORED_VERSION = 1_800_000_000_000


@pytest.mark.parametrize(("index", "is_covered"), [(6, False), (29, False), (30, True)])
async def test_restored_job_covers_slow_groups_after_30_versions(index, is_covered):
    version = RESTORED_VERSION + index - 6
    record = VersionRecord(0, 0, "a", "b", 1, None, None)
    job = structs.replace(
        transitions.create_job("job", "salt", JobConfig(), record, 0.0),
        recent_versions=(structs.replace(record, version=version),),
        version_gaps=((6, RESTORED_VERSION),),
    )
    parent = mock.Mock(version=version, learning_state=mock.Mock(convergence=Convergence()))
    planner = budgets.BudgetPlanner(mock.Mock(get_history=list), mock.Mock())
    with mock.patch.object(budgets, "choose_budget", wraps=budgets.choose_budget) as choose_budget:
        await planner.choose_budget(
            job, parent, mock.Mock(list_timed_members=list, prefetch_size=0)
        )
    assert get_slow_group_level(0.0, choose_budget.call_args.args[-1]) == is_covered
