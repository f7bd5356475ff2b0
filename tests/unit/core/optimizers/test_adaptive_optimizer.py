import hashlib

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from rookfl.core.config import AdaptiveConfig, JobConfig, WhitenedConfig
from rookfl.core.formats import FORMAT_VERSION
from rookfl.core.legacy import format_6
from rookfl.core.legacy.optimizers import adaptive as legacy_adaptive
from rookfl.core.legacy.rules import get_rules
from rookfl.core.optimizer_interface import StepInput
from rookfl.core.optimizers import threads
from rookfl.core.optimizers.adaptive import AdaptiveOptimizer
from rookfl.core.optimizers.dispatch import create_optimizer
from rookfl.protocol.job_config import convert_job_config
from rookfl.tensors import encode_tensors, flatten_tensors, get_schema
from testkit.reference.optimizers import compute_reference_step

CHANCE_METRICS = {"accuracy": 0.01, "loss": 4.6}
SHAPES = st.sampled_from(
    [(), (0, 3), (7,), (1, 9), (5, 3), (3, 40), (4, 3, 2, 2), (90, 70), (300, 3), (2000, 4)]
)


@settings(derandomize=True, deadline=None, max_examples=60)
@given(
    st.lists(SHAPES, max_size=4),
    st.integers(0, 2**32),
    st.sampled_from([1e-7, 1e-2, 30]),
    st.sampled_from([None, 0.001, 0.5]),
)
def test_steps_match_the_independent_reference(shapes, seed, delta_scale, accuracy):
    generator, config = np.random.default_rng(seed), AdaptiveConfig(decay_rounds=3)
    model = {
        f"t{index}": generator.normal(0, 3.0**-index, shape).astype(np.float32)
        for index, shape in enumerate([*shapes, (2,)])
    }
    parent, state, moments = flatten_tensors(model).astype(np.float64), {}, {}
    signal = generator.normal(size=parent.size)
    for step_number, sign in zip(
        [*range(1, 9), 40, 60], [3, 3, 3, 3, 1, -3, 0, 1, 1, 1], strict=True
    ):
        mean = delta_scale * (sign * signal + generator.normal(size=parent.size))
        mean *= generator.random(parent.size) < 0.9
        metrics = {"accuracy": accuracy, "loss": 9 * generator.random()} if accuracy else {}
        arguments = (step_number, 10.0, 2 * float(np.linalg.norm(mean)), metrics)
        inputs = StepInput(model, mean, state, *arguments)
        step, state = create_optimizer(config).compute_step(inputs)
        expected, moments = compute_reference_step(
            config, get_schema(model), parent, moments, mean, *arguments
        )
        np.testing.assert_allclose(step, expected, atol=2**-21 * np.abs(expected).max())


@pytest.mark.parametrize("difference_settings", [(True, False), (False, True)])
def test_steps_match_the_reference_after_a_change_of_download_differences(difference_settings):
    generator, config, state, moments = np.random.default_rng(0), AdaptiveConfig(), {}, {}
    model = {"bias": generator.normal(0, 0.1, 512).astype(np.float32)}
    parent = model["bias"].astype(np.float64)
    for step_number, has_differences in enumerate(difference_settings, start=1):
        # The grid error decides how closely a delta must match this weight decay.
        mean = -0.02 * parent * generator.normal(1, 0.001, parent.size)
        arguments = step_number, 10.0, 2 * float(np.linalg.norm(mean)), {}
        optimizer = AdaptiveOptimizer(config, has_differences=has_differences)
        step, state = optimizer.compute_step(StepInput(model, mean, state, *arguments))
        inputs = config, get_schema(model), parent, moments, mean, *arguments
        expected, moments = compute_reference_step(*inputs, has_differences=has_differences)
        np.testing.assert_allclose(step, expected, atol=2**-21 * np.abs(expected).max())


@pytest.mark.parametrize(
    ("format_version", "encoding", "metrics", "digest"),
    [
        (3, "int8", CHANCE_METRICS, "cf7c572ece9aa6bf"),
        (4, "int8", CHANCE_METRICS, "d612fce9b91248e7"),
        (5, "int8", CHANCE_METRICS, "992be3c90fd3b37b"),
        (5, "int8", {}, "8e20bfe1e6456dde"),
        (5, "int8", {"loss": 2.2}, "b3dc57ee5b3690a2"),
        (6, "int8", {}, "9e30e0dba67d7292"),
        (7, "int8", {}, "9e30e0dba67d7292"),
    ],
)
def test_step_has_the_same_bits_on_every_machine(format_version, encoding, metrics, digest):
    """The digests of formats 3 to 5 are those of commit d4def0b."""
    optimizer = create_format_optimizer(format_version, encoding)
    values = (np.arange(100 * 70 + 9) ** 3 % 100_003 - 50_000) / 5_000_000
    tensors = np.zeros(9), values[9:3509].reshape(70, 50), values[3509:].reshape(35, 100)
    model, state = dict(zip(("bias", "first", "second"), map(np.float32, tensors), strict=True)), {}
    is_used = np.arange(values.size) % 700 < 509
    for number in (*range(1, 7), 40):
        delta = is_used * (values[::-1] + np.roll(values, number)) / 1e4
        delta[:9] *= 1000
        delta -= 1e-5 * flatten_tensors(model)
        step, state = optimizer.compute_step(
            StepInput(model, delta, state, number, 100.0, 0.01, metrics)
        )
    assert hashlib.sha256(step.tobytes() + encode_tensors(state)).hexdigest()[:16] == digest


def create_format_optimizer(format_version, encoding="float32"):
    if format_version == FORMAT_VERSION:
        return create_optimizer(AdaptiveConfig(), encoding, encoding)
    if format_version == 6:
        return format_6.AdaptiveOptimizer(AdaptiveConfig(), encoding, encoding)
    return legacy_adaptive.AdaptiveOptimizer(
        AdaptiveConfig(), get_rules(JobConfig(format_version=format_version)), encoding, encoding
    )


def compare_first_steps(delta, metrics):
    """Return the norm in format 4 over that in format 3."""
    model = {"w": np.ones(delta.shape, np.float32)}
    inputs = StepInput(model, delta.ravel(), {}, 1, 3000.0, 10 * np.linalg.norm(delta), metrics)
    steps = (create_format_optimizer(number).compute_step(inputs) for number in (4, 3))
    return np.divide(*(np.linalg.norm(step) for step, _ in steps))


@pytest.mark.parametrize(("exponent", "expected"), [(0, 0.4), (1, 1)], ids=["units", "words"])
def test_step_is_smaller_than_in_format_3_only_if_many_rows_change(exponent, expected):
    delta = np.random.default_rng(0).normal(0, 1e-3, (800, 32))
    delta /= np.arange(1, 801)[:, None] ** exponent
    assert compare_first_steps(delta, {"accuracy": 0.01}) == pytest.approx(expected, abs=0.03)


@pytest.mark.parametrize(
    ("accuracy", "loss", "is_fast"),
    [(0.002, 6.2, True), (0.002, 2.2, False), (0.015, 9.0, False), (0.1, 2.3, False)],
)
def test_first_step_is_large_only_if_both_metrics_are_at_chance_level(accuracy, loss, is_fast):
    delta = np.random.default_rng(0).normal(0, 1e-3, (30, 8))
    assert (compare_first_steps(delta, {"accuracy": accuracy, "loss": loss}) > 1) == is_fast


@pytest.mark.parametrize(
    ("format_version", "fast_accuracies"), [(5, []), (6, [0.0, 1e-5]), (7, [1e-5])]
)
@pytest.mark.parametrize("accuracy", [0.0, 1e-5])
def test_first_rate_of_a_random_model_with_few_correct_guesses(
    accuracy, format_version, fast_accuracies
):
    model = {"w": np.random.default_rng(0).standard_normal((3000, 8), np.float32)}
    delta = np.random.default_rng(1).normal(0, 1e-3, 24_000)
    inputs = StepInput(model, delta, {}, 1, 3000.0, 0.1, {"accuracy": accuracy, "loss": 8.1})
    _, state = create_format_optimizer(format_version).compute_step(inputs)
    assert (state["rate"][0] > 0.3) == (accuracy in fast_accuracies)


@pytest.mark.parametrize("loss", [4.0, 5.3, 25.0])
@pytest.mark.parametrize("shape", [(200,), (200, 3), (200, 16)])
def test_accuracy_0_of_a_regression_model_does_not_change_its_step(shape, loss):
    model = {"w": np.random.default_rng(0).standard_normal(shape, np.float32)}
    delta = np.random.default_rng(1).normal(0, 1e-3, model["w"].size)
    (step, _), (expected, _) = (
        create_optimizer(AdaptiveConfig()).compute_step(
            StepInput(model, delta, {}, 1, 3000.0, 0.1, {"loss": loss} | metrics)
        )
        for metrics in ({"accuracy": 0.0}, {})
    )
    np.testing.assert_array_equal(step, expected)


@pytest.mark.parametrize(
    ("table", "expected"),
    [
        ({"learning_rate": 0.3}, AdaptiveConfig(learning_rate=0.3)),
        ({"kind": "whitened"}, WhitenedConfig()),
        ({"fine_tune": True, "damping": 1}, WhitenedConfig(fine_tune=True, damping=1)),
        ({"adaptive_rate": False}, WhitenedConfig(adaptive_rate=False)),
    ],
)
def test_optimizer_table_of_the_previous_release_is_accepted(table, expected):
    assert convert_job_config({"optimizer": table}) == JobConfig(optimizer=expected)


@pytest.mark.parametrize("format_version", [5, 6])
def test_step_does_not_depend_on_the_thread_count(format_version, monkeypatch):
    generator, optimizer = np.random.default_rng(0), create_format_optimizer(format_version, "int8")
    shapes = {"bias": (70,), "kernel": (9, 10, 11), "table": (400, 12), "weight": (70, 150)}
    model = {name: np.float32(generator.normal(size=shape)) for name, shape in shapes.items()}
    values = flatten_tensors(model)
    is_used = np.arange(values.size) % 1200 < 900
    deltas = is_used * generator.normal(0, 1e-3, (3, values.size)) - 1e-5 * values

    def encode_last_step(thread_count):
        monkeypatch.setattr(threads, "_MAX_THREAD_COUNT", thread_count)
        state = {}
        for number, delta in enumerate(deltas, 1):
            step, state = optimizer.compute_step(StepInput(model, delta, state, number, 100.0))
        return step.tobytes() + encode_tensors(state)

    monkeypatch.setattr(threads, "_MIN_VALUES_PER_THREAD", 16)
    assert encode_last_step(1) == encode_last_step(3) == encode_last_step(8)
