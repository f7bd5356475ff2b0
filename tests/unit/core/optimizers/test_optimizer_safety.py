"""What the default optimizer must never do to a model, through the cluster's `core` functions."""

import numpy as np
import pytest

from rookfl.core.config import AdaptiveConfig, JobConfig
from rookfl.core.optimizer_interface import StepInput
from rookfl.core.optimizers.dispatch import create_optimizer
from rookfl.core.records.evaluation import MetricSummary
from rookfl.core.records.manifest import decode_manifest
from rookfl.core.records.migrations import upgrade_config
from rookfl.core.versions.publication import create_initial_version
from rookfl.core.versions.rollback import derive_rollback
from rookfl.core.versions.verification import verify_version
from testkit.formats import downgrade_config
from testkit.optimizer_steps import compute_step
from tests.unit.core.builders import publish_updates
from tests.unit.core.optimizers.bigram_job import (
    BEST_ACCURACY,
    BigramJob,
    create_converged_model,
    create_random_model,
    get_model,
)


@pytest.mark.parametrize("deviation", [0.001, 0.2, 2.0])
def test_any_initial_scale_trains_beside_an_unused_mask(deviation):
    mask = np.tril(np.ones((8, 8), np.float32)) / 2
    job = BigramJob(create_random_model(deviation) | {"unused": mask}, update_count=12)
    assert job.train_rounds(80)[-1] > BEST_ACCURACY - 2
    assert np.array_equal(get_model(job.version)["unused"], mask)


@pytest.mark.parametrize("update_count", [1, 3, 40])
def test_converged_model_keeps_its_accuracy(update_count):
    accuracies = BigramJob(create_converged_model(), update_count).train_rounds(60)
    assert min(accuracies) > BEST_ACCURACY - 1


def test_rollback_does_not_repeat_the_large_early_steps():
    job = BigramJob(create_random_model(0.2))
    job.train_rounds(120)
    record, blobs = job.version.record, job.version.blobs
    manifest = decode_manifest(blobs[record.manifest_digest])
    job.version = derive_rollback(record, manifest, job.config, 120, blobs[record.model_digest])
    accuracies = job.train_rounds(40)
    assert min(accuracies) > accuracies[0] - 1 > BEST_ACCURACY - 3


def test_job_of_the_previous_release_changes_its_optimizer_without_damage():
    job = BigramJob(create_random_model(0.2), config=downgrade_config(JobConfig(cohort_size=3), 2))
    job.train_rounds(60)
    job.config = upgrade_config(job.config)
    accuracies = job.train_rounds(40)
    assert job.config.optimizer == AdaptiveConfig()
    assert min(accuracies) > accuracies[0] - 1 > BEST_ACCURACY - 3


def test_negligible_deltas_change_little_in_10000_rounds():
    model, state = {"logits": np.array([[8, -4], [-4, 8]], np.float32)}, {}
    delta = np.array([1e-6, -1e-6, -1e-6, 1e-6])
    for number in range(1, 10_001):
        step, state = compute_step(AdaptiveConfig(), state, model, delta, number, 3000.0, 2e-6)
        model["logits"] += step.reshape(2, 2)
    assert 8 < model["logits"].max() < 8 + 10_000 * 1000 * 1e-6 + 1


def test_weight_decay_does_not_erode_a_model_in_3000_rounds_of_noise():
    generator, state = np.random.default_rng(0), {}
    model = {"w": np.ones((30, 8), np.float32)}
    for number in range(1, 3001):
        delta = generator.normal(0, 0.01, 240)
        step, state = compute_step(AdaptiveConfig(), state, model, delta, number, 3.0, 0.3)
        model["w"] += step.reshape(30, 8)
    assert model["w"].mean() == pytest.approx(1, abs=0.02)


def test_old_job_still_learns_a_new_word():
    generator, state = np.random.default_rng(0), {}
    model, target = {"w": np.zeros((30, 8), np.float32)}, generator.normal(0, 1, (30, 8))
    for number in range(1, 3031):
        if number == 3001:
            target[0] += 1
        delta = ((target - model["w"]) / 100 + generator.normal(0, 1e-3, (30, 8))).ravel()
        step, state = compute_step(AdaptiveConfig(), state, model, delta, number, 3000.0, 0.8)
        model["w"] += step.reshape(30, 8)
    assert model["w"][0] == pytest.approx(target[0], abs=0.5)


def test_large_weights_are_learned_from_zero():
    target = np.random.default_rng(0).normal(0, 100, 20)
    version = create_initial_version("job", JobConfig(cohort_size=2), {"w": np.zeros(20, "f4")})
    for _ in range(60):
        version = publish_updates(version, [((target - get_model(version)["w"]) / 100, 8)] * 2)
    assert get_model(version)["w"] == pytest.approx(target, abs=2)


@pytest.mark.parametrize("size", [1e-6, 1e-3])
def test_effect_of_one_device_on_an_unused_row_or_tensor_follows_its_weight(size):
    generator = np.random.default_rng(0)
    model = {name: generator.normal(0, 0.1, (40, 8)).astype(np.float32) for name in ("a", "b")}
    common, own = generator.normal(0, [[[0.01]], [[size]]], (2, 80, 8))
    common[39:], own[:39] = 0, 0

    def compute_effects(weight_share):
        state, total = {}, 0
        for number in range(1, 11):
            delta = (common + weight_share * own).ravel()
            step, state = compute_step(AdaptiveConfig(), state, model, delta, number, 3000.0, 0.5)
            total += step.reshape(80, 8)
        return np.array([np.abs(total[39]).max(), np.abs(total[40:]).max()]) / total[:39].std()

    assert compute_effects(1 / 3000).max() < 100 * size
    assert compute_effects(1 / 1000) == pytest.approx(3 * compute_effects(1 / 3000), rel=0.05)


def test_rising_loss_holds_the_rate_down_and_the_versions_verify():
    def compute_distance(losses):
        version = create_initial_version("job", JobConfig(cohort_size=2), {"w": np.zeros(4, "f4")})
        for loss in losses:
            evaluation, parent = {"loss": MetricSummary(loss, 2, {})}, version
            version = publish_updates(parent, [(np.full(4, 0.01), 8)] * 2, evaluation=evaluation)
        blobs = parent.blobs | version.blobs
        assert verify_version(version.record, parent.record, blobs).is_rederived
        return get_model(version)["w"][0]

    losses = [2.0, 2.1, 2.2, 2.3, 2.4, 2.5]
    assert 0 < compute_distance(losses) < compute_distance(losses[::-1]) / 10


def fit_target(get_metrics, distance, round_count=30):
    """Return each version's RMS error. `get_metrics` takes the step number and the true loss."""
    generator, state, errors = np.random.default_rng(0), {}, []
    model = {"w": generator.normal(0, 0.3, (30, 8)).astype(np.float32)}
    target = model["w"] + generator.normal(0, distance, (30, 8))
    for number in range(1, round_count + 1):
        delta = ((target - model["w"]) / 100 + generator.normal(0, 1e-3, (30, 8))).ravel()
        metrics = get_metrics(number, 1 + np.mean((target - model["w"]) ** 2))
        inputs = StepInput(model, delta, state, number, 3000.0, 0.8, metrics)
        step, state = create_optimizer(AdaptiveConfig()).compute_step(inputs)
        model["w"] += step.reshape(30, 8)
        errors.append(np.std(target - model["w"]))
    return errors


@pytest.mark.parametrize("factor", [1.44, 4])
def test_lasting_rise_of_the_reported_loss_does_not_stall_training(factor):
    errors = fit_target(lambda number, loss: {"loss": loss * factor ** (number > 3)}, 1, 20)
    assert errors[-1] < 0.15


def test_sudden_fall_of_the_reported_loss_does_not_raise_a_converged_rate():
    errors = fit_target(lambda number, loss: {"loss": loss * 4 ** (number < 3)}, 0)
    assert max(errors) <= max(fit_target(lambda *_: {}, 0))


@pytest.mark.parametrize("accuracy", [0, 0.01])
def test_low_reported_accuracy_does_not_damage_a_converged_model(accuracy):
    errors = fit_target(lambda *_: {"accuracy": accuracy}, 0)
    assert max(errors) < 1.5 * max(fit_target(lambda *_: {}, 0))
