"""The estimates and weights of an evaluation round."""

from collections import Counter

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st
from msgspec import structs

from rookfl.core.aggregation.evaluation_rounds import EvaluationReceipts, create_evaluation_plan
from rookfl.core.aggregation.planning import compute_weight
from rookfl.core.config import MAX_COHORT_SIZE, JobConfig
from rookfl.core.quality.scores import (
    ScoreSums,
    compute_t_quantile,
    create_score_sums,
    decode_score_sums,
    encode_score_sums,
    summarize_scores,
)
from rookfl.core.records.manifest import LearningState, StratumHistory
from rookfl.storage.state.evaluations import format_evaluation_key, format_receipts_key
from rookfl.storage.state.records import MAX_TRANSACTION_SIZE, encode_record, get_max_value_size

CONFIG = JobConfig(metrics={"loss": (0.0, 100.0)})


def sum_reports(reports, config=CONFIG):
    """Each report is a locale, a weight, and one value per model."""
    sums = ScoreSums()
    for locale, weight, *values in reports:
        scores = [dict.fromkeys(config.metrics, value) for value in values]
        sums.add_sums(create_score_sums(config, f"{locale}/0", weight, scores))
    return sums


def summarize_loss(reports):
    return summarize_scores(CONFIG, sum_reports(reports))["loss"]


@pytest.mark.parametrize(("degrees", "expected"), [(3, 3.182), (9, 2.262), (1000, 1.962)])
def test_t_quantile_matches_the_table(degrees, expected):
    assert compute_t_quantile(degrees) == pytest.approx(expected, abs=0.005)


def test_equal_weights_give_the_paired_t_interval():
    differences = np.arange(10) * 1e-6
    reports = [("en", 7, 9.0 * i + d, 9.0 * i) for i, d in enumerate(differences.tolist())]
    estimate = summarize_loss(reports).overall.difference
    margin = 2.262 * differences.std(ddof=1) / 10**0.5
    assert (estimate.low, estimate.high) == pytest.approx((4.5e-6 - margin, 4.5e-6 + margin), 1e-3)


def test_intervals_cover_the_invited_population_despite_dropout():
    """Equally many devices of two locales are invited. They differ in dropout and in effect."""
    generator, sample_count = np.random.default_rng(0), 500
    rates, effects = {"en": 0.9, "hi": 0.3}, {"en": -0.1, "hi": 0.3, "all": 0.1}
    histories = {f"{name}/0": StratumHistory(1e4, 1e4 * rates[name], 1e4) for name in rates}
    plan = create_evaluation_plan(CONFIG, LearningState(1, histories), dict.fromkeys(histories, 80))
    covered_counts = Counter()
    for _ in range(sample_count):
        reports = []
        for locale, rate in rates.items():
            for baseline in (5 + generator.gamma(2, 2, generator.binomial(80, rate))).tolist():
                weight = compute_weight(
                    CONFIG, plan, f"{locale}/0", int(generator.integers(1, 9)), 0
                )
                candidate = baseline + effects[locale] + generator.laplace(0, 0.4)
                reports.append((locale, weight, candidate, baseline))
        scores = summarize_loss(reports)
        for name, group in (scores.locales | {"all": scores.overall}).items():
            covered_counts[name] += group.difference.low <= effects[name] <= group.difference.high
    coverages = {name: count / sample_count for name, count in covered_counts.items()}
    assert coverages == pytest.approx(dict.fromkeys(effects, 0.95), abs=0.025)


def test_small_groups_and_incomplete_pairs_are_in_no_mean():
    reports = [("en", 1, 2.0, 1.0)] * 10 + [("hi", 1, 50.0, 1.0)] * 9
    scores = summarize_loss([*reports, ("en", 1, 101.0, 9.0), ("en", 1, None, float("nan"))])
    assert scores.locales == {"en": scores.overall}
    assert scores.overall.baseline.mean == pytest.approx(1)
    assert (scores.candidate_invalid_count, scores.baseline_invalid_count) == (2, 1)
    assert summarize_loss([*reports, ("sw", 1, 1.0, 1.0)]).locales["other"].device_count == 10


VALUES = st.floats(0, 100) | st.floats() | st.none()
REPORTS = st.lists(st.tuples(st.sampled_from(["en", "hi"]), st.integers(1, 2**40), VALUES, VALUES))


@given(REPORTS, REPORTS)
def test_result_does_not_depend_on_order_or_checkpoints(first, second):
    config = structs.replace(CONFIG, min_metric_group_size=1)
    merged = sum_reports(reversed(second))
    merged.add_sums(decode_score_sums(encode_score_sums(sum_reports(first))))
    assert summarize_scores(config, merged) == summarize_scores(config, sum_reports(first + second))


def test_largest_records_fit_in_one_transaction():
    config = JobConfig(metrics={f"m{i:031}": (0, 9) for i in range(16)}, min_metric_group_size=1)
    sums = sum_reports([(f"{index:035}", 1, 1.0, 2.0) for index in range(256)], config)
    weights = {2**63 + index: 2**31 for index in range(MAX_COHORT_SIZE)}
    puts = {
        format_evaluation_key("job", 1): encode_record(summarize_scores(config, sums)),
        format_receipts_key("job", 1): encode_record(EvaluationReceipts(1, weights)),
    }
    assert all(len(value) + 1024 < get_max_value_size(key) for key, value in puts.items())
    assert sum(map(len, puts.values())) + 2 * get_max_value_size("") < MAX_TRANSACTION_SIZE
