"""A Keras next-word model and its training function, on the simulator's synthetic language.

python next_word.py create FILE     writes an untrained model
python next_word.py evaluate FILE   prints a model's accuracy and loss on held-out text

KERAS_BACKEND selects the backend, for example `torch`.
"""

import functools
import json
import sys
from pathlib import Path

import keras
import numpy as np

from rookfl.client import decode_quantized
from rookfl.client.keras import create_result, load_weights, save_weights
from rookfl.simulator.language import VOCABULARY_SIZE, Language

LANGUAGE = Language(seed=1)


@functools.cache
def get_network():
    """One network serves all rounds, which is safe because plain SGD has no state."""
    network = keras.Sequential(
        [
            keras.Input([2], dtype="int32"),
            keras.layers.Embedding(VOCABULARY_SIZE, 16, keras.initializers.RandomNormal(0, 0.5)),
            keras.layers.Flatten(),
            keras.layers.Dense(64, activation="relu"),
            keras.layers.Dense(VOCABULARY_SIZE),
        ]
    )
    loss = keras.losses.SparseCategoricalCrossentropy(from_logits=True)
    network.compile(keras.optimizers.SGD(), loss, metrics=["accuracy"])
    return network


def evaluate_model(model, examples):
    """Each row of `examples` has two words and the word that follows them."""
    load_weights(get_network(), model)
    get_network().reset_metrics()
    return get_network().test_on_batch(examples[:, :2], examples[:, 2], return_dict=True)


def train(model, settings, examples):
    """Evaluate and then train the job's `model` on one device's `examples`."""
    metrics, network = evaluate_model(model, examples), get_network()
    network.optimizer.learning_rate = settings["learning_rate"]
    batch_size, examples = settings["batch_size"], np.random.default_rng().permutation(examples)
    for start in range(0, len(examples), batch_size)[: settings["max_step_count"]]:
        batch = examples[start : start + batch_size]
        network.train_on_batch(batch[:, :2], batch[:, 2])
    return create_result(network, model, len(examples), metrics)


def train_phone(model, settings, phone):
    """The function for `rookfl simulate --train`."""
    examples = LANGUAGE.generate_examples(phone.device_id, phone.dialect, phone.example_count)
    return train(model, settings, examples)


if __name__ == "__main__":
    keras.utils.set_random_seed(1)
    match sys.argv[1:]:
        case ["create", path]:
            save_weights(get_network(), path)
        case ["evaluate", path]:
            examples = np.concatenate(LANGUAGE.generate_held_out_set())
            metrics = evaluate_model(decode_quantized(Path(path).read_bytes()), examples)
            print(json.dumps({name: round(float(value), 3) for name, value in metrics.items()}))
        case _:
            sys.exit(__doc__)
