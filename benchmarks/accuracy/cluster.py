"""Trains the default recipe on a local cluster, with simulated phones that train for real.

    python -m benchmarks.accuracy.cluster [--preset large] [--kill]

The last line is JSON. With the small model, it compares the run with the in-process one.
"""

import functools
import json
from typing import Annotated

import numpy as np
import typer
from msgspec import structs

from benchmarks.accuracy.cases import CASES
from benchmarks.accuracy.centralized import compute_bayes_accuracy
from benchmarks.accuracy.in_process import run_recipe
from benchmarks.accuracy.recipes import create_default_recipe
from rookfl.simulator.language import Language
from rookfl.simulator.model import Preset, compute_accuracies, create_model
from testkit.cluster_training import summarize_versions, train_on_new_cluster


def train_preset(config, scenario, preset, process_count, kills_nodes):
    held_out_set = Language(scenario.language_seed).generate_held_out_set()
    score_model = functools.partial(compute_accuracies, held_out_set=held_out_set)
    model = create_model(preset, scenario.seed)
    return train_on_new_cluster(config, scenario, model, score_model, process_count, kills_nodes)


def run_benchmark(
    preset: Preset = "small",
    round_count: Annotated[int, typer.Option("--rounds", min=5)] = 32,
    time_scale: Annotated[float, typer.Option(min=0.01, help="Lower it on few cores.")] = 1.0,
    process_count: Annotated[int, typer.Option(min=1)] = 12,
    kills_nodes: Annotated[bool, typer.Option("--kill")] = False,
    seed: int = 1,
) -> None:
    """Train at full size on three coordinators and four aggregators."""
    case = CASES["default"].replace_seed(seed)
    config = create_default_recipe(max_version=round_count)
    scenario = structs.replace(case.scenario, time_scale=time_scale)
    rows = train_preset(config, scenario, preset, process_count, kills_nodes)
    summary = summarize_versions(rows)
    summary["bayes_accuracy"] = compute_bayes_accuracy(Language(scenario.language_seed))
    if preset == "small":
        attempts = run_recipe(case, config, round_count, "test")
        summary |= {
            "in_process_accuracy": np.mean([attempt.accuracies for attempt in attempts[-5:]]),
            "in_process_seconds_per_version": np.mean([attempt.seconds for attempt in attempts]),
            "in_process_mean_update_count": np.mean([attempt.update_count for attempt in attempts]),
        }
    print(json.dumps({name: round(value, 2) for name, value in summary.items()}))


if __name__ == "__main__":
    typer.run(run_benchmark)
