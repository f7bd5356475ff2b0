"""Fleets in which an interrupted, out-of-range or noisy score could count as an exact one."""

import numpy as np
import pytest
from msgspec import structs

from rookfl.core.quality.gate import list_gate_failures
from rookfl.core.records.manifest import ClassPlan, StratumPlan
from rookfl.core.records.releases import Gate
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


@mark_known_bug("private-gate-refuses-full-cohort")
def test_private_gate_passes_a_model_that_halves_every_loss():
    job = create_job(SECURE | {"metrics": {"loss": [0, 8]}}, epsilon=1, delta=1e-8)
    devices = []
    for locale, count in ("en", 5640), ("de", 360):
        devices += create_devices(count * 3 // 5, locale, 3.0, 6.0)
        devices += create_devices(count // 5, locale, 3.0) + [(locale, None)] * (count // 5)
    evaluations = [evaluate(job, devices, np.random.default_rng(seed)) for seed in range(3)]
    failures = [list_gate_failures(Gate(), item, job.config) for item in evaluations]
    with expect_bug():
        assert failures == [[]] * 3


@mark_known_bug("private-guard-confirms-harm")
def test_private_guard_keeps_the_reference_of_a_harmed_locale():
    table = SECURE | {"metrics": {"loss": [0, 100], "accuracy": [0, 1]}}
    job, baseline = create_job(table, epsilon=2, min_separation=50), {"loss": 5.0, "accuracy": 0.2}
    devices = [("de", [baseline | {"loss": 20.0}, baseline])] * 160
    devices += [(f"l{index}", [baseline, baseline]) for index in range(7)] * 160
    results = [run_check(job, devices, np.random.default_rng(seed)) for seed in range(20)]
    references = [
        state.references.get("locale=de", state.references["all"])
        for state, regression in results
        if not regression
    ]
    with expect_bug():
        assert [item.version for item in references] == [0] * len(references)


@mark_known_bug("secure-guard-pauses-below-range")
def test_secure_guard_ignores_a_small_change_below_the_range():
    job = create_job(SECURE | {"metrics": {"loss": [3, 12]}})
    _, regression = run_check(job, create_devices(200, "de", 2.525, 2.5), np.random.default_rng(0))
    with expect_bug():
        assert regression is None
