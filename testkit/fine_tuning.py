"""Small pretrained classifiers, whose devices have shifted labels and lack some features.

A model is a flat vector. Gradients have a leading axis of devices.
"""

import math
from typing import NamedTuple

import numpy as np

from rookfl.core.optimizer_interface import StepInput

EXAMPLES_PER_ROUND = 64
TEST_EXAMPLE_COUNT = 20_000


class Devices(NamedTuple):
    """Each device starts a new optimizer, and adds `l1 * |w| + l2 * w ** 2 / 2` to its loss."""

    count: int
    rate: float
    step_count: int
    is_adam: bool = False
    l1: float = 0.0
    l2: float = 0.0


class Scores(NamedTuple):
    new_accuracy: float
    # On examples of the features that no device has, with the labels of pretraining.
    old_accuracy: float
    objective: float


class Task:
    """`shapes` is in ascending order of name, as a mean delta is."""

    def split_model(self, model):
        offsets = np.cumsum([math.prod(shape) for shape in self.shapes.values()])[:-1]
        parts = zip(self.shapes.items(), np.split(model, offsets, -1), strict=True)
        return {name: part.reshape(*model.shape[:-1], *shape) for (name, shape), part in parts}

    def draw_new_examples(self, shape):
        return self.draw_examples(shape, self.new_frequencies, self.new_teacher)

    def measure_model(self, model, features, labels):
        logits = self.compute_logits(model[None], features)
        losses = np.logaddexp.reduce(logits, -1, keepdims=True) - logits
        loss = np.take_along_axis(losses, labels[..., None], -1).mean()
        return {"accuracy": float((logits.argmax(-1) == labels).mean()), "loss": float(loss)}

    def evaluate_model(self, model, devices):
        new, old = (self.measure_model(model, *examples) for examples in self.test_sets)
        penalty = devices.l1 * np.abs(model).sum() + devices.l2 * (model @ model) / 2
        return Scores(100 * new["accuracy"], 100 * old["accuracy"], new["loss"] + penalty)

    def draw_examples(self, shape, frequencies, teacher):
        size, probabilities = (1, math.prod(shape), self.width), frequencies / frequencies.sum()
        features = self.generator.choice(len(frequencies), size, p=probabilities)
        logits = self.compute_logits(teacher[None], features)
        labels = (logits + self.generator.gumbel(size=logits.shape)).argmax(-1)
        return features.reshape(*shape, -1), labels.reshape(shape)

    def create_data(self, teacher, shift, frequencies, unused_share):
        is_unused = self.generator.random(len(frequencies)) < unused_share
        self.new_frequencies = frequencies * ~is_unused
        self.new_teacher = np.float32(teacher + shift)
        shape = 1, TEST_EXAMPLE_COUNT
        old_examples = self.draw_examples(shape, frequencies * is_unused, teacher)
        self.test_sets = self.draw_new_examples(shape), old_examples


class WordTask(Task):
    """Three embeddings of Zipf-distributed words are summed, and pass one hidden layer."""

    shapes = {"bias": (32,), "embedding": (300, 16), "hidden": (16, 32), "output": (32, 8)}  # noqa: RUF012
    width = 3

    def __init__(self, seed):
        self.generator = generator = np.random.default_rng(seed)
        deviations = np.repeat([0.1, 0.5, 0.3, 1.5], [math.prod(s) for s in self.shapes.values()])
        teacher, shift, start = np.float32(generator.normal(0, deviations, (3, len(deviations))))
        frequencies = 1 / (10 + np.arange(300))
        self.create_data(teacher, 0.4 * shift, frequencies, 0.3)
        self.initial = train_centrally(
            self,
            Devices(1, 0, 0),
            0.3 * start,
            lambda shape: self.draw_examples(shape, frequencies, teacher),
        )

    def _compute_layers(self, models, features):
        tensors = self.split_model(models)
        inputs = tensors["embedding"][np.arange(len(models))[:, None, None], features].sum(2)
        hidden = np.tanh(inputs @ tensors["hidden"] + tensors["bias"][:, None])
        return tensors, inputs, hidden, hidden @ tensors["output"]

    def compute_logits(self, models, features):
        return self._compute_layers(models, features)[-1]

    def compute_gradients(self, models, features, labels):
        tensors, inputs, hidden, logits = self._compute_layers(models, features)
        errors = _compute_logit_gradients(logits, labels)
        hidden_errors = errors @ tensors["output"].swapaxes(1, 2) * (1 - hidden * hidden)
        input_errors = hidden_errors @ tensors["hidden"].swapaxes(1, 2)
        indices = features[..., None] * 16 + np.arange(16)
        embedding = _sum_by_index(indices, input_errors[:, :, None], 300 * 16)
        products = inputs.swapaxes(1, 2) @ hidden_errors, hidden.swapaxes(1, 2) @ errors
        parts = hidden_errors.sum(1), embedding, *products
        return np.hstack([part.reshape(len(models), -1) for part in parts], dtype="f4")


class CrossTask(Task):
    """A logistic regression on four cells of a table, whose unused cells are scattered."""

    shapes = {"crosses": (64, 32)}  # noqa: RUF012
    width = 4

    def __init__(self, seed, unused_share=0.3):
        self.generator = np.random.default_rng(seed)
        self.initial, shift = np.float32(self.generator.normal(size=(2, 2048)))
        self.create_data(self.initial, 0.5 * shift, np.ones(2048), unused_share)

    def compute_logits(self, models, features):
        sums = models[np.arange(len(models))[:, None, None], features].sum(2)
        return np.stack([np.zeros_like(sums), sums], -1)

    def compute_gradients(self, models, features, labels):
        errors = _compute_logit_gradients(self.compute_logits(models, features), labels)
        return np.float32(_sum_by_index(features, errors[..., 1:], 2048))


def _compute_logit_gradients(logits, labels):
    powers = np.exp(logits - logits.max(-1, keepdims=True))
    is_label = labels[..., None] == np.arange(logits.shape[-1])
    return (powers / powers.sum(-1, keepdims=True) - is_label) / labels.shape[1]


def _sum_by_index(indices, values, size):
    offsets = size * np.arange(len(indices))[:, None]
    weights = np.broadcast_to(values, indices.shape).ravel()
    flat_indices = (indices.reshape(len(indices), -1) + offsets).ravel()
    return np.bincount(flat_indices, weights, size * len(indices)).reshape(-1, size)


def _train_copies(task, devices, model, draw_examples, shape, rates):
    """Return the models of `shape[0]` devices, after one batch of `shape[1]` examples per rate."""
    models, first, second = np.tile(model, (shape[0], 1)), 0, 0
    for number, rate in enumerate(rates, 1):
        gradients = task.compute_gradients(models, *draw_examples(shape))
        gradients += devices.l1 * np.sign(models) + devices.l2 * models
        if devices.is_adam:
            first, second = 0.9 * first + 0.1 * gradients, 0.999 * second + 0.001 * gradients**2
            divisors = np.sqrt(second / (1 - 0.999**number)) + 1e-8
            gradients = first / (1 - 0.9**number) / divisors
        models -= rate * gradients
    return models


def train_centrally(task, devices, model, draw_examples):
    """Minimize the devices' objective with Adam."""
    rates, options = np.linspace(0.03, 0, 500).tolist(), devices._replace(is_adam=True)
    return _train_copies(task, options, model, draw_examples, (1, 1024), rates)[0]


def train_federated(task, devices, optimizer, round_count):
    """Return every version's model."""
    versions, state = [task.initial], {}
    rates, batch_size = (
        [devices.rate] * devices.step_count,
        EXAMPLES_PER_ROUND // devices.step_count,
    )
    # The mean of single SGD steps is one step on all examples, so a sample only measures the norm.
    is_pooled = devices.step_count == 1 and not devices.is_adam
    for number in range(1, round_count + 1):
        model = versions[-1]
        arguments = task, devices, model, task.draw_new_examples
        shape = 10 if is_pooled else devices.count, batch_size
        deltas = _train_copies(*arguments, shape, rates) - model
        norm = float(np.linalg.norm(deltas, axis=1).mean())
        if is_pooled:
            deltas = _train_copies(*arguments, (1, devices.count * batch_size), rates) - model
        metrics = task.measure_model(model, *task.draw_new_examples((1, 16 * devices.count)))
        tensors, mean = task.split_model(model), deltas.mean(0, float)
        inputs = StepInput(tensors, mean, state, number, devices.count, norm, metrics)
        step, state = optimizer.compute_step(inputs)
        versions.append(np.float32(model + step))
    return versions
