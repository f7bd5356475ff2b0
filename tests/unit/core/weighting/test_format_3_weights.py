"""The rules of format 3, which a job follows until every node is upgraded."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from rookfl.core.aggregation.accumulator import Accumulator
from rookfl.core.config import MAX_CORRECTION_WEIGHT, JobConfig
from rookfl.core.settings.privacy import PrivacyConfig
from tests.unit.core.builders import add_update
from tests.unit.core.round_sequence import Format3Sequence, list_arrivals, spread_arrivals

# Of 1,000 fast and 500 slow devices that declare the same stratum, 900 and 100 finish.
INVITED_COUNTS = {"en/0": 1500}
ARRIVALS = spread_arrivals("en/0", 900, 1, 5) + spread_arrivals("en/0", 100, 20, 40)


def test_slow_devices_regain_their_share_without_a_declaration():
    job = Format3Sequence()
    job.publish_rounds(INVITED_COUNTS, ARRIVALS)
    weights = job.compute_weights(INVITED_COUNTS, ARRIVALS)
    assert weights[900:].sum() / weights.sum() == pytest.approx(500 / 1500, abs=0.06)
    assert np.all(np.diff(weights) >= 0)


@pytest.mark.parametrize(
    ("job_settings", "invited_count", "arrivals"),
    [
        ({}, 1000, ARRIVALS),
        ({}, 50, ARRIVALS[::40]),
        ({"privacy": PrivacyConfig(epsilon=5, delta=1e-8)}, 1500, ARRIVALS),
        ({"correct_dropout": False}, 1500, ARRIVALS),
        ({"format_version": 2}, 1500, ARRIVALS),
    ],
    ids=["no dropout", "few updates", "privacy", "no correction", "format 2"],
)
def test_arrival_time_is_ignored(job_settings, invited_count, arrivals):
    job = Format3Sequence(**job_settings)
    job.publish_rounds({"en/0": invited_count}, arrivals, round_count=3)
    assert len(set(job.compute_weights({"en/0": invited_count}, arrivals))) == 1


@pytest.mark.parametrize(("fast_step_count", "slow_step_count"), [(1, 4), (4, 2)])
def test_weights_counteract_unequal_step_counts(fast_step_count, slow_step_count):
    job, step_counts = Format3Sequence(), [fast_step_count] * 700 + [slow_step_count] * 300
    job.publish_rounds(INVITED_COUNTS, ARRIVALS, round_count=10)
    unadjusted = job.compute_weights(INVITED_COUNTS, ARRIVALS)
    job.publish_rounds(INVITED_COUNTS, ARRIVALS, round_count=10, step_counts=step_counts)
    adjusted = job.compute_weights(INVITED_COUNTS, ARRIVALS)
    expected, unadjusted_share, share = (
        masses[700:].sum() / masses.sum()
        for masses in (unadjusted, unadjusted * step_counts, adjusted * step_counts)
    )
    assert abs(share - expected) < 0.85 * abs(unadjusted_share - expected)


@pytest.mark.parametrize(
    ("training", "example_count", "expected"),
    [
        ({}, 17, 2),
        ({"max_step_count": 5}, 2**52, 5),
        ({"batch_size": 2.0}, 5, 3),
        ({"batch_size": "all"}, 5, 1),
        ({"batch_size": 0}, 17, 2),
    ],
)
def test_entry_has_the_step_count_of_one_epoch(training, example_count, expected):
    entry = add_update(
        Accumulator(1), JobConfig(training=training, format_version=3), 0, [1], example_count
    )
    assert entry.step_count == expected


@pytest.mark.parametrize(
    ("job_settings", "expected"),
    [
        ({}, 2 / 3),
        ({"privacy": PrivacyConfig(epsilon=5, delta=1e-8)}, 0.5),
        ({"format_version": 2}, 0.5),
    ],
)
def test_stratum_with_four_times_the_steps_has_half_the_weight_unless_private(
    job_settings, expected
):
    job, invited_counts = Format3Sequence(**job_settings), {"en/3": 500, "en/0": 500}
    job.publish_rounds(invited_counts, round_count=10, step_counts=[1] * 500 + [4] * 500)
    assert job.compute_shares(invited_counts)["en/3"] == pytest.approx(expected, abs=0.003)


def test_informative_strata_are_not_corrected_twice():
    job, invited_counts = Format3Sequence(), {"en/3": 1000, "en/0": 500}
    arrivals = spread_arrivals("en/3", 900, 1, 5) + spread_arrivals("en/0", 100, 20, 40)
    job.publish_rounds(invited_counts, arrivals, round_count=5)
    weights = job.compute_weights(invited_counts, arrivals)
    assert weights[900:].sum() / weights.sum() == pytest.approx(500 / 1500, abs=0.005)


def test_arrival_factor_vanishes_if_slow_link_classes_finish_as_often():
    job, invited_counts = Format3Sequence(), {"en/3": 3000, "en/0": 3000}
    arrivals = spread_arrivals("en/3", 1800, 1, 5) + spread_arrivals("en/0", 1800, 20, 40)
    job.publish_rounds(invited_counts, arrivals, round_count=5)
    weights = job.compute_weights(invited_counts, arrivals)
    assert weights.max() < 1.25 * weights.min()


def test_one_delayed_round_does_not_move_the_arrival_classes():
    job = Format3Sequence()
    job.publish_rounds(INVITED_COUNTS, ARRIVALS, round_count=3)
    expected = job.create_plan(INVITED_COUNTS)
    job.publish_rounds(INVITED_COUNTS, [(seconds + 60, name) for seconds, name in ARRIVALS])
    plan = job.create_plan(INVITED_COUNTS)
    assert plan.arrival_bounds == expected.arrival_bounds
    assert plan.min_open_seconds == expected.min_open_seconds
    assert plan.strata["en/0"].mean_arrival_factor == pytest.approx(1, abs=0.02)


def test_rare_locale_that_drops_most_invitations_has_a_bounded_weight():
    job = Format3Sequence()
    invited_counts, update_counts = {"en/3": 5900, "kl/0": 100}, {"en/3": 3595, "kl/0": 5}
    job.publish_rounds(invited_counts, list_arrivals(update_counts), round_count=10)
    share = job.compute_shares(invited_counts, update_counts)["kl/0"]
    assert share == pytest.approx(4 * 5 / 3600, rel=0.05)


ROUNDS = st.dictionaries(
    st.sampled_from(["en/0", "en/3", "en-gb/0/low", "und/1", "*/2"]),
    st.tuples(st.integers(1, 80), st.floats(0, 1), st.floats(0, 1e4)),
    min_size=1,
)
SHARES = st.sampled_from(
    [{}, {"locale": {"en": 1.0}}, {"tier": {"low": 1.0}, "link_class": {"3": 1}}]
)


@settings(deadline=None)
@given(st.lists(ROUNDS, max_size=5), SHARES)
def test_weights_are_bounded_and_independent_of_the_order_of_strata(rounds, shares):
    job = Format3Sequence(stratum_attributes=("tier",), population_shares=shares)
    for strata in rounds:
        invited_counts = {name: count for name, (count, _, _) in strata.items()}
        reversed_counts = dict(reversed(invited_counts.items()))
        assert job.create_plan(invited_counts) == job.create_plan(reversed_counts)
        arrivals = [
            arrival
            for name, (count, rate, seconds) in strata.items()
            for arrival in spread_arrivals(name, int(count * rate), 0, seconds)
        ]
        weights = job.compute_weights(invited_counts, arrivals)
        assert np.all((weights >= 1) & (weights <= MAX_CORRECTION_WEIGHT))
        job.publish_rounds(invited_counts, arrivals)
