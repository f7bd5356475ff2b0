"""Fine-tuning with the default optimizer, against centralized training of the same objective."""

import numpy as np
import pytest

from rookfl.core.config import JobConfig
from rookfl.core.legacy.optimizers.adaptive import AdaptiveOptimizer as LegacyOptimizer
from rookfl.core.legacy.rules import get_rules
from rookfl.core.optimizer_interface import StepInput
from rookfl.core.optimizers.dispatch import create_optimizer
from testkit.fine_tuning import CrossTask, Devices, WordTask, train_centrally, train_federated
from testkit.known_bugs import expect_bug, mark_known_bug

OPTIMIZER = create_optimizer(JobConfig().optimizer)
FORMAT_5_OPTIMIZER = LegacyOptimizer(JobConfig().optimizer, get_rules(JobConfig(format_version=5)))


def evaluate_training(task, devices, round_count):
    """Return the scores of federated and of centralized training.

    The penalty of a table's unused cells is left out, since it must not be minimized.
    """
    federated = train_federated(task, devices, OPTIMIZER, round_count)[-1]
    centralized = train_centrally(task, devices, task.initial, task.draw_new_examples)
    is_counted = task.new_frequencies > 0 if isinstance(task, CrossTask) else True
    return (task.evaluate_model(is_counted * item, devices) for item in (federated, centralized))


@pytest.mark.parametrize(
    ("task_class", "devices", "round_count"),
    [(WordTask, Devices(50, 0.02, 4, l1=1e-5), 80), (CrossTask, Devices(20, 0.4, 1, l2=1e-3), 320)],
    ids=["words", "crosses"],
)
def test_sgd_devices_minimize_their_penalized_objective(task_class, devices, round_count):
    federated, centralized = evaluate_training(task_class(0), devices, round_count)
    assert federated.new_accuracy > centralized.new_accuracy - 3
    assert federated.objective < 1.1 * centralized.objective


def measure_gains_over_format_5(seed, l1):
    """Return the gains of accuracy on the new and on the old data, for devices with Adam."""
    task, devices = WordTask(seed), Devices(20, 1e-3, 4, is_adam=True, l1=l1)
    scores, previous = (
        task.evaluate_model(train_federated(task, devices, optimizer, 80)[-1], devices)
        for optimizer in (OPTIMIZER, FORMAT_5_OPTIMIZER)
    )
    return scores.new_accuracy - previous.new_accuracy, scores.old_accuracy - previous.old_accuracy


def test_adam_devices_lose_little_against_the_fixed_bounds_of_format_5():
    new_gain, old_gain = np.mean([measure_gains_over_format_5(seed, 0) for seed in range(3)], 0)
    assert new_gain > -1
    assert old_gain > -2


def test_adam_devices_with_an_l1_penalty_lose_far_less_than_in_format_5():
    assert min(measure_gains_over_format_5(0, 1e-5)) > 10


def test_adam_devices_do_not_inflate_embeddings():
    task = WordTask(0)
    versions = train_federated(task, Devices(200, 1e-3, 4, is_adam=True), OPTIMIZER, 40)
    before, after = (np.linalg.norm(task.split_model(versions[i])["embedding"]) for i in (0, -1))
    assert after < 3 * before


@mark_known_bug("local-adam-bias-is-amplified")
@pytest.mark.parametrize("l1", [0, 1e-5])
def test_adam_devices_approach_centralized_accuracy(l1):
    devices = Devices(20, 1e-3, 4, is_adam=True, l1=l1)
    federated, centralized = evaluate_training(WordTask(0), devices, 80)
    with expect_bug():
        assert federated.new_accuracy > centralized.new_accuracy - 3


@mark_known_bug("fine-tuned-transformer-lost-accuracy")
def test_true_gradients_on_a_long_slope_are_not_taken_for_a_bias():
    """The loss is log cosh, which falls linearly up to a distant minimum, as on a plateau."""
    generator, state = np.random.default_rng(0), {}
    values = np.float32(generator.normal(0, 0.3, (64, 32)))
    target = values + generator.normal(0, 10, values.shape)
    for number in range(1, 61):
        mean = 3e-4 * generator.normal(np.tanh(target - values), 0.3).ravel()
        inputs = StepInput({"w": values}, mean, state, number, 3000.0, 20 * np.linalg.norm(mean))
        step, state = OPTIMIZER.compute_step(inputs)
        values = np.float32(values + step.reshape(values.shape))
    assert np.std(values - target) < 8
    with expect_bug():
        # It is 0.4 without the rule for biased deltas.
        assert np.std(values - target) < 1
