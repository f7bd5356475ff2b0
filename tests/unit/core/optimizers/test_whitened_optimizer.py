"""`whitened` as formats 1 and 2 ran it."""

import hashlib
import math

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from rookfl.core.config import WhitenedConfig
from rookfl.core.legacy.optimizers.relative_step import RelativeStepOptimizer, get_learning_rate
from rookfl.core.optimizer_interface import StepInput
from rookfl.core.optimizers.whitened import is_model_trained
from rookfl.core.settings.privacy import resolve_whitened_config
from rookfl.tensors import flatten_tensors, get_schema
from testkit.reference.optimizers import compute_reference_step
from tests.unit.core.optimizers.shapes import SHAPES

CONFIG = WhitenedConfig(
    learning_rate=0.5,
    beta1=0.55,
    beta2=0.7,
    damping=1e-4,
    decay_rounds=4,
    tail_rate_fraction=0.1,
    fine_tune=False,
)


def compute_step(config, state, model, mean_delta, step_number, update_count=math.inf):
    inputs = StepInput(model, mean_delta, state, step_number, update_count)
    return RelativeStepOptimizer(resolve_whitened_config(config)).compute_step(inputs)


def compute_first_step(tensor, delta):
    model = {"w": np.array(tensor, np.float32)}
    step, _ = compute_step(CONFIG, {}, model, np.array(delta, np.float64).ravel(), 1)
    return step.reshape(model["w"].shape)


@settings(derandomize=True, deadline=None, max_examples=30)
@given(st.lists(SHAPES, min_size=1, max_size=6), st.integers(0, 2**32), st.sampled_from([0, 1]))
def test_steps_match_the_independent_reference(shapes, seed, mean_value):
    generator = np.random.default_rng(seed)
    model = {
        f"t{index}": generator.normal(mean_value, size=shape).astype(np.float32)
        for index, shape in enumerate(shapes)
    }
    parent, state, moments = flatten_tensors(model).astype(np.float64), {}, {}
    # An operator may change the damping between two steps.
    for step_number, damping in enumerate([1.0, 1.0, 0.1, 0.1], start=1):
        config = resolve_whitened_config(WhitenedConfig(decay_rounds=2, damping=damping))
        mean = generator.normal(size=parent.size) * (generator.random(parent.size) < 0.7)
        step, state = compute_step(config, state, model, mean, step_number, 10 * step_number)
        expected, moments = compute_reference_step(
            config, get_schema(model), parent, moments, mean, step_number, 10 * step_number
        )
        np.testing.assert_allclose(step, expected, atol=2**-21 * np.abs(expected).max())


def test_step_has_the_same_bits_on_every_machine():
    values = (np.arange(100 * 70) ** 2 % 1009 - 500) / 997
    model, state = {"w": values.reshape(100, 70).astype(np.float32)}, {}
    for step_number in (1, 2):
        step, state = compute_step(CONFIG, state, model, np.roll(values, step_number), step_number)
    assert hashlib.sha256(step.tobytes()).hexdigest()[:16] == "0bb3d0367565e11f"


@pytest.mark.parametrize("delta_scale", [1e-9, 1, 1e9])
def test_step_size_follows_the_tensor_and_not_the_delta(delta_scale):
    delta = delta_scale * np.array([[1, 2], [30, -1], [0.1, 0.7]])
    step = compute_first_step(np.full((3, 2), 0.04), delta)
    assert np.sqrt((step**2).mean(axis=1)) == pytest.approx([0.5 * 0.04] * 3)


def test_direction_that_all_rows_share_is_suppressed():
    step = compute_first_step(np.ones((2, 2)), [[1.1, 0.9], [0.9, 1.1]])
    assert np.sign(step).tolist() == [[1, -1], [-1, 1]]


def test_parameters_without_a_delta_do_not_move():
    assert not compute_first_step(np.ones((3, 2)), np.zeros((3, 2))).any()
    assert not compute_first_step(np.ones((3, 2)), [[1, 2], [0, 0], [3, 1]])[1].any()


def test_tensor_that_starts_at_zero_moves():
    assert compute_first_step([0, 0], [3, -1]) == pytest.approx([0.5 * 0.1, -0.5 * 0.1])
    assert compute_first_step(np.zeros((2, 2)), [[1, 0], [0, 1]]).any()


def test_empty_tensor_is_skipped():
    assert compute_first_step(np.zeros((0, 3)), []).size == 0


def test_rate_decays_linearly_and_then_with_the_inverse_square_root():
    rates = [get_learning_rate(CONFIG, number, False, 1) for number in (1, 3, 16, 400)]
    assert rates == pytest.approx([0.5, 0.25, 0.05 / 2, 0.05 / 10])


@pytest.mark.parametrize("shape", [(9,), (3, 2), (512, 16), (64, 64), (32, 3584), (64, 32, 3, 3)])
def test_random_initialization_is_not_taken_for_training(shape):
    generator = np.random.default_rng(0)
    for _ in range(20):
        tensors = np.zeros(shape), generator.normal(size=shape), generator.uniform(-1, 1, shape)
        assert not any(is_model_trained({"w": tensor.astype(np.float32)}) for tensor in tensors)


def test_trained_model_gets_small_steps_in_every_round():
    generator = np.random.default_rng(0)
    random = generator.normal(size=(200, 20))
    trained = random + 0.5 * np.outer(generator.normal(size=200), generator.normal(size=20))
    state = {}
    # The first model decides, so the second step is small although its model is random.
    for step_number, tensor in enumerate([trained, random], start=1):
        model = {"w": tensor.astype(np.float32)}
        step, state = compute_step(
            WhitenedConfig(), state, model, 1e-3 * random.ravel(), step_number
        )
        assert 0 < np.linalg.norm(step) < 0.02 * np.linalg.norm(tensor)


def compute_fine_tuning_steps(deltas, update_count, size=1e-12):
    """Without momentum, a one-element tensor moves by rate + averaging rate * `size`."""
    config = WhitenedConfig(1, 0, 0, decay_rounds=1000, tail_rate_fraction=0.1, fine_tune=True)
    model, state, steps = {"w": np.ones(1, np.float32)}, {}, []
    for step_number, delta in enumerate(deltas, start=10):
        step, state = compute_step(
            config, state, model, np.full(1, size * delta), step_number, update_count
        )
        steps.append(abs(step[0]))
    return steps


@pytest.mark.parametrize(("update_count", "factor"), [(2.5, 0.05), (10, 0.1), (1000, 1), (6000, 1)])
def test_fine_tuning_rate_follows_the_square_root_of_the_update_count(update_count, factor):
    steps = compute_fine_tuning_steps([1, -1, 1, -1], update_count)
    assert steps == pytest.approx([0.1 * factor] * 4)


def test_rate_rises_while_rounds_agree_and_falls_twice_as_fast():
    steps = compute_fine_tuning_steps([1, 1, 1, 1, -1, 1], update_count=10)
    assert steps == pytest.approx([0.01 * 1.2**power for power in (0, 1, 2, 3, 1, 0)])


@pytest.mark.parametrize("update_count", [3, 6000])
def test_rate_rises_to_at_most_four_times_the_tail(update_count):
    assert compute_fine_tuning_steps([1] * 40, update_count)[-1] == pytest.approx(4 * 0.1)


def test_fine_tuning_adds_the_mean_delta_while_rounds_agree():
    def compute_averaging_rates(deltas):
        return np.array(compute_fine_tuning_steps(deltas, update_count=4, size=1e9)) / 1e9

    assert compute_averaging_rates([1, 1, -1]) == pytest.approx([0.4, 0.4 * 1.2, 0.4 / 1.2])
    assert compute_averaging_rates([1] * 20)[-1] == pytest.approx(1)
    assert compute_averaging_rates([1, -1] * 10)[-1] == pytest.approx(0.01)
