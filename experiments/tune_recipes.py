"""Tunes the accuracy benchmark's recipes on validation users, with one search for all of them.

    python -m experiments.tune_recipes RECIPE... [--cohort-size 6000] [--attempts 60]

The search minimizes the time to target or, while no setting reaches the target, the final gap.
"""

import argparse
import json
import math
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import numpy as np
from msgspec import structs

from benchmarks.accuracy.cases import CASES
from benchmarks.accuracy.centralized import select_baseline, submit_baselines
from benchmarks.accuracy.in_process import run_recipe
from benchmarks.accuracy.metrics import summarize_run
from benchmarks.accuracy.recipes import create_control, create_default_recipe
from rookfl.core.config import WhitenedConfig

GENERATION_COUNT = 4
GENERATION_SIZE = 16
# Tuning seeds differ from the seeds 1 to 5 of the reported runs.
FIRST_SEED = 101

# Each entry is the starting value and the standard deviation of the first generation's logarithm.
LOCAL = {"local_rate": (0.2, 0.6), "max_step_count": (4, 0.6)}
AVERAGE = LOCAL | {"local_rate": (1, 0.4), "learning_rate": (3, 0.5), "momentum": (0.8, 0.4)}
PROXIMAL = {"proximal_mu": (0.03, 1.2)}
ADAM = LOCAL | {
    "learning_rate": (0.22, 0.3),
    "beta1": (0.7, 0.25),
    "beta2": (0.9, 0.7),
    "warmup_rounds": (4, 0.5),
    "decay_rounds": (65, 0.3),
    "min_rate_fraction": (0.1, 0.4),
}
WHITENED = LOCAL | {
    "learning_rate": (0.7, 0.25),
    "beta1": (0.55, 0.2),
    "beta2": (0.7, 0.5),
    "damping": (0.15, 0.9),
    "decay_rounds": (28, 0.2),
    "tail_rate_fraction": (0.08, 0.4),
}
DEADLINE = {"deadline_seconds": (115, 0.15)}
SPACES = {
    "fedavg-first": AVERAGE,
    "fedavg-deadline": AVERAGE | DEADLINE,
    "fedprox-first": AVERAGE | PROXIMAL,
    "fedprox-deadline": AVERAGE | PROXIMAL | DEADLINE,
    "fedadam-first": ADAM,
    "fedadam-deadline": ADAM | DEADLINE,
    "fedadam-deadline-encoded": ADAM | {"deadline_seconds": (35, 0.15)},
    "rookfl": WHITENED,
}
DECAY_RATES = ("momentum", "beta1", "beta2")


def decode_point(space, point):
    """`point` holds the logarithm of each setting's ratio to its starting value."""
    settings = {}
    for (name, (start, _)), offset in zip(space.items(), point, strict=True):
        if name in DECAY_RATES:
            settings[name] = round(max(0, 1 - (1 - start) * math.exp(offset)), 3)
        elif name.endswith(("_count", "_rounds")):
            settings[name] = max(1, round(start * math.exp(offset)))
        else:
            settings[name] = float(f"{start * math.exp(offset):.3g}")
    return settings


def create_recipe(name, settings, cohort_size):
    if name != "rookfl":
        return create_control(name, settings, cohort_size)
    settings = dict(settings)
    return create_default_recipe(
        cohort_size,
        training={
            "learning_rate": settings.pop("local_rate"),
            "max_step_count": settings.pop("max_step_count"),
        },
        optimizer=WhitenedConfig(**settings),
    )


def search_settings(name, space, summarize_trials, cost="seconds_to_target"):
    """`summarize_trials(trials, seed)` returns one `Summary` per table of settings."""
    generator = np.random.default_rng(0)
    spread = np.array([deviation for _, deviation in space.values()])
    mean = np.zeros(len(space))
    for generation in range(GENERATION_COUNT):
        noise = generator.normal(size=(GENERATION_SIZE // 2, len(space))) * spread * 0.8**generation
        points = mean + np.concatenate([noise, -noise])
        trials = [decode_point(space, point) for point in points]
        summaries = summarize_trials(trials, FIRST_SEED + generation % 2)
        order = np.lexsort(np.transpose([(-s.accuracy, getattr(s, cost)) for s in summaries]))
        mean = points[order[: GENERATION_SIZE // 4]].mean(axis=0)
        best = trials[order[0]] | structs.asdict(summaries[order[0]])
        line = {"recipe": name, "generation": generation, "mean": decode_point(space, mean)}
        print(json.dumps(line | {"best": best}), flush=True)


def tune_recipe(executor, name, baseline, cohort_size, attempt_count):
    def summarize_trials(trials, seed):
        case = CASES["default"].replace_seed(seed)
        recipes = [create_recipe(name, settings, cohort_size) for settings in trials]
        futures = [
            executor.submit(run_recipe, case, recipe, attempt_count, "validation")
            for recipe in recipes
        ]
        return [summarize_run(future.result(), baseline) for future in futures]

    search_settings(name, SPACES[name], summarize_trials)


def run_experiment():
    parser = argparse.ArgumentParser()
    parser.add_argument("recipes", nargs="+", choices=SPACES)
    parser.add_argument("--cohort-size", type=int, default=6000)
    parser.add_argument("--attempts", type=int, default=60)
    arguments = parser.parse_args()
    with ProcessPoolExecutor(GENERATION_SIZE) as executor, ThreadPoolExecutor(2) as searches:
        baseline = select_baseline(submit_baselines(executor, CASES["default"].scenario))
        common = baseline["validation"], arguments.cohort_size, arguments.attempts
        list(searches.map(lambda name: tune_recipe(executor, name, *common), arguments.recipes))


if __name__ == "__main__":
    run_experiment()
