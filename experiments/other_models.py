"""Checks the default server optimizer on models that it was not tuned on.

Each round's delta is the gradient on 4,096 fresh examples. The output is the held-out loss.

    python -m experiments.other_models
"""

import itertools

import numpy as np

from rookfl.core.config import AdamConfig, AdaptiveConfig
from rookfl.tensors import flatten_tensors, get_schema, split_vector
from testkit.optimizer_steps import compute_step

REPORTED_ROUNDS = (0, 1, 3, 10, 20, 30, 60, 200)
INPUT_SIZE = 32


def create_network(sizes, generator, gain=2):
    model = {}
    for layer, (rows, columns) in enumerate(itertools.pairwise(sizes)):
        model[f"{layer}.weight"] = generator.normal(0, (gain / rows) ** 0.5, (rows, columns))
        model[f"{layer}.bias"] = np.zeros(columns)
    return {name: tensor.astype(np.float32) for name, tensor in model.items()}


def run_network(model, inputs):
    activations = [inputs]
    for layer in range(len(model) // 2):
        values = np.maximum(activations.pop(), 0) if layer else activations.pop()
        activations += [values, values @ model[f"{layer}.weight"] + model[f"{layer}.bias"]]
    return activations


def compute_loss(model, inputs, targets, is_classifier):
    """Return the mean loss and its gradient."""
    *activations, outputs = run_network(model, inputs)
    if is_classifier:
        outputs = outputs - outputs.max(axis=1, keepdims=True)
        outputs -= np.log(np.exp(outputs).sum(axis=1, keepdims=True))
        labels = np.eye(targets.shape[1], dtype=np.float32)[targets.argmax(axis=1)]
        loss, error = -(labels * outputs).sum(axis=1).mean(), np.exp(outputs) - labels
    else:
        loss, error = ((outputs - targets) ** 2).mean() / targets.var(), outputs - targets
    gradient = {}
    for layer, values in reversed(list(enumerate(activations))):
        gradient[f"{layer}.weight"] = values.T @ error / len(inputs)
        gradient[f"{layer}.bias"] = error.mean(axis=0)
        error = error @ model[f"{layer}.weight"].T * (values > 0)
    return loss, flatten_tensors(gradient)


def train(config, model, teacher, is_classifier):
    generator, state, losses = np.random.default_rng(1), {}, []
    for round_index in range(REPORTED_ROUNDS[-1] + 1):
        inputs = generator.normal(size=(4096, INPUT_SIZE)).astype(np.float32)
        targets = run_network(teacher, inputs)[-1]
        loss, gradient = compute_loss(model, inputs, targets, is_classifier)
        losses.append(loss)
        mean_delta = -0.1 * gradient.astype(np.float64)
        step, state = compute_step(
            config,
            state,
            model,
            mean_delta,
            round_index + 1,
            1000.0,
            3 * np.linalg.norm(mean_delta),
        )
        model = split_vector((flatten_tensors(model) + step).astype(np.float32), get_schema(model))
    return model, [losses[index] for index in REPORTED_ROUNDS]


def run_experiment():
    generator = np.random.default_rng(0)
    teacher = create_network([INPUT_SIZE, 16, 10], generator)
    deep = [INPUT_SIZE, *[128] * 6, 10]
    shallow = create_network([INPUT_SIZE, 128, 10], generator)
    linear = create_network([INPUT_SIZE, 1], generator, gain=0)
    tasks = {
        "linear regression from zero": (linear, create_network([INPUT_SIZE, 1], generator), False),
        "same, large weights": (linear, create_network([INPUT_SIZE, 1], generator, 1e4), False),
        "logistic regression": (create_network([INPUT_SIZE, 10], generator, 0), teacher, True),
        "2-layer classifier": (shallow, teacher, True),
        "2-layer regression": (shallow, teacher, False),
        "7-layer classifier": (create_network(deep, generator), teacher, True),
        "7-layer regression": (create_network(deep, generator), teacher, False),
        "trained classifier": (train(AdamConfig(), shallow, teacher, True)[0], teacher, True),
    }
    optimizers = {
        "default": AdaptiveConfig(),
        "adam 0.03": AdamConfig(),
        "adam 0.2": AdamConfig(learning_rate=0.2),
    }
    print(f"{'round':44}", *(f"{index:9}" for index in REPORTED_ROUNDS))
    for (task_name, task), (name, config) in itertools.product(tasks.items(), optimizers.items()):
        print(f"{task_name:29} {name:14}", *(f"{loss:9.3g}" for loss in train(config, *task)[1]))


if __name__ == "__main__":
    run_experiment()
