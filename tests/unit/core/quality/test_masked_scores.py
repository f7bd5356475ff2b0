"""An evaluation's estimates and its gate, from sums by locale with and without noise."""

import math
import re

import numpy as np
import pytest

from rookfl.core.aggregation.masked_evaluations import add_locale_slices, create_weighted_plan
from rookfl.core.masking.descriptor import MaskingError
from rookfl.core.masking.policy import HolderPolicy
from rookfl.core.privacy.accounting import open_account
from rookfl.core.quality.gate import list_gate_failures
from rookfl.core.quality.masked_scores import list_paired_counts
from rookfl.core.quality.paired_scores import (
    DeviceReport,
    compare_scores,
    find_harmed_groups,
    get_worst_value,
    sum_reports,
)
from rookfl.core.records.manifest import LearningState
from rookfl.core.records.quality import GroupCounts
from rookfl.core.records.releases import Gate
from rookfl.protocol.job_config import convert_job_config
from testkit import virtual_evaluations
from testkit.virtual_evaluations import evaluate_masked

TABLE = {"secure_aggregation": {}, "metrics": {"accuracy": [0, 1]}}
CONFIG = convert_job_config(TABLE)
PRIVATE_CONFIG = convert_job_config(TABLE | {"privacy": {"epsilon": 5, "delta": 1e-10}})
ACCOUNT = open_account(PRIVATE_CONFIG.privacy, has_holder_noise=True)
SMALL_POLICY = HolderPolicy(1, 1, 1)
JOBS = pytest.mark.parametrize(("config", "account"), [(CONFIG, None), (PRIVATE_CONFIG, ACCOUNT)])


def draw_devices(generator, changes, count=1500):
    """`changes` has the candidate's gain by locale. Later locales report less often."""
    devices = []
    for index, (locale, change) in enumerate(changes.items()):
        for _ in range(count):
            baseline = generator.uniform(0.3, 0.7)
            candidate = baseline + change + generator.uniform(-0.05, 0.05)
            scores = [{"accuracy": candidate}, {"accuracy": baseline}]
            devices.append((locale, scores if generator.random() < 0.8 - 0.2 * index else None))
    return devices


def test_sums_give_the_means_and_errors_of_the_values():
    config = convert_job_config(TABLE | {"metrics": {"loss": [-20, 100]}})
    generator = np.random.default_rng(0)
    pairs = generator.normal([3, 5], [1, 2], (400, 2))
    devices = [("en", [{"loss": a}, {"loss": b}]) for a, b in pairs]

    scores = evaluate_masked(config, devices, generator).metrics["loss"].overall

    estimates = scores.candidate, scores.baseline, scores.difference
    for estimate, values in zip(estimates, [*pairs.T, pairs @ [1, -1]], strict=True):
        assert estimate.mean == pytest.approx(values.mean(), abs=1e-4)
        assert estimate.standard_error == pytest.approx(values.std(ddof=1) / 20, rel=0.01)


@JOBS
def test_interval_covers_the_fleet_despite_dropout_by_locale(config, account):
    generator, errors = np.random.default_rng(1), []
    for _ in range(40):
        devices = draw_devices(generator, {"en": 0.1, "hi": 0.0, "sw": -0.1}, 200)
        evaluation = evaluate_masked(config, devices, generator, account, SMALL_POLICY)
        difference = evaluation.metrics["accuracy"].overall.difference
        errors.append(difference.mean / difference.standard_error)
    assert abs(np.mean(errors)) < 0.5
    assert 0.6 < np.std(errors) < 1.3


@JOBS
def test_gate_passes_an_equal_model_and_names_a_harmed_locale(config, account):
    generator, failures = np.random.default_rng(2), []
    for changes in {"en": 0.0, "hi": 0.0, "sw": 0.0}, {"en": 0.05, "hi": 0.05, "sw": -0.05}:
        evaluation = evaluate_masked(config, draw_devices(generator, changes), generator, account)
        failures.append(list_gate_failures(Gate(), evaluation, config))
    assert failures[0] == []
    assert [item.partition(":")[0] for item in failures[1]] == ["accuracy with locale=sw is worse"]


def test_gate_that_noise_makes_unusable_names_a_tolerance_that_separates_models():
    privacy = {"epsilon": 5, "delta": 1e-10, "min_separation": 50}
    config = convert_job_config(TABLE | {"privacy": privacy})
    account, generator = open_account(config.privacy, True), np.random.default_rng(8)
    equal, worse = (
        evaluate_masked(config, draw_devices(generator, changes, 500), generator, account)
        for changes in (dict.fromkeys(["en", "hi"], change) for change in (0.0, -0.05))
    )

    causes = [list_gate_failures(Gate(), item, config)[0] for item in (equal, worse)]

    assert all("too much of the key holders' noise" in cause for cause in causes)
    gates = [Gate(tolerance=float(re.search(r"with tolerance ([\d.]+),", x)[1])) for x in causes]
    assert list_gate_failures(gates[0], equal, config) == []
    assert list_gate_failures(gates[1], worse, config)[0].startswith("accuracy is worse")


@JOBS
def test_gate_refuses_a_candidate_that_fails_on_some_devices(config, account):
    generator = np.random.default_rng(3)
    devices = draw_devices(generator, {"en": 0.1, "hi": 0.1})
    devices += [("hi", [{"accuracy": math.nan}, {"accuracy": 0.5}])] * 100
    evaluation = evaluate_masked(config, devices, generator, account)
    assert "not finite or out of range" in list_gate_failures(Gate(), evaluation, config)[0]


def test_each_kind_of_missing_value_is_counted():
    valid, invalid = {"accuracy": 1.0}, {"accuracy": None}
    pairs = (
        [valid, {"accuracy": 0.0}],
        [{"accuracy": 2}, valid],
        [valid, {}],
        [invalid, {}],
        [{}, {}],
    )
    devices = [("en", pair) for count, pair in enumerate(pairs, 10) for _ in range(count)]

    scores = evaluate_masked(CONFIG, [*devices, ("en", None)], np.random.default_rng(0)).metrics

    assert scores["accuracy"].counts["all"] == GroupCounts(61, 22, 11, 12, 13, 14)
    assert scores["accuracy"].overall.difference.mean == pytest.approx(1)


def test_gate_refuses_if_the_holders_minimum_pools_a_large_locale():
    generator = np.random.default_rng(4)
    devices = draw_devices(generator, {"en": 0.1}) + draw_devices(generator, {"a": 0, "b": 0}, 200)
    evaluation = evaluate_masked(CONFIG, devices, generator)
    assert set(evaluation.metrics["accuracy"].locales) == {"en", "other"}
    assert "min_locale_share" in list_gate_failures(Gate(), evaluation, CONFIG)[0]
    assert list_gate_failures(Gate(min_locale_share=0.2), evaluation, CONFIG) == []


@pytest.mark.parametrize("counts", [{"en": 500}, {"en": 1500, "de": 450}])
def test_few_devices_of_another_locale_do_not_fail_the_gate(counts):
    generator = np.random.default_rng(9)
    for change, is_refused in (0.05, False), (-0.05, True):
        devices = draw_devices(generator, {"sw": 0.05}, counts["en"] // 50)
        for locale, count in counts.items():
            devices += draw_devices(generator, {locale: change if locale == "en" else 0.2}, count)
        failures = list_gate_failures(Gate(), evaluate_masked(CONFIG, devices, generator), CONFIG)
        assert bool(failures) == is_refused
        assert all("is worse" in failure for failure in failures)


def draw_equal_locales(generator, changes, rare_count):
    """Eight locales have 735 invitations each, and 60% of all devices report."""
    devices = []
    for locale, count in [(f"l{index}", 735) for index in range(8)] + [("sw", rare_count)]:
        devices += draw_devices(generator, {locale: changes.get(locale, 0.05)}, count)
    return [(locale, scores if generator.random() < 0.75 else None) for locale, scores in devices]


@JOBS
@pytest.mark.parametrize("rare_count", [120, 240])
def test_rare_locales_take_no_large_locales_slice(config, account, rare_count):
    generator = np.random.default_rng(10)
    for harmed_locale in None, "l0", "l7":
        devices = draw_equal_locales(generator, {harmed_locale: -0.05}, rare_count)
        evaluation = evaluate_masked(config, devices, generator, account)
        failures = [x.partition(":")[0] for x in list_gate_failures(Gate(), evaluation, config)]
        # A private job's refusal may first describe the noise.
        expected = [f"accuracy with locale={harmed_locale} is worse"] * bool(harmed_locale)
        assert failures[-1:] == expected
        scores = evaluation.metrics["accuracy"]
        assert min(x.device_count for x in scores.locales.values()) >= 150
        assert [x.invited_count for x in scores.counts.values()][1:] == [735] * 8 + [rare_count]


def test_overall_interval_covers_the_fleet_if_the_pool_has_part_of_a_locale():
    generator, errors = np.random.default_rng(11), []
    for _ in range(10):
        devices = draw_equal_locales(generator, {"l0": 0.2, "sw": -0.2}, 120)
        scores = evaluate_masked(CONFIG, devices, generator).metrics["accuracy"]
        expected = (735 * (0.2 + 7 * 0.05) - 120 * 0.2) / 6000
        difference = scores.overall.difference
        errors.append((difference.mean - expected) / difference.standard_error)
        assert scores.locales["l0"].difference.mean == pytest.approx(0.2, abs=0.01)
    assert np.abs(errors).max() < 3


@pytest.mark.parametrize("harmed_locale", [None, "l0", "l7"])
def test_gate_is_right_if_no_single_locale_can_fill_the_pool(harmed_locale):
    generator, devices = np.random.default_rng(13), []
    for locale, count in [(f"l{index}", 480) for index in range(8)] + [("sw", 80)]:
        change = -0.05 if locale == harmed_locale else 0.05
        devices += draw_devices(generator, {locale: change}, count)
    failures = list_gate_failures(Gate(), evaluate_masked(CONFIG, devices, generator), CONFIG)
    expected = [f"accuracy with locale={harmed_locale} is worse"] * bool(harmed_locale)
    assert [failure.partition(":")[0] for failure in failures] == expected


@pytest.mark.parametrize("seed", range(30))
def test_each_slice_expects_the_minimum_if_the_cohort_has_enough_devices(seed):
    generator = np.random.default_rng(seed)
    # With a completion rate of 0.5, a slice needs 374 invitations.
    counts = generator.integers(374, 600, generator.integers(2, 12)).tolist()
    rare_count = int(generator.integers(70, 370))
    cells = {(f"l{index}/0", 0): count for index, count in enumerate(counts)}
    plan = create_weighted_plan(CONFIG, LearningState(1.0), cells | {("sw/0", 0): rare_count})

    secure = add_locale_slices(CONFIG, plan, HolderPolicy(), 0).secure

    can_fill_pool = sum(counts) + rare_count >= 373.3 * (len(counts) + 1)
    assert secure.slice_count == len(counts) + can_fill_pool
    if can_fill_pool:
        slice_counts = np.array([*sorted(counts, reverse=True), rare_count], float)
        for index, fraction in enumerate(secure.pooled_fractions):
            slice_counts[[index, -1]] += np.multiply((-1, 1), fraction * slice_counts[index])
        assert slice_counts.min() == pytest.approx(373.2, abs=0.1) == slice_counts[-1]


def test_large_locale_in_a_filled_pool_is_not_represented_by_it():
    generator = np.random.default_rng(12)
    devices = draw_devices(generator, {"en": 0.1}, 1500) + draw_devices(
        generator, {"sw": -0.05}, 200
    )
    failures = list_gate_failures(Gate(), evaluate_masked(CONFIG, devices, generator), CONFIG)
    assert "a locale with 200 of 1700 invited devices has no mean of its own" in failures[0]


@pytest.mark.parametrize("metric", ["accuracy", "loss"])
def test_check_has_the_counts_of_the_plain_guard(metric):
    config = convert_job_config({"secure_aggregation": {}})
    generator = np.random.default_rng(6)
    # An accuracy of 0.01 and a loss of 0.005 are exactly `MIN_RATIO` times one of 0.
    limits = [limit + error for limit in (0.005, 0.01) for error in (-1e-9, 1e-9)]
    values = generator.choice([0, *limits, 0.2, 0.25, 0.9, math.nan, None], (2000, 2))
    devices = [("en", [{} if x is None else {metric: x} for x in pair]) for pair in values]
    reports = [DeviceReport(("all",), compare_scores(config, scores)) for _, scores in devices]

    evaluation = evaluate_masked(config, devices, generator, is_check=True)

    counts, expected = list_paired_counts(evaluation), sum_reports(config, reports)["all"][metric]
    # Masked words do not tell a baseline's NaN from an interruption, so it excuses no failure.
    omitted = [a for a, b in values if b is math.nan and a is not None and a is not math.nan]
    count, worst = len(omitted), get_worst_value(config, metric)
    assert count > 100
    expected = np.subtract(expected, (count, 0, 0, count, 0, count, sum(omitted), count * worst, 0))
    assert counts["all"][metric][:6] == counts["locale=en"][metric][:6] == tuple(expected[:6])
    assert counts["all"][metric][6:] == pytest.approx(expected[6:], rel=0.05)


def test_noise_neither_fakes_nor_hides_a_harmed_locale():
    generator = np.random.default_rng(7)
    for change, expected in (0.0, {}), (-0.2, {"locale=sw": "accuracy"}):
        devices = draw_devices(generator, {"en": 0, "hi": 0, "sw": change})
        evaluation = evaluate_masked(PRIVATE_CONFIG, devices, generator, ACCOUNT, is_check=True)
        groups = list_paired_counts(evaluation)
        del groups["all"]
        assert find_harmed_groups(PRIVATE_CONFIG, groups) == expected


def test_invalid_words_give_no_result(monkeypatch):
    encode = virtual_evaluations.encode_score_words
    monkeypatch.setattr(virtual_evaluations, "get_max_norm", lambda _: math.inf)
    monkeypatch.setattr(
        virtual_evaluations,
        "encode_score_words",
        lambda *arguments: (update := encode(*arguments))._replace(body=update.body + 10**7),
    )
    generator = np.random.default_rng(5)
    with pytest.raises(MaskingError, match="invalid scores"):
        evaluate_masked(CONFIG, draw_devices(generator, {"en": 0}, 50), generator)
