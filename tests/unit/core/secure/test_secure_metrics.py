"""The weights of a secure round's metrics."""

from collections import Counter

import numpy as np
import pytest

from rookfl.coordinator.dashboard.series import summarize_version
from rookfl.core.aggregation.planning import create_plan
from rookfl.core.secure.tail import TAIL_UNIT, split_tail
from rookfl.core.versions import publication
from rookfl.core.versions.verification import verify_version
from rookfl.simulator.virtual.flat_updates import encode_vector
from rookfl.simulator.virtual.masking import VirtualMaskedSum
from testkit.known_bugs import expect_bug, mark_known_bug
from testkit.masking import create_parameters
from tests.unit.core.aggregation.in_process_job import SECURE, InProcessJob

VALUES = np.ones(1, np.float32)
PARAMETERS = create_parameters(1, has_metric_factors=True)


def publish_losses(job, groups, example_counts=None):
    """Each group is a stratum, its invited count, its completed count and its loss."""
    config, parent, round_id = job.config, job.latest, job.manifest.round_id + 1
    invited_counts = Counter({stratum: count for stratum, count, *_ in groups})
    plan = create_plan(config, job.manifest.learning_state, invited_counts)
    generator = np.random.default_rng(round_id)
    total = VirtualMaskedSum(config, plan, job.manifest, job.model, round_id, generator)
    for stratum, _, completed_count, loss in groups:
        for index in range(completed_count):
            key = f"{total.report_count:032x}"
            example_count = example_counts[stratum] if example_counts else 1 + index % 4
            total.add_delta(key, key, VALUES, stratum, example_count, {"loss": loss})
    inputs = {"round_id": round_id, "config": config, "plan": plan, "total": total.total}
    inputs |= {"unmasking": total.create_unmasking(), "entries": total.entries.values()}
    job.set_latest(publication.derive_version(parent.record, parent.blobs, **inputs))
    blobs = parent.blobs | job.latest.blobs
    assert verify_version(job.latest.record, parent.record, blobs).is_rederived
    return job.manifest.evaluation["loss"].mean


@pytest.mark.parametrize("settings", [{}, {"population_shares": {"locale": {"de": 0.6}}}], ids=str)
def test_mean_does_not_favor_a_small_locale(settings):
    job = InProcessJob({"w": VALUES}, 1000, **SECURE, **settings)
    mean = publish_losses(job, [("de/0", 200, 200, 4), ("en/0", 800, 800, 2)])
    assert mean == pytest.approx(0.2 * 4 + 0.8 * 2, abs=0.01)


@mark_known_bug("secure-metrics-cap-example-counts")
def test_mean_counts_more_examples_than_an_update_does():
    job = InProcessJob({"w": VALUES}, 1000, **SECURE)
    groups = [("en/0", 500, 500, 1), ("en/1", 500, 500, 5)]
    mean = publish_losses(job, groups, {"en/0": 1000, "en/1": 10})
    with expect_bug():
        assert mean == pytest.approx((1000 + 5 * 10) / 1010, abs=0.02)


def test_mean_corrects_the_dropout_of_earlier_rounds():
    job = InProcessJob({"w": VALUES}, 1000, **SECURE)
    groups = [("de/0", 200, 160, 4), ("en/0", 400, 360, 1), ("en/3", 400, 120, 3)]
    publish_losses(job, groups)
    assert publish_losses(job, groups) == pytest.approx(0.2 * 4 + 0.4 * 1 + 0.4 * 3, abs=0.02)


@pytest.mark.parametrize("completed_count", [120, 480])
def test_only_the_mean_of_a_round_without_history_is_marked_as_uncorrected(completed_count):
    job = InProcessJob({"w": VALUES}, 1000, **SECURE)
    groups = [("en/0", 500, 480, 1), ("en/3", 500, completed_count, 3)]
    expected = np.average([1, 3], weights=[480, completed_count])
    assert publish_losses(job, groups) == pytest.approx(expected, abs=0.02)
    assert job.manifest.evaluation["loss"].is_uncorrected is True
    record = job.latest.record
    summary = summarize_version(record, job.latest.blobs[record.manifest_digest])
    assert summary.parent_metrics["loss"].is_uncorrected is True
    job.roll_back()
    assert publish_losses(job, groups) == pytest.approx(2, abs=0.03)
    assert not job.manifest.evaluation["loss"].is_uncorrected


def sum_losses(losses, generator, metric_factor=4096):
    tails = (
        encode_vector(PARAMETERS, VALUES, VALUES, 0, 12, {"loss": x}, generator, metric_factor).tail
        for x in losses
    )
    return split_tail(sum(tails).tolist(), PARAMETERS.metric_ranges).metrics["loss"]


def test_two_sums_whose_metric_weights_differ_by_one_device_do_not_reveal_its_value():
    generator = np.random.default_rng(0)
    losses, errors = generator.uniform(1, 5, 150), []
    for index in range(9):
        first, second = (sum_losses(x, generator) for x in (losses, np.delete(losses, index)))
        estimate = 100 * (first.total - second.total) / (first.weight - second.weight)
        errors.append(abs(estimate - losses[index]))
    assert np.median(errors) > losses.std() / 4


@pytest.mark.parametrize(("metric_factor", "fraction"), [(0, 1 / 16), (1024, 1 / 4), (2**40, 1)])
def test_device_bounds_its_metric_factor(metric_factor, fraction):
    weight = sum_losses([1.0], np.random.default_rng(0), metric_factor).weight
    assert 0.8 <= weight / (TAIL_UNIT * fraction) <= 1


@mark_known_bug("secure-sums-have-no-subgroups")
def test_first_mean_corrects_its_dropout():
    job = InProcessJob({"w": VALUES}, 1000, **SECURE)
    mean = publish_losses(job, [("en/0", 500, 480, 1), ("en/3", 500, 120, 3)])
    with expect_bug():
        assert mean == pytest.approx(2, abs=0.02)
