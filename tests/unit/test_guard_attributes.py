"""The guard's tests of attribute values that are spread over locales and app versions."""

import numpy as np
import pytest

from rookfl.core.config import JobConfig
from rookfl.core.quality.histograms import create_histograms
from rookfl.core.records.evaluation import add_metric_sums
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.rounds import transitions
from rookfl.storage.state.records import JOB_PREFIX, decode_job, encode_record, get_max_value_size
from testkit.known_bugs import expect_bug, mark_known_bug
from tests.unit.test_guard import draw_fleet_rounds, find_regression

CONFIG = JobConfig(stratum_attributes=("tier",))


def create_sizes(locale_count, high_count, low_count):
    return {
        f"l{index}/0/{tier}": count
        for index in range(locale_count)
        for tier, count in [("high", high_count), ("low", low_count)]
    }


@pytest.mark.parametrize(("metric", "factor"), [("loss", 10), ("accuracy", 0.1)])
@pytest.mark.parametrize("sizes", [(6, 24, 6), (12, 20, 3), (20, 142, 7)])
def test_harm_to_an_attribute_value_in_many_locales_is_found(sizes, metric, factor):
    def get_value(stratum, _, version):
        is_harmed = stratum.endswith("low") and version > 3
        return (0.5 if stratum.startswith("l1") else 0.4) * (factor if is_harmed else 1)

    rounds = draw_fleet_rounds(create_sizes(*sizes), ["1"], get_value)
    regression = find_regression(rounds, CONFIG, metric)
    assert (regression.locale, regression.version) == ("attributes.tier=low", 6)
    assert regression.last_good_version in (2, 3)
    assert regression.value / regression.last_good_value == pytest.approx(factor, rel=0.2)


def test_shift_between_the_small_locales_of_an_attribute_value_is_no_regression():
    def create_round(low_locales):
        counts = {f"l{index}/0/high": 40 for index in range(8)}
        counts |= {f"l{index}/0/low": 8 for index in low_locales}
        return [(s, 1 if s < "l4" else 9) for s, count in counts.items() for _ in range(count)]

    rounds = map(create_round, [range(4)] * 5 + [range(4, 8)] * 5)
    assert find_regression(rounds, CONFIG) is None


def test_improvement_of_only_the_other_devices_is_no_regression():
    def get_loss(stratum, _, version):
        return 8 if stratum.endswith("low") else 8 * 0.7**version

    rounds = draw_fleet_rounds(create_sizes(6, 40, 5), ["1"], get_loss, 15)
    assert find_regression(rounds, CONFIG) is None


@pytest.mark.parametrize("sigma", [0.1, 0.7, 2])
def test_noise_in_a_pooled_attribute_value_is_no_regression(sigma):
    def get_loss(stratum, *_):
        return 1 + int(stratum[1])

    rounds = draw_fleet_rounds(create_sizes(6, 20, 3), ["1"], get_loss, 200, sigma)
    assert find_regression(rounds, CONFIG) is None


def create_update_rounds(later_app_versions):
    """The app versions change in the round in which the harm to `tier=low` begins."""
    return [
        [
            (stratum, loss, 1, app_version)
            for app_version in app_versions
            for stratum, loss in [("en/0/high", 1)] * 90 + [("en/0/low", low_loss)] * 15
        ]
        for app_versions, low_loss in [(["1.8", "1.9"], 1)] * 4 + [(later_app_versions, 10)] * 4
    ]


def test_new_app_version_keeps_the_references_of_an_attribute_value():
    regression = find_regression(create_update_rounds(["1.10", "1.8", "1.9"]), CONFIG)
    assert (regression.locale, regression.last_good_version) == ("attributes.tier=low", 3)


@pytest.mark.parametrize("app_version", ["1.8", "1.9"])
def test_retired_app_version_keeps_the_references_of_an_attribute_value(app_version):
    regression = find_regression(create_update_rounds([app_version]), CONFIG)
    assert (regression.locale, regression.last_good_version) == ("attributes.tier=low", 3)


@pytest.mark.parametrize(
    ("stratum", "expected_group"), [("en/0/low", "attributes.tier=low"), ("de/0/high", "de")]
)
def test_slow_decline_of_a_group_is_found_while_app_versions_retire(stratum, expected_group):
    rounds = [
        [
            (*report, 1, str(app_version))
            for app_version in range(index // 5, index // 5 + 4)
            for report in [("en/0/high", 1)] * 90 + [(stratum, 1.02**index)] * 8
        ]
        for index in range(90)
    ]
    assert find_regression(rounds, CONFIG).locale == expected_group


@pytest.mark.parametrize("unit", [1, 0.1])
def test_harm_to_an_app_version_in_many_locales_is_found(unit):
    rounds = [
        [
            (f"l{index}", loss, 1, app_version)
            for index in range(6)
            for app_version, loss in [("2.0", 2)] * 46 + [("1.0", unit * old_loss)] * 4
        ]
        for old_loss in [2] * 4 + [20] * 4
    ]
    regression = find_regression(rounds)
    assert (regression.locale, regression.last_good_version) == ("app_version=1.0", 3)


def test_shift_between_the_small_locales_of_an_app_version_is_no_regression():
    rounds = [
        [
            (f"l{index}", 1 if index < 4 else 9, 1, app_version)
            for index in range(8)
            for app_version in ["2.0"] * 40 + ["1.0"] * 6 * (index in old_locales)
        ]
        for old_locales in [range(4)] * 5 + [range(4, 8)] * 5
    ]
    assert find_regression(rounds) is None


def test_harm_to_small_app_versions_is_not_taken_for_another_unit():
    def create_round(loss, major):
        low_reports = [("en/0/low", loss, 1, f"{major}.{index % 4}") for index in range(24)]
        return [("en/0/high", 2, 1, "2.0")] * 276 + low_reports

    regression = find_regression([create_round(2, 1)] * 4 + [create_round(20, 1)] * 4, CONFIG)
    assert (regression.locale, regression.last_good_version) == ("attributes.tier=low", 3)
    assert find_regression([create_round(2, 1)] * 4 + [create_round(20, 3)] * 4, CONFIG) is None


def test_harm_in_two_steps_is_not_taken_for_another_unit():
    rounds = [
        [("en/0/high", 2, 1, "2.0")] * 276
        + [("en/0/low", loss, 1, f"1.{index % 4}") for index in range(24)]
        for loss in [2] * 4 + [2.8] + [20] * 4
    ]
    regression = find_regression(rounds, CONFIG)
    assert (regression.locale, regression.last_good_version) == ("attributes.tier=low", 3)


@pytest.mark.parametrize(
    ("locale_count", "counts", "majority_count"), [(11, (10, 20, 20), 0), (6, (4, 1), 270)]
)
def test_harm_to_an_app_version_that_is_pooled_or_dominates_its_locales_is_found(
    locale_count, counts, majority_count
):
    def create_round(loss):
        return [("en", 2, 1, "1")] * majority_count + [
            (f"l{index}", 2 if app_version else loss, 1, str(app_version))
            for index in range(locale_count)
            for app_version, count in enumerate(counts)
            for _ in range(count)
        ]

    regression = find_regression(map(create_round, [2] * 4 + [4.5] * 4))
    assert (regression.locale, regression.last_good_version) == ("app_version=0", 3)


def test_noisy_app_version_does_not_keep_a_unit_that_it_joined_by_chance():
    def create_round(new_losses):
        reports = [(1, "1.0")] * 100 + [(loss, "2.0") for loss in new_losses]
        return [
            (f"en/0/{tier}", x, 1, version) for tier in ("high", "low") for x, version in reports
        ]

    rounds = map(create_round, [[], [0.1, 0.1, 0.1, 9, 9], *[[5] * 200] * 4])
    assert find_regression(rounds, CONFIG) is None


def test_harm_to_an_app_version_that_is_alone_in_its_locales_is_found():
    rounds = [
        [("en", 2, 1, "2.0")] * 276 + [(f"l{index % 6}", loss, 1, "1.0") for index in range(24)]
        for loss in [2] * 4 + [20] * 4
    ]
    regression = find_regression(rounds)
    assert (regression.locale, regression.last_good_version) == ("app_version=1.0", 3)


def draw_isolated_rounds(sizes_by_round, get_value, seed=0):
    """App version 1.0 is alone in its locales. `get_value` takes a locale's index and a version."""
    generator = np.random.default_rng(seed)
    for version, sizes in enumerate(sizes_by_round):
        yield [("en", 0.4, 1, "2.0")] * 400 + [
            (f"l{index}", get_value(index, version) * generator.lognormal(0, 0.1), 1, "1.0")
            for index, size in enumerate(sizes)
            for _ in range(generator.binomial(2 * size, 0.5))
        ]


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("metric", "factors"),
    [
        ("loss", [1] * 4 + [10] * 4),
        ("accuracy", [1] * 4 + [0.1] * 4),
        ("loss", 1.06 ** np.arange(30)),
    ],
)
def test_harm_to_an_isolated_group_is_found_while_its_locales_vary(metric, factors, seed):
    def get_value(index, version):
        return (0.3 + 0.03 * index) * factors[version]

    rounds = draw_isolated_rounds([[3] * 9] * len(factors), get_value, seed)
    assert find_regression(rounds, metric=metric).locale == "app_version=1.0"


@pytest.mark.parametrize("metric", ["loss", "accuracy"])
@pytest.mark.parametrize("night_size", [0, 1])
def test_shift_between_the_locales_of_an_isolated_group_is_no_regression(night_size, metric):
    sizes = [4] * 5 + [night_size] * 5
    sizes_by_round = ([sizes] * 6 + [[2] * 10] * 6 + [sizes[::-1]] * 6) * 2
    rounds = draw_isolated_rounds(sizes_by_round, lambda index, _: 0.1 if index < 5 else 0.7)
    assert find_regression(rounds, metric=metric) is None


@pytest.mark.parametrize("locale", ["ta-in", "te-in"])
@pytest.mark.parametrize(("min_size", "other_size"), [(0, 1), (1, 0)])
def test_shift_between_locales_with_one_short_hash_is_no_regression(locale, min_size, other_size):
    """The CRCs of bg and te-in have the same low 12 bits."""

    def create_round(bulgarian_count, indian_count):
        reports = [("bg", 0.1)] * bulgarian_count + [(locale, 0.7)] * indian_count
        reports += [("de", 0.7), ("fr", 0.7)] * other_size
        return [("en", 0.4, 1, "2.0")] * 200 + [(*report, 1, "1.0") for report in reports]

    rounds = [create_round(9, min_size)] * 6 + [create_round(min_size, 9)] * 8
    assert find_regression(rounds) is None


@pytest.mark.parametrize("attribute_count", [1, 3])
def test_harm_to_a_spread_value_is_found_among_many_values(attribute_count):
    config = JobConfig(stratum_attributes=("a", "b", "c")[-attribute_count:])

    def create_round(loss):
        for index in range(8):
            for value in range(30):
                values = [(value + step * index) % 30 for step in (2, 1, 0)][-attribute_count:]
                stratum = "/".join([f"l{index}/0", *map(str, values)])
                yield from [(stratum, loss if value == 9 else 1)] * 2

    regression = find_regression(map(create_round, [1] * 2 + [10] * 3), config)
    assert (regression.locale, regression.last_good_version) == ("attributes.c=9", 1)


def test_harm_to_noisy_small_app_versions_is_not_taken_for_another_unit():
    rounds = [
        [("en/0/high", loss, 1, "2.0") for loss in (0.5, 2)] * 138
        + [("en/0/low", factor * x, 1, f"1.{index}") for index in range(6) for x in (0.5, 2)] * 2
        for factor in [1] * 4 + [20] * 4
    ]
    regression = find_regression(rounds, CONFIG)
    assert (regression.locale, regression.last_good_version) == ("attributes.tier=low", 3)


def test_app_version_that_returns_with_another_unit_is_no_regression():
    rounds = [
        [
            (stratum, unit, 1, app_version)
            for app_version, unit in units.items()
            for stratum in ["en/0/high"] * 90 + ["en/0/low"] * 15
        ]
        for units in [{"1.8": 1, "1.9": 1}] * 2 + [{"1.9": 1}] * 2 + [{"1.8": 0.02, "1.9": 1}] * 6
    ]
    assert find_regression(rounds + rounds[2:4] * 2, CONFIG) is None


def test_references_of_the_most_pools_fit_in_the_job_record():
    names = "abcd"
    config = JobConfig(
        stratum_attributes=tuple("xyz"),
        metrics=dict.fromkeys(names, (0, 100)),
        metric_goals=dict.fromkeys(names, "min"),
    )
    histograms = {}
    for index in range(32 * 33):
        stratum = f"l{index // 33}/0" + f"/{index % 33}" * 3
        add_metric_sums(histograms, create_histograms(config, stratum, 1, dict.fromkeys(names, 1)))
    record = VersionRecord(0, 0, "", "", 0, None, None)
    job = transitions.apply_guard(transitions.create_job("job", "", config, record, 0), histograms)
    assert len(job.metric_trends["a"].references) == 128
    assert len(encode_record(job)) < get_max_value_size(JOB_PREFIX) / 2
    assert decode_job(encode_record(job)).metric_trends == job.metric_trends


def test_noisy_app_versions_leave_a_unit_that_one_round_has_merged():
    def create_round(new_losses):
        reports = [(1, "1.0")] * 30 + [(loss, "2.0") for loss in new_losses]
        return [
            (f"en/0/{tier}", x, 1, version) for tier in ("high", "low") for x, version in reports
        ]

    rounds = map(create_round, [[0.1, 0.1, 0.1, 9, 9] * 3, *[[5] * 30] * 4])
    assert find_regression(rounds, CONFIG) is None


@pytest.mark.parametrize(
    "strata", [["nl/0/high"] * 15, [f"l{index}/0/low" for index in range(6)] * 3]
)
def test_group_that_alone_changes_its_unit_is_no_regression(strata):
    rounds = [
        [(f"l{index}/0/high", 2, 1, "1.0") for index in range(6)] * 40
        + [(stratum, loss, 1, app_version) for stratum in strata]
        for loss, app_version in [(0.8, "1.0")] * 4 + [(6.4, "2.0")] * 4
    ]
    assert find_regression(rounds, CONFIG) is None


def create_group_update_rounds(updated_losses):
    """Only `tier=low` installs app version 2.0, with which it reports `updated_losses`."""
    return [
        [(f"l{index}/0/high", 2, 1, "1.0") for index in range(6)] * 40
        + [(f"l{index}/0/low", loss, 1, app_version) for index in range(6)] * 4
        for loss, app_version in [(0.8, "1.0")] * 4 + [(loss, "2.0") for loss in updated_losses]
    ]


def test_harm_to_a_group_that_is_alone_in_its_unit_is_found():
    regression = find_regression(create_group_update_rounds([6.4] + [20] * 3), CONFIG)
    # Version 4 is the first in its unit, so the guard need not confirm it as good.
    assert (regression.last_good_version, regression.version) in [(3, 7), (4, 7)]


@mark_known_bug("new-unit-in-one-group-pauses-job")
def test_new_unit_that_matches_the_level_of_other_devices_is_no_regression():
    regression = find_regression(create_group_update_rounds([2.4] * 4), CONFIG)
    with expect_bug():
        assert regression is None
