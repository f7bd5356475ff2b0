"""A random table of logits converges, although a few values hold most of each row's gradient."""

import numpy as np
import pytest

from rookfl.core.config import JobConfig
from rookfl.core.optimizer_interface import StepInput
from rookfl.core.optimizers.dispatch import create_optimizer

WORD_COUNT, UPDATE_COUNT, EXAMPLE_COUNT = 120, 3000, 30_000


@pytest.mark.parametrize("seed", range(4))
def test_random_bigram_model_converges(seed):
    generator, optimizer = np.random.default_rng(seed), create_optimizer(JobConfig().optimizer)
    frequencies = 1 / np.arange(1, WORD_COUNT + 1)
    frequencies /= frequencies.sum()
    # One successor follows each word with a probability of 0.8.
    successors = generator.choice(WORD_COUNT, WORD_COUNT, p=frequencies)
    conditionals = 0.8 * np.eye(WORD_COUNT)[successors] + 0.2 * frequencies
    pairs = frequencies[:, None] * conditionals
    logits, state, losses = np.float32(generator.normal(0, 0.1, pairs.shape)), {}, []
    for number in range(1, 41):
        log_probabilities = logits - np.logaddexp.reduce(logits, 1, keepdims=True)
        losses.append(-np.sum(pairs * log_probabilities))
        counts = generator.multinomial(EXAMPLE_COUNT, pairs.ravel()).reshape(pairs.shape)
        errors = counts - counts.sum(1, keepdims=True) * np.exp(log_probabilities)
        mean = errors.ravel() / EXAMPLE_COUNT
        accuracy = np.take_along_axis(pairs, logits.argmax(1)[:, None], 1).sum()
        metrics = {"loss": losses[-1], "accuracy": accuracy if number > 1 else 1 / WORD_COUNT}
        inputs = StepInput({"logits": logits}, mean, state, number, UPDATE_COUNT, 0.3, metrics)
        step, state = optimizer.compute_step(inputs)
        logits = np.float32(logits + step.reshape(logits.shape))
    entropy = -np.sum(pairs * np.log(conditionals))
    assert max(losses[20:]) < entropy + 0.5
