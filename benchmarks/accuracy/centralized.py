"""The centralized baseline: the same model, trained with AdamW on every phone's text."""

import itertools

import numpy as np

from rookfl.simulator.language import DIALECT_COUNT, VOCABULARY_SIZE
from rookfl.simulator.model import compute_accuracies, compute_gradients, create_model
from rookfl.simulator.population import Population
from rookfl.tensors import flatten_tensors, get_schema, split_vector
from testkit.cache import cache_on_disk

MIXES = ("pooled", "balanced")
LEARNING_RATES = (0.003, 0.01, 0.03)
STEP_COUNT = 60_000

_BATCH_SIZE = 1024
_WARMUP_STEP_COUNT = 100
_WEIGHT_DECAY = 0.01
# The pool has about 8 million examples at STEP_COUNT, which is 180 per parameter.
_USERS_PER_STEP = 2.5


def generate_pool(population, mix, user_count):
    phones = map(population.derive_phone, range(user_count))
    if mix == "pooled":
        return np.concatenate([population.generate_examples(phone) for phone in phones])
    return np.concatenate(
        [
            population.language.generate_examples(phone.device_id, dialect, phone.example_count)
            for phone, dialect in zip(phones, itertools.cycle(range(DIALECT_COUNT)))
        ]
    )


@cache_on_disk
def train_centrally(scenario, mix, learning_rate, step_count, preset="small"):
    """Return the final model's accuracy per dialect, for the validation and the test users."""
    population = Population(scenario)
    pool = generate_pool(population, mix, int(_USERS_PER_STEP * step_count))
    model = create_model(preset, scenario.seed)
    parameters = flatten_tensors(model)
    model = split_vector(parameters, get_schema(model))
    first, second = np.zeros_like(parameters), np.zeros_like(parameters)
    generator = np.random.default_rng(scenario.seed)
    for step in range(1, step_count + 1):
        batch = pool[generator.integers(len(pool), size=_BATCH_SIZE)]
        gradient = flatten_tensors(compute_gradients(model, batch))
        first += 0.1 * (gradient - first)
        second += 0.01 * (gradient**2 - second)
        direction = first / (1 - 0.9**step) / (np.sqrt(second / (1 - 0.99**step)) + 1e-8)
        rate = learning_rate * min(1, step / _WARMUP_STEP_COUNT) * (1 - (step - 1) / step_count)
        parameters -= rate * (direction + _WEIGHT_DECAY * parameters)
    return {
        split: compute_accuracies(model, population.language.generate_held_out_set(split))
        for split in ("validation", "test")
    }


def compute_bayes_accuracy(language):
    """Return the test accuracy of the best predictor that sees two words but not the dialect."""
    parities = np.arange(VOCABULARY_SIZE) % 2
    tables, frequencies = [], []
    for dialect in range(DIALECT_COUNT):
        table = language.compute_successor_probabilities(dialect)
        states = table.sum(axis=2) / table.sum()
        for _ in range(50):
            # pairs[a, b] is the stationary probability of the context (a, b).
            pairs = np.einsum("pa,pab->ab", states, table)
            states = np.stack([pairs[parities == parity].sum(axis=0) for parity in (0, 1)])
        tables.append(table)
        frequencies.append(pairs)
    accuracies = []
    for examples in language.generate_held_out_set():
        first, second, expected = examples.T
        scores = sum(
            pairs[first, second, None] * table[first % 2, second]
            for pairs, table in zip(frequencies, tables, strict=True)
        )
        accuracies.append(100 * np.mean(scores.argmax(axis=1) == expected))
    return float(np.mean(accuracies))


def submit_baselines(executor, scenario, learning_rates=LEARNING_RATES, step_count=STEP_COUNT):
    return [
        executor.submit(train_centrally, scenario, mix, learning_rate, step_count)
        for mix in MIXES
        for learning_rate in learning_rates
    ]


def select_baseline(futures):
    """Return the result of the mix and learning rate that do best on the validation users."""
    results = [future.result() for future in futures]
    return max(results, key=lambda result: np.mean(result["validation"]))
