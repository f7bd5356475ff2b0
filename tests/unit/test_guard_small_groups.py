"""The regression guard on small rounds, in which a tested locale has only a few reports."""

import random

import pytest

from testkit.known_bugs import expect_bug, mark_known_bug
from tests.unit.test_guard import find_regression


@pytest.mark.parametrize("seed", range(10))
def test_noise_of_a_locale_with_few_reports_is_no_regression(seed):
    generator = random.Random(seed)

    def draw_reports():
        report_count = generator.randint(15, 53)
        locales = generator.choices(["en", "es", "hi", "sw"], [8, 4, 2, 1], k=report_count)
        losses = [generator.lognormvariate(2, 2) for _ in locales]
        return zip(locales, losses, generator.choices([1, 2, 4], k=report_count), strict=True)

    assert find_regression(draw_reports() for _ in range(100)) is None


def test_harm_to_a_locale_with_few_reports_is_found():
    generator = random.Random(0)

    def draw_reports(factor):
        reports = [("en", 1)] * 45 + [("sw", factor)] * 4
        return [(locale, x * generator.lognormvariate(0, 0.3)) for locale, x in reports]

    regression = find_regression(map(draw_reports, [1] * 10 + [10] * 3))
    assert (regression.locale.split()[0], regression.version) == ("sw", 12)
    # The mean of fewer than `min_metric_group_size` devices is not shown.
    assert regression.value < 2


@pytest.mark.parametrize("other_count", [0, 1, 2])
def test_one_false_report_of_a_small_locale_is_no_regression(other_count):
    reports = [("en", 1)] * 25 + [("sw", 1)] * other_count
    assert find_regression([*reports, ("sw", loss)] for loss in [1] * 5 + [50] * 5) is None


def test_worse_rounds_of_different_small_locales_form_no_series():
    def create_round(worse_locale):
        reports = [(locale, 10 if locale == worse_locale else 1) for locale in ("de", "fr", "sw")]
        return [("en", 1)] * 30 + reports * 2

    assert find_regression(map(create_round, [None] * 5 + ["de", "fr", "sw"] * 2)) is None
    regression = find_regression(map(create_round, [None] * 5 + ["de", "sw", "sw", "sw"]))
    assert (regression.locale.split()[0], regression.version) == ("sw", 8)


@pytest.mark.parametrize("report_counts", [(9, 20), (20, 9)])
def test_locale_near_the_minimum_group_size_keeps_its_series(report_counts):
    def create_round(version):
        count = report_counts[version % 2]
        return [("de", 5 if version >= 4 else 1)] * count + [("en", 1)] * (100 - count)

    regression = find_regression(map(create_round, range(12)))
    assert regression is not None
    assert (regression.last_good_version, regression.version) == (3, 6)


def draw_app_version_rounds(report_counts, locale_count=1, sigma=0):
    """App version 1.0 has a fivefold loss from version 4 on."""
    generator = random.Random(0)
    for version in range(12):
        count = report_counts[version % 2]
        reports = [(5 if version >= 4 else 1, "1.0")] * count + [(1, "2.0")] * (100 - count)
        yield [
            (f"l{index % locale_count}", loss * generator.lognormvariate(0, sigma), 1, app_version)
            for index, (loss, app_version) in enumerate(reports)
        ]


@pytest.mark.parametrize("locale_count", [1, 3])
@pytest.mark.parametrize("report_counts", [(4, 4), (9, 9), (9, 11), (11, 9), (9, 20), (20, 9)])
def test_harm_to_an_app_version_below_the_minimum_group_size_is_found(report_counts, locale_count):
    regression = find_regression(draw_app_version_rounds(report_counts, locale_count))
    assert regression is not None
    assert (regression.last_good_version, regression.version) == (3, 6)
    if report_counts[0] < 10:
        # The mean of fewer than `min_metric_group_size` devices is not shown.
        assert regression.value < 2


@mark_known_bug("guard-misses-small-noisy-group")
def test_harm_to_a_small_noisy_app_version_is_found():
    regression = find_regression(draw_app_version_rounds((9, 9), sigma=1))
    with expect_bug():
        assert regression is not None


def test_one_false_report_of_a_small_app_version_is_no_regression():
    reports = [("en", 1, 1, "2.0")] * 25 + [("en", 1, 1, "1.0")]
    assert find_regression([*reports, ("en", x, 1, "1.0")] for x in [1] * 5 + [50] * 5) is None
