"""Compares server optimizer families on the exact gradient of one round's examples.

There are no phones, dropout or local steps, so a configuration takes seconds. Every family gets
the same evolutionary search. journal/server-optimizer.md has the results.

    python -m experiments.optimizer_search FAMILY... [--rounds 16]
"""

import argparse
import functools
import json
import math
import multiprocessing

import numpy as np

from experiments.optimizer_families import FAMILIES
from rookfl.simulator.language import VOCABULARY_SIZE
from rookfl.simulator.model import create_model
from rookfl.simulator.population import Population
from rookfl.simulator.scenario import Scenario

BATCH_COUNT = 8
CHUNK_SIZE = 256


def group_examples(examples):
    """Return chunks of distinct contexts, with their counts and their examples' rows and words."""
    keys, rows, counts = np.unique(
        examples[:, 0] * VOCABULARY_SIZE + examples[:, 1], return_inverse=True, return_counts=True
    )
    contexts = np.stack(np.divmod(keys, VOCABULARY_SIZE), axis=1)
    chunks = []
    for start in range(0, len(keys), CHUNK_SIZE):
        span, selected = slice(start, start + CHUNK_SIZE), rows // CHUNK_SIZE == start // CHUNK_SIZE
        indices = (rows[selected] - start) * VOCABULARY_SIZE + examples[selected, 2]
        indices, repeats = np.unique(indices, return_counts=True)
        chunks.append((contexts[span], counts[span, None].astype(np.float32), indices, repeats))
    return chunks


@functools.cache
def load_data(phone_count):
    population = Population(Scenario())
    batches = []
    for start in range(0, BATCH_COUNT * phone_count, phone_count):
        phones = map(population.derive_phone, range(start, start + phone_count))
        examples = [population.generate_examples(phone)[:64] for phone in phones]
        batches.append(group_examples(np.concatenate(examples)))
    validation = np.concatenate(population.language.generate_held_out_set("validation"))
    return batches, group_examples(validation)


def run_forward_pass(model, contexts):
    inputs = model["embedding"][contexts].reshape(len(contexts), -1)
    hidden = np.maximum(inputs @ model["hidden.weight"] + model["hidden.bias"], 0)
    return inputs, hidden, hidden @ model["output.weight"] + model["output.bias"]


def compute_gradient(model, chunks):
    gradient = {name: np.zeros_like(tensor) for name, tensor in model.items()}
    for contexts, counts, indices, repeats in chunks:
        inputs, hidden, error = run_forward_pass(model, contexts)
        error -= error.max(axis=1, keepdims=True)
        np.exp(np.maximum(error, -30, out=error), out=error)
        error *= counts / error.sum(axis=1, keepdims=True)
        error.ravel()[indices] -= repeats
        hidden_error = (error @ model["output.weight"].T) * (hidden > 0)
        input_error = (hidden_error @ model["hidden.weight"].T).reshape(len(contexts), 2, -1)
        np.add.at(gradient["embedding"], contexts, input_error)
        gradient["hidden.bias"] += hidden_error.sum(axis=0)
        gradient["hidden.weight"] += inputs.T @ hidden_error
        gradient["output.bias"] += error.sum(axis=0)
        gradient["output.weight"] += hidden.T @ error
    example_count = sum(float(chunk[1].sum()) for chunk in chunks)
    return {name: tensor / example_count for name, tensor in gradient.items()}


def compute_accuracy(model, chunks):
    correct_count = 0
    for contexts, _, indices, repeats in chunks:
        predicted = run_forward_pass(model, contexts)[2].argmax(axis=1)
        rows, words = np.divmod(indices, VOCABULARY_SIZE)
        correct_count += repeats[predicted[rows] == words].sum()
    return 100 * correct_count / sum(float(chunk[1].sum()) for chunk in chunks)


def train(family, settings, seed, preset="small", round_count=20, phone_count=1800, every=2):
    """Return the validation accuracy of every `every`-th round."""
    batches, validation = load_data(phone_count)
    model = create_model(preset, seed)
    states = {name: {} for name in model}
    accuracies = []
    for step_number in range(1, round_count + 1):
        gradient = compute_gradient(model, batches[(step_number + seed) % BATCH_COUNT])
        schedule = min(1, step_number / settings["warmup"]) * max(
            0.05, 1 - (step_number - 1) / settings["decay"]
        )
        for name, tensor in model.items():
            step = FAMILIES[family][0](
                settings, states[name], name, tensor, gradient[name], step_number
            )
            tensor -= (settings["rate"] * schedule * step).astype(np.float32)
        if step_number % every == 0:
            accuracies.append(round(float(compute_accuracy(model, validation)), 1))
    return accuracies


def score_settings(family, settings, seed, round_count):
    try:
        return train(family, settings, seed, round_count=round_count, every=round_count)[0]
    except np.linalg.LinAlgError:
        return 0.0


def search_family(pool, family, round_count, generation_count):
    """Move the mean of the log settings to the best quarter of each generation."""
    initial = {"warmup": 2, "decay": 1.4 * round_count} | FAMILIES[family][1]
    mean, generator = np.log(list(initial.values())), np.random.default_rng(0)

    def decode(point):
        return {k: float(f"{math.exp(v):.3g}") for k, v in zip(initial, point, strict=True)}

    spread = np.array([2.5 if name in ("damping", "epsilon") else 1 for name in initial])
    for generation in range(generation_count):
        noise = generator.normal(size=(8, len(mean))) * spread * 0.55 * 0.85**generation
        points = mean + np.concatenate([noise, -noise])
        tasks = [(family, decode(point), generation, round_count) for point in points]
        mean = points[np.argsort(pool.starmap(score_settings, tasks))[-4:]].mean(axis=0)
    curve = pool.apply(train, (family, decode(mean), 100, "small", round_count + 8))
    print(json.dumps({"family": family, "settings": decode(mean), "curve": curve}), flush=True)


if __name__ == "__main__":
    from concurrent.futures import ThreadPoolExecutor

    parser = argparse.ArgumentParser()
    parser.add_argument("families", nargs="+", choices=FAMILIES)
    parser.add_argument("--rounds", type=int, default=16)
    parser.add_argument("--generations", type=int, default=8)
    arguments = parser.parse_args()
    load_data(1800)
    with multiprocessing.Pool(16) as pool, ThreadPoolExecutor(2) as executor:
        search = functools.partial(
            search_family,
            pool,
            round_count=arguments.rounds,
            generation_count=arguments.generations,
        )
        list(executor.map(search, arguments.families))
