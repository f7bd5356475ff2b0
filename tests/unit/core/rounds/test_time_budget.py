"""The budget and the close of format 4, for the simulator's default phones on a virtual clock."""

import itertools
import math
import types

import numpy as np
import pytest
from msgspec import UNSET, structs

from rookfl.core.aggregation.convergence import advance_convergence, get_work_level
from rookfl.core.config import JobConfig
from rookfl.core.devices.readiness import Member, ReadyReport
from rookfl.core.devices.work_plan import estimate_transfer_seconds, plan_work
from rookfl.core.records.budgets import GroupArrivals, RoundArrivals, RoundBudget, TimingClass
from rookfl.core.records.manifest import LearningState
from rookfl.core.records.rounds import Phase, Progress, Round
from rookfl.core.rounds.budget import choose_budget
from rookfl.core.rounds.close_rule import (
    Disturbance,
    create_evaluation_budget,
    is_close_due,
    is_nearly_complete,
)
from rookfl.core.weighting.device_classes import classify_members, classify_update
from rookfl.protocol.encodings import (
    encode_model_copy,
    encode_quantized,
    estimate_transfer_sizes,
    find_exact_tensors,
)
from rookfl.tensors import encode_tensors
from testkit.round_timing import Trait
from tests.unit.core.rounds.budgeted_rounds import (
    CONFIG,
    PRIVATE_CONFIG,
    create_members,
    get_mean_seconds,
    run_rounds,
)

OLD = {"is_old_client": True}


def choose_seconds(members, config=CONFIG):
    return choose_budget(config, members, 0.0, [], 10**6, 10**6).seconds


def create_parent(convergence=UNSET, version=0):
    state = LearningState(1.0, convergence=convergence)
    return types.SimpleNamespace(
        learning_state=state, version=version, optimizer_step_count=version
    )


def test_short_budget_counts_nearly_every_finisher_and_the_grown_one_counts_all():
    short, grown = run_rounds(), run_rounds(step_count=100)
    assert min(round_.get_counted_share() for round_ in short) > 0.98
    slow_shares = [r.get_counted_share(lambda phone, _: phone.dialect >= 20) for r in short]
    assert np.mean(slow_shares) > 0.9
    assert np.mean([round_.get_counted_share() for round_ in grown]) > 0.998
    assert get_mean_seconds(short) < 0.6 * get_mean_seconds(grown)


@pytest.mark.parametrize("fleet", [{}, OLD], ids=["planned", "old"])
@pytest.mark.parametrize(
    "fault",
    [
        {"share": 0.02, "delay_seconds": 90},
        {"share": 0.02, "report_factor": 0.05},
        {"round_ids": (3,), "delay_seconds": 30},
        {"round_ids": (2, 3), "share": 0.2, "delay_seconds": 10},
    ],
    ids=["stragglers", "false reports", "delayed round", "two partly delayed rounds"],
)
def test_fault_does_not_slow_later_rounds(fleet, fault):
    expected = get_mean_seconds(run_rounds(Trait(**fleet))[5:])
    rounds = run_rounds(Trait(**fault, **fleet), Trait(**fleet))
    assert get_mean_seconds(rounds[5:]) < 1.15 * expected


@pytest.mark.parametrize(
    "trait",
    [
        Trait(**OLD),
        Trait(0.2, **OLD),
        Trait(0.02, **OLD),
        Trait(ignores_plan=True, declares_plan=False),
        Trait(0.1, ignores_plan=True, declares_plan=False),
    ],
    ids=repr,
)
def test_devices_without_a_plan_are_counted_from_the_first_round(trait):
    rounds = run_rounds(trait)
    shares = [round_.get_counted_share(lambda _, other: other == trait) for round_ in rounds]
    assert min(shares[0], np.mean(shares)) >= 0.98
    assert rounds[0].close_seconds < 0.55 * CONFIG.deadline_seconds
    assert get_mean_seconds(rounds[1:]) < 25


def test_slow_reports_lengthen_the_budget_only_from_their_second_cohort_on():
    slow = {"share": 0.2, "report_factor": 0.2}
    once, lasting = (run_rounds(Trait(round_ids=ids, **slow)) for ids in ((4,), range(4, 8)))
    # Round 1 is shorter than the others, because its devices download nothing.
    limit = 1.26 * once[2].budget_seconds
    assert max(round_.budget_seconds for round_ in [*once, lasting[3]]) < limit
    assert lasting[4].budget_seconds > 2 * limit


def test_round_stays_open_while_all_devices_are_behind_their_plans():
    first, *_, last = run_rounds(Trait(time_factor=2))
    assert min(first.get_counted_share(), last.get_counted_share()) > 0.95
    assert last.budget_seconds > 1.1 * first.budget_seconds


@pytest.mark.parametrize("opens_early", [False, True])
def test_rounds_that_opened_during_their_prefetches_lengthen_no_other_round(opens_early):
    members = create_members("en/3", 100, 1e6)
    first = choose_budget(CONFIG, members, 0.0, [], 10**6, 10**6)
    group = GroupArrivals(TimingClass.EARLY, "en/3", 100, [2 * first.seconds] * 100)
    late = RoundArrivals(1, 0.0, structs.replace(first, opens_early=opens_early), groups=[group])
    assert (choose_budget(CONFIG, members, 0.0, [late] * 2, 10**6, 10**6) == first) == opens_early


@pytest.mark.parametrize("work_level", [1 / 16, 0.5, 1.0])
def test_row_fractions_rise_to_1_and_the_least_one_always_fits_the_budget(work_level):
    members, config, size = create_members("sw/0", 100, 1e5), JobConfig(), 10**6
    shortest = choose_budget(config, members, 0.0, [], 0, size)
    budget = choose_budget(config, members, work_level, [RoundArrivals(1, 0.0, shortest)], 0, size)
    assert shortest.row_fractions == (1 / 16, 3 / 16)
    assert budget.row_fractions[0] == pytest.approx(16 ** (work_level - 1), abs=1e-4)
    assert budget.row_fractions[0] * size / 1e5 < 0.78 * budget.seconds


def test_cohort_without_reports_has_the_previous_budget():
    previous = choose_budget(CONFIG, create_members("en/3", 100, 1e6), 0.0, [], 10**6, 10**6)
    history, members = [RoundArrivals(1, 0.0, previous)], [Member("en/3", can_prefetch=True)] * 100
    assert choose_budget(CONFIG, members, 0.0, history, 0, 0).seconds == previous.seconds
    assert choose_budget(CONFIG, [Member("en/3")] * 100, 0.0, history, 0, 0).seconds is None


@pytest.mark.parametrize("changes", [{"min_row_fraction": 1.0}, {"deadline_seconds": 1.0}])
def test_cohort_without_reports_has_no_budget_that_new_settings_forbid(changes):
    config, members = JobConfig(), [Member("en/3", can_prefetch=True)] * 100
    previous = choose_budget(config, create_members("en/3", 100, 1e5), 0.0, [], 10**6, 10**6)
    history = [RoundArrivals(1, 0.0, previous)]
    assert choose_budget(config, members, 0.0, history, 0, 0).row_fractions[1] < 1
    config = structs.replace(config, **changes)
    assert choose_budget(config, members, 0.0, history, 0, 0) == RoundBudget()


def test_only_a_device_with_spare_time_yields_at_the_opening_of_a_large_round():
    budget = RoundBudget(seconds=5.0, download_size=2**18)
    starts = [budget.get_start_seconds(seconds, 500) for seconds in (1, 3, 3.9, math.inf)]
    assert (3.9 - 1) / 2 >= starts[0] > starts[1] > 0.3
    assert starts[2:] == pytest.approx([0, 0])
    assert budget.get_start_seconds(1, 5) < 0.02
    assert RoundBudget().get_start_seconds(math.inf, 500) == 0


def test_budget_covers_a_slow_stratum_but_not_a_few_slow_devices():
    fast = create_members("en/3", 3000, 1e6)
    assert choose_seconds(fast + create_members("sw/0", 20, 1e5)) == choose_seconds(fast) < 4
    assert choose_seconds(fast + create_members("sw/0", 40, 1e5)) > 20
    assert choose_seconds(create_members("sw/0", 40, 1e3)) == CONFIG.deadline_seconds


@pytest.mark.parametrize("config", [JobConfig(close_tail_fraction=0), JobConfig(goal_count=3000)])
def test_job_without_a_budget_lets_every_device_do_its_full_work(config):
    assert choose_seconds(create_members("en/3", 100, 1e6), config) is None


def test_private_budget_follows_the_links_and_nothing_that_depends_on_text():
    def choose_private_seconds(bytes_per_second, training_speed, example_count, history=()):
        report = ReadyReport(
            bytes_per_second, bytes_per_second, training_speed, example_count, True
        )
        members = [Member("en/0", True, report)] * 100
        return choose_budget(PRIVATE_CONFIG, members, 0.0, history, 10**6, 10**6).seconds

    seconds = choose_private_seconds(1e5, 100, 32)
    late = GroupArrivals(TimingClass.UNPLANNED, "en/0", 100, [140.0] * 100)
    history = [RoundArrivals(1, 0.0, RoundBudget(seconds=1.0, reported_seconds=1.0), groups=[late])]
    assert seconds == choose_private_seconds(1e5, 0.1, 5000) > choose_private_seconds(1e6, 100, 32)
    assert seconds == choose_private_seconds(1e5, None, None, history)


@pytest.mark.parametrize(
    ("progress", "age_seconds", "disturbance", "expected"),
    [
        (Progress(900), 9.9, None, False),
        (Progress(900), 10, None, True),
        (Progress(699), 149, None, False),
        (Progress(699), 150, None, True),
        (Progress(900, 600), 1, None, True),
        (Progress(900), 11.9, Disturbance(3, 2), False),
        (Progress(900), 12, Disturbance(3, 2), True),
        (Progress(900), 14, Disturbance(11, 2), False),
        (Progress(900), 150, Disturbance(149, 2), True),
    ],
)
def test_close(progress, age_seconds, disturbance, expected):
    budget = RoundBudget(seconds=10, planned_close_seconds=10)
    groups = [GroupArrivals(TimingClass.EARLY, "en/0", 1500, [1.0] * progress.update_count)]
    state = CONFIG, budget, 1500, progress, groups, age_seconds, disturbance
    assert is_close_due(*state) is expected


@pytest.mark.parametrize(
    ("late_seconds", "changes", "expected_seconds"),
    [
        # 20 times the median, and half of the deadline.
        (1, {}, 20),
        (1, {"close_tail_fraction": 0}, 150),
        # The second half of the round must be without the late reports.
        (19, {"goal_count": 700}, 38),
        (149, {"close_tail_fraction": 0}, 298),
        (149, {"quorum": 1000}, 298),
    ],
)
def test_evaluation_waits_for_late_reports(late_seconds, changes, expected_seconds):
    arrival_seconds = [1] * 900 + [late_seconds] * 300
    assert find_evaluation_close(arrival_seconds, **changes) == expected_seconds


def test_evaluation_closes_after_four_deadlines_or_after_one_without_reports():
    assert find_evaluation_close(range(1200)) == 4 * CONFIG.deadline_seconds
    assert find_evaluation_close([]) == CONFIG.deadline_seconds


def find_evaluation_close(arrival_seconds, **changes):
    config = structs.replace(CONFIG, **changes)
    budget = create_evaluation_budget(config)

    def is_due(age_seconds):
        arrived = [seconds for seconds in arrival_seconds if seconds <= age_seconds]
        groups = [GroupArrivals(TimingClass.UNPLANNED, "en/0", 1500, arrived)]
        return is_close_due(config, budget, 1500, Progress(len(arrived)), groups, age_seconds)

    return next(filter(is_due, itertools.count(1)))


def test_budget_grows_once_the_loss_stops_falling_and_shrinks_if_it_falls_again():
    losses = [5 * 0.98**index for index in range(30)]
    losses += losses[-1:] * 30 + [losses[-1] * 0.98**index for index in range(30)]
    state, levels = UNSET, []
    for loss in losses * np.random.default_rng(0).lognormal(0, 0.005, 90):
        state = advance_convergence(CONFIG, state, {"loss": types.SimpleNamespace(mean=loss)})
        levels.append(get_work_level(CONFIG, create_parent(state)))
    assert (max(levels[:30]), levels[59], levels[-1]) == (0, 1, 0)
    evaluation = {"loss": types.SimpleNamespace(mean=1.0)}
    assert advance_convergence(PRIVATE_CONFIG, UNSET, evaluation) is UNSET


@pytest.mark.parametrize(
    ("settings", "version", "expected"),
    [
        ({}, 30, 0),
        ({}, 38, 0.5),
        ({}, 500, 1),
        ({"max_version": 20}, 14, 0),
        ({"max_version": 20}, 15, 1),
        ({"short_round_count": 0}, 0, 1),
    ],
)
def test_work_level_without_a_reported_loss(settings, version, expected):
    assert get_work_level(JobConfig(**settings), create_parent(version=version)) == expected


def test_estimated_sizes_follow_the_encodings_and_leave_frozen_tensors_out_of_the_upload():
    config = JobConfig(frozen_tensors=("base",))
    content = encode_tensors({name: np.ones((256, 256), np.float32) for name in ("base", "head")})
    download_size, upload_size, _ = estimate_transfer_sizes(config, content)
    assert download_size == pytest.approx(len(encode_model_copy(config, content)), rel=0.01)
    assert upload_size == pytest.approx(256 * 256 / 2, rel=0.1)


@pytest.mark.parametrize("work_level", [0, 0.5, 1])
@pytest.mark.parametrize("matrix_row_count", [0, 4000])
def test_planned_work_and_an_upload_with_unsampled_tensors_fit_the_budget(
    matrix_row_count, work_level
):
    config, generator = JobConfig(), np.random.default_rng(0)
    shapes = {"vector": (1, 100_000), "matrix": (matrix_row_count, 256)}
    model = {name: np.float32(generator.normal(size=shape)) for name, shape in shapes.items()}
    *sizes, unsampled_size = estimate_transfer_sizes(config, encode_tensors(model))
    reports = [ReadyReport(10**6, speed, 10, 500, follows_plan=True) for speed in (5e4, 10**6)]
    members = [Member("en/0", True, report) for report in (reports[0], *reports[1:] * 2)] * 100
    budget = choose_budget(config, members, work_level, [], *sizes, unsampled_size=unsampled_size)
    roles = dict.fromkeys(model, "trained")
    exact_tensors = find_exact_tensors(config, model, roles, is_download=False)
    for report in reports:
        work = budget.plan_device_work(config, report)
        upload = encode_quantized(model, "int4", exact_tensors, generator, work.row_fraction)
        seconds = estimate_transfer_seconds(report, sizes[0], len(upload))
        assert seconds + work.example_count / 10 < 1.01 * budget.seconds


@pytest.mark.parametrize(
    ("changes", "training", "seconds", "expected"),
    [
        ({}, {}, 10.0, 8),
        ({"examples_per_second": 16}, {}, 10.0, 6),
        ({"examples_per_second": 2}, {}, 10.0, 4),
        ({"example_count": 80}, {}, 10.0, 5),
        ({"follows_plan": False}, {}, 10.0, 4),
        ({"examples_per_second": None}, {}, 10.0, 4),
        ({}, {"max_step_count": 4}, 10.0, 4),
        ({}, {}, None, 4),
    ],
    ids=str,
)
def test_only_a_planned_device_with_time_and_text_gets_more_steps(
    changes, training, seconds, expected
):
    config, budget = JobConfig(training=training), RoundBudget(seconds=seconds)
    report = structs.replace(ReadyReport(1e6, 1e6, 100, 512, follows_plan=True), **changes)
    assert budget.assign_training(config, report)["max_step_count"] == expected
    [device_class] = classify_members(config, [Member("en/0", True, report)], budget)
    step_count, _ = classify_update(config, report.example_count, device_class)
    assert step_count == budget.plan_device_work(config, report).step_count


def test_only_a_large_round_with_its_usual_completion_rate_ignores_a_failover():
    active = Round(2, Phase.OPEN, 0.0, invited_count=6000)
    previous = Round(1, Phase.PUBLISHED, 0.0, invited_count=3000, update_count=1800)
    assert is_nearly_complete(active, 3420, [previous])
    assert not is_nearly_complete(active, 3419, [previous])
    assert not is_nearly_complete(structs.replace(active, invited_count=1000), 999, [previous])
    assert not is_nearly_complete(structs.replace(active, evaluation_id=1), 3600, [previous])
    for phase in (Phase.ABANDONED, Phase.EVALUATED):
        assert not is_nearly_complete(active, 3600, [structs.replace(previous, phase=phase)])
    assert not is_nearly_complete(active, 3600, [])


def test_median_device_gets_its_full_work_only_after_the_first_versions():
    members = [Member("en/0", True, ReadyReport(1e9, 1e9, 4, 64, follows_plan=True))] * 100
    budgets = [choose_budget(JobConfig(), members, 0.0, [], 0, 0, n) for n in (0, 11, 17, 29, 30)]
    plans = [plan_work(budget.seconds + 0.01, members[0].report, 0, 0, {}) for budget in budgets]
    assert [plan.example_count for plan in plans] == [16, 16, 32, 64, 64]
    assert [bool(budget.is_short) for budget in budgets] == [True] * 4 + [False]


@pytest.mark.parametrize(
    ("quorum", "upload_size", "expected_count"), [(3000, 10**6, 4), (300, 10**6, 40), (300, 0, 4)]
)
def test_slow_devices_of_a_small_quorum_train_in_the_time_that_sampling_saves(
    quorum, upload_size, expected_count
):
    slow, fast = (ReadyReport(1e9, 1e5 * n, 5 * n, 64, follows_plan=True) for n in (1, 100))
    members = [Member("en/0", True, report) for report in (slow, fast, fast)] * 100
    budget = choose_budget(JobConfig(quorum=quorum), members, 0.0, [], 0, upload_size)
    expected = estimate_transfer_seconds(slow, 0, upload_size / 16) + expected_count / 5
    assert budget.seconds == pytest.approx(max(2, expected), abs=0.01)


@pytest.mark.parametrize(
    ("update_count", "expected_seconds"), [(16, 13), (15, 13), (10, 15), (4, 41), (3, 150)]
)
def test_fewer_updates_without_a_plan_need_a_longer_silence(update_count, expected_seconds):
    config, progress = structs.replace(CONFIG, quorum=2), Progress(update_count)
    budget = RoundBudget(unplanned_close_seconds=10.1)
    groups = [GroupArrivals(TimingClass.UNPLANNED, "en/0", 20, [10.1] * update_count)]

    def is_due(age_seconds):
        return is_close_due(config, budget, 20, progress, groups, age_seconds)

    assert next(filter(is_due, itertools.count(11))) == expected_seconds
