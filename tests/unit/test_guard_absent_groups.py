"""The regression guard with groups that leave, shrink, grow or update their app."""

import pytest

from rookfl.core.config import JobConfig, RetentionConfig
from rookfl.core.quality.histograms import create_histograms
from rookfl.core.records.evaluation import add_metric_sums
from rookfl.core.rounds import transitions
from rookfl.storage.state.records import decode_job, encode_record
from testkit.known_bugs import expect_bug, mark_known_bug
from tests.unit.test_guard import find_regression
from tests.unit.test_guard_secure import find_regression as find_secure_regression
from tests.unit.test_last_good_version import create_record


def create_round(german_loss, german_count=30, app_version="1"):
    german, english = ("de", german_loss, 1, app_version), ("en", 2, 1, app_version)
    return [german] * german_count + [english] * (100 - german_count)


HEALTHY, HARMED, OFFLINE = create_round(2), create_round(20), create_round(20, 0)


def run_rounds(rounds, job=None):
    config = JobConfig(retention=RetentionConfig(4, 0), regression_guard="alert")
    job = job or transitions.create_job("job", "salt", config, create_record(0), 0)
    for reports in rounds:
        histograms = {}
        for locale, loss, weight, app_version in reports:
            arguments = f"{locale}/0", weight, {"loss": loss, "accuracy": 0.5}, app_version
            add_metric_sums(histograms, create_histograms(config, *arguments))
        job = transitions.apply_guard(job, histograms)
        job = transitions.add_version(job, create_record(job.latest.version + 1))
        job = decode_job(encode_record(transitions.apply_requests(job, 0)))
    return job


@pytest.mark.parametrize("german_count", [8, 30])
@pytest.mark.parametrize("worse_count", [1, 2])
@pytest.mark.parametrize("offline_count", [1, 12])
def test_series_continues_after_an_absence(german_count, worse_count, offline_count):
    healthy, harmed = create_round(2, german_count), create_round(20, german_count)
    job = run_rounds([healthy] * 4 + [harmed] * worse_count + [OFFLINE] * offline_count)
    assert job.regression is None
    job = run_rounds([harmed] * (3 - worse_count), job)
    assert job.regression is not None
    assert job.regression.last_good_version == 3
    assert job.retained.has_model(3)


def test_only_the_recovery_of_an_absent_locale_ends_its_regression():
    job = run_rounds([HEALTHY] * 4 + [HARMED] * 3 + [OFFLINE] * 3)
    assert [version for version in range(11) if job.is_flagged(version)] == [*range(4, 11)]
    job = run_rounds([HEALTHY], job)
    assert job.regression is None
    assert job.flagged_ranges == ((4, 9),)


def test_single_report_of_a_harmed_locale_does_not_end_its_regression():
    rounds = [create_round(2, 5)] * 4 + [create_round(20, 5)] * 3 + [create_round(20, 1)]
    assert run_rounds(reports[:30] for reports in rounds).is_flagged(8)


def test_series_of_an_absent_locale_does_not_affect_other_groups():
    harmed_english = [("en", 20, 1, "1")] * 100
    job = run_rounds([HEALTHY] * 4 + [HARMED] * 2 + [OFFLINE] * 4 + [harmed_english] * 2)
    assert job.regression is None
    assert run_rounds([harmed_english], job).regression.last_good_version == 9


def test_recovered_locale_starts_a_new_series():
    job = run_rounds([HEALTHY] * 4 + [HARMED] * 2 + [OFFLINE] * 8 + [HEALTHY] + [HARMED] * 2)
    assert job.regression is None
    assert not job.retained.has_model(3)
    assert run_rounds([HARMED], job).regression.last_good_version == 14


def test_series_of_a_retired_locale_expires():
    job = run_rounds([HEALTHY] * 4 + [HARMED] * 3 + [OFFLINE])
    assert job.regression is not None
    job = run_rounds([OFFLINE], transitions.add_version(job, create_record(7 + 5000)))
    assert job.regression is None
    assert not job.retained.has_model(3)


@pytest.mark.parametrize("german_count", [30, 100])
@pytest.mark.parametrize("worse_count", [1, 2, 4])
def test_app_update_does_not_end_a_series(german_count, worse_count):
    rounds = [create_round(2, german_count)] * 4 + [create_round(20, german_count)] * worse_count
    job = run_rounds(rounds + [create_round(20, german_count, "2")] * 2)
    assert job.regression is not None
    assert job.regression.last_good_version == 3
    assert run_rounds([create_round(2, german_count, "2")], job).regression is None


@pytest.mark.parametrize("stratum", ["de/0", "en/1"])
@pytest.mark.parametrize(
    ("healthy_count", "harmed_counts"), [(24, [8, 8, 8]), (8, [24, 24, 24]), (24, [24, 8, 24])]
)
def test_group_keeps_its_past_across_the_minimum_group_size(stratum, healthy_count, harmed_counts):
    rounds = [[(stratum, 2)] * healthy_count] * 4 + [[(stratum, 20)] * n for n in harmed_counts]
    regression = find_regression(own + [("en", 2)] * (100 - len(own)) for own in rounds)
    assert regression is not None
    assert (regression.last_good_version, regression.version) == (3, 6)


@pytest.mark.parametrize(("first_count", "second_count"), [(8, 24), (24, 8)])
def test_outdated_reference_of_another_size_hides_no_harm(first_count, second_count):
    rounds = [create_round(20, first_count)] * 3
    regression = find_regression(rounds + [create_round(2, second_count)] * 8 + rounds)
    assert regression is not None
    assert (regression.last_good_version, regression.version) == (10, 13)


@pytest.mark.parametrize("german_count", [8, 24])
def test_new_unit_during_a_shift_between_other_locales_is_no_regression(german_count):
    before = [("de", 2, 1, "1")] * 24 + [("hi", 6, 1, "1")] * 76
    after = [("de", 5 * 2, 1, "2")] * german_count + [("en", 5 * 1, 1, "2")] * 76
    assert find_regression([before] * 4 + [after] * 6) is None


@mark_known_bug("app-version-crossing-group-size-loses-history")
def test_app_version_keeps_its_past_across_the_minimum_group_size():
    others = [("en", 2, 1, "1")] * 76
    healthy, harmed = [("en", 2, 1, "2")] * 24 + others, [("en", 20, 1, "2")] * 8 + others
    regression = find_regression([healthy] * 4 + [harmed] * 6)
    with expect_bug():
        assert regression is not None


@mark_known_bug("unmeasured-version-is-named-last-good")
def test_harm_that_starts_during_an_absence_is_not_in_the_last_good_version():
    regression = find_regression([HEALTHY] * 4 + [OFFLINE] * 3 + [HARMED] * 3)
    assert regression.version == 9
    with expect_bug():
        assert regression.last_good_version == 3


@mark_known_bug("unmeasured-version-is-named-last-good")
def test_series_of_a_secure_job_continues_after_an_absence():
    healthy, harmed, offline = (13, 0), (13, 13), (0, 0)
    assert find_secure_regression([healthy] * 3 + [harmed] * 3)
    regression = find_secure_regression([healthy] * 3 + [harmed] * 2 + [offline, harmed])
    with expect_bug():
        assert regression
