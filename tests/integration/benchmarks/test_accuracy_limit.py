"""The generality benchmark's cases that miss their limits."""

import pytest

from benchmarks.generality.cases import generate_cases, omit_link_classes
from benchmarks.generality.centralized import LEARNING_RATES, STEP_COUNT, score_central_training
from benchmarks.generality.regression import MAX_LOSS_POINTS
from benchmarks.generality.report import LIMITS
from benchmarks.generality.runs import run_arm
from testkit.known_bugs import expect_bug, mark_known_bug


@pytest.mark.timeout(1500)
@mark_known_bug("deep-model-misses-accuracy-limit")
def test_deep_model_is_within_the_limit_after_60_rounds():
    (case,) = generate_cases(4409, ["slow-text-1-lstm"])
    # This is one of the baseline's candidates, so the benchmark's own gap is larger.
    baseline = score_central_training(case, "pooled", LEARNING_RATES[-1], STEP_COUNT)["test"]
    run = run_arm(case)
    assert run.accuracy > 0.8 * baseline
    with expect_bug():
        assert baseline - run.accuracy <= LIMITS["pooled_gap"]


@pytest.mark.timeout(900)
@mark_known_bug("two-generated-cases-lost-accuracy", is_deterministic=False)
def test_converged_case_loses_at_most_half_a_point():
    """The case is flat from round 40, and its late versions vary by about 0.15 points."""
    cases = omit_link_classes(generate_cases(6173, ["*"]))
    (case,) = (item for item in cases if item.name == "scale-0-bigram")
    run = run_arm(case, round_count=40)
    assert run.accuracy > 52
    with expect_bug():
        # That is the figure of commit d4def0b in journal/format-6-generality.tsv.
        assert run.accuracy >= 53.86 - MAX_LOSS_POINTS
