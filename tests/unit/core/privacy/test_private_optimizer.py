"""What `whitened` must never do to a model, with privacy and without."""

import hashlib

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from rookfl.core.config import JobConfig, WhitenedConfig
from rookfl.core.optimizer_interface import ReleaseInfo, StepInput
from rookfl.core.privacy.correlation import DECAY, compute_noise_moments, correlate_noise
from rookfl.core.privacy.optimizer import PrivateOptimizer
from rookfl.core.records.migrations import upgrade_config
from rookfl.core.settings.privacy import PrivacyConfig
from rookfl.protocol.job_config import convert_job_config
from rookfl.tensors import flatten_tensors, get_schema
from testkit.formats import downgrade_config
from testkit.known_bugs import expect_bug, mark_known_bug
from testkit.reference.optimizers import compute_private_step
from tests.unit.core.optimizers.bigram_job import (
    BEST_ACCURACY,
    BigramJob,
    create_converged_model,
    create_random_model,
)
from tests.unit.core.optimizers.shapes import SHAPES
from tests.unit.core.privacy.private_job import PrivateJob, create_config
from tests.unit.core.privacy.publications import BUDGET, get_manifest, get_model


def iterate_noise(size):
    generator, buffer = np.random.default_rng(0), np.zeros(size, np.int64)
    while True:
        noise, buffer = correlate_noise(generator.normal(0, 2**30, size).astype(np.int64), buffer)
        yield noise / 2**30


@pytest.mark.parametrize("is_private", [True, False])
def test_converged_model_with_uncorrelated_columns_keeps_its_accuracy(is_private):
    left, values, right = np.linalg.svd(create_converged_model()["right"])
    model = {"left": left * values, "right": right}
    config = create_config() if is_private else JobConfig(cohort_size=3, optimizer=WhitenedConfig())
    job = (PrivateJob if is_private else BigramJob)(model, config=config)
    assert min(job.train_rounds(100)) > BEST_ACCURACY - 1


@pytest.mark.parametrize("fine_tune", [None, False])
@pytest.mark.parametrize("deviation", [0.001, 2.0])
def test_any_initial_scale_trains(deviation, fine_tune):
    job = PrivateJob(create_random_model(deviation), config=create_config(fine_tune=fine_tune))
    assert np.mean(job.train_rounds(200)[-10:]) > BEST_ACCURACY - 2
    assert job.is_version_rederived()


def test_rollback_loses_no_accuracy_against_an_uninterrupted_job():
    config = create_config(fine_tune=False)
    job, uninterrupted = (PrivateJob(create_random_model(0.2), config=config) for _ in range(2))
    expected = uninterrupted.train_rounds(100)[60:]
    initial, early_accuracy = job.version, job.train_rounds(60)[10]
    job.restore_version(job.version)
    accuracies = job.train_rounds(40)
    assert min(accuracies) > min(expected) - 1
    assert np.mean(accuracies) > np.mean(expected) - 1
    job.restore_version(initial)
    assert job.train_rounds(15)[-1] > early_accuracy - 5 > BEST_ACCURACY / 2


def test_only_a_rollback_to_version_0_resumes_the_large_steps():
    job = PrivateJob(create_random_model(0.2), config=create_config(fine_tune=False))
    initial, early_accuracy = job.version, job.train_rounds(60)[10]
    job.restore_version(job.version)
    accuracies = job.train_rounds(40)
    job.restore_version(initial)
    assert job.train_rounds(15)[-1] > early_accuracy - 5 > BEST_ACCURACY / 2
    assert min(accuracies) > accuracies[0] - 1
    assert accuracies[-1] > BEST_ACCURACY - 1


def test_upgrade_continues_the_schedule_and_both_formats_verify():
    config = downgrade_config(create_config(), 2)
    upgraded, unchanged = (PrivateJob(create_random_model(0.2), config=config) for _ in range(2))
    upgraded.train_rounds(3)
    upgraded.config = upgrade_config(config)
    assert upgraded.train_rounds(1)[-1] == pytest.approx(unchanged.train_rounds(4)[-1])
    expected = get_model(unchanged.version)["left"]
    assert get_model(upgraded.version)["left"] == pytest.approx(expected, abs=1e-6)
    assert upgraded.is_version_rederived()
    assert unchanged.is_version_rederived()


def test_upgrade_replaces_the_optimizer_of_format_2_without_damage():
    config = JobConfig(cohort_size=3, optimizer=WhitenedConfig(damping=0.2, fine_tune=False))
    job = BigramJob(create_random_model(0.2), config=downgrade_config(config, 2))
    start_accuracy = job.train_rounds(60)[-1]
    job.config = upgrade_config(job.config)
    assert min(job.train_rounds(20)) > start_accuracy - 1
    assert get_manifest(job.version).optimizer_step_count == 20


@pytest.mark.parametrize(("fine_tune", "max_rate"), [(None, 0.006), (False, 0.6)])
@pytest.mark.parametrize("value", [0, 1, 1e4])
def test_noise_raises_neither_the_rate_nor_the_step(value, fine_tune, max_rate):
    optimizer = PrivateOptimizer(create_config(fine_tune=fine_tune, decay_rounds=10**6).optimizer)
    model, state = {"w": np.full((50, 20), value, np.float32)}, {}
    for number, noise in zip(range(1, 2001), iterate_noise(1000), strict=False):
        release = ReleaseInfo(1.0, number, random_tensors=("w",) if fine_tune is False else ())
        inputs = StepInput(model, noise, state, number, 1.0, release=release)
        step, state = optimizer.compute_step(inputs)
        assert 0 < step.std() < 1.001 * max_rate
        model["w"] += step.reshape(50, 20)


@pytest.mark.parametrize("first_round", [1, 2, 6])
def test_noise_moments_match_the_filter_from_any_round_on(first_round):
    history, covariance = 0, 0.0
    for number, noise in zip(range(1, 12), iterate_noise(400_000), strict=False):
        if number >= first_round:
            *expected, covariance = compute_noise_moments(number, covariance)
            measured = [np.mean(noise * noise), np.mean(noise * history)]
            assert measured == pytest.approx(expected, abs=0.012)
            history = DECAY * history + noise


@settings(derandomize=True, deadline=None, max_examples=20)
@given(st.lists(SHAPES, min_size=1, max_size=5), st.sampled_from([None, False]), st.integers(0, 2))
def test_private_steps_match_the_reference(shapes, fine_tune, spent_count):
    generator = np.random.default_rng(spent_count)
    config = create_config(fine_tune=fine_tune, decay_rounds=20).optimizer
    model = {f"t{i}": generator.normal(0, i / 2, s).astype("f4") for i, s in enumerate(shapes)}
    parent, state, moments = flatten_tensors(model).astype(np.float64), {}, {}
    random_tensors = tuple(model)[::2] if fine_tune is False else ()
    for number in range(1, 25):
        mean = generator.normal(5 if number < 12 else 20 * (-1) ** number, 1, parent.size)
        release = ReleaseInfo(1.0, 10 * spent_count + number, random_tensors=random_tensors)
        inputs = StepInput(model, mean, state, number, 1.0, release=release)
        step, state = PrivateOptimizer(config).compute_step(inputs)
        arguments = get_schema(model), parent, moments, mean, number, release
        expected, moments = compute_private_step(config, *arguments)
        assert np.abs(step - expected).max() < 2**-21 * np.abs(expected).max()


def test_private_step_has_the_same_bits_on_every_machine():
    values, state = (np.arange(7000) ** 2 % 1013 - 500) / 991, {}
    model = {"w": values.reshape(70, 100).astype(np.float32)}
    for number in range(1, 11):
        delta, release = 3 * values + np.roll(values, number), ReleaseInfo(0.1, number)
        inputs = StepInput(model, delta, state, number, 1.0, release=release)
        step, state = PrivateOptimizer(create_config().optimizer).compute_step(inputs)
    assert hashlib.sha256(step.tobytes()).hexdigest()[:16] == "324ea685729b2fdd"


@pytest.mark.parametrize("table", [{}, {"fine_tune": False}, {"learning_rate": 0.7}])
def test_partial_optimizer_gives_the_same_job_in_python_and_toml(table):
    config = JobConfig(privacy=PrivacyConfig(**BUDGET), optimizer=WhitenedConfig(**table))
    assert config == convert_job_config({"privacy": BUDGET, "optimizer": table})
    assert config.optimizer.learning_rate == table.get("learning_rate", 0.6)
    assert config.optimizer.decay_rounds == 200


@mark_known_bug("private-job-at-full-rate-stays-below-its-best-accuracy")
@pytest.mark.parametrize("seed", [3, 4])
def test_converged_job_does_not_dip_after_a_rollback(seed):
    job = PrivateJob(create_random_model(0.2), config=create_config(fine_tune=False), seed=seed)
    job.train_rounds(60)
    job.restore_version(job.version)
    accuracies = job.train_rounds(40)
    assert accuracies[-1] > BEST_ACCURACY - 1
    with expect_bug():
        assert min(accuracies) > accuracies[0] - 1
