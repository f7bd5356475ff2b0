"""A regression shows the group and the values that have become worse."""

import pytest

from tests.unit.test_guard import find_regression


@pytest.mark.parametrize("harmed_count", [15, 24, 26])
@pytest.mark.parametrize(
    ("stratum", "app_version", "expected_name"),
    [("de/0", "1", "de"), ("en/0", "2", "app_version=2")],
)
@pytest.mark.parametrize(("metric", "good", "bad"), [("loss", 2, 20), ("accuracy", 0.8, 0.05)])
def test_regression_names_a_group_that_the_overall_mean_omits(
    harmed_count, stratum, app_version, expected_name, metric, good, bad
):
    others = [("en/0", good, 1, "1")] * (100 - harmed_count)
    rounds = [
        [(stratum, x, 1, app_version)] * harmed_count + others for x in [good] * 4 + [bad] * 3
    ]
    regression = find_regression(rounds, metric=metric)
    assert (regression.locale, regression.last_good_version) == (expected_name, 3)
    assert (regression.last_good_value, regression.value) == pytest.approx((good, bad), rel=0.01)


def test_regression_of_all_devices_names_no_group():
    regression = find_regression([("de", x)] * 24 + [("en", x)] * 76 for x in [2] * 4 + [3] * 3)
    assert regression.locale is None
    assert (regression.last_good_value, regression.value) == pytest.approx((2, 3), rel=0.01)
