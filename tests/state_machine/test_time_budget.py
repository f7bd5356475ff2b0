"""Budgets, late reports and closes of the real leader and aggregators, on the virtual clock."""

import asyncio

import pytest
from msgspec import structs

from rookfl.coordinator.leader import classification, training_task
from rookfl.core.rounds import close_rule, pipeline
from rookfl.core.weighting import round_weights
from rookfl.protocol.errors import RefusalError
from tests.state_machine.budgeted_fleet import (
    BUDGETED_CONFIG,
    FINISHER_COUNT,
    WORK_SECONDS,
    PacedBody,
    kill_leader,
    list_open_seconds,
    run_fleet,
)


def test_straggler_stalled_uploads_and_a_delayed_round_do_not_slow_later_rounds():
    async def check_fleet(fleet):
        fleet.get_work_seconds = lambda round_id, index: (
            30 if index == 0 else WORK_SECONDS + 10 * (round_id == 2)
        )
        fleet.create_body = lambda index: PacedBody(0.1, 0.5 if index in range(1, 9) else 1)
        rounds = await fleet.wait_for_rounds(10)

        assert [round_.update_count for round_ in rounds] == [FINISHER_COUNT - 9] * 10
        first, delayed, *later = list_open_seconds(rounds)
        assert delayed > 13
        assert [first, *later] == pytest.approx([4.7] * 9, abs=0.2)
        budgets = [assignment.budget_seconds for assignment in fleet.assignments[1]]
        assert 4 < min(budgets) <= max(budgets) <= rounds[0].budget.seconds

    run_fleet(check_fleet)


def test_uploads_that_stall_after_a_slow_start_are_no_late_reports():
    async def check_fleet(fleet):
        fleet.create_body = lambda index: PacedBody(6, 0) if index < 8 else PacedBody(0.1)
        budgets = [round_.budget for round_ in await fleet.wait_for_rounds(5)]
        assert [b.planned_close_seconds for b in budgets] == [b.base_seconds for b in budgets]

    run_fleet(check_fleet)


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_late_reports_lengthen_later_budgets_also_for_a_new_leader(is_interrupted):
    async def check_fleet(fleet):
        if is_interrupted:
            fleet.create_body = lambda index: PacedBody(5 if index < 6 else 0.01)
        else:
            fleet.get_work_seconds = lambda round_id, index: 8 if index < 6 else WORK_SECONDS
        first, *_, adapted = await fleet.wait_for_rounds(6)
        assert (first.update_count, adapted.update_count) == (FINISHER_COUNT - 6, FINISHER_COUNT)
        assert adapted.budget.seconds > 1.1 * first.budget.seconds

        kill_leader(fleet.environment)
        later_rounds = (await fleet.wait_for_rounds(9))[6:]
        assert [round_.update_count for round_ in later_rounds] == [FINISHER_COUNT] * 3
        assert max(list_open_seconds(later_rounds[1:])) < 12

    run_fleet(check_fleet)


@pytest.mark.parametrize("change", [None, "reports", "work level"])
def test_cohort_is_classified_before_the_close_unless_its_inputs_change(monkeypatch, change):
    plan_round, late_plans = training_task.plan_round, []

    def record_plan(*arguments):
        late_plans.append(plan_round(*arguments))
        return late_plans[-1]

    async def check_fleet(fleet):
        await fleet.wait_for_rounds(4)
        late_plans.clear()
        first, *_, last = await fleet.wait_for_rounds(7)

        assert bool(late_plans) == bool(change)
        assert (last.budget.seconds, last.update_count) == (first.budget.seconds, FINISHER_COUNT)

    monkeypatch.setattr(training_task, "plan_round", record_plan)
    monkeypatch.setattr(classification, "_MIN_COHORT_SIZE", 0)
    if change != "reports":
        # Otherwise this fleet's reports arrive in the last second of the previous round.
        monkeypatch.setattr(pipeline, "_LEAD_MARGIN_SECONDS", 8)
    if change == "work level":
        monkeypatch.setattr(classification, "get_work_level", lambda *_: 0.5)
    run_fleet(check_fleet)


def test_status_requests_about_earlier_rounds_do_not_lengthen_later_rounds():
    """After the loss of a site, each stalled upload of the last rounds asks for its status."""

    async def check_fleet(fleet):
        await fleet.wait_for_rounds(6)
        for round_id in range(1, 7):
            for device_id, assignment in fleet.silent_devices[round_id]:
                with pytest.raises(RefusalError, match="stale"):
                    await fleet.request_status(device_id, assignment)
        rounds = await fleet.wait_for_rounds(9)

        assert list_open_seconds(rounds) == pytest.approx([4.7] * 9, abs=0.2)

    run_fleet(check_fleet)


def test_round_waits_for_the_devices_of_an_aggregator_that_fails_just_before_the_close():
    async def check_fleet(fleet):
        fleet.get_work_seconds = lambda round_id, index: 4.2 if index < 12 else 1
        job = await fleet.wait_until(lambda job: job.active_round and job.latest.version == 1)
        host = fleet.environment.get_hosts("aggregator")[0]
        await asyncio.sleep(job.active_round.opened_at + 4 - host.view.clock.get_time())
        host.process.kill()
        rounds = await fleet.wait_for_rounds(4)

        assert [round_.update_count for round_ in rounds] == [FINISHER_COUNT] * 4
        _, disturbed, *later = list_open_seconds(rounds)
        assert max(later) < 6 < disturbed < 10

    run_fleet(check_fleet)


@pytest.mark.parametrize(("late_count", "is_awaited"), [(1, False), (12, True)])
def test_large_round_waits_after_a_failover_only_for_many_updates(
    monkeypatch, late_count, is_awaited
):
    async def check_fleet(fleet):
        fleet.get_work_seconds = lambda round_id, index: 4.2 if index < late_count else 1
        job = await fleet.wait_until(lambda job: job.active_round and job.latest.version == 1)
        await fleet.wait_until(lambda job: fleet.assignments[2])
        host = fleet.environment.hosts[fleet.assignments[2][0].update_url.split("/")[0]]
        await asyncio.sleep(job.active_round.opened_at + 4 - host.view.clock.get_time())
        host.process.kill()
        _, disturbed = await fleet.wait_for_rounds(2)

        # The wait ends with 95% of the usual updates, although the others are about to arrive.
        assert disturbed.update_count >= FINISHER_COUNT - (2 if is_awaited else 1)
        assert (disturbed.closed_at - disturbed.opened_at > 6) == is_awaited

    monkeypatch.setattr(close_rule, "_MIN_NEARLY_COMPLETE_COUNT", 0)
    run_fleet(check_fleet)


def test_old_clients_are_counted_from_the_first_round_without_waiting_for_the_deadline():
    async def check_fleet(fleet):
        fleet.get_work_seconds = lambda round_id, index: 13 if index < 3 else 1
        rounds = await fleet.wait_for_rounds(4)

        assert [round_.update_count for round_ in rounds] == [FINISHER_COUNT] * 4
        assert max(list_open_seconds(rounds)) < BUDGETED_CONFIG.deadline_seconds / 2
        assert fleet.assignments[4][0].budget_seconds is None

    run_fleet(check_fleet, can_prefetch=False)


@pytest.mark.parametrize("is_reached", [True, False])
def test_round_waits_for_its_weight_quorum_and_publishes_without_it(monkeypatch, is_reached):
    add_weights = round_weights.add_weights

    def add_weight_quorum(config, state, plan, cell_counts):
        plan = add_weights(config, state, plan, cell_counts)
        weight = max(item.correction_weight for item in plan.strata.values())
        weight_quorum = (FINISHER_COUNT + (not is_reached)) * weight
        return plan if state.groups else structs.replace(plan, weight_quorum=weight_quorum)

    async def check_fleet(fleet):
        fleet.get_work_seconds = lambda round_id, index: 30 if index == 0 else WORK_SECONDS
        first = (await fleet.wait_for_rounds(1))[0]

        assert (first.update_count, first.abandon_reason) == (FINISHER_COUNT, None)
        [open_seconds] = list_open_seconds([first])
        expected_seconds = 30 if is_reached else BUDGETED_CONFIG.deadline_seconds
        assert open_seconds == pytest.approx(expected_seconds, abs=2)

    monkeypatch.setattr(round_weights, "add_weights", add_weight_quorum)
    run_fleet(check_fleet)
