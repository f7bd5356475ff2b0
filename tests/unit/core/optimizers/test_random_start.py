"""The first rounds of a random classifier, with too few examples for a correct guess."""

import numpy as np

from rookfl.core.optimizer_interface import StepInput
from rookfl.core.optimizers.dispatch import create_optimizer
from rookfl.core.settings.optimizer import AdaptiveConfig
from testkit.known_bugs import expect_bug, mark_known_bug

CLASS_COUNT, FEATURE_COUNT, UPDATE_COUNT, EXAMPLE_COUNT, ROUND_COUNT = 2000, 16, 20, 320, 15
FREQUENCIES = np.arange(1.0, CLASS_COUNT + 1) ** -1.1
FREQUENCIES /= FREQUENCIES.sum()


def compute_loss_decrease(first_accuracy):
    generator, optimizer = np.random.default_rng(0), create_optimizer(AdaptiveConfig())
    weights, state = generator.normal(0, 0.1, (CLASS_COUNT, FEATURE_COUNT)), {}
    losses, mean_features = [], generator.normal(0, 1, FEATURE_COUNT)
    for number in range(1, ROUND_COUNT + 2):
        features = generator.normal(mean_features, 0.3, (EXAMPLE_COUNT, FEATURE_COUNT))
        labels = (
            np.arange(EXAMPLE_COUNT),
            generator.choice(CLASS_COUNT, EXAMPLE_COUNT, p=FREQUENCIES),
        )
        errors = np.exp(features @ weights.T)
        errors /= errors.sum(axis=1, keepdims=True)
        losses.append(-np.log(errors[labels]).mean())
        accuracy = first_accuracy if number == 1 else np.mean(errors.argmax(axis=1) == labels[1])
        errors[labels] -= 1
        delta = -0.5 * (errors.T @ features).ravel() / EXAMPLE_COUNT
        arguments = number, float(UPDATE_COUNT), 0.2, {"accuracy": accuracy, "loss": losses[-1]}
        inputs = StepInput({"weights": np.float32(weights)}, delta, state, *arguments)
        step, state = optimizer.compute_step(inputs)
        weights += step.reshape(weights.shape)
    return losses[0] - losses[-1]


@mark_known_bug("random-model-without-correct-guess-starts-slowly")
def test_random_model_learns_as_fast_without_a_correct_guess():
    expected = compute_loss_decrease(first_accuracy=1 / CLASS_COUNT)
    assert expected > 0.5
    decrease = compute_loss_decrease(first_accuracy=0.0)
    with expect_bug():
        assert decrease > 0.8 * expected
