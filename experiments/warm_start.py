"""Starts `whitened` jobs from trained models, and prints their validation accuracy.

python -m experiments.warm_start
"""

import itertools
from concurrent.futures import ProcessPoolExecutor

import numpy as np

from benchmarks.accuracy.cases import CASES
from benchmarks.accuracy.in_process import InProcessJob
from benchmarks.accuracy.recipes import CONTROL_SETTINGS, create_control, create_default_recipe
from rookfl.core.config import WhitenedConfig
from rookfl.core.optimizers.whitened import is_model_trained
from rookfl.simulator.language import Language
from rookfl.simulator.model import compute_accuracies, create_model
from testkit.cache import cache_on_disk

CASE = CASES["default"].replace_seed(101)
REPORTED_ROUNDS = (1, 2, 5, 10, 20, 40, 60)


@cache_on_disk
def pretrain_model(round_count):
    """Use Adam, so that the detection does not rely on a trace of the whitened optimizer."""
    recipe = create_control("fedadam", CONTROL_SETTINGS["fedadam-deadline"], 1000)
    job = InProcessJob(CASE.replace_seed(102), recipe, "validation")
    for round_id in range(1, round_count + 1):
        job.run_attempt(round_id)
    return job.model if round_count else create_model("small", 0)


def run_arm(pretraining_rounds, cohort_size, settings):
    model = pretrain_model(pretraining_rounds)
    recipe = create_default_recipe(
        cohort_size, optimizer=WhitenedConfig(**settings), format_version=2
    )
    job = InProcessJob(CASE, recipe, "validation", initial_model=model)
    held_out_set = Language(CASE.scenario.language_seed).generate_held_out_set("validation")
    curve = [np.mean(compute_accuracies(model, held_out_set))]
    for round_id in range(1, REPORTED_ROUNDS[-1] + 1):
        curve.append(np.mean(job.run_attempt(round_id).accuracies or curve[-1]))
    values = " ".join(f"{curve[index]:.1f}" for index in (0, *REPORTED_ROUNDS))
    return f"detected {is_model_trained(model)}, accuracy {values}, lowest {min(curve):.1f}"


if __name__ == "__main__":
    # Rounds of pretraining, cohort size and optimizer settings.
    arms = [
        *itertools.product((60, 12, 0), (6, 50, 400, 6000), ({}, {"adaptive_rate": False})),
        (60, 1500, {"fine_tune": False}),
    ]
    with ProcessPoolExecutor() as executor:
        for arm, future in [(arm, executor.submit(run_arm, *arm)) for arm in arms]:
            print(arm, future.result())
