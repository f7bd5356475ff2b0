import pytest
from hypothesis import given
from hypothesis import strategies as st

from rookfl.core.config import JobConfig
from rookfl.core.records.evaluation import add_metric_sums, create_metric_sums, summarize_metrics

CONFIG = JobConfig(metrics={"score": (-2.0, 6.0)}, min_metric_group_size=3)
REPORTS = st.lists(
    st.tuples(st.sampled_from("abcd"), st.integers(1, 4096 * 32), st.floats(-10, 10)), max_size=14
)


def summarize_reports(*shards):
    total = {}
    for reports in shards:
        sums = {}
        for stratum, weight, value in reports:
            add_metric_sums(sums, create_metric_sums(CONFIG, stratum, weight, {"score": value}))
        add_metric_sums(total, sums)
    return summarize_metrics(CONFIG, total)


@given(REPORTS, st.integers(0, 14))
def test_result_is_independent_of_order_and_shards(reports, index):
    assert summarize_reports(reports[::-1]) == summarize_reports(reports[:index], reports[index:])


@given(REPORTS)
def test_mean_includes_every_device_and_no_small_group_can_be_derived(all_reports):
    included = [report for report in all_reports if -2 <= report[2] <= 6]
    evaluation = summarize_reports(all_reports)
    if len(included) < 3:
        assert evaluation == {}
        return
    summary = evaluation["score"]
    total = sum(weight * value for _, weight, value in included)
    assert summary.mean == pytest.approx(total / sum(r[1] for r in included), abs=1e-7)
    group_sizes = [group.device_count for group in summary.strata.values()]
    assert min(group_sizes) >= 3
    assert sum(group_sizes) == summary.device_count == len(included)


def test_empty_range_is_refused():
    with pytest.raises(ValueError, match=r"metrics.loss is \[1, 1\]"):
        JobConfig(metrics={"loss": (1, 1)})
