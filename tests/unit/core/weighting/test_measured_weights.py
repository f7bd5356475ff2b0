"""The weights of format 4, on fleets whose true composition the test knows."""

from collections import Counter

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from rookfl.core.aggregation import planning
from rookfl.core.config import MAX_COHORT_SIZE, MAX_CORRECTION_WEIGHT, JobConfig, WhitenedConfig
from rookfl.core.devices.readiness import Member, ReadyReport
from rookfl.core.devices.selection import select_cohort
from rookfl.core.privacy.plan import list_invited_weights
from rookfl.core.records.budgets import RoundBudget
from rookfl.core.records.manifest import GroupStatistics, LearningState, UpdateEntry
from rookfl.core.rounds.jobs import PlannedRound
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.core.settings.secure import SecureAggregationConfig
from rookfl.core.weighting.completion import estimate_completion_rates
from rookfl.storage.state.records import encode_record
from testkit.known_bugs import expect_bug, mark_known_bug
from testkit.reference.weights import check_weights
from tests.unit.core.weighting.measured_fleet import Fleet, Group

PRIVATE = {
    "privacy": PrivacyConfig(epsilon=5, delta=1e-8),
    "optimizer": WhitenedConfig(fine_tune=True),
}


@pytest.mark.parametrize(
    "difference",
    [{"download": 2e5}, {"download": 5e6}, {"upload": 2e5}, {"training": 20}, {"stratum": "en/2"}],
    ids=str,
)
def test_group_that_drops_out_regains_its_share_whatever_reveals_it(difference):
    shares = Fleet(Group(), Group(completion_rate=0.3, **difference)).run_rounds()
    assert shares[1] == pytest.approx(0.5, abs=0.035)


@mark_known_bug("overlapping-speeds-hide-dropout")
def test_groups_with_overlapping_speeds_regain_their_shares():
    shares = Fleet(Group(), Group(completion_rate=0.35, training=55)).run_rounds()
    with expect_bug():
        assert shares[1] == pytest.approx(0.5, abs=0.035)


def test_groups_with_overlapping_speeds_and_exact_interruption_rates_regain_their_shares():
    groups = Group(period_count=8), Group(completion_rate=0.35, training=55, period_count=8)
    assert Fleet(*groups).run_rounds()[1] == pytest.approx(0.5, abs=0.035)


def test_devices_without_an_interruption_rate_keep_their_share():
    groups = [
        Group(count, rate, period_count=period_count)
        for count, rate, period_count in ((500, 0.9, 8), (500, 0.3, 8), (1000, 0.6, 0))
    ]
    assert Fleet(*groups).run_rounds() == pytest.approx([0.25, 0.25, 0.5], abs=0.035)


def test_speed_and_declared_class_both_correct_dropout():
    groups = [
        Group(500, 1 / (1 + link_odds * tier_odds), f"en/{tier}", download)
        for download, link_odds in ((5e6, 0.2), (2e5, 1))
        for tier, tier_odds in enumerate((0.5, 3))
    ]
    assert Fleet(*groups).run_rounds() == pytest.approx([0.25] * 4, abs=0.035)


def test_class_that_the_close_cuts_off_does_not_distort_the_other_shares():
    groups = [
        Group(count, rate, stratum, training=speed)
        for stratum, usual_rate in (("en/0", 0.9), ("en/1", 0.35))
        for count, rate, speed in ((875, usual_rate, 100), (125, 0.005, 1))
    ]
    assert Fleet(*groups).run_rounds(12)[2:].sum() == pytest.approx(0.5, abs=0.04)


def test_devices_that_leave_before_reporting_are_represented_and_late_reports_are_not_inflated():
    rates = 0.4, 0.01
    slow = Group(completion_rate=0.3, download=2e5, unreported_rates=rates)
    fleet = Fleet(Group(unreported_rates=rates), slow)
    assert fleet.run_rounds()[1] == pytest.approx(0.5, abs=0.05)
    classes = fleet.plan.strata["en/0"].classes
    assert classes[15].correction_weight < 1.5 * fleet.weights.mean() / 4


def test_old_clients_keep_their_share_beside_clients_that_report():
    groups = [
        Group(completion_rate=rate, stratum=stratum, download=speed, is_old=is_old)
        for rate, stratum, speed in ((0.9, "en/3", 5e6), (0.3, "en/0", 2e5))
        for is_old in (False, True)
    ]
    assert Fleet(*groups).run_rounds() == pytest.approx([0.25] * 4, abs=0.03)


@pytest.mark.parametrize("seconds", [None, 4.0, 1.5])
def test_share_of_slow_devices_does_not_depend_on_the_budget(seconds):
    budget = RoundBudget(seconds=seconds)
    shares = Fleet(Group(training=200), Group(training=10), budget=budget).run_rounds()
    assert shares[1] == pytest.approx(0.5, abs=0.04)


@pytest.mark.parametrize(("example_count", "expected"), [(64, 1 / 2), (128, 2 / 3), (10**6, 8 / 9)])
def test_group_counts_as_its_text_within_a_bound(example_count, expected):
    fleet = Fleet(Group(), Group(stratum="en/1", example_count=example_count))
    assert fleet.run_rounds()[1] == pytest.approx(expected, abs=0.025)


@pytest.mark.parametrize("stratum", ["en/0", "en/1", "fr/1"])
def test_one_inflated_count_hardly_changes_the_weight_of_its_device(stratum):
    """The count enters only the means of the device's speed classes, as 8 ordinary ones."""
    honest, inflated = (
        Fleet(Group(), Group(1, 1, stratum, example_count=count)).run_rounds()[1]
        for count in (64, 2**53)
    )
    assert inflated <= 1.1 * honest


def test_weights_are_equal_if_no_device_is_missing():
    fleet = Fleet(Group(20, 1), Group(20, 1, download=1e4), cohort_size=40)
    fleet.run_rounds()
    assert len(set(fleet.weights)) == 1


def test_reference_rejects_weights_of_other_statistics():
    fleet = Fleet(Group(), Group(completion_rate=0.3, download=2e5))
    fleet.run_rounds(2)
    assert check_weights(fleet.manifest, GroupStatistics())


def test_reference_uses_the_interruption_statistics_only_if_a_member_reports_a_rate():
    fleet = Fleet(Group(period_count=8), Group(completion_rate=0.3))
    fleet.run_rounds(2)
    for period_count in (8, 0):
        groups = fleet.state.groups
        fleet.groups = Group(period_count=period_count), Group(completion_rate=0.3, download=2e5)
        fleet.run_rounds(1)
        missing = groups.missing | {"interruptions=0": (0, 1000)}
        errors = check_weights(fleet.manifest, msgspec.structs.replace(groups, missing=missing))
        assert bool(errors) == bool(period_count)
    assert check_weights(fleet.manifest, GroupStatistics())


def test_private_job_corrects_dropout():
    shares = Fleet(Group(), Group(completion_rate=0.3, download=2e5), **PRIVATE).run_rounds()
    assert shares[1] == pytest.approx(0.5, abs=0.04)


def test_devices_that_rarely_finish_do_not_multiply_a_private_jobs_noise():
    fleet = Fleet(Group(850), Group(150, completion_rate=0.1, download=2e5), **PRIVATE)
    fleet.run_rounds()
    weights = list_invited_weights(fleet.plan)
    assert weights[len(weights) // 2] > 0.8 * weights[-1]


def test_private_plan_does_not_depend_on_text_or_training_speed():
    fleets = [
        Fleet(
            Group(), Group(300, 0.3, download=2e5, **data), budget=RoundBudget(seconds=2), **PRIVATE
        )
        for data in ({}, {"example_count": 5, "training": 1})
    ]
    for fleet in fleets:
        fleet.run_rounds(3)
    assert (fleets[0].plan, fleets[0].state) == (fleets[1].plan, fleets[1].state)


def test_private_plan_does_not_depend_on_the_interruption_rate():
    config, reports = JobConfig(**PRIVATE), [ReadyReport(1e6, interruption_rate=x) for x in (0, 1)]
    members = [Member("en/0", True, report) for report in reports]
    assert len(set(planning.plan_round(config, LearningState(1.0), members)[1])) == 1


def test_pooled_and_undeclared_strata_keep_their_share_under_population_shares():
    shares = {"tier": {"low": 0.6, "high": 0.4}}
    config = JobConfig(stratum_attributes=("tier",), population_shares=shares, max_locale_boost=1)
    tiers = ["low", "high", "high", ""]
    candidates = {i.to_bytes(16): f"x{i // 4 % 100}/0/{tiers[i % 4]}" for i in range(6000)}
    invited_counts = Counter(select_cohort(candidates, 6000).decode_members().values())
    totals, counts = Counter(), Counter()
    for name, item in planning.create_plan(
        config, LearningState(1.0), invited_counts
    ).strata.items():
        key = "*" if name.startswith("*") else name.split("/")[2]
        totals[key] += item.invited_count * item.correction_weight
        counts[key] += item.invited_count
    for key in ("*", ""):
        assert totals[key] / totals.total() == pytest.approx(counts[key] / 6000, rel=0.01)
    assert totals["low"] / totals["high"] == pytest.approx(1.5, rel=0.01)


def test_rates_of_one_round_restore_the_mean_of_the_invited_devices():
    generator = np.random.default_rng(0)
    builds = generator.integers(2, size=4000)
    completions = generator.random(4000) < np.where(builds, 0.2, 0.9)
    rates = estimate_completion_rates(["en/0"] * 4000, [0] * 4000, completions, [builds.tolist()])
    assert np.average(builds, weights=completions / rates) == pytest.approx(builds.mean(), abs=0.01)


SPEEDS = st.floats(1e-3, 1e12)
COHORTS = st.lists(
    st.tuples(
        st.builds(
            Member,
            st.sampled_from(["en/0/", "en/3/low", "en-GB/0/high", "und/1/", "*/2"]),
            st.booleans(),
            st.none()
            | st.builds(ReadyReport, SPEEDS, st.none() | SPEEDS, SPEEDS, st.integers(0, 2**53)),
        ),
        st.integers(1, 300),
        st.floats(0, 1),
    ),
    min_size=1,
    max_size=6,
)
SHARES = [{}, {"locale": {"en": 1.0}}, {"tier": {"low": 0.999}, "link_class": {"3": 1}}]


@settings(deadline=None, max_examples=60)
@given(st.lists(COHORTS, max_size=4), st.sampled_from(SHARES), st.integers(1, 500), st.booleans())
def test_no_quorum_has_an_update_above_12_times_its_mean(cohorts, shares, quorum, is_private):
    job_settings = {"stratum_attributes": ("tier",), "population_shares": shares, "quorum": quorum}
    config, state = JobConfig(**job_settings, **PRIVATE if is_private else {}), LearningState(1.0)
    for cohort in cohorts:
        members = [member for member, count, _ in cohort for _ in range(count)]
        plan, classes = planning.plan_round(config, state, members)
        assert planning.plan_round(config, state, members[::-1]) == (plan, classes[::-1])
        weights = sorted(
            planning.compute_weight(config, plan, member.stratum, 1, 0, device_class)
            for member, device_class in zip(members, classes, strict=True)
        )
        assert weights[0] >= 1
        assert weights[-1] <= min(MAX_CORRECTION_WEIGHT, 12.5 * np.mean(weights[:quorum]))
        completions = [i <= rate * count for _, count, rate in cohort for i in range(count)]
        entries = [
            UpdateEntry("", "", members[i].stratum, 1, 1, 1.0, 1.0, 0, device_class=classes[i])
            for i in np.flatnonzero(completions)
        ]
        state, earlier = planning.advance_learning_state(config, state, plan, entries), state
        assert state == planning.advance_learning_state(config, earlier, plan, entries[::-1])
        assert msgspec.json.decode(msgspec.json.encode(state), type=LearningState) == state


def test_plan_of_the_largest_cohort_fits_one_etcd_request():
    """With every feature reported, nearly each device has a cell of its own."""
    generator, size = np.random.default_rng(0), MAX_COHORT_SIZE
    config = JobConfig(cohort_size=size, secure_aggregation=SecureAggregationConfig())
    values = generator.lognormal(0, 1, (size, 4)) * [1e6, 1e6, 50, 100]
    members = [
        Member(f"l{index % 30}/{index // 30 % 3}", True, ReadyReport(*row, int(count), True, rate))
        for index, ((*row, count), rate) in enumerate(
            zip(values.tolist(), generator.random(size).tolist(), strict=True)
        )
    ]
    plan, device_classes = planning.plan_round(config, LearningState(1.0), members)
    assert len(plan.cell_counts) > 0.95 * size
    # The limit is 1.5 MiB, and the request also holds the job and the shard heads.
    content = encode_record(PlannedRound(None, plan, device_classes, bytes(size)))
    assert len(content) < 1.25 * 2**20
