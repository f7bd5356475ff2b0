"""The first step of a vocabulary's bias."""

import hashlib

import numpy as np
import pytest

from rookfl.core.optimizer_interface import StepInput
from rookfl.core.optimizers.class_priors import estimate_log_priors
from rookfl.core.optimizers.dispatch import create_optimizer
from rookfl.core.settings.optimizer import AdaptiveConfig
from rookfl.tensors import encode_tensors
from testkit.reference.optimizers import compute_reference_step

CLASS_COUNT = 2000
ZIPF_FREQUENCIES = np.arange(1.0, CLASS_COUNT + 1) ** -1.1
ZIPF_FREQUENCIES /= ZIPF_FREQUENCIES.sum()
CHANCE_METRICS = {"accuracy": 0.0005, "loss": 7.6}


def draw_delta(frequencies, example_count, seed=0):
    counts = np.random.default_rng(seed).multinomial(example_count, frequencies)
    return 0.3 * (counts / example_count - 1 / len(frequencies))


def compute_excess_loss(bias):
    log_probabilities = bias - np.log(np.exp(bias).sum())
    return ZIPF_FREQUENCIES @ (np.log(ZIPF_FREQUENCIES) - log_probabilities)


@pytest.mark.parametrize(("update_count", "max_loss"), [(3000, 0.05), (300, 0.15), (30, 0.9)])
def test_first_step_of_a_random_model_fits_the_frequencies(update_count, max_loss):
    model, config = {"bias": np.zeros(CLASS_COUNT, np.float32)}, AdaptiveConfig()
    delta = draw_delta(ZIPF_FREQUENCIES, 16 * update_count)
    arguments = 1, float(update_count), 0.2, CHANCE_METRICS
    step, _ = create_optimizer(config).compute_step(StepInput(model, delta, {}, *arguments))
    expected, _ = compute_reference_step(
        config, {"bias": (CLASS_COUNT,)}, np.zeros(CLASS_COUNT), {}, delta, *arguments
    )
    np.testing.assert_allclose(step, expected, atol=1e-6)
    assert compute_excess_loss(step) < max_loss < compute_excess_loss(model["bias"]) / 2


def test_masked_class_keeps_its_bias():
    model = {"bias": np.zeros(CLASS_COUNT + 1, np.float32)}
    delta = np.append(draw_delta(ZIPF_FREQUENCIES, 48_000), 0)
    inputs = StepInput(model, delta, {}, 1, 3000.0, 0.2, CHANCE_METRICS)
    step, _ = create_optimizer(AdaptiveConfig()).compute_step(inputs)
    assert compute_excess_loss(step[:-1]) < 0.05
    assert step[-1] == 0


@pytest.mark.parametrize(
    ("step_number", "metrics"),
    [(1, {}), (1, {"accuracy": 0.2, "loss": 5.0}), (2, CHANCE_METRICS)],
)
def test_other_steps_are_bounded(step_number, metrics):
    model = {"bias": np.zeros(CLASS_COUNT, np.float32)}
    delta = draw_delta(ZIPF_FREQUENCIES, 48_000)
    inputs = StepInput(model, delta, {}, step_number, 3000.0, 0.2, metrics)
    step, _ = create_optimizer(AdaptiveConfig()).compute_step(inputs)
    assert 0 < np.abs(step).max() < 0.5


@pytest.mark.parametrize("seed", range(20))
def test_other_vectors_have_no_priors(seed):
    generator, uniform = np.random.default_rng(seed), np.full(CLASS_COUNT, 1 / CLASS_COUNT)
    heavy_tailed = generator.standard_t(3, CLASS_COUNT)
    deltas = [
        draw_delta(uniform, 100, seed),
        draw_delta(uniform, 50_000, seed),
        heavy_tailed - heavy_tailed.mean(),
        generator.lognormal(0, 2, CLASS_COUNT) - 0.5,
        np.zeros(CLASS_COUNT),
        np.ones(1),
    ]
    for delta in deltas:
        assert estimate_log_priors(delta[:, None], 3000.0) is None


def test_steps_from_a_random_start_have_the_same_bits_on_every_machine():
    values = (np.arange(CLASS_COUNT * 8 + 2400) ** 3 % 100_003 - 50_000) / 500_000
    model = {
        "bias": np.zeros(CLASS_COUNT, np.float32),
        "layer": np.float32(values[-2400:]).reshape(60, 40),
        "table": np.float32(values[:-2400]).reshape(CLASS_COUNT, 8),
    }
    counts = 1000 // np.arange(1, CLASS_COUNT + 1)
    bias_delta, state = counts / counts.sum() - 1 / CLASS_COUNT, {}
    digest, optimizer = hashlib.sha256(), create_optimizer(AdaptiveConfig(), has_differences=True)
    for number in range(1, 5):
        delta = np.append(bias_delta, (values[::-1] + np.roll(values, number)) / 1e3)
        arguments = number, 3000.0, 0.2, CHANCE_METRICS
        inputs = StepInput(model, delta, state, *arguments, publishes_average=True)
        step, state = optimizer.compute_step(inputs)
        assert number > 1 or step[0] > 5, "the first step lacks the log frequencies"
        digest.update(step.tobytes() + encode_tensors(state))
    assert digest.hexdigest()[:16] == "c2da3d25736f517b"
