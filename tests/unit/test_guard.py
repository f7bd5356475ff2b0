"""The decisions of the regression guard."""

import math

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from rookfl.core.config import JobConfig
from rookfl.core.quality.guard import advance_trends
from rookfl.core.quality.histograms import create_histograms
from rookfl.core.records.evaluation import add_metric_sums
from rookfl.core.settings.privacy import PrivacyConfig

CONFIG = JobConfig()


def find_regression(rounds, config=CONFIG, metric="loss"):
    """A round is a list of (locale or stratum, value), optionally with weight and app version."""
    trends = {}
    for version, reports in enumerate(rounds):
        histograms = {}
        for report in reports:
            locale, value, weight, app_version = (*report, *(1, "unknown")[len(report) - 2 :])
            stratum = locale if "/" in locale else f"{locale}/0"
            arguments = stratum, weight, {metric: value}, app_version
            add_metric_sums(histograms, create_histograms(config, *arguments))
        trends, regression = advance_trends(config, trends, version, histograms)
        if regression:
            return regression
    return None


def create_rounds(values):
    return [[("en", value)] * 100 for value in values]


@pytest.mark.parametrize("bad_loss", [1.5, 1e6, math.nan, math.inf])
def test_third_worse_round_names_the_last_good_version(bad_loss):
    regression = find_regression(create_rounds([1, 1, bad_loss, bad_loss, 1, *[bad_loss] * 5]))
    assert (regression.last_good_version, regression.version) == (4, 7)


def test_first_worse_version_after_a_fast_improvement_is_not_good():
    regression = find_regression(create_rounds([4, 2, 1, 0.46, 0.9, 1.8, 3.6, 7.2]))
    assert regression.last_good_version == 3


def test_slow_decline_is_measured_from_the_best_level():
    regression = find_regression(create_rounds([1.01**index for index in range(100)]))
    assert regression.last_good_value < 1.1
    assert 2 < regression.value < 2.3


def test_goals_give_the_direction():
    rounds = create_rounds([0.3, 0.1, 0.1, 0.1])
    assert find_regression(rounds) is None
    assert find_regression(rounds, metric="accuracy")
    assert not find_regression(rounds, JobConfig(regression_guard="off"), "accuracy")
    assert not find_regression(rounds, JobConfig(metric_goals={"accuracy": "none"}), "accuracy")
    config = JobConfig(metrics={"recall": (0, 1)}, metric_goals={"recall": "max"})
    assert find_regression(rounds, config, "recall").metric == "recall"
    with pytest.raises(ValueError, match="metrics has no 'recall'"):
        JobConfig(metric_goals={"recall": "max"})


def test_shift_between_locales_is_no_regression():
    counts = [95] * 5 + [5] * 5 + [100] * 5 + [0] * 5
    assert not find_regression([[("en", 1)] * n + [("hi", 9)] * (100 - n) for n in counts])


def test_daily_cycle_within_a_locale_is_no_regression():
    assert not find_regression(create_rounds(2 + 0.5 * np.sin(np.arange(150) * 2 * np.pi / 48)))


@given(st.lists(st.floats(), max_size=10))
def test_a_tenth_of_false_reports_is_no_regression(false_values):
    [honest] = create_rounds([0.004])
    mixed = honest + [("en", value) for value in false_values]
    assert not find_regression([honest] * 2 + [mixed] * 4 + [honest] * 4)


@pytest.mark.parametrize(("device_count", "locale_count"), [(24, 1), (60, 1), (120, 10)])
def test_sampling_noise_is_no_regression(device_count, locale_count):
    generator = np.random.default_rng(0)
    locales = [f"l{index % locale_count}" for index in range(device_count)]

    def draw_reports():
        losses = generator.lognormal(2, 2, device_count)
        weights = np.minimum(32, 1 + generator.lognormal(1.3, 1.3, device_count)).astype(int)
        return zip(locales, losses.tolist(), weights.tolist(), strict=True)

    for _ in range(20):
        assert find_regression(draw_reports() for _ in range(100)) is None


def test_private_job_is_not_paused_by_default():
    assert (
        JobConfig(privacy=PrivacyConfig(epsilon=8, delta=1e-8, round_count=10)).regression_guard
        == "alert"
    )


def create_locale_rounds(values, device_count):
    return [[("en", 0.2)] * (300 - device_count) + [("hi", x)] * device_count for x in values]


@pytest.mark.parametrize(("metric", "bad_value"), [("accuracy", 0.02), ("loss", 0.6)])
def test_regression_of_one_locale_is_named(metric, bad_value):
    rounds = create_locale_rounds([0.2] * 5 + [bad_value] * 5, 15)
    regression = find_regression(rounds, metric=metric)
    assert (regression.locale, regression.last_good_version, regression.version) == ("hi", 4, 7)
    assert (regression.last_good_value, regression.value) == pytest.approx((0.2, bad_value), 1e-3)


@pytest.mark.parametrize(("factor", "is_found"), [(1.24, False), (1.45, True)])
def test_large_locale_has_the_limit_of_the_fleet(factor, is_found):
    rounds = [[("en", 1)] * 800 + [("hi", loss)] * 200 for loss in [1] * 4 + [factor] * 3]
    assert bool(find_regression(rounds)) == is_found


def test_slow_decline_of_one_locale_names_a_version_that_was_good_for_it():
    regression = find_regression(create_locale_rounds(0.2 * 1.02 ** np.arange(100), 30))
    assert regression.locale == "hi"
    assert 1.02**regression.last_good_version < 1.25


def test_rare_locale_raises_no_alarm():
    rounds = [[("en", 1)] * 990 + [("hi", loss)] * 10 for loss in [1, 1, 9, 9, 9, 9]]
    assert find_regression(rounds) is None


@pytest.mark.parametrize(
    ("first_accuracy", "loss_factor", "is_regression"),
    [(0.04, 0.998, False), (0.04, 1.03, True), (0.3, 0.998, True)],
)
def test_low_accuracy_may_fall_while_the_loss_is_at_its_best(
    first_accuracy, loss_factor, is_regression
):
    trends, regressions = {}, []
    for version in range(6):
        accuracy = 0.01 if version else first_accuracy
        values = {"loss": 4.7 * loss_factor**version, "accuracy": accuracy}
        histograms = {}
        for _ in range(100):
            add_metric_sums(histograms, create_histograms(CONFIG, "en/0", 1, values))
        trends, regression = advance_trends(CONFIG, trends, version, histograms)
        regressions.append(regression)
    assert any(regressions) == is_regression


def create_rollout(losses, unit, new_counts):
    """`new_counts` has the devices, of 100, whose app version reports `unit` times the loss."""
    return [
        [("en", loss, 1, "1.0")] * (100 - count) + [("en", unit * loss, 1, "2.0/b")] * count
        for loss, count in zip(losses, new_counts, strict=True)
    ]


@pytest.mark.parametrize("unit", [0.01, 1.44, 40])
@pytest.mark.parametrize("new_counts", [[0, 0, *range(0, 101, 5)], [0] * 3 + [100] * 5])
def test_app_version_with_another_unit_is_no_regression(unit, new_counts):
    new_counts = [*new_counts, 0, 0, 0, 0]
    assert find_regression(create_rollout([2] * len(new_counts), unit, new_counts)) is None


@pytest.mark.parametrize("unit", [0.1, 1, 10])
@pytest.mark.parametrize("new_count", [60, 100])
def test_damage_by_a_new_app_version_is_found_in_any_unit(unit, new_count):
    rounds = create_rollout([2, 2, 2, 3, 3, 3], unit, [0, 0] + [new_count] * 4)
    regression = find_regression(rounds)
    assert (regression.last_good_version, regression.version) == (2, 5)


def test_slow_decline_is_found_across_app_versions():
    rounds = [
        [("en", 1.01**index, 1, str((index + device % 2) // 30)) for device in range(300)]
        for index in range(100)
    ]
    assert find_regression(rounds).value < 2.6


@pytest.mark.parametrize(("metric", "unit"), [("accuracy", 0.1), ("loss", math.nan), ("loss", 1e6)])
def test_unusable_values_of_a_new_app_version_need_a_control_group(metric, unit):
    assert not find_regression(create_rollout([0.5] * 4, unit, [0, 60, 60, 60]), metric=metric)
    regression = find_regression(create_rollout([0.5] * 4, unit, [0, 100, 100, 100]), metric=metric)
    assert regression.last_good_version == 0


def draw_fleet_rounds(sizes, app_versions, get_loss, round_count=8, sigma=0.1):
    """`sizes` has each stratum's reports per app version. `get_loss` takes both and the version."""
    generator = np.random.default_rng(0)
    for version in range(round_count):
        yield [
            (stratum, get_loss(stratum, app, version) * generator.lognormal(0, sigma), 1, app)
            for app in app_versions
            for stratum, size in sizes.items()
            for _ in range(generator.poisson(size))
        ]


MANY_LOCALES = {f"l{index}/0": 14 for index in range(12)}


@pytest.mark.parametrize(
    ("sizes", "version_count", "damaged", "expected_group"),
    [
        ({"en/0": 72, "de/0": 6}, 5, "de/0", "de"),
        (MANY_LOCALES | {"de/0": 11}, 4, "de/0", "de"),
        (MANY_LOCALES | {"de/0": 11}, 12, "de/0", "de"),
        ({"en/0/high": 160, "en/0/low": 20}, 1, "en/0/low", "attributes.tier=low"),
        ({"en/0": 6, "en/3": 60, "hi/3": 20}, 5, "en/0", "link_class=0"),
        ({"en/0": 30, "hi/0": 30}, 12, "7", "app_version=7"),
    ],
)
def test_harm_to_a_large_group_is_found(sizes, version_count, damaged, expected_group):
    def get_loss(stratum, app_version, version):
        return 5 if damaged in (stratum, app_version) and version > 3 else 2

    rounds = draw_fleet_rounds(sizes, list(map(str, range(version_count))), get_loss)
    regression = find_regression(rounds, JobConfig(stratum_attributes=("tier",)))
    assert (regression.locale, regression.version) == (expected_group, 6)
    assert regression.last_good_version in (2, 3)


@pytest.mark.parametrize("sigma", [0.3, 2])
@pytest.mark.parametrize("size", [1, 4, 10])
def test_noise_in_many_small_groups_is_no_regression(size, sigma):
    sizes = {f"l{index}/{link}": size for index in range(6) for link in range(4)}
    rounds = draw_fleet_rounds(sizes, "1234", lambda stratum, *_: 1 + int(stratum[1]), 100, sigma)
    assert find_regression(rounds) is None


def test_small_locale_is_not_pooled_over_app_versions_with_other_units():
    def create_round(new_count):
        counts = {("1.0", 1): 6 - new_count, ("1.1", 1): 6, ("2.0", 40): new_count, ("2.1", 40): 6}
        return [
            (locale, unit, 1, app_version)
            for (app_version, unit), count in counts.items()
            for locale in ["de"] * count + ["en"] * 50
        ]

    assert find_regression(map(create_round, [0, 0, 0, 6, 6, 6, 6])) is None


def test_shift_between_the_locales_of_a_link_class_is_no_regression():
    rounds = [
        [("en/0", 1)] * n + [("hi/0", 9)] * (40 - n) + [("en/3", 1), ("hi/3", 9)] * 200
        for n in [35] * 5 + [5] * 5
    ]
    assert find_regression(rounds) is None


@pytest.mark.parametrize("growth_factor", [1.005, 1.01, 1.018])
def test_jump_after_a_gradual_decline_names_a_version_before_the_decline(growth_factor):
    regression = find_regression(create_rounds([*growth_factor ** np.arange(35), 9, 9, 9]))
    assert growth_factor**regression.last_good_version < 1.2


def test_wide_range_does_not_hide_a_regression():
    config = JobConfig(metrics={"loss": (0, 1e9)})
    assert find_regression(create_rounds([0.4, 0.4, 1, 1, 1]), config).last_good_version == 1


@pytest.mark.parametrize(
    ("metric", "bad_value"), [("loss", 8), ("loss", math.nan), ("accuracy", 0)]
)
def test_harm_to_a_fifth_of_the_devices_is_found_without_a_declared_group(metric, bad_value):
    rounds = [[("en", 0.8)] * 400 + [("en", x)] * 100 for x in [0.8] * 3 + [bad_value] * 8]
    regression = find_regression(rounds, metric=metric)
    assert (regression.last_good_version, regression.version) == (2, 5)
    expected_values = 0.8, CONFIG.metrics[metric][1] if math.isnan(bad_value) else bad_value
    assert (regression.last_good_value, regression.value) == pytest.approx(expected_values)


def draw_minority_rounds(shares, get_factors, sigma, round_count, device_count=400):
    """`shares` is by locale. `get_factors` maps a version to the majority's and the minority's."""
    generator = np.random.default_rng(0)
    for version in range(round_count):
        factors = get_factors(version)
        yield [
            (f"l{index}", 0.01 * 3**index * factors[generator.random() < share] * noise)
            for index, share in enumerate(shares)
            for noise in generator.lognormal(0, sigma, device_count).tolist()
        ]


@pytest.mark.parametrize("shares", [[0.2] * 4, [0.16] * 4, [0.22, 0.22, 0.22, 0]])
def test_harm_to_a_minority_is_found_in_locales_with_different_levels(shares):
    rounds = draw_minority_rounds(shares, lambda version: (1, 10 if version > 3 else 1), 0.3, 8)
    regression = find_regression(rounds)
    assert (regression.locale, regression.last_good_version) == ("the worst devices", 3)


@pytest.mark.parametrize("sigma", [0, 0.5])
@pytest.mark.parametrize("factor", [5, 1e6])
@pytest.mark.parametrize("shares", [[0.1, 0.1], [0.2, 0]])
def test_false_reports_of_a_tenth_of_the_fleet_are_no_regression(shares, factor, sigma):
    def get_factors(version):
        return 1, factor if version % 12 > 7 else 1

    assert find_regression(draw_minority_rounds(shares, get_factors, sigma, 36)) is None


@pytest.mark.parametrize("ratio", [3, 5, 10, 40])
def test_minority_that_hardly_changes_is_no_regression(ratio):
    for get_factors in (
        lambda version: (0.5**version, ratio),
        lambda version: (1, ratio * (1.3 if version > 3 else 1)),
    ):
        assert find_regression(draw_minority_rounds([0.2], get_factors, 0, 8, 2000)) is None


@pytest.mark.parametrize(("device_count", "weight"), [(200, 1), (20, 100)])
def test_change_of_only_the_count_or_the_weight_of_a_minority_is_no_regression(
    device_count, weight
):
    before = [("en", 1, 10)] * 800 + [("en", 20, 10)] * 20
    after = before[:800] + [("en", 20, weight)] * device_count
    assert find_regression([before] * 3 + [after] * 4) is None
