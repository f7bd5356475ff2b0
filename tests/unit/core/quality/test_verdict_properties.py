"""The gate and the guard on seeded fleets with interrupted, failing, missing and noisy scores.

Harm is refused, equal models are not flagged, and the 95% intervals cover the truth.
"""

import math
from collections import defaultdict
from typing import NamedTuple

import numpy as np
import pytest
from msgspec import UNSET, structs

from rookfl.core.devices.selection import Candidate
from rookfl.core.masking.policy import HolderPolicy
from rookfl.core.privacy.accounting import open_account
from rookfl.core.quality import paired_scores
from rookfl.core.quality.checks import conclude_check
from rookfl.core.quality.gate import list_gate_failures
from rookfl.core.quality.groups import create_dimensions
from rookfl.core.quality.masked_scores import list_paired_counts
from rookfl.core.quality.representation import Participation
from rookfl.core.quality.scores import encode_scores, summarize_scores
from rookfl.core.records.guard import Check, GuardState, Reference
from rookfl.core.records.manifest import ClassPlan, StratumPlan
from rookfl.core.records.quality import ALL_DEVICES, FleetEvaluation
from rookfl.core.records.releases import Gate
from rookfl.protocol.job_config import convert_job_config
from testkit import virtual_evaluations
from testkit.virtual_evaluations import evaluate_masked

LOCALES = "en", "de", "hi", "sw"
DEVICE_COUNT, SEED_COUNT, BASELINE_LOSS = 1600, 30, 2.0
TABLE = {"metrics": {"loss": [0, 10]}, "regression_guard": "pause"}
SECURE = TABLE | {"secure_aggregation": {}}


class Job(NamedTuple):
    config: object
    account: object = None


def create_job(table, **privacy):
    config = convert_job_config(
        table | ({"privacy": {"delta": 1e-10} | privacy} if privacy else {})
    )
    return Job(config, config.privacy and open_account(config.privacy, has_holder_noise=True))


JOBS = {
    "plain": create_job(TABLE),
    "secure": create_job(SECURE),
    "private": create_job(SECURE, epsilon=8),
    "noisy": create_job(SECURE, epsilon=2, min_separation=50),
}


def draw_devices(generator, get_candidate):
    """`get_candidate` returns the candidate's metrics for a locale and the baseline's loss.

    An interrupted device aborts during the candidate, or lacks the baseline's metrics.
    """
    interruption_rate = generator.choice([0, 0.2, 0.4, 0.4])
    missing_rate, missing = generator.choice([0, 0.12]), generator.choice([{}, {"loss": math.nan}])
    devices = []
    for index in range(DEVICE_COUNT):
        locale, loss = LOCALES[index % len(LOCALES)], BASELINE_LOSS + generator.uniform(-0.5, 0.5)
        scores = [get_candidate(locale, loss + generator.uniform(-0.1, 0.1)), {"loss": loss}]
        if generator.random() < missing_rate:
            scores = [missing, missing]
        if generator.random() < interruption_rate:
            scores = [scores[0], {}] if generator.random() < 0.5 else None
        devices.append((locale, scores))
    return devices


def evaluate(job, devices, generator, is_check=False):
    config = job.config
    if config.secure_aggregation:
        policy = HolderPolicy(1, 1, 1)
        return evaluate_masked(config, devices, generator, job.account, policy, is_check)
    strata = [f"{locale}/0" for locale, _ in devices]
    participation = Participation(
        strata,
        [0] * len(devices),
        create_dimensions(config, "job", [Candidate(stratum, True) for stratum in strata]),
        np.array([0.5 if scores else math.nan for _, scores in devices]),
        silent_count=0,
    )
    reports = [scores and encode_scores(config, scores) for _, scores in devices]
    metrics = summarize_scores(config, participation, reports)
    return FleetEvaluation(1, None, device_count=sum(map(bool, reports)), metrics=metrics)


def run_check(job, devices, generator):
    """Return the guard's next state, and the regression if any."""
    config = job.config
    if config.secure_aggregation:
        sums = list_paired_counts(evaluate(job, devices, generator, is_check=True))
    else:
        reports = [
            paired_scores.DeviceReport(
                (ALL_DEVICES, f"locale={locale}"), paired_scores.compare_scores(config, scores)
            )
            for locale, scores in devices
            if scores
        ]
        sums = paired_scores.sum_reports(config, reports)
    state = GuardState(references={ALL_DEVICES: Reference(0, 0)}, check=Check(20, 20, 1.0, 0))
    return conclude_check(config, state, sums, 20)


def create_candidates(generator):
    def scale(factor, share=1.0, locales=LOCALES, otherwise=1.0):
        def get_candidate(locale, loss):
            is_affected = locale in locales and generator.random() < share
            if is_affected and factor is None:
                return {}
            return {"loss": loss * (factor if is_affected else otherwise)}

        return get_candidate

    gate_candidates = {
        "equal": scale(1),
        "better": scale(0.7),
        "worse in a locale": scale(1.08, locales=["sw"], otherwise=0.9),
        "raises": scale(None, 0.15, otherwise=0.7),
        "diverges": scale(math.nan, 0.03, otherwise=0.7),
    }
    guard_candidates = {
        "equal": scale(1),
        "much worse": scale(4, 0.4),
        "raises": scale(None, 0.45),
    }
    return gate_candidates, guard_candidates


@pytest.mark.parametrize("name", JOBS)
def test_gate_refuses_harm_and_its_intervals_cover_the_truth(name):
    job, pass_counts, is_covered = JOBS[name], defaultdict(int), []
    for seed in range(SEED_COUNT):
        generator = np.random.default_rng(seed)
        for kind, get_candidate in create_candidates(generator)[0].items():
            evaluation = evaluate(job, draw_devices(generator, get_candidate), generator)
            pass_counts[kind] += not list_gate_failures(Gate(), evaluation, job.config)
            if factor := {"equal": 1, "better": 0.7}.get(kind):
                scores = evaluation.metrics["loss"]
                for group in filter(None, [scores.overall, *scores.locales.values()]):
                    estimates = group.candidate, group.baseline, group.difference
                    for estimate, truth in zip(estimates, (factor, 1, factor - 1), strict=True):
                        is_covered.append(estimate.low <= truth * BASELINE_LOSS <= estimate.high)
    assert len(is_covered) >= 6 * SEED_COUNT
    assert np.mean(is_covered) >= 0.92
    assert max(pass_counts[k] for k in ("worse in a locale", "raises", "diverges")) <= 1, (
        pass_counts
    )
    # With noise, a gate cannot prove that a model is good enough, unless it is clearly better.
    good_kinds = {"private": ["better"], "noisy": []}.get(name, ["equal", "better"])
    assert all(pass_counts[kind] >= 0.85 * SEED_COUNT for kind in good_kinds), pass_counts


@pytest.mark.parametrize("name", JOBS)
def test_guard_finds_harm_and_flags_no_equal_model(name):
    job, regression_counts, advance_count = JOBS[name], defaultdict(int), 0
    for seed in range(SEED_COUNT):
        generator = np.random.default_rng(seed)
        for kind, get_candidate in create_candidates(generator)[1].items():
            state, regression = run_check(job, draw_devices(generator, get_candidate), generator)
            regression_counts[kind] += regression is not None
            advance_count += kind == "equal" and state.references[ALL_DEVICES].version == 20
            assert not regression or min(regression.value, regression.last_good_value) >= 0
    assert regression_counts.pop("equal") == 0
    assert advance_count >= 0.9 * SEED_COUNT
    assert name == "noisy" or set(regression_counts.values()) == {SEED_COUNT}, regression_counts


def test_noise_of_small_locales_is_no_regression_and_hides_no_harm_to_all():
    generator = np.random.default_rng(0)
    for loss, expected in [(5.0, False)] * 20 + [(9.0, True)] * 3:
        devices = [(f"l{index % 8}", [{"loss": loss}, {"loss": 5.0}]) for index in range(1280)]
        assert (run_check(JOBS["noisy"], devices, generator)[1] is not None) == expected


@pytest.mark.parametrize("name", ["plain", "secure"])
def test_check_ranks_values_beyond_the_range(name):
    table = (SECURE if name == "secure" else TABLE) | {"metrics": {"loss": [3, 12]}}
    job, generator = create_job(table), np.random.default_rng(0)
    for pair, expected in ((2.7, 3.1), False), ((12.1, 11.9), False), ((6, 2.7), True):
        devices = [("en", [{"loss": loss} for loss in pair])] * 200
        assert (run_check(job, devices, generator)[1] is not None) == expected


def test_gate_counts_devices_whose_baseline_is_better_than_the_range():
    job = create_job(TABLE | {"metrics": {"loss": [3, 12]}})
    devices = [("en", [{"loss": 4.9}, {"loss": 5.0}])] * 300
    devices += [("en", [{"loss": 6.0}, {"loss": 2.8}])] * 100
    assert "is worse" in list_gate_failures(Gate(), evaluate(job, devices, None), job.config)[0]


def test_interrupted_devices_are_represented_like_dropouts():
    """Only the harmed locale is interrupted, and its omission would hide the harm overall."""
    devices = [("en", [{"loss": 1.0}, {"loss": 2.0}])] * 400
    devices += [("hi", [{"loss": 3.0}, {"loss": 2.0}]), ("hi", [{"loss": 3.0}, {}])] * 200
    scores = evaluate(JOBS["plain"], devices, None).metrics["loss"]
    assert scores.overall.difference.mean == pytest.approx(0, abs=0.02)


def test_private_mean_omits_the_weights_of_slow_devices_without_a_value(monkeypatch):
    create_plan = virtual_evaluations.masked_evaluations.create_weighted_plan

    def create_uneven_plan(*arguments):
        plan = create_plan(*arguments)
        weights = {"en/0": 64, "fr/0": 192}
        strata = {k: StratumPlan.from_classes({0: ClassPlan(500, w)}) for k, w in weights.items()}
        return structs.replace(plan, strata=strata)

    monkeypatch.setattr(
        virtual_evaluations.masked_evaluations, "create_weighted_plan", create_uneven_plan
    )
    job = create_job(SECURE, epsilon=500)
    devices = [("en", [{"loss": 1.0}] * 2)] * 500 + [("fr", [{}, {}])] * 500
    # The key holders' minimum puts both locales into one slice.
    arguments = np.random.default_rng(0), job.account, HolderPolicy(1, 600, 1)
    scores = evaluate_masked(job.config, devices, *arguments).metrics["loss"]
    assert set(scores.locales) == {"other"}
    assert scores.overall.candidate.mean == pytest.approx(1, abs=0.2)


def test_private_gate_ignores_a_metric_that_no_device_reports():
    job = create_job(SECURE | {"metrics": {"loss": [0, 10], "accuracy": [0, 1]}}, epsilon=8)
    devices = [(locale, [{"loss": 1.0}, {"loss": 2.0}]) for locale in LOCALES] * 500
    for seed in range(5):
        evaluation = evaluate(job, devices, np.random.default_rng(seed))
        assert list_gate_failures(Gate(), evaluation, job.config) == []


def test_noised_counts_without_a_stored_deviation_give_no_verdict():
    job, generator = JOBS["private"], np.random.default_rng(0)
    devices = [("en", [{"loss": 1.0}, {"loss": 2.0}])] * 1000
    evaluation = evaluate(job, devices, generator, is_check=True)
    scores = evaluation.metrics["loss"]
    counts = {k: structs.replace(item, noise_deviation=UNSET) for k, item in scores.counts.items()}
    metrics = {"loss": structs.replace(scores, counts=counts)}
    stored = structs.replace(evaluation, metrics=metrics, is_private=True)
    assert "repeat it" in list_gate_failures(Gate(), stored, job.config)[0]
    assert list_paired_counts(stored) == {}
