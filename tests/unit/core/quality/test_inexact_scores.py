"""Fleets in which an interrupted, out-of-range or noisy score could count as an exact one."""

import math
import re

import numpy as np
import pytest
from msgspec import structs

from rookfl.core.masking.policy import HolderPolicy
from rookfl.core.quality.checks import conclude_check
from rookfl.core.quality.gate import list_gate_failures
from rookfl.core.quality.masked_scores import list_paired_counts
from rookfl.core.records.guard import Check
from rookfl.core.records.manifest import ClassPlan, StratumPlan
from rookfl.core.records.releases import Gate
from rookfl.core.secure.scores import (
    HIGHER,
    LOWER,
    MUCH_HIGHER,
    MUCH_LOWER,
    decode_score_plan,
    encode_score_words,
)
from testkit import virtual_evaluations
from testkit.known_bugs import expect_bug, mark_known_bug
from tests.unit.core.quality.test_verdict_properties import (
    JOBS,
    SECURE,
    TABLE,
    create_job,
    evaluate,
    run_check,
)


def create_devices(count, locale, candidate_loss, baseline_loss=None):
    """Without `baseline_loss`, the devices are interrupted before the baseline."""
    baseline = {} if baseline_loss is None else {"loss": baseline_loss}
    return [(locale, [{"loss": candidate_loss}, baseline])] * count


@pytest.mark.parametrize("name", ["plain", "secure"])
@pytest.mark.parametrize("interrupted_count", [48, 104])
def test_gate_refuses_a_group_whose_devices_are_mostly_interrupted(name, interrupted_count):
    devices = create_devices(360, "en", 1.9, 2.0) + create_devices(interrupted_count, "de", 8.0)
    devices += create_devices(120 - interrupted_count, "de", 1.9, 2.0)
    evaluation = evaluate(JOBS[name], devices, np.random.default_rng(0))

    failures = list_gate_failures(Gate(), evaluation, JOBS[name].config)

    expected = ["only 16 of 120 invited devices with locale=de scored both models"]
    assert failures == (expected if interrupted_count == 104 else [])


@pytest.mark.parametrize("name", ["secure", "private"])
def test_masked_means_represent_interrupted_devices(name):
    devices = create_devices(1000, "en", 1.5, 2.0) + create_devices(300, "de", 7.0, 6.0)
    devices += create_devices(700, "de", 7.0)
    covered = []
    for seed in range(20):
        scores = evaluate(JOBS[name], devices, np.random.default_rng(seed)).metrics["loss"].overall
        for estimate, expected in (scores.baseline, 4.0), (scores.difference, 0.25):
            covered.append(estimate.low - 1e-3 <= expected <= estimate.high + 1e-3)
        assert scores.difference.mean > 0
    assert np.mean(covered) >= 0.9


@pytest.mark.parametrize("interrupted_weight", [64, 256])
def test_masked_means_represent_interrupted_devices_with_other_weights(
    monkeypatch, interrupted_weight
):
    create_plan = virtual_evaluations.masked_evaluations.create_weighted_plan

    def create_uneven_plan(*arguments):
        plan = create_plan(*arguments)
        classes = {"en/0": (1000, 128), "de/0": (8, 128), "fr/0": (8, interrupted_weight)}
        strata = {k: StratumPlan.from_classes({0: ClassPlan(*x)}) for k, x in classes.items()}
        return structs.replace(plan, strata=strata)

    monkeypatch.setattr(
        virtual_evaluations.masked_evaluations, "create_weighted_plan", create_uneven_plan
    )
    devices = create_devices(1000, "en", 2.0, 2.0) + create_devices(8, "de", 6.0, 6.0)
    devices += create_devices(8, "fr", 6.0)
    add_slices = virtual_evaluations.masked_evaluations.add_locale_slices

    def add_pooled_slice(*arguments):
        plan = add_slices(*arguments)
        secure = structs.replace(plan.secure, slice_count=2, slice_locales=("en", "other"))
        return structs.replace(plan, secure=secure)

    monkeypatch.setattr(
        virtual_evaluations.masked_evaluations, "add_locale_slices", add_pooled_slice
    )
    scores = evaluate(JOBS["secure"], devices, np.random.default_rng(0)).metrics["loss"]
    assert scores.overall.baseline.mean == pytest.approx(2 + 4 * 16 / 1016, abs=1e-3)


def test_baseline_beyond_the_better_bound_keeps_its_value():
    job = create_job(TABLE | {"metrics": {"loss": [2, 12]}})
    devices = create_devices(140, "en", 3.8, 4.0) + create_devices(60, "en", 2.1, 1.0)
    evaluation = evaluate(job, devices, None)
    assert evaluation.metrics["loss"].overall.difference.mean == pytest.approx(0.19)
    assert "is worse" in list_gate_failures(Gate(), evaluation, job.config)[0]


def test_baseline_beyond_the_widened_range_counts_as_invalid():
    devices = create_devices(200, "en", 3.0, 4.0) + create_devices(1, "en", 3.0, -1e300)
    scores = evaluate(JOBS["plain"], devices, None).metrics["loss"]
    assert (scores.baseline_invalid_count, scores.overall.difference.mean) == (1, -1)


GATED_JOB = create_job(SECURE | {"metrics": {"loss": [0, 8]}}, epsilon=1, delta=1e-8)


def evaluate_halved_loss(seed, cohort_size=6000, failure_share=0.0):
    """The candidate gives NaN on `failure_share` of a locale with 6% of the devices."""
    devices = []
    for locale, count in ("en", cohort_size * 94 // 100), ("de", cohort_size * 6 // 100):
        failure_count = round((locale == "de") * failure_share * count * 3 / 5)
        devices += create_devices(count * 3 // 5 - failure_count, locale, 3.0, 6.0)
        devices += create_devices(failure_count, locale, math.nan, 6.0)
        devices += create_devices(count // 5, locale, 3.0) + [(locale, None)] * (count // 5)
    return evaluate(GATED_JOB, devices, np.random.default_rng(seed))


@mark_known_bug("private-gate-refuses-full-cohort")
def test_private_gate_passes_a_model_that_halves_every_loss():
    evaluations = map(evaluate_halved_loss, range(3))
    failures = [list_gate_failures(Gate(), item, GATED_JOB.config) for item in evaluations]
    with expect_bug():
        assert failures == [[]] * 3


def test_private_gate_refuses_failures_that_the_noise_of_a_small_locale_could_hide():
    for seed in range(10):
        evaluation = evaluate_halved_loss(seed, failure_share=0.06)
        [failure] = list_gate_failures(Gate(), evaluation, GATED_JOB.config)
        assert "not finite or out of range" in failure


def test_each_remedy_for_a_noisy_failure_count_lets_a_better_model_pass():
    config, pass_count = GATED_JOB.config, 0
    for seed in range(5):
        evaluation = evaluate_halved_loss(seed)
        [failure] = list_gate_failures(Gate(), evaluation, config)
        size, tolerance = re.search(r"cohort_size to (\d+), .* tolerance (.*)\)", failure).groups()
        assert list_gate_failures(Gate(tolerance=float(tolerance)), evaluation, config) == []
        assert list_gate_failures(Gate(tolerance=float(tolerance) - 0.002), evaluation, config)
        pass_count += not list_gate_failures(Gate(), evaluate_halved_loss(seed, int(size)), config)
    assert pass_count >= 4


def test_remedy_for_a_noisy_overall_count_also_decides_each_locale():
    config, pass_count = GATED_JOB.config, 0
    for seed in range(5):
        devices = create_devices(1000, "en", 1.0, 6.0) + create_devices(200, "de", 1.0, 6.0)
        evaluation = evaluate(GATED_JOB, devices, np.random.default_rng(seed))
        [failure] = list_gate_failures(Gate(), evaluation, config)
        assert "of the devices: the key holders' noise" in failure
        size, tolerance = re.search(r"cohort_size to (\d+), .* tolerance (.*)\)", failure).groups()
        assert list_gate_failures(Gate(tolerance=float(tolerance)), evaluation, config) == []
        devices *= math.ceil(int(size) / len(devices))
        evaluation = evaluate(GATED_JOB, devices, np.random.default_rng(seed))
        pass_count += not list_gate_failures(Gate(), evaluation, config)
    assert pass_count >= 4


def test_remedy_for_a_noisy_count_allows_for_the_slices_of_pooled_locales():
    def evaluate_cohort(cohort_size, seed):
        devices = create_devices(cohort_size * 2 // 5, "en", 1.0, 7.0)
        for index in range(20):
            devices += create_devices(cohort_size * 3 // 100, f"l{index}", 1.0, 7.0)
        generator, policy = np.random.default_rng(seed), HolderPolicy(1, 10, 1)
        return virtual_evaluations.evaluate_masked(config, devices, generator, account, policy)

    config, account = create_job(SECURE | {"metrics": {"loss": [0, 8]}}, epsilon=1.7, delta=1e-8)
    pass_count = 0
    for seed in range(5):
        [failure] = list_gate_failures(Gate(), evaluate_cohort(400, seed), config)
        size = int(re.search(r"cohort_size to (\d+)", failure)[1])
        pass_count += not list_gate_failures(Gate(), evaluate_cohort(size, seed), config)
    assert pass_count >= 4


GUARDED_TABLE = SECURE | {"metrics": {"loss": [0, 100], "accuracy": [0, 1]}}
NOISY_JOB = create_job(GUARDED_TABLE, epsilon=2, min_separation=50)
BASELINE = {"loss": 5.0, "accuracy": 0.2}


def create_locales(harmed_count, other_loss=5.0, size=160):
    """Of eight locales, `harmed_count` devices of one have four times the loss."""
    devices = [("de", [BASELINE | {"loss": 20.0}, BASELINE])] * harmed_count
    scores = [BASELINE | {"loss": other_loss}, BASELINE]
    devices += [("de", scores)] * (size - harmed_count)
    return devices + [(f"l{index}", scores) for index in range(7)] * size


def check_version(job, state, version, devices, seed=0):
    evaluation = evaluate(job, devices, np.random.default_rng(seed), is_check=True)
    state = structs.replace(state, check=Check(version, version, 1.0, 0))
    return conclude_check(job.config, state, list_paired_counts(evaluation), version)


@pytest.mark.parametrize("harmed_count", [160, 40])
def test_private_guard_keeps_the_reference_of_a_harmed_locale(harmed_count):
    devices = create_locales(harmed_count)
    results = [run_check(NOISY_JOB, devices, np.random.default_rng(seed)) for seed in range(20)]
    states = [state for state, regression in results if not regression]
    references = [state.references.get("locale=de", state.references["all"]) for state in states]
    assert [item.version for item in references] == [0] * len(references)
    for state in states:
        assert "cannot compare version 20 with version 0" in state.alert.summary
        assert "raise cohort_size" in state.alert.summary
        assert state.alert.group in str(state.alert)
        assert state.alert.group not in state.alert.summary


def test_improvement_of_other_locales_keeps_an_anchor_for_an_undecided_one():
    for seed in range(5):
        state, _ = run_check(NOISY_JOB, create_locales(80, 4.5), np.random.default_rng(seed))
        reference = state.references["locale=de"]
        assert (reference.version, reference.anchor_version) == (20, 0)
        assert state.check.uses_anchors


def test_larger_cohort_decides_what_the_noise_has_hidden():
    state, _ = run_check(NOISY_JOB, create_locales(0), np.random.default_rng(0))
    repeated_state, _ = check_version(NOISY_JOB, state, 40, create_locales(0), seed=1)
    assert (repeated_state.alert.previous_version, repeated_state.alert.version) == (0, 40)

    _, regression = check_version(NOISY_JOB, state, 40, create_locales(600, size=600))
    assert (regression.locale, regression.last_good_version) == ("de", 0)
    state, regression = check_version(NOISY_JOB, state, 40, create_locales(0, 2.0, size=600))
    assert (regression, state.alert) == (None, None)
    assert {item.version for item in state.references.values()} == {40}


def test_noise_alert_of_the_pool_ends_once_its_locales_have_slices():
    def create_fleet(size):
        sizes = {"en": 1200} | {f"l{index}": size for index in range(6)}
        return [(name, [BASELINE] * 2) for name, count in sizes.items() for _ in range(count)]

    state, _ = run_check(NOISY_JOB, create_fleet(20), np.random.default_rng(0))
    assert state.alert.group == "locale=other"
    state, regression = check_version(NOISY_JOB, state, 40, create_fleet(600))
    assert (regression, state.alert) == (None, None)


def test_regression_of_all_devices_names_no_version_that_an_undecided_check_passed():
    state, _ = run_check(NOISY_JOB, create_locales(0), np.random.default_rng(0))
    _, regression = check_version(NOISY_JOB, state, 40, create_locales(160, 20.0))
    assert (regression.locale, regression.last_good_version) == (None, 0)


def test_private_guard_with_little_noise_confirms_an_equal_model_without_an_alert():
    job = create_job(GUARDED_TABLE, epsilon=5)
    # No device reports the accuracy, so its counts are only noise.
    devices = [(f"l{index}", [{"loss": 5.0}] * 2) for index in range(4)] * 450
    for seed in range(10):
        state, regression = run_check(job, devices, np.random.default_rng(seed))
        assert (regression, state.alert) == (None, None)
        assert {state.references[f"locale=l{index}"].version for index in range(4)} == {20}


NARROW_JOB = create_job(SECURE | {"metrics": {"loss": [3, 12]}})
# The devices of each are on both sides of the minimum. Each pair is a candidate and a baseline.
SLIGHTLY_WORSE = create_devices(100, "de", 2.525, 2.5) + create_devices(100, "de", 5.05, 5.0)
PARTLY_HARMED = create_devices(120, "de", 2.475, 2.5) + create_devices(80, "de", 8.0, 4.0)


@pytest.fixture
def installed_apps(monkeypatch):
    """Release 0.6.0 compares the two sums with their offset also if the lower one is negative."""

    def encode_words(descriptor, weight, scores, generator):
        update = encode_score_words(descriptor, weight, scores, generator)
        plan = decode_score_plan(descriptor)
        (low, high), offset = plan.metric_ranges["loss"], plan.ratio_offsets["loss"]
        if max((item["loss"] - low) / (high - low) for item in scores) + offset <= 0:
            update.body[[MUCH_HIGHER, MUCH_LOWER]] = update.body[[HIGHER, LOWER]]
        return update

    monkeypatch.setattr(virtual_evaluations, "encode_score_words", encode_words)


def find_regression(devices):
    return run_check(NARROW_JOB, devices, np.random.default_rng(0))[1]


def test_secure_guard_ignores_a_small_change_below_the_range():
    assert find_regression(create_devices(200, "de", 2.525, 2.5)) is None
    assert find_regression(SLIGHTLY_WORSE) is None
    assert find_regression(PARTLY_HARMED)


@pytest.mark.usefixtures("installed_apps")
def test_sums_refute_large_changes_of_installed_apps_below_the_range():
    baselines = np.random.default_rng(0).normal(2.5, 0.1, 200)
    devices = [("de", [{"loss": 1.01 * loss}, {"loss": loss}]) for loss in baselines]
    assert find_regression(devices) is None
    assert find_regression(devices[:150] + create_devices(50, "de", 3.2, 2.5))
    improved = create_devices(200, "en", 2.475, 2.5)
    assert find_regression(improved + create_devices(200, "de", 8.0, 4.0)).value > 5


@mark_known_bug("installed-apps-overstate-changes-below-range")
@pytest.mark.usefixtures("installed_apps")
@pytest.mark.parametrize(("devices", "expected"), [(SLIGHTLY_WORSE, False), (PARTLY_HARMED, True)])
def test_secure_guard_judges_installed_apps_on_both_sides_of_the_minimum(devices, expected):
    regression = find_regression(devices)
    with expect_bug():
        assert bool(regression) == expected
