"""Retention keeps every version that the regression guard can name for a rollback."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from rookfl.core.config import JobConfig, RetentionConfig
from rookfl.core.quality.histograms import create_histograms
from rookfl.core.records.evaluation import add_metric_sums
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.rounds import transitions


def create_record(version):
    return VersionRecord(version, version, "manifest", "model", 1, None, None)


def publish_version(job, loss, device_count=20, **values):
    histograms = {}
    for index in range(device_count):
        values["loss"] = loss * (1 + index / 1000)
        add_metric_sums(histograms, create_histograms(job.config, "en/0", 10, values))
    job = transitions.apply_guard(job, histograms)
    job = transitions.add_version(job, create_record(job.latest.version + 1))
    return transitions.apply_requests(job, 0)


@pytest.mark.parametrize("growth_factor", [1.01, 1.05, 1.5])
def test_last_good_version_keeps_its_model_until_the_guard_is_reset(growth_factor):
    config = JobConfig(retention=RetentionConfig(4, 0), regression_guard="alert")
    job = transitions.create_job("job", "salt", config, create_record(0), 0)
    while job.regression is None:
        job = publish_version(job, growth_factor ** max(0, job.latest.version - 10))
    for _ in range(10):
        job = publish_version(job, 50)
        assert job.retained.has_model(job.regression.last_good_version)
    assert 0 < job.regression.last_good_version < job.first_model_version
    assert transitions.apply_requests(transitions.reset_guard(job), 0).kept_versions == (0,)


def create_alerting_job():
    config = JobConfig(regression_guard="alert")
    return transitions.create_job("job", "salt", config, create_record(0), 0)


@pytest.mark.parametrize("last_inaccurate_version", [8, 9, 10, 20])
def test_regression_of_a_second_metric_keeps_the_last_good_version(last_inaccurate_version):
    job = create_alerting_job()
    for version in range(14):
        accuracy = 0.1 if 4 <= version <= last_inaccurate_version else 0.6
        job = publish_version(job, 1 if version < 9 else 9, accuracy=accuracy)
    assert job.regression.last_good_version == 3
    assert [version for version in range(15) if not job.is_flagged(version)] == [0, 1, 2, 3]


def test_round_without_enough_metrics_does_not_end_a_regression():
    job = create_alerting_job()
    for loss in [1, 9, 9, 9]:
        job = publish_version(job, loss)
    job = publish_version(job, 9, device_count=1)
    assert job.regression.last_good_version == 0
    assert job.is_flagged(4)


@given(st.permutations(range(0, 400, 4)), st.integers(0, 5))
def test_no_version_loses_its_flag(first_versions, added_count):
    job = create_alerting_job()
    for version in first_versions:
        job = transitions.flag_versions(job, version, version + added_count)
    assert all(job.is_flagged(version + added_count) for version in first_versions)
    assert len(job.flagged_ranges) <= 64
    assert job.is_flagged(395) == (added_count >= 3)
