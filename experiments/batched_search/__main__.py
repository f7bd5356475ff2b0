"""Scores settings of the optimizer with pooled gradients of coarse copies, and searches them.

    python -m experiments.batched_search DATA_DIRECTORY PLAN_FILE OUTPUT_FILE

The plan is a JSON list of stages. One with `arms` scores them on each of `seeds`. One with `start`
runs an evolution strategy for `seconds`, and leaves the settings in `fixed` alone.
"""

import json
import sys
import time
from pathlib import Path

import numpy as np
import torch

from experiments.batched_search.optimizer import SETTINGS, BatchedOptimizer
from experiments.batched_search.tasks import DEVICE, VARIANT_COUNT, Task

# The scored rounds, and the points that count as one unit of the objective.
TASKS = {
    "preset-small": ((17, 19, 21), 0.5),
    "lstm-small": ((18, 20, 22), 0.25),
    "transformer-small": ((24, 26, 28), 0.2),
    "lstm-large": ((20, 22, 24), 0.25),
    "slow-text-1-lstm": ((30, 40), 2.0),
    "fleets-3-transformer": ((20, 30), 1.5),
}
POPULATION_SIZE = 48
ENCODERS = {"log": np.log, "logit": lambda x: np.log(x / (1 - x)), "linear": float}
DECODERS = {"log": np.exp, "logit": lambda x: 1 / (1 + np.exp(-x)), "linear": float}


def create_variants(tensor, parent, settings):
    """Round to three lattices. More triples shrink the error that their mean has."""
    if tensor.ndim < 3 or tensor[0].numel() % 8:
        return tensor.repeat_interleave(VARIANT_COUNT, 0)
    values = tensor.reshape(len(tensor), -1, int(np.gcd(128, tensor[0].numel())))
    steps = 0.25 * values if parent is None else values - parent.reshape(values.shape)
    powers = steps.square().mean(2, keepdim=True)
    widths = settings.spacing * powers.maximum(powers.mean(1, keepdim=True) / 16).sqrt() + 1e-7
    phases = torch.arange(VARIANT_COUNT, device=DEVICE)[:, None, None, None] / VARIANT_COUNT
    variants = ((values / widths - phases).round() + phases) * widths
    variants -= (variants.mean(0) - values) * (1 - settings.triple_count**-0.5)
    return variants.transpose(0, 1).reshape(-1, *tensor.shape[1:])


def score_arms(task, arms, seed, scored_rounds):
    """Return one accuracy per arm and scored round."""
    generator = torch.Generator(DEVICE).manual_seed(seed)
    optimizer, model, scores = BatchedOptimizer(arms, task.create_model(generator)), {}, []
    for number in range(1, max(scored_rounds) + 1):
        parent, model = model, optimizer.mix_model()
        copies = {
            n: create_variants(x, parent.get(n), optimizer.settings) for n, x in model.items()
        }
        optimizer.apply_gradients(*task.compute_gradients(copies, generator))
        if number in scored_rounds:
            scores.append(task.compute_accuracies(optimizer.mix_model(is_published=True)))
    return np.transpose(scores)


def compare_arms(directory, stage):
    for name, rounds in stage["tasks"].items():
        task, arms, start = Task(directory, name), stage["arms"], time.monotonic()
        scores = [score_arms(task, arms.values(), seed, rounds) for seed in stage["seeds"]]
        scores = dict(zip(arms, np.mean(scores, 0, float).round(2).tolist(), strict=True))
        yield {"task": name, "rounds": rounds, "seconds": time.monotonic() - start, **scores}


def search_settings(directory, stage):
    """Mirrored samples share a seed, and the mean moves toward the better half."""
    tasks, stop = [Task(directory, name) for name in TASKS], time.monotonic() + stage["seconds"]
    keys = [key for key, item in SETTINGS.items() if item[2] and key not in stage["fixed"]]
    start = {key: item[0] for key, item in SETTINGS.items()} | stage["start"]
    mean = np.array([ENCODERS[SETTINGS[key][1]](start[key]) for key in keys])
    deviations = stage["deviation"] * np.array([SETTINGS[key][2] for key in keys])
    generator = np.random.default_rng(stage["seed"])
    weights = np.maximum(0, np.log(POPULATION_SIZE / 2 / np.arange(0.5, POPULATION_SIZE)))
    while time.monotonic() < stop:
        noise = generator.normal(size=(POPULATION_SIZE // 2, len(keys)))
        points = mean + deviations * np.vstack([noise, -noise, 0 * noise[:1]])
        arms = [
            start | {k: float(DECODERS[SETTINGS[k][1]](x)) for k, x in zip(keys, row, strict=True)}
            for row in points
        ]
        seed = int(generator.integers(1000, 10**9))
        scores = np.array([score_arms(t, [*arms, {}], seed, TASKS[t.name][0]) for t in tasks]).mean(
            2
        )
        gains = (scores[:, :-1] - scores[:, -1:]).T
        units = gains / [unit for _, unit in TASKS.values()]
        # A loss against the default counts twice.
        objectives = (units + np.minimum(units, 0)).mean(1)
        mean = weights @ points[np.argsort(-objectives[:-1])] / weights.sum()
        yield {"gains": gains.tolist(), "objectives": objectives.tolist(), "arms": arms}


if __name__ == "__main__":
    torch.set_float32_matmul_precision("high")
    with Path(sys.argv[3]).open("a") as output_file:
        for item in json.loads(Path(sys.argv[2]).read_text()):
            for result in (compare_arms if "arms" in item else search_settings)(sys.argv[1], item):
                print(json.dumps(result), file=output_file, flush=True)
                print(np.round(result["gains"][-1], 2) if "gains" in result else result["task"])
