"""The guard's groups that pool small locales."""

import pytest

from rookfl.core.config import JobConfig
from rookfl.core.quality.histograms import create_histograms
from rookfl.core.records.evaluation import add_metric_sums
from rookfl.core.records.manifest import VersionRecord
from rookfl.core.rounds import transitions
from rookfl.storage.state.records import decode_job, encode_record
from testkit.known_bugs import expect_bug, mark_known_bug
from tests.unit.test_guard import find_regression


def create_round(first_count, second_count, factor=1, values=(0.1, 0.7), english_factor=1):
    """Five small locales have `first_count` reports each, and five have `second_count`."""
    reports = [("en", 0.4 * english_factor)] * 40
    for index in range(5):
        reports += [(f"a{index}", factor * values[0])] * first_count
        reports += [(f"b{index}", factor * values[1])] * second_count
    return reports


@pytest.mark.parametrize(
    ("metric", "values"), [("loss", (0.1, 0.7)), ("loss", (0.1, 9)), ("accuracy", (0.9, 0.01))]
)
def test_shift_between_small_locales_is_no_regression(metric, values):
    day, night = create_round(9, 1, values=values), create_round(1, 9, values=values)
    assert find_regression(([day] * 6 + [night] * 8) * 2, metric=metric) is None


@pytest.mark.parametrize("harm", [{"factor": 1.5}, {"english_factor": 2}])
def test_harm_that_begins_with_a_shift_is_found(harm):
    regression = find_regression([create_round(9, 2)] * 6 + [create_round(2, 9, **harm)] * 3)
    assert (regression.last_good_version, regression.version) == (5, 8)


def test_harm_after_a_shift_is_found():
    rounds = [create_round(9, 2)] * 6 + [create_round(2, 9)] * 4 + [create_round(2, 9, 10)] * 3
    regression = find_regression(rounds)
    assert (regression.last_good_version, regression.version) == (9, 12)


def test_mix_is_stored_in_the_job_record():
    config, histograms = JobConfig(), {}
    for locale, loss in create_round(9, 2):
        add_metric_sums(histograms, create_histograms(config, f"{locale}/0", 1, {"loss": loss}))
    record = VersionRecord(0, 0, "", "", 0, None, None)
    job = transitions.apply_guard(transitions.create_job("job", "", config, record, 0), histograms)
    assert list(job.metric_trends["loss"].pool_mixes) == ["other"]
    assert decode_job(encode_record(job)).metric_trends == job.metric_trends


@mark_known_bug("replaced-small-locales-pause-job")
def test_replacement_of_small_locales_is_no_regression():
    regression = find_regression([create_round(9, 0)] * 6 + [create_round(0, 9)] * 3)
    with expect_bug():
        assert regression is None
