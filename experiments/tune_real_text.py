"""Tunes the real-text benchmark's controls on validation authors (journal/real-text.md).

python -m experiments.tune_real_text PRESET                 compares centralized runs
python -m experiments.tune_real_text PRESET --baseline 19   searches FedAdam's settings
"""

import argparse
import itertools
import json

from benchmarks.accuracy.metrics import summarize_run
from benchmarks.real_text.runs import create_case, run_baseline, run_control
from experiments.tune_recipes import search_settings
from rookfl.simulator.text.models import ARCHITECTURES
from testkit.workers import create_worker_pool

ROUND_COUNT = 55
# Epochs, learning rate and weight decay.
BASELINE_GRID = [
    *itertools.product([12], [0.005, 0.02], [0.003, 0.03]),
    *itertools.product([24, 48], [0.01], [0.01, 0.05]),
    (24, 0.02, 0.01),
    (24, 0.02, 0.03),
    (24, 0.04, 0.01),
]
FEDADAM_SPACE = {
    "local_rate": (0.2, 0.8),
    "max_step_count": (5, 0.4),
    "max_example_count": (32, 0.9),
    "learning_rate": (0.05, 0.6),
    "embedding_factor": (3, 0.7),
    "vector_factor": (1.5, 0.7),
    "beta1": (0.7, 0.4),
    "beta2": (0.9, 0.7),
    "warmup_rounds": (4, 0.6),
    "decay_rounds": (100, 0.4),
    "min_rate_fraction": (0.1, 0.4),
    "average_power": (12, 0.5),
}


def compare_baselines(pool, preset):
    results = pool.map(run_baseline, itertools.repeat(create_case(preset, 1)), BASELINE_GRID)
    for settings, accuracies in zip(BASELINE_GRID, results, strict=True):
        print(json.dumps({"preset": preset, "settings": settings} | accuracies), flush=True)


def tune_fedadam(pool, preset, baseline, start):
    def summarize_trials(trials, seed):
        case = create_case(preset, seed)
        futures = [
            pool.submit(run_control, case, settings, "validation", [baseline], ROUND_COUNT)
            for settings in trials
        ]
        return [summarize_run(future.result(), [baseline]) for future in futures]

    space = {key: (start.get(key, value), step) for key, (value, step) in FEDADAM_SPACE.items()}
    search_settings(preset, space, summarize_trials, "rounds_to_target")


def run_experiment():
    parser = argparse.ArgumentParser()
    parser.add_argument("preset", choices=ARCHITECTURES)
    parser.add_argument("--baseline", type=float, help="centralized validation accuracy")
    parser.add_argument("--start", type=json.loads, default={}, help="other starting values")
    arguments = parser.parse_args()
    with create_worker_pool() as pool:
        if arguments.baseline is None:
            compare_baselines(pool, arguments.preset)
        else:
            tune_fedadam(pool, arguments.preset, arguments.baseline, arguments.start)


if __name__ == "__main__":
    run_experiment()
