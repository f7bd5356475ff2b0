"""Trains the keyboard LSTM in LiteRT, the runtime of Android and iOS apps.

It needs `ai-edge-litert`, the `text` extra and a running cluster. In a copy of this directory:

    rookfl model --architecture lstm lstm.safetensors
    rookfl job create --model lstm.safetensors --config job.toml
    rookfl simulate scenario.toml --job-id lstm --train keyboard:train_phone --processes 1

`python keyboard.py FILE` prints a model's accuracy and loss on held-out text.
"""

import functools
import json
import random
import sys
from pathlib import Path

import numpy as np
from ai_edge_litert.interpreter import Interpreter
from safetensors.numpy import load_file

from rookfl.client import TrainingResult
from rookfl.simulator.text.corpus import (
    BUILT_IN_CORPUS,
    FIRST_WORD,
    PADDING,
    WINDOW_SIZE,
    load_corpus,
)

GRAPH_FILE = Path(__file__).with_name("lstm.tflite")
VOCABULARY_SIZE = 2000
HELD_OUT_WINDOW_COUNT = 200


class Trainer:
    """The signatures of create_graph.py. An instance serves one thread."""

    def __init__(self, graph_file=GRAPH_FILE):
        interpreter = Interpreter(str(graph_file), num_threads=1)
        self._load, self._save, self._evaluate, self._train = map(
            interpreter.get_signature_runner, ["load", "save", "evaluate", "train"]
        )

    def evaluate_model(self, model, windows):
        self._load(**model)
        outputs = [self._evaluate(window=window) for window in windows]
        predictions = [output["logits"][:, FIRST_WORD:].argmax(axis=1) for output in outputs]
        targets = windows[:, 1:] - FIRST_WORD
        accuracy = np.sum(targets == predictions) / max(1, np.sum(targets >= 0))
        return {"accuracy": accuracy, "loss": np.mean([output["loss"] for output in outputs])}

    def train_model(self, model, windows, settings):
        """Return the weights after one SGD step per window."""
        self._load(**model)
        scalars = {key: np.float32(settings[key]) for key in ("learning_rate", "proximal_mu")}
        for window in windows:
            self._train(window=window, **scalars)
        return self._save(unused=np.float32(0))


def split_windows(tokens, word_count):
    """Return rows that predict up to `word_count` consecutive tokens each."""
    starts = range(0, len(tokens) - 1, word_count)
    windows = np.full((len(starts), WINDOW_SIZE + 1), PADDING, np.int32)
    for window, start in zip(windows, starts, strict=True):
        part = tokens[start : start + word_count + 1]
        window[: len(part)] = part
    return windows


get_trainer = functools.cache(Trainer)


def train(model, settings, tokens):
    """Evaluate and then train the job's `model` on one device's `tokens`."""
    windows = split_windows(tokens, min(settings["batch_size"], WINDOW_SIZE))
    if getattr(settings, "is_evaluation", False):
        # Both models of an evaluation must be scored on the same text.
        metrics = get_trainer().evaluate_model(model, windows)
        return TrainingResult({}, len(tokens) - 1, metrics=metrics)
    windows = np.random.default_rng().permutation(windows)[: settings["max_step_count"]]
    metrics = get_trainer().evaluate_model(model, windows[:1])
    weights = get_trainer().train_model(model, windows, settings)
    return TrainingResult(weights, len(tokens) - 1, metrics=metrics)


def train_phone(model, settings, phone):
    """The function for `rookfl simulate --train`. Each simulated phone has one passage."""
    tokens = load_corpus(BUILT_IN_CORPUS, VOCABULARY_SIZE).tokens
    start = random.Random(phone.device_id).randrange(len(tokens) - phone.example_count)
    return train(model, settings, tokens[start : start + phone.example_count + 1])


if __name__ == "__main__":
    if len(sys.argv) != 2:
        sys.exit(__doc__)
    held_out_sets = load_corpus(BUILT_IN_CORPUS, VOCABULARY_SIZE).held_out_sets["test"].values()
    windows = np.concatenate([item[:HELD_OUT_WINDOW_COUNT] for item in held_out_sets])
    metrics = get_trainer().evaluate_model(load_file(sys.argv[1]), windows)
    print(json.dumps({name: round(float(value), 3) for name, value in metrics.items()}))
