"""The guard's groups that pool small locales."""

import pytest

from testkit.known_bugs import expect_bug, mark_known_bug
from tests.unit.test_guard import find_regression


def create_round(first_count, second_count, factor=1, values=(0.1, 0.7), english_factor=1):
    """Five small locales have `first_count` reports each, and five have `second_count`."""
    reports = [("en", 0.4 * english_factor)] * 40
    for index in range(5):
        reports += [(f"a{index}", factor * values[0])] * first_count
        reports += [(f"b{index}", factor * values[1])] * second_count
    return reports


@mark_known_bug("shift-within-pool-pauses-job")
@pytest.mark.parametrize(
    ("metric", "values"), [("loss", (0.1, 0.7)), ("loss", (0.1, 9)), ("accuracy", (0.9, 0.01))]
)
def test_shift_between_small_locales_is_no_regression(metric, values):
    day, night = create_round(9, 1, values=values), create_round(1, 9, values=values)
    regression = find_regression(([day] * 6 + [night] * 8) * 2, metric=metric)
    with expect_bug():
        assert regression is None


@pytest.mark.parametrize("harm", [{"factor": 1.5}, {"english_factor": 2}])
def test_harm_that_begins_with_a_shift_is_found(harm):
    regression = find_regression([create_round(9, 2)] * 6 + [create_round(2, 9, **harm)] * 3)
    assert (regression.last_good_version, regression.version) == (5, 8)


@mark_known_bug("shift-within-pool-pauses-job")
def test_harm_after_a_shift_is_found():
    rounds = [create_round(9, 2)] * 6 + [create_round(2, 9)] * 4 + [create_round(2, 9, 10)] * 3
    regression = find_regression(rounds)
    assert regression.version <= 12
    with expect_bug():
        assert (regression.last_good_version, regression.version) == (9, 12)


def test_earlier_shift_hides_no_harm_to_a_part_of_the_pool():
    def create_reports(first_count, second_count, second_loss):
        # Each of the 30 small locales has under 3% of the reports, so none is tested alone.
        reports = [("en", 1)] * 80
        for index in range(15):
            reports += [(f"a{index}", 1)] * first_count
            reports += [(f"b{index}", second_loss)] * second_count
        return reports

    day, night = create_reports(5, 1, 1.1), create_reports(1, 5, 1.1)
    harmed = create_reports(1, 5, 11)
    regression = find_regression([day] * 4 + [night] * 5 + [harmed] * 3)
    assert regression is not None
    assert regression.version == 11


@mark_known_bug("shift-within-pool-pauses-job")
def test_replacement_of_small_locales_is_no_regression():
    regression = find_regression([create_round(9, 0)] * 6 + [create_round(0, 9)] * 3)
    with expect_bug():
        assert regression is None
