"""The first step of a vocabulary's bias."""

import hashlib

import numpy as np
import pytest

from rookfl.core.legacy import format_6
from rookfl.core.legacy.optimizers.class_priors import estimate_log_priors
from rookfl.core.optimizer_interface import StepInput
from rookfl.core.optimizers.adaptive import AdaptiveOptimizer
from rookfl.core.optimizers.dispatch import create_optimizer
from rookfl.core.settings.optimizer import AdaptiveConfig
from rookfl.tensors import encode_tensors, flatten_tensors, get_schema
from testkit.reference.optimizers import compute_reference_step

CLASS_COUNT = 2000
ZIPF_FREQUENCIES = np.arange(1.0, CLASS_COUNT + 1) ** -1.1
ZIPF_FREQUENCIES /= ZIPF_FREQUENCIES.sum()
CHANCE_METRICS = {"accuracy": 0.0005, "loss": 7.6}


def draw_delta(frequencies, example_count, seed=0):
    counts = np.random.default_rng(seed).multinomial(example_count, frequencies)
    return 0.3 * (counts / example_count - 1 / len(frequencies))


def compute_excess_loss(logits):
    log_probabilities = logits - np.log(np.exp(logits).sum())
    return ZIPF_FREQUENCIES @ (np.log(ZIPF_FREQUENCIES) - log_probabilities)


@pytest.mark.parametrize(("update_count", "max_loss"), [(3000, 0.05), (300, 0.15), (30, 0.9)])
def test_first_step_of_format_6_fits_the_frequencies(update_count, max_loss):
    model = {"bias": np.zeros(CLASS_COUNT, np.float32)}
    delta = draw_delta(ZIPF_FREQUENCIES, 16 * update_count)
    inputs = StepInput(model, delta, {}, 1, float(update_count), 0.2, CHANCE_METRICS)
    step, _ = format_6.AdaptiveOptimizer(AdaptiveConfig(), has_differences=True).compute_step(
        inputs
    )
    assert compute_excess_loss(step) < max_loss < compute_excess_loss(model["bias"]) / 2


def test_masked_class_keeps_its_bias():
    model = {"bias": np.zeros(CLASS_COUNT + 1, np.float32)}
    delta = np.append(draw_delta(ZIPF_FREQUENCIES, 48_000), 0)
    inputs = StepInput(model, delta, {}, 1, 3000.0, 0.2, CHANCE_METRICS)
    step, _ = format_6.AdaptiveOptimizer(AdaptiveConfig()).compute_step(inputs)
    assert compute_excess_loss(step[:-1]) < 0.05
    assert step[-1] == 0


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


@pytest.mark.parametrize(("metrics", "exponent"), [({}, 0), (CHANCE_METRICS, 1 / 4)])
def test_step_of_a_vector_follows_a_power_of_its_delta(metrics, exponent):
    """Normalization with the exponent 1 or 3/4 leaves this power of each large delta."""
    delta = np.geomspace(0.01, 0.1, 64) * np.resize([1, -1], 64)
    inputs = StepInput({"bias": 10 * np.float32(delta)}, delta, {}, 1, 3000.0, 0.5, metrics)
    step, _ = create_optimizer(AdaptiveConfig()).compute_step(inputs)
    factors = step / (np.sign(delta) * np.abs(delta) ** exponent)
    assert 0 < 0.98 * factors.max() < factors.min()


@pytest.mark.parametrize("seed", range(10))
def test_small_delta_of_a_vector_is_not_amplified_by_a_random_start(seed):
    """A vector needs no limit on amplification, unlike the rows of a decorrelated matrix."""
    delta = 1e-4 * np.random.default_rng(seed).standard_cauchy(CLASS_COUNT)
    model, steps = {"bias": np.float32(10 * np.sign(delta))}, []
    for metrics in ({}, CHANCE_METRICS):
        inputs = StepInput(model, delta, {}, 1, 3000.0, 0.5, metrics)
        step, _ = create_optimizer(AdaptiveConfig()).compute_step(inputs)
        steps.append(np.abs(step) / np.linalg.norm(step))
    is_small = np.abs(delta) < 0.01 * np.sqrt(np.mean(delta**2))
    assert is_small.sum() > 100
    assert (steps[1] < steps[0])[is_small].all()


# By update count and factor. The loss starts at 2.54, and ends less than 0.05 below each limit.
MAX_LOSSES = {
    3000: {1: 2.25, 4: 1.35, 10: 0.2},
    300: {1: 2.35, 4: 1.74, 10: 0.65},
    30: {1: 2.48, 4: 2.28, 10: 1.85},
}


@pytest.mark.parametrize("logit_factor", [1, 4, 10])
@pytest.mark.parametrize("update_count", MAX_LOSSES)
def test_first_step_lowers_the_loss_for_any_factor_of_the_bias(update_count, logit_factor):
    """A temperature scales the bias, and so does a sum of several heads."""
    model = {"bias": np.zeros(CLASS_COUNT, np.float32)}
    model["table"] = np.random.default_rng(0).standard_normal((CLASS_COUNT, 16), np.float32)
    table_delta = np.random.default_rng(1).normal(0, 1e-4, model["table"].size)
    delta = np.append(draw_delta(ZIPF_FREQUENCIES, 16 * update_count), table_delta)
    arguments, config = (1, float(update_count), 0.2, CHANCE_METRICS), AdaptiveConfig()
    step, _ = create_optimizer(config).compute_step(StepInput(model, delta, {}, *arguments))
    expected, _ = compute_reference_step(
        config, get_schema(model), flatten_tensors(model).astype(float), {}, delta, *arguments
    )
    np.testing.assert_allclose(step, expected, atol=1e-6)
    bias, max_loss = step[:CLASS_COUNT], MAX_LOSSES[update_count][logit_factor]
    assert compute_excess_loss(logit_factor * bias) < max_loss < compute_excess_loss(model["bias"])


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


@pytest.mark.parametrize(
    ("optimizer_type", "expected"),
    [(format_6.AdaptiveOptimizer, "c2da3d25736f517b"), (AdaptiveOptimizer, "4ec15ea5233da061")],
)
def test_steps_from_a_random_start_have_the_same_bits_on_every_machine(optimizer_type, expected):
    values = (np.arange(CLASS_COUNT * 8 + 2400) ** 3 % 100_003 - 50_000) / 500_000
    model = {
        "bias": np.zeros(CLASS_COUNT, np.float32),
        "layer": np.float32(values[-2400:]).reshape(60, 40),
        "table": np.float32(values[:-2400]).reshape(CLASS_COUNT, 8),
    }
    counts = 1000 // np.arange(1, CLASS_COUNT + 1)
    bias_delta, state = counts / counts.sum() - 1 / CLASS_COUNT, {}
    digest, optimizer = hashlib.sha256(), optimizer_type(AdaptiveConfig(), has_differences=True)
    for number in range(1, 5):
        delta = np.append(bias_delta, (values[::-1] + np.roll(values, number)) / 1e3)
        arguments = number, 3000.0, 0.2, CHANCE_METRICS
        inputs = StepInput(model, delta, state, *arguments, publishes_average=True)
        step, state = optimizer.compute_step(inputs)
        digest.update(step.tobytes() + encode_tensors(state))
    assert digest.hexdigest()[:16] == expected
