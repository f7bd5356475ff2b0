"""Writes the tokens and initial models of the search's tasks, which then need only PyTorch.

python -m experiments.batched_search.export DIRECTORY
"""

import sys
from pathlib import Path

import numpy as np

from benchmarks.generality.cases import generate_cases
from benchmarks.generality.centralized import create_initial_model
from benchmarks.generality.dataset import get_dataset
from rookfl.simulator import model as next_word
from rookfl.simulator.language import Language
from rookfl.simulator.scenario import Scenario
from rookfl.simulator.text.corpus import BUILT_IN_CORPUS, load_corpus
from rookfl.simulator.text.models import ARCHITECTURES

GENERATED_CASES = {
    "slow-text-1-lstm": 4409,
    "fleets-3-transformer": 1,
    "scale-3-residual": 1,
    "tiers-0-lstm": 8821,
}
EXAMPLE_COUNT = 1_200_000


def save_task(directory, name, model, training, validation):
    """Each model is stored as its tensors' means, deviations and shapes."""
    layout = {key: [x.mean(), x.std(), *x.shape] for key, x in model.items()}
    arrays = {"training": np.int16(training), "validation": np.int16(validation)}
    np.savez_compressed(directory / name, **arrays, **layout)


def export_tasks(directory):
    for name, architecture in ARCHITECTURES.items():
        corpus = load_corpus(BUILT_IN_CORPUS, architecture.vocabulary_size)
        windows = np.concatenate(list(corpus.held_out_sets["validation"].values()))
        save_task(directory, name, architecture.create_model(1), corpus.tokens, windows)
    language, generator = Language(Scenario().language_seed), np.random.default_rng(0)
    users = range(EXAMPLE_COUNT // 50)
    training = np.concatenate([language.generate_examples(f"u{i}", i % 24, 50) for i in users])
    validation = np.concatenate(language.generate_held_out_set("validation"))
    for preset in ("small", "large"):
        model = next_word.create_model(preset, 1)
        save_task(directory, f"preset-{preset}", model, training, validation)
    for name, seed in GENERATED_CASES.items():
        (case,) = generate_cases(seed, [name])
        examples = generator.permutation(get_dataset(case.scenario).examples)
        parts = examples[50_000:EXAMPLE_COUNT], examples[:50_000]
        save_task(directory, name, create_initial_model(case), *parts)


if __name__ == "__main__":
    export_tasks(Path(sys.argv[1]))
