"""A bigram model, and a job that trains it."""

import numpy as np

from rookfl.core.config import JobConfig
from rookfl.core.versions.publication import create_initial_version
from rookfl.tensors import decode_tensors, flatten_tensors
from tests.unit.core.builders import publish_updates

WORD_COUNT = 24
# The probability of each pair of consecutive words.
PAIR_PROBABILITIES = np.random.default_rng(0).dirichlet([0.2] * WORD_COUNT, WORD_COUNT) / WORD_COUNT


class BigramJob:
    """The logits are the product of two matrices. Each device takes one gradient step."""

    def __init__(self, model, update_count=3, config=None, seed=1):
        self.config = config or JobConfig(cohort_size=update_count)
        self.version = create_initial_version("job", self.config, model)
        self._generator = np.random.default_rng(seed)

    def train_rounds(self, round_count):
        """Return the accuracy of the current version and of each new one."""
        accuracies = [compute_accuracy(get_model(self.version))]
        for _ in range(round_count):
            model = get_model(self.version)
            updates = [(self._compute_delta(model), 8) for _ in range(self.config.cohort_size)]
            self.version = publish_updates(self.version, updates, self.config)
            accuracies.append(compute_accuracy(get_model(self.version)))
        return accuracies

    def _compute_delta(self, model):
        frequencies = self._generator.poisson(300 * PAIR_PROBABILITIES) / 300
        logits = model["left"] @ model["right"]
        probabilities = np.exp(logits - logits.max(axis=1, keepdims=True))
        probabilities /= probabilities.sum(axis=1, keepdims=True)
        errors = frequencies - probabilities * frequencies.sum(axis=1, keepdims=True)
        deltas = {"left": errors @ model["right"].T, "right": model["left"].T @ errors}
        return flatten_tensors({name: deltas.get(name, 0 * model[name]) for name in model})


def get_model(version):
    return decode_tensors(version.blobs[version.record.model_digest])


def compute_accuracy(model):
    predictions = (model["left"] @ model["right"]).argmax(axis=1)
    return 100 * PAIR_PROBABILITIES[np.arange(WORD_COUNT), predictions].sum()


def create_random_model(deviation):
    values = np.random.default_rng(2).normal(0, deviation, (2, WORD_COUNT, WORD_COUNT))
    return dict(zip(("left", "right"), values.astype(np.float32), strict=True))


def create_converged_model():
    logits = np.log(PAIR_PROBABILITIES + 1e-5).astype(np.float32)
    return {"left": np.eye(WORD_COUNT, dtype=np.float32), "right": logits - logits.mean()}


BEST_ACCURACY = compute_accuracy(create_converged_model())
