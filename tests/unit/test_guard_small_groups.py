"""The regression guard on small rounds, in which a tested locale has only a few reports."""

import random

import pytest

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
    assert (regression.locale, regression.version) == ("sw", 12)
