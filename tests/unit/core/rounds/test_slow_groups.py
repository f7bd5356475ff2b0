"""From version 30 on a round counts a small slow group, and does not wait for a few stragglers."""

import numpy as np
import pytest

from rookfl.core.config import JobConfig
from rookfl.core.rounds.budget import choose_budget
from testkit.round_timing import Trait
from tests.unit.core.rounds.budgeted_rounds import create_members, get_mean_seconds, run_rounds

SIZE = 10**6
FAST_MEMBERS = create_members("en/0", 5000, 1e6)


def choose_full_budget(members):
    return choose_budget(JobConfig(), FAST_MEMBERS + members, 1.0, [], SIZE, SIZE)


@pytest.mark.parametrize("slow_count", [40, 100, 240])
def test_update_of_a_slow_group_fits_the_budget_as_a_sample(slow_count):
    members = create_members("en/0", slow_count, 2e4)
    budget = choose_full_budget(members)
    slow, fast = (
        budget.plan_device_work(JobConfig(), m[0].report) for m in (members, FAST_MEMBERS)
    )
    assert (1 + slow.row_fraction) * SIZE / 2e4 < budget.planned_close_seconds < 2 * SIZE / 2e4
    assert fast.row_fraction == 1


@pytest.mark.parametrize(("slow_count", "speed"), [(25, 2e4), (200, 1e3)], ids=["few", "too slow"])
def test_stragglers_and_devices_that_miss_the_deadline_do_not_change_the_budget(slow_count, speed):
    assert choose_full_budget(create_members("en/0", slow_count, speed)) == choose_full_budget([])


@pytest.mark.parametrize("is_old_client", [False, True])
def test_slow_group_is_counted_from_version_30_at_the_lowest_work_level(is_old_client):
    trait = Trait(0.03, is_old_client=is_old_client, report_factor=0.1, delay_seconds=20)
    rounds = run_rounds(trait, Trait(is_old_client=is_old_client), step_count=30)
    shares = [item.get_counted_share(lambda _, other: other == trait) for item in rounds[4:]]
    assert np.mean(shares) > 0.6


def test_slow_group_has_time_for_the_prefetch_that_the_opening_does_not_wait_for():
    members = FAST_MEMBERS + create_members("en/0", 100, 2e4)
    budget = choose_budget(JobConfig(), members, 0.0, [], SIZE // 10, SIZE, 30, SIZE)
    assert (SIZE + SIZE // 10) / 2e4 < 2 * budget.seconds < 2 * SIZE / 2e4


def test_slow_group_without_reports_is_counted():
    trait = Trait(0.03, is_old_client=True, delay_seconds=40)
    rounds = run_rounds(trait, Trait(is_old_client=True), step_count=100)
    shares = [item.get_counted_share(lambda _, other: other == trait) for item in rounds[4:]]
    assert np.mean(shares) > 0.6


@pytest.mark.parametrize("is_old_client", [False, True])
@pytest.mark.parametrize("step_count", [30, 100])
def test_few_stragglers_do_not_lengthen_rounds(is_old_client, step_count):
    fleet = Trait(is_old_client=is_old_client)
    stragglers = Trait(0.003, is_old_client=is_old_client, report_factor=0.03, delay_seconds=90)
    expected = get_mean_seconds(run_rounds(fleet, step_count=step_count)[4:])
    assert (
        get_mean_seconds(run_rounds(stragglers, fleet, step_count=step_count)[4:]) < 1.15 * expected
    )


def test_prefetch_that_the_opening_waits_for_does_not_lengthen_the_budget():
    members = FAST_MEMBERS + create_members("en/0", 100, 1e5)
    state = JobConfig(), members, 0.0, [], SIZE // 10, SIZE, 30
    assert choose_budget(*state, SIZE).seconds == choose_budget(*state, 0).seconds
