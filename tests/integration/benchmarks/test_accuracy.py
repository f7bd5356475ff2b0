"""The accuracy promise at a third of the full cohort. `benchmarks.accuracy` is the full test."""

import functools

import numpy as np
import pytest
from threadpoolctl import threadpool_limits

from benchmarks.accuracy.cases import CASES
from benchmarks.accuracy.centralized import compute_bayes_accuracy, train_centrally
from benchmarks.accuracy.in_process import run_recipe
from benchmarks.accuracy.metrics import TARGET_GAP, summarize_run
from benchmarks.accuracy.recipes import create_default_recipe
from rookfl.simulator.language import Language
from testkit.cache import ensure_cache_directory

COHORT_SIZE = 2000
ROUND_COUNT = 44


def test_defaults_reach_the_target_and_the_naive_control_does_not():
    case = CASES["default"]
    create_recipe = functools.partial(
        create_default_recipe, COHORT_SIZE, max_cohort_size=COHORT_SIZE
    )
    # The control has the same optimizer, so only the dropout bias can make it fail.
    control = create_recipe(goal_count=COHORT_SIZE // 2, correct_dropout=False)
    with threadpool_limits(1), ensure_cache_directory():
        baseline = train_centrally(case.scenario, "balanced", 0.01, 5000)["test"]
        attempts = run_recipe(case, create_recipe(), ROUND_COUNT, "test")
        control_attempts = run_recipe(case, control, ROUND_COUNT, "test")

    assert np.mean(baseline) > compute_bayes_accuracy(Language(case.scenario.language_seed)) - 1.5
    dropout_rate = np.mean([attempt.dropout_count for attempt in attempts]) / COHORT_SIZE
    assert dropout_rate == pytest.approx(0.4, abs=0.01)
    target = np.mean(baseline) - TARGET_GAP
    assert summarize_run(attempts, baseline).accuracy > target
    assert summarize_run(control_attempts, baseline).accuracy < target
