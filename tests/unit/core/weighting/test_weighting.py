import pytest
from hypothesis import given
from hypothesis import strategies as st

from rookfl.core.aggregation.planning import (
    advance_learning_state,
    create_plan,
)
from rookfl.core.config import MAX_CORRECTION_WEIGHT, JobConfig
from rookfl.core.devices.selection import MAX_STRATUM_COUNT
from rookfl.core.records.manifest import LearningState, UpdateEntry

CONFIG = JobConfig()


def run_round(state, invited_counts, completed_counts, norms=None, config=CONFIG):
    strata = [name for name, count in completed_counts.items() for _ in range(count)]
    entries = [
        UpdateEntry("", "", stratum, 1, 1, norm, 1.0, 0)
        for stratum, norm in zip(strata, norms or [1.0] * len(strata), strict=True)
    ]
    return advance_learning_state(
        config, state, create_plan(config, state, invited_counts), entries
    )


def get_weight_ratio(state, invited_counts):
    strata = create_plan(CONFIG, state, invited_counts).strata
    return strata["b/0"].correction_weight / strata["a/3"].correction_weight


def test_weight_is_inverse_to_the_completion_rate():
    invited = {"a/3": 1000, "b/0": 1000}
    assert get_weight_ratio(LearningState(1.0), invited) == 1
    state = run_round(LearningState(1.0), invited, {"a/3": 900, "b/0": 150})
    assert get_weight_ratio(state, invited) == pytest.approx(900 / 150, rel=0.02)


def test_unavailable_stratum_keeps_its_long_run_share():
    state, even = LearningState(1.0), {"a/3": 100, "b/0": 100}
    for _ in range(100):
        state = run_round(state, even, even)
    assert get_weight_ratio(state, {"a/3": 150, "b/0": 50}) == pytest.approx(3, rel=0.03)


@pytest.mark.parametrize(
    ("max_boost", "small_count", "expected"), [(3, 600, 2), (3, 1, 3), (1.5, 600, 1.5), (1, 600, 1)]
)
def test_small_locale_is_raised_toward_the_largest(max_boost, small_count, expected):
    invited = {"a/3": 900, "a/0": 300, "b/0": small_count}
    strata = create_plan(JobConfig(max_locale_boost=max_boost), LearningState(1.0), invited).strata
    assert strata["a/0"].correction_weight == strata["a/3"].correction_weight
    ratio = strata["b/0"].correction_weight / strata["a/3"].correction_weight
    assert ratio == pytest.approx(expected, rel=0.02)


def test_clip_norm_follows_the_largest_norm_and_survives_zero_deltas():
    counts = {"a/3": 100}
    state = run_round(LearningState(50.0), counts, counts, [index / 10 for index in range(100)])
    assert create_plan(CONFIG, state, counts).clip_norm == 9.9
    for _ in range(2):
        state = run_round(state, counts, counts, [0.0] * 100)
        assert create_plan(CONFIG, state, counts).clip_norm == 9.9


def test_history_keeps_a_bounded_number_of_strata():
    state = LearningState(1.0)
    for round_index in range(5):
        counts = {f"locale-{round_index}-{index}/0": 1 for index in range(200)}
        state = run_round(state, counts, counts)
    assert len(state.strata) == MAX_STRATUM_COUNT


STRATA = st.sampled_from(["a/0", "a/3", "b/0", "c/1"])


@given(
    st.lists(st.dictionaries(STRATA, st.tuples(st.integers(1, 300), st.floats(0, 1)), min_size=1))
)
def test_correction_weights_stay_within_the_overflow_bound(rounds):
    state = LearningState(1.0)
    for strata in rounds:
        invited = {name: count for name, (count, _) in strata.items()}
        for stratum in create_plan(CONFIG, state, invited).strata.values():
            assert 1 <= stratum.correction_weight <= MAX_CORRECTION_WEIGHT
        completed = {name: int(count * rate) for name, (count, rate) in strata.items()}
        if any(completed.values()):
            state = run_round(state, invited, completed)
