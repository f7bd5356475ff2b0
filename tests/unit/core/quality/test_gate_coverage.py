"""A gate passes only if it has tested each large group, also one without a published mean."""

import math

import numpy as np
import pytest
from msgspec import structs

from rookfl.core.config import JobConfig
from rookfl.core.devices.selection import Candidate
from rookfl.core.quality.gate import find_passing_share, list_gate_failures
from rookfl.core.quality.groups import create_dimensions
from rookfl.core.quality.representation import Participation
from rookfl.core.quality.scores import encode_scores, summarize_scores
from rookfl.core.records.quality import FleetEvaluation, FleetGroup
from rookfl.core.records.releases import Gate

CONFIG = JobConfig(metrics={"loss": (0, 5), "accuracy": (0, 1)})


def create_devices(count, locale="en", app_version="2", losses=(1.0, 2.0)):
    """`losses` has the candidate's and the baseline's. With None, the app lacks that metric."""
    scores = [{"loss": loss} for loss in losses] if losses else [{}, {}]
    member = Candidate(f"{locale}/0", app_version=app_version)
    return [(member, [{"accuracy": 0.5, **item} for item in scores])] * count


def compare_models(devices):
    members, count = [member for member, _ in devices], len(devices)
    dimensions = create_dimensions(CONFIG, "job", members)
    strata = [member.stratum for member in members]
    participation = Participation(strata, [0] * count, dimensions, np.zeros(count), 0)
    reports = [encode_scores(CONFIG, scores) for _, scores in devices]
    metrics = summarize_scores(CONFIG, participation, reports)
    return FleetEvaluation(1, None, device_count=count, metrics=metrics)


def get_failures(evaluation, config=CONFIG, **settings):
    return "; ".join(list_gate_failures(Gate(**settings), evaluation, config))


def compare_with_hidden_version(loss):
    """App version 1 is the locale sw and five devices with `loss`."""
    devices = create_devices(200) + create_devices(12, "sw", "1", (1.9, 2.0))
    evaluation = compare_models(devices + create_devices(5, "en", "1", (loss, 2.0)))
    assert "app_version=1" not in evaluation.metrics["loss"].groups
    return evaluation


def test_hidden_group_is_tested_on_its_own_devices():
    assert "loss with app_version=1" in get_failures(compare_with_hidden_version(5.0))
    assert get_failures(compare_with_hidden_version(1.9)) == ""


@pytest.mark.parametrize(("loss", "expected_share"), [(1.0, 0.15), (2.0, 0.15), (3.0, None)])
def test_named_share_omits_a_group_without_scores_but_no_harmed_one(loss, expected_share):
    declined = [(Candidate("de/0", app_version="2"), [{}, {}])] * 20
    devices = create_devices(165) + create_devices(15, "hi", losses=(loss, 2.0)) + declined
    evaluation = compare_models(devices)
    assert "only 0 of 20" in get_failures(evaluation, min_locale_share=0.11)

    assert find_passing_share(Gate(), evaluation, CONFIG) == expected_share

    assert get_failures(evaluation, min_locale_share=0.14)
    assert get_failures(evaluation, min_locale_share=0.15) == ""
    assert find_passing_share(Gate(min_locale_share=0.15), evaluation, CONFIG) is None


def test_pooled_locale_is_tested_apart_from_its_pool():
    devices = create_devices(200) + create_devices(9, "hi", losses=(0.5, 2.0))
    failures = get_failures(compare_models(devices + create_devices(30, "sw", losses=(2.2, 2.0))))
    assert "loss with locale=sw is worse: its mean is hidden" in failures


def test_stored_tests_do_not_reveal_a_hidden_mean():
    evaluations = map(compare_with_hidden_version, np.linspace(0, 2, 9).tolist())
    assert len({tuple(e.metrics["loss"].hidden_groups["app_version=1"]) for e in evaluations}) == 1


def test_hidden_group_is_tested_with_the_tolerance_of_the_gate():
    evaluation = compare_with_hidden_version(2.5)
    assert "may be over 5% worse" in get_failures(evaluation)
    assert get_failures(evaluation, tolerance=0.05) == ""


def test_result_without_a_test_of_a_hidden_group_is_refused():
    evaluation = compare_with_hidden_version(1.9)
    evaluation.metrics["loss"] = structs.replace(evaluation.metrics["loss"], hidden_groups={})
    assert "repeat the evaluation" in get_failures(evaluation)
    config = structs.replace(CONFIG, metric_goals={"accuracy": "min"})
    assert "repeat the evaluation" in get_failures(compare_with_hidden_version(1.9), config)


@pytest.mark.parametrize("losses", [(60.0, 6.0), (math.nan, math.nan), (None, None)])
@pytest.mark.parametrize("valid_count", [0, 5, 12])
def test_group_with_invalid_values_for_both_models_is_refused(losses, valid_count):
    devices = create_devices(200) + create_devices(valid_count, "sw")
    failures = get_failures(compare_models(devices + create_devices(50, "sw", losses=losses)))
    assert f"on 50 of {50 + valid_count} devices with locale=sw" in failures


def test_metric_that_is_invalid_on_every_device_is_refused():
    evaluation = compare_models(create_devices(100, losses=(60.0, 6.0)))
    assert "loss has valid values on fewer" in get_failures(evaluation)
    assert get_failures(evaluation, metrics=("accuracy",)) == ""


def test_group_with_too_few_valid_values_of_one_metric_is_refused():
    group = create_devices(8, "sw") + create_devices(12, "sw", losses=(60.0, 6.0))
    failures = get_failures(compare_models(create_devices(200) + group))
    assert failures.startswith("loss has valid values on 8 devices with locale=sw")


@pytest.mark.parametrize("upgraded_count", [0, 5, 12])
def test_older_app_without_a_metric_and_a_few_invalid_values_pass(upgraded_count):
    devices = create_devices(200) + create_devices(30, losses=(math.nan, math.nan))
    devices += create_devices(50, "sw", "1", None) + create_devices(upgraded_count, "sw")
    assert get_failures(compare_models(devices)) == ""


@pytest.mark.parametrize("old_count", [0, 7, 10, 50])
def test_older_apps_do_not_exempt_a_group_that_is_large_without_them(old_count):
    devices = create_devices(200) + create_devices(9, "sw", losses=(5.0, 2.0))
    assert get_failures(compare_models(devices + create_devices(old_count, "sw", "1", None)))


@pytest.mark.parametrize(("upgraded_count", "is_refused"), [(0, False), (1, False), (9, True)])
def test_undersampled_group_is_exempt_only_by_its_share_of_the_fleet(upgraded_count, is_refused):
    devices = create_devices(387) + create_devices(upgraded_count, "es", losses=(5.0, 2.0))
    evaluation = compare_models(devices + create_devices(13 - upgraded_count, "es", "1", None))
    assert get_failures(evaluation) == ""
    groups = [FleetGroup("locale=es", 0.25, 13)]
    failures = get_failures(structs.replace(evaluation, underrepresented_groups=groups))
    assert "on 9 devices with locale=es" in failures if is_refused else failures == ""
