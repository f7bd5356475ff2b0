"""The generality benchmark's case that is furthest behind centralized training."""

import pytest

from benchmarks.generality.cases import generate_cases
from benchmarks.generality.centralized import LEARNING_RATES, STEP_COUNT, score_central_training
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
